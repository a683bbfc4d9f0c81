//! `PURGE` and its kin, as Varnish and Fastly take them: the request is addressed to the site itself.

use std::sync::Arc;

use http::header::{AUTHORIZATION, HOST};
use larkspur_keys::Host;
use larkspur_publishers::Publisher;

use super::common::{BEARER_HEADER, Reply, bearer_token};
use super::{fastly, selection};
use crate::body::Body;
use crate::failure::{Failure, quote};
use crate::head::Head;
use crate::service::Service;

/// The last two are FOSHttpCache's, for xkey and for Symfony's cache.
pub const METHODS: [&str; 4] = ["PURGE", "BAN", "PURGEKEYS", "PURGETAGS"];

pub async fn answer(
    service: &Service,
    head: &Head,
    body: &mut Body,
    host: &[u8],
    path: &[u8],
) -> Result<Reply, Failure> {
    if head.headers.get_all(HOST).iter().any(|other| Some(other) != head.headers.get(HOST)) {
        return Err(Failure::BadRequest(
            "the request has two Host headers; send a request for each host".into(),
        ));
    }
    let host = Host::parse(host).map_err(|cause| Failure::BadKey {
        kind: "host",
        key: quote(host),
        cause: cause.into(),
    })?;
    let publisher = match head.header(fastly::KEY_HEADER) {
        Some(token) => service.authenticate(Some(token), fastly::KEY_HEADER)?,
        None if head.headers.contains_key(AUTHORIZATION) => {
            service.authenticate(bearer_token(head), BEARER_HEADER)?
        }
        None => trusting_owner(service, head, &host)?,
    };
    let read = |order| selection::read(head, &publisher, &host, path, order);
    let outcome = fastly::purge_head(service, &publisher, head, body, read).await;
    // Charged afterwards, since a request that is over the rate by its own patterns could never pass.
    if let cost @ 1.. = selection::cost(head)
        && !matches!(outcome, Err(Failure::OverRate { .. }))
    {
        _ = service.admission.charge(&publisher, cost);
    }
    outcome
}

/// The host's publisher, if it lets this source address purge with no token.
fn trusting_owner(service: &Service, head: &Head, host: &Host) -> Result<Arc<Publisher>, Failure> {
    let publishers = service.publishers()?;
    let owner = publishers.by_host(host.as_str()).map(|site| Arc::clone(site.publisher));
    owner.filter(|owner| owner.purge_from.iter().any(|network| network.contains(&head.peer))).ok_or_else(
        || {
            Failure::Forbidden(format!(
                "{} needs a token, or {} in the purge_from list of the publisher that owns {host}",
                head.method, head.peer
            ))
        },
    )
}
