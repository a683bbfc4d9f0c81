use std::any::Any;
use std::sync::Arc;

use bytes::Bytes;
pub use larkspur_catch_up::CHUNK_FRAMES;
pub use larkspur_frame::*;

use crate::position::{Position, Positions};

/// Lets edges in one process keep one copy of each payload between them. A simulator of a large fleet needs it.
pub trait PayloadPool: Send + Sync {
    /// Returns the same bytes as the frame has.
    fn share(&self, frame: FrameRef<'_>) -> Arc<[u8]>;

    /// Returns the page of history that another edge has offered under this number, or else this one.
    fn share_page(
        &self,
        stream: u8,
        number: u64,
        page: Arc<dyn Any + Send + Sync>,
    ) -> Arc<dyn Any + Send + Sync>;

    /// Returns the same bytes.
    fn share_chunk(&self, chunk: Bytes) -> Bytes;
}

/// Names an acknowledged request: where its purges lie in a stream. The default has none, and so is always done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct PurgeId {
    pub stream: u8,
    /// The request's last frame.
    pub position: Position,
    /// How many consecutive frames it takes up.
    pub frames: u8,
    /// Where it starts in the first of them.
    pub index: u8,
    /// Part of the name of its epoch's branch, since another branch may have the same place.
    pub branch: u16,
}

impl PurgeId {
    /// In `frames`. The ID is then that of the memos which ask for a repeat, and which follow the purges themselves.
    pub(crate) const TWICE: u8 = 0x80;

    pub fn has_repeat(&self) -> bool {
        self.frames & Self::TWICE != 0
    }

    pub fn is_within(&self, positions: &Positions) -> bool {
        positions.get(usize::from(self.stream)).is_some_and(|&reached| reached >= self.position)
    }
}
