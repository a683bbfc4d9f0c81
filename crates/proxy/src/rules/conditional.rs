//! Validators: asking an origin about a copy, and answering a reader about theirs.

use std::time::{Duration, UNIX_EPOCH};

use http::header::{
    AGE, CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_RANGE, DATE, ETAG, IF_MODIFIED_SINCE, IF_NONE_MATCH,
    IF_RANGE, LAST_MODIFIED,
};
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode};

use super::fields;

/// 1990. Reproducible builds give every version of a file one fixed date, in 1970, 1980 or 1985.
const EARLIEST_REAL_DATE: Duration = Duration::from_secs(631_152_000);

/// The request header that asks whether a stored reply is still current.
pub struct Validator {
    pub header: (HeaderName, HeaderValue),
    /// If not, a 304 will do for an expired copy, but cannot answer a purge.
    pub shows_every_change: bool,
}

pub fn validator(status: StatusCode, reply: &HeaderMap) -> Option<Validator> {
    // A 304 says that the origin would now send a 200, so it cannot renew an error or a redirect.
    if status != StatusCode::OK {
        return None;
    }
    if !reply.contains_key(ETAG) {
        // Origins say 304 to any date that is not before their page's, and so also after a rollback.
        let header = (IF_MODIFIED_SINCE, reliable_last_modified(reply)?.clone());
        return Some(Validator { header, shows_every_change: false });
    }
    let tag = fields::single(reply, ETAG).filter(|tag| !tag.is_empty() && *tag != "*")?;
    let modified = fields::date(reply, LAST_MODIFIED).and_then(|date| date.duration_since(UNIX_EPOCH).ok());
    if modified.is_some_and(|modified| is_made_from(tag, modified)) {
        reliable_last_modified(reply)?;
    }
    let shows_every_change = modified.is_none_or(|modified| modified >= EARLIEST_REAL_DATE);
    Some(Validator { header: (IF_NONE_MATCH, tag.clone()), shows_every_change })
}

/// Many file servers, nginx among them, make an `ETag` of a file's size and its time in whole seconds.
fn is_made_from(tag: &HeaderValue, modified: Duration) -> bool {
    let seconds = modified.as_secs();
    let spellings = [format!("{seconds:x}"), format!("{seconds}")];
    let mut parts = tag.as_bytes().split(|byte| !byte.is_ascii_alphanumeric());
    parts.any(|part| spellings.iter().any(|time| part.eq_ignore_ascii_case(time.as_bytes())))
}

/// A page sent in the second of its last change may change again under the same date.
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
    let Some(since) = fields::date(request, IF_MODIFIED_SINCE) else { return false };
    // A date between the page's change and its fetch may be that of a version which was rolled back.
    let is_after_fetch = || fields::date(reply, DATE).is_some_and(|fetched| fetched < since);
    fields::date(reply, LAST_MODIFIED)
        .is_some_and(|modified| modified == since || modified < since && is_after_fetch())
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
