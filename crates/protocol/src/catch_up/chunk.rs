use super::ranges::Ranges;
use crate::disk::CHUNK_FRAMES;
use crate::frame::Frame;
use crate::position::Position;
use crate::span::Span;
use crate::streams::{Stream, Streams};
use crate::wire::{ChunkId, ChunkKey, append};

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

    /// The parts of `wanted` that a reader gets by asking for this chunk's key.
    pub(super) fn serves<'a>(&self, wanted: &'a Ranges) -> impl Iterator<Item = Span> + use<'a> {
        let own = Span { through: self.id.key.span(self.id.through).through, ..self.id.span() };
        wanted.within(self.id.key.stream, own)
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
        stream.held.spans().map(move |held| {
            let start = held.after.max(floor(stream)).0.checked_next_multiple_of(CHUNK_FRAMES);
            (index, Span { after: start.map_or(held.through, Position), ..held })
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::MAX_STORED_FRAME_PURGES;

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
