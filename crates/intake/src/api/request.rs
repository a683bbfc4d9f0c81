//! A purge as the native API takes it, in a body or in a line.

use larkspur_protocol::MAX_REQUEST_PURGES;
use serde::Deserialize;

use super::json::{JsonText, List, parse_object};
use crate::failure::ApiError;
use crate::meaning::LiteralKind;
use crate::order::{Manner, PurgeOrder, refuse_tag_pattern};

pub const MAX_AGAIN_AFTER_S: u16 = 3600;
pub const MAX_REASON_BYTES: usize = 500;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, bound(deserialize = "'de: 'a"))]
struct PurgeBody<'a> {
    urls: Option<List<JsonText<'a>>>,
    tags: Option<List<JsonText<'a>>>,
    prefixes: Option<List<JsonText<'a>>>,
    hosts: Option<List<JsonText<'a>>>,
    all: Option<bool>,
    soft: Option<bool>,
    again_after_s: Option<serde_json::Value>,
    reason: Option<String>,
}

pub fn translate(json: &[u8]) -> Result<PurgeOrder<'_>, ApiError> {
    let PurgeBody { urls, tags, prefixes, hosts, all, soft, again_after_s, reason } = parse_object(json)?;
    tags.iter().flat_map(|tags| &tags.0).try_for_each(|tag| refuse_tag_pattern(tag.0.as_bytes()))?;
    let seconds = again_after_s.map_or(Some(0.0), |seconds| seconds.as_f64());
    let Some(seconds) = seconds.filter(|seconds| (0.0..=MAX_AGAIN_AFTER_S.into()).contains(seconds)) else {
        return Err(ApiError::BadRequest(format!(
            "again_after_s must be a number from 0 to {MAX_AGAIN_AFTER_S}"
        )));
    };
    if reason.as_ref().is_some_and(|reason| reason.len() > MAX_REASON_BYTES) {
        return Err(ApiError::BadRequest(format!(
            "the reason is over the limit of {MAX_REASON_BYTES} bytes"
        )));
    }
    let again_after_s = (seconds > 0.0).then_some(seconds.ceil() as u16);
    let mut order =
        PurgeOrder::in_manner(Manner { soft: soft == Some(true), again_after_s, reason, as_sent: None });
    let mut has_list = false;
    for (kind, list) in [
        (LiteralKind::Url, urls),
        (LiteralKind::Tag, tags),
        (LiteralKind::Prefix, prefixes),
        (LiteralKind::Host, hosts),
    ] {
        has_list |= list.is_some();
        order = order.with(kind, list.unwrap_or_default().0);
    }
    let order = order.with_everything(all == Some(true));
    // A list of what has changed may well be empty. A request with no list at all is a mistake.
    Ok(if has_list { order.up_to(MAX_REQUEST_PURGES) } else { order.within(MAX_REQUEST_PURGES) })
}
