//! Routes a request to its API. Each one only translates: the work is done by [`Service`].

mod cloudflare;
mod fastly;
mod headers;
mod json;
pub mod native;
mod plain;
mod selection;

use bytes::Bytes;
use http::header::{ALLOW, AUTHORIZATION, CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};
use http::{HeaderValue, Response, StatusCode};
use http_body_util::Full;
use serde::Serialize;

use crate::failure::Failure;
use crate::http::{Body, Head};
use crate::service::Service;

pub type Reply = Response<Full<Bytes>>;

/// Gives the ID for a receipt, where a vendor's reply has no place for it.
const ID_HEADER: &str = "larkspur-purge-id";
const BEARER_HEADER: &str = "Authorization: Bearer TOKEN";

pub async fn answer(service: &Service, head: &Head, body: &mut Body) -> Reply {
    service.await_publishers().await;
    let (host, path) = head.host_and_path();
    // The rarer APIs are boxed, so that the common request's future stays small.
    let (outcome, word): (_, fn(&Failure) -> serde_json::Value) =
        if plain::METHODS.contains(&head.method.as_str()) {
            (Box::pin(plain::answer(service, head, body, host, path)).await, fastly::word)
        } else if let Some(url) = path.strip_prefix(b"/purge/") {
            (Box::pin(fastly::purge_url(service, head, body, url)).await, fastly::word)
        } else if let Some(rest) = path.strip_prefix(b"/service/") {
            (Box::pin(fastly::purge_service(service, head, body, rest)).await, fastly::word)
        } else if let Some(rest) = path.strip_prefix(b"/client/v4/") {
            (Box::pin(cloudflare::answer(service, head, body, rest)).await, cloudflare::word)
        } else {
            (native::answer(service, head, body, path).await, native::word)
        };
    outcome.unwrap_or_else(|failure| {
        service.metrics.count_refusal(&failure);
        refusal(&failure, &word(&failure))
    })
}

fn refusal(failure: &Failure, body: &serde_json::Value) -> Reply {
    let mut reply = json_reply(failure.status(), body);
    let headers = reply.headers_mut();
    if let Some(seconds) = failure.retry_after_s() {
        headers.insert(RETRY_AFTER, seconds.into());
    }
    if let Failure::WrongMethod { allow } = failure {
        headers.insert(ALLOW, HeaderValue::from_static(allow));
    }
    if failure.status() == StatusCode::UNAUTHORIZED {
        headers.insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
    }
    reply
}

fn json_reply(status: StatusCode, body: &impl Serialize) -> Reply {
    let mut bytes = serde_json::to_vec(body).expect("replies have only strings as keys");
    bytes.push(b'\n');
    let mut reply = Response::new(Full::from(bytes));
    *reply.status_mut() = status;
    reply.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    reply
}

fn vendor_reply(id: &str, body: &impl Serialize) -> Reply {
    let mut reply = json_reply(StatusCode::OK, body);
    reply.headers_mut().insert(ID_HEADER, HeaderValue::from_str(id).expect("an ID is hex digits"));
    reply
}

fn require_method(head: &Head, allow: &'static str) -> Result<(), Failure> {
    if head.method == allow { Ok(()) } else { Err(Failure::WrongMethod { allow }) }
}

fn bearer_token(head: &Head) -> Option<&[u8]> {
    let (scheme, token) = split_once(head.header(AUTHORIZATION)?, b' ');
    scheme.eq_ignore_ascii_case(b"bearer").then_some(token.trim_ascii())
}

/// The parts before and after the first `delimiter`. Without one, the second is empty.
fn split_once(bytes: &[u8], delimiter: u8) -> (&[u8], &[u8]) {
    memchr::memchr(delimiter, bytes).map_or((bytes, &[]), |at| (&bytes[..at], &bytes[at + 1..]))
}
