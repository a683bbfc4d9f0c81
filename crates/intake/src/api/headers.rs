//! Refuses a request whose headers may pick pages in a way that its API would ignore.

use larkspur_keys::Tag;

use crate::failure::{ApiError, quote};
use crate::head::RequestHead;

/// What HTTP itself, clients, proxies and tracers add. Names are whole, since a site's own `X-Content-Id` or `X-Date`
/// looks much like one of these.
#[rustfmt::skip]
const HARMLESS: &[&str] = &[
    // HTTP, and browsers
    "accept", "accept-charset", "accept-encoding", "accept-language", "alt-used", "authorization", "cache-control",
    "connection", "content-digest", "content-encoding", "content-language", "content-length", "content-md5",
    "content-type", "cookie", "date", "dnt", "early-data", "expect", "from", "host", "http2-settings", "if-match",
    "if-modified-since", "if-none-match", "if-range", "if-unmodified-since", "keep-alive", "max-forwards", "origin",
    "pragma", "priority", "proxy-authorization", "proxy-connection", "range", "referer", "sec-gpc", "te", "trailer",
    "transfer-encoding", "upgrade", "upgrade-insecure-requests", "user-agent", "via",
    // Clients. A purge reaches every variant, so the headers that pick one are here too.
    "api-key", "cache-debug", "fastly-debug", "fastly-key", "fastly-purge-environment", "fastly-soft-purge",
    "idempotency-key", "postman-token", "purge-reason", "purge-secret", "purge-source", "purge-token", "x-api-key",
    "x-auth-email", "x-auth-key", "x-auth-token", "x-cache-debug", "x-device", "x-idempotency-key",
    "x-purge-reason", "x-purge-secret", "x-purge-source", "x-purge-token", "x-requested-with", "x-ua-device",
    "x-user-context-hash", "x-vc-purge-key",
    // Proxies and load balancers
    "cdn-loop", "client-cert", "client-cert-chain", "client-ip", "forwarded", "larkspur-sender", "scheme",
    "surrogate-capability", "true-client-ip", "x-client-ip", "x-cluster-client-ip", "x-forwarded-by",
    "x-forwarded-client-cert", "x-forwarded-for", "x-forwarded-host", "x-forwarded-method", "x-forwarded-path",
    "x-forwarded-port", "x-forwarded-prefix", "x-forwarded-proto", "x-forwarded-protocol", "x-forwarded-scheme",
    "x-forwarded-server", "x-forwarded-ssl", "x-nginx-proxy", "x-original-forwarded-for", "x-original-host",
    "x-queue-start", "x-real-ip", "x-request-start", "x-scheme", "x-unique-id", "x-url-scheme", "x-varnish",
    // Gateways, about the caller and its connection
    "x-amzn-apigateway-api-id", "x-amzn-requestid", "x-anonymous-consumer", "x-client-port", "x-consumer-username",
    "x-forwarded-access-token", "x-forwarded-email", "x-forwarded-groups", "x-forwarded-preferred-username",
    "x-forwarded-user", "x-original-for", "x-original-proto", "x-ssl-cipher", "x-ssl-protocol",
    "x-vercel-deployment-url", "x-vercel-forwarded-for", "x-vercel-proxied-for",
    // Clouds
    "akamai-origin-hop", "cf-connecting-ip", "cf-connecting-ipv6", "cf-ew-via", "cf-ray", "cf-visitor", "cf-worker",
    "cloudfront-forwarded-proto", "fastly-client", "fastly-client-ip", "fastly-ff", "fastly-orig-accept-encoding",
    "fastly-ssl", "fastly-temp-xff", "fly-client-ip", "fly-region", "fly-request-id", "x-akamai-config-log-detail",
    "x-amz-cf-id", "x-amz-content-sha256", "x-amz-date", "x-amz-security-token", "x-amzn-trace-id",
    "x-appgw-trace-id", "x-arr-log-id", "x-arr-ssl", "x-azure-clientip", "x-azure-fdid", "x-azure-ref",
    "x-azure-requestchain", "x-azure-requestchainv2", "x-azure-socketip", "x-kong-request-id",
    "x-ms-client-request-id", "x-ms-request-id", "x-ms-request-root-id", "x-vercel-id",
    // Tracers
    "b3", "baggage", "correlation-context", "correlation-id", "elastic-apm-traceparent", "grpc-trace-bin",
    "newrelic", "request-context", "request-id", "sentry-trace", "span-id", "sw8", "trace-id", "traceparent",
    "tracestate", "uber-trace-id", "x-client-trace-id", "x-cloud-trace-context", "x-correlation-id",
    "x-datadog-tags", "x-dynatrace", "x-ot-span-context", "x-request-id", "x-span-id", "x-trace-id",
];

/// The same, by the start of the name. Each belongs to one product, and is on no origin's replies to pick pages by.
#[rustfmt::skip]
const HARMLESS_FAMILIES: &[&str] = &[
    "cf-access-", "cf-ip", "cloudfront-is-", "cloudfront-viewer-", "fly-forwarded-", "l5d-", "ot-baggage-",
    "ot-tracer-", "sec-ch-", "sec-fetch-", "ssl-client-", "sw8-", "uberctx-", "x-amzn-mtls-", "x-amzn-oidc-",
    "x-amzn-tls-", "x-b3-", "x-blackfire-", "x-datadog-", "x-envoy-", "x-goog-authenticated-", "x-goog-iap-",
    "x-honeycomb-", "x-instana-", "x-newrelic-", "x-ssl-client-", "x-stainless-", "x-vercel-ip-",
    "x-auth-request-", "x-forwarded-tls",
];

/// In these a gateway repeats the request's own target. With any other value, they name another page.
const ECHOES: &[&str] = &["x-forwarded-uri", "x-original-uri", "x-original-url", "x-request-uri"];

/// A name with one of these words picks pages, whoever made it up.
#[rustfmt::skip]
const SELECTING_WORDS: &[&str] = &[
    "ban", "clear", "flush", "invalidate", "invalidates", "invalidation", "pattern", "prefix", "purge", "regex",
    "softpurge", "tags", "wildcard",
];

/// For `PURGE` and its kin. Every site gives them headers of its own, so only the harmless can be listed.
pub fn refuse_unknown(
    head: &RequestHead,
    target: &[u8],
    is_used: impl Fn(&str) -> bool,
) -> Result<(), ApiError> {
    refuse(head, |name| {
        let is_in_family = || HARMLESS_FAMILIES.iter().any(|start| name.starts_with(start)) && !selects(name);
        let is_echo = || {
            ECHOES.contains(&name)
                && head.headers.get_all(name).iter().all(|it| repeats_target(head, target, it.as_bytes()))
        };
        !(is_used(name) || HARMLESS.contains(&name) || is_in_family() || is_echo())
    })
}

/// For the APIs that have a fixed place for keys. Their callers' gateways may add any other header.
pub fn refuse_selectors(head: &RequestHead, used: &[&str]) -> Result<(), ApiError> {
    refuse(head, |name| selects(name) && !used.contains(&name) && !HARMLESS.contains(&name))
}

/// Whether the value is the request's own target, alone or as a whole URL.
fn repeats_target(head: &RequestHead, target: &[u8], value: &[u8]) -> bool {
    value.strip_suffix(target).is_some_and(|start| {
        let host = start.strip_prefix(b"https://").or(start.strip_prefix(b"http://"));
        start.is_empty() || host.is_some_and(|host| head.headers.get("host").is_some_and(|own| own == host))
    })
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
