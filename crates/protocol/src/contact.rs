use std::net::SocketAddr;
use std::time::Duration;

use arrayvec::ArrayVec;
use larkspur_types::Time;

use crate::timing::{
    BASE_ROUND_TRIP_KEPT_FOR, Cadence, LONGEST_QUEUE, LONGEST_ROUND_TRIP_ALLOWANCE, ROUND_TRIPS_KEPT_FOR,
};

/// Even at 30% loss each way, this many failures in a row are one in a thousand.
const TRIES_BEFORE_LOST: u32 = 10;

/// A node to fetch from.
#[derive(Clone, Copy)]
pub(crate) struct Source {
    pub address: SocketAddr,
    pub round_trip: Duration,
}

/// An ask that is due.
pub(crate) struct Turn {
    pub address: SocketAddr,
    pub wants_peers: bool,
    /// It asks a standby whether that is the head, or hears the head.
    pub is_probe: bool,
}

impl Turn {
    pub fn plain(address: SocketAddr) -> Self {
        Self { address, wants_peers: false, is_probe: false }
    }
}

/// A node that this one asks again and again. Only answers show that both directions work.
pub(crate) struct Contact {
    pub address: SocketAddr,
    last_asked: Option<Time>,
    /// When the first ask since the last answer was sent.
    waiting_since: Option<Time>,
    /// Asks since the last answer.
    tries: u32,
    /// When the last of the tries that it is allowed will be overdue.
    lost_at: Time,
    samples: ArrayVec<(Time, Duration), 8>,
    round_trip: Duration,
    jitter: Duration,
    /// The least round trip of a long while, and when it was measured.
    base: (Duration, Time),
    /// When an answer last came too late for any queue to explain.
    stalled_until: Time,
}

impl Contact {
    pub fn new(address: SocketAddr) -> Self {
        Self {
            address,
            last_asked: None,
            waiting_since: None,
            tries: 0,
            lost_at: Time::NEVER,
            samples: ArrayVec::new(),
            round_trip: Duration::ZERO,
            jitter: Duration::ZERO,
            base: (Duration::MAX, Time::ZERO),
            stalled_until: Time::ZERO,
        }
    }

    /// The least of the recent round trips, since queues and busy machines only ever add.
    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// How much longer than the least the slowest recent round trip took. It shows a busy machine.
    fn jitter(&self) -> Duration {
        self.jitter
    }

    /// What the round trip is without any queue, unless the path has grown.
    pub fn base_round_trip(&self) -> Duration {
        self.base.0
    }

    pub fn source(&self) -> Source {
        let round_trip = (self.round_trip + self.jitter()).min(LONGEST_ROUND_TRIP_ALLOWANCE);
        Source { address: self.address, round_trip }
    }

    pub fn last_answered(&self) -> Option<Time> {
        self.samples.last().map(|&(at, _)| at)
    }

    fn allowance(&self) -> Duration {
        self.round_trip.min(LONGEST_ROUND_TRIP_ALLOWANCE)
    }

    pub fn is_overdue(&self, now: Time, by: Duration) -> bool {
        self.waiting_since.is_some_and(|since| now - since > self.allowance() + by)
    }

    pub fn is_lost(&self, now: Time) -> bool {
        now > self.lost_at
    }

    pub fn last_asked(&self) -> Option<Time> {
        self.last_asked
    }

    /// Whether the answer to this ask shows that an earlier one was lost. An ask from before the last answer shows nothing.
    pub fn shows_loss(&self, asked: Time) -> Option<bool> {
        self.waiting_since.filter(|&since| since <= asked).map(|since| since < asked)
    }

    /// Whether this ask was held up by something other than a queue. A node that wakes answers all its asks
    /// at once.
    pub fn was_stalled(&self, now: Time, asked: Time) -> bool {
        asked < self.stalled_until || self.is_beyond_any_queue(now - asked)
    }

    fn is_beyond_any_queue(&self, round_trip: Duration) -> bool {
        round_trip.saturating_sub(self.base_round_trip()) > LONGEST_QUEUE
    }

    pub fn ask_soon(&mut self) {
        self.last_asked = None;
    }

    /// Whether to ask now. If so, the ask counts as sent.
    pub fn take_turn(&mut self, now: Time, cadence: Cadence) -> bool {
        let retrying = self.is_overdue(now, cadence.retry / 2) && self.tries < TRIES_BEFORE_LOST;
        let wait = if retrying { cadence.retry } else { cadence.interval };
        // Ticks are not exact, and a wait that just misses one would take a whole tick longer.
        let is_turn = self.last_asked.is_none_or(|asked| now - asked + cadence.retry / 4 >= wait);
        if is_turn {
            self.last_asked = Some(now);
            self.waiting_since.get_or_insert(now);
            self.tries = self.tries.saturating_add(1);
            if self.tries == TRIES_BEFORE_LOST {
                self.lost_at = now + self.allowance() + cadence.retry;
            }
        }
        is_turn
    }

    pub fn answered(&mut self, now: Time, asked: Time) {
        self.excuse();
        if self.is_beyond_any_queue(now - asked) {
            self.stalled_until = now;
        }
        self.samples.retain(|(at, _)| now - *at < ROUND_TRIPS_KEPT_FOR);
        if self.samples.is_full() {
            self.samples.remove(0);
        }
        self.samples.push((now, now - asked));
        let round_trips = self.samples.iter().map(|&(_, sample)| sample);
        self.round_trip = round_trips.clone().min().unwrap_or_default();
        if self.round_trip <= self.base.0 || now - self.base.1 > BASE_ROUND_TRIP_KEPT_FOR {
            self.base = (self.round_trip, now);
        }
        self.jitter = round_trips.max().unwrap_or_default() - self.round_trip;
    }

    /// This node was frozen, so the silence is not the contact's fault.
    pub fn excuse(&mut self) {
        (self.waiting_since, self.tries, self.lost_at) = (None, 0, Time::NEVER);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_read_after_a_long_freeze_does_not_keep_a_dead_node_alive() {
        let cadence = Cadence { interval: Duration::from_millis(100), retry: Duration::from_millis(40) };
        let mut contact = Contact::new(([127, 0, 0, 1], 1).into());
        let woken = Time::ZERO + Duration::from_secs(16);
        contact.answered(woken, Time::ZERO);
        let mut is_lost_after = |ticks: u32| {
            let now = woken + Duration::from_millis(20) * ticks;
            contact.take_turn(now, cadence);
            contact.is_lost(now)
        };
        assert!((0..50).all(|ticks| !is_lost_after(ticks)));
        assert!((50..100).any(is_lost_after));
    }
}
