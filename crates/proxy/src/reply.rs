//! What a reader gets, and the `Cache-Status` (RFC 9211) that explains it.

use bytes::Bytes;
use http::header::{
    AGE, ALLOW, CACHE_CONTROL, CACHE_STATUS, CONTENT_ENCODING, CONTENT_LANGUAGE, CONTENT_LENGTH,
    CONTENT_RANGE, CONTENT_TYPE, RANGE, RETRY_AFTER,
};
use http::{HeaderMap, HeaderValue, Method, StatusCode};
use larkspur_policy::{Forward, Reason};
use larkspur_types::Time;

use crate::body::ProxyBody;
use crate::cache::Object;
use crate::origin::OriginFailure;
use crate::rules::range::{self, Part};
use crate::rules::{conditional, fields};

pub type Response = http::Response<ProxyBody>;

pub const HIT: HeaderValue = HeaderValue::from_static("larkspur; hit");

pub fn stale(detail: &str, occasion: larkspur_policy::Occasion) -> HeaderValue {
    ascii(occasion.cache_status(detail))
}

pub fn label(mut response: Response, forward: Forward) -> Response {
    response.headers_mut().append(CACHE_STATUS, ascii(forward.to_string()));
    response
}

fn ascii(text: String) -> HeaderValue {
    HeaderValue::try_from(text).expect("built from names and numbers")
}

/// The edge's own error reply. Its text is fixed, so nothing that a reader sent comes back.
#[derive(Clone, Copy)]
pub struct ErrorReply(pub StatusCode, pub &'static str);

impl ErrorReply {
    pub const ORIGIN_IN_DOUBT: Self =
        Self(StatusCode::SERVICE_UNAVAILABLE, "this edge cannot confirm that its origins are current");

    pub fn of(failure: OriginFailure, reason: Reason) -> Self {
        match (failure, reason) {
            (OriginFailure::Overloaded | OriginFailure::Abandoned, _) => {
                Self(StatusCode::SERVICE_UNAVAILABLE, "this edge has too many origin requests in progress")
            }
            (OriginFailure::HeldBack, _) => {
                Self(StatusCode::SERVICE_UNAVAILABLE, "the origin can take no more requests now")
            }
            (OriginFailure::Outdated, _) => Self::ORIGIN_IN_DOUBT,
            (_, Reason::Unconfirmed) => Self(
                StatusCode::SERVICE_UNAVAILABLE,
                "this edge cannot confirm that it holds every purge, and the origin did not answer",
            ),
            (OriginFailure::Silent, _) => {
                Self(StatusCode::SERVICE_UNAVAILABLE, "the origin has stopped answering")
            }
            (OriginFailure::Timeout, _) => {
                Self(StatusCode::GATEWAY_TIMEOUT, "the origin did not reply in time")
            }
            (OriginFailure::Unreachable, _) => Self(StatusCode::BAD_GATEWAY, "the origin cannot be reached"),
            (OriginFailure::BadReply, _) => Self(StatusCode::BAD_GATEWAY, "the origin gave no valid reply"),
        }
    }

    pub fn response(self) -> Response {
        let Self(status, message) = self;
        let mut headers = HeaderMap::new();
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("text/plain; charset=utf-8"));
        headers.insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
        if status == StatusCode::SERVICE_UNAVAILABLE {
            headers.insert(RETRY_AFTER, HeaderValue::from_static("1"));
        } else if status == StatusCode::METHOD_NOT_ALLOWED {
            headers.insert(ALLOW, HeaderValue::from_static("GET, HEAD, POST, PUT, PATCH, DELETE, OPTIONS"));
        }
        assemble(status, headers, ProxyBody::Whole(Bytes::from(format!("{message}\n"))))
    }
}

pub fn assemble(status: StatusCode, headers: HeaderMap, body: ProxyBody) -> Response {
    let mut response = Response::new(body);
    (*response.status_mut(), *response.headers_mut()) = (status, headers);
    response
}

/// Answers from a copy, with `cache_status` if no fetch is to be described. `None` if its body is lost.
pub fn from_object(
    object: &Object,
    method: &Method,
    request: &HeaderMap,
    now: Time,
    cache_status: Option<HeaderValue>,
) -> Option<Response> {
    let body = object.open()?;
    let mut headers = object.headers.clone();
    headers.insert(AGE, object.freshness.age(object.elapsed(now)).into());
    fields::mark_removed_tags(&mut headers, &object.hidden);
    let mut response = if object.status.is_success() && !conditional::meets_precondition(request, &headers) {
        ErrorReply(StatusCode::PRECONDITION_FAILED, "the page does not meet the precondition").response()
    } else {
        assemble(object.status, headers, body)
    };
    if let Some(text) = cache_status {
        response.headers_mut().append(CACHE_STATUS, text);
    }
    Some(tailor(response, method, request))
}

/// Cuts a whole reply down to what the reader asked for: a 304, the headers, or a range.
pub fn tailor(response: Response, method: &Method, request: &HeaderMap) -> Response {
    let mut response = unless_reader_has(response, request);
    if method == Method::HEAD {
        if let ProxyBody::Whole(body) = std::mem::replace(response.body_mut(), ProxyBody::EMPTY)
            && !body.is_empty()
        {
            response.headers_mut().insert(CONTENT_LENGTH, body.len().into());
        }
    } else if let Some(range) = request.get(RANGE)
        && response.status() == StatusCode::OK
        && conditional::range_applies(request, response.headers())
    {
        return cut(response, range);
    }
    response
}

/// Makes a 304 of a page that the reader has already.
pub fn unless_reader_has(mut response: Response, request: &HeaderMap) -> Response {
    if response.status() == StatusCode::OK && conditional::reader_has(request, response.headers()) {
        for name in [CONTENT_ENCODING, CONTENT_LANGUAGE, CONTENT_LENGTH, CONTENT_TYPE] {
            response.headers_mut().remove(name);
        }
        *response.status_mut() = StatusCode::NOT_MODIFIED;
        *response.body_mut() = ProxyBody::EMPTY;
    }
    response
}

fn cut(mut response: Response, range: &HeaderValue) -> Response {
    let length = match response.body() {
        ProxyBody::Whole(bytes) => Some(bytes.len() as u64),
        ProxyBody::Stream(_) | ProxyBody::Trailed(..) => fields::length(response.headers()),
    };
    let Some(length) = length else { return response };
    match range::select(range.as_bytes(), length) {
        Part::Whole => response,
        Part::Unsatisfiable => {
            let mut refusal =
                ErrorReply(StatusCode::RANGE_NOT_SATISFIABLE, "the range is beyond the end").response();
            refusal.headers_mut().insert(CONTENT_RANGE, ascii(format!("bytes */{length}")));
            refusal
        }
        Part::Bytes(part) => {
            *response.status_mut() = StatusCode::PARTIAL_CONTENT;
            let headers = response.headers_mut();
            headers.insert(CONTENT_RANGE, ascii(format!("bytes {}-{}/{length}", part.start, part.end - 1)));
            headers.insert(CONTENT_LENGTH, (part.end - part.start).into());
            response.map(|body| body.slice(part))
        }
    }
}
