//! The origin that `up` and `demo` use when they are given none: a site on which every page exists.
//!
//! `GET` gives `PATH, version N`, cacheable for a day, tagged `site` and with the path's first segment.
//! `POST` or `PUT` raises the version, and a body, if there is one, becomes the page's text.

use std::collections::HashMap;
use std::sync::Arc;

use axum::Router;
use axum::extract::{DefaultBodyLimit, State};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use bytes::Bytes;
use http::header::{CACHE_CONTROL, CONTENT_TYPE, ETAG, IF_NONE_MATCH};
use http::{HeaderMap, HeaderName, StatusCode, Uri};
use parking_lot::Mutex;

const MAX_CHANGED_PAGES: usize = 4096;
const MAX_PAGE_BYTES: usize = 64 << 10;

#[derive(Clone, Default)]
struct Page {
    changes: u64,
    text: Bytes,
}

/// Only pages that have been changed, by path. Every host has the same ones.
type Pages = Arc<Mutex<HashMap<String, Page>>>;

pub fn router() -> Router {
    let pages = get(show).post(change).put(change).with_state(Pages::default());
    Router::new().fallback_service(pages).layer(DefaultBodyLimit::max(MAX_PAGE_BYTES))
}

async fn show(State(pages): State<Pages>, uri: Uri, request: HeaderMap) -> Response {
    let path = uri.path();
    let Page { changes, text } = pages.lock().get(path).cloned().unwrap_or_default();
    let version = changes + 1;
    let etag = format!("\"{version}\"");
    let unchanged = request.get(IF_NONE_MATCH).is_some_and(|known| known == &etag);
    let headers = [
        (ETAG, etag),
        (CACHE_CONTROL, "public, max-age=86400".into()),
        (CONTENT_TYPE, "text/plain; charset=utf-8".into()),
        (HeaderName::from_static("surrogate-key"), format!("site {}", path.split('/').nth(1).unwrap_or(""))),
    ];
    match (unchanged, text.is_empty()) {
        (true, _) => (StatusCode::NOT_MODIFIED, headers).into_response(),
        (false, true) => (headers, format!("{path}, version {version}\n")).into_response(),
        (false, false) => (headers, text).into_response(),
    }
}

async fn change(State(pages): State<Pages>, uri: Uri, text: Bytes) -> (StatusCode, String) {
    let mut pages = pages.lock();
    if pages.len() >= MAX_CHANGED_PAGES && !pages.contains_key(uri.path()) {
        let refusal = format!("this origin holds {MAX_CHANGED_PAGES} changed pages at most\n");
        return (StatusCode::INSUFFICIENT_STORAGE, refusal);
    }
    let page = pages.entry(uri.path().to_owned()).or_default();
    *page = Page { changes: page.changes + 1, text };
    (StatusCode::OK, format!("{} is now at version {}\n", uri.path(), page.changes + 1))
}
