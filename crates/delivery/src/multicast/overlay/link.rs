//! What a feeder or an intake knows of its site's link to other cities: its capacity, its queue and its loss.
//!
//! The capacity comes from [trains](super::train). The link is taken to be as wide outwards as inwards.

use std::net::SocketAddr;
use std::time::Duration;

use arrayvec::ArrayVec;
use larkspur_base::timing::{
    BEAT, LATE_AFTER, LEAST_TRAIN_SPREAD, LONGEST_QUEUE, PEER_STALE_AFTER, TICK, TRAIN_INTERVAL, TRAIN_TIME,
};
use larkspur_types::{Time, TokenBucket};

use super::train::{CAR_BYTES, LEAST_CARS, MOST_CARS, PacketTrain};
use crate::contact::{Contact, LostShare};

/// A link is thin once so many trains in a row say so, since each may have met its sender's link instead. The fastest
/// counts, unless it is far faster than the others. Jitter may have scattered that one.
const TRAINS_KEPT: usize = 3;

/// A link is lossy from the first of these shares until it is back under the second. At 10% loss each way a fifth of
/// the answers is lost, and at 30% half.
const LOSSY_SHARES: [f32; 2] = [0.4, 0.28];
/// A burst lasts from when the site pushes the first of these, an eighth of the least ample link, until it is under the second.
const BURST_BYTES_PER_S: [f32; 2] = [3_125_000.0, 781_250.0];
/// About how long the last child's copy of a burst's frame waits for the others' on a thin link.
const BURST_QUEUE: Duration = BEAT.saturating_mul(2);
/// No jitter makes a train seem so many times faster than the link.
const FAR_WIDER: f32 = 16.0;

fn full_train_budget() -> TokenBucket {
    TokenBucket::new(1, 8 * TRAIN_INTERVAL)
}

pub(super) struct SiteLink {
    /// Who was asked for a train lately, and when. The latest is last.
    senders: Vec<(SocketAddr, Time)>,
    arriving: Vec<PacketTrain>,
    /// Of the last trains, the newest first.
    rates: [f32; TRAINS_KEPT],
    /// It follows the rates only in large steps, since parents are told of each.
    bytes_per_s: f32,
    pub has_changed: bool,
    /// Some train or overflow has shown it, so it is no longer only presumed to be ample.
    pub is_known: bool,
    /// Some train was so even that no jitter can have spread it.
    pub is_certain: bool,
    next_train: Time,
    /// Between trains while the link is certainly thin.
    thin_interval: Duration,
    /// Until then one train follows another, since a full link loses most requests.
    hurries_until: Time,
    /// It keeps a busy host, whose answers are often late, from asking for many.
    train_budget: TokenBucket,
    /// The last train. A longer one would only add to a full queue.
    was_cut_short: bool,
    /// The last answer.
    was_late: bool,
    is_in_burst: bool,
    /// Until then a burst has only just begun.
    warns_until: Time,
    lost_share: LostShare,
    pub is_lossy: bool,
}

impl SiteLink {
    pub fn new(now: Time, is_intake: bool) -> Self {
        Self {
            // Publishers are held to what an intake's link carries, so it must soon learn that the link is well again.
            thin_interval: if is_intake { TRAIN_INTERVAL / 2 } else { TRAIN_INTERVAL },
            senders: Vec::new(),
            arriving: Vec::new(),
            rates: [f32::INFINITY; _],
            bytes_per_s: f32::INFINITY,
            has_changed: false,
            is_known: false,
            is_certain: false,
            next_train: now,
            hurries_until: now,
            train_budget: full_train_budget(),
            was_cut_short: false,
            was_late: false,
            is_in_burst: false,
            warns_until: Time::ZERO,
            lost_share: LostShare::default(),
            is_lossy: false,
        }
    }

    /// Takes another city's answer to an ask that was sent at `asked`, before the contact does. Both together
    /// `waited` so long in sockets.
    pub fn hear_answer(&mut self, now: Time, contact: &Contact, asked: Time, waited: Duration) {
        if !contact.has_answered() {
            return;
        }
        self.lost_share.hear_answer(now, contact, asked, waited);
        self.is_lossy = self.lost_share.0 > LOSSY_SHARES[usize::from(self.is_lossy)];
        // This site's own queue delays every answer.
        let is_late = now - asked > contact.round_trip() + waited + LATE_AFTER;
        if std::mem::replace(&mut self.was_late, is_late) && is_late {
            self.hear_queue(now);
        }
    }

