//! Sets of positions in all streams, as a node keeps them and as they travel.

use larkspur_types::position::{MAX_INTAKES, Position};
use larkspur_types::span::{Span, SpanSet};
use serde::{Deserialize, Serialize};

use crate::chunk::{CHUNK_FRAMES, ChunkName};

#[derive(Default)]
pub(crate) struct StreamSets([SpanSet; MAX_INTAKES]);

impl StreamSets {
    pub fn get(&self, stream: u8) -> &SpanSet {
        &self.0[usize::from(stream)]
    }

    pub fn get_mut(&mut self, stream: u8) -> &mut SpanSet {
        &mut self.0[usize::from(stream)]
    }

    /// By stream, and oldest first.
    pub fn spans(&self) -> impl Iterator<Item = (u8, Span)> {
        (0..).zip(&self.0).flat_map(|(stream, set)| set.spans().map(move |span| (stream, span)))
    }
}

impl FromIterator<(u8, Span)> for StreamSets {
    fn from_iter<I: IntoIterator<Item = (u8, Span)>>(spans: I) -> Self {
        let mut sets = Self::default();
        spans.into_iter().for_each(|(stream, span)| sets.get_mut(stream).insert(span));
        sets
    }
}

/// For each stream, the lengths of a gap and of a span in turn. An even number counts chunks and an odd one positions,
/// so most spans take two bytes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PackedSpans(Vec<Vec<u128>>);

impl PackedSpans {
    /// They come by stream and oldest first, and do not overlap.
    pub fn new(spans: impl IntoIterator<Item = (u8, Span)>) -> Self {
        let code = |length: u64| match length % CHUNK_FRAMES {
            0 => u128::from(length / CHUNK_FRAMES) << 1,
            _ => u128::from(length) << 1 | 1,
        };
        let (mut streams, mut end) = (Vec::new(), Position(0));
        for (stream, span) in spans {
            if streams.len() <= usize::from(stream) {
                streams.resize(usize::from(stream) + 1, Vec::new());
                end = Position(0);
            }
            debug_assert!(streams.len() == usize::from(stream) + 1 && end <= span.after, "out of order");
            streams[usize::from(stream)].extend([code(span.after.0 - end.0), code(span.len())]);
            end = span.through;
        }
        Self(streams)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// In order, without overlaps and within [`MAX_INTAKES`], whatever a peer has sent.
    pub fn spans(&self) -> impl Iterator<Item = (u8, Span)> {
        let length =
            |code: u128| ((code >> 1) as u64).saturating_mul(if code & 1 == 0 { CHUNK_FRAMES } else { 1 });
        let streams = (0..MAX_INTAKES as u8).zip(&self.0).flat_map(move |(stream, codes)| {
            codes.as_chunks().0.iter().scan(0_u64, move |end, &[gap, span]| {
                let after = end.saturating_add(length(gap));
                *end = after.saturating_add(length(span));
                Some((stream, Span { after: Position(after), through: Position(*end) }))
            })
        });
        streams.filter(|(_, span)| !span.is_empty())
    }

    /// Tells whether it holds each name, in one pass. The names must come in order.
    pub(crate) fn tester(&self) -> impl FnMut(ChunkName) -> bool {
        let mut spans = self.spans();
        let mut next = spans.next();
        move |name| {
            while next.is_some_and(|(stream, span)| (stream, span.through) < (name.stream, name.position)) {
                next = spans.next();
            }
            next.is_some_and(|(stream, span)| stream == name.stream && span.after < name.position)
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn spans_survive_packing(
            parts in prop::collection::vec((0..3u8, prop_oneof![0..9u64, Just(u64::MAX >> 8)], 0..3u64, 1..600u64), 0..20),
        ) {
            let span = |&(stream, chunk, offset, length): &(u8, u64, u64, u64)| {
                let after = chunk * CHUNK_FRAMES + offset;
                (stream, Span { after: Position(after), through: Position(after.saturating_add(length)) })
            };
            let sets = StreamSets::from_iter(parts.iter().map(span));
            let packed = PackedSpans::new(sets.spans());
            prop_assert!(packed.spans().eq(sets.spans()));
            let mut holds = packed.tester();
            for (stream, position) in (0..3).flat_map(|stream| (1..3000).map(move |it| (stream, Position(it)))) {
                prop_assert_eq!(holds(ChunkName { stream, position }), sets.get(stream).contains(Span::at(position)));
            }
        }
    }

    #[test]
    fn every_other_chunk_takes_two_bytes() {
        let at = |chunk| Position(Position::new(7, 0).0 + chunk * CHUNK_FRAMES);
        let spans = (0..500).map(|it| (0, Span { after: at(2 * it), through: at(2 * it + 1) }));
        assert!(postcard::to_allocvec(&PackedSpans::new(spans)).unwrap().len() < 1010);
    }
}
