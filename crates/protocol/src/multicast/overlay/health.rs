//! What a feeder or an intake makes of its own link to other cities.
//!
//! One bad peer spoils a few answers or one stream, and a bad link of its own spoils them all. A stalled thread, here
//! or there, loses nothing and ends with a prompt frame, so it is taken for neither loss nor a queue.

use std::ops::Range;
use std::time::Duration;

use larkspur_types::Time;

use crate::backpressure::Queue;
use crate::contact::Contact;
use crate::timing::{FULL_AFTER, LATE_AFTER, LONGEST_QUEUE, THIN_FOR};
use crate::wire::LinkState;

/// The shares of lost and of late answers are averages over about so many.
const ANSWERS_AVERAGED: f32 = 32.0;
/// A link is bad from the first of two shares until it is back under the second. At 10% loss each way a fifth of
/// the answers is lost, and at 30% half. With all threads stalled 15% of the time, a quarter is late.
const BAD_LOST_SHARES: [f32; 2] = [0.4, 0.28];
const BAD_LATE_SHARES: [f32; 2] = [0.45, 0.3];
/// Each frame comes several ways, so random loss seldom leaves this many gaps at once.
const GAPS_IN_AN_OVERFLOW: usize = 3;
/// A busy host is slow to repair them, and so can have more. Its answers are not steadily late, though.
const GAPS_ON_NO_BUSY_HOST: usize = 8;
/// A link has no room for catch-up below the first of these multiples of one feeder's push, until it is over the
/// second. At the first, both feeders' copies take about two thirds of it.
const ROOMY_LINKS: [u64; 2] = [2, 4];

/// The running share of answers that had some fault.
#[derive(Default)]
struct Share {
    mean: f32,
    is_bad: bool,
}

impl Share {
    fn add(&mut self, has_fault: bool, bad_shares: [f32; 2]) {
        self.mean += (f32::from(has_fault) - self.mean) / ANSWERS_AVERAGED;
        self.is_bad = self.mean > bad_shares[usize::from(self.is_bad)];
    }
}

#[derive(Default)]
pub(super) struct Health {
    lost: Share,
    late: Share,
    /// A queue soon becomes part of every round trip, and then no answer seems late. So that verdict is kept.
    late_until: Time,
    /// How long frames queue at present.
    queue: Duration,
    /// When the last two answers came that had met no queue, the earlier first.
    unqueued: [Time; 2],
    /// How much longer the last few answers took than their paths ever have.
    queueings: [Duration; 4],
    /// When the link was last found full, and until when it counts as thin.
    thin: Option<Range<Time>>,
    /// Only frames showed that, and they may have queued further upstream.
    rests_on_frames: bool,
    /// Since then.
    peak_purges_per_s: u32,
    /// What the push brings this node while it has its copies, smoothed.
    push_bytes_per_s: u64,
    /// Whether those leave catch-up enough of the link, if that has been measured.
    has_room: Option<bool>,
}

impl Health {
    /// Takes another city's answer to an ask that was sent at `asked`, before the contact does.
    pub fn hear(&mut self, now: Time, contact: &Contact, asked: Time) {
        let queueing = (now - asked).saturating_sub(contact.shortest_round_trip());
        self.queueings.rotate_left(1);
        self.queueings[0] = queueing;
        let by = (now - asked).saturating_sub(contact.round_trip());
        // Otherwise the end of a split would look like heavy loss, and a longer path or a freeze like a queue.
        let is_usual = !contact.is_lost(now) && contact.has_answered() && by <= LONGEST_QUEUE;
        if self.is_steadily_late() && queueing > LONGEST_QUEUE {
            (0..=contact.asks_passed(asked)).for_each(|ask| self.lost.add(ask > 0, BAD_LOST_SHARES));
        } else if let Some(was_lost) = contact.shows_loss(asked).filter(|_| is_usual) {
            self.lost.add(was_lost, BAD_LOST_SHARES);
        }
        // Frames cannot show a queue that stood before they came, as after a heal. Catch-up keeps queues short, so one
        // that overflows is the push's own. A longer path loses nothing, and jitter and a busy host are not steady.
        if self.lost.is_bad
            && self.is_steadily_late()
            && self.thin.as_ref().is_none_or(|thin| thin.end <= now)
        {
            self.find_full(now, false);
        }
        if !is_usual {
            return;
        }
        if by < LATE_AFTER / 4 && contact.is_measured() {
            self.unqueued = [self.unqueued[1], now];
        }
        self.late.add(by > LATE_AFTER, BAD_LATE_SHARES);
        if self.late.is_bad {
            self.late_until = now + THIN_FOR;
        }
    }

