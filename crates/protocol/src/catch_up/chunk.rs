use std::sync::Arc;

use crate::frame::{CHUNK_FRAMES, Frame, FrameRef};
use crate::span::Span;
use crate::wire::{Bundle, append, chunk_frames};

/// A bundle of one stream's frames, without a gap. Caches pass it on as it is.
#[derive(Clone)]
pub(crate) struct Chunk {
    pub stream: u8,
    /// All that it covers. At an epoch's end that is far more than it has frames.
    pub span: Span,
    bundle: Arc<Vec<u8>>,
    header_bytes: usize,
}

impl Chunk {
    /// Covers `span`, if `frames` can. They are in order of position.
    pub fn cut<'a>(stream: u8, span: Span, frames: impl IntoIterator<Item = &'a Frame>) -> Option<Self> {
        let mut chunk = Draft::new(stream, &Bundle::Chunk);
        for frame in frames {
            let through = chunk.span.map_or(span.after, |covered| covered.through);
            if frame.span().after <= through && frame.position > through {
                chunk.add(frame.borrowed());
                if frame.position >= span.through {
                    return chunk.finish();
                }
            }
        }
        None
    }

    /// Takes a bundle whose frames start at `header_bytes`, unless they are malformed or have a gap.
    pub fn received(bundle: Vec<u8>, header_bytes: usize, intakes: usize) -> Option<Self> {
        let mut frames = chunk_frames(&bundle[header_bytes..], intakes);
        let first = frames.next()??;
        let (stream, mut span) = (first.stream, first.span());
        for (count, frame) in (2..).zip(frames) {
            let follows =
                |frame: &FrameRef| frame.span().after <= span.through && frame.position > span.through;
            span.through =
                frame.filter(|it| count <= CHUNK_FRAMES && it.stream == stream && follows(it))?.position;
        }
        Some(Self { stream, span, bundle: Arc::new(bundle), header_bytes })
    }

    pub fn frames(&self) -> impl Iterator<Item = FrameRef<'_>> {
        chunk_frames(&self.bundle[self.header_bytes..], usize::MAX).flatten()
    }

    pub fn bytes(&self) -> usize {
        self.bundle.len()
    }

    /// Its share of the memory that it has in common with its clones.
    pub fn shared_bytes(&self) -> usize {
        self.bytes() / Arc::strong_count(&self.bundle)
    }
}

impl AsRef<[u8]> for Chunk {
    fn as_ref(&self) -> &[u8] {
        &self.bundle
    }
}

/// A chunk that is being written.
pub(super) struct Draft {
    stream: u8,
    span: Option<Span>,
    bundle: Vec<u8>,
    header_bytes: usize,
}

impl Draft {
    pub fn new(stream: u8, header: &Bundle) -> Self {
        let mut bundle = Vec::new();
        append(header, &mut bundle);
        Self { stream, span: None, header_bytes: bundle.len(), bundle }
    }

    pub fn add(&mut self, frame: FrameRef<'_>) {
        append(&frame, &mut self.bundle);
        self.span.get_or_insert(frame.span()).through = frame.position;
    }

    pub fn finish(self) -> Option<Chunk> {
        let Self { stream, span, mut bundle, header_bytes } = self;
        bundle.shrink_to_fit();
        Some(Chunk { stream, span: span?, bundle: Arc::new(bundle), header_bytes })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::position::Position;

    fn frame(position: Position, skipped: u64) -> Frame {
        Frame { stream: 0, position, skipped, stamp_us: 0, payload: Vec::new().into() }
    }

    #[test]
    fn a_gap_stops_a_cut_unless_a_later_frame_covers_it() {
        let mut frames = [1, 2, 4].map(|sequence| frame(Position::new(1, sequence), 0)).to_vec();
        let cut = |frames: &[Frame], through| {
            Chunk::cut(0, Span { after: Position::new(1, 0), through }, frames)
                .map(|chunk| chunk.span.through)
        };
        assert_eq!(cut(&frames, Position::new(1, 2)), Some(Position::new(1, 2)));
        assert_eq!(cut(&frames, Position::new(1, 3)), None);
        frames.push(frame(Position::new(2, 0), Position::new(2, 0).0 - Position::new(1, 3).0));
        assert_eq!(cut(&frames, Position::new(1, 3)), Some(Position::new(2, 0)));
    }

    #[test]
    fn a_bundle_with_a_gap_is_refused() {
        let received = |sequences: &[u64]| {
            let mut draft = Draft::new(0, &Bundle::Chunk);
            sequences.iter().for_each(|&sequence| draft.add(frame(Position(sequence), 0).borrowed()));
            Chunk::received(draft.bundle, draft.header_bytes, 1).map(|chunk| chunk.span.len())
        };
        assert_eq!([&[4, 5][..], &[4, 6], &[5, 4], &[]].map(received), [Some(2), None, None, None]);
    }
}
