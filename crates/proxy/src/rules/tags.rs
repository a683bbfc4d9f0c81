//! Reads the tags and cache groups that an origin puts on a reply.

use http::HeaderMap;
use larkspur_keys::{Host, MAX_TAGS, PublisherKeys};
use larkspur_policy::syntax;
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

/// The groups that a header of RFC 9875 lists. A member that is no string, such as a bare `17`, counts as it is written.
pub fn groups(reply: &HeaderMap, header: &str, keys: &PublisherKeys, host: &Host) -> Vec<Fingerprint> {
    let members = reply.get_all(header).iter().flat_map(|line| syntax::members(line.as_bytes()));
    let group = |member| {
        let item = sfv::Parser::new(member).parse::<sfv::Item>().ok();
        let name = item.as_ref().and_then(|item| item.bare_item.as_string());
        keys.group(host, name.map_or(member, |name| name.as_str().as_bytes()))
    };
    members.map(group).collect()
}
