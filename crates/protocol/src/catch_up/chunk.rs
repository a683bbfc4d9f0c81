//! A chunk's bytes: the MAC of the intake that cut it, or zeros, and then its frames.
//!
//! A log may hold frames that have no tag, or one under an earlier key, and another intake takes those only by the MAC.

use std::ops::Range;

use larkspur_base::MAX_WHOLE_BYTES;
use larkspur_catch_up::{Chunk, ChunkName};
use larkspur_credentials::{Mac, MacKey};
use larkspur_frame::signature::Signature;
use larkspur_frame::{Frame, FrameRef, Payload};
use larkspur_transport::{Blob, TransferLimits};
use larkspur_types::span::Span;
use larkspur_wire::{CHUNK_FRAMES, append, chunk_frames};

use super::signatures::Evidence;

/// A piece leaves room in its datagram for the longest header, and a chunk has at most one large frame for each position.
pub(super) const LIMITS: TransferLimits = TransferLimits {
    piece_bytes: MAX_WHOLE_BYTES - 64,
    blob_bytes: CHUNK_FRAMES as usize * 2 * MAX_WHOLE_BYTES,
};

const MAC_BYTES: usize = size_of::<Mac>();

const PURPOSE: &str = "chunk";

/// A chunk that [`received`] has passed.
#[derive(Clone)]
pub(crate) struct CheckedChunk {
    pub(super) chunk: DecodedChunk,
    /// For each frame.
    pub evidence: Vec<Evidence>,
    /// The last frame's. A server has it only if the chunk came with it.
    pub signature: Option<Signature>,
}

impl std::ops::Deref for CheckedChunk {
    type Target = DecodedChunk;

    fn deref(&self) -> &DecodedChunk {
        &self.chunk
    }
}

/// A chunk with its frames' headers, which are decoded only once. Most frames have few purges.
#[derive(Clone)]
pub(crate) struct DecodedChunk {
    pub(super) chunk: Chunk,
    /// Each with the place of its payload in the chunk's bytes.
    frames: Vec<Frame<Range<usize>>>,
}

impl DecodedChunk {
    pub fn frames(&self) -> impl Iterator<Item = FrameRef<'_>> {
        let bytes = &self.blob.bytes[..];
        self.frames.iter().map(|frame| frame.with(Payload(&bytes[frame.payload.clone()])))
    }
}

impl std::ops::Deref for DecodedChunk {
    type Target = Chunk;

    fn deref(&self) -> &Chunk {
        &self.chunk
    }
}

/// The longest run of `frames` that holds the name's position. They are those of its chunk, in order.
pub(super) fn cut<'a>(
    name: ChunkName,
    frames: impl IntoIterator<Item = &'a Frame>,
    key: Option<&MacKey>,
) -> Option<Chunk> {
    let (mut bytes, mut run) = (vec![0; MAC_BYTES], None::<Span>);
    for frame in frames {
        match &mut run {
            Some(run) if frame.position <= run.through => continue,
            Some(run) if run.through >= name.whole().through => break,
            Some(run) if frame.span().after <= run.through => run.through = frame.position,
            // A later frame may yet cover the gap.
            Some(run) if run.through >= name.position => continue,
            _ if frame.span().after >= name.position => continue,
            _ => {
                bytes.truncate(MAC_BYTES);
                run = Some(frame.span());
            }
        }
        append(&frame.borrowed(), &mut bytes);
    }
    let span = run.filter(|run| run.through >= name.position)?;
    let mac = key.map_or_else(Mac::default, |key| key.mac_bytes(PURPOSE, &bytes[MAC_BYTES..]));
    bytes[..MAC_BYTES].copy_from_slice(&mac.0);
    bytes.shrink_to_fit();
    Some(Chunk { stream: name.stream, span, blob: Blob::new(bytes.into()) })
}

