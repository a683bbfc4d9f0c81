//! The `PURGE` method, as Varnish and Fastly take it: the request names the URL itself.

use std::sync::Arc;

use http::header::AUTHORIZATION;
use larkspur_node::Publisher;
use larkspur_purge::Host;

use super::{BEARER_HEADER, Reply, bearer_token, fastly};
use crate::failure::{Failure, quote};
use crate::http::{Body, Head};
use crate::order::Kind;
use crate::service::Service;

/// A request with one of these means the tags in it, and its path is only a placeholder.
const TAG_HEADERS: [&str; 5] = ["surrogate-key", "cache-tag", "xkey", "xkey-purge", "xkey-softpurge"];

pub async fn answer(
    service: &Service,
    head: &Head,
    body: &mut Body,
    host: &[u8],
    path: &[u8],
) -> Result<Reply, Failure> {
    let host =
        Host::parse(host).map_err(|cause| Failure::BadKey { kind: "host", key: quote(host), cause })?;
    let publisher = match head.header(fastly::KEY_HEADER) {
        Some(token) => service.authenticate(Some(token), fastly::KEY_HEADER)?,
        None if head.headers.contains_key(AUTHORIZATION) => {
            service.authenticate(bearer_token(head), BEARER_HEADER)?
        }
        None => trusting_owner(service, head, &host)?,
    };
    let (kind, keys) = if TAG_HEADERS.iter().any(|&name| head.headers.contains_key(name)) {
        (Kind::Tag, TAG_HEADERS.iter().flat_map(|name| fastly::header_tags(head, name)).collect())
    } else if let Some(name) = foreign_selector(head) {
        return Err(Failure::BadRequest(format!(
            "nothing was purged: the header {} is not supported; send tags in Surrogate-Key",
            quote(name)
        )));
    } else if path.starts_with(b"/") || path.starts_with(b"?") || path.is_empty() {
        (Kind::Url, vec![[host.as_str().as_bytes(), path].concat()])
    } else {
        return Err(Failure::BadRequest(format!("the target {} is not a path", quote(path))));
    };
    fastly::purge_keys(service, &publisher, head, body, kind, keys).await
}

/// A header by which other caches pick more than one URL, such as `X-Cache-Tags`. Purging only the
/// path would pass for success.
fn foreign_selector(head: &Head) -> Option<&str> {
    let selects = |name: &str, value: &[u8]| {
        name.ends_with("cache-tags")
            || name.ends_with("tags-pattern")
            || name == "x-purge-method" && value.eq_ignore_ascii_case(b"regex")
    };
    head.headers
        .iter()
        .find(|(name, value)| selects(name.as_str(), value.as_bytes()))
        .map(|(name, _)| name.as_str())
}

/// The host's publisher, if it lets this source address purge with no token.
fn trusting_owner(service: &Service, head: &Head, host: &Host) -> Result<Arc<Publisher>, Failure> {
    let publishers = service.publishers.current();
    let owner = publishers.by_host(host.as_str()).map(|site| Arc::clone(site.publisher));
    owner.filter(|owner| owner.purge_from.iter().any(|network| network.contains(&head.peer))).ok_or_else(
        || {
            Failure::Forbidden(format!(
                "PURGE needs a token, or {} in the purge_from list of the publisher that owns {host}",
                head.peer
            ))
        },
    )
}
