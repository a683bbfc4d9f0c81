//! Sends only probes to an origin that refuses everything. A quiet edge has too few requests of one kind for any pace
//! to learn that.

use std::time::Duration;

use larkspur_types::Time;

use crate::Traits;
use crate::kinds::Tried;

/// No shorter run of refusals is an outage.
const LEAST_RUN: u8 = 20;
/// A probe is sent in the time that so many refusals took.
const REQUESTS_PER_PROBE: u8 = 12;
/// Quicker refusals may come from a limit for each second, and are enough for the paces.
const SHORTEST_PROBE_GAP: Duration = Duration::from_secs(1);
const LONGEST_PROBE_GAP: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Outage {
    run: u8,
    /// It is long for an origin that often has such runs between successes.
    needed_run: u8,
    refused: Tried<{ LEAST_RUN as usize }>,
    /// When the last few refusals of the needed run began and ended.
    timed: (Time, Time),
}

impl Outage {
    pub fn served(&mut self) {
        let needed_run = self.needed_run.saturating_sub(1).max(self.run.saturating_mul(4));
        *self = Self { needed_run, ..Self::default() };
    }

    pub fn refused(&mut self, now: Time, traits: Traits) {
        match self.missing() {
            1 => self.timed.1 = now,
            missing if missing > REQUESTS_PER_PROBE => self.timed.0 = now,
            _ => {}
        }
        self.run = self.run.saturating_add(1);
        self.refused.add(traits);
    }

    /// It is zero until the run is long enough, and for a request unlike those that were refused.
    pub fn probe_gap(&self, traits: Traits) -> Duration {
        let gap = LONGEST_PROBE_GAP.min(self.timed.1 - self.timed.0);
        let is_held = self.missing() == 0 && gap > SHORTEST_PROBE_GAP && self.refused.covers(traits);
        if is_held { gap } else { Duration::ZERO }
    }

    pub fn bytes(&self) -> usize {
        self.refused.bytes()
    }

    fn missing(&self) -> u8 {
        self.needed_run.max(LEAST_RUN).saturating_sub(self.run)
    }
}
