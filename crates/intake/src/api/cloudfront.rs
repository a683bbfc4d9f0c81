//! CloudFront's invalidations. A distribution is a publisher, and an invalidation is a purge.

use std::time::Duration;

use http::header::{CONTENT_TYPE, LOCATION};
use http::{HeaderValue, Method, StatusCode};
use jiff::Timestamp;
use larkspur_history::Api;
use larkspur_keys::Tag;
use larkspur_protocol::{MAX_REQUEST_PURGES, Refusal};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::time::timeout;

use super::common::{
    ApiReply, json_bytes_reply, parameter, require_method, require_own_id, split_once, with_purge_headers,
};
use super::request::MAX_REASON_BYTES;
use super::{headers, selection};
use crate::body::RequestBody;
use crate::caller::Caller;
use crate::failure::{ApiError, quote};
use crate::head::RequestHead;
use crate::history::messages::MAX_PAGE;
use crate::history::timestamp;
use crate::meaning::LiteralKind;
use crate::order::{Manner, PurgeOrder};
use crate::service::Service;

pub const ROOT: &str = "/2020-05-31/";
const NAMESPACE: &str = "http://cloudfront.amazonaws.com/doc/2020-05-31/";
const MAX_PATHS: usize = 3000;
/// Spares a thread the parsing of megabytes of empty elements.
const MAX_XML_TAGS: usize = 4 * MAX_PATHS;
const DEFAULT_PAGE: usize = 100;
/// A purge waits no longer for the history to say whether it is a repeat. To purge twice is safe.
const REPEAT_PATIENCE: Duration = Duration::from_millis(600);

#[derive(Deserialize)]
enum XmlRoot {
    InvalidationBatch(InvalidationBatch),
}

#[derive(Deserialize, Serialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct InvalidationBatch {
    #[serde(rename = "@xmlns", skip_serializing)]
    _namespace: Option<String>,
    paths: BatchPaths,
    caller_reference: String,
}

#[derive(Deserialize, Serialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct BatchPaths {
    quantity: usize,
    #[serde(default)]
    items: BatchItems,
}

#[derive(Default, Deserialize, Serialize)]
#[serde(default, rename_all = "PascalCase", deny_unknown_fields)]
struct BatchItems {
    path: Vec<String>,
}

pub async fn answer(
    service: &Service,
    head: &RequestHead,
    body: &mut RequestBody,
    rest: &[u8],
) -> Result<ApiReply, ApiError> {
    let (path, query) = split_once(rest, b'?');
    let segments: Vec<_> = path.strip_suffix(b"/").unwrap_or(path).splitn(5, |&byte| byte == b'/').collect();
    let ([b"distribution", name, b"invalidation"] | [b"distribution", name, b"invalidation", _]) =
        segments[..]
    else {
        let message = "of CloudFront's API, only a distribution's invalidations are here";
        return Err(ApiError::Other(StatusCode::NOT_FOUND, "InvalidURI", message.into()));
    };
    if !head.is_tls && !head.peer.to_canonical().is_loopback() {
        let message =
            "the session token needs HTTPS from another machine, and this one may now have been seen";
        return Err(ApiError::Forbidden(message.into()));
    }
    // Only a token's hash is stored, so there is no secret to check a signature with.
    let caller = service.authenticate(head, head.header("x-amz-security-token"), "the AWS session token")?;
    require_own_id(&caller, "distribution", name).map_err(|failure| {
        ApiError::Other(StatusCode::NOT_FOUND, "NoSuchDistribution", failure.to_string())
    })?;
    if head.method == Method::POST && segments.len() == 3 && query.is_empty() {
        return create(service, &caller, head, body).await;
    }
    require_method(head, "GET")?;
    match segments.get(3) {
        Some(id) => {
            let invalidation = get(service, &caller, &String::from_utf8_lossy(id)).await?;
            Ok(xml_reply(StatusCode::OK, "Invalidation", invalidation))
        }
        None => Ok(xml_reply(StatusCode::OK, "InvalidationList", list(service, &caller, query).await?)),
    }
}

