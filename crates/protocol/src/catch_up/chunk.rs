use larkspur_credentials::{Mac, MacKey};

use crate::bulk::{Blob, Limits};
use crate::datagram::MAX_WHOLE_BYTES;
use crate::frame::{CHUNK_FRAMES, Frame, FrameRef};
use crate::span::Span;
use crate::wire::{ChunkName, append, chunk_frames};

/// A piece leaves room in its datagram for the longest header, and a chunk has at most one large frame for each position.
pub(super) const LIMITS: Limits =
    Limits { piece_bytes: MAX_WHOLE_BYTES - 64, blob_bytes: CHUNK_FRAMES as usize * 2 * MAX_WHOLE_BYTES };

const MAC_BYTES: usize = size_of::<Mac>();

/// Frames of one stream, without a gap. Whoever fetches it passes it on as it is.
///
/// They follow the MAC of the intake that cut it, or zeros. A log may hold frames that have no tag, or one under
/// an earlier key, and another intake takes those only so.
#[derive(Clone)]
pub(crate) struct Chunk {
    pub stream: u8,
    /// All that it covers. At an epoch's end that is far more than it has frames.
    pub span: Span,
    pub blob: Blob,
}

impl Chunk {
    const PURPOSE: &str = "chunk";

    /// The longest run of `frames` that holds the name's position. They are those of its chunk, in order.
    pub fn cut<'a>(
        name: ChunkName,
        frames: impl IntoIterator<Item = &'a Frame>,
        key: Option<&MacKey>,
    ) -> Option<Self> {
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
        let mac = key.map_or_else(Mac::default, |key| key.mac_bytes(Self::PURPOSE, &bytes[MAC_BYTES..]));
        bytes[..MAC_BYTES].copy_from_slice(&mac.0);
        bytes.shrink_to_fit();
        Some(Self { stream: name.stream, span, blob: Blob::new(bytes.into()) })
    }

    /// `None` if the frames are malformed, have a gap, or are not those that were asked for.
    pub fn received(name: ChunkName, blob: Blob) -> Option<Self> {
        let mut run = None::<Span>;
        for (frame, count) in chunk_frames(blob.bytes.get(MAC_BYTES..)?, usize::MAX).zip(1..) {
            let frame = frame.filter(|frame| frame.stream == name.stream && count <= CHUNK_FRAMES)?;
            if run.is_some_and(|run| frame.span().after > run.through || frame.position <= run.through) {
                return None;
            }
            run.get_or_insert(frame.span()).through = frame.position;
        }
        let span = run.filter(|run| run.intersection(name.span()).is_some())?;
        Some(Self { stream: name.stream, span, blob })
    }

    pub fn frames(&self) -> impl Iterator<Item = FrameRef<'_>> {
        chunk_frames(&self.blob.bytes[MAC_BYTES..], usize::MAX).flatten()
    }

    pub fn is_authentic(&self, key: &MacKey) -> bool {
        let (&mac, frames) = self.blob.bytes.split_first_chunk().expect("a chunk begins with a MAC");
        key.verify_bytes(Self::PURPOSE, frames, &Mac(mac))
            || self.frames().all(|frame| frame.is_authentic(key))
    }

    /// Every name that it answers to.
    pub fn names(&self) -> std::ops::RangeInclusive<ChunkName> {
        let name = |position| ChunkName { stream: self.stream, position };
        name(self.span.after.next())..=name(self.span.through)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::position::Position;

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
            Chunk::cut(name(position), frames, None).map(|chunk| (chunk.span.after.0, chunk.span.through.0))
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
            assert_eq!(Chunk::cut(name(1), &frames, cutter).unwrap().is_authentic(&key), is_taken);
        }
    }

    #[test]
    fn frames_with_a_gap_or_without_the_position_are_refused() {
        let received = |positions: &[u64]| {
            let mut bytes = vec![0; MAC_BYTES];
            for &position in positions {
                append(&frame(position, 0).borrowed(), &mut bytes);
            }
            Chunk::received(name(4), Blob::new(bytes.into())).map(|chunk| chunk.span.len())
        };
        assert_eq!(
            [&[4, 5][..], &[4, 6], &[5, 4], &[5, 6], &[]].map(received),
            [Some(2), None, None, None, None]
        );
    }
}
