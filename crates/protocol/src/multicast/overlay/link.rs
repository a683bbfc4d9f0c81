//! What a feeder or an intake knows of its site's link to other cities: its capacity, its queue and its loss.
//!
//! The capacity comes from *trains*: small datagrams that a peer sends back to back, and that the narrowest link on
//! the way spaces by its sending time. A busy host reads them in bunches, and a long or lossy path does not spread
//! them, so none of those passes for a thin link. The link is taken to be as wide outwards as inwards.

use std::net::SocketAddr;
use std::time::Duration;

use arrayvec::ArrayVec;
use larkspur_types::{Time, TokenBucket};

use crate::contact::Contact;
use crate::timing::{
    LATE_AFTER, LEAST_TRAIN_SPREAD, LONGEST_QUEUE, PEER_STALE_AFTER, TICK, TRAIN_INTERVAL, TRAIN_TIME,
};

pub(super) const CAR_PADDING: [u8; 480] = [0; _];
/// With all headers.
const CAR_BYTES: f32 = 545.0;
pub(super) const MOST_CARS: u8 = 20;
const LEAST_CARS: u8 = 6;
/// The capacity is the most that so many trains have shown, since each may have met its sender's link instead.
const TRAINS_KEPT: usize = 3;

/// The share of lost answers is an average over about so many.
const ANSWERS_AVERAGED: f32 = 32.0;
/// A link is lossy from the first of these shares until it is back under the second. At 10% loss each way a fifth of
/// the answers is lost, and at 30% half.
const LOSSY_SHARES: [f32; 2] = [0.4, 0.28];

struct Train {
    from: SocketAddr,
    cars: ArrayVec<Time, { MOST_CARS as usize }>,
}

impl Train {
    /// In bytes a second. It is infinite if the cars came too close together to be timed.
    fn rate(&self) -> Option<f32> {
        let longest = self.cars.windows(2).map(|pair| pair[1] - pair[0]).max()?;
        let (mut gaps, mut spread) = (self.cars.len() - 1, self.cars[self.cars.len() - 1] - self.cars[0]);
        // A stall has split the train.
        if gaps > 1 && longest > spread * 2 / gaps as u32 {
            (gaps, spread) = (gaps - 1, spread - longest);
        }
        if spread >= LEAST_TRAIN_SPREAD {
            return Some(gaps as f32 * CAR_BYTES / spread.as_secs_f32());
        }
        // A full queue lets only a few cars in, and those show nothing.
        (self.cars.len() >= LEAST_CARS.into()).then_some(f32::INFINITY)
    }
}

pub(super) struct Link {
    /// Who was asked for a train lately, and when. The latest is last.
    senders: Vec<(SocketAddr, Time)>,
    arriving: Vec<Train>,
    /// Of the last trains, the newest first.
    rates: [f32; TRAINS_KEPT],
    /// It follows the rates only in large steps, since parents are told of each.
    bytes_per_s: f32,
    pub has_changed: bool,
    /// Answers are late, and yet a train has found the link ample. So it is their paths that have grown.
    pub have_paths_grown: bool,
    /// What the purges take, once each and in full frames.
    pub purge_bytes_per_s: f32,
    next_train: Time,
    /// How many trains to ask for ahead of their time.
    trains_wanted: usize,
    /// Of those. It keeps a busy host, whose answers are often late, from asking for many.
    train_budget: TokenBucket,
    /// How much longer the last few answers took than their paths ever have.
    queueings: [Duration; 4],
    lost_share: f32,
    pub is_lossy: bool,
}

impl Link {
    pub fn new(now: Time) -> Self {
        Self {
            senders: Vec::new(),
            arriving: Vec::new(),
            rates: [f32::INFINITY; _],
            bytes_per_s: f32::INFINITY,
            has_changed: false,
            have_paths_grown: false,
            purge_bytes_per_s: 0.0,
            next_train: now,
            trains_wanted: 0,
            train_budget: TokenBucket::new(1, 4 * TRAIN_INTERVAL),
            queueings: Default::default(),
            lost_share: 0.0,
            is_lossy: false,
        }
    }

    /// Takes another city's answer to an ask that was sent at `asked`, before the contact does.
    pub fn hear_answer(&mut self, now: Time, contact: &Contact, asked: Time) {
        if !contact.has_answered() {
            return;
        }
        self.queueings.rotate_right(1);
        self.queueings[0] = (now - asked).saturating_sub(contact.shortest_round_trip());
        // The end of a split is no heavy loss.
        if let Some(was_lost) = contact.shows_loss(asked).filter(|_| !contact.is_lost(now)) {
            self.lost_share += (f32::from(was_lost) - self.lost_share) / ANSWERS_AVERAGED;
            self.is_lossy = self.lost_share > LOSSY_SHARES[usize::from(self.is_lossy)];
        }
        // A queue that is new, or that overflows, may mean that the link has shrunk.
        let overflows = self.standing_queue() > LATE_AFTER && contact.shows_loss(asked) != Some(false);
        if overflows || now - asked > contact.round_trip() + LATE_AFTER {
            self.confirm(now);
        }
    }

