//! Keeps [an unguarded cache's hold](larkspur_lease::Unguarded) on receipts while its agent is silent.

use larkspur_credentials::ServerId;
use larkspur_lease::StoredReceiptBlocks;
use larkspur_types::Time;
use larkspur_types::position::Progress;
use larkspur_wire::{FleetNews, Heartbeat, Nonce};

use super::Intake;

impl Intake {
    /// The host keeps them for [`Self::recall_receipt_blocks`], since all intakes may restart together.
    pub fn holds(&self) -> StoredReceiptBlocks {
        StoredReceiptBlocks {
            last_words: self.unguarded.last_words().cloned().collect(),
            ends: self.unguarded.ends().collect(),
        }
    }

    /// Call it before the first poll.
    pub fn recall_receipt_blocks(&mut self, StoredReceiptBlocks { last_words, ends }: StoredReceiptBlocks) {
        ends.into_iter().for_each(|(server, last)| self.hear_end_of_hold(server, last));
        let progress = Progress::zero(self.done().len());
        for word in last_words {
            self.unguarded.hold(Time::ZERO, Heartbeat { progress: progress.clone(), ..word });
        }
    }

    pub(super) fn hear_end_of_hold(&mut self, server: ServerId, last: Nonce) {
        if self.unguarded.hear_end(server, last) {
            self.fleet.end_hold(server, last.incarnation);
        }
    }

    pub(super) fn tick_receipt_blocks(&mut self, now: Time) {
        for ended in self.unguarded.expire(now, |server| self.node.cx.revoked.contains(server)) {
            self.fleet.end_hold(ended.server, ended.incarnation);
        }
        self.unguarded.last_words().for_each(|word| self.fleet.show_hold(now, word));
        // The cache serves on even if the intakes have begun a new network.
        let network = self.node.network();
        for word in self.unguarded.take_repeats(now) {
            let progress =
                if word.network == network { word.progress } else { Progress::zero(self.done().len()) };
            let mut word = Heartbeat { network, progress, ..word };
            word.about.aged_table = 0;
            self.unshared.push(FleetNews::Heartbeat(Box::new(word)));
        }
    }
}
