//! The frame: a batch of purges that an intake seals and saves, the push carries, and servers apply.
//!
//! Each intake writes its own stream of frames, at consecutive positions. A frame ends in a trailer that links it to
//! the frame before, and a signature travels beside it, so that no relay can pass off a false one.

pub mod signature;
pub mod trailer;

use std::sync::Arc;

use larkspur_types::Purge;
use larkspur_types::position::Position;
use larkspur_types::span::Span;
use serde::{Deserialize, Serialize};

/// An intake seals a frame at this many purges, so that it fits one datagram with its signature.
pub const MAX_FRAME_PURGES: usize = 128;
/// Catch-up reads a stream in spans that start at a multiple of this many positions.
pub const CHUNK_FRAMES: u64 = 256;
/// About what a frame takes on the wire beside its purges.
pub const FRAME_HEADER_BYTES: usize = 16;
/// Logs may hold frames this large, which travel in fragments.
pub const MAX_STORED_FRAME_PURGES: usize = 160;
/// Begins a frame of memos. Fingerprints are keyed, so a purge is no likelier to be this than to be any other.
pub const MEMOS_MARK: [u8; Purge::BYTES] = *b"\xffmemos\xff\xff";

/// The length of a frame's MAC. It can be short, since a forger gets only one guess for each datagram.
pub const FRAME_TAG_BYTES: usize = 8;
/// The length of a link. A forger would need a second preimage of a frame that an intake made, so collisions do not
/// help.
pub const LINK_BYTES: usize = 12;
pub const TRAILER_BYTES: usize = FRAME_TAG_BYTES + LINK_BYTES;
const _: () = assert!(!TRAILER_BYTES.is_multiple_of(Purge::BYTES));

#[inline]
fn purge_bytes(payload_bytes: usize) -> usize {
    let has_trailer = payload_bytes >= TRAILER_BYTES && !payload_bytes.is_multiple_of(Purge::BYTES);
    payload_bytes - if has_trailer { TRAILER_BYTES } else { 0 }
}

/// Parts a payload into its purges and its trailer, which is empty if it has none.
#[inline]
pub fn split_payload(payload: &[u8]) -> (&[u8], &[u8]) {
    payload.split_at(purge_bytes(payload.len()))
}

#[inline]
pub fn is_payload_length(bytes: usize) -> bool {
    let length = purge_bytes(bytes);
    length.is_multiple_of(Purge::BYTES) && length <= MAX_STORED_FRAME_PURGES * Purge::BYTES
}

/// The purges that one intake took in a millisecond or two.
///
/// A frame stands for a span of its stream. That is one position, except that an empty frame can also
/// cover positions below it of which none was acknowledged, as the one that opens an epoch does. A sweep may cover any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frame<Payload = Arc<[u8]>> {
    pub stream: u8,
    pub position: Position,
    /// How many positions just below `position` it covers as well.
    pub skipped: u64,
    /// When it was sealed, in microseconds on its stream's clock.
    pub stamp_us: u64,
    /// The purges, and then the trailer that proves the frame true.
    pub payload: Payload,
}

/// A frame that still lies in a datagram or a disk block. This is the form that serde reads and writes.
pub type FrameRef<'a> = Frame<Payload<'a>>;

/// Packed purges, which serde copies as one run of bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Payload<'a>(pub &'a [u8]);

impl Serialize for Payload<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

impl AsRef<[u8]> for Payload<'_> {
    #[inline]
    fn as_ref(&self) -> &[u8] {
        self.0
    }
}

impl<P: AsRef<[u8]>> Frame<P> {
    #[inline]
    pub fn span(&self) -> Span {
        Span {
            after: Position(self.position.0.saturating_sub(self.skipped)).previous(),
            through: self.position,
        }
    }

    #[inline]
    pub fn purges(&self) -> impl ExactSizeIterator<Item = Purge> + Clone {
        let words = if self.memos().is_some() { &[] } else { self.words() };
        words.iter().map(|bytes| Purge::from_bytes(*bytes))
    }

    /// The frame's messages to other intakes, if it has those in place of purges. Servers only pass them on.
    #[inline]
    pub fn memos(&self) -> Option<&[u8]> {
        let (mark, memos) = self.words().split_first()?;
        (*mark == MEMOS_MARK).then_some(memos.as_flattened())
    }

    /// The payload without its trailer: either purges or memos.
    #[inline]
    pub fn words(&self) -> &[[u8; Purge::BYTES]] {
        split_payload(self.payload.as_ref()).0.as_chunks().0
    }

    /// Whether the frame opens an epoch that may lack acknowledged purges, and so has every copy revalidated.
    pub fn is_sweep(&self) -> bool {
        self.position.sequence() == 0 && self.purges().eq([Purge::SWEEP])
    }

    pub fn borrowed(&self) -> FrameRef<'_> {
        self.with(Payload(self.payload.as_ref()))
    }

    pub fn owned(&self) -> Frame {
        self.with(self.payload.as_ref().into())
    }
}

impl<P> Frame<P> {
    /// The same frame with another payload.
    #[inline]
    pub fn with<Q>(&self, payload: Q) -> Frame<Q> {
        let Self { stream, position, skipped, stamp_us, .. } = *self;
        Frame { stream, position, skipped, stamp_us, payload }
    }
}
