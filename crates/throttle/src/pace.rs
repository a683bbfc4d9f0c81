//! The controller for one kind of request: the least time between two, which refusals lengthen and successes shorten.
//!
//! Pacing is also a test. If the slowest pace has about the same share of successes as no pacing had, load is not why
//! the others fail. Pacing then ends, and that share is taken as usual.

use std::collections::VecDeque;
use std::time::Duration;

use larkspur_types::Time;

/// At a slower pace, replies would be too few to show whether pacing helps.
const LONGEST_GAP: Duration = Duration::from_millis(500);
const SHORTEST_GAP: Duration = Duration::from_micros(10);
/// Pacing begins when successes have fallen [`DEBT_LIMIT`] short of this share of the usual.
const TOLERATED_SHARE: f64 = 2.0 / 3.0;
const DEBT_LIMIT: f64 = 10.0;
/// Pacing has helped if so many replies near the longest gap have a share of successes that is this much higher.
const TEST_REPLIES: u32 = 24;
const TEST_GAIN: f64 = 0.25;
/// Refusals keep pacing up for so long. Then it ends, and only new debt brings it back.
const LONGEST_PACING: Duration = Duration::from_secs(120);
const REPLIES_KEPT: usize = 16;
/// A test's result holds for this long.
const TEST_LIFE: Duration = Duration::from_secs(900);
/// While all succeeds, the rate grows by a factor of e in this time, or in two of the origin's latencies.
const GROWTH_TIME: Duration = Duration::from_millis(1200);
/// The most by which one success changes the gap's logarithm.
const LARGEST_STEP: f64 = 0.35;
/// Turns that went unused for this long can still be taken.
const BURST: Duration = Duration::from_millis(20);
/// Pacing ends when there are this many turns for each request.
const SPARE_TURNS: u32 = 8;
/// Fewer successes a second are too few to tell a rate by.
const LEAST_KNOWN_RATE: f64 = 8.0;
/// Refusals take the rate no lower than this share of that.
const LEAST_SHARE: f64 = 0.75;
/// Below this rate nothing was served for many seconds. The origin was down, so its first success ends pacing.
const DOWN_RATE: f64 = 1e-4;

#[derive(Clone, Copy, Default)]
struct ReplyTally {
    replies: u32,
    successes: u32,
}

impl ReplyTally {
    fn with(self, is_served: bool) -> Self {
        Self {
            replies: self.replies.saturating_add(1),
            successes: self.successes.saturating_add(is_served.into()),
        }
    }

    fn share(self) -> f64 {
        f64::from(self.successes) / f64::from(self.replies.max(1))
    }
}

#[derive(Default)]
pub struct Pace {
    /// Zero while there is no limit. Never above [`LONGEST_GAP`].
    gap: Duration,
    last_turn: Time,
    debt: f64,
    paced_since: Time,
    /// When the latest came, the newest last.
    replies: VecDeque<Time>,
    /// Successes, each of which fades by a factor of e a second. So it is their rate too.
    served: f64,
    /// The replies that ran up the debt before pacing began.
    unpaced: ReplyTally,
    /// Those near the longest gap. They begin with a success, so that an outage is not taken as usual.
    test: Option<ReplyTally>,
    /// The share of successes that a test found, and until when that is believed.
    usual: (f64, Time),
    /// That of the latest success.
    latency: Duration,
    /// That of the latest refusal. An origin that refuses at once soon shows too high a rate, however slowly it serves.
    refusal_latency: Duration,
}

impl Pace {
    pub const HEAP_BYTES: usize = REPLIES_KEPT * size_of::<Time>();

    pub fn next_turn(&self) -> Time {
        self.last_turn + self.gap
    }

    pub fn take_turn(&mut self, now: Time) {
        debug_assert!(self.gap <= LONGEST_GAP);
        self.last_turn = self.next_turn().clamp(now - BURST, now);
    }

    /// A success never lengthens the gap, however late it is.
    pub fn served(&mut self, now: Time, sent: Time) {
        let was_down = self.gap == LONGEST_GAP && self.served < DOWN_RATE;
        let spacing = self.note_reply(now, true);
        self.latency = now - sent;
        let gap = self.gap.mul_f64((-self.step(spacing)).exp());
        self.gap = if was_down || gap < spacing / SPARE_TURNS { Duration::ZERO } else { gap };
    }

