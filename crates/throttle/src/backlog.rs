//! Keeps an origin's queue short, once that has grown so long that new requests would fail.
//!
//! Being slow is not enough. The origin must fall ever further behind, with no later request overtaking.

use std::time::Duration;

use larkspur_types::Time;

use crate::{Feedback, LEAST_PATIENCE};

/// The rate of replies is measured over rounds of at least this time and this many.
const ROUND: (Duration, u32) = (Duration::from_secs(1), 64);
const LIMIT_LIFE: Duration = Duration::from_secs(300);
const PROBE_GAP: Duration = Duration::from_secs(1);
/// Replies are quick for a shorter time whenever every edge has paused at once.
const CALM: Duration = Duration::from_secs(5);
/// An origin that takes longer than this with no queue cannot give half of its rate under the limit.
const SLOW: Duration = LEAST_PATIENCE.saturating_mul(2);

#[derive(Default)]
pub struct BacklogLimit {
    in_flight: u32,
    /// When the newest request with a reply was sent.
    reached: Time,
    /// When a reply last showed a queue.
    last_slow: Time,
    /// When this round began, and `reached` as it was then.
    began: (Time, Time),
    replies: u32,
    /// The least that replies have taken in a round in which they kept up. So much is no sign of a queue.
    least_latency: Option<Duration>,
    was_full: bool,
    /// Whether the last round spoke for beginning or ending the limit. It takes two, since one may span a pause.
    wanted_change: bool,
    /// The replies a second that the origin gave while swamped, and when. It is left [`LEAST_PATIENCE`] of such work.
    limit: Option<(f64, Time)>,
}

impl BacklogLimit {
    pub fn has_room(&self, now: Time, last_sent: Time) -> bool {
        let is_full = |(rate, _)| f64::from(self.in_flight) >= LEAST_PATIENCE.as_secs_f64() * rate;
        // A quick reply shows that the queue is gone, whatever is still in flight.
        !self.limit.is_some_and(is_full) || self.is_quick(now) || now - last_sent >= PROBE_GAP
    }

    fn is_quick(&self, now: Time) -> bool {
        let usual = self.least_latency.filter(|&latency| latency <= SLOW).unwrap_or_default();
        now - self.reached <= PROBE_GAP.max(usual + usual / 4)
    }

    pub fn is_empty(&self) -> bool {
        self.in_flight == 0
    }

    pub fn sent(&mut self) {
        self.in_flight += 1;
    }

    pub fn settle(&mut self, now: Time, sent: Time, feedback: Feedback, timeout: Duration) {
        self.in_flight -= 1;
        match feedback {
            Feedback::Unsent => return self.was_full = true,
            Feedback::TimedOut => return,
            _ => (self.reached, self.replies) = (self.reached.max(sent), self.replies + 1),
        }
        if !self.is_quick(now) {
            self.last_slow = now;
        }
        let time = now - self.began.0;
        if time < ROUND.0 || self.replies < ROUND.1 {
            return;
        }
        let rate = f64::from(self.replies) / time.as_secs_f64();
        let speed = (self.reached - self.began.1).div_duration_f64(time);
        if self.limit.is_none() && self.began.0 > Time::ZERO && (0.9..1.1).contains(&speed) {
            self.least_latency = Some((now - self.reached).min(self.least_latency.unwrap_or(Duration::MAX)));
        }
        // A rise in demand inflates the first forecast of a new request's wait, and a burst that is over the second.
        let wait = (f64::from(self.in_flight) / rate).min((now - self.reached).as_secs_f64() / speed);
        let wants_change = match self.limit {
            // A full edge refuses readers anyway, so a long queue gains them nothing.
            None => speed < 0.75 && wait > timeout.as_secs_f64() / if self.was_full { 4.0 } else { 1.0 },
            Some((known, since)) => {
                // A pause halves the rate too, but leaves the wait short. So do other edges' requests, but then the wait
                // grows, shrinks or is near the timeout.
                let is_just_slow = rate < known / 2.0
                    && (0.75..1.25).contains(&speed)
                    && (SLOW..timeout / 2).contains(&(now - self.reached));
                let has_recovered = rate > known * 2.0 && now - self.last_slow > CALM;
                now - since > LIMIT_LIFE || self.began.1 > since && (is_just_slow || has_recovered)
            }
        };
        if wants_change && self.wanted_change {
            self.limit = self.limit.xor(Some((rate, now)));
        }
        self.wanted_change = wants_change && !self.wanted_change;
        (self.began, self.replies, self.was_full) = ((now, self.reached), 0, false);
    }
}
