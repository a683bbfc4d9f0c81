use arrayvec::ArrayVec;
use larkspur_frame::trailer::Tip;
use larkspur_types::position::{PerIntake, Position};
use larkspur_types::span::{Span, SpanSet};
use serde::{Deserialize, Serialize};

const BITMAP_BYTES: usize = 24;
const RANGES: usize = 3;

/// A summary of the frames that a node holds, from which a peer can tell what to pull.
pub type Digest = PerIntake<StreamDigest>;

/// What a node holds of one stream. It may leave frames out, and never claims one that is not held.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StreamDigest {
    pub prefix: Position,
    window: Window,
    /// How far below the prefix the sender's history reaches.
    depth: u32,
    /// For an asker that has yet to start: the last frame that the sender has proven.
    pub start: Option<Tip>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Window {
    /// The newest spans, each as its distance from the one before and its length.
    Ranges(ArrayVec<(u64, u32), RANGES>),
    /// A bit for each position above the prefix.
    Bitmap(ArrayVec<u8, BITMAP_BYTES>),
}

impl StreamDigest {
    pub fn new(held: &SpanSet, history_floor: Position) -> Self {
        let prefix = held.prefix();
        let depth = u32::try_from(prefix.0.saturating_sub(history_floor.0)).unwrap_or(u32::MAX);
        Self { prefix, window: Window::new(held), depth, start: None }
    }

    /// The spans that the sender can repair, oldest first.
    pub fn offered(&self) -> Vec<Span> {
        let above = |after: u64, through: u64| Span {
            after: Position(self.prefix.0.saturating_add(after)),
            through: Position(self.prefix.0.saturating_add(through)),
        };
        // A history that spans epochs is deeper than any count.
        let floor = if self.depth == u32::MAX { 0 } else { self.prefix.0.saturating_sub(self.depth.into()) };
        let mut spans = vec![Span { after: Position(floor), through: self.prefix }];
        match &self.window {
            Window::Ranges(ranges) => {
                let mut end = 0u64;
                for &(distance, length) in ranges {
                    let start = end.saturating_add(distance);
                    end = start.saturating_add(length.into());
                    spans.push(above(start, end));
                }
            }
            Window::Bitmap(bytes) => {
                for bit in (0..bytes.len() * 8).filter(|bit| bytes[bit / 8] >> (bit % 8) & 1 == 1) {
                    let span = above(bit as u64, bit as u64 + 1);
                    match spans.last_mut() {
                        Some(last) if last.through == span.after => last.through = span.through,
                        _ => spans.push(span),
                    }
                }
            }
        }
        spans
    }
}

impl Window {
    fn new(held: &SpanSet) -> Self {
        let (prefix, above) = (held.prefix().0, held.above());
        let bitmap_bytes = (held.highest().0 - prefix).div_ceil(8);
        let ranges_are_better = above.len() <= RANGES && 2 * above.len() as u64 <= bitmap_bytes;
        if bitmap_bytes <= BITMAP_BYTES as u64 && !ranges_are_better {
            let mut bytes: ArrayVec<u8, BITMAP_BYTES> = (0..bitmap_bytes).map(|_| 0).collect();
            for bit in above.iter().flat_map(|span| span.after.0 - prefix..span.through.0 - prefix) {
                bytes[bit as usize / 8] |= 1 << (bit % 8);
            }
            return Self::Bitmap(bytes);
        }
        let mut end = prefix;
        let newest = above[above.len().saturating_sub(RANGES)..].iter().map(|span| {
            let length = u32::try_from(span.len()).unwrap_or(u32::MAX);
            let distance = span.through.0 - u64::from(length) - end;
            end = span.through.0;
            (distance, length)
        });
        Self::Ranges(newest.collect())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn held(start: u64, runs: &[(u64, u64)]) -> SpanSet {
        let mut set = SpanSet::through(Position(start));
        for (gap, length) in runs {
            let after = set.highest().0 + gap;
            set.insert(Span { after: Position(after), through: Position(after + length) });
        }
        set
    }

    proptest! {
        #[test]
        fn is_small_and_claims_only_what_is_held(
            start in 0..1u64 << 50,
            runs in prop::collection::vec((prop_oneof![1..4u64, 1..1u64 << 41], prop_oneof![1..4u64, 1..1u64 << 41]), 0..200),
        ) {
            let set = held(start, &runs);
            let digest = StreamDigest::new(&set, Position(start / 2));
            let bytes = postcard::to_stdvec(&digest).unwrap();
            prop_assert!(bytes.len() <= 56);
            let offered = postcard::from_bytes::<StreamDigest>(&bytes).unwrap().offered();
            prop_assert!(offered.iter().all(|&span| set.contains(span)));
            prop_assert_eq!(offered.last().unwrap().through, set.highest());
        }

        #[test]
        fn is_exact_within_its_window(start in 0..1000u64, runs in prop::collection::vec((1..5u64, 1..5u64), 0..24)) {
            let set = held(start, &runs);
            let offered = StreamDigest::new(&set, Position(0)).offered();
            prop_assert_eq!(offered[0], Span { after: Position(0), through: set.prefix() });
            prop_assert_eq!(&offered[1..], set.above());
        }
    }
}
