//! An unguarded cache holds every receipt until its agent says otherwise, and the agent may never speak again. So
//! intakes store each hold and repeat it to each other. They also remember the holds that have ended, or an intake that
//! missed the end would bring one back.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use larkspur_credentials::EdgeId;

use crate::wire::{Hold, Nonce};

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
    pub changes: u64,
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

    pub fn correct(&mut self, edge: EdgeId) {
        self.to_correct.insert(edge);
    }

    /// The ends and the open holds that are to be told next.
    pub fn take_turn(&mut self) -> (Vec<Hold>, Vec<EdgeId>) {
        let turn = self.open().filter(|&edge| edge > self.told).chain(self.open.range(..=self.told).copied());
        let turn = Vec::from_iter(turn.take(MAX_TOLD_AT_ONCE));
        self.told = turn.last().copied().unwrap_or_default();
        let corrected = std::mem::take(&mut self.to_correct).into_iter().take(MAX_TOLD_AT_ONCE);
        (corrected.flat_map(|edge| self.ends_of(edge)).collect(), turn)
    }

    pub fn open(&self) -> impl Iterator<Item = EdgeId> {
        self.open.iter().copied()
    }

    pub fn ends(&self) -> impl Iterator<Item = Hold> {
        self.ended.keys().flat_map(|&edge| self.ends_of(edge))
    }

    /// The oldest comes first, so that they are taken in their order.
    fn ends_of(&self, edge: EdgeId) -> impl Iterator<Item = Hold> {
        self.ended.get(&edge).into_iter().flatten().rev().map(move |&nonce| Hold { edge, nonce, cache: None })
    }
}

impl Nonce {
    /// Whether it is from the same process as `other`, and no later.
    pub(super) fn is_up_to(self, other: Self) -> bool {
        self.incarnation == other.incarnation && self.sent <= other.sent
    }
}
