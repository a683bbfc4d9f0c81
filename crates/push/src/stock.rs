//! What repair is shown of a node's streams.

use larkspur_types::position::Position;
use larkspur_types::span::{Span, SpanSet};

/// A longer gap is better read in chunks than pulled frame by frame.
pub const LONG_GAP_FRAMES: u64 = 1024;
/// A longer gap comes of an outage, which the parents may have shared. It is pulled only once a digest has offered
/// it, and leaves half the window to the losses of the moment.
pub const SHORT_GAP_FRAMES: u64 = 64;

/// What a node holds of each stream.
pub trait FrameStock {
    fn streams(&self) -> usize;

    fn held(&self, stream: u8) -> &SpanSet;

    /// The parts of `span` that are worth asking for, oldest first. It leaves out frames that only wait for a later one.
    fn holes(&self, stream: u8, span: Span) -> Vec<Span> {
        self.held(stream).gaps(span).collect()
    }

    /// The mean size of the stream's frames in a datagram.
    fn mean_frame_bytes(&self, stream: u8) -> usize;
}

pub(crate) fn has_long_gap(held: &SpanSet, newest: Position) -> bool {
    let mut missing = 0;
    held.gaps(Span { after: Position(0), through: newest }).any(|gap| {
        missing += gap.len();
        missing > LONG_GAP_FRAMES
    })
}