/// `None` if the frames are malformed, have a gap, or are not those that were asked for.
pub(super) fn received(name: ChunkName, blob: Blob) -> Option<DecodedChunk> {
    let (mut run, mut frames) = (None::<Span>, Vec::with_capacity(CHUNK_FRAMES as usize));
    for (frame, count) in chunk_frames(blob.bytes.get(MAC_BYTES..)?, usize::MAX).zip(1..) {
        let frame = frame.filter(|frame| frame.stream == name.stream && count <= CHUNK_FRAMES)?;
        if run.is_some_and(|run| frame.span().after > run.through || frame.position <= run.through) {
            return None;
        }
        run.get_or_insert(frame.span()).through = frame.position;
        let start = frame.payload.0.as_ptr().addr() - blob.bytes.as_ptr().addr();
        frames.push(frame.with(start..start + frame.payload.0.len()));
    }
    let span = run.filter(|run| run.intersection(name.span()).is_some())?;
    Some(DecodedChunk { chunk: Chunk { stream: name.stream, span, blob }, frames })
}

pub(super) fn frames(chunk: &Chunk) -> impl Iterator<Item = FrameRef<'_>> {
    chunk_frames(&chunk.blob.bytes[MAC_BYTES..], usize::MAX).flatten()
}

pub(super) fn is_authentic(chunk: &Chunk, key: &MacKey) -> bool {
    let (&mac, bytes) = chunk.blob.bytes.split_first_chunk().expect("a chunk begins with a MAC");
    key.verify_bytes(PURPOSE, bytes, &Mac(mac)) || frames(chunk).all(|frame| frame.is_authentic(key))
}

#[cfg(test)]
mod tests {
    use super::*;
    use larkspur_types::position::Position;

    fn frame(position: u64, skipped: u64) -> Frame {
        Frame { stream: 0, position: Position(position), skipped, stamp_us: 0, payload: Vec::new().into() }
    }

    fn name(position: u64) -> ChunkName {
        ChunkName { stream: 0, position: Position(position) }
    }

    #[test]
    fn a_cut_ends_at_a_gap_unless_a_later_frame_covers_it() {
        let mut frames = [1, 2, 2, 4, 5].map(|position| frame(position, 0)).to_vec();
        let cut = |frames: &[Frame], position| {
            super::cut(name(position), frames, None).map(|chunk| (chunk.span.after.0, chunk.span.through.0))
        };
        assert_eq!([1, 3, 5, 6].map(|it| cut(&frames, it)), [Some((0, 2)), None, Some((3, 5)), None]);
        frames.push(frame(1 << 40, (1 << 40) - 3));
        assert_eq!([1, 3].map(|it| cut(&frames, it)), [Some((0, 1 << 40)); 2]);
    }

    #[test]
    fn an_intake_takes_a_chunk_only_if_an_intake_cut_it_or_tagged_every_frame() {
        let [key, guess] = [1, 2].map(|byte| MacKey::new(&[byte; 32]));
        let tagged = |position, key| frame(position, 0).borrowed().sealed(None, key);
        for (frames, cutter, is_taken) in [
            ([tagged(1, &key), tagged(2, &key)], None, true),
            ([tagged(1, &key), tagged(2, &guess)], None, false),
            ([frame(1, 0), tagged(2, &guess)], Some(&key), true),
            ([frame(1, 0), tagged(2, &key)], Some(&guess), false),
        ] {
            assert_eq!(is_authentic(&cut(name(1), &frames, cutter).unwrap(), &key), is_taken);
        }
    }

    #[test]
    fn frames_with_a_gap_or_without_the_position_are_refused() {
        let received = |positions: &[u64]| {
            let mut bytes = vec![0; MAC_BYTES];
            for &position in positions {
                append(&frame(position, 0).borrowed(), &mut bytes);
            }
            super::received(name(4), Blob::new(bytes.into())).map(|chunk| chunk.span.len())
        };
        assert_eq!(
            [&[4, 5][..], &[4, 6], &[5, 4], &[5, 6], &[]].map(received),
            [Some(2), None, None, None, None]
        );
    }
}
