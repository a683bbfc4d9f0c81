//! The live page. It is static, and draws what it polls from `/status`.

use axum::Router;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::routing::get;

const SCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: [(&str, &str, &str); 9] = [
    ("/", "text/html; charset=utf-8", include_str!("page/index.html")),
    ("/style.css", "text/css; charset=utf-8", include_str!("page/style.css")),
    ("/main.js", SCRIPT, include_str!("page/main.js")),
    ("/dom.js", SCRIPT, include_str!("page/dom.js")),
    ("/judge.js", SCRIPT, include_str!("page/judge.js")),
    ("/table.js", SCRIPT, include_str!("page/table.js")),
    ("/text.js", SCRIPT, include_str!("page/text.js")),
    ("/map.js", SCRIPT, include_str!("page/map.js")),
    ("/land.js", SCRIPT, include_str!("page/land.js")),
];
const POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

pub fn routes() -> Router {
    FILES.into_iter().fold(Router::new(), |routes, (path, kind, text)| {
        let headers = [(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, POLICY), (CACHE_CONTROL, "no-cache")];
        routes.route(path, get((headers, text)))
    })
}
