//! Which requests for repeats an intake must have read, once it has synced as far as their positions.
//!
//! It keeps no list of finished requests, and takes one for finished if it does not wait. That holds only for these.
//! Invariant: when a list overflows, fewer requests are covered, never more.

use std::collections::{BTreeSet, VecDeque};

use larkspur_types::position::{PerIntake, Position, Positions};
use larkspur_types::span::{Span, SpanSet};
use larkspur_wire::{Branch, Fence};

use crate::disk::Marks;
use crate::memo::RequestId;

/// Together they fit a record of the log.
const MAX_UNREAD: usize = 64;
const MAX_LEFT_BRANCHES: usize = 32;
const MAX_WITNESSED: usize = 100_000;

/// The latest requests outside the [`Coverage`] whose repeats this process has seen done, or been told of.
#[derive(Default)]
pub(super) struct Witnessed {
    requests: BTreeSet<RequestId>,
    oldest_first: VecDeque<RequestId>,
}

impl Witnessed {
    pub fn contains(&self, request: RequestId) -> bool {
        self.requests.contains(&request)
    }

    pub fn insert(&mut self, request: RequestId) {
        self.oldest_first.extend(self.requests.insert(request).then_some(request));
        if let Some(oldest) = self.oldest_first.pop_front_if(|_| self.requests.len() > MAX_WITNESSED) {
            self.requests.remove(&oldest);
        }
    }
}

#[derive(Default)]
pub(super) struct Coverage {
    /// See [`Marks::unread`].
    pub unread: Vec<(u8, Span)>,
    /// See [`Marks::left_branches`].
    pub left_branches: Vec<(u8, u64, Position)>,
    fences: PerIntake<Fence>,
}

impl Coverage {
    pub fn new(marks: &Marks) -> Self {
        let Marks { unread, left_branches, fences, .. } = marks.clone();
        Self { unread, left_branches, fences }
    }

    pub fn includes(&self, RequestId { branch, memo }: RequestId) -> bool {
        let is_present = |fence: &Fence| Branch::name_in_ids(fence.branch.name) == branch;
        let was_followed =
            |&(stream, name, through)| (stream, name) == (memo.stream, branch) && memo.position <= through;
        !memo.is_among(&self.unread)
            && (self.fences.get(usize::from(memo.stream)).is_some_and(is_present)
                || self.left_branches.iter().any(was_followed))
    }

    /// All that it [includes](Self::includes) of a stream up to `read`, beside the name of each branch.
    pub fn spans(&self, stream: u8, read: Position) -> Vec<(u64, Span)> {
        let mut spans = SpanSet::through(read);
        self.unread.iter().filter(|it| it.0 == stream).for_each(|&(_, span)| spans.remove(span));
        let present =
            self.fences.get(usize::from(stream)).map(|it| (Branch::name_in_ids(it.branch.name), read));
        let left =
            self.left_branches.iter().filter(|it| it.0 == stream).map(|&(_, name, through)| (name, through));
        let followed =
            |(name, through)| spans.within(Span { after: Position(0), through }).map(move |it| (name, it));
        left.chain(present).flat_map(followed).collect()
    }

    pub fn exclude(&mut self, stream: u8, span: Span) {
        add_span(&mut self.unread, stream, span);
    }

    /// Call it before any frame is taken under these fences. Returns whether a stream may have forked.
    pub fn follow(&mut self, fences: &PerIntake<Fence>, synced: &Positions) -> bool {
        let mut has_forked = false;
        for (stream, new) in fences.iter().enumerate() {
            let old = self.fences.get(stream).copied().unwrap_or_default();
            if old.branch != new.branch {
                // After a fork, the rest of the old branch's epochs may be filled with another's frames.
                let (name, through) = match new.continues(old) {
                    true => (new.branch.parent, Position::new(new.branch.since, 0)),
                    false => (old.branch.name, synced[stream]),
                };
                has_forked |= !new.continues(old);
                self.left_branches.push((stream as u8, Branch::name_in_ids(name), through));
                self.left_branches.drain(..self.left_branches.len().saturating_sub(MAX_LEFT_BRANCHES));
            }
        }
        self.fences.clone_from(fences);
        has_forked
    }
}

/// Adds to a list that must fit a record of the log. If it is full, its two oldest spans of one stream become one.
fn add_span(spans: &mut Vec<(u8, Span)>, stream: u8, span: Span) {
    let has_it = |&(known, within): &(u8, Span)| known == stream && within.intersection(span) == Some(span);
    if span.is_empty() || spans.iter().any(has_it) {
        return;
    }
    spans.push((stream, span));
    if spans.len() > MAX_UNREAD {
        let mut pairs = (0..MAX_UNREAD).flat_map(|later| (0..later).map(move |earlier| (earlier, later)));
        let (earlier, later) = pairs
            .find(|&(earlier, later)| spans[earlier].0 == spans[later].0)
            .expect("there are fewer streams than spans");
        let span = spans.remove(later).1;
        let Span { after, through } = &mut spans[earlier].1;
        (*after, *through) = (span.after.min(*after), span.through.max(*through));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memo::MemoId;

    #[test]
    fn an_unread_span_stays_unread_however_many_follow() {
        let mut coverage = Coverage::new(&Marks::empty(3));
        let memo =
            |epoch: u32| MemoId { stream: epoch as u8 % 3, position: Position::new(epoch, 5), index: 0 };
        (1..200).map(memo).for_each(|memo| coverage.exclude(memo.stream, Span::at(memo.position)));
        let included =
            (1..=200).filter(|&epoch| coverage.includes(RequestId { branch: 0, memo: memo(epoch) }));
        assert_eq!((Vec::from_iter(included), coverage.unread.len()), (vec![200], MAX_UNREAD));
    }
}
