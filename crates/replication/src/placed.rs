//! What has become of a request that had its place in a stream, for whoever keeps its record.

use larkspur_types::position::Position;

use crate::memo::{MemoId, RequestId};
use crate::{Framer, PurgeId, Replication};

impl Replication {
    /// The requests that have got their places since the last call, unless they are settled already.
    pub fn take_placed(&mut self) -> impl Iterator<Item = (u64, PurgeId)> {
        self.framer.iter_mut().flat_map(Framer::take_placed)
    }

    /// Tells whether a majority has saved the last frame of a request of any stream, or a later frame has covered it.
    /// It gives `None` while either may yet happen.
    pub fn is_saved(&self) -> impl Fn(PurgeId) -> Option<bool> {
        let own = self.quorum.synced();
        // A peer in a later epoch may hold only the frame that covers the request's, which this intake has yet to read.
        let saved = self.quorum.agreed(own, |report, stream| match report.synced[stream] {
            theirs if theirs.epoch() > own[stream].epoch() => Position(0),
            theirs => theirs,
        });
        move |id @ PurgeId { stream, position, index, branch, .. }| {
            let request = RequestId { branch, memo: MemoId { stream, position, index } };
            (id.is_within(own) && id.is_within(&saved)).then(|| self.repeats.coverage.includes(request))
        }
    }
}
