//! Finds out that a change to the table may be on no disk any more.
//!
//! A change was on a majority of disks, so it can be gone only if a majority is empty, old or given up. Answers from
//! the rest do not bring it back. The `RecoveryGuard` then takes such a log to have held every frame that it could have, and
//! the same is done here for the table: it *once held* every version up to the next jump.
//!
//! That number is stored with the marks, and shown to peers. No intake takes a token until its table has passed it,
//! and the only way past is a skip, which reports the loss to the operator.

mod presumption;

use larkspur_base::Voters;
use larkspur_types::position::MAX_INTAKES;

/// The disks that have been outdated since this intake was last verified. One that has been refilled meanwhile still
/// counts, since it may have copied from another before that was found out.
#[derive(Default)]
pub(super) struct OutdatedDisks {
    seen: [bool; MAX_INTAKES],
    /// Some intake has presumed the loss already, and one report is enough.
    is_presumed: bool,
}

impl OutdatedDisks {
    /// An index in its first epoch has cast no vote that it could have forgotten.
    fn note(&mut self, index: u8, epoch: u32, is_outdated: bool) {
        self.seen[usize::from(index)] |= is_outdated && epoch > 1;
    }

    fn give_up(&mut self, index: u8) {
        self.seen[usize::from(index)] = true;
    }

    fn are_most(&self, voters: Voters) -> bool {
        voters.are_most((0..).zip(self.seen).filter_map(|(index, is_seen)| is_seen.then_some(index)))
    }
}
