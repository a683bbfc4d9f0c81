//! Keeps [an unguarded cache's hold](larkspur_lease::Unguarded) on receipts while its agent is silent.

use larkspur_credentials::EdgeId;
use larkspur_lease::StoredHolds;
use larkspur_types::Time;
use larkspur_types::position::Progress;
use larkspur_wire::{FleetNews, Nonce, Sighting};

use super::Intake;

impl Intake {
    /// The host keeps them for [`Self::recall_holds`], since all intakes may restart together.
    pub fn holds(&self) -> StoredHolds {
        StoredHolds {
            last_words: self.unguarded.last_words().cloned().collect(),
            ends: self.unguarded.ends().collect(),
        }
    }

    /// Call it before the first poll.
    pub fn recall_holds(&mut self, StoredHolds { last_words, ends }: StoredHolds) {
        ends.into_iter().for_each(|(edge, last)| self.hear_end_of_hold(edge, last));
        let progress = Progress::zero(self.done().len());
        for word in last_words {
            self.unguarded.hold(Time::ZERO, Sighting { progress: progress.clone(), ..word });
        }
    }

    pub(super) fn hear_end_of_hold(&mut self, edge: EdgeId, last: Nonce) {
        if self.unguarded.hear_end(edge, last) {
            self.fleet.end_hold(edge, last.incarnation);
        }
    }

    pub(super) fn tick_holds(&mut self, now: Time) {
        for ended in self.unguarded.expire(now, |edge| self.node.cx.revoked.contains(edge)) {
            self.fleet.end_hold(ended.edge, ended.incarnation);
        }
        self.unguarded.last_words().for_each(|word| self.fleet.show_hold(now, word));
        // The cache serves on even if the intakes have begun a new network.
        let network = self.node.network();
        for word in self.unguarded.take_repeats(now) {
            let progress =
                if word.network == network { word.progress } else { Progress::zero(self.done().len()) };
            let mut word = Sighting { network, progress, ..word };
            word.about.aged_table = 0;
            self.unshared.push(FleetNews::Sighting(Box::new(word)));
        }
    }
}
