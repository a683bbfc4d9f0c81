//! Tells an origin that is falling behind from one that is merely slow.
//!
//! If it is offered more than it serves, each request takes longer than one sent before it. A slow origin's do not. Nor
//! do slow pages among quick ones, whose replies are overtaken.

use std::time::Duration;

use larkspur_types::Time;

/// Samples are of requests sent at least this far apart.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(40);
/// So many samples in a row must each have taken longer than the last.
const RISES: u32 = 3;
/// A wait at the origin up to this long keeps it busy, and harms nobody.
const HARMLESS: Duration = Duration::from_millis(250);
/// How soon a backlog is to be worked off.
const DRAIN_TIME: Duration = Duration::from_secs(3);
const LEAST_SHARE: f64 = 0.5;

#[derive(Default)]
pub struct Backlog {
    /// When the latest sample's request was sent, and how long it took.
    pub sent: Time,
    pub latency: Duration,
    /// Replies since that sample, and those of them that it had overtaken.
    replies: u32,
    overtaken: u32,
    /// The latency when it began to rise. The first rise may be a step to a new level, so this comes after it.
    base: Duration,
    rises: u32,
    is_behind: bool,
}

impl Backlog {
    /// `None` unless the origin has a backlog. If that is growing, this gap between requests would drain it.
    pub fn served(&mut self, sent: Time, now: Time, is_paced: bool) -> Option<Duration> {
        let (latency, apart) = (now - sent, sent - self.sent);
        self.replies += 1;
        self.overtaken += u32::from(self.sent - sent > SAMPLE_INTERVAL.max(latency / 16));
        let since = now - (self.sent + self.latency);
        if apart < SAMPLE_INTERVAL || since < self.latency / 4 {
            return self.holds_rate(is_paced);
        }
        let (margin, spacing) = (apart / 16, since / self.replies);
        let has_risen = latency > self.latency + margin && 2 * self.overtaken < self.replies;
        let is_draining = self.is_behind && latency + margin < self.latency;
        self.rises = if has_risen { self.rises + 1 } else { 0 };
        if self.rises <= 1 {
            self.base = if is_paced && self.sent != Time::ZERO { self.base.min(latency) } else { latency };
        }
        let excess = latency.saturating_sub(self.base * 2 + HARMLESS);
        self.is_behind = !excess.is_zero() && (self.rises >= RISES || is_draining);
        (self.sent, self.latency, self.replies, self.overtaken) = (sent, latency, 0, 0);
        let share = LEAST_SHARE.max(1.0 - excess.div_duration_f64(DRAIN_TIME));
        if self.is_behind && has_risen {
            return Some(spacing.div_f64(share));
        }
        self.holds_rate(is_paced)
    }

    /// A rate that grew until all the evidence was in would far overshoot.
    fn holds_rate(&self, is_paced: bool) -> Option<Duration> {
        (self.is_behind || is_paced && self.rises + 1 >= RISES).then_some(Duration::ZERO)
    }
}
