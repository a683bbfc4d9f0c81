use std::ops::RangeInclusive;

pub use larkspur_frame::CHUNK_FRAMES;
use larkspur_transport::Blob;
use larkspur_types::position::Position;
use larkspur_types::span::Span;
use serde::{Deserialize, Serialize};

/// Names the chunk that holds a position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChunkName {
    pub stream: u8,
    pub position: Position,
}

impl ChunkName {
    /// The positions of its chunk. A source may hold only some of them.
    pub fn whole(self) -> Span {
        let after = self.position.previous().0 / CHUNK_FRAMES * CHUNK_FRAMES;
        Span { after: Position(after), through: Position(after.saturating_add(CHUNK_FRAMES)) }
    }

    /// The same for every name of one chunk.
    pub fn first(self) -> Self {
        Self { position: self.whole().after.next(), ..self }
    }

    pub fn span(self) -> Span {
        Span::at(self.position)
    }

    /// The first position of `span` in each chunk that it touches.
    pub(crate) fn each_in(stream: u8, span: Span) -> impl DoubleEndedIterator<Item = Self> {
        let end = if span.is_empty() { 0 } else { span.through.0.div_ceil(CHUNK_FRAMES) };
        (span.after.0 / CHUNK_FRAMES..end).map(move |chunk| Self {
            stream,
            position: span.after.max(Position(chunk * CHUNK_FRAMES)).next(),
        })
    }
}

/// Frames of one stream, without a gap. Whoever fetches it passes it on as it is.
#[derive(Clone)]
pub struct Chunk {
    pub stream: u8,
    /// All that it covers. At an epoch's end that is far more than it has frames.
    pub span: Span,
    pub blob: Blob,
}

impl Chunk {
    /// Every name that it answers to.
    pub fn names(&self) -> RangeInclusive<ChunkName> {
        let name = |position| ChunkName { stream: self.stream, position };
        name(self.span.after.next())..=name(self.span.through)
    }
}
