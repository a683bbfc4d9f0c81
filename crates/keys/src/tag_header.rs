//! Reads the tags that an origin puts on a reply.

use std::borrow::Cow;

use larkspur_types::Fingerprint;
use percent_encoding::percent_decode;

use crate::{PublisherKeys, Tag};

/// Every hit reads one word of memory for each tag. A reply with more is not cached.
pub const MAX_TAGS: usize = 16_384;

impl PublisherKeys {
    /// Adds the fingerprints of [`Tag::for_each_in_header`].
    pub fn tags_in_header(&self, name: &str, line: &[u8], found: &mut Vec<Fingerprint>) {
        Tag::for_each_in_header(name, line, |tag| found.push(self.tag(&tag)));
    }
}

impl Tag {
    /// Gives each tag in one line of a header, if its lower-case name is one of those that list tags.
    pub fn for_each_in_header(name: &str, line: &[u8], mut found: impl FnMut(Self)) {
        // An item of several words also counts whole, since logs may hold a purge of that fingerprint.
        let mut add_words = |item: &[u8]| {
            let words = Self::split(item).filter(|word| word.len() < item.len());
            words.chain([item]).filter_map(|tag| Self::parse(tag).ok()).for_each(&mut found);
        };
        // An escape may or may not be one, so both readings count, as they do in a purge.
        let mut add = |item: &[u8]| {
            add_words(item);
            if let Cow::Owned(unescaped) = percent_decode(item).into() {
                add_words(&unescaped);
            }
        };
        match name.strip_prefix("x-").unwrap_or(name) {
            _ if !Self::is_header(name) => {}
            "cache-groups" => group_names(line).iter().for_each(|group| add(group)),
            "typo3-pid" => add(&Self::of_typo3_page(line)),
            "surrogate-key" | "xkey" => line.split(u8::is_ascii_whitespace).for_each(add),
            _ => line.split(|&byte| byte == b',').for_each(add),
        }
    }
}

/// Each member should be one quoted string (RFC 9875). A strict parser would drop the whole header for
/// a missing quote or comma, and leave a copy that its tags cannot purge.
fn group_names(line: &[u8]) -> Vec<Vec<u8>> {
    let (mut names, mut name) = (Vec::new(), Vec::new());
    let mut bytes = line.iter().copied();
    let (mut quoted, mut in_parameters) = (false, false);
    while let Some(byte) = bytes.next() {
        match byte {
            b'\\' if quoted => name.extend(bytes.next().filter(|_| !in_parameters)),
            b';' if !quoted => in_parameters = true,
            b',' if !quoted => {
                in_parameters = false;
                names.push(std::mem::take(&mut name));
            }
            b'"' => {
                quoted = !quoted;
                names.push(std::mem::take(&mut name));
            }
            _ if in_parameters => {}
            _ => name.push(byte),
        }
    }
    names.push(name);
    names
}
