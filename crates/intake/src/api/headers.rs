//! Refuses a request whose headers may pick pages in a way that its API would ignore.

use larkspur_keys::Tag;

use crate::failure::{ApiError, quote};
use crate::head::RequestHead;

/// What HTTP itself, clients, proxies and tracers add. `x-` is left off.
#[rustfmt::skip]
const HARMLESS: &[&str] = &[
    // HTTP, and browsers
    "authorization", "cache-control", "connection", "cookie", "date", "dnt", "early-data", "expect", "from",
    "host", "http2-settings", "keep-alive", "max-forwards", "origin", "pragma", "priority", "range", "referer",
    "te", "trailer", "transfer-encoding", "upgrade", "upgrade-insecure-requests", "user-agent", "via",
    // Clients. A purge reaches every variant, so the headers that pick one are here too.
    "api-key", "cache-debug", "device", "fastly-purge-environment", "fastly-soft-purge", "idempotency-key",
    "postman-token", "purge-reason", "purge-secret", "purge-source", "purge-token", "requested-with",
    "ua-device", "user-context-hash", "vc-purge-key",
    // Proxies and load balancers
    "cdn-loop", "cluster-client-ip", "forwarded", "forwarded-prefix", "larkspur-sender", "nginx-proxy",
    "queue-start", "real-ip", "scheme",
    "surrogate-capability", "true-client-ip", "unique-id", "url-scheme", "varnish",
    // Tracers
    "b3", "baggage", "cloud-trace-context", "correlation-context", "correlation-id", "datadog-tags",
    "dynatrace", "elastic-apm-traceparent", "grpc-trace-bin", "newrelic", "sentry-trace", "span-id", "sw8",
    "traceparent", "tracestate", "uber-trace-id",
];

/// The same, by the first word of the name.
#[rustfmt::skip]
const HARMLESS_FAMILIES: &[&str] = &[
    "accept", "akamai", "amz", "amzn", "appgw", "arr", "auth", "azure", "b3", "blackfire", "cf", "client",
    "cloudfront", "consumer", "content", "datadog", "envoy", "fastly", "fly", "forwarded", "goog", "honeycomb",
    "if", "instana", "kong", "l5d", "ms", "newrelic", "original", "ot", "proxy", "request", "sec", "ssl",
    "stainless", "sw8", "trace", "uberctx", "vercel",
];

/// A name with one of these words picks pages, whoever made it up.
#[rustfmt::skip]
const SELECTING_WORDS: &[&str] = &[
    "ban", "clear", "flush", "invalidate", "invalidates", "invalidation", "pattern", "prefix", "purge", "regex",
    "softpurge", "tags", "wildcard",
];

/// For `PURGE` and its kin. Every site gives them headers of its own, so only the harmless can be listed.
pub fn refuse_unknown(head: &RequestHead, is_used: impl Fn(&str) -> bool) -> Result<(), ApiError> {
    refuse(head, |name| {
        let is_in_family =
            bare(name).split('-').next().is_some_and(|first| HARMLESS_FAMILIES.contains(&first));
        !is_used(name) && !HARMLESS.contains(&bare(name)) && (!is_in_family || selects(name))
    })
}

/// For the APIs that have a fixed place for keys. Their callers' gateways may add any other header.
pub fn refuse_selectors(head: &RequestHead, used: &[&str]) -> Result<(), ApiError> {
    refuse(head, |name| selects(name) && !used.contains(&name) && !HARMLESS.contains(&bare(name)))
}

fn bare(name: &str) -> &str {
    name.strip_prefix("x-").unwrap_or(name)
}

fn selects(name: &str) -> bool {
    Tag::is_header(name) || name.split(['-', '_']).any(|word| SELECTING_WORDS.contains(&word))
}

fn refuse(head: &RequestHead, is_refused: impl Fn(&str) -> bool) -> Result<(), ApiError> {
    head.headers.keys().find(|name| is_refused(name.as_str())).map_or(Ok(()), |name| {
        Err(ApiError::BadRequest(format!(
            "nothing was purged: the header {} is not supported here, and may be meant to pick pages; \
             leave it out, and name URLs, tags or prefixes in the body of a POST to /v1/purges if need be",
            quote(name)
        )))
    })
}
