//! What has become of a request that had its place in a stream, for whoever keeps its record.

use std::sync::Arc;

use larkspur_base::NetworkId;
use larkspur_frame::trailer::Tip;
use larkspur_types::Time;
use larkspur_types::position::{PerIntake, Position, Positions};
use larkspur_wire::{Branch, StreamEndings};

use crate::memo::{MemoId, RequestId};
use crate::{Framer, PurgeId, Replication};

/// How far an intake's log has come.
#[derive(Clone, Debug, Default)]
pub struct LogProgress {
    pub network: NetworkId,
    pub synced: Positions,
    /// What a majority has of that.
    pub saved: Positions,
    /// All that was acknowledged before this time is within `synced`.
    pub confirmed_as_of: Option<Time>,
    branches: PerIntake<Branch>,
    endings: Arc<Vec<StreamEndings>>,
}

impl LogProgress {
    /// A stream's last frame, as other intakes have named it. A new disk never gets one that all have discarded.
    pub fn copied_tip(&self, stream: u8) -> Option<Tip> {
        self.endings.get(usize::from(stream))?.last
    }

    /// Whether the ID is of another branch than the one that now has its position.
    pub fn is_abandoned(&self, id: PurgeId) -> bool {
        let present = self.branches.get(usize::from(id.stream));
        present.is_some_and(|it| id.position.epoch() >= it.since && id.branch != Branch::name_in_ids(it.name))
    }
}

impl Replication {
    pub fn log_progress(&self, now: Time) -> LogProgress {
        LogProgress {
            network: self.network,
            synced: self.quorum.synced().clone(),
            saved: self.saved_here(),
            confirmed_as_of: self.quorum.confirmed_as_of(now).filter(|_| self.is_recovered()),
            branches: self.quorum.fences().iter().map(|fence| fence.branch).collect(),
            endings: Arc::clone(&self.repeats.endings.0),
        }
    }

    /// What both this intake and a majority have synced.
    fn saved_here(&self) -> Positions {
        let own = self.quorum.synced();
        // A peer in a later epoch may hold only the frame that covers a request's, which this intake has yet to read.
        let mut saved = self.quorum.agreed(own, |report, stream| match report.synced[stream] {
            theirs if theirs.epoch() > own[stream].epoch() => Position(0),
            theirs => theirs,
        });
        saved.lower_to(own);
        saved
    }

    /// The requests that have got their places since the last call, unless they are settled already.
    pub fn take_placed(&mut self) -> impl Iterator<Item = (u64, PurgeId)> {
        self.framer.iter_mut().flat_map(Framer::take_placed)
    }

    /// Tells whether a majority has saved the last frame of a request of any stream, or a later frame has covered it.
    /// It gives `None` while either may yet happen.
    pub fn is_saved(&self) -> impl Fn(PurgeId) -> Option<bool> {
        let saved = self.saved_here();
        move |id @ PurgeId { stream, position, index, branch, .. }| {
            let request = RequestId { branch, memo: MemoId { stream, position, index } };
            id.is_within(&saved).then(|| self.repeats.coverage.includes(request))
        }
    }
}
