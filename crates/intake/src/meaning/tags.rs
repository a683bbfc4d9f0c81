//! The readings of a tag. An edge indexes each word of a header, so a purge names words too.

use std::borrow::Cow;
use std::collections::HashSet;

use larkspur_keys::{KeyError, Tag};
use larkspur_protocol::MAX_REQUEST_PURGES;
use percent_encoding::percent_decode;

use super::key::{Key, Kind, MAX_TAG_BYTES, Unclear, visible};

pub fn readings(text: &[u8]) -> Result<Vec<Key<'static>>, Unclear> {
    if text.len() > MAX_TAG_BYTES {
        return Err(Unclear::LongTag);
    }
    if text.contains(&b'*') {
        return Err(Unclear::TagPattern('*'));
    }
    if text.starts_with(b"^") || text.starts_with(b"(") && text.contains(&b'|') {
        return Err(Unclear::TagPattern(text[0].into()));
    }
    // Clients escape some characters but never `%`, so an escape may or may not be one.
    let unescaped = Cow::from(percent_decode(text));
    let words = Tag::split(text).chain(Tag::split(&unescaped).filter(|word| Tag::parse(word).is_ok()));
    // `|` and `;` join tags in some clients, and are part of a tag in others.
    let readings = words.flat_map(|word| {
        let parts = word.split(|byte| b"|;".contains(byte)).map(visible);
        // A no-break space may be inside an origin's tag, or between two that were copied from a page.
        let words = str::from_utf8(word).into_iter().flat_map(str::split_whitespace).map(str::as_bytes);
        parts.chain(words).chain([word]).filter(|tag| !tag.is_empty())
    });
    let mut seen = HashSet::new();
    let distinct = readings.filter(|tag| seen.insert(*tag)).take(MAX_REQUEST_PURGES + 1);
    let keys: Vec<_> = distinct.map(|tag| (Kind::Tag, tag.to_vec().into())).collect();
    if keys.is_empty() { Err(KeyError::EmptyTag.into()) } else { Ok(keys) }
}
