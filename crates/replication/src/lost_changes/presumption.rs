//! Presumes a loss, and shares that with the other intakes.

use larkspur_types::{VERSIONS_IN_A_JUMP, is_last_before_jump, last_before_jump};
use larkspur_wire::Report;

use super::OutdatedDisks;
use crate::Replication;

impl Replication {
    /// The highest version that the table is known or presumed to have had.
    pub fn version_once_held(&self) -> u64 {
        self.write_counts.table()
    }

    /// What its reports show. A presumed loss goes first, since a higher version would hide it from the peers.
    pub(crate) fn version_to_show(&self) -> u64 {
        let once_held = self.version_once_held();
        let is_unreported = is_last_before_jump(once_held) && once_held > self.quorum.synced_version();
        if is_unreported { once_held } else { self.shown_version }
    }

    /// Takes a peer's newest report.
    pub(crate) fn hear_of_disk(&mut self, report: &Report) {
        self.outdated.note(report.index, report.epoch, report.recovery.disk.is_outdated);
        if is_last_before_jump(report.recovery.shown_version) {
            self.write_counts.note_table(report.recovery.shown_version);
            self.outdated.is_presumed = true;
        }
    }

    /// Call it before the operator's word is spent.
    pub(crate) fn note_given_up(&mut self) {
        if self.is_recovered() {
            self.quorum.given_up().for_each(|index| self.outdated.give_up(index));
        }
    }

    /// Call it right after each try to recover. The report and the write that first call this disk sound then carry the
    /// loss too.
    pub(crate) fn review_disks(&mut self, was_outdated: bool) {
        self.outdated.note(self.index, self.quorum.epoch(), was_outdated);
        let has_table = self.is_recovered() && self.quorum.synced_version() > 0;
        if has_table && !self.outdated.is_presumed && self.outdated.are_most(self.quorum.voters()) {
            self.presume_loss();
        }
        if self.quorum.is_verified() {
            self.outdated = OutdatedDisks::default();
        }
    }

    pub(crate) fn presume_loss(&mut self) {
        let known = self.shown_version.max(self.quorum.synced_version()).max(self.version_once_held());
        self.write_counts
            .note_table(last_before_jump(known.max(u64::from(self.jumps) * VERSIONS_IN_A_JUMP + 1)));
        self.outdated.is_presumed = true;
    }
}
