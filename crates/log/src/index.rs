//! Where a segment's frames lie.
//!
//! There is no entry for each frame. One extent covers neighbouring frames of a chunk, with whatever
//! lies between them, and a reader filters. Extents are short, so reading a slow stream does not mean
//! reading all of the fast one around it.

use std::ops::Range;

use larkspur_protocol::{CHUNK_FRAMES, FrameRef, MAX_INTAKES, Position, Read, Span, SpanSet};
use serde::{Deserialize, Serialize};

const MAX_EXTENT_BYTES: u32 = 16 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Extent {
    pub start: u32,
    pub end: u32,
}

impl From<Range<u64>> for Extent {
    fn from(place: Range<u64>) -> Self {
        Self { start: place.start as u32, end: place.end as u32 }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct StreamIndex {
    /// By chunk, then by offset.
    chunks: Vec<(u64, Extent)>,
    /// Frames that open an epoch, which reach over any number of chunks.
    openings: Vec<(Span, Extent)>,
    highest: Position,
    /// For the summary. Only the newest segment keeps it in memory, so it does not count against the cap.
    #[serde(serialize_with = "write_spans", deserialize_with = "read_spans")]
    held: SpanSet,
}

#[derive(Default, Serialize, Deserialize)]
pub struct LogIndex([StreamIndex; MAX_INTAKES]);

fn write_spans<S: serde::Serializer>(held: &SpanSet, serializer: S) -> Result<S::Ok, S::Error> {
    Vec::from_iter(held.spans()).serialize(serializer)
}

fn read_spans<'a, D: serde::Deserializer<'a>>(deserializer: D) -> Result<SpanSet, D::Error> {
    let mut held = SpanSet::default();
    Vec::deserialize(deserializer)?.into_iter().for_each(|span| held.insert(span));
    Ok(held)
}

fn chunk_of(position: Position) -> u64 {
    position.previous().0 / CHUNK_FRAMES
}

impl LogIndex {
    /// Frames must be added in the order in which they lie.
    pub fn add(&mut self, frame: &FrameRef<'_>, place: Extent) {
        let stream = &mut self.0[usize::from(frame.stream)];
        stream.highest = stream.highest.max(frame.position);
        stream.held.insert(frame.span());
        if frame.skipped > 0 {
            return stream.openings.push((frame.span(), place));
        }
        let chunk = chunk_of(frame.position);
        let after = match stream.chunks.last() {
            Some(&(last, _)) if last > chunk => stream.chunks.partition_point(|&(other, _)| other <= chunk),
            _ => stream.chunks.len(),
        };
        match stream.chunks[..after].last_mut() {
            Some((last, extent)) if *last == chunk && place.end - extent.start <= MAX_EXTENT_BYTES => {
                extent.end = place.end;
            }
            _ => stream.chunks.insert(after, (chunk, place)),
        }
    }

    /// Disjoint extents, in order, that hold every frame which `read` asks for.
    pub fn find(&self, read: Read) -> Vec<Extent> {
        let Some(stream) = self.0.get(usize::from(read.stream)) else { return Vec::new() };
        if read.span.is_empty() || stream.highest <= read.span.after {
            return Vec::new();
        }
        // Every later segment is asked too, and a day has hundreds. A search of each would miss the processor's cache.
        let is_before = |&(chunk, _): &(u64, Extent)| chunk < chunk_of(read.span.after.next());
        let first = if stream.chunks.first().is_some_and(is_before) {
            stream.chunks.partition_point(is_before)
        } else {
            0
        };
        let plain =
            stream.chunks[first..].iter().take_while(|(chunk, _)| *chunk <= chunk_of(read.span.through));
        let openings = stream.openings.iter().filter(|(span, _)| span.intersection(read.span).is_some());
        let mut extents: Vec<Extent> =
            plain.map(|entry| entry.1).chain(openings.map(|entry| entry.1)).collect();
        extents.sort_unstable();
        extents.dedup_by(|next, kept| {
            let overlaps = next.start < kept.end;
            if overlaps {
                kept.end = kept.end.max(next.end);
            }
            overlaps
        });
        extents
    }

    /// Adds the chunks in which the stream's frames lie.
    pub fn list_chunks(&self, stream: usize, chunks: &mut SpanSet) {
        let stream = &self.0[stream];
        let openings = stream.openings.iter().map(|(span, _)| chunk_of(span.through));
        for chunk in stream.chunks.iter().map(|&(chunk, _)| chunk).chain(openings) {
            let after = chunk.saturating_mul(CHUNK_FRAMES);
            chunks.insert(Span {
                after: Position(after),
                through: Position(after.saturating_add(CHUNK_FRAMES)),
            });
        }
    }

    pub fn held(&self, stream: usize) -> &SpanSet {
        &self.0[stream].held
    }

    pub fn forget_held(&mut self) {
        self.0.iter_mut().for_each(|stream| stream.held = SpanSet::default());
    }

    pub fn highest(&self, stream: usize) -> Position {
        self.0[stream].highest
    }

    /// Whether it has frames that a discarded one follows, so that the stream cannot be read on from them.
    pub fn precedes(&self, stream: usize, discarded: Position) -> bool {
        let StreamIndex { chunks, highest, .. } = &self.0[stream];
        (Position(1)..discarded).contains(highest)
            || chunks.first().is_some_and(|it| it.0 < chunk_of(discarded))
    }

    pub fn memory_bytes(&self) -> u64 {
        let bytes =
            |stream: &StreamIndex| size_of_val(&stream.chunks[..]) + size_of_val(&stream.openings[..]);
        self.0.iter().map(bytes).sum::<usize>() as u64
    }

    pub fn shrink_to_fit(&mut self) {
        for stream in &mut self.0 {
            stream.chunks.shrink_to_fit();
            stream.openings.shrink_to_fit();
        }
    }
}
