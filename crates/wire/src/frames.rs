//! Frames as they lie in a chunk.

pub use larkspur_catch_up::{CHUNK_FRAMES, ChunkName};
use larkspur_frame::{FrameRef, is_payload_length};

/// A malformed one yields `None` and ends the run.
pub fn chunk_frames(mut bytes: &[u8], intakes: usize) -> impl Iterator<Item = Option<FrameRef<'_>>> {
    std::iter::from_fn(move || {
        if bytes.is_empty() {
            return None;
        }
        let decoded = postcard::take_from_bytes(bytes).ok().filter(|(frame, _): &(FrameRef, _)| {
            usize::from(frame.stream) < intakes && is_payload_length(frame.payload.0.len())
        });
        bytes = decoded.map_or(&[], |(_, rest)| rest);
        Some(decoded.map(|(frame, _)| frame))
    })
}
