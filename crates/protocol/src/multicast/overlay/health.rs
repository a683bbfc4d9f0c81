//! What a head or an intake makes of its own link to other cities, from the answers to its asks.
//!
//! One bad peer spoils a few answers, and a bad link of its own spoils them all.

use std::time::Duration;

use arrayvec::ArrayVec;
use larkspur_types::Time;

use crate::event::Shedding;
use crate::timing::{ANSWER_LATE_AFTER, CHOKE_REMEMBERED_FOR, SHEDDING_STEP};

/// The shares of lost and of poor answers are averages over about so many.
const ANSWERS_AVERAGED: f32 = 32.0;
/// A link is bad from the first of these shares until it is back under the second. At 10% loss each way the
/// share is 0.19, and at 30% it is 0.51.
const BAD_SHARES: [f32; 2] = [0.45, 0.3];
/// So many answers in a row that are about equally late show a standing queue. Jitter delays them unequally.
const ANSWERS_IN_A_QUEUE: usize = 6;

/// The running share of answers that had some fault.
#[derive(Default)]
struct Share {
    mean: f32,
    is_bad: bool,
}

impl Share {
    fn add(&mut self, has_fault: bool) {
        self.mean += (f32::from(has_fault) - self.mean) / ANSWERS_AVERAGED;
        self.is_bad = self.mean > BAD_SHARES[usize::from(self.is_bad)];
    }
}

#[derive(Default)]
pub(super) struct Health {
    lost: Share,
    /// Lost or late.
    poor: Share,
    /// How late the latest answers were, if they all were.
    delays: ArrayVec<Duration, ANSWERS_IN_A_QUEUE>,
    /// Whether any of them showed a loss. A queue that only stands and never overflows is a longer path.
    has_overflowed: bool,
    shedding: Shedding,
    stepped: Time,
    /// The step at which the link last choked, and how long to wait before trying that again.
    choke: Option<(Shedding, Duration)>,
}

impl Health {
    /// Takes an answer from another city, which was `late` beyond the least round trip.
    pub fn hear(&mut self, now: Time, late: Duration, shows_loss: Option<bool>) {
        let is_late = late > ANSWER_LATE_AFTER;
        if let Some(was_lost) = shows_loss {
            self.lost.add(was_lost);
            self.poor.add(was_lost || is_late);
        }
        if self.delays.is_full() {
            self.delays.remove(0);
        }
        self.delays.push(late);
        self.delays.retain(|delay| is_late && *delay * 2 < late * 3 && late * 2 < *delay * 3);
        self.has_overflowed = is_late && (self.has_overflowed || shows_loss == Some(true));
        // A queue that has stood for long looks like distance, and then only its overflow shows.
        if self.delays.is_full() && self.has_overflowed || self.is_thin() && self.lost.is_bad {
            self.choke(now);
        }
    }

    /// Sheds all at once, since each step takes round trips to show its effect.
    fn choke(&mut self, now: Time) {
        if self.shedding != Shedding::Copies {
            let [least, most] = CHOKE_REMEMBERED_FOR;
            let again = self.choke.filter(|&(step, _)| step == self.shedding);
            self.choke = Some((self.shedding, again.map_or(least, |(_, wait)| most.min(wait * 2))));
        }
        (self.shedding, self.stepped) = (Shedding::Copies, now);
    }

    /// Takes back one step, if the link has been clear for long enough.
    pub fn review(&mut self, now: Time) {
        let less = match self.shedding {
            Shedding::Copies => Shedding::FurtherParents,
            Shedding::FurtherParents => Shedding::Transit,
            Shedding::Transit => Shedding::Nothing,
            Shedding::Nothing => {
                self.choke.take_if(|_| now - self.stepped > CHOKE_REMEMBERED_FOR[1]);
                return;
            }
        };
        let wait = self.choke.filter(|&(step, _)| step == less).map_or(SHEDDING_STEP, |(_, wait)| wait);
        if now - self.stepped >= wait {
            (self.shedding, self.stepped) = (less, now);
        }
    }

    pub fn shedding(&self) -> Shedding {
        self.shedding
    }

    /// Whether there is no room for a second parent.
    pub fn is_thin(&self) -> bool {
        self.shedding >= Shedding::FurtherParents
    }

    /// Whether other cities should route around this one.
    pub fn is_impaired(&self) -> bool {
        self.poor.is_bad || self.shedding >= Shedding::Transit
    }

    /// Each way, if both lose alike.
    pub fn loss_percent(&self) -> f32 {
        100.0 * (1.0 - (1.0 - self.lost.mean).sqrt())
    }
}
