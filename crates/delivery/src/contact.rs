//! The failure detector of the push: a node is lost when it has left many asks in a row unanswered.
//!
//! It counts asks and not time, so a node that was stalled itself blames nobody for the silence. Nor does one that is
//! behind with its reading, since an ask counts only when the answer to the one before could have been read.

use std::net::SocketAddr;
use std::time::Duration;

use arrayvec::ArrayVec;
use larkspur_base::timing::{
    BEAT, Cadence, LONGEST_QUEUE, LONGEST_ROUND_TRIP_ALLOWANCE, ROUND_TRIPS_KEPT_FOR,
};
use larkspur_push::PullSource;
use larkspur_types::Time;
use larkspur_wire::Pulse;

/// At 10% loss each way, this many failures in a row are one in ten million.
const TRIES_BEFORE_LOST: u32 = 10;
/// At 30% they are one in a thousand, and a city asks thousands of times a minute. So under heavy loss a contact gets
/// more tries, until chance fails them all only this often, but no more than the most.
const FALSE_VERDICTS: f32 = 1e-6;
const MOST_TRIES: u32 = 30;
/// The share of lost answers is an average over about so many.
const ANSWERS_AVERAGED: f32 = 32.0;
/// Any one round trip may include a stall, so the least of this many is taken, however old they are.
const SAMPLES_KEPT: usize = 3;

/// The share of asks that get no answer from nodes that are alive.
#[derive(Clone, Copy, Default)]
pub(crate) struct LostShare(pub f32);

impl LostShare {
    /// Takes an answer to an ask that was sent at `asked`, before the contact does. Both together `waited` so long in sockets.
    pub fn hear_answer(&mut self, now: Time, contact: &Contact, asked: Time, waited: Duration) {
        // An ask from before the last answer shows nothing. The end of a split is no heavy loss, and nor is what a full
        // socket drops.
        let is_telling = contact.has_answered() && !contact.is_lost(now) && waited < LONGEST_QUEUE;
        if let Some(first_asked) = contact.waiting_since.filter(|&since| since <= asked && is_telling) {
            self.0 += (f32::from(first_asked < asked) - self.0) / ANSWERS_AVERAGED;
        }
    }

    fn tries_before_lost(self) -> u32 {
        (FALSE_VERDICTS.log(self.0) as u32).clamp(TRIES_BEFORE_LOST, MOST_TRIES)
    }
}

/// A node that this one asks again and again. Only answers show that both directions work.
pub(crate) struct Contact {
    pub address: SocketAddr,
    /// What the asker loses to all its contacts of this kind, if it measures that.
    pub usual_loss: LostShare,
    last_asked: Option<Time>,
    /// When the first ask since the last answer was sent.
    waiting_since: Option<Time>,
    /// Asks since the last sign of life.
    tries: u32,
    last_try: Time,
    /// When the last of the tries that it is allowed will be overdue.
    lost_at: Time,
    /// When each recent answer was read, its round trip, and how long it took in all. The oldest is first.
    samples: ArrayVec<(Time, Duration, Duration), 8>,
    round_trip: Duration,
    /// How long an answer takes, with its waits at both ends.
    allowance: Duration,
    pulse: Option<Pulse>,
}

impl Contact {
    pub fn new(address: SocketAddr) -> Self {
        Self {
            address,
            usual_loss: LostShare::default(),
            last_asked: None,
            waiting_since: None,
            tries: 0,
            last_try: Time::ZERO,
            lost_at: Time::NEVER,
            samples: ArrayVec::new(),
            round_trip: Duration::ZERO,
            allowance: Duration::ZERO,
            pulse: None,
        }
    }

    /// The least of the recent round trips, since queues only ever add. Waits in either end's socket are left out.
    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// Whether the newest answer bears the round trip out. If not, the path may have grown since the others.
    pub fn is_current(&self) -> bool {
        self.samples.last().is_some_and(|&(_, newest, _)| newest <= self.round_trip + BEAT)
    }

    /// Whether the round trip rests on enough answers, and the newest of them agrees within a quarter.
    pub fn is_measured(&self) -> bool {
        self.samples.len() >= SAMPLES_KEPT
            && self.samples[self.samples.len() - 1].1 <= self.round_trip * 5 / 4
    }

    pub fn source(&self) -> PullSource {
        PullSource { address: self.address, round_trip: self.allowance }
    }

    pub fn has_answered(&self) -> bool {
        !self.samples.is_empty()
    }

    pub fn is_overdue(&self, now: Time, by: Duration) -> bool {
        self.waiting_since.is_some_and(|since| now - since > self.allowance + by)
    }

    /// It has used up a third of its tries. That decides nothing, but is time to look round.
    pub fn is_doubtful(&self) -> bool {
        self.tries > TRIES_BEFORE_LOST / 3
    }

    pub fn is_lost(&self, now: Time) -> bool {
        now > self.lost_at
    }

