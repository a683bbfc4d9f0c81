//! Reads the tags that an origin puts on a reply.

use http::HeaderMap;
use larkspur_keys::{PublisherKeys, Tag};
use larkspur_types::Fingerprint;

use super::fields;

/// Every hit reads one word of memory for each tag. A reply with more is not cached.
pub const MAX_TAGS: usize = 16_384;

/// The fingerprint of every tag in order, or `None` if there are too many.
pub fn fingerprints(reply: &HeaderMap, keys: &PublisherKeys) -> Option<Vec<Fingerprint>> {
    let mut found = Vec::new();
    // An item of several words also counts whole, since logs may hold a purge of that fingerprint.
    let mut add = |item: &[u8]| {
        let words = Tag::split(item).filter(|word| word.len() < item.len());
        found.extend(words.chain([item]).filter_map(|tag| Tag::parse(tag).ok()).map(|tag| keys.tag(&tag)));
    };
    for (name, line) in reply.iter().filter(|(name, _)| Tag::is_header(name.as_str())) {
        let line = line.as_bytes();
        match name.as_str() {
            "cache-groups" => fields::members(line).flat_map(group_names).for_each(|group| add(&group)),
            "surrogate-key" | "xkey" => line.split(u8::is_ascii_whitespace).for_each(&mut add),
            _ => line.split(|&byte| byte == b',').for_each(&mut add),
        }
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
