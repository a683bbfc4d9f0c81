//! `PURGE` and its kin, as Varnish and Fastly take them: the request is addressed to the site itself.

use std::borrow::Cow;
use std::net::IpAddr;
use std::sync::Arc;

use http::header::{AUTHORIZATION, HOST};
use larkspur_keys::{Host, SENDER_HEADER, SenderKey, Url};
use larkspur_protocol::ServerId;
use larkspur_publishers::{Publisher, Publishers};
use larkspur_service::sender_key;
use percent_encoding::percent_decode;

use super::common::{ApiReply, BEARER_HEADER, basic_token, bearer_token, split_once};
use super::{fastly, selection};
use crate::body::RequestBody;
use crate::caller::{Authority, Caller};
use crate::failure::{ApiError, quote};
use crate::head::RequestHead;
use crate::service::Service;

/// `URIBAN` is Drupal's, for one URL. The last two are FOSHttpCache's, for xkey and for Symfony's cache.
pub const METHODS: [&str; 5] = ["PURGE", "BAN", "URIBAN", "PURGEKEYS", "PURGETAGS"];

pub async fn answer(
    service: &Service,
    head: &RequestHead,
    body: &mut RequestBody,
    host: &[u8],
    path: &[u8],
) -> Result<ApiReply, ApiError> {
    if head.headers.get_all(HOST).iter().any(|other| Some(other) != head.headers.get(HOST)) {
        return Err(ApiError::BadRequest(
            "the request has two Host headers; send a request for each host".into(),
        ));
    }
    let host = Host::parse(host).map_err(|cause| ApiError::BadKey {
        kind: "host",
        key: quote(host),
        cause: cause.into(),
    })?;
    let publisher = match head.header(fastly::KEY_HEADER) {
        Some(token) => service.authenticate(head, Some(token), fastly::KEY_HEADER)?,
        None if head.headers.contains_key(AUTHORIZATION) => {
            service.authenticate(head, bearer_token(head).or(basic_token(head).as_deref()), BEARER_HEADER)?
        }
        None => trusting_publisher(service, head, &host)?,
    };
    let publishers = Arc::clone(&*service.publishers()?);
    let host = site_host(service, head, &publisher, &publishers, &host);
    match host {
        Some(host) => selection::refuse_anothers(&publisher, &publishers, host)?,
        None => refuse_api_path(&publisher, &publishers, path)?,
    }
    let read = |order| selection::read(head, &publisher, &publishers, host, path, order);
    let outcome = fastly::purge_head(service, &publisher, head, body, read).await;
    // Charged afterwards, since a request that is over the rate by its own patterns could never pass.
    if let cost @ 1.. = selection::cost(head)
        && !matches!(outcome, Err(ApiError::OverRate { .. }))
    {
        _ = service.admission.charge(&publisher, cost);
    }
    outcome
}

/// The publisher that lets this sender purge with no token: the host's owner, or else the only one that does.
fn trusting_publisher(service: &Service, head: &RequestHead, host: &Host) -> Result<Caller, ApiError> {
    let (publishers, method) = (service.publishers()?, &head.method);
    let owner = publishers.by_host(host.as_str()).map(|site| site.publisher);
    let sender = sender(service, head, owner)?;
    let is_vouched_for = head.header(SENDER_HEADER).is_some();
    // Only the edge has seen the sender's address, and a stolen one can name any.
    if is_vouched_for && owner.is_some_and(|owner| !owner.purge_at_edges) {
        return Err(ApiError::Forbidden(format!(
            "{method} needs a token when it is sent to an edge, unless the publisher that owns {host} has purge_from \
             and purge_at_edges"
        )));
    }
    let caller = |publisher| {
        let mut caller = Caller::new(&publishers, publisher, None, sender);
        caller.authority = if is_vouched_for { Authority::Edge } else { Authority::Own };
        caller
    };
    if let Some(owner) = owner {
        let is_trusted = owner.purge_from.iter().any(|network| network.contains(&sender));
        return is_trusted.then(|| caller(owner)).ok_or_else(|| {
            ApiError::Forbidden(format!(
                "{method} needs a token, or {sender} in the purge_from list of the publisher that owns {host}"
            ))
        });
    }
    let mut trusting = publishers.trusting(sender);
    match trusting.next() {
        Some(first) if trusting.all(|other| other.id == first.id) => Ok(caller(first)),
        _ => Err(ApiError::Forbidden(format!(
            "no publisher owns {host}, so {method} needs a token, or {sender} in the purge_from list of exactly one \
             publisher; a URL can carry the token, as in https://:TOKEN@{host}"
        ))),
    }
}

/// An edge's own address must never count: any reader can make it pass a request on.
fn sender(service: &Service, head: &RequestHead, owner: Option<&Arc<Publisher>>) -> Result<IpAddr, ApiError> {
    let Some(voucher) = head.header(SENDER_HEADER) else { return Ok(head.peer) };
    let key_of = |edge, nth| {
        let is_revoked = service.publishers.current().revoked_edges().contains(ServerId(edge));
        let mut keys = service.keys.enrol(ServerId(edge));
        let key = keys.key.accepted().nth(nth)?.clone();
        keys.key = key;
        (!is_revoked).then(|| sender_key(&keys))
    };
    let sender = owner.and_then(|owner| {
        let (owner, keys) =
            (service.fingerprinter.publisher(&owner.id), service.keys.shared().accepted().count());
        (0..keys).find_map(|nth| SenderKey::vouched(voucher, &owner, |edge| key_of(edge, nth)))
    });
    sender.ok_or_else(|| {
        ApiError::Forbidden(format!("{SENDER_HEADER} is not from an edge that serves this host"))
    })
}

/// The host that the request's paths are on, or `None` if it names the intake, and so means the whole site.
fn site_host<'a>(
    service: &Service,
    head: &RequestHead,
    publisher: &Publisher,
    publishers: &Publishers,
    host: &'a Host,
) -> Option<&'a Host> {
    let name = host.as_str();
    let is_address = name == "localhost" || name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    let came_to_a_site = head.headers.contains_key(SENDER_HEADER) || publishers.is_owner(publisher, host);
    (came_to_a_site || !is_address && !service.names.contains(host)).then_some(host)
}

/// Sent to the intake's own name, such a path is a vendor's API with the wrong method, and not a page.
fn refuse_api_path(publisher: &Publisher, publishers: &Publishers, path: &[u8]) -> Result<(), ApiError> {
    let rest = path.strip_prefix(b"/purge").unwrap_or(path);
    let url = rest.strip_prefix(b"/").map(|url| Cow::from(percent_decode(url)));
    let names_a_site = url
        .and_then(|url| Url::parse(url).ok())
        .is_some_and(|url| publishers.is_owner(publisher, url.host()));
    // With any ID, since a client that has moved here may still have its old one.
    let action = path.strip_prefix(b"/service/").map(|rest| split_once(rest, b'/').1);
    let verb = action.and_then(|action| action.split(|byte| b"/?".contains(byte)).next());
    if names_a_site
        || matches!(verb, Some(b"purge" | b"purge_all"))
        || ["/client/v4/zones/", "/v1/purges"].iter().any(|api| path.starts_with(api.as_bytes()))
    {
        return Err(ApiError::BadRequest(format!(
            "nothing was purged: {} looks like a request for an API, which takes POST; if it is really a page's path, \
             send its site as Host",
            quote(path)
        )));
    }
    Ok(())
}
