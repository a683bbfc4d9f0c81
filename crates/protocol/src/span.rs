use serde::{Deserialize, Serialize};

use crate::Position;

/// The positions above `after`, up to and including `through`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Span {
    pub after: Position,
    pub through: Position,
}

impl Span {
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

/// The positions of one stream that a node holds: a complete prefix, and spans above it.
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
        fn agrees_with_a_set_of_points(inserted in prop::collection::vec(span(), 0..30), probe in span()) {
            let mut set = SpanSet::default();
            inserted.iter().for_each(|&span| set.insert(span));
            let model: BTreeSet<u64> = inserted.into_iter().flat_map(points).collect();

            prop_assert_eq!(set.prefix().0, (1..).find(|point| !model.contains(point)).unwrap() - 1);
            prop_assert_eq!(set.highest().0, model.last().copied().unwrap_or(0));
            prop_assert_eq!(set.contains(probe), points(probe).all(|point| model.contains(&point)));
            let wide = Span { through: Position(probe.through.0 + 20), ..probe };
            let missing: Vec<u64> = points(wide).filter(|point| !model.contains(point)).collect();
            prop_assert_eq!(set.gaps(wide).flat_map(points).collect::<Vec<_>>(), missing);
        }
    }
}
