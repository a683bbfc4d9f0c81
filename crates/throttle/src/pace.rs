//! The controller: the least time between two requests, which each refusal lengthens and each success shortens.
//!
//! It limits a rate and not the requests in flight, since one edge of thousands may deserve a small fraction of one.

use std::collections::VecDeque;
use std::time::Duration;

use larkspur_types::Time;

/// No origin is left unasked for longer, whatever its `Retry-After`. 4,000 edges then cause 160 refusals a second.
const LONGEST_GAP: Duration = Duration::from_secs(25);
const LONGEST_PROBE_GAP: Duration = Duration::from_secs(8);
/// Pacing begins at the rate of the latest replies, within these bounds.
const FIRST_GAPS: (Duration, Duration) = (Duration::from_micros(10), Duration::from_millis(500));
/// However long the gap, an edge that is served goes on until it is refused. So it recovers within one gap.
const GAP_AFTER_SUCCESS: Duration = Duration::from_millis(100);
/// With no success in between, the gap grows by these factors at most: when pacing begins, and later.
const FIRST_GROWTH: u32 = 4;
const LATER_GROWTH: u32 = 16;
/// Each refusal adds this much to a debt, and each success takes one off. Three in a row reach the limit.
const REFUSAL_DEBT: u32 = 4;
const DEBT_LIMIT: u32 = 10;
/// While all succeeds, the rate grows by a factor of e in this time, or in two of the origin's latencies.
const GROWTH_TIME: Duration = Duration::from_secs(1);
/// The most by which one success changes the gap's logarithm.
const LARGEST_STEP: f64 = 0.35;
/// Turns that went unused for this long can still be taken.
const BURST: Duration = Duration::from_millis(20);
/// Pacing ends when there are this many turns for each request.
const SPARE_TURNS: u32 = 8;
/// Fewer successes a second are too few to tell a rate by.
const LEAST_KNOWN_RATE: f64 = 8.0;
/// Refusals take the rate no lower than this share of that.
const LEAST_SHARE: f64 = 0.8;
const REPLIES_KEPT: usize = 16;

#[derive(Default)]
pub struct Pace {
    /// Zero while there is no limit. Never above [`LONGEST_GAP`].
    gap: Duration,
    last_turn: Time,
    /// From `Retry-After`.
    paused_until: Time,
    /// Pacing begins when it reaches [`DEBT_LIMIT`].
    debt: u32,
    /// When the latest came, the newest last.
    replies: VecDeque<Time>,
    /// Successes, each of which fades by a factor of e a second. So it is their rate too.
    served: f64,
    /// The most that the gap may be, as of the last success or the start of pacing.
    ceiling: (Duration, Time),
}

impl Pace {
    pub fn is_limiting(&self) -> bool {
        !self.gap.is_zero()
    }

    pub fn is_in_trouble(&self) -> bool {
        self.debt > 0 || self.is_limiting()
    }

    /// One that limits is worth more than the many that have seen a single refusal.
    pub fn useful_until(&self) -> Time {
        self.last_reply() + LONGEST_GAP * u32::from(self.is_limiting())
    }

    pub fn last_reply(&self) -> Time {
        self.replies.back().copied().unwrap_or_default()
    }

    pub fn paused_until(&self) -> Time {
        self.paused_until
    }

    pub fn next_turn(&self) -> Time {
        (self.last_turn + self.gap).max(self.paused_until)
    }

    pub fn take_turn(&mut self, now: Time) {
        debug_assert!(self.paused_until <= now && self.gap <= LONGEST_GAP);
        self.last_turn = self.next_turn().clamp(now - BURST, now);
    }

    pub fn served(&mut self, now: Time, latency: Duration) {
        let spacing = self.note_reply(now);
        self.debt = self.debt.saturating_sub(1);
        // What the gap has gained only because the origin was down is forgotten at once.
        let gap = self.gap.min(self.ceiling.0).mul_f64((-step(spacing, latency)).exp());
        self.note_success(now, if gap < spacing / SPARE_TURNS { Duration::ZERO } else { gap });
        self.last_turn = self.last_turn.min(now + GAP_AFTER_SUCCESS - self.gap);
    }

    /// For a reply that is no refusal, and yet no reason to send more.
    pub fn slow_to(&mut self, now: Time, least_gap: Duration) {
        self.note_reply(now);
        if !self.is_limiting() {
            self.last_turn = now;
        }
        self.note_success(now, least_gap.clamp(self.gap, LONGEST_GAP));
    }

    pub fn refused(&mut self, now: Time, latency: Duration, retry_after: Duration) {
        let spacing = self.note_reply(now);
        self.debt = DEBT_LIMIT.min(self.debt + REFUSAL_DEBT);
        if self.debt == DEBT_LIMIT && !self.is_limiting() {
            self.gap = spacing.clamp(FIRST_GAPS.0, FIRST_GAPS.1);
            self.ceiling = (self.gap * FIRST_GROWTH, now);
        }
        if self.debt == DEBT_LIMIT {
            self.paused_until = now + retry_after.min(LONGEST_GAP);
        }
        let ceiling = LONGEST_GAP.min(self.ceiling.0 + probe_gap(now - self.ceiling.1));
        let gap = self.gap.mul_f64((self.refusal_weight() * step(spacing, latency)).exp()).min(ceiling);
        // Refusals may come in runs, as from a limit for each second. To send less than is served would lose replies.
        if self.served < LEAST_KNOWN_RATE || gap.as_secs_f64() * self.served * LEAST_SHARE < 1.0 {
            self.gap = gap;
        }
    }

    /// How many successes a refusal undoes. The gap settles where the origin gives that many for each refusal. It is
    /// more for an edge that sends more, which evens out their shares.
    fn refusal_weight(&self) -> f64 {
        3.75 - 0.2 * self.gap.as_secs_f64().ln().clamp(-6.0, 0.0)
    }

    fn note_success(&mut self, now: Time, gap: Duration) {
        self.served += 1.0;
        (self.gap, self.ceiling) = (gap, (gap * LATER_GROWTH, now));
    }

    /// Returns the mean time between the latest replies.
    fn note_reply(&mut self, now: Time) -> Duration {
        let spacing = self.replies.front().map(|&oldest| (now - oldest) / self.replies.len() as u32);
        self.served *= (-(now - self.last_reply()).as_secs_f64()).exp();
        if self.replies.len() == REPLIES_KEPT {
            self.replies.pop_front();
        }
        self.replies.push_back(now);
        spacing.unwrap_or_default()
    }
}

/// An origin that serves nothing is down. It is found again in a quarter of the time that it was away.
pub fn probe_gap(down_for: Duration) -> Duration {
    LONGEST_PROBE_GAP.min(down_for / 4)
}

/// A busy edge takes many small steps, and one that seldom asks takes a few large ones.
fn step(spacing: Duration, latency: Duration) -> f64 {
    // One reply is weak evidence, and larger steps would let chance starve some edges.
    let largest = LARGEST_STEP * spacing.as_secs_f64().min(1.0).sqrt();
    spacing.div_duration_f64(GROWTH_TIME.max(latency * 2)).min(largest)
}
