//! A guarded cache whose backend is one too, and is no shield.
//!
//! The one behind obeys the purges of the URL that it is sent. If that is not the reader's, a purge of the reader's would
//! be done and leave the old page. So the one in front passes no such reply on.

use std::ffi::CStr;

use larkspur_clock::boot_time;
use larkspur_shm::{CacheRequest, HeaderLine, SharedGate};
use larkspur_tier::marks::HIDDEN_TAGS_HEADER;

use crate::request::OwnAnswer;

pub const REFUSAL: OwnAnswer =
    OwnAnswer { status: 502, body: "a Larkspur cache behind this one must get the reader's URL unchanged\n" };

/// The header that keeps a reply out of any enforcing cache in front.
#[derive(Clone, Copy)]
pub struct TagsMark {
    pub line: &'static CStr,
    pub value: &'static str,
}

/// For a reply that a copy may have had a part in, or that had tags. If this cache `has_removed` those, an observing one
/// in front does not keep it either, since that one's own purges could not find it.
pub const fn tags_mark(has_removed: bool) -> TagsMark {
    match has_removed {
        true => TagsMark { line: c"Larkspur-Tags: removed", value: "removed" },
        false => TagsMark { line: c"Larkspur-Tags: hidden", value: "hidden" },
    }
}

/// Whether this line shows that a cache behind has removed the reply's tags.
pub fn shows_removed_tags(HeaderLine { name, value }: HeaderLine<'_>) -> bool {
    let is_mark = |member: &[u8]| member.trim_ascii() == tags_mark(true).value.as_bytes();
    name.eq_ignore_ascii_case(HIDDEN_TAGS_HEADER.as_bytes()) && value.split(|&byte| byte == b',').any(is_mark)
}

/// Whether another Larkspur cache had a part in a reply.
pub fn is_from_cache<'a>(reply: impl IntoIterator<Item = HeaderLine<'a>>) -> bool {
    reply.into_iter().any(HeaderLine::is_from_cache)
}

/// Whether such a reply to the request `sent` must give way to [`REFUSAL`]. Ask for each `GET` and `HEAD`, and for any
/// other request that was looked up.
pub fn escapes_purges(gate: &SharedGate, sent: &CacheRequest<'_>, reader: &CacheRequest<'_>) -> bool {
    gate.observed_since(reader, boot_time()).is_none() && !gate.covers(sent, reader)
}
