use std::collections::BTreeMap;

use crate::position::Position;
use crate::span::{Span, SpanSet};

/// A place in the order that catch-up reads in: one stream after another.
pub(super) type Point = (u8, Position);

/// A set of positions in any of the streams.
#[derive(Clone, Default)]
pub(super) struct Ranges(BTreeMap<u8, SpanSet>);

impl Ranges {
    pub fn is_empty(&self) -> bool {
        self.iter().next().is_none()
    }

    pub fn iter(&self) -> impl Iterator<Item = (u8, Span)> {
        self.0.iter().flat_map(|(&stream, set)| set.spans().map(move |span| (stream, span)))
    }

    /// All of it, starting at `from` and wrapping round.
    pub fn carousel(&self, from: Point) -> impl Iterator<Item = (u8, Span)> {
        let points = || self.iter().map(|(stream, span)| ((stream, span.after), (stream, span.through)));
        let ahead = points().map(move |(start, end)| (start.max(from), end));
        let behind = points().map(move |(start, end)| (start, end.min(from)));
        let parts = ahead.chain(behind).filter(|(start, end)| start < end);
        parts.map(|((stream, after), (_, through))| (stream, Span { after, through }))
    }

    pub fn overlaps(&self, stream: u8, span: Span) -> bool {
        self.within(stream, span).next().is_some()
    }

    /// The parts of `span` that are in the set.
    pub fn within(&self, stream: u8, span: Span) -> impl Iterator<Item = Span> {
        self.0.get(&stream).into_iter().flat_map(move |set| set.within(span))
    }

    pub fn remove(&mut self, stream: u8, span: Span) {
        self.0.get_mut(&stream).into_iter().for_each(|set| set.remove(span));
    }

    /// Removes the parts of `spans` that are in the set, and returns them.
    pub fn take(&mut self, spans: impl Iterator<Item = (u8, Span)>) -> Self {
        let mut taken = Self::default();
        for (stream, span) in spans {
            taken.extend(self.within(stream, span).map(|part| (stream, part)));
            self.remove(stream, span);
        }
        taken
    }
}

impl Extend<(u8, Span)> for Ranges {
    fn extend<T: IntoIterator<Item = (u8, Span)>>(&mut self, spans: T) {
        spans.into_iter().for_each(|(stream, span)| self.0.entry(stream).or_default().insert(span));
    }
}

impl FromIterator<(u8, Span)> for Ranges {
    fn from_iter<T: IntoIterator<Item = (u8, Span)>>(spans: T) -> Self {
        let mut ranges = Self::default();
        ranges.extend(spans);
        ranges
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn span(stream: u8, after: u64, through: u64) -> (u8, Span) {
        (stream, Span { after: Position(after), through: Position(through) })
    }

    #[test]
    fn a_carousel_visits_everything_once() {
        let ranges: Ranges = [span(0, 0, 5), span(1, 2, 9), span(2, 0, 1)].into_iter().collect();
        let turn: Vec<_> = ranges.carousel((1, Position(4))).collect();
        assert_eq!(turn, [span(1, 4, 9), span(2, 0, 1), span(0, 0, 5), span(1, 2, 4)]);
    }

    #[test]
    fn taking_splits_a_set_and_ignores_backward_spans() {
        let mut ranges: Ranges = [span(0, 0, 9), span(1, 0, 9), span(1, 30, 20)].into_iter().collect();
        let taken = ranges.take([span(1, 3, 50), span(0, 7, 2)].into_iter());
        assert_eq!(taken.iter().collect::<Vec<_>>(), [span(1, 3, 9)]);
        assert_eq!(ranges.iter().collect::<Vec<_>>(), [span(0, 0, 9), span(1, 0, 3)]);
    }
}
