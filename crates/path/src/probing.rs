//! Finds out whether one path carries datagrams of full size, in the manner of RFC 8899.
//!
//! A path in use is checked with one full probe now and then. If no echo comes, rounds of several full probes and a
//! small one follow. Silence may be loss, a full queue or a dead peer, and fragments would only add to those. So
//! the only sign of a small MTU is a small probe that gets through where the full ones before it did not.

use std::time::Duration;

use larkspur_types::Time;
use serde::{Deserialize, Serialize};

/// How often a path in use is checked.
pub(super) const RECHECK: Duration = Duration::from_millis(500);
/// A busy path has more to lose, and is also checked once in so many large messages.
const BUSY_MESSAGES: u32 = 128;
/// Fragments always get through, and for fewer messages than this they cost less than probes would.
const MESSAGES_WORTH_A_PROBE: u32 = 16;
/// The least wait for an echo. It allows for a queue that has built up since the last.
const LEAST_TIMEOUT: Duration = Duration::from_millis(100);
/// An echo that takes this much longer than the quickest has waited in a queue.
const QUEUEING: Duration = Duration::from_millis(10);
/// One echo of a small probe puts a path on fragments. Loss of 10% each way fakes that in one check in 5,000,
/// and 30% in one in 60, until the next round. It fakes this many in a row less than once in a million checks.
const ECHOES_TO_REPORT: u8 = 5;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Size {
    Small,
    Full,
}

pub(super) struct Path {
    takes_full_size: bool,
    round_trip: Duration,
    least_round_trip: Duration,
    last_used: Time,
    last_probed: Time,
    messages_since_probe: u32,
    /// When a full probe was last echoed. Echoes of earlier probes are old news.
    last_proven: Time,
    /// Both since then.
    small_echoes: u8,
    rounds: u32,
}

impl Path {
    pub fn new(now: Time) -> Self {
        Self {
            takes_full_size: false,
            round_trip: Duration::ZERO,
            least_round_trip: Duration::MAX,
            last_used: now,
            last_probed: Time::ZERO,
            messages_since_probe: MESSAGES_WORTH_A_PROBE,
            last_proven: now,
            rounds: 0,
            small_echoes: 0,
        }
    }

    pub fn takes_full_size(&self) -> bool {
        self.takes_full_size
    }

    pub fn has_small_mtu(&self) -> bool {
        self.small_echoes >= ECHOES_TO_REPORT
    }

    pub fn idle(&self, now: Time) -> Duration {
        now - self.last_used
    }

    /// Notes that a large message is leaving, and returns the probes to send with it. A path that has been idle for
    /// `trusted_for` must prove itself again.
    pub fn take_probes(&mut self, now: Time, trusted_for: Duration) -> &'static [Size] {
        self.takes_full_size &= self.idle(now) < trusted_for;
        self.last_used = now;
        self.messages_since_probe = self.messages_since_probe.saturating_add(1);
        let is_busy = self.messages_since_probe >= BUSY_MESSAGES;
        let echo_due = self.round_trip * 5 / 4;
        let timeout = echo_due.max(LEAST_TIMEOUT);
        let wait = match self.rounds {
            0 if !self.takes_full_size || is_busy => Duration::ZERO,
            0 => RECHECK,
            // The waits double, so a path that stays small or silent costs a round a second.
            rounds => timeout.saturating_mul(2_u32.saturating_pow(rounds - 1)).min(2 * RECHECK),
        };
        let is_worthwhile = self.takes_full_size || self.messages_since_probe >= MESSAGES_WORTH_A_PROBE;
        if now - self.last_probed < wait || !is_worthwhile {
            return &[];
        }
        // With so many messages in flight, to wait for a lone probe would lose more than a whole round costs.
        let is_urgent = is_busy && now - self.last_probed < echo_due;
        (self.last_probed, self.messages_since_probe) = (now, 0);
        self.rounds = self.rounds.saturating_add(1);
        match self.rounds {
            1 if !is_urgent => &[Size::Full],
            _ => &[Size::Full, Size::Full, Size::Full, Size::Full, Size::Small],
        }
    }

    pub fn handle_echo(&mut self, now: Time, size: Size, sent: Time) {
        if sent < self.last_proven {
            return;
        }
        self.round_trip = now - sent;
        self.least_round_trip = self.least_round_trip.min(self.round_trip);
        if size == Size::Full {
            (self.takes_full_size, self.last_proven) = (true, now);
            (self.rounds, self.small_echoes) = (0, 0);
            return;
        }
        self.small_echoes = self.small_echoes.saturating_add(1);
        // A full queue loses so much that a small probe often gets through alone, and fragments would add to it.
        let has_queued = self.round_trip > self.least_round_trip + QUEUEING;
        self.takes_full_size &= has_queued && !self.has_small_mtu();
        // It may be a fluke, so the next round does not wait.
        if !self.has_small_mtu() {
            self.last_probed = Time::ZERO;
        }
    }
}