async fn create(
    service: &Service,
    caller: &Caller,
    head: &RequestHead,
    body: &mut RequestBody,
) -> Result<ApiReply, ApiError> {
    headers::refuse_selectors(head, &[])?;
    let place = service.screen(caller, body).await?;
    let (xml, _memory) = service.read(caller, body).await?;
    service.charge(caller, 1, xml.len())?;
    drop(place);
    let batch = parse(&xml)?;
    let created = |invalidation: Value| {
        let (scheme, (host, path)) = (if head.is_tls { "https" } else { "http" }, head.host_and_path());
        let id = invalidation["Id"].as_str().unwrap_or_default().as_bytes();
        let location =
            [scheme.as_bytes(), b"://", host, path.strip_suffix(b"/").unwrap_or(path), b"/", id].concat();
        let mut reply = xml_reply(StatusCode::CREATED, "Invalidation", invalidation);
        reply.headers_mut().extend(HeaderValue::from_bytes(&location).map(|url| (LOCATION, url)));
        reply
    };
    if let Ok(Some(earlier)) = timeout(REPEAT_PATIENCE, find_earlier(service, caller, &batch)).await {
        let message = "this CallerReference has been used with other paths".into();
        let is_same = earlier["InvalidationBatch"] == json!(batch);
        let clash = ApiError::Other(StatusCode::CONFLICT, "InvalidationBatchAlreadyExists", message);
        return if is_same { Ok(created(earlier)) } else { Err(clash) };
    }
    let saved = service.purge(caller, Api::CloudFront, body, |_| translate(caller, &batch)).await?;
    let mut invalidation = summary(&saved.text, false, Some(timestamp(service.history.recorder.now_ms())));
    invalidation["InvalidationBatch"] = json!(batch);
    Ok(with_purge_headers(&saved, created(invalidation)))
}

/// The invalidation with the same reference, if that was surely saved and its paths are known.
async fn find_earlier(service: &Service, caller: &Caller, batch: &InvalidationBatch) -> Option<Value> {
    let _turn = service.admit_search(caller).await.ok()?;
    let listing = service.history.invalidations(caller, Some(&batch.caller_reference), "", 1).await.ok()?;
    // If its own intake has not answered, the record may be a witness's, of a request that was then refused.
    let earlier = listing.purges.first().filter(|it| listing.complete && it.acknowledged)?;
    get(service, caller, &earlier.id).await.ok().filter(|it| it.get("InvalidationBatch").is_some())
}

fn parse(xml: &[u8]) -> Result<InvalidationBatch, ApiError> {
    let refusal = |code, message: String| Err(ApiError::Other(StatusCode::BAD_REQUEST, code, message));
    let malformed = |cause: &str| refusal("MalformedInput", format!("cannot read the XML: {}", quote(cause)));
    if xml.is_empty() {
        return refusal("MissingBody", "the request has no body".into());
    } else if memchr::memchr_iter(b'<', xml).nth(MAX_XML_TAGS).is_some() {
        return Err(ApiError::TooManyKeys { limit: MAX_PATHS });
    } else if memchr::memmem::find(xml, b"<!DOCTYPE").is_some() {
        return malformed("it may have no DOCTYPE");
    }
    // As a list, since the parser would otherwise pass over whatever follows the first batch.
    let batch = match quick_xml::de::from_reader(xml).map(|roots: Vec<XmlRoot>| <[_; 1]>::try_from(roots)) {
        Ok(Ok([XmlRoot::InvalidationBatch(batch)])) => batch,
        Ok(Err(_)) => return malformed("it must be one InvalidationBatch"),
        Err(error) => return malformed(&error.to_string()),
    };
    let (reference, quantity, paths) =
        (&batch.caller_reference, batch.paths.quantity, &batch.paths.items.path);
    // Replies repeat these texts, and XML has no way to write most such characters.
    let is_text =
        |text: &str| !text.contains(|it: char| it.is_control() || matches!(it, '\u{fffe}' | '\u{ffff}'));
    if paths.len() > MAX_PATHS {
        Err(ApiError::TooManyKeys { limit: MAX_PATHS })
    } else if paths.len() != quantity {
        refusal(
            "InconsistentQuantities",
            format!("Quantity is {quantity}, but there are {} items", paths.len()),
        )
    } else if !is_text(reference) || !(1..=MAX_REASON_BYTES).contains(&reference.len()) {
        Err(ApiError::BadRequest(format!("CallerReference must be 1 to {MAX_REASON_BYTES} bytes of text")))
    } else if let Some(path) = paths.iter().find(|path| !is_text(path) || !path.starts_with(['/', '#'])) {
        Err(ApiError::BadRequest(format!(
            "{} must be text that begins with /, or with # for a tag",
            quote(path)
        )))
    } else {
        Ok(batch)
    }
}

fn translate(caller: &Caller, batch: &InvalidationBatch) -> Result<PurgeOrder<'static>, ApiError> {
    let items = &batch.paths.items.path;
    let (reason, as_sent) = (Some(batch.caller_reference.clone()), Some(items.join("\n")));
    let (tags, paths): (Vec<_>, Vec<_>) =
        items.iter().map(String::as_bytes).partition(|it| it.starts_with(b"#"));
    let mut order = PurgeOrder::in_manner(Manner { reason, as_sent, ..Manner::default() })
        .with(LiteralKind::Tag, tags.iter().map(|item| tags_in(item)));
    if !paths.is_empty() {
        order = match selection::needs_everything(&caller.hosts, &paths, paths.contains(&&b"/*"[..]))? {
            true => order.with_everything(true),
            false => caller.hosts.iter().fold(order, |order, host| {
                order.with(LiteralKind::Url, paths.iter().map(|path| [host.as_bytes(), path].concat()))
            }),
        };
    }
    Ok(order.within(MAX_REQUEST_PURGES))
}

