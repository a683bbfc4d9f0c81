//! Sends only probes to an origin that refuses everything or has stopped answering. It tells a silent origin from a
//! slow one by how long that has been known to take.

use std::time::Duration;

use larkspur_types::Time;

use crate::Traits;

/// No origin counts as silent sooner.
pub const LEAST_PATIENCE: Duration = Duration::from_millis(1500);
/// For an origin that has never served this edge.
const FIRST_PATIENCE: Duration = Duration::from_secs(10);
/// Fewer may just be slow, such as the images of one page.
const PAGES: usize = 64;
const LONGEST_PROBE_GAP: Duration = Duration::from_secs(8);
/// An origin is down after so many refusals in a row. It is then probed once in the time that the last twelve took.
const REFUSALS: usize = 20;
/// In this time a slow reply is half forgotten.
const HALF_LIFE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Silence {
    /// The first few pages asked for since the origin last said anything, and when.
    unanswered: Vec<(u64, Time)>,
    /// The first few values of each trait since the last success.
    tried: [Vec<u64>; Traits::COUNT],
    /// When the first few refusals since the last success came.
    refusals: Vec<Time>,
    has_timed_out: bool,
    /// When the last silence ended. What was sent before may be lost for good.
    ended: Time,
    /// The longest that it has lately taken to serve a request, as of that time.
    slowest: Option<(Duration, Time)>,
    last_sent: Time,
}

impl Silence {
    pub fn sent(&mut self, now: Time, traits: Traits) {
        for (place, value) in traits.all() {
            if self.is_untried((place, value), PAGES) {
                self.tried[place].push(value);
            }
        }
        let page = traits.page;
        self.last_sent = now;
        if self.unanswered.len() < PAGES && self.unanswered.iter().all(|&(other, _)| other != page) {
            self.unanswered.push((page, now));
        }
    }

    pub fn heard(&mut self, now: Time) {
        if self.is_silent(now) {
            self.ended = now;
        }
        self.unanswered.clear();
        self.has_timed_out = false;
    }

    pub fn timed_out(&mut self, sent: Time) {
        self.has_timed_out |= self.unanswered.first().is_some_and(|&(_, first)| first <= sent);
    }

    pub fn refused(&mut self, now: Time) {
        self.refusals.extend((self.refusals.len() < REFUSALS).then_some(now));
    }

    pub fn served(&mut self, now: Time, latency: Duration) {
        self.refusals.clear();
        self.tried.iter_mut().for_each(Vec::clear);
        let faded = |(time, as_of): (Duration, Time)| {
            time.mul_f64((-(now - as_of).div_duration_f64(HALF_LIFE)).exp2())
        };
        self.slowest = Some((self.slowest.map_or(latency, faded).max(latency), now));
    }

    fn patience(&self) -> Option<Duration> {
        self.slowest.map(|(time, _)| LEAST_PATIENCE.max(time * 2))
    }

    pub fn is_hopeless(&self, now: Time, since: Time, is_impatient: bool) -> bool {
        let is_overdue = |time| now - time >= self.patience().unwrap_or(LEAST_PATIENCE);
        let is_late = self.unanswered.first().is_some_and(|&(_, sent)| is_overdue(sent));
        is_overdue(since) && (self.is_silent(now) || since < self.ended || is_impatient && is_late)
    }

    fn is_silent(&self, now: Time) -> bool {
        let patience = self.patience().unwrap_or(FIRST_PATIENCE);
        self.has_timed_out || self.unanswered.get(PAGES - 1).is_some_and(|&(_, sent)| now - sent >= patience)
    }

    fn is_untried(&self, (place, value): (usize, u64), few: usize) -> bool {
        self.tried[place].len() < few && !self.tried[place].contains(&value)
    }

    /// A silent origin gets only probes, and is found again in a quarter of the time that it was away. A few sections
    /// or readers whose requests hang say nothing of the others, which go at once.
    pub fn next_turn(&self, now: Time, traits: Traits) -> Time {
        let (gap, few) = match (self.unanswered.get(PAGES - 1), self.refusals.get(REFUSALS - 1)) {
            (Some(&(_, since)), _) if self.is_silent(now) => ((self.last_sent - since) / 4, PAGES),
            (_, Some(&last)) => (last - self.refusals[REFUSALS - 13], REFUSALS),
            _ => return Time::ZERO,
        };
        let is_unlike = traits.all().into_iter().any(|key| self.is_untried(key, few));
        if is_unlike { Time::ZERO } else { self.last_sent + gap.min(LONGEST_PROBE_GAP) }
    }
}