    /// The push has filled a link that seemed ample. What gets through stands for its capacity until trains show that.
    pub fn hear_overflow(&mut self, now: Time, bytes_per_s: f32) {
        if self.bytes_per_s.is_infinite() {
            (self.rates, self.bytes_per_s) = ([bytes_per_s; _], bytes_per_s);
            (self.has_changed, self.next_train) = (true, now + LONGEST_QUEUE);
        }
    }

    /// Wants as many trains as it would take to find an ample link thin.
    fn confirm(&mut self, now: Time) {
        let thin = self.rates.iter().take_while(|rate| rate.is_finite()).count();
        let under_way = self.senders.iter().filter(|&&(_, asked)| now - asked < LONGEST_QUEUE / 2).count();
        self.trains_wanted = (TRAINS_KEPT - thin).saturating_sub(under_way.saturating_sub(thin));
    }

    pub fn hear_car(&mut self, now: Time, from: SocketAddr, is_last: bool) {
        if !self.has_asked(from) {
            return;
        }
        let index = self.arriving.iter().position(|train| train.from == from).unwrap_or_else(|| {
            self.arriving.push(Train { from, cars: ArrayVec::new() });
            self.arriving.len() - 1
        });
        if self.arriving[index].cars.try_push(now).is_err() || is_last {
            self.judge(now, index);
        }
    }

    fn judge(&mut self, now: Time, train: usize) {
        // A link that is too full to let a train through carries little more than the purges that get through it.
        let carried = (self.standing_queue() > LATE_AFTER).then_some(self.purge_bytes_per_s.max(CAR_BYTES));
        let Some(rate) = self.arriving.swap_remove(train).rate().or(carried) else { return };
        self.rates.rotate_right(1);
        self.rates[0] = rate;
        let most = self.rates.into_iter().fold(0.0, f32::max);
        if most != self.bytes_per_s && !(0.8..1.25).contains(&(most / self.bytes_per_s)) {
            (self.bytes_per_s, self.has_changed, self.next_train) = (most, true, now + TRAIN_INTERVAL / 5);
        }
        self.trains_wanted = 0;
        if rate.is_finite() {
            self.confirm(now);
        } else if self.queueings[0] > LATE_AFTER {
            (self.have_paths_grown, self.queueings) = (true, Default::default());
        }
    }

    /// Judges the trains whose last car was lost, and returns whether to ask for another.
    pub fn wants_train(&mut self, now: Time) -> bool {
        while let Some(index) = self.arriving.iter().position(|it| it.cars.last() < Some(&(now - TICK))) {
            self.judge(now, index);
        }
        self.senders.retain(|&(_, asked)| now - asked < PEER_STALE_AFTER);
        self.next_train <= now || self.trains_wanted > 0 && self.train_budget.is_ready(now)
    }

    pub fn has_asked(&self, sender: SocketAddr) -> bool {
        self.senders.iter().any(|&(address, _)| address == sender)
    }

    /// Returns how many cars to ask for.
    pub fn expect_train(&mut self, now: Time, sender: SocketAddr) -> u8 {
        (self.next_train, self.trains_wanted) = (now + TRAIN_INTERVAL, self.trains_wanted.saturating_sub(1));
        self.train_budget.spend(now, 1);
        self.senders.push((sender, now));
        ((self.bytes_per_s * TRAIN_TIME.as_secs_f32() / CAR_BYTES) as u8).clamp(LEAST_CARS, MOST_CARS)
    }

    /// `None` if the link is *ample*: too wide to measure, which is from about 200 Mbit/s.
    pub fn bytes_per_s(&self) -> Option<u32> {
        self.bytes_per_s.is_finite().then_some(self.bytes_per_s as u32)
    }

    /// It may be a path that has grown. Answers that lay in a frozen process add only so much.
    pub fn standing_queue(&self) -> Duration {
        self.queueings.into_iter().fold(4 * LONGEST_QUEUE, Duration::min)
    }

    /// Each way, if both lose alike.
    pub fn loss_percent(&self) -> f32 {
        100.0 * (1.0 - (1.0 - self.lost_share).sqrt())
    }
}
