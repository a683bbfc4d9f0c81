//! Reads the tags that an origin puts on a reply.

use http::HeaderMap;
use larkspur_purge::{Fingerprint, PublisherKeys, Tag};

use super::fields::{self, CACHE_GROUPS, CACHE_TAG, SURROGATE_KEY, XKEY};

/// Every hit reads one word of memory for each tag. A reply with more is not cached.
pub const MAX_TAGS: usize = 16_384;

/// The fingerprint of every tag in order, or `None` if there are too many.
///
/// Origins mix up spaces and commas, so `Cache-Tag: a b` can be purged as `a b`, as `a` and as `b`.
pub fn fingerprints(reply: &HeaderMap, keys: &PublisherKeys) -> Option<Vec<Fingerprint>> {
    let lines = |name| reply.get_all(name).into_iter().map(|line| line.as_bytes());
    let is_separator = |byte: &u8| *byte == b',' || byte.is_ascii_whitespace();
    let mut found = Vec::new();
    let mut add = |tag: &[u8]| {
        let words = tag.split(is_separator).filter(|word| word.len() < tag.len());
        found.extend(words.chain([tag]).filter_map(|tag| Tag::parse(tag).ok()).map(|tag| keys.tag(&tag)));
    };
    lines(&SURROGATE_KEY)
        .chain(lines(&XKEY))
        .flat_map(|line| line.split(u8::is_ascii_whitespace))
        .for_each(&mut add);
    lines(&CACHE_TAG).flat_map(|line| line.split(|&byte| byte == b',')).for_each(&mut add);
    for member in fields::list(reply, &CACHE_GROUPS) {
        group_names(member).iter().for_each(|name| add(name));
    }
    found.sort_unstable();
    found.dedup();
    (found.len() <= MAX_TAGS).then_some(found)
}

/// A member should be one quoted string (RFC 9875). A strict parser would drop the whole header for
/// a missing quote or comma, and leave a copy that its tags cannot purge.
fn group_names(member: &[u8]) -> Vec<Vec<u8>> {
    let (mut names, mut name) = (Vec::new(), Vec::new());
    let mut bytes = member.iter().copied();
    let mut quoted = false;
    while let Some(byte) = bytes.next() {
        match byte {
            b'\\' if quoted => name.extend(bytes.next()),
            b';' if !quoted => break,
            b'"' => {
                quoted = !quoted;
                names.push(std::mem::take(&mut name));
            }
            _ => name.push(byte),
        }
    }
    names.push(name);
    names
}
