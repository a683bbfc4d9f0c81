//! What has ended in the streams, as far as frames that the log has dropped or never had would show it.
//!
//! An intake without it would take old state for news: a request for a repeat that was made long ago, or a removed
//! intake's frames. So it is stored with the marks, and copied from intake to intake.
//!
//! Invariant: each part is a fact, and only spares work. Whatever is dropped for room, a purge is made again at worst.

mod exchange;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use larkspur_frame::trailer::Tip;
use larkspur_types::span::{Span, SpanSet};
use larkspur_wire::{MAX_STREAM_ENDINGS, StreamEndings};

use crate::disk::set_endings;
use crate::memo::RequestId;

/// See [`crate::Marks::endings`].
#[derive(Default)]
pub(super) struct KnownEndings(pub Arc<Vec<StreamEndings>>);

impl KnownEndings {
    pub fn of(&self, stream: u8) -> StreamEndings {
        self.0.get(usize::from(stream)).cloned().unwrap_or_default()
    }

    pub fn add(&mut self, stream: u8, more: StreamEndings) {
        let joined = join(self.of(stream), more);
        if joined != self.of(stream) {
            set_endings(&mut self.0, stream, joined);
        }
    }

    /// A sweep's frame names no branch. If this one is of an abandoned branch, a later sweep has taken its place.
    pub fn is_repeated(&self, request: RequestId) -> bool {
        let mut spans = self.0.get(usize::from(request.memo.stream)).into_iter().flat_map(|it| &it.repeated);
        spans.any(|&(branch, span)| {
            (branch == request.branch || request.is_of_sweep())
                && span.intersection(Span::at(request.memo.position)).is_some()
        })
    }

    /// After a fork, other frames may lie in the same places.
    pub fn notice_fork(&mut self) {
        Arc::make_mut(&mut self.0).iter_mut().for_each(|it| (it.last, it.repeated) = Default::default());
    }
}

/// It keeps the latest of each list.
fn join(one: StreamEndings, other: StreamEndings) -> StreamEndings {
    let (mut shared, mut repeated) = (BTreeMap::<u32, Tip>::new(), BTreeMap::<u64, SpanSet>::new());
    for (intake, tip) in one.last_shared.into_iter().chain(other.last_shared) {
        shared.entry(intake).and_modify(|known| *known = tip.max(*known)).or_insert(tip);
    }
    for (branch, span) in one.repeated.into_iter().chain(other.repeated) {
        repeated.entry(branch).or_default().insert(span);
    }
    let mut last_shared = Vec::from_iter(shared);
    last_shared.sort_by_key(|&(_, tip)| Reverse(tip));
    last_shared.truncate(MAX_STREAM_ENDINGS);
    let spans = repeated.iter().flat_map(|(&branch, spans)| spans.spans().map(move |span| (branch, span)));
    let mut repeated = Vec::from_iter(spans.filter(|(_, span)| !span.is_empty()));
    repeated.sort_by_key(|&(_, span)| Reverse(span.through));
    repeated.truncate(MAX_STREAM_ENDINGS);
    StreamEndings { last: one.last.max(other.last), last_shared, repeated }
}

#[cfg(test)]
mod tests {
    use larkspur_frame::trailer::Link;
    use larkspur_types::position::Position;

    use super::*;

    #[test]
    fn joined_endings_keep_the_latest_and_claim_nothing_between_them() {
        let of_epoch = |epoch: u32| {
            let tip = Tip { position: Position::new(epoch, 9), link: Link::default() };
            let span = Span { after: Position::new(epoch, 0), through: tip.position };
            StreamEndings { last: Some(tip), last_shared: vec![(epoch, tip)], repeated: vec![(0, span)] }
        };
        let [forwards, backwards] = [Vec::from_iter(1..=40), Vec::from_iter((1..=40).rev())]
            .map(|epochs| epochs.into_iter().map(of_epoch).fold(StreamEndings::default(), join));
        assert_eq!(forwards, backwards);
        let latest = (1..=40).rev().take(MAX_STREAM_ENDINGS).map(of_epoch);
        assert_eq!(forwards.repeated, Vec::from_iter(latest.clone().flat_map(|it| it.repeated)));
        assert_eq!(forwards.last_shared, Vec::from_iter(latest.flat_map(|it| it.last_shared)));
        assert_eq!(forwards.last, of_epoch(40).last);
    }
}
