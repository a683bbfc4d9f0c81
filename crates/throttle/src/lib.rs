//! Keeps one edge from offering one origin much more than it can serve, by nothing but that origin's replies. Requests
//! over the limit wait briefly, and those with the most readers go first. This crate has no clock or IO.
//!
//! `docs/publishers/origins.md` says what users see, this crate's README has the thresholds, and
//! `journal/origin-kinds.md` says what else was tried.

mod backlog;
mod feedback;
mod kinds;
mod outage;
mod pace;
mod silence;

use std::cmp::Reverse;
use std::time::Duration;

use larkspur_types::Time;

use self::backlog::BacklogLimit;
pub use self::feedback::Feedback;
use self::kinds::Kinds;
pub use self::kinds::Traits;
use self::outage::Outage;
pub use self::silence::LEAST_PATIENCE;
use self::silence::Silence;

/// How often to call [`Throttle::poll`] while requests wait.
pub const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A reader may wait for two requests, and is to be told within 2 s.
const LONGEST_WAIT: Duration = Duration::from_millis(600);
/// Beyond this many, those with the fewest readers are refused at the next poll.
const MOST_WAITING: usize = 1024;

/// Leave to send one request now. Give it back with the outcome.
#[derive(Clone, Copy, Debug)]
pub struct Turn {
    traits: Traits,
    sent: Time,
}

struct Queued<R> {
    request: R,
    traits: Traits,
    deadline: Time,
}

/// `R` stands for a request that waits.
pub struct Throttle<R> {
    kinds: Kinds,
    silence: Silence,
    outage: Outage,
    backlog: BacklogLimit,
    last_sent: Time,
    queue: Vec<Queued<R>>,
    timeout: Duration,
}

impl<R> Default for Throttle<R> {
    fn default() -> Self {
        Self::new(Duration::MAX)
    }
}

impl<R> Throttle<R> {
    /// `timeout` is how long the edge waits for a reply.
    pub fn new(timeout: Duration) -> Self {
        let (kinds, silence, outage, backlog, last_sent, queue) = Default::default();
        Self { kinds, silence, outage, backlog, last_sent, queue, timeout }
    }

    /// `None` if the request must [wait](Self::enqueue).
    pub fn try_send(&mut self, now: Time, traits: Traits) -> Option<Turn> {
        (!self.has_waiting() && self.next_turn(now, traits) <= now).then(|| self.take_turn(now, traits))
    }

    pub fn enqueue(&mut self, now: Time, traits: Traits, request: R) {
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
        self.backlog.settle(now, sent, feedback, self.timeout);
        if !matches!(feedback, Feedback::TimedOut | Feedback::Unsent) {
            self.silence.heard(now);
        }
        match feedback {
            Feedback::TimedOut => {
                self.kinds.refused(now, sent, traits, Duration::ZERO);
                self.silence.timed_out(sent);
            }
            Feedback::Failed { retry_after } => {
                self.kinds.refused(now, sent, traits, retry_after);
                self.outage.refused(now, traits);
            }
            Feedback::Unsent => {}
            Feedback::Broken => self.kinds.broken(now, traits),
            Feedback::Served => {
                self.kinds.served(now, sent, traits);
                self.outage.served();
                self.silence.served(now, now - sent);
            }
        }
    }

    /// Whether the origin has stopped answering, so that a reader who came at `since` need wait no longer. For an
    /// impatient one it is enough that one request is overdue, although that may only be for a slow page.
    pub fn is_hopeless(&self, now: Time, since: Time, is_impatient: bool) -> bool {
        self.silence.is_hopeless(now, since, is_impatient)
    }

    /// Whether no request waits or is in flight, and the origin has served for a while since it last failed one.
    pub fn is_at_rest(&self) -> bool {
        !self.has_waiting() && self.backlog.is_empty() && self.kinds.has_recovered()
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        let queue = self.queue.capacity() * size_of::<Queued<R>>();
        size_of::<Self>() + queue + self.kinds.bytes() + self.silence.bytes() + self.outage.bytes()
    }

    fn next_turn(&self, now: Time, traits: Traits) -> Time {
        let gap = self.silence.probe_gap(now, self.last_sent, traits).max(self.outage.probe_gap(traits));
        let room = if self.backlog.has_room(now, self.last_sent) { now } else { now + POLL_INTERVAL };
        self.kinds.next_turn(now, traits).max(self.last_sent + gap).max(room)
    }

    fn take_turn(&mut self, now: Time, traits: Traits) -> Turn {
        self.kinds.take_turn(now, traits);
        self.silence.sent(now, traits);
        self.backlog.sent();
        self.last_sent = now;
        Turn { traits, sent: now }
    }
}
