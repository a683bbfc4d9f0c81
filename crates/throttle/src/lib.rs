//! Keeps one edge from offering one origin much more than it can serve, by nothing but that origin's replies. Requests
//! over the limit wait briefly, and those with the most readers go first. This crate has no clock or IO.
//!
//! `docs/origins.md` says what users see, and `journal/origin-capacity.md` what else was tried.

mod backlog;
mod limits;
mod pace;
mod silence;

use std::cmp::Reverse;
use std::time::Duration;

use larkspur_types::Time;

use self::limits::Limits;
pub use self::limits::Traits;
use self::pace::Pace;
pub use self::silence::LEAST_PATIENCE;
use self::silence::Silence;

/// How often to call [`Throttle::poll`] while requests wait.
pub const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A reader may wait for two requests, and is to be told within 2 s.
const LONGEST_WAIT: Duration = Duration::from_millis(600);
/// Beyond this many, those with the fewest readers are refused at the next poll.
const MOST_WAITING: usize = 1024;
/// One request in this many goes whatever the gap. So the more readers an edge has, the sooner it finds a recovery.
const MOST_HELD_BACK: usize = 250;

/// Leave to send one request now. Give it back with the outcome.
#[derive(Clone, Copy, Debug)]
pub struct Turn {
    traits: Traits,
    sent: Time,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Feedback {
    Served,
    /// A 408, 429, 502, 503 or 504, or a connection that broke. `retry_after` is zero if the origin gave none.
    Failed {
        retry_after: Duration,
    },
    TimedOut,
    /// Any other 5xx, or a refused connection. These tell of a fault and not of load.
    Broken,
}

struct Queued<R> {
    request: R,
    traits: Traits,
    deadline: Time,
}

/// `R` stands for a request that waits.
pub struct Throttle<R> {
    limits: Limits,
    silence: Silence,
    queue: Vec<Queued<R>>,
    /// Since the last turn.
    held_back: usize,
}

impl<R> Default for Throttle<R> {
    fn default() -> Self {
        Self { limits: Limits::default(), silence: Silence::default(), queue: Vec::new(), held_back: 0 }
    }
}

impl<R> Throttle<R> {
    /// `None` if the request must [wait](Self::enqueue).
    pub fn try_send(&mut self, now: Time, traits: Traits) -> Option<Turn> {
        (!self.has_waiting() && self.next_turn(now, traits) <= now).then(|| self.take_turn(now, traits))
    }

    pub fn enqueue(&mut self, now: Time, traits: Traits, request: R) {
        self.held_back += 1;
        self.queue.push(Queued { request, traits, deadline: now + LONGEST_WAIT });
    }

    pub fn has_waiting(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Returns the requests whose wait is over. One with no turn is refused.
    pub fn poll(&mut self, now: Time, readers: impl Fn(&R) -> usize) -> Vec<(R, Option<Turn>)> {
        // Among equals the newest goes first, so that those who are served at all are served quickly.
        self.queue.sort_by_cached_key(|queued| Reverse((readers(&queued.request), queued.deadline)));
        let mut decided = Vec::new();
        for queued in std::mem::take(&mut self.queue) {
            let turn = self.next_turn(now, queued.traits);
            if turn <= now {
                decided.push((queued.request, Some(self.take_turn(now, queued.traits))));
            } else if turn > queued.deadline || self.queue.len() == MOST_WAITING {
                decided.push((queued.request, None));
            } else {
                self.queue.push(queued);
            }
        }
        decided
    }

    pub fn settle(&mut self, now: Time, Turn { traits, sent }: Turn, feedback: Feedback) {
        if feedback != Feedback::TimedOut {
            self.silence.heard(now);
        }
        match feedback {
            Feedback::TimedOut if self.limits.is_outdated(sent) => {}
            Feedback::TimedOut => {
                self.limits.refused(now, traits, Duration::ZERO);
                self.silence.timed_out(sent);
            }
            Feedback::Failed { retry_after } => self.limits.refused(now, traits, retry_after),
            Feedback::Broken => self.limits.broken(now, traits),
            Feedback::Served => {
                self.limits.served(now, sent, traits);
                self.silence.served(now, now - sent);
            }
        }
    }

    /// Whether the origin has stopped answering, so that a reader who came at `since` need wait no longer. For an
    /// impatient one it is enough that one request is overdue, although that may only be for a slow page.
    pub fn is_hopeless(&self, now: Time, since: Time, is_impatient: bool) -> bool {
        self.silence.is_hopeless(now, since, is_impatient)
    }

    fn next_turn(&self, now: Time, traits: Traits) -> Time {
        if self.held_back >= MOST_HELD_BACK {
            return self.limits.latest(traits, Pace::paused_until);
        }
        self.limits.latest(traits, Pace::next_turn).max(self.silence.next_turn(now))
    }

    fn take_turn(&mut self, now: Time, traits: Traits) -> Turn {
        self.held_back = 0;
        self.limits.take_turn(now, traits);
        self.silence.sent(now, traits.page);
        Turn { traits, sent: now }
    }
}
