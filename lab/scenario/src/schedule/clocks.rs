//! The little that erring clocks excuse. Everything else is promised whatever any clock does.

use std::ops::Range;

use larkspur_world::{NodeFault, Rates};

use super::{NodeCondition, Schedule, ScheduledFault, Timeline};
use crate::{Micros, SECOND};

/// The most that Linux lets NTP slew a clock. A clock that errs by more is called wild.
const SLEW: f64 = 0.100_001;
/// A server that is connected for this long after a purge's arrival gets it promptly. It also has a
/// fresh reading of the intake's clock from this near to either end of an absence.
pub(crate) const PROMPT_US: Micros = SECOND;
/// A server that has started, or can be heard again, has shown an intake its clock within this time.
const FIRST_ASK_US: Micros = SECOND / 2;
/// A wall clock that is stepped forward by no more than this is no sign of a freeze.
const HARMLESS_STEP_MS: f64 = 250.0;

pub(super) fn is_wild(ppm: f64) -> bool {
    ppm.abs() > SLEW * 1e6
}

/// How much a clock at this rate gains beyond what a slew could.
fn wild_gain(rate: f64) -> f64 {
    (rate / (1.0 + SLEW) - 1.0).max(0.0)
}

/// For each node.
pub(super) fn rates(nodes: usize, faults: &[ScheduledFault]) -> Vec<Rates> {
    let mut rates = vec![Rates::default(); nodes];
    for fault in faults {
        if let Some(NodeFault::ClockRate { ppm }) = fault.action() {
            fault.victims.iter().for_each(|&node| rates[node].add(fault.start_us..fault.end_us, ppm));
        }
    }
    rates
}

impl Schedule {
    /// Whether a `clock_rate` fault strikes this node at any time.
    pub fn bends_clock(&self, node: usize) -> bool {
        !self.rates[node].is_true()
    }

    /// Whether the server's wall clock has just been stepped forward, as it is after a freeze. It must then get a
    /// new confirmation.
    pub(crate) fn may_suspect_freeze(&self, server: usize, span: Range<Micros>) -> bool {
        let forward_at_us = |fault: &ScheduledFault| match fault.action()? {
            NodeFault::ClockStep { ms } if ms > HARMLESS_STEP_MS => Some(fault.start_us),
            NodeFault::ClockStep { ms } if -ms > HARMLESS_STEP_MS => Some(fault.end_us),
            _ => None,
        };
        let faults = self.faults.iter().filter(|fault| fault.victims.contains(&server));
        faults.filter_map(forward_at_us).any(|at_us| at_us <= span.end && span.start < at_us + PROMPT_US)
    }

    /// How far the node's clock advances in a span.
    pub(crate) fn own_time_us(&self, node: usize, span: Range<Micros>) -> Micros {
        self.rates[node].elapsed(span)
    }

    /// By how much a confirmation that a server holds at this time can have outlived its true end. Only the
    /// server's own clock counts, and only as far as it was more than 10% slow.
    pub fn lease_overrun_us(&self, server: usize, at_us: Micros, bound_us: Micros) -> Micros {
        let rates = &self.rates[server];
        // A longer confirmation would break the bound on a clock that is merely slewed.
        let (mut left_us, mut overrun_us) = (bound_us as f64 * (1.0 - SLEW), 0.0);
        for (span, rate) in rates.stretches(0..at_us).collect::<Vec<_>>().into_iter().rev() {
            let within_us = ((span.end - span.start) as f64).min(left_us / rate);
            overrun_us += within_us * (1.0 - rate / (1.0 - SLEW)).max(0.0);
            left_us -= within_us * rate;
            if left_us < 1.0 {
                break;
            }
        }
        overrun_us as Micros
    }

    /// How early a wait for confirmations to run out, within this span, can have ended. That takes two
    /// clocks that are more than 10% fast at once, and the slower of the two decides. Any server may be a
    /// head, so any two may be a waiter and its witness. But the server that holds the confirmation is not
    /// one of them: once its own clock shows the wait, its confirmation has lapsed.
    pub fn haste_us(&self, mut span: Range<Micros>, holder: Option<usize>) -> Micros {
        // Its former process may have been the witness.
        let holder = holder.filter(|&node| !self.restarts_within(node, &span));
        let mut haste_us = 0.0;
        while !span.is_empty() {
            let (mut fastest, mut second, mut until_us) = (1.0_f64, 1.0_f64, span.end);
            let others = self.rates.iter().enumerate().filter(|&(node, _)| Some(node) != holder);
            for (rate, change_us) in others.map(|(_, rates)| rates.at(span.start)) {
                (fastest, second) = (fastest.max(rate), second.max(rate.min(fastest)));
                until_us = until_us.min(change_us);
            }
            haste_us += (until_us - span.start) as f64 * wild_gain(second);
            span.start = until_us;
        }
        haste_us as Micros
    }

    /// When a wait that begins at this time can be over. A network's only intake has no second clock while it hears no
    /// server, and may then have to begin again.
    pub(crate) fn witnessed_by_us(&self, from_us: Micros, wait_us: Micros) -> Micros {
        self.lone_intake.absences().fold(from_us + wait_us, |due_us, silence| {
            let breaks_wait = silence.start <= due_us && silence.end > from_us - PROMPT_US;
            if breaks_wait { due_us.max(silence.end.saturating_add(FIRST_ASK_US + wait_us)) } else { due_us }
        })
    }

