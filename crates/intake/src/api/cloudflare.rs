//! Cloudflare's purge API. A zone is a publisher.

use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;

use super::common::{BEARER_HEADER, Reply, bearer_token, require_method, split_once, vendor_reply};
use super::headers;
use super::json::{List, Text, parse_object};
use crate::body::Body;
use crate::failure::{Failure, quote};
use crate::head::Head;
use crate::meaning::Kind;
use crate::order::Order;
use crate::service::Service;

const MAX_ITEMS: usize = 500;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, bound(deserialize = "'de: 'a"))]
struct Request<'a> {
    files: List<File<'a>>,
    tags: List<Text<'a>>,
    hosts: List<Text<'a>>,
    prefixes: List<Text<'a>>,
    purge_everything: Option<bool>,
}

/// An object's `headers` would pick one variant. They are ignored, since a purge reaches them all.
#[derive(Deserialize)]
#[serde(
    untagged,
    deny_unknown_fields,
    bound(deserialize = "'de: 'a"),
    expecting = "each file must be a URL, or an object with a url and nothing else but headers"
)]
enum File<'a> {
    Url(Text<'a>),
    Object {
        url: Text<'a>,
        #[serde(rename = "headers")]
        _headers: Option<IgnoredAny>,
    },
}

pub async fn answer(service: &Service, head: &Head, body: &mut Body, rest: &[u8]) -> Result<Reply, Failure> {
    let (path, query) = split_once(rest, b'?');
    let (zone, soft) = match path.strip_prefix(b"zones/").map(|rest| split_once(rest, b'/')) {
        Some((zone, b"purge_cache")) => (zone, false),
        Some((zone, b"invalidate_cache")) => (zone, true),
        _ => {
            return Err(Failure::NotFound(
                "of Cloudflare's API, only purge_cache and invalidate_cache are here",
            ));
        }
    };
    require_method(head, "POST")?;
    let publisher = service.authenticate(bearer_token(head), BEARER_HEADER)?;
    if zone != publisher.id.as_bytes() {
        let (zone, id) = (quote(zone), &publisher.id);
        return Err(Failure::Forbidden(format!("this token's zone is {id:?}, not {zone}")));
    }
    headers::refuse_selectors(head, &[])?;
    if !query.is_empty() {
        return Err(Failure::BadRequest(format!(
            "cannot use the query {}; keys go in the body",
            quote(query)
        )));
    }
    let (_, id) = service.purge(&publisher, body, |body| translate(body, soft)).await?;
    Ok(vendor_reply(&id, &json!({"success": true, "errors": [], "messages": [], "result": {"id": id}})))
}

/// Cloudflare's codes start at 1000, so ours are that plus the status.
pub fn word(failure: &Failure) -> serde_json::Value {
    let error = json!({"code": 1000 + failure.status().as_u16(), "message": failure.to_string()});
    json!({"success": false, "errors": [error], "messages": [], "result": null})
}

fn translate(body: &[u8], soft: bool) -> Result<Order<'_>, Failure> {
    let request: Request = parse_object(body)?;
    Order::new(soft)
        .with(Kind::Url, request.files.0.into_iter().map(|(File::Url(url) | File::Object { url, .. })| url))?
        .with(Kind::Tag, request.tags.0)?
        .with(Kind::Host, request.hosts.0)?
        .with(Kind::Prefix, request.prefixes.0)?
        .with_everything(request.purge_everything == Some(true))
        .within(MAX_ITEMS)
}
