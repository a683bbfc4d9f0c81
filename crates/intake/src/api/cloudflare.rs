//! Cloudflare's purge API. A zone is a publisher.

use http::{Method, StatusCode};
use larkspur_history::Api;
use larkspur_keys::Host;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;

use super::cloudflare_lookups::{CloudflareLookup, keep_page};
use super::common::{
    ApiReply, BEARER_HEADER, bearer_token, json_reply, parameter, require_method, require_own_id, split_once,
    vendor_reply,
};
use super::headers;
use super::json::{JsonText, List, parse_object};
use crate::body::RequestBody;
use crate::failure::{ApiError, quote};
use crate::head::RequestHead;
use crate::meaning::LiteralKind;
use crate::order::PurgeOrder;
use crate::service::Service;

const MAX_ITEMS: usize = 500;
/// A search for zones reads every host, and is charged for those past the first few thousand.
const FREE_HOSTS: usize = 10_000;
const HOSTS_PER_PURGE: usize = 16;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, bound(deserialize = "'de: 'a"))]
struct CloudflarePurge<'a> {
    files: List<CloudflareFile<'a>>,
    tags: List<JsonText<'a>>,
    hosts: List<JsonText<'a>>,
    prefixes: List<JsonText<'a>>,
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
enum CloudflareFile<'a> {
    Url(JsonText<'a>),
    Object {
        url: JsonText<'a>,
        #[serde(rename = "headers")]
        _headers: Option<IgnoredAny>,
    },
}

pub async fn answer(
    service: &Service,
    head: &RequestHead,
    body: &mut RequestBody,
    rest: &[u8],
) -> Result<ApiReply, ApiError> {
    let (path, query) = split_once(rest, b'?');
    let segments: Vec<_> = path.strip_suffix(b"/").unwrap_or(path).splitn(5, |&byte| byte == b'/').collect();
    let token = bearer_token(head).or_else(|| head.header("x-auth-key"));
    if let Some(lookup) = CloudflareLookup::of(&segments) {
        require_method(head, "GET")?;
        let publisher = service.authenticate(head, token, BEARER_HEADER)?;
        let table = service.publishers()?;
        let is_listed = |name| Host::parse(name).is_ok_and(|name| table.is_owner(&publisher, &name));
        let searches =
            matches!(lookup, CloudflareLookup::Zones) && !parameter(query, "name").is_some_and(is_listed);
        drop(table);
        let hosts = if searches { publisher.hosts.len() } else { 0 };
        service.admit_work(&publisher, 1 + hosts.saturating_sub(FREE_HOSTS) / HOSTS_PER_PURGE).await?;
        let mut body = success(lookup.result(&publisher, &*service.publishers()?, query)?);
        if let (CloudflareLookup::Zones, Some(zones)) = (lookup, body["result"].as_array_mut()) {
            body["result_info"] = keep_page(zones, query)?;
        }
        return Ok(json_reply(StatusCode::OK, &body));
    }
    let (zone, soft) = match segments[..] {
        [b"zones", zone, b"purge_cache"] => (zone, false),
        [b"zones", zone, b"invalidate_cache"] => (zone, true),
        _ => {
            return Err(ApiError::NotFound(
                "of Cloudflare's API, only purge_cache, invalidate_cache and the look-ups before them are here",
            ));
        }
    };
    if head.method != Method::DELETE {
        require_method(head, "POST")?;
    }
    let publisher = service.authenticate(head, token, BEARER_HEADER)?;
    require_own_id(&publisher, "zone", zone)?;
    headers::refuse_selectors(head, &[])?;
    if !query.is_empty() {
        return Err(ApiError::BadRequest(format!(
            "cannot use the query {}; keys go in the body",
            quote(query)
        )));
    }
    let saved = service.purge(&publisher, Api::Cloudflare, body, |body| translate(body, soft)).await?;
    Ok(vendor_reply(&saved, &success(json!({"id": saved.text}))))
}

fn success(result: serde_json::Value) -> serde_json::Value {
    json!({"success": true, "errors": [], "messages": [], "result": result})
}

/// Each code is Cloudflare's own for the same cause.
pub fn word(failure: &ApiError) -> serde_json::Value {
    let code = match failure.status().as_u16() {
        400 if matches!(failure, ApiError::BadKey { .. }) => 1015,
        401 | 403 => 10000,
        404 => 7000,
        405 => 7001,
        413 => 1094,
        429 => 1134,
        503 => 1016,
        _ => 1012,
    };
    let error = json!({"code": code, "message": failure.to_string()});
    json!({"success": false, "errors": [error], "messages": [], "result": null})
}

fn translate(body: &[u8], soft: bool) -> Result<PurgeOrder<'_>, ApiError> {
    let request: CloudflarePurge = parse_object(body)?;
    Ok(PurgeOrder::new(soft)
        .with(
            LiteralKind::Url,
            request
                .files
                .0
                .into_iter()
                .map(|(CloudflareFile::Url(url) | CloudflareFile::Object { url, .. })| url),
        )
        .with(LiteralKind::Tag, request.tags.0)
        .with(LiteralKind::Host, request.hosts.0)
        .with(LiteralKind::Prefix, request.prefixes.0)
        .with_everything(request.purge_everything == Some(true))
        .within(MAX_ITEMS))
}
