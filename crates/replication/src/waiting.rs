//! The requests whose repeats are still owed, and where the log holds each.
//!
//! Invariant: each request has a place in the log, which the log must keep. It moves only to a copy that is synced.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use larkspur_types::Purge;
use larkspur_types::position::{MAX_INTAKES, Position, Positions};

use crate::memo::{Memo, MemoId, RequestId};

pub(super) struct RepeatRequest {
    pub purges: Box<[[u8; Purge::BYTES]]>,
    pub after_s: u16,
    /// Whose turn it is sent in.
    pub account: u64,
    /// The request itself, or a copy.
    pub place: MemoId,
}

#[derive(Clone, Copy, PartialEq)]
enum CopyNeed {
    /// One is made once its place is at risk.
    Unneeded,
    Needed,
    Unsynced,
}

#[derive(Default)]
pub(super) struct WaitingRepeats {
    requests: BTreeMap<RequestId, (RepeatRequest, CopyNeed)>,
    /// How many requests have their place in each frame.
    places: BTreeMap<(u8, Position), u32>,
    unsynced_copies: Vec<(RequestId, MemoId)>,
    /// Those that [a sweep has asked for](crate::second_sweeps).
    pub sweeps: BTreeSet<RequestId>,
}

impl WaitingRepeats {
    pub fn get(&self, id: RequestId) -> Option<&RepeatRequest> {
        self.requests.get(&id).map(|(request, _)| request)
    }

    pub fn ids(&self) -> impl Iterator<Item = RequestId> {
        self.requests.keys().copied()
    }

    /// Takes a request or a copy. Returns whether the request is new.
    pub fn add(&mut self, id: RequestId, request: RepeatRequest) -> bool {
        let place = request.place;
        if let Some((known, copy)) = self.requests.get_mut(&id) {
            if known.place != place {
                *copy = CopyNeed::Unsynced;
                self.unsynced_copies.push((id, place));
            }
            return false;
        }
        self.requests.insert(id, (request, CopyNeed::Unneeded));
        self.sweeps.extend(id.is_of_sweep().then_some(id));
        self.enter(place);
        true
    }

    /// Returns whether it was waiting.
    pub fn remove(&mut self, id: RequestId) -> bool {
        self.sweeps.remove(&id);
        self.requests.remove(&id).map(|(request, _)| self.leave(request.place)).is_some()
    }

    fn enter(&mut self, place: MemoId) {
        *self.places.entry((place.stream, place.position)).or_default() += 1;
    }

    fn leave(&mut self, place: MemoId) {
        if let Entry::Occupied(mut count) = self.places.entry((place.stream, place.position)) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }

    /// No request has its place within these.
    pub fn unneeded(&self) -> Positions {
        let before_first = |stream| {
            let first = self.places.range((stream, Position(0))..(stream + 1, Position(0))).next();
            first.map_or(Position(u64::MAX), |(&(_, position), _)| position.previous())
        };
        (0..MAX_INTAKES as u8).map(before_first).collect()
    }

    /// Moves requests to their copies that are synced, unless that is a worse place. Returns whether any such request is
    /// still at risk.
    pub fn move_to_copies(&mut self, synced: &Positions, is_at_risk: impl Fn(MemoId) -> bool) -> bool {
        let mut needs_copies = false;
        for (id, new) in Vec::from_iter(self.unsynced_copies.extract_if(.., |it| it.1.is_within(synced))) {
            let Some((request, copy)) = self.requests.get_mut(&id) else { continue };
            let old = request.place;
            let best = if is_at_risk(new) && !is_at_risk(old) { old } else { new };
            (request.place, *copy) = (best, CopyNeed::Unneeded);
            needs_copies |= is_at_risk(best);
            self.enter(best);
            self.leave(old);
        }
        needs_copies
    }

    /// Other logs may have other frames in these requests' places, so each needs a new copy.
    pub fn notice_fork(&mut self) {
        self.unsynced_copies.clear();
        self.requests.values_mut().for_each(|(_, copy)| *copy = CopyNeed::Needed);
    }

    /// Writes copies of at most `room` purges. Returns whether no more are needed.
    pub fn copy(
        &mut self,
        mut room: usize,
        is_at_risk: impl Fn(MemoId) -> bool,
        mut write: impl FnMut(Memo),
    ) -> bool {
        for (&request, (RepeatRequest { purges, after_s, place, .. }, copy)) in &mut self.requests {
            if *copy == CopyNeed::Needed || *copy == CopyNeed::Unneeded && is_at_risk(*place) {
                let Some(left) = room.checked_sub(purges.len()) else { return false };
                write(Memo::Copied { request, after_s: *after_s, purges: purges.to_vec() });
                (room, *copy) = (left, CopyNeed::Unsynced);
            }
        }
        true
    }

    /// See [`ends`].
    pub fn ends(&self) -> impl Iterator<Item = [RequestId; 2]> {
        ends(&self.requests)
    }
}

/// The first and the last of these requests on each branch of each stream.
pub(super) fn ends<T>(requests: &BTreeMap<RequestId, T>) -> impl Iterator<Item = [RequestId; 2]> {
    let with_last = |(&first, _): (&RequestId, &T)| {
        let all = RequestId::all_through(first.branch, first.memo.stream, Position(u64::MAX));
        Some([first, *requests.range(all).next_back()?.0])
    };
    let first = requests.first_key_value().and_then(with_last);
    std::iter::successors(first, move |&[_, last]| requests.range(last..).nth(1).and_then(with_last))
}
