//! Finds out that a change to the table may be on no disk any more.
//!
//! A change was on a majority of disks, so it can be gone only if a majority is empty or old. Answers from everyone
//! do not bring it back. The `RecoveryGuard` then takes such a log to have held every frame that it could have, and
//! the same is done here for the table: it *once held* every version up to the next leap.
//!
//! That number is stored with the marks, and shown to peers. No intake takes a token until its table has passed it,
//! and the only way past is a skip, which reports the loss to the operator.

use larkspur_base::Voters;
use larkspur_types::position::MAX_INTAKES;
use larkspur_types::{VERSIONS_IN_A_LEAP, is_last_before_leap, last_before_leap};
use larkspur_wire::Report;

use crate::Replication;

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

    fn are_most(&self, voters: Voters) -> bool {
        voters.are_most((0..).zip(self.seen).filter_map(|(index, is_seen)| is_seen.then_some(index)))
    }
}

impl Replication {
    /// The highest version that the table is known or presumed to have had.
    pub fn version_once_held(&self) -> u64 {
        self.mileages.table()
    }

    /// What its reports show. A presumed loss goes first, since a higher version would hide it from the peers.
    pub(super) fn version_to_show(&self) -> u64 {
        let once_held = self.version_once_held();
        let is_unreported = is_last_before_leap(once_held) && once_held > self.quorum.synced_version();
        if is_unreported { once_held } else { self.shown_version }
    }

    /// Takes a peer's newest report.
    pub(super) fn hear_of_disk(&mut self, report: &Report) {
        self.outdated.note(report.index, report.epoch, report.disk.is_outdated);
        if is_last_before_leap(report.shown_version) {
            self.mileages.note_table(report.shown_version);
            self.outdated.is_presumed = true;
        }
    }

    /// Call it right after each try to recover. The report and the write that first call this disk sound then carry the
    /// loss too.
    pub(super) fn review_disks(&mut self, was_outdated: bool) {
        self.outdated.note(self.index, self.quorum.epoch(), was_outdated);
        let has_table = self.is_recovered() && self.quorum.synced_version() > 0;
        if has_table && !self.outdated.is_presumed && self.outdated.are_most(self.quorum.voters()) {
            self.presume_loss();
        }
        if self.quorum.is_verified() {
            self.outdated = OutdatedDisks::default();
        }
    }

    pub(super) fn presume_loss(&mut self) {
        let known = self.shown_version.max(self.quorum.synced_version()).max(self.version_once_held());
        self.mileages.note_table(last_before_leap(known.max(u64::from(self.leaps) * VERSIONS_IN_A_LEAP + 1)));
        self.outdated.is_presumed = true;
    }
}
