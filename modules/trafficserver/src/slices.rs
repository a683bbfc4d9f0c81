//! Has the slices of a download fit together. The plugin slice can tell two versions apart only by their validators.

use larkspur_policy::{SharedGate, Visit};

use crate::head::MessageHead;
use crate::names::RequestNames;
use crate::parts::{self, FirstSlice, SliceStanding};
use crate::stored;
use crate::transaction::Transaction;

/// Call it before other plugins see a slice's head. compress would take the slice for a whole page, and pack it alone.
pub fn keep_uncompressed(transaction: &Transaction, slice: &MessageHead<'_>) {
    if slice.get("Content-Range").is_some() && slice.get("Content-Encoding").is_none() {
        transaction.request().iter_mut().for_each(|request| request.remove("Accept-Encoding"));
    }
}

/// Whether a purge may have come between the first slice of the transaction `whole` and this one.
pub fn may_mix(gate: &SharedGate, names: &RequestNames, whole: u64, slice: &MessageHead<'_>) -> bool {
    if slice.get("Content-Range").is_none() || slice.get("ETag").or(slice.get("Last-Modified")).is_some() {
        return false;
    }
    let standing = |stamp: &[u8]| {
        let mut visit = Visit::arrive();
        match names.lend(|request| visit.judge(gate, request, stamp)) {
            true => SliceStanding::Live,
            false if visit.is_only_unconfirmed() => SliceStanding::Unconfirmed,
            false => SliceStanding::Purged,
        }
    };
    let stamp = stored::stamp(slice);
    let own = standing(stamp);
    parts::first_slice(whole, FirstSlice { stamp: stamp.into(), when_sent: own })
        .is_some_and(|first| standing(&first.stamp) > first.when_sent.min(own))
}