    /// The link is measured as a burst begins. Late answers would show that it has shrunk only once its queue is long.
    pub fn hear_outflow(&mut self, now: Time, bytes_per_s: f32) {
        let is_in_burst = bytes_per_s > BURST_BYTES_PER_S[usize::from(self.is_in_burst)];
        if !std::mem::replace(&mut self.is_in_burst, is_in_burst) && is_in_burst {
            self.warns_until = now + LONGEST_QUEUE;
            self.hear_queue(now);
        }
    }

    /// How long frames are taken to wait on their way out. Far sites then spend less of their time on waits of their own.
    pub fn outward_queue(&self) -> Duration {
        BURST_QUEUE * u32::from(self.is_in_burst && self.bytes_per_s.is_finite())
    }

    /// A link that seemed ample may have shrunk.
    pub fn hear_queue(&mut self, now: Time) {
        if self.bytes_per_s.is_infinite() {
            self.hurry(now);
        }
    }

    /// The push overflows the link. What gets through stands for its capacity until trains show that.
    pub fn hear_overflow(&mut self, now: Time, bytes_per_s: f32) {
        if self.bytes_per_s.is_infinite() {
            self.bytes_per_s =
                if self.is_certain && self.rates[0].is_finite() { self.rates[0] } else { bytes_per_s };
            (self.rates, self.has_changed, self.is_known) = ([self.bytes_per_s; _], true, true);
            self.hurry(now);
        }
        self.next_train = self.next_train.min(now + LONGEST_QUEUE);
    }

    fn hurry(&mut self, now: Time) {
        if std::mem::replace(&mut self.hurries_until, now + LONGEST_QUEUE) <= now {
            self.next_train = now.max(self.train_budget.ready_at());
        }
    }

    pub fn hear_car(&mut self, now: Time, came: Time, from: SocketAddr) {
        let Some(index) = self.arriving.iter().position(|train| train.from == from) else { return };
        let train = &mut self.arriving[index];
        let is_whole = train.cars.try_push(came).is_err() || train.cars.is_full();
        if is_whole || self.warns_burst(&self.arriving[index]) {
            self.judge(now, index);
        }
    }

    /// A burst that begins cannot wait for cars that may be lost, or for other trains. Those put it right if the thin link was the sender's,
    /// and a sender that knows its link to be thin gives no warning at all.
    fn warns_burst(&self, train: &PacketTrain) -> bool {
        train.asked < self.warns_until
            && self.bytes_per_s.is_infinite()
            && train.is_exact()
            && !train.is_sender_thin
    }

    fn judge(&mut self, now: Time, train: usize) {
        let train = self.arriving.swap_remove(train);
        self.was_cut_short = (1..usize::from(LEAST_CARS) - 1).contains(&train.cars.len());
        let Some(rate) = train.rate(self.bytes_per_s) else {
            // A link can be so full that the push shows nothing either. Jitter cuts trains short too, but loses none.
            let has_lost_one =
                self.arriving.iter().any(|it| it.cars.is_empty() && it.asked + LONGEST_QUEUE < train.asked);
            if self.was_cut_short && self.was_late && has_lost_one {
                let gap = train.gaps().first().map_or(TRAIN_TIME / 2, |&gap| gap.max(LEAST_TRAIN_SPREAD));
                self.hear_overflow(now, CAR_BYTES / gap.as_secs_f32());
            }
            return;
        };
        self.is_known = true;
        // Heavy loss uses the budget up, and passes for a thin link. The trains that bear out its end must not wait.
        if rate > FAR_WIDER * self.bytes_per_s {
            (self.train_budget, self.hurries_until) = (full_train_budget(), now);
        }
        for _ in 0..=usize::from(train.is_exact()) {
            self.rates.rotate_right(1);
            self.rates[0] = rate;
        }
        let mut rates = self.rates;
        rates.sort_by(|a, b| b.total_cmp(a));
        let is_outlier = rates[0] > 2.0 * rates[1] || train.is_exact();
        let is_warning = self.warns_burst(&train);
        let most = rates[usize::from(self.bytes_per_s.is_finite() && is_outlier || is_warning)];
        if most != self.bytes_per_s && !(0.95..1.1).contains(&(most / self.bytes_per_s)) {
            (self.bytes_per_s, self.has_changed) = (most, true);
        }
        self.is_certain = self.is_certain && rates[TRAINS_KEPT - 1].is_finite() || train.is_exact();
        if !is_warning && (rate == self.bytes_per_s || (0.7..1.4).contains(&(rate / self.bytes_per_s))) {
            let wait = match (rate.is_infinite(), self.is_certain) {
                (true, _) => TRAIN_INTERVAL,
                (false, true) => self.thin_interval,
                (false, false) => TRAIN_INTERVAL / 5,
            };
            (self.hurries_until, self.next_train) = (now, now + wait);
        } else {
            self.hurry(now);
        }
    }

