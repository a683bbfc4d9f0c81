//! What a reader may be told of a reply.

use larkspur_gate::validators::Validators;
use larkspur_keys::Tag;
use larkspur_shm::parse_date;

/// Whether a header lists tags, which no reader may get. A reply that has lost one, or that a copy may have had a part
/// in, gets a [`crate::stacked::tags_mark`]. A Larkspur cache in front then does not keep it.
#[inline]
pub fn is_tag_header(name: &[u8]) -> bool {
    Tag::is_header_in_any_case(name)
}

/// Whether a reader's `If-Modified-Since` shows that it has this very reply, and not one that was rolled back. If not,
/// the cache must ignore that header.
pub fn reader_has_date(since: &[u8], last_modified: &[u8], date: &[u8]) -> bool {
    let [since, last_modified, date] = [since, last_modified, date].map(parse_date);
    since.is_some_and(|since| Validators { etag: None, last_modified, date }.is_unmodified_since(since))
}
