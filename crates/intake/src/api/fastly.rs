//! Fastly's purge API. A service is a publisher.

use std::borrow::Cow;
use std::collections::BTreeMap;

use http::Method;
use larkspur_history::Api;
use larkspur_keys::Tag;
use larkspur_protocol::MAX_REQUEST_PURGES;
use percent_encoding::percent_decode;
use serde::Deserialize;
use serde_json::json;

use super::common::{ApiReply, require_method, require_own_id, split_once, vendor_reply};
use super::headers;
use super::json::{JsonText, List, parse_object};
use crate::body::RequestBody;
use crate::caller::Caller;
use crate::failure::{ApiError, quote};
use crate::head::RequestHead;
use crate::meaning::{self, LiteralKind};
use crate::order::PurgeOrder;
use crate::service::Service;

pub const KEY_HEADER: &str = "Fastly-Key";
const MAX_TAGS: usize = 256;
const NOT_HERE: ApiError =
    ApiError::NotFound("of a service, only its details, purge, purge/KEY and purge_all are here");

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, bound(deserialize = "'de: 'a"))]
struct SurrogateKeys<'a> {
    surrogate_keys: List<JsonText<'a>>,
}

/// `url` is the whole rest of the target, so its query belongs to it.
pub async fn purge_url(
    service: &Service,
    head: &RequestHead,
    body: &mut RequestBody,
    url: &[u8],
) -> Result<ApiReply, ApiError> {
    let publisher = authenticate(service, head)?;
    headers::refuse_selectors(head, &[])?;
    // Without a slash it can only be a bare host, or a URL that the client has escaped up to its own query.
    let (page, query) = url.split_at(memchr::memchr(b'?', url).unwrap_or(url.len()));
    let page = if page.contains(&b'/') { page.into() } else { Cow::from(percent_decode(page)) };
    purge_head(service, &publisher, head, body, |order| {
        let refusal = |cause| ApiError::BadKey { kind: "URL", key: quote(url), cause };
        let url = meaning::from_target([&page, query].concat()).map_err(refusal)?;
        let given = meaning::before_escaping_again(&url);
        Ok(order.with(LiteralKind::Url, [url].into_iter().chain(given)))
    })
    .await
}

pub async fn purge_service(
    service: &Service,
    head: &RequestHead,
    body: &mut RequestBody,
    rest: &[u8],
) -> Result<ApiReply, ApiError> {
    let (name, action) = split_once(rest, b'/');
    if !action.starts_with(b"purge") {
        return Err(NOT_HERE);
    }
    let publisher = authenticate(service, head)?;
    require_own_id(&publisher, "service ID", name)?;
    // As at Fastly, a query that a client or a gateway adds is ignored.
    let (verb, _query) = split_once(action, b'?');
    match action.strip_prefix(b"purge/") {
        Some(tag) => {
            headers::refuse_selectors(head, &[])?;
            // A query or a final slash may be part of the tag, or a client's own addition.
            let (path, _query) = split_once(tag, b'?');
            let bare = path.strip_suffix(b"/").unwrap_or(path);
            let tags = [tag].into_iter().chain((bare != tag && !bare.is_empty()).then_some(bare));
            // Node turns each backslash of a class's name, such as `App\Post`, into a slash.
            let class = bare
                .contains(&b'/')
                .then(|| bare.iter().map(|&byte| if byte == b'/' { b'\\' } else { byte }).collect());
            purge_head(service, &publisher, head, body, |order| {
                Ok(order.with(LiteralKind::Tag, tags.map(<[u8]>::to_vec).chain(class)))
            })
            .await
        }
        None if verb == b"purge" => purge_batch(service, &publisher, head, body).await,
        None if verb == b"purge_all" => {
            check_head(head)?;
            // Fastly's is always hard, and clients that send the soft header with every request rely on that.
            let order = PurgeOrder::new(false).with_everything(true);
            let saved = service.purge(&publisher, Api::Fastly, body, |_| Ok(order)).await?;
            Ok(vendor_reply(&saved, &json!({"status": "ok"})))
        }
        None => Err(NOT_HERE),
    }
}

