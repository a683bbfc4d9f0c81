use std::time::Duration;

use larkspur_purge::Time;

/// Queueing beyond this shrinks the window.
const TARGET_DELAY: Duration = Duration::from_millis(12);
const MIN_PIECES: usize = 8;
const INITIAL_PIECES: usize = 128;
const MAX_PIECES: usize = 4096;

/// How many pieces may be on order. It follows delay and ignores loss, which here says nothing of congestion.
pub(super) struct Window {
    pieces: usize,
    least_round_trip: Duration,
    round_trip: Duration,
    last_shrunk: Option<Time>,
}

impl Window {
    pub fn new(round_trip: Duration) -> Self {
        Self {
            pieces: (INITIAL_PIECES * (1 + round_trip.as_millis() as usize / 20)).min(MAX_PIECES / 4),
            least_round_trip: Duration::MAX,
            round_trip,
            last_shrunk: None,
        }
    }

    pub fn pieces(&self) -> usize {
        self.pieces
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// A request for `pieces` began to be answered after `round_trip`, with `on_order` pieces outstanding.
    pub fn measure(&mut self, now: Time, round_trip: Duration, pieces: usize, on_order: usize) {
        self.least_round_trip = self.least_round_trip.min(round_trip);
        self.round_trip = (self.round_trip * 3 + round_trip) / 4;
        if round_trip > self.least_round_trip + TARGET_DELAY {
            if self.last_shrunk.is_none_or(|shrunk| now - shrunk > self.round_trip) {
                self.pieces = (self.pieces * 7 / 8).max(MIN_PIECES);
                self.last_shrunk = Some(now);
            }
        } else if 2 * on_order >= self.pieces {
            let growth = if self.last_shrunk.is_some() { pieces.div_ceil(4) } else { pieces };
            self.pieces = (self.pieces + growth).min(MAX_PIECES);
        }
    }

    /// Nothing at all has come for a while.
    pub fn back_off(&mut self) {
        self.pieces = (self.pieces / 2).max(MIN_PIECES);
        self.round_trip = (self.round_trip * 3 / 2).min(Duration::from_secs(2));
    }
}