    /// Judges the trains that have ended, and returns whether to ask for another.
    pub fn wants_train(&mut self, now: Time) -> bool {
        while let Some(index) = self.arriving.iter().position(|it| it.has_ended(now)) {
            self.judge(now, index);
        }
        self.senders.retain(|&(_, asked)| now - asked < PEER_STALE_AFTER);
        self.next_train <= now
    }

    pub fn has_asked(&self, sender: SocketAddr) -> bool {
        self.senders.iter().any(|&(address, _)| address == sender)
    }

    /// Returns how many cars to ask for.
    pub fn expect_train(&mut self, now: Time, sender: SocketAddr, is_sender_thin: bool) -> u8 {
        // A short train cannot bear out a newer and higher rate.
        let cars = ((self.bytes_per_s.max(self.rates[0]) * TRAIN_TIME.as_secs_f32() / CAR_BYTES) as u8)
            .clamp(LEAST_CARS, if self.was_cut_short { LEAST_CARS } else { MOST_CARS });
        let takes = Duration::from_secs_f32(f32::from(cars) * CAR_BYTES / self.rates[0].max(CAR_BYTES));
        // It may be lost.
        let wait = if now < self.hurries_until { TICK / 2 + 3 * takes } else { TRAIN_INTERVAL };
        self.train_budget.spend(now, 1);
        self.next_train = (now + wait.min(TRAIN_INTERVAL / 5)).max(self.train_budget.ready_at());
        self.senders.push((sender, now));
        self.arriving.retain(|train| train.from != sender || !train.cars.is_empty());
        self.arriving.push(PacketTrain { from: sender, is_sender_thin, asked: now, cars: ArrayVec::new() });
        cars
    }

    /// `None` if the link is *ample*: too wide to measure, which is from about 200 Mbit/s.
    pub fn bytes_per_s(&self) -> Option<u32> {
        self.bytes_per_s.is_finite().then_some(self.bytes_per_s as u32)
    }

    /// Whether so many answers are lost that more asks should settle if the link is lossy.
    pub fn may_be_lossy(&self) -> bool {
        !self.is_lossy && self.lost_share.0 > LOSSY_SHARES[1]
    }

    /// Each way, if both lose alike.
    pub fn loss_percent(&self) -> f32 {
        100.0 * (1.0 - (1.0 - self.lost_share.0).sqrt())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends the train that the link asks for on a tick, with this gap between its cars.
    fn send_train(link: &mut SiteLink, tick: u16, gap_us: u64) {
        let (now, sender) = (Time::ZERO + TICK * tick.into(), ([127, 0, 0, 1], tick).into());
        assert!(link.wants_train(now), "no train is wanted on tick {tick}");
        for car in 0..link.expect_train(now, sender, false) {
            link.hear_car(now, now + Duration::from_micros(gap_us * u64::from(car)), sender);
        }
    }

    #[test]
    fn a_link_that_heavy_loss_made_seem_thin_is_measured_anew_within_a_few_ticks() {
        let mut link = SiteLink::new(Time::ZERO, true);
        link.hear_overflow(Time::ZERO, 12_000.0);
        link.train_budget.spend(Time::ZERO, 40);
        // A short train is judged only once a whole tick has passed without a car.
        [1, 3, 5].into_iter().for_each(|tick| send_train(&mut link, tick, 1));
        assert!(link.bytes_per_s().is_none_or(|it| it > 1_000_000));
    }

    #[test]
    fn a_burst_heeds_its_first_thin_train_and_the_next_ones_can_overrule_that() {
        let mut link = SiteLink::new(Time::ZERO, true);
        send_train(&mut link, 1, 1);
        link.hear_outflow(Time::ZERO + TICK, 1e6);
        assert!(!link.wants_train(Time::ZERO + 2 * TICK));
        link.hear_outflow(Time::ZERO + 2 * TICK, 1e7);
        send_train(&mut link, 2, 29);
        assert_eq!(link.bytes_per_s().map(|it| it / 125_000), Some(150));
        assert_eq!(link.outward_queue(), BURST_QUEUE);
        (3..5).for_each(|tick| send_train(&mut link, tick, 1));
        assert_eq!((link.bytes_per_s(), link.outward_queue()), (None, Duration::ZERO));
    }
}
