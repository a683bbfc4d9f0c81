//! Validators: asking an origin about a copy, and answering a reader about theirs.

use http::header::{
    AGE, CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_RANGE, DATE, ETAG, IF_MODIFIED_SINCE, IF_NONE_MATCH,
    IF_RANGE, LAST_MODIFIED,
};
use http::{HeaderMap, HeaderName, HeaderValue};

use super::fields;

/// The request header that asks whether this reply is still current.
pub fn validator(reply: &HeaderMap) -> Option<(HeaderName, HeaderValue)> {
    match reply.get(ETAG) {
        Some(tag) => Some((IF_NONE_MATCH, tag.clone())),
        None => Some((IF_MODIFIED_SINCE, reliable_last_modified(reply)?.clone())),
    }
}

/// A page sent in the second of its last change may change again under the same date. Revalidating
/// by that date would then undo a soft purge.
fn reliable_last_modified(reply: &HeaderMap) -> Option<&HeaderValue> {
    let is_reliable = fields::date(reply, LAST_MODIFIED)? < fields::date(reply, DATE)?;
    reply.get(LAST_MODIFIED).filter(|_| is_reliable)
}

fn opaque(tag: &[u8]) -> &[u8] {
    tag.strip_prefix(b"W/").unwrap_or(tag)
}

/// Whether the reader already has this reply.
pub fn reader_has(request: &HeaderMap, reply: &HeaderMap) -> bool {
    if request.contains_key(IF_NONE_MATCH) {
        let current = reply.get(ETAG).map(|tag| opaque(tag.as_bytes()));
        return fields::list(request, &IF_NONE_MATCH).any(|tag| tag == b"*" || Some(opaque(tag)) == current);
    }
    fields::date(request, IF_MODIFIED_SINCE)
        .is_some_and(|since| fields::date(reply, LAST_MODIFIED).is_some_and(|modified| modified <= since))
}

/// Whether a part of this reply belongs with the parts that the reader has.
pub fn range_applies(request: &HeaderMap, reply: &HeaderMap) -> bool {
    request.get(IF_RANGE).is_none_or(|held| {
        let strong_tag = reply.get(ETAG).filter(|tag| !tag.as_bytes().starts_with(b"W/"));
        strong_tag == Some(held) || reliable_last_modified(reply) == Some(held)
    })
}

/// Whether a 304 is about the stored version. Otherwise its headers must not be put on the stored body.
pub fn is_about(not_modified: &HeaderMap, stored: &HeaderMap) -> bool {
    match (not_modified.get(ETAG), stored.get(ETAG)) {
        (Some(new), old) => old.is_some_and(|old| opaque(new.as_bytes()) == opaque(old.as_bytes())),
        (None, Some(_)) => true,
        // Origins also say 304 to a date later than their page's, as after a rollback.
        (None, None) => fields::date(not_modified, LAST_MODIFIED)
            .is_none_or(|modified| Some(modified) == fields::date(stored, LAST_MODIFIED)),
    }
}

/// Brings stored headers up to date from a 304, except for those that describe the stored bytes.
pub fn update(stored: &mut HeaderMap, mut not_modified: HeaderMap) {
    let digest = HeaderName::from_static("content-md5");
    for name in [CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_RANGE, ETAG, digest] {
        not_modified.remove(name);
    }
    stored.remove(AGE);
    stored.extend(not_modified);
}
