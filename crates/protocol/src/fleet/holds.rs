//! An unguarded cache holds every receipt until its agent says otherwise, and the agent may never speak again. So
//! intakes store each hold and repeat it to each other. They also remember the holds that have ended, or an intake that
//! missed the end would bring one back.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use larkspur_credentials::EdgeId;
use larkspur_types::Time;

use super::{Fleet, Server};
use crate::position::Progress;
use crate::symptom::Symptom;
use crate::timing::SERVER_SILENT_AFTER;
use crate::wire::{About, Hold, Nonce, UnguardedCache};

/// Of one edge. To forget an end can only bring a hold back.
const MAX_ENDED_PROCESSES: usize = 8;
/// Of each sort. One hold is enough to stop every receipt.
const MAX_TOLD_AT_ONCE: usize = 16;

#[derive(Default)]
pub(super) struct Holds {
    /// The servers that are unguarded.
    open: BTreeSet<EdgeId>,
    ended: BTreeMap<EdgeId, VecDeque<Nonce>>,
    /// Edges for which another intake has shown a hold that has ended.
    to_correct: BTreeSet<EdgeId>,
    /// The last open one that was told.
    told: EdgeId,
    /// Rises whenever a hold begins or ends.
    changes: u64,
}

impl Holds {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn has_ended(&self, edge: EdgeId, nonce: Nonce) -> bool {
        self.ended.get(&edge).into_iter().flatten().any(|end| nonce.is_up_to(*end))
    }

    pub fn set(&mut self, edge: EdgeId, is_open: bool) {
        self.changes += u64::from(if is_open { self.open.insert(edge) } else { self.open.remove(&edge) });
    }

    pub fn end(&mut self, edge: EdgeId, nonce: Nonce) {
        if !self.has_ended(edge, nonce) {
            let ends = self.ended.entry(edge).or_default();
            ends.retain(|end| end.incarnation != nonce.incarnation);
            ends.push_front(nonce);
            ends.truncate(MAX_ENDED_PROCESSES);
            self.changes += 1;
        }
    }

    fn ends_of(&self, edge: EdgeId) -> impl Iterator<Item = Hold> {
        self.ended.get(&edge).into_iter().flatten().map(move |&nonce| Hold { edge, nonce, cache: None })
    }
}

impl Nonce {
    /// Whether it is from the same process as `other`, and no later.
    pub(super) fn is_up_to(self, other: Self) -> bool {
        self.incarnation == other.incarnation && self.sent <= other.sent
    }
}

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
            self.holds.to_correct.insert(edge);
        } else if known.is_none_or(|(_, is_unguarded)| !is_unguarded) {
            // Processes have no order. If this one is not the latest, that one's next ask ends the hold.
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
            self.insert(now, edge, Server { nonce, arrived: heard, heard, lag: None, progress, about });
        }
    }

    fn hold_of(&self, edge: EdgeId) -> Option<Hold> {
        let Server { nonce, about, .. } = self.server(edge)?;
        let (name, city) = (about.unguarded_as.clone()?, about.city.clone());
        Some(Hold { edge, nonce: *nonce, cache: Some(UnguardedCache { name, city, address: about.address }) })
    }

    /// The ends that another intake lacks, and then the open holds in turn.
    pub fn take_holds_to_tell(&mut self) -> Vec<Hold> {
        let corrected = std::mem::take(&mut self.holds.to_correct);
        let Holds { open, told, .. } = &self.holds;
        let turn = open.iter().filter(|&edge| edge > told).chain(open.range(..=told));
        let turn = Vec::from_iter(turn.copied().take(MAX_TOLD_AT_ONCE));
        self.holds.told = turn.last().copied().unwrap_or_default();
        let ends = corrected.into_iter().take(MAX_TOLD_AT_ONCE).flat_map(|edge| self.holds.ends_of(edge));
        ends.chain(turn.into_iter().filter_map(|edge| self.hold_of(edge))).collect()
    }

    pub fn all_holds(&self) -> Vec<Hold> {
        // The oldest end comes first, so that they are read back in their order.
        let ends = self.holds.ended.keys().flat_map(|&edge| self.holds.ends_of(edge));
        let open = self.holds.open.iter().filter_map(|&edge| self.hold_of(edge));
        Vec::from_iter(ends).into_iter().rev().chain(open).collect()
    }

    pub fn hold_changes(&self) -> u64 {
        self.holds.changes
    }
}
