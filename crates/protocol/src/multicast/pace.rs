//! How long frames wait on each class of link, and how often they are repeated.

use std::time::Duration;

use larkspur_types::Time;

use crate::config::Tuning;
use crate::timing::nearest_beat;
use crate::wire::{Slack, Subscription};

/// On a busy link new frames carry the repeats, so a lull must be this many times longer to get its own.
const BUSY_LULL_FACTOR: u32 = 3;

/// How soon a subscriber needs a frame from this node, the soonest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    /// It is bound for a far city, and this is its fastest way.
    Urgent,
    /// It has slack, and this is its fastest way.
    Patient,
    /// It is bound for a far city, but is needed only if the first parent's is lost.
    UrgentBackup,
    /// It has slack and a faster way, or the link is thin.
    Backup,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Pace {
    /// The time between sends of frames that can wait. A frame that finds the link idle leaves at once.
    spacing: Duration,
    /// How long the link may be idle before the newest frames go again.
    repeat_after: Duration,
    pub is_between_cities: bool,
    /// It is the direct push, to which nobody has subscribed.
    pub is_direct: bool,
    /// The subscriber's link is thin, so bytes count for more than time or loss.
    pub is_lean: bool,
    /// The subscriber relays to many.
    feeds_relay: bool,
    /// Copies that get a datagram of their own if need be.
    pub sure_copies: u8,
    /// Copies in all, room permitting.
    pub copies: u8,
    /// Copies in all when no newer frame follows, whose arrival would reveal a loss.
    tail_copies: u8,
}

impl Pace {
    pub fn between_cities(tuning: &Tuning) -> Self {
        Self {
            spacing: Duration::from_micros(tuning.wide_spacing_us),
            is_between_cities: true,
            sure_copies: tuning.wide_sure_copies.clamp(1, tuning.copies.max(1)),
            ..Self::from_relay(tuning)
        }
    }

    pub fn from_head(tuning: &Tuning) -> Self {
        Self { spacing: Duration::from_micros(tuning.city_spacing_us), ..Self::from_relay(tuning) }
    }

    /// What the head has batched passes at once. Only what comes another way, as when the head fails, waits.
    pub fn from_relay(tuning: &Tuning) -> Self {
        Self {
            spacing: Duration::from_micros(tuning.city_spacing_us / 2),
            repeat_after: Duration::from_micros(tuning.repeat_after_us),
            is_between_cities: false,
            is_direct: false,
            is_lean: false,
            feeds_relay: false,
            sure_copies: 1,
            copies: tuning.copies.max(1),
            tail_copies: tuning.tail_copies.min(10),
        }
    }

    pub fn adapted_to(self, wants: Subscription) -> Self {
        match wants.lean {
            true => Self {
                is_lean: true,
                sure_copies: 1,
                copies: 1,
                tail_copies: self.tail_copies.min(2),
                ..self
            },
            false => Self { feeds_relay: wants.relays, ..self },
        }
    }

    /// Whether a datagram of small new frames goes twice. It does where a loss would delay many nodes. The twin
    /// leaves in the same train, and wakes nobody.
    pub fn has_twin(&self, urgency: Urgency) -> bool {
        if self.is_between_cities { urgency == Urgency::Urgent } else { self.feeds_relay }
    }

    /// Between cities a patient frame waits for its receiver's beat, so it does not wait here too.
    fn spacing(&self, urgency: Urgency) -> Duration {
        match urgency {
            Urgency::Urgent | Urgency::Patient if self.is_between_cities => Duration::ZERO,
            Urgency::UrgentBackup => self.spacing / 2,
            _ => self.spacing,
        }
    }

    /// When a small frame that comes now must leave. Only a head knows its `slack`, and spends it for the whole city.
    pub fn due(&self, now: Time, last_sent: Time, urgency: Urgency, slack: Option<Slack>) -> Time {
        let spaced = last_sent + self.spacing(urgency);
        let due = if spaced <= now { now } else { nearest_beat(spaced) };
        match slack {
            _ if self.is_between_cities => due,
            Some(slack) => due.min(now + slack.in_city()),
            None if urgency == Urgency::Urgent => now,
            None => due,
        }
    }

    /// When frames that have been repeated so often go again, unless newer ones have come. The wait doubles.
    pub fn next_repeat(&self, now: Time, urgency: Urgency, repeats: u8, is_sparse: bool) -> Option<Time> {
        (repeats + 1 < self.tail_copies).then(|| {
            if is_sparse {
                return now + self.repeat_after * (1 << repeats);
            }
            let lull = (self.repeat_after * BUSY_LULL_FACTOR).max(self.spacing(urgency) * 3 / 2);
            nearest_beat(now + lull * (1 << repeats)).max(now + self.repeat_after)
        })
    }
}
