//! When the faults let an intake go on with a bare majority, and so have every copy dropped.

use std::ops::Range;

use larkspur_world::Rates;

use super::Schedule;
use crate::{Micros, SECOND};

/// How long a starting intake waits for the others, on its own clock.
const MISSING_INTAKES_WAIT_US: Micros = 3 * SECOND;
/// An intake that returns may not be heard for this long.
const UNHEARD_US: Micros = SECOND;

/// Whether a peer passes for dead when this delay begins, since nothing comes from it throughout the wait.
pub(super) fn silences(delay_ms: f64) -> bool {
    delay_ms * 1000.0 > MISSING_INTAKES_WAIT_US as f64
}

/// Takes a span in which an intake that started at `started_us` has a bare majority and no more. Gives the span in which
/// it may sweep, if it has then been running for long enough.
pub(super) fn sweep_within(
    span_us: Range<Micros>,
    started_us: Micros,
    rates: &Rates,
) -> Option<Range<Micros>> {
    let end_us = span_us.end + UNHEARD_US;
    (rates.elapsed(started_us..end_us) >= MISSING_INTAKES_WAIT_US).then_some(span_us.start..end_us)
}

impl Schedule {
    /// The spans in which a sweep can reach this server: from when it can be sealed, until its intake is back and the
    /// server has then had its time to catch up.
    pub(crate) fn sweep_spans(&self, server: usize) -> impl Iterator<Item = Range<Micros>> {
        self.sweeps.iter().map(move |(intake, span_us)| {
            let away = self.standing[*intake].absences().find(|absence| absence.contains(&span_us.end));
            span_us.start..self.standing[server].settles_us(away.map_or(span_us.end, |absence| absence.end))
        })
    }
}
