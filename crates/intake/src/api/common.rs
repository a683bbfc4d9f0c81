//! What the APIs share in reading a request and writing a reply.

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{HeaderValue, Response, StatusCode};
use http_body_util::Full;
use larkspur_publishers::Publisher;
use percent_encoding::percent_decode;
use serde::Serialize;

use crate::failure::{ApiError, quote};
use crate::head::RequestHead;
use crate::service::Acknowledged;

pub type ApiReply = Response<Full<Bytes>>;

/// Gives the ID for a receipt, where a vendor's reply has no place for it.
const ID_HEADER: &str = "larkspur-purge-id";
/// The JSON of a native reply's `understood`, in ASCII.
const UNDERSTOOD_HEADER: &str = "larkspur-understood";
/// The same for `widened_to`.
const WIDENED_HEADER: &str = "larkspur-widened-to";
pub const BEARER_HEADER: &str = "Authorization: Bearer TOKEN";

pub fn json_reply(status: StatusCode, body: &impl Serialize) -> ApiReply {
    json_bytes_reply(status, to_json(body).into())
}

pub fn to_json(body: &impl Serialize) -> Vec<u8> {
    // Room for the reply to a purge of a few keys.
    let mut bytes = Vec::with_capacity(320);
    serde_json::to_writer(&mut bytes, body).expect("replies have only strings as keys");
    bytes.push(b'\n');
    bytes
}

pub fn json_bytes_reply(status: StatusCode, json: Bytes) -> ApiReply {
    let mut reply = Response::new(Full::new(json));
    *reply.status_mut() = status;
    reply.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    reply
}

pub fn vendor_reply(saved: &Acknowledged, body: &impl Serialize) -> ApiReply {
    with_purge_headers(saved, json_reply(StatusCode::OK, body))
}

pub fn with_purge_headers(saved: &Acknowledged, mut reply: ApiReply) -> ApiReply {
    let headers = reply.headers_mut();
    headers.insert(ID_HEADER, HeaderValue::from_str(&saved.text).expect("an ID is hex digits"));
    headers.insert(UNDERSTOOD_HEADER, json_header(&saved.understood));
    if !saved.widened_to.is_empty() {
        headers.insert(WIDENED_HEADER, json_header(&saved.widened_to));
    }
    reply
}

fn json_header(value: &impl Serialize) -> HeaderValue {
    let mut json = Vec::new();
    for unit in serde_json::to_string(value).expect("it has no maps").encode_utf16() {
        match unit {
            0x20..0x7f => json.push(unit as u8),
            _ => json.extend_from_slice(format!("\\u{unit:04x}").as_bytes()),
        }
    }
    json.try_into().expect("it is printable")
}

pub fn require_method(head: &RequestHead, allow: &'static str) -> Result<(), ApiError> {
    if head.method == allow { Ok(()) } else { Err(ApiError::WrongMethod { allow }) }
}

/// `kind` is the vendor's word for a publisher's ID.
pub fn require_own_id(publisher: &Publisher, kind: &str, named: &[u8]) -> Result<(), ApiError> {
    if named == publisher.id.as_bytes() {
        return Ok(());
    }
    Err(ApiError::Forbidden(format!("this token's {kind} is {:?}, not {}", publisher.id, quote(named))))
}

pub fn bearer_token(head: &RequestHead) -> Option<&[u8]> {
    credentials(head, b"bearer")
}

/// The password of `Authorization: Basic`, or the user if there is none. Clients that take only a URL send this.
pub fn basic_token(head: &RequestHead) -> Option<Vec<u8>> {
    let pair = BASE64_STANDARD.decode(credentials(head, b"basic")?).ok()?;
    let (user, password) = split_once(&pair, b':');
    Some(if password.is_empty() { user } else { password }.to_vec())
}

fn credentials<'a>(head: &'a RequestHead, wanted: &[u8]) -> Option<&'a [u8]> {
    let (scheme, rest) = split_once(head.header(AUTHORIZATION)?, b' ');
    scheme.eq_ignore_ascii_case(wanted).then_some(rest.trim_ascii())
}

/// A query parameter's value, unescaped.
pub fn parameter(query: &[u8], wanted: &str) -> Option<Vec<u8>> {
    let mut pairs = query.split(|&byte| byte == b'&').map(|pair| split_once(pair, b'='));
    pairs.find(|(name, _)| *name == wanted.as_bytes()).map(|(_, value)| percent_decode(value).collect())
}

/// The parts before and after the first `delimiter`. Without one, the second is empty.
pub fn split_once(bytes: &[u8], delimiter: u8) -> (&[u8], &[u8]) {
    memchr::memchr(delimiter, bytes).map_or((bytes, &[]), |at| (&bytes[..at], &bytes[at + 1..]))
}
