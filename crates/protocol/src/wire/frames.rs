//! Frames as they lie in the tail of a message.

use std::time::Duration;

use larkspur_types::Purge;
use serde::{Deserialize, Serialize};

use crate::frame::{FrameRef, MAX_STORED_FRAME_PURGES};

/// How late a frame already was at the node that pushes or repairs it, in tenths of a second. Without it, the
/// first frame after a gap would pass for a prompt one, and remove copies that were fetched since its purges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Lateness(u16);

impl Lateness {
    pub fn new(late: Duration) -> Self {
        Self(u16::try_from(late.as_millis() / 100).unwrap_or(u16::MAX))
    }

    pub fn millis(self) -> u64 {
        u64::from(self.0) * 100
    }
}

/// Reads a chunk's frames. A malformed one yields `None` and ends the run.
pub(crate) fn chunk_frames(bytes: &[u8], intakes: usize) -> impl Iterator<Item = Option<FrameRef<'_>>> {
    prefixed_frames(bytes, intakes).map(|entry| entry.map(|((), frame)| frame))
}

/// Reads frames laid end to end, each after a `Prefix`. In a push or a repair that is its [`Lateness`].
pub(crate) fn prefixed_frames<'a, Prefix: Deserialize<'a> + Copy>(
    mut bytes: &'a [u8],
    intakes: usize,
) -> impl Iterator<Item = Option<(Prefix, FrameRef<'a>)>> {
    std::iter::from_fn(move || {
        if bytes.is_empty() {
            return None;
        }
        let decoded =
            postcard::take_from_bytes::<(Prefix, FrameRef)>(bytes).ok().filter(|((_, frame), _)| {
                let length = frame.payload.0.len();
                usize::from(frame.stream) < intakes
                    && length.is_multiple_of(Purge::BYTES)
                    && length <= MAX_STORED_FRAME_PURGES * Purge::BYTES
            });
        bytes = decoded.map_or(&[], |(_, rest)| rest);
        Some(decoded.map(|(entry, _)| entry))
    })
}
