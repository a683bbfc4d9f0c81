//! What the APIs share in reading a request and writing a reply.

use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{HeaderValue, Response, StatusCode};
use http_body_util::Full;
use serde::Serialize;

use crate::failure::Failure;
use crate::head::Head;

pub type Reply = Response<Full<Bytes>>;

/// Gives the ID for a receipt, where a vendor's reply has no place for it.
const ID_HEADER: &str = "larkspur-purge-id";
pub const BEARER_HEADER: &str = "Authorization: Bearer TOKEN";

pub fn json_reply(status: StatusCode, body: &impl Serialize) -> Reply {
    let mut bytes = serde_json::to_vec(body).expect("replies have only strings as keys");
    bytes.push(b'\n');
    let mut reply = Response::new(Full::from(bytes));
    *reply.status_mut() = status;
    reply.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    reply
}

pub fn vendor_reply(id: &str, body: &impl Serialize) -> Reply {
    let mut reply = json_reply(StatusCode::OK, body);
    reply.headers_mut().insert(ID_HEADER, HeaderValue::from_str(id).expect("an ID is hex digits"));
    reply
}

pub fn require_method(head: &Head, allow: &'static str) -> Result<(), Failure> {
    if head.method == allow { Ok(()) } else { Err(Failure::WrongMethod { allow }) }
}

pub fn bearer_token(head: &Head) -> Option<&[u8]> {
    let (scheme, token) = split_once(head.header(AUTHORIZATION)?, b' ');
    scheme.eq_ignore_ascii_case(b"bearer").then_some(token.trim_ascii())
}

/// The parts before and after the first `delimiter`. Without one, the second is empty.
pub fn split_once(bytes: &[u8], delimiter: u8) -> (&[u8], &[u8]) {
    memchr::memchr(delimiter, bytes).map_or((bytes, &[]), |at| (&bytes[..at], &bytes[at + 1..]))
}
