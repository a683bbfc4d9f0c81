//! What a head or an intake makes of its own link to other cities, from the answers to its asks.
//!
//! One bad peer spoils a few answers, and a bad link of its own spoils them all.

use std::time::Duration;

use arrayvec::ArrayVec;
use larkspur_types::Time;

use crate::contact::Contact;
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
    /// Whether shedding has been seen to empty the queue, which proves that the base round trips still hold.
    has_drained: bool,
    shedding: Shedding,
    stepped: Time,
    /// The step at which the link last choked.
    choked_at: Shedding,
}

impl Health {
    /// Takes another city's answer to an ask that was sent at `asked`, before the contact does.
    pub fn hear(&mut self, now: Time, contact: &Contact, asked: Time) {
        if contact.was_stalled(now, asked) {
            return;
        }
        // A queue that has stood for long is in every recent round trip.
        let may_have_queued = (now - asked).saturating_sub(contact.base_round_trip()) > ANSWER_LATE_AFTER;
        // Otherwise the end of a split would look like heavy loss.
        if !may_have_queued && (contact.is_lost(now) || contact.last_answered().is_none()) {
            return;
        }
        self.has_drained |= self.shedding == Shedding::Copies && !may_have_queued;
        let least = if self.has_drained { contact.base_round_trip() } else { contact.round_trip() };
        let (late, shows_loss) = ((now - asked).saturating_sub(least), contact.shows_loss(asked));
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
        if self.delays.is_full() && self.has_overflowed || may_have_queued && self.lost.is_bad {
            self.choke(now);
        }
    }

    /// Sheds all at once, since each step takes round trips to show its effect.
    fn choke(&mut self, now: Time) {
        if self.shedding != Shedding::Copies {
            self.choked_at = self.shedding;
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
                self.has_drained &= now - self.stepped < CHOKE_REMEMBERED_FOR;
                return;
            }
        };
        let wait = if less == self.choked_at { CHOKE_REMEMBERED_FOR } else { SHEDDING_STEP };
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
