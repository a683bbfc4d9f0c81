//! How a node's condition changes over time.

use std::ops::Range;

use crate::{Micros, SECOND};

/// The time that a server is promised for catching up after a heal.
pub(crate) const CATCH_UP_US: Micros = 30 * SECOND;

/// From the best to the worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum NodeCondition {
    /// Connected to a majority of recovered intakes, on links as good as the speed promise assumes.
    #[default]
    Fair,
    /// Connected, on worse links.
    Strained,
    /// Down, frozen, joining, or without a usable route to a majority.
    Absent,
}

/// The spans in which a condition is worse than its default, in order.
#[derive(Clone, Debug, Default)]
pub(crate) struct Timeline<T = NodeCondition>(Vec<(Range<Micros>, T)>);

impl<T: Copy + Default + Ord> Timeline<T> {
    pub(super) fn extend(&mut self, span: Range<Micros>, standing: T) {
        match self.0.last_mut() {
            Some((last, same)) if last.end == span.start && *same == standing => last.end = span.end,
            _ if standing == T::default() => {}
            _ => self.0.push((span, standing)),
        }
    }

    #[inline]
    pub fn worst(&self, from_us: Micros, to_us: Micros) -> T {
        let later = &self.0[self.0.partition_point(|(span, _)| span.end <= from_us)..];
        let overlapping = later.iter().take_while(|(span, _)| span.start <= to_us);
        overlapping.map(|&(_, standing)| standing).max().unwrap_or_default()
    }

    pub(super) fn changes_us(&self) -> impl Iterator<Item = Micros> {
        self.0.iter().flat_map(|(span, _)| [span.start, span.end])
    }
}

/// A bit for each intake.
pub(super) type IntakeSet = u32;

impl Timeline<IntakeSet> {
    /// Those that are in the set at every moment of the span.
    pub(super) fn throughout(&self, span_us: &Range<Micros>) -> IntakeSet {
        let moments_us = self.changes_us().filter(|at_us| span_us.contains(at_us)).chain([span_us.start]);
        moments_us.fold(IntakeSet::MAX, |common, at_us| common & self.worst(at_us, at_us))
    }
}

impl Timeline {
    pub fn absences(&self) -> impl Iterator<Item = &Range<Micros>> {
        self.0.iter().filter(|(_, standing)| *standing == NodeCondition::Absent).map(|(span, _)| span)
    }

    /// The spans that run from a heal to the next absence, for each heal after `after_us`.
    pub fn returns(&self, after_us: Micros) -> impl Iterator<Item = Range<Micros>> {
        let next_starts = self.absences().skip(1).map(|absence| absence.start).chain([Micros::MAX]);
        let spans = self.absences().zip(next_starts).map(|(absence, next)| absence.end..next);
        spans.filter(move |span| span.start > after_us)
    }

    /// The longest that it stayed connected without something that it missed at `missed_us` and got at `got_us`.
    pub fn time_to_catch_up(&self, missed_us: Micros, got_us: Micros) -> Micros {
        let waits = self.returns(missed_us).map(|span| span.end.min(got_us) - span.start);
        waits.fold(0, Micros::max)
    }

    /// When it has first been connected for its time to catch up, counting from `from_us`.
    pub fn settles_us(&self, from_us: Micros) -> Micros {
        self.absences().fold(from_us + CATCH_UP_US, |due_us, absence| {
            if absence.start < due_us { due_us.max(absence.end + CATCH_UP_US) } else { due_us }
        })
    }

    /// Whether it is connected throughout, and has had its time to catch up.
    pub fn is_settled(&self, from_us: Micros, to_us: Micros) -> bool {
        self.worst(from_us - CATCH_UP_US, to_us) != NodeCondition::Absent
    }
}
