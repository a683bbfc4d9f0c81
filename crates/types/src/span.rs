//! Ranges of positions, and sets of them.

use serde::{Deserialize, Serialize};

use crate::position::Position;

/// The positions above `after`, up to and including `through`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Span {
    pub after: Position,
    pub through: Position,
}

impl Span {
    pub fn at(position: Position) -> Self {
        Self { after: position.previous(), through: position }
    }

    pub fn len(self) -> u64 {
        self.through.0.saturating_sub(self.after.0)
    }

    pub fn is_empty(self) -> bool {
        self.through <= self.after
    }

    pub fn intersection(self, other: Self) -> Option<Self> {
        let common = Self { after: self.after.max(other.after), through: self.through.min(other.through) };
        (!common.is_empty()).then_some(common)
    }
}

/// A set of one stream's positions, such as those that a node holds: a complete prefix, and spans above it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct SpanSet {
    prefix: Position,
    /// In order, and touching neither each other nor the prefix.
    above: Vec<Span>,
}

impl SpanSet {
    pub fn through(prefix: Position) -> Self {
        Self { prefix, above: Vec::new() }
    }

    /// Everything up to here is held.
    pub fn prefix(&self) -> Position {
        self.prefix
    }

    pub fn above(&self) -> &[Span] {
        &self.above
    }

    pub fn highest(&self) -> Position {
        self.above.last().map_or(self.prefix, |span| span.through)
    }

    pub fn contains(&self, span: Span) -> bool {
        span.through <= self.prefix
            || self
                .above
                .get(self.above.partition_point(|held| held.through < span.through))
                .is_some_and(|held| held.after <= span.after)
    }

    pub fn insert(&mut self, mut span: Span) {
        if span.is_empty() {
            return;
        }
        let first = self.above.partition_point(|held| held.through < span.after);
        let end = self.above.partition_point(|held| held.after <= span.through);
        if first < end {
            span.after = span.after.min(self.above[first].after);
            span.through = span.through.max(self.above[end - 1].through);
            self.above.drain(first..end);
        }
        if span.after <= self.prefix {
            self.prefix = self.prefix.max(span.through);
        } else {
            self.above.insert(first, span);
        }
        debug_assert!(
            self.above.first().is_none_or(|lowest| lowest.after > self.prefix),
            "a span touches the prefix"
        );
    }

    pub fn remove(&mut self, span: Span) {
        if span.is_empty() {
            return;
        }
        if span.after < self.prefix {
            self.above.insert(0, Span { after: span.after, through: self.prefix });
            self.prefix = span.after;
        }
        let overlapping = self.overlapping(span);
        let Some((lowest, highest)) =
            self.above[overlapping.clone()].first().zip(self.above[..overlapping.end].last())
        else {
            return;
        };
        let left = [Span { through: span.after, ..*lowest }, Span { after: span.through, ..*highest }];
        self.above.splice(overlapping, left.into_iter().filter(|part| !part.is_empty()));
    }

    /// Which of `above` share a position with `span`.
    fn overlapping(&self, span: Span) -> std::ops::Range<usize> {
        let first = self.above.partition_point(|held| held.through <= span.after);
        first..self.above.partition_point(|held| held.after < span.through).max(first)
    }

    /// The parts of `span` that are held, oldest first.
    pub fn within(&self, span: Span) -> impl DoubleEndedIterator<Item = Span> {
        let prefix = Span { after: Position(0), through: self.prefix };
        let held = [prefix].into_iter().chain(self.above[self.overlapping(span)].iter().copied());
        held.filter_map(move |held| held.intersection(span))
    }

    /// All that is held, oldest first.
    pub fn spans(&self) -> impl DoubleEndedIterator<Item = Span> {
        self.within(Span { after: Position(0), through: Position(u64::MAX) })
    }

    /// The parts of `within` that are not held, oldest first.
    pub fn gaps(&self, within: Span) -> impl DoubleEndedIterator<Item = Span> {
        let first = self.above.partition_point(|held| held.after <= within.after);
        let last = self.above.partition_point(|held| held.through < within.through);
        (first..=last).filter_map(move |index| {
            let after = index.checked_sub(1).map_or(self.prefix, |below| self.above[below].through);
            let through = self.above.get(index).map_or(within.through, |held| held.after);
            Span { after, through }.intersection(within)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn span() -> impl Strategy<Value = Span> {
        (0..60u64, 1..6u64)
            .prop_map(|(after, len)| Span { after: Position(after), through: Position(after + len) })
    }

    fn points(span: Span) -> impl Iterator<Item = u64> {
        span.after.0 + 1..=span.through.0
    }

    proptest! {
        #[test]
        fn agrees_with_a_set_of_points(
            steps in prop::collection::vec((span(), prop::bool::weighted(0.75)), 0..60),
            probe in span(),
        ) {
            let (mut set, mut model) = (SpanSet::default(), BTreeSet::new());
            for (span, is_inserted) in steps {
                if is_inserted {
                    set.insert(span);
                    model.extend(points(span));
                } else {
                    set.remove(span);
                    model.retain(|&point| points(span).all(|removed| removed != point));
                }
            }

            prop_assert_eq!(set.prefix().0, (1..).find(|point| !model.contains(point)).unwrap() - 1);
            prop_assert_eq!(set.highest().0, model.last().copied().unwrap_or(0));
            prop_assert_eq!(set.contains(probe), points(probe).all(|point| model.contains(&point)));
            let wide = Span { through: Position(probe.through.0 + 20), ..probe };
            let (held, missing): (Vec<u64>, Vec<u64>) = points(wide).partition(|point| model.contains(point));
            prop_assert_eq!(set.within(wide).flat_map(points).collect::<Vec<_>>(), held);
            prop_assert!(set.spans().flat_map(points).eq(model.iter().copied()));
            prop_assert_eq!(set.gaps(wide).flat_map(points).collect::<Vec<_>>(), missing);
        }
    }
}
