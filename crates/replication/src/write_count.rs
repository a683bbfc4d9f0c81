//! Detects that an intake's disk is empty, or has been rolled back to an old copy.
//!
//! A recovered intake counts its writes, and its peers note that count. A disk that shows less than a
//! peer has noted is *outdated*: its count falls to zero, like an empty one's, until the intake has recovered.

use larkspur_types::position::{MAX_INTAKES, Position};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteCounts {
    /// For each intake: the epoch in which it was last heard recovered, and its writes in that epoch.
    pub counts: [Position; MAX_INTAKES],
    /// The version that the table's own store had synced, or is presumed to have. That file can be lost or damaged alone.
    table: u64,
}

impl WriteCounts {
    pub(super) fn of(&self, index: u8) -> Position {
        self.counts[usize::from(index)]
    }

    pub(super) fn is_outdated(&self, own: u8) -> bool {
        self.of(own) == Position(0)
    }

    /// Takes the count of a peer that is recovered.
    pub(super) fn note(&mut self, peer: u8, count: Position) {
        self.counts[usize::from(peer)] = count;
    }

    /// Takes what a peer has `noted` of this intake.
    pub(super) fn check(&mut self, own: u8, noted: Position) {
        if self.of(own) < noted {
            self.outdate(own);
        }
    }

    pub(super) fn outdate(&mut self, own: u8) {
        self.note(own, Position(0));
    }

    /// Whether a peer shows fewer writes than it has shown before in the same epoch. Unless its report is only late, its
    /// machine has been put back to a snapshot, memory and all.
    pub(super) fn has_gone_back(&self, peer: u8, count: Position) -> bool {
        count.epoch() == self.of(peer).epoch() && count < self.of(peer)
    }

    /// Takes the version that the table's store holds at the start.
    pub(super) fn check_table(&mut self, own: u8, version: u64) {
        if version < self.table {
            self.outdate(own);
        }
        self.note_table(version);
    }

    /// Takes one that it has synced since. That is still behind if the operator has given the later ones up.
    pub(super) fn note_table(&mut self, version: u64) {
        self.table = self.table.max(version);
    }

    /// The newest version that the table's store has ever held.
    pub fn table(&self) -> u64 {
        self.table
    }

    /// Counts one more write by this intake, which is recovered in `epoch`.
    pub(super) fn count_write(&mut self, own: u8, epoch: u32) {
        self.note(own, self.of(own).next().max(Position::new(epoch, 0)));
    }

    /// Whether the difference from what was `written` should not wait for the next periodic write.
    pub(super) fn is_urgent(&self, written: &Self, own: u8) -> bool {
        self.of(own).epoch() != written.of(own).epoch() || self.table != written.table
    }
}
