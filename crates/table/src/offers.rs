//! Edits that wait at this intake or another. Whoever proposes next has its host carry them along, so that a
//! queue of changes takes one turn. They are only hints: an edit that nobody carries gets a turn of its own.

use bytes::Bytes;
use larkspur_base::timing::CHANGE_DUE_AFTER;
use larkspur_types::Time;

use crate::entry::TableContent;
use crate::parcel::LIMITS;

/// These two bound the host's work for one proposal.
const MAX_OFFERS: usize = 256;
const MAX_CARRIER_BYTES: usize = 128 << 10;
const MAX_REPEATED: usize = 16;

/// An offer is one datagram.
pub const MAX_OFFER_BYTES: usize = LIMITS.piece_bytes;

struct OfferedEdit {
    edit: Bytes,
    until: Time,
    /// For one of this intake's own: the version that was in force here when it was made.
    made_at: Option<u64>,
}

/// Oldest first.
#[derive(Default)]
pub struct Offers(Vec<OfferedEdit>);

impl Offers {
    /// Returns whether it was taken. When there are too many the oldest goes, as the likeliest to be made already.
    pub fn add(&mut self, now: Time, edit: &[u8], made_at: Option<u64>) -> bool {
        let is_new = edit.len() <= MAX_OFFER_BYTES && self.0.iter().all(|offer| offer.edit != edit);
        if is_new {
            self.0.drain(..self.0.len().saturating_sub(MAX_OFFERS - 1));
            self.0.push(OfferedEdit {
                edit: Bytes::copy_from_slice(edit),
                until: now + CHANGE_DUE_AFTER,
                made_at,
            });
        }
        is_new
    }

    /// Drops old ones, and returns the latest of its own to send again in case of loss.
    pub fn tick(&mut self, now: Time, installed: u64) -> impl Iterator<Item = &Bytes> {
        self.0.retain(|offer| now < offer.until);
        let own = self.0.iter().filter(move |offer| offer.made_at == Some(installed));
        own.clone().skip(own.count().saturating_sub(MAX_REPEATED)).map(|offer| &offer.edit)
    }

    /// Those that may go with `change`. A large change takes none, since the host would have to read it.
    pub fn to_go_with(&self, now: Time, change: &TableContent) -> Vec<Bytes> {
        let fits = |offer: &&OfferedEdit| now < offer.until && change.bytes() <= MAX_CARRIER_BYTES;
        self.0.iter().filter(fits).map(|offer| offer.edit.clone()).collect()
    }
}
