//! Holds as the fleet gives them to other intakes and to the disk, and takes them back.

use larkspur_credentials::EdgeId;
use larkspur_types::Time;

use super::{Fleet, Server};
use crate::position::Progress;
use crate::symptom::Symptom;
use crate::timing::SERVER_SILENT_AFTER;
use crate::wire::{About, Hold, UnguardedCache};

impl Fleet {
    /// Takes another intake's word, or this one's last process's.
    pub fn hear_hold(&mut self, now: Time, Hold { edge, nonce, cache }: Hold) {
        let known = self.server(edge).map(|server| (server.nonce, server.is_unguarded()));
        let Some(UnguardedCache { name, city, address }) = cache else {
            self.holds.end(edge, nonce);
            if known.is_some_and(|(last, is_unguarded)| is_unguarded && last.is_up_to(nonce)) {
                self.remove(edge);
            }
            return;
        };
        if let Some((last, false)) = known.filter(|&(last, _)| nonce.is_up_to(last)) {
            self.holds.end(edge, last);
        }
        if self.holds.has_ended(edge, nonce) {
            self.holds.correct(edge);
        } else if known.is_none_or(|(_, is_unguarded)| !is_unguarded) {
            // Processes have no order. If this one is not the latest, that one's next asks end the hold.
            let heard = self.server(edge).map_or(now - SERVER_SILENT_AFTER, |server| server.heard);
            let about = About {
                address,
                city,
                is_confirmed: false,
                aged_table: 0,
                loss_percent: None,
                repaired_frames_per_s: 0,
                health: Symptom::CacheUnguarded as u16,
                unguarded_as: Some(name),
            };
            let progress = self.server(edge).map_or(Progress::zero(0), |server| server.progress.clone());
            let rival = Default::default();
            self.insert(
                now,
                edge,
                Server { nonce, arrived: heard, heard, lag: None, progress, about, rival },
            );
        }
    }

    fn hold_of(&self, edge: EdgeId) -> Option<Hold> {
        let Server { nonce, about, .. } = self.server(edge)?;
        let (name, city) = (about.unguarded_as.clone()?, about.city.clone());
        Some(Hold { edge, nonce: *nonce, cache: Some(UnguardedCache { name, city, address: about.address }) })
    }

    /// The ends that another intake lacks, and then the open holds in turn.
    pub fn take_holds_to_tell(&mut self) -> Vec<Hold> {
        let (ends, open) = self.holds.take_turn();
        ends.into_iter().chain(open.into_iter().filter_map(|edge| self.hold_of(edge))).collect()
    }

    pub fn all_holds(&self) -> Vec<Hold> {
        self.holds.ends().chain(self.holds.open().filter_map(|edge| self.hold_of(edge))).collect()
    }

    pub fn hold_changes(&self) -> u64 {
        self.holds.changes
    }
}
