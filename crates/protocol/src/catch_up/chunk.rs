use serde::{Deserialize, Serialize};

use super::ranges::Ranges;
use crate::seal::MAX_WHOLE_BYTES;
use crate::streams::{Stream, Streams};
use crate::wire::append;
use crate::{CHUNK_FRAMES, Frame, Position, Span};

/// Leaves room in a datagram for the longest header that a piece can have.
pub(super) const PIECE_BYTES: usize = MAX_WHOLE_BYTES - 64;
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
        self.length().div_ceil(PIECE_BYTES)
    }

    pub fn is_plausible(self) -> bool {
        (1..=MAX_PIECES).contains(&self.pieces())
    }

    pub fn piece_range(self, piece: u16) -> std::ops::Range<usize> {
        let start = (usize::from(piece) * PIECE_BYTES).min(self.length());
        start..(start + PIECE_BYTES).min(self.length())
    }

    /// All that it holds. At an epoch's end that runs far past its key.
    pub fn span(self) -> Span {
        let after = Position(self.key.whole().after.0.saturating_add(self.discarded.into()));
        Span { after, through: self.through }
    }

    /// The parts of `wanted` that a reader gets by asking for this chunk's key.
    pub(super) fn serves(self, wanted: &Ranges) -> impl Iterator<Item = Span> {
        let own = Span { through: self.key.span(self.through).through, ..self.span() };
        wanted.within(self.key.stream, own)
    }

    pub fn reaches(self, goal: Position) -> bool {
        self.through >= self.key.span(goal).through
    }
}

/// Encoded frames laid end to end. Caches pass it on without decoding it.
pub(crate) struct Chunk {
    pub id: ChunkId,
    pub bytes: Vec<u8>,
}

impl Chunk {
    /// Cuts as much of the chunk as `frames` cover without a gap above `gone`, if that reaches `goal`.
    pub fn cut<'a>(
        key: ChunkKey,
        gone: Position,
        goal: Position,
        frames: impl Iterator<Item = &'a Frame>,
    ) -> Option<Self> {
        let whole = key.whole();
        let discarded = u8::try_from(gone.0.saturating_sub(whole.after.0)).ok()?;
        let mut frames: Vec<&Frame> = frames.collect();
        frames.sort_by_key(|frame| (frame.span().after, frame.position));
        let (mut through, mut bytes) = (whole.after.max(gone), Vec::new());
        for frame in frames {
            if through < whole.through && frame.span().after <= through && frame.position > through {
                append(&frame.borrowed(), &mut bytes);
                through = frame.position;
            }
        }
        let id = ChunkId {
            key,
            discarded,
            through,
            length: bytes.len() as u32,
            checksum: crc32fast::hash(&bytes),
        };
        (id.is_plausible() && id.reaches(goal)).then_some(Self { id, bytes })
    }

    pub fn assembled(id: ChunkId, bytes: Vec<u8>) -> Option<Self> {
        (crc32fast::hash(&bytes) == id.checksum).then_some(Self { id, bytes })
    }
}

/// What can be cut from the frames held above each stream's `floor`. A cut starts where its chunk does.
pub(super) fn cuttable(
    streams: &Streams,
    floor: fn(&Stream) -> Position,
) -> impl Iterator<Item = (u8, Span)> {
    streams.iter().flat_map(move |(index, stream)| {
        let prefix = Span { after: Position(0), through: stream.held.prefix() };
        [prefix].into_iter().chain(stream.held.above().iter().copied()).map(move |held| {
            let start = held.after.max(floor(stream)).0.checked_next_multiple_of(CHUNK_FRAMES);
            (index, Span { after: start.map_or(held.through, Position), ..held })
        })
    })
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MAX_STORED_FRAME_PURGES;

    fn frame(position: Position, skipped: u64, purges: usize) -> Frame {
        Frame { stream: 0, position, skipped, stamp_us: u64::MAX, payload: vec![7; 8 * purges].into() }
    }

    #[test]
    fn the_largest_chunk_fits_its_pieces() {
        let start = Position::new(1 << 23, 0);
        let frames: Vec<_> =
            (1..=CHUNK_FRAMES).map(|n| frame(Position(start.0 + n), 0, MAX_STORED_FRAME_PURGES)).collect();
        assert!(
            Chunk::cut(ChunkKey::after(0, start), Position(0), Position(u64::MAX), frames.iter().rev())
                .is_some()
        );
    }

    #[test]
    fn a_chunk_stops_at_a_gap_unless_an_epochs_opening_covers_it() {
        let key = ChunkKey::after(0, Position::new(1, 0));
        let mut frames = [1, 2, 4].map(|sequence| frame(Position::new(1, sequence), 0, 1)).to_vec();
        assert_eq!(
            Chunk::cut(key, Position(0), Position::new(1, 1), frames.iter()).unwrap().id.through,
            Position::new(1, 2)
        );
        assert!(Chunk::cut(key, Position(0), Position::new(1, 4), frames.iter()).is_none());
        frames.push(frame(Position::new(2, 0), Position::new(2, 0).0 - Position::new(1, 3).0, 0));
        assert_eq!(
            Chunk::cut(key, Position(0), Position::new(2, 9), frames.iter()).unwrap().id.through,
            Position::new(2, 0)
        );
    }
}
