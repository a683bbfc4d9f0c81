//! Reads the tags that an origin puts on a reply.

use http::HeaderMap;
use larkspur_keys::{MAX_TAGS, PublisherKeys};
use larkspur_types::Fingerprint;

/// The fingerprint of every tag in order, or `None` if there are too many.
pub fn fingerprints(reply: &HeaderMap, keys: &PublisherKeys) -> Option<Vec<Fingerprint>> {
    let mut found = Vec::new();
    for (name, line) in reply {
        keys.tags_in_header(name.as_str(), line.as_bytes(), &mut found);
    }
    found.sort_unstable();
    found.dedup();
    (found.len() <= MAX_TAGS).then_some(found)
}