    fn restarts_within(&self, node: usize, span: &Range<Micros>) -> bool {
        self.outages(node).any(|outage| outage.overlaps(span.start, span.end))
    }

    /// Whether the intake restarts within the span, or is down after every other has restarted too. Only wall clocks can
    /// then tell the age of its earlier purges.
    pub(crate) fn loses_clock(&self, intake: usize, span: &Range<Micros>) -> bool {
        self.outages(intake).any(|outage| span.contains(&outage.end_us))
            || (0..self.isolation.len()).all(|each| self.restarts_within(each, span))
    }

    /// The time around a purge's arrival in which the server may have heard nothing of that intake.
    /// There is none if the purge is prompt.
    pub(crate) fn gap(&self, server: usize, intake: usize, arrived_us: Micros) -> Option<Range<Micros>> {
        let is_troubled = |from_us, to_us| {
            [server, intake]
                .iter()
                .any(|&node| self.standing[node].worst(from_us, to_us) != NodeCondition::Fair)
        };
        let mut gap = is_troubled(arrived_us, arrived_us + PROMPT_US).then_some(arrived_us..arrived_us)?;
        while is_troubled(gap.start - PROMPT_US, gap.start) {
            gap.start -= PROMPT_US;
        }
        while is_troubled(gap.end, gap.end + PROMPT_US) {
            gap.end += PROMPT_US;
        }
        Some(gap.start - PROMPT_US..gap.end + PROMPT_US)
    }

    /// How much later, on its own clock, a server may date a late purge because the two clocks disagree.
    /// `None` for a prompt purge.
    pub(crate) fn clock_doubt_us(&self, server: usize, intake: usize, arrived_us: Micros) -> Option<Micros> {
        let gap = self.gap(server, intake, arrived_us)?;
        let error_us = |node: usize| self.rates[node].integrate(gap.clone(), |rate| (rate - 1.0).abs());
        // A relay with a wildly slow clock takes old frames for fresh ones, and says so.
        let loss = |rate: f64| (1.0 - rate / (1.0 - SLEW)).max(0.0);
        let late = arrived_us..gap.end;
        let relays = self.relays(intake, server, &late);
        let relay_us =
            relays.map(|relay| self.rates[relay].integrate(late.clone(), loss)).fold(0, Micros::max);
        Some(
            (2 * (error_us(server) + error_us(intake))).max(relay_us)
                + self.unordered_at_start_us(server, intake, arrived_us, &gap),
        )
    }

    /// How far clocks erred while they could bear on a purge's `drop_by`. `late` runs from the purge's arrival until
    /// the server applied it.
    pub fn dating_error_us(&self, server: usize, intake: usize, late: Range<Micros>) -> Micros {
        // Just after an absence, a node still goes by its reading of the intake's clock from before.
        let heard_us = |node, by_us| {
            self.gap(node, intake, by_us - PROMPT_US).map_or(by_us - PROMPT_US, |gap| gap.start)
        };
        let span = heard_us(server, late.start)..late.end;
        let error_us = |node: usize, span| self.rates[node].integrate(span, |rate| (rate - 1.0).abs());
        if ![server, intake].iter().any(|&node| self.restarts_within(node, &span)) {
            return error_us(server, span.clone()) + error_us(intake, span);
        }
        // An intake that has been away still goes by the stream's clock as it was before.
        let absences = self.standing[..self.isolation.len()].iter().flat_map(Timeline::absences);
        let since_us =
            absences.filter(|it| it.end >= span.start).map(|it| it.start).fold(span.start, Micros::min);
        let longer = heard_us(intake, since_us)..span.end;
        error_us(server, span) + self.stand_in_gain_us(&longer) + error_us(intake, longer)
    }

    /// A new process may have to take a stream's clock from any intake's estimate.
    fn stand_in_gain_us(&self, span: &Range<Micros>) -> Micros {
        let gain_us =
            |intake: usize| self.rates[intake].integrate(span.clone(), |rate| (rate - 1.0).max(0.0));
        (0..self.isolation.len()).map(gain_us).sum()
    }

    /// The nodes with erring clocks through which the intake's frames can reach the server in this span.
    fn relays(&self, intake: usize, server: usize, span: &Range<Micros>) -> impl Iterator<Item = usize> {
        (0..self.rates.len()).filter(move |&relay| {
            self.bends_clock(relay)
                && self.has_route(intake, relay, span)
                && self.has_route(relay, server, span)
        })
    }

    /// A server that starts after the purge's intake has stopped or fallen silent cannot order the purge against the
    /// copies from before its first grant. One that starts in such a silence counts that as an error for later purges.
    fn unordered_at_start_us(
        &self,
        server: usize,
        intake: usize,
        arrived_us: Micros,
        gap: &Range<Micros>,
    ) -> Micros {
        let starts_us = self.outages(server).map(|outage| outage.end_us).filter(|at_us| gap.contains(at_us));
        let unordered_us = |at_us: Micros| {
            let own = self.standing[server].absences().find(|absence| absence.contains(&at_us));
            let heard_us = own.map_or(at_us, |absence| absence.end);
            let silence = self.standing[intake].absences().find(|it| it.start <= heard_us && at_us < it.end);
            let silent_us = silence.map_or(0, |silence| at_us.saturating_sub(silence.start));
            (silence.is_some() || self.restarts_within(intake, &(arrived_us..heard_us)))
                .then_some(heard_us.saturating_sub(arrived_us).max(silent_us))
        };
        starts_us.filter_map(unordered_us).fold(0, Micros::max)
    }
}
