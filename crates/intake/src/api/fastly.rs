//! Fastly's purge API. A service is a publisher.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use larkspur_node::Publisher;
use percent_encoding::percent_decode;
use serde::Deserialize;
use serde_json::json;

use super::json::{List, Text, parse_object};
use super::{Reply, require_method, split_once, vendor_reply};
use crate::failure::{Failure, quote};
use crate::http::{Body, Head};
use crate::order::{Kind, Order};
use crate::service::Service;

pub const KEY_HEADER: &str = "Fastly-Key";
const MAX_TAGS: usize = 256;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, bound(deserialize = "'de: 'a"))]
struct Batch<'a> {
    surrogate_keys: List<Text<'a>>,
}

/// `url` is the whole rest of the target, so its query belongs to it.
pub async fn purge_url(
    service: &Service,
    head: &Head,
    body: &mut Body,
    url: &[u8],
) -> Result<Reply, Failure> {
    let publisher = authenticate(service, head)?;
    // Without a slash it can only be a bare host, or a URL that the client has escaped as a whole.
    let url = if url.contains(&b'/') { url.into() } else { Cow::from(percent_decode(url)) };
    purge_keys(service, &publisher, head, body, Kind::Url, vec![url.into()]).await
}

pub async fn purge_service(
    service: &Service,
    head: &Head,
    body: &mut Body,
    rest: &[u8],
) -> Result<Reply, Failure> {
    let (name, action) = split_once(rest, b'/');
    let publisher = authenticate(service, head)?;
    if name != publisher.id.as_bytes() {
        let (name, id) = (quote(name), &publisher.id);
        return Err(Failure::Forbidden(format!("this token's service ID is {id:?}, not {name}")));
    }
    match action.strip_prefix(b"purge/") {
        Some(tag) => {
            // Clients escape some characters but never `%`, so an escape may or may not be one. Both go.
            let mut spellings = vec![tag.to_vec(), percent_decode(tag).collect()];
            spellings.dedup();
            purge_keys(service, &publisher, head, body, Kind::Tag, spellings).await
        }
        None if action == b"purge" => purge_batch(service, &publisher, head, body).await,
        None if action == b"purge_all" => {
            let order = new_order(head)?.with_everything(true);
            let (_, id) = service.purge(&publisher, body, |_| Ok(order)).await?;
            Ok(vendor_reply(&id, &json!({"status": "ok"})))
        }
        None => Err(Failure::NotFound("of Fastly's API, only purge, purge/KEY and purge_all are here")),
    }
}

pub fn word(failure: &Failure) -> serde_json::Value {
    json!({"msg": failure.status().canonical_reason(), "detail": failure.to_string()})
}

pub async fn purge_keys(
    service: &Service,
    publisher: &Publisher,
    head: &Head,
    body: &mut Body,
    kind: Kind,
    keys: Vec<Vec<u8>>,
) -> Result<Reply, Failure> {
    let order = new_order(head)?.with(kind, keys).within(MAX_TAGS)?;
    let (_, id) = service.purge(publisher, body, |_| Ok(order)).await?;
    Ok(vendor_reply(&id, &json!({"status": "ok", "id": id})))
}

/// The tags in every copy of a header.
pub fn header_tags<'a>(head: &'a Head, name: &str) -> impl Iterator<Item = Vec<u8>> + use<'a> {
    let values = head.headers.get_all(name).into_iter();
    let tags = values.flat_map(|value| value.as_bytes().split(|byte| b" \t,".contains(byte)));
    tags.filter(|tag| !tag.is_empty()).map(<[u8]>::to_vec)
}

async fn purge_batch(
    service: &Service,
    publisher: &Publisher,
    head: &Head,
    body: &mut Body,
) -> Result<Reply, Failure> {
    let order = new_order(head)?;
    let mut tags: Vec<_> = header_tags(head, "surrogate-key").collect();
    let (_, id) = service
        .purge(publisher, body, |body| {
            if !matches!(body.trim_ascii(), b"" | b"null") {
                let listed = parse_object::<Batch>(body)?.surrogate_keys.0;
                tags.extend(listed.iter().map(|tag| tag.0.as_bytes().to_vec()));
            }
            order.with(Kind::Tag, tags.clone()).within(MAX_TAGS)
        })
        .await?;
    // The SDKs send a header's text as Latin-1, and look for the same text in the reply.
    let as_text = |tag| {
        String::from_utf8(tag)
            .unwrap_or_else(|raw| raw.as_bytes().iter().map(|&byte| char::from(byte)).collect())
    };
    Ok(vendor_reply(&id, &tags.into_iter().map(|tag| (as_text(tag), &id)).collect::<BTreeMap<_, _>>()))
}

fn authenticate(service: &Service, head: &Head) -> Result<Arc<Publisher>, Failure> {
    require_method(head, "POST")?;
    service.authenticate(head.header(KEY_HEADER), KEY_HEADER)
}

fn new_order(head: &Head) -> Result<Order<'static>, Failure> {
    let mut environments = head.headers.get_all("fastly-purge-environment").iter();
    if let Some(other) = environments.find(|name| !name.as_bytes().eq_ignore_ascii_case(b"production")) {
        let message = format!("there is no {} environment, and production was left alone", quote(other));
        return Err(Failure::BadRequest(message));
    }
    Ok(Order::new(head.headers.contains_key("fastly-soft-purge")))
}