    pub fn refused(&mut self, now: Time, sent: Time) {
        self.refusal_latency = now - sent;
        let spacing = self.note_reply(now, false);
        // After a burst of refusals, the first gap may be far too short to limit anything.
        if self.debt >= DEBT_LIMIT && self.gap <= spacing / SPARE_TURNS {
            self.gap = spacing.clamp(SHORTEST_GAP, LONGEST_GAP);
        }
        let gap = self.gap.mul_f64((self.refusal_weight() * self.step(spacing)).exp());
        // Refusals may come in runs, as from a limit for each second. To send less than is served would lose replies.
        if self.served < LEAST_KNOWN_RATE || gap.as_secs_f64() * self.served * LEAST_SHARE < 1.0 {
            self.gap = gap.min(LONGEST_GAP);
        }
        if now - self.paced_since > LONGEST_PACING || self.is_in_vain(now) {
            (self.gap, self.debt) = (Duration::ZERO, 0.0);
        }
    }

    /// Ends the test if it has shown no gain. A kind that is hardly ever served stays paced, which loses nothing.
    fn is_in_vain(&mut self, now: Time) -> bool {
        let needed = self.unpaced.share() + TEST_GAIN;
        let has_failed = |test: &mut ReplyTally| test.replies >= TEST_REPLIES && test.share() < needed;
        let Some(test) = self.test.take_if(has_failed) else { return false };
        let is_in_vain = test.successes > 1;
        if is_in_vain {
            self.usual = (test.share().midpoint(self.unpaced.share()), now + TEST_LIFE);
        }
        is_in_vain
    }

    fn usual_share(&self, now: Time) -> f64 {
        if now < self.usual.1 { self.usual.0 } else { 1.0 }
    }

    /// How many successes a refusal undoes. The gap settles where the origin gives that many for each refusal. It is
    /// more for an edge that sends more, which evens out their shares.
    fn refusal_weight(&self) -> f64 {
        let goal = 0.77 - 0.01 * self.gap.as_secs_f64().ln().max(-6.0);
        goal / (1.0 - goal)
    }

    /// A busy edge takes many small steps, and one that seldom asks takes a few large ones.
    fn step(&self, spacing: Duration) -> f64 {
        // One reply is weak evidence, and larger steps would let chance starve some edges.
        let largest = LARGEST_STEP * spacing.as_secs_f64().min(1.0).sqrt();
        spacing.div_duration_f64(GROWTH_TIME.max(self.latency.min(self.refusal_latency) * 2)).min(largest)
    }

    /// Returns the mean time between the latest replies.
    fn note_reply(&mut self, now: Time, is_served: bool) -> Duration {
        let spacing = self.replies.front().map(|&oldest| (now - oldest) / self.replies.len() as u32);
        let since_last = self.replies.back().map_or(Duration::ZERO, |&last| now - last);
        self.served = self.served * (-since_last.as_secs_f64()).exp() + f64::from(is_served);
        self.debt += TOLERATED_SHARE * self.usual_share(now) - f64::from(is_served);
        self.debt = self.debt.clamp(0.0, DEBT_LIMIT);
        let test = self.test.or((is_served && self.gap == LONGEST_GAP).then(ReplyTally::default));
        // One that has shown a gain goes on counting. To begin anew would give it ever more chances to err.
        let goes_on = |test: &ReplyTally| test.replies >= TEST_REPLIES || self.gap > LONGEST_GAP / 8;
        self.test = test.filter(goes_on).map(|test| test.with(is_served));
        if self.gap.is_zero() {
            self.unpaced = if self.debt > 0.0 { self.unpaced.with(is_served) } else { ReplyTally::default() };
            (self.paced_since, self.test) = (now, None);
        }
        if self.replies.len() == REPLIES_KEPT {
            self.replies.pop_front();
        }
        self.replies.push_back(now);
        spacing.unwrap_or_default()
    }
}
