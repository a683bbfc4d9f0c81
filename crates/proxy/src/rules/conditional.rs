//! Validators: asking an origin about a copy, and answering a reader about theirs.

use http::header::{
    AGE, CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_RANGE, DATE, ETAG, IF_MATCH, IF_MODIFIED_SINCE,
    IF_NONE_MATCH, IF_RANGE, IF_UNMODIFIED_SINCE, LAST_MODIFIED,
};
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use larkspur_gate::validators::{Trust, Usable, Validators};

use super::fields;

fn validators(reply: &HeaderMap) -> Validators<'_> {
    // Several lines are as bad as an empty one.
    let etag =
        reply.contains_key(ETAG).then(|| fields::single(reply, ETAG).map_or(&b""[..], HeaderValue::as_bytes));
    Validators { etag, last_modified: fields::date(reply, LAST_MODIFIED), date: fields::date(reply, DATE) }
}

pub fn trust(status: StatusCode, reply: &HeaderMap) -> Trust {
    // A 304 says that the origin would now send a 200, so it cannot renew an error or a redirect.
    if status == StatusCode::OK { validators(reply).trust() } else { Trust::None }
}

/// The request header that asks whether a stored reply is still current.
pub fn question(reply: &HeaderMap) -> Option<(HeaderName, HeaderValue)> {
    let ask = |with, name| Some((with, reply.get(name)?.clone()));
    ask(IF_NONE_MATCH, ETAG).or_else(|| ask(IF_MODIFIED_SINCE, LAST_MODIFIED))
}

/// Whether a 304 to this request would answer [`question`] too, by those of the validators that may be used.
pub fn asks_about(request: &HeaderMap, reply: &HeaderMap, usable: Usable) -> bool {
    let is_asked = |(name, value): (HeaderName, HeaderValue)| {
        fields::single(request, name).is_some_and(|sent| opaque(sent.as_bytes()) == opaque(value.as_bytes()))
    };
    let may_count = match usable {
        Usable::None => false,
        Usable::EtagOnly => !request.contains_key(IF_MODIFIED_SINCE),
        Usable::Any => reply.contains_key(ETAG) || !request.contains_key(IF_NONE_MATCH),
    };
    may_count && question(reply).is_some_and(is_asked)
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
    fields::date(request, IF_MODIFIED_SINCE).is_some_and(|since| validators(reply).is_unmodified_since(since))
}

/// Whether this reply meets the reader's `If-Match`, or else its `If-Unmodified-Since` (RFC 9110, section 13.2.2).
pub fn meets_precondition(request: &HeaderMap, reply: &HeaderMap) -> bool {
    if request.contains_key(IF_MATCH) {
        let strong_tag = reply.get(ETAG).map(HeaderValue::as_bytes).filter(|tag| !tag.starts_with(b"W/"));
        return fields::list(request, &IF_MATCH).any(|tag| tag == b"*" || Some(tag) == strong_tag);
    }
    fields::date(request, IF_UNMODIFIED_SINCE)
        .is_none_or(|since| fields::date(reply, LAST_MODIFIED).is_none_or(|modified| modified <= since))
}

/// Whether a part of this reply belongs with the parts that the reader has.
pub fn range_applies(request: &HeaderMap, reply: &HeaderMap) -> bool {
    request.get(IF_RANGE).is_none_or(|held| {
        let strong_tag = reply.get(ETAG).filter(|tag| !tag.as_bytes().starts_with(b"W/"));
        strong_tag == Some(held)
            || reply.get(LAST_MODIFIED) == Some(held) && validators(reply).has_reliable_date()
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
