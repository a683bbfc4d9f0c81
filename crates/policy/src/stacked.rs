//! A guarded cache whose backend is one too, and is no shield.
//!
//! The one behind obeys the purges of the URL that it is sent. If that is not the reader's, a purge of the reader's would
//! be done and leave the old page. So the one in front passes no such reply on.

use larkspur_clock::boot_time;
use larkspur_shm::{CacheRequest, HeaderLine, SharedGate};

use crate::request::OwnAnswer;

pub const REFUSAL: OwnAnswer =
    OwnAnswer { status: 502, body: "a Larkspur cache behind this one must get the reader's URL unchanged\n" };

/// Whether another Larkspur cache had a part in a reply.
pub fn is_from_cache<'a>(reply: impl IntoIterator<Item = HeaderLine<'a>>) -> bool {
    reply.into_iter().any(HeaderLine::is_from_cache)
}

/// Whether such a reply to the request `sent` must give way to [`REFUSAL`]. Ask for each `GET` and `HEAD`, and for any
/// other request that was looked up.
pub fn escapes_purges(gate: &SharedGate, sent: &CacheRequest<'_>, reader: &CacheRequest<'_>) -> bool {
    gate.observed_since(reader, boot_time()).is_none() && !gate.covers(sent, reader)
}
