//! Routes a request to its API. Each one only translates: the work is done by [`Service`].

mod cloudflare;
mod cloudflare_lookups;
mod cloudfront;
mod common;
mod fastly;
mod fastly_lookups;
pub mod feed;
mod headers;
mod json;
pub mod lines;
pub mod native;
mod operators;
mod plain;
mod questions;
mod readiness;
pub mod request;
mod selection;

use http::header::{ALLOW, RETRY_AFTER, WWW_AUTHENTICATE};
use http::{HeaderValue, Method, StatusCode};

pub use self::common::ApiReply;
use self::common::json_reply;
use crate::body::RequestBody;
use crate::failure::ApiError;
use crate::head::RequestHead;
use crate::service::Service;

pub async fn answer(service: &Service, head: &RequestHead, body: &mut RequestBody) -> ApiReply {
    let (host, path) = head.host_and_path();
    if path == b"/readyz" && matches!(head.method, Method::GET | Method::HEAD) {
        return Box::pin(readiness::answer(service)).await;
    }
    service.await_publishers().await;
    // The rarer APIs are boxed, so that the common request's future stays small.
    let (outcome, word): (_, fn(&ApiError) -> serde_json::Value) = if plain::METHODS
        .contains(&head.method.as_str())
    {
        (Box::pin(plain::answer(service, head, body, host, path)).await, fastly::word)
    } else if let Some(url) = path.strip_prefix(b"/purge/") {
        (Box::pin(fastly::purge_url(service, head, body, url)).await, fastly::word)
    } else if let Some(lookup) = fastly_lookups::FastlyLookup::of(path) {
        (Box::pin(lookup.answer(service, head)).await, fastly::word)
    } else if let Some(rest) = path.strip_prefix(b"/service/") {
        (Box::pin(fastly::purge_service(service, head, body, rest)).await, fastly::word)
    } else if let Some(rest) = path.strip_prefix(b"/client/v4/") {
        (Box::pin(cloudflare::answer(service, head, body, rest)).await, cloudflare::word)
    } else if let Some(rest) = path.strip_prefix(cloudfront::ROOT.as_bytes()) {
        let outcome = Box::pin(cloudfront::answer(service, head, body, rest)).await;
        return outcome.unwrap_or_else(|failure| refusal(service, &failure, cloudfront::refusal(&failure)));
    } else if operators::has_path(path) {
        (Box::pin(operators::answer(service, head, body, path)).await, native::word)
    } else {
        (native::answer(service, head, body, path).await, native::word)
    };
    outcome
        .unwrap_or_else(|failure| refusal(service, &failure, json_reply(failure.status(), &word(&failure))))
}

/// For a request to Larkspur's own API that [`answer`] does not take.
pub fn native_refusal(service: &Service, failure: &ApiError) -> ApiReply {
    refusal(service, failure, json_reply(failure.status(), &native::word(failure)))
}

fn refusal(service: &Service, failure: &ApiError, mut reply: ApiReply) -> ApiReply {
    service.metrics.count_refusal(failure);
    let headers = reply.headers_mut();
    if let Some(seconds) = failure.retry_after_s() {
        headers.insert(RETRY_AFTER, seconds.into());
    }
    if let ApiError::WrongMethod { allow } = failure {
        headers.insert(ALLOW, HeaderValue::from_static(allow));
    }
    if reply.status() == StatusCode::UNAUTHORIZED {
        reply.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
    }
    reply
}
