//! Finds out whether one path carries datagrams of full size, in the manner of RFC 8899.

use std::time::Duration;

use larkspur_purge::Time;
use serde::{Deserialize, Serialize};

/// How often a path in use is probed.
const RECHECK: Duration = Duration::from_secs(1);
/// A busy path has more to lose, and is probed once in so many large messages, up to four times as often.
const BUSY_MESSAGES: u32 = 100;
const BUSY_RECHECK: Duration = Duration::from_millis(250);
/// A path that has carried nothing large for so long may have changed unseen, and must prove itself again.
const TRUST_IDLE_FOR: Duration = Duration::from_millis(500);
const FIRST_ROUND_TRIP: Duration = Duration::from_millis(50);
const ECHO_MARGIN: Duration = Duration::from_millis(15);
/// After so many rounds without an echo of full size, further ones are in no hurry.
const QUICK_ROUNDS: u8 = 10;
/// Echoes of small probes, with none of a full one between, that put a path on fragments.
/// Loss of 10% each way fakes them in one check in 6,000, and 30% in one in 100, until the next round.
const ECHOES_TO_ACT: u8 = 2;
/// Enough to tell an operator, since loss of 30% fakes them less than once in a million checks.
const ECHOES_TO_REPORT: u8 = 7;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Size {
    Small,
    Full,
}

pub(super) struct Path {
    takes_full_size: bool,
    round_trip: Duration,
    last_used: Time,
    last_probed: Time,
    messages_since_probe: u32,
    /// When a full probe was last echoed. Echoes of earlier probes are old news.
    last_proven: Time,
    /// Both since then.
    rounds: u8,
    small_echoes: u8,
}

impl Path {
    pub fn new(now: Time) -> Self {
        Self {
            takes_full_size: false,
            round_trip: FIRST_ROUND_TRIP,
            last_used: now,
            last_probed: Time::ZERO,
            messages_since_probe: 0,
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

    /// Notes that a large message is leaving, and returns the probes to send with it.
    pub fn take_probes(&mut self, now: Time) -> &'static [Size] {
        self.takes_full_size &= self.idle(now) < TRUST_IDLE_FOR;
        self.last_used = now;
        self.messages_since_probe = self.messages_since_probe.saturating_add(1);
        let wait = match self.rounds {
            0 if !self.takes_full_size => Duration::ZERO,
            0 if self.messages_since_probe >= BUSY_MESSAGES => BUSY_RECHECK,
            1..QUICK_ROUNDS => (self.round_trip * 5 / 4 + ECHO_MARGIN).min(RECHECK),
            _ => RECHECK,
        };
        if now - self.last_probed < wait {
            return &[];
        }
        (self.last_probed, self.messages_since_probe) = (now, 0);
        self.rounds = self.rounds.saturating_add(1);
        // Silence may be loss, congestion or a dead peer, and fragments would only add to those. What
        // shows a small MTU is a small probe that gets through where the full ones before it did not.
        if self.rounds == 1 { &[Size::Full] } else { &[Size::Full, Size::Full, Size::Small] }
    }

    pub fn handle_echo(&mut self, now: Time, size: Size, sent: Time) {
        if sent < self.last_proven {
            return;
        }
        self.round_trip = (now - sent).min(RECHECK);
        match size {
            Size::Full => {
                (self.takes_full_size, self.last_proven) = (true, now);
                (self.rounds, self.small_echoes) = (0, 0);
            }
            Size::Small => {
                self.small_echoes = self.small_echoes.saturating_add(1);
                self.takes_full_size &= self.small_echoes < ECHOES_TO_ACT;
            }
        }
    }
}
