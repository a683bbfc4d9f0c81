//! When the faults let a bare majority of intakes found an era, which empties every cache.

use std::ops::Range;

use larkspur_world::{FaultKind, LinkFault, NodeFault, Rates};

use super::{Schedule, ScheduledFault};
use crate::{Micros, SECOND};

/// How long a bare majority waits for the other intakes, on the founder's clock.
const MISSING_INTAKES_WAIT_US: Micros = 20 * SECOND;
/// A break in that wait can pass unnoticed if it is shorter than this.
const UNNOTICED_US: Micros = 3 * SECOND / 2;
/// Or than this, if the intake's own pause makes up the rest: it wakes to queued reports of unknown age.
/// The same goes for a cut of one way, through which reports still come.
const UNNOTICED_ASLEEP_US: Micros = 2 * UNNOTICED_US;

/// An intake that returns may not be heard for this long.
const UNHEARD_US: Micros = SECOND / 2;

/// One intake's wait for the missing ones.
pub(super) struct Wait<'a> {
    rates: &'a Rates,
    /// Those that strike this intake.
    faults: Vec<&'a ScheduledFault>,
    one_way_cuts: Vec<&'a ScheduledFault>,
    so_far_us: Option<Range<Micros>>,
}

impl<'a> Wait<'a> {
    pub fn new(intake: usize, rates: &'a Rates, faults: &'a [ScheduledFault]) -> Self {
        let is_one_way = |it: &&ScheduledFault| {
            matches!(it.fault.kind, FaultKind::Link(LinkFault::Partition { one_way: true, .. }))
        };
        let one_way_cuts = faults.iter().filter(is_one_way).collect();
        let faults = faults.iter().filter(|fault| fault.affected.contains(&intake)).collect();
        Self { rates, faults, one_way_cuts, so_far_us: None }
    }

    /// Takes each span in which the intake has a bare majority and no more, in order. Gives the part of it in
    /// which the intake may found an era, which can reach just past its end.
    pub fn extend(&mut self, span_us: Range<Micros>, is_any_away: bool) -> Option<Range<Micros>> {
        let unbroken = self.so_far_us.take().filter(|so_far| self.may_overlook(so_far.end..span_us.start));
        let since_us = unbroken.map_or(span_us.start, |so_far| so_far.start);
        self.so_far_us = Some(since_us..span_us.end);
        let end_us = span_us.end + if is_any_away { UNHEARD_US } else { 0 };
        let mut left_us = MISSING_INTAKES_WAIT_US as f64;
        let due_us = self.rates.stretches(since_us..end_us).find_map(|(stretch, rate)| {
            let due_us = stretch.start as f64 + left_us / rate;
            left_us -= (stretch.end - stretch.start) as f64 * rate;
            (left_us <= 0.0).then_some(due_us as Micros)
        })?;
        let is_full = |it: &&&ScheduledFault| it.fills_disk() && it.overlaps(span_us.start, span_us.start);
        let has_room_us =
            self.faults.iter().filter(is_full).map(|it| it.end_us).fold(span_us.start, Micros::max);
        Some(due_us.max(has_room_us)..end_us).filter(|founding| !founding.is_empty())
    }

    /// A new process waits afresh, and a clock that stands still shows no break.
    fn may_overlook(&self, break_us: Range<Micros>) -> bool {
        let restarts = |it: &&ScheduledFault| {
            it.restarts() && !it.fills_disk() && (break_us.start..=break_us.end).contains(&it.end_us)
        };
        let pauses = self.faults.iter().filter(|it| it.action() == Some(NodeFault::Pause));
        let asleep_us: Micros = pauses
            .map(|it| self.rates.elapsed(it.start_us.max(break_us.start)..it.end_us.min(break_us.end)))
            .sum();
        let felt_us = self.rates.elapsed(break_us.clone());
        let is_one_way =
            self.one_way_cuts.iter().any(|it| it.start_us <= break_us.start && break_us.end <= it.end_us);
        !self.faults.iter().any(restarts)
            && felt_us < UNNOTICED_ASLEEP_US
            && (is_one_way || felt_us - asleep_us < UNNOTICED_US)
    }
}

impl Schedule {
    /// The spans in which an era can empty this server's cache: from when it can be founded, until its founder
    /// is back and the server has then had its time to catch up.
    pub(crate) fn era_spans(&self, server: usize) -> impl Iterator<Item = Range<Micros>> {
        self.foundings.iter().map(move |(founder, span_us)| {
            let away = self.standing[*founder].absences().find(|absence| absence.contains(&span_us.end));
            span_us.start..self.standing[server].settles_us(away.map_or(span_us.end, |absence| absence.end))
        })
    }
}