/// A script that joins several items leaves a sign on each tag but the first. That may also be part of the tag.
fn tags_in(item: &[u8]) -> Vec<u8> {
    let bare = Tag::words(&item[1..]).skip(1).filter_map(|word| word.strip_prefix(b"#"));
    Vec::from_iter([&item[1..]].into_iter().chain(bare)).join(&b' ')
}

/// The status rests on the receipt alone, so a waiter is answered even if the history has lost the rest.
async fn get(service: &Service, caller: &Caller, text: &str) -> Result<Value, ApiError> {
    let id = service.look_up(caller, text).await?;
    let record = service.history.record(caller, id).await.ok().flatten();
    let is_soft = record.as_ref().is_none_or(|record| record.request.soft);
    let done = service.receipt(caller, id, is_soft, None).await.ok_or(Refusal::Overloaded)?.done;
    let mut invalidation = summary(text, done, record.as_ref().map(|record| timestamp(record.spot.at_ms)));
    let keys = record.map(|record| caller.shown(record.request.keys)).transpose()?.unwrap_or_default();
    if let Some((reference, paths)) = keys.reason().zip(keys.as_sent()) {
        let paths =
            json!({"Quantity": paths.lines().count(), "Items": {"Path": Vec::from_iter(paths.lines())}});
        invalidation["InvalidationBatch"] = json!({"Paths": paths, "CallerReference": reference});
    }
    Ok(invalidation)
}

async fn list(service: &Service, caller: &Caller, query: &[u8]) -> Result<Value, ApiError> {
    let text = |name| parameter(query, name).map(|value| String::from_utf8_lossy(&value).into_owned());
    let most = text("MaxItems").map_or(Some(DEFAULT_PAGE), |most| most.parse().ok().filter(|&most| most > 0));
    let most = most.ok_or_else(|| ApiError::BadRequest("MaxItems must be a number from 1 up".into()))?;
    let (marker, _turn) = (text("Marker").unwrap_or_default(), service.admit_search(caller).await?);
    let page = service.history.invalidations(caller, None, &marker, most.min(MAX_PAGE)).await?;
    let listed = Vec::from_iter(page.purges.iter().filter(|purge| purge.acknowledged));
    let items = Vec::from_iter(listed.iter().map(|purge| summary(&purge.id, purge.done, Some(purge.at))));
    let mut list = json!({
        "Marker": marker, "MaxItems": most, "IsTruncated": page.next.is_some(), "Quantity": items.len(),
        "Items": {"InvalidationSummary": items},
    });
    if let Some(cursor) = &page.next {
        list["NextMarker"] = json!(listed.last().map_or(cursor, |last| &last.id));
    }
    Ok(list)
}

fn summary(id: &str, done: bool, at: Option<Timestamp>) -> Value {
    let mut summary = json!({"Id": id, "Status": if done { "Completed" } else { "InProgress" }});
    if let Some(at) = at {
        summary["CreateTime"] = json!(at);
    }
    summary
}

/// Each code is CloudFront's own for the same cause. Its clients try again after `Throttling` or a 503.
pub fn refusal(failure: &ApiError) -> ApiReply {
    let status = Some(failure.status()).filter(|&status| status != 401).unwrap_or(StatusCode::FORBIDDEN);
    let code = match (status.as_u16(), failure) {
        (403, _) => "AccessDenied",
        (503, _) => "ServiceUnavailable",
        (_, ApiError::Other(_, code, _)) => code,
        (404, _) => "NoSuchInvalidation",
        (408, _) => "RequestTimeout",
        (413, _) => "BatchTooLarge",
        (429, _) => "Throttling",
        _ => "InvalidArgument",
    };
    let fault = if status.is_server_error() { "Receiver" } else { "Sender" };
    xml_reply(
        status,
        "ErrorResponse",
        json!({"Error": {"Type": fault, "Code": code, "Message": failure.to_string()}}),
    )
}

fn xml_reply(status: StatusCode, root: &str, mut content: Value) -> ApiReply {
    content["@xmlns"] = NAMESPACE.into();
    let xml = quick_xml::se::to_string_with_root(root, &content).expect("its names are all valid");
    let mut reply = json_bytes_reply(status, xml.into());
    reply.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("text/xml"));
    reply
}
