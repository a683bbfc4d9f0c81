//! What catch-up says: a reader's wants, a source's offer, and the requests for a chunk's pieces.

use serde::{Deserialize, Serialize};

use crate::datagram::MAX_WHOLE_BYTES;
use crate::disk::CHUNK_FRAMES;
use crate::position::Position;
use crate::span::Span;

/// Leaves room in a datagram for the longest header that a piece can have.
pub(crate) const CHUNK_PIECE_BYTES: usize = MAX_WHOLE_BYTES - 64;
const MAX_PIECES: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ChunkKey {
    pub stream: u8,
    pub index: u64,
}

impl ChunkKey {
    /// The chunk with the position that follows `position`.
    pub fn after(stream: u8, position: Position) -> Self {
        Self { stream, index: position.0 / CHUNK_FRAMES }
    }

    pub fn whole(self) -> Span {
        self.span(Position(u64::MAX))
    }

    /// The part of this chunk that does not lie beyond `goal`.
    pub fn span(self, goal: Position) -> Span {
        let after = self.index.saturating_mul(CHUNK_FRAMES);
        Span { after: Position(after), through: Position(after.saturating_add(CHUNK_FRAMES)).min(goal) }
    }
}

/// Names one cut of a chunk. Holders cut alike, except at an epoch's end and a stream's tip.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChunkId {
    pub key: ChunkKey,
    /// How many of the chunk's first positions are past retention.
    pub discarded: u8,
    /// It has no gap from those to here.
    pub through: Position,
    pub length: u32,
    pub checksum: u32,
}

impl ChunkId {
    pub fn length(self) -> usize {
        self.length as usize
    }

    pub fn pieces(self) -> usize {
        self.length().div_ceil(CHUNK_PIECE_BYTES)
    }

    pub fn is_plausible(self) -> bool {
        (1..=MAX_PIECES).contains(&self.pieces())
    }

    pub fn piece_range(self, piece: u16) -> std::ops::Range<usize> {
        let start = (usize::from(piece) * CHUNK_PIECE_BYTES).min(self.length());
        start..(start + CHUNK_PIECE_BYTES).min(self.length())
    }

    /// All that it holds. At an epoch's end that runs far past its key.
    pub fn span(self) -> Span {
        let after = Position(self.key.whole().after.0.saturating_add(self.discarded.into()));
        Span { after, through: self.through }
    }

    pub fn reaches(self, goal: Position) -> bool {
        self.through >= self.key.span(goal).through
    }
}

/// So many spans fit a datagram, unless their epochs run to millions.
pub(crate) const MAX_LISTED_SPANS: usize = 60;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ChunkWants {
    /// What a reader lacks, for itself or for those behind it.
    pub spans: Vec<(u8, Span)>,
    /// The chunks that it is reading, which the source should keep.
    pub begun: Vec<(u8, Span)>,
    /// How many caches the wants have passed through, so that they cannot circle for ever.
    pub hops: u8,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ChunkRequest {
    pub id: u32,
    pub key: ChunkKey,
    /// How far the chunk must reach.
    pub goal: Position,
    pub pieces: Pieces,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ChunkPiece {
    pub request: u32,
    /// When the source read the request, on its own clock.
    pub asked_us: u32,
    pub chunk: ChunkId,
    pub piece: u16,
    /// Whether it ends the request.
    pub last: bool,
}

/// A run of frames that a reader can have now.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Offered {
    pub stream: u8,
    pub span: Span,
    /// In its largest chunk. A busy stream's chunks are thirty times the size of a quiet one's.
    pub pieces: u8,
}

/// A set of a chunk's pieces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pieces([u128; MAX_PIECES / 128]);

impl Pieces {
    pub fn first(count: usize) -> Self {
        Self(std::array::from_fn(|word| match count.saturating_sub(128 * word) {
            bits @ 0..128 => (1 << bits) - 1,
            _ => u128::MAX,
        }))
    }

    pub fn len(self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn is_empty(self) -> bool {
        self == Self::default()
    }

    pub fn insert(&mut self, piece: u16) {
        self.0[usize::from(piece / 128)] |= 1 << (piece % 128);
    }

    pub fn union(self, other: Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] | other.0[word]))
    }

    pub fn without(self, other: Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] & !other.0[word]))
    }

    pub fn below(self, count: usize) -> Self {
        self.without(self.without(Self::first(count)))
    }

    pub fn pop(&mut self) -> Option<u16> {
        let word = self.0.iter().position(|&word| word != 0)?;
        let bit = self.0[word].trailing_zeros();
        self.0[word] &= !(1 << bit);
        Some((128 * word as u32 + bit) as u16)
    }

    pub fn lowest(mut self, count: usize) -> Self {
        let mut lowest = Self::default();
        std::iter::from_fn(|| self.pop()).take(count).for_each(|piece| lowest.insert(piece));
        lowest
    }
}