pub fn word(failure: &ApiError) -> serde_json::Value {
    json!({"msg": failure.status().canonical_reason(), "detail": failure.to_string()})
}

/// For a request whose head names all its keys. `select` runs once the publisher's rate allows it.
pub async fn purge_head(
    service: &Service,
    publisher: &Caller,
    head: &RequestHead,
    body: &mut RequestBody,
    select: impl FnOnce(PurgeOrder<'static>) -> Result<PurgeOrder<'static>, ApiError>,
) -> Result<ApiReply, ApiError> {
    let order = new_order(head)?;
    let api = if head.method == Method::POST { Api::Fastly } else { Api::Varnish };
    let saved = service
        .purge(publisher, api, body, |body| {
            if !larkspur_keys::is_blank_body(body) {
                let message = "this request takes no body; to purge a list of keys, POST it to /v1/purges";
                return Err(ApiError::BadRequest(message.into()));
            }
            Ok(select(order)?.within(MAX_REQUEST_PURGES))
        })
        .await?;
    Ok(vendor_reply(&saved, &json!({"status": "ok", "id": saved.text})))
}

async fn purge_batch(
    service: &Service,
    publisher: &Caller,
    head: &RequestHead,
    body: &mut RequestBody,
) -> Result<ApiReply, ApiError> {
    let order = new_order(head)?;
    headers::refuse_selectors(head, &["surrogate-key"])?;
    let lines = head.headers.get_all("surrogate-key").into_iter();
    let mut tags: Vec<_> = lines.flat_map(|line| Tag::words(line.as_bytes())).map(<[u8]>::to_vec).collect();
    let saved = service
        .purge(publisher, Api::Fastly, body, |body| {
            if !larkspur_keys::is_blank_body(body) {
                let listed = parse_object::<SurrogateKeys>(body)?.surrogate_keys.0;
                tags.extend(listed.iter().map(|tag| tag.0.as_bytes().to_vec()));
            }
            Ok(order.with(LiteralKind::Tag, tags.clone()).within(MAX_TAGS))
        })
        .await?;
    // The SDKs send a header's text as Latin-1, and look for the same text in the reply.
    let as_text = |tag| {
        String::from_utf8(tag)
            .unwrap_or_else(|raw| raw.as_bytes().iter().map(|&byte| char::from(byte)).collect())
    };
    Ok(vendor_reply(
        &saved,
        &tags.into_iter().map(|tag| (as_text(tag), &saved.text)).collect::<BTreeMap<_, _>>(),
    ))
}

fn authenticate(service: &Service, head: &RequestHead) -> Result<Caller, ApiError> {
    require_method(head, "POST")?;
    service.authenticate(head, head.header(KEY_HEADER), KEY_HEADER)
}

fn new_order(head: &RequestHead) -> Result<PurgeOrder<'static>, ApiError> {
    check_head(head)?;
    Ok(PurgeOrder::new(head.headers.contains_key("fastly-soft-purge")))
}

/// Refuses what asks for another outcome than a 200 would stand for.
fn check_head(head: &RequestHead) -> Result<(), ApiError> {
    let mut parameters = split_once(&head.target, b'?').1.split(|&byte| byte == b'&');
    if parameters.any(|parameter| matches!(parameter, b"wait=applied" | b"wait=connected")) {
        let message = "only /v1/purges takes wait; if it is really part of the key, write wait=%61pplied or wait=%63onnected";
        return Err(ApiError::BadRequest(message.into()));
    }
    let mut environments = head.headers.get_all("fastly-purge-environment").iter();
    if let Some(other) = environments.find(|name| !name.as_bytes().eq_ignore_ascii_case(b"production")) {
        let message = format!("there is no {} environment, and production was left alone", quote(other));
        return Err(ApiError::BadRequest(message));
    }
    Ok(())
}
