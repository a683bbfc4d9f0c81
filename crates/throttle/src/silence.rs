//! Tells an origin that has stopped answering from one that is slow, by how long it has been known to take.

use std::time::Duration;

use larkspur_types::Time;

use crate::Traits;
use crate::kinds::Tried;

/// No origin counts as silent sooner.
pub const LEAST_PATIENCE: Duration = Duration::from_millis(1500);
/// For an origin that has never served this edge.
const FIRST_PATIENCE: Duration = Duration::from_secs(10);
/// Fewer may just be slow, such as the images of one page.
const PAGES: usize = 64;
const LONGEST_PROBE_GAP: Duration = Duration::from_secs(8);
/// In this time a slow reply is half forgotten.
const HALF_LIFE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Silence {
    /// The first few pages asked for since the origin last said anything, and when.
    unanswered: Vec<(u64, Time)>,
    tried: Tried<PAGES>,
    has_timed_out: bool,
    /// When the last silence ended. What was sent before may be lost for good.
    ended: Time,
    /// The longest that it has lately taken to serve a request, as of that time.
    slowest: Option<(Duration, Time)>,
}

impl Silence {
    pub fn sent(&mut self, now: Time, traits: Traits) {
        self.tried.add(traits);
        let page = traits.page;
        if self.unanswered.len() < PAGES && self.unanswered.iter().all(|&(other, _)| other != page) {
            self.unanswered.push((page, now));
        }
    }

    pub fn heard(&mut self, now: Time) {
        if self.is_silent(now) {
            self.ended = now;
        }
        self.unanswered.clear();
        self.tried = Tried::default();
        self.has_timed_out = false;
    }

    pub fn timed_out(&mut self, sent: Time) {
        self.has_timed_out |= self.unanswered.first().is_some_and(|&(_, first)| first <= sent);
    }

    pub fn served(&mut self, now: Time, latency: Duration) {
        let faded = |(time, as_of): (Duration, Time)| {
            time.mul_f64((-(now - as_of).div_duration_f64(HALF_LIFE)).exp2())
        };
        self.slowest = Some((self.slowest.map_or(latency, faded).max(latency), now));
    }

    pub fn bytes(&self) -> usize {
        self.unanswered.capacity() * size_of::<(u64, Time)>() + self.tried.bytes()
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

    /// A silent origin gets only probes, and is found again in a quarter of the time that it was away. A few sections
    /// or readers whose requests hang say nothing of the others, which go at once.
    pub fn probe_gap(&self, now: Time, last_sent: Time, traits: Traits) -> Duration {
        let last =
            self.unanswered.get(PAGES - 1).filter(|_| self.is_silent(now) && self.tried.covers(traits));
        last.map_or(Duration::ZERO, |&(_, since)| LONGEST_PROBE_GAP.min((last_sent - since) / 4))
    }
}