    pub fn has_been_lost_for(&self, now: Time, time: Duration) -> bool {
        now - self.lost_at > time
    }

    pub fn last_asked(&self) -> Option<Time> {
        self.last_asked
    }

    pub fn ask_soon(&mut self) {
        self.last_asked = None;
    }

    /// Whether to ask now. If so, the ask counts as sent. `queue` is how long datagrams wait for this node.
    pub fn take_turn(&mut self, now: Time, cadence: Cadence, queue: Duration) -> bool {
        let is_try = now - self.last_try >= queue;
        let has_tries = self.lost_at == Time::NEVER;
        let retrying = is_try && self.is_overdue(now, cadence.retry / 2 + queue) && has_tries;
        let wait = if retrying { cadence.retry } else { cadence.interval };
        // Ticks are not exact, and a wait that just misses one would take a whole tick longer.
        let is_turn = self.last_asked.is_none_or(|asked| now - asked + cadence.retry / 4 >= wait);
        if is_turn {
            self.last_asked = Some(now);
            self.waiting_since.get_or_insert(now);
        }
        if is_turn && is_try {
            (self.tries, self.last_try) = (self.tries.saturating_add(1), now);
            if has_tries && self.tries >= self.usual_loss.tries_before_lost() {
                self.lost_at = now + self.allowance + cadence.retry + queue;
            }
        }
        is_turn
    }

    /// A node whose clock has stopped still answers, but does nothing that needs a timer. That is no sign of life.
    /// The ask and the answer `waited` so long in sockets.
    pub fn answered(&mut self, now: Time, asked: Time, waited: Duration, pulse: Pulse) {
        if self.pulse.replace(pulse) == Some(pulse) {
            return;
        }
        // After a cut the path is another.
        if self.is_lost(now) {
            self.samples.clear();
        }
        self.waiting_since = None;
        self.is_alive();
        let recent = self.samples.iter().filter(|(at, ..)| now - *at < ROUND_TRIPS_KEPT_FOR).count();
        let kept = recent.clamp(SAMPLES_KEPT - 1, self.samples.capacity() - 1);
        self.samples.drain(..self.samples.len().saturating_sub(kept));
        self.samples.push((now, (now - asked).saturating_sub(waited), now - asked));
        self.round_trip = self.samples.iter().map(|&(_, sample, _)| sample).min().unwrap_or_default();
        self.allowance = self.samples.iter().map(|it| it.2).fold(LONGEST_ROUND_TRIP_ALLOWANCE, Duration::min);
    }

    /// Something other than an answer has shown that it runs.
    pub fn is_alive(&mut self) {
        (self.tries, self.lost_at) = (0, Time::NEVER);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CADENCE: Cadence =
        Cadence { interval: Duration::from_millis(100), retry: Duration::from_millis(40) };

    const NONE: Duration = Duration::ZERO;

    fn at(ms: u64) -> Time {
        Time::ZERO + Duration::from_millis(ms)
    }

    fn contact() -> Contact {
        Contact::new(([127, 0, 0, 1], 1).into())
    }

    #[test]
    fn an_answer_read_after_a_long_freeze_does_not_keep_a_dead_node_alive() {
        let mut contact = contact();
        contact.answered(at(16_000), Time::ZERO, NONE, Pulse::at(Time::ZERO));
        let mut is_lost_after = |ticks: u64| {
            let now = at(16_000 + 20 * ticks);
            contact.take_turn(now, CADENCE, NONE);
            contact.is_lost(now)
        };
        assert!((0..50).all(|ticks| !is_lost_after(ticks)));
        assert!((50..100).any(is_lost_after));
    }

    #[test]
    fn a_freeze_of_the_asker_counts_as_one_try() {
        let mut contact = contact();
        assert!(contact.take_turn(at(0), CADENCE, NONE) && contact.take_turn(at(60_000), CADENCE, NONE));
        assert!(!contact.is_doubtful() && !contact.is_lost(at(60_001)));
    }

    #[test]
    fn only_heavy_loss_earns_a_silent_node_more_tries() {
        let lost_after_ms = |lost_share| {
            let mut contact = Contact { usual_loss: LostShare(lost_share), ..contact() };
            (0..2000).step_by(20).find(|&ms| {
                contact.take_turn(at(ms), CADENCE, NONE);
                contact.is_lost(at(ms))
            })
        };
        assert_eq!([0.0, 0.19, 0.51, 0.99].map(lost_after_ms), [420, 420, 820, 1220].map(Some));
    }

    #[test]
    fn a_round_trip_grows_only_when_three_answers_in_a_row_are_slow() {
        let mut contact = contact();
        let round_trips = [(0, 50), (20_000, 200), (40_000, 180), (60_000, 190)].map(|(asked, took)| {
            contact.answered(at(asked + took), at(asked), NONE, Pulse::at(at(asked)));
            contact.round_trip().as_millis()
        });
        assert_eq!(round_trips, [50, 50, 50, 180]);
    }
}