    fn find_full(&mut self, now: Time, rests_on_frames: bool) {
        (self.thin, self.rests_on_frames, self.peak_purges_per_s) =
            (Some(now..now + THIN_FOR), rests_on_frames, 0);
    }

    /// Whether the last answers were all late by about the same time, as behind a queue that is full.
    fn is_steadily_late(&self) -> bool {
        let [least, most] = [Duration::min, Duration::max].map(|it| self.queueings.into_iter().reduce(it));
        least
            .zip(most)
            .is_some_and(|(least, most)| least >= LATE_AFTER && most - least < least / 8 + LATE_AFTER / 2)
    }

    /// A link is full when every frame queues and many are lost. A busy machine or a longer path loses none. Each
    /// queue counts once, since shedding has done what it can about one that outlasts it.
    pub fn hear_queue(&mut self, now: Time, queue: Option<Queue>) {
        let queue =
            queue.filter(|queue| queue.gaps >= GAPS_IN_AN_OVERFLOW && now - queue.ended < LONGEST_QUEUE);
        self.queue = queue.map_or(Duration::ZERO, |queue| queue.delay);
        let Some(queue) =
            queue.filter(|queue| queue.ended - queue.began > FULL_AFTER && self.has_room.is_none())
        else {
            return;
        };
        // Answers that overtake the frames show that those queue further upstream.
        if queue.began < self.unqueued[0] && self.unqueued[1] < queue.ended {
            self.thin.take_if(|thin| queue.began <= thin.start && self.rests_on_frames);
        } else if (queue.gaps >= GAPS_ON_NO_BUSY_HOST || self.is_steadily_late())
            && self.thin.as_ref().is_none_or(|thin| thin.end <= now && thin.start < queue.began)
        {
            self.find_full(now, true);
        }
    }

    /// The copies come back when the load has fallen so far that they would fit, and otherwise are tried seldom.
    pub fn hear_rate(&mut self, now: Time, purges_per_s: u32) {
        let has_drained = self.standing_queue() < LATE_AFTER;
        let Some(thin) = self.thin.as_mut().filter(|thin| thin.contains(&now)) else { return };
        self.peak_purges_per_s = self.peak_purges_per_s.max(purges_per_s);
        if purges_per_s < self.peak_purges_per_s / 8 && has_drained {
            thin.end = now;
        } else if self.lost.is_bad {
            thin.end = now + THIN_FOR;
        }
    }

    /// Takes the link's capacity, which is measured only during a long catch-up. It overrules what frames have
    /// seemed to show, since after a heal they are late and have gaps on any busy host.
    pub fn hear_capacity(&mut self, now: Time, link_bytes_per_s: Option<u64>, pushed_bytes_per_s: u32) {
        if self.state(now) != LinkState::Thin {
            self.push_bytes_per_s = (3 * self.push_bytes_per_s + u64::from(pushed_bytes_per_s)) / 4;
        }
        let needed = self.push_bytes_per_s * ROOMY_LINKS[usize::from(self.has_room == Some(false))];
        self.has_room = link_bytes_per_s.map(|link| link >= needed);
        if self.has_room == Some(true) && self.standing_queue() < LATE_AFTER {
            self.thin = None;
        }
    }

    pub fn state(&self, now: Time) -> LinkState {
        if self.has_room == Some(false) || self.thin.as_ref().is_some_and(|thin| thin.contains(&now)) {
            LinkState::Thin
        } else if self.lost.is_bad || now < self.late_until {
            LinkState::Impaired
        } else {
            LinkState::Sound
        }
    }

    /// It may be a path that has grown. Answers that lay in a frozen process add only so much.
    pub fn standing_queue(&self) -> Duration {
        self.queueings.into_iter().fold(4 * LONGEST_QUEUE, Duration::min)
    }

    pub fn is_lossy(&self) -> bool {
        self.lost.is_bad
    }

    pub fn queue(&self) -> Duration {
        self.queue
    }

    /// Each way, if both lose alike.
    pub fn loss_percent(&self) -> f32 {
        100.0 * (1.0 - (1.0 - self.lost.mean).sqrt())
    }
}
