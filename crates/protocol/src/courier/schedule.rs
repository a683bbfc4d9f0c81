//! When an edge asks, and through whom.
//!
//! While one feeder brings it grants, it only answers that one's polls. When those are overdue it asks unbidden,
//! through each feeder in turn and then without them too, and it stays with a feeder that brings a grant.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;

use crate::timing::{
    ABOUT_INTERVAL, BEAT, LEASE_HURRIED_FOR, LEASE_OVERDUE_AFTER, LEASE_RENEWAL_INTERVAL, LEASE_RETRY, TICK,
};

/// That takes a third of a second. At 10% loss, so many in a row go unanswered less than once in a million.
const TRIES_BEFORE_ALONE: u32 = 16;

pub(crate) struct Schedule {
    /// The feeder whose polls it answers, and until when it waits for that one's next grant.
    courier: Option<SocketAddr>,
    served_until: Time,
    /// When it last answered a poll, and asked unbidden.
    polled: Time,
    asked: Time,
    /// How often it has done so since it had a courier.
    turns: usize,
    /// When the newest ask that has been answered was sent.
    answered: Option<Time>,
    /// The intake that gave the last grant, and until when another that gave one may still be waiting for this edge.
    intake: Option<u8>,
    is_shared_until: Time,
    /// Asks since a feeder last brought a grant. They are counted and not timed, so a stall here blames nobody.
    unanswered: u32,
    /// When the last `About` was sent, and whether it said that the edge was confirmed.
    about_sent: Time,
    was_confirmed: bool,
}

impl Schedule {
    /// A new edge is in a hurry.
    pub fn new(now: Time) -> Self {
        Self {
            courier: None,
            served_until: now,
            polled: Time::ZERO,
            asked: Time::ZERO,
            turns: 0,
            answered: None,
            intake: None,
            is_shared_until: Time::ZERO,
            unanswered: 0,
            about_sent: Time::ZERO,
            was_confirmed: false,
        }
    }

    /// Whether the answer to an ask that was `sent` then is news. A courier could repeat an old one for ever.
    pub fn hear_answer(&mut self, sent: Time) -> bool {
        // Its first `About` probably left before any courier had a way.
        if self.answered.is_none() {
            self.about_sent = Time::ZERO;
        }
        let is_news = self.answered < Some(sent);
        self.answered = self.answered.max(Some(sent));
        is_news
    }

    /// An intake has given what was wanted, through `courier`.
    pub fn hear_grant(&mut self, now: Time, intake: u8, courier: SocketAddr, feeders: &[SocketAddr]) {
        if self.intake.replace(intake).is_some_and(|last| last != intake) {
            self.is_shared_until = now + ABOUT_INTERVAL;
        }
        if feeders.contains(&courier) {
            self.unanswered = 0;
            if self.courier.is_none_or(|own| own == courier) {
                self.turns = 0;
                self.courier = Some(courier);
                self.served_until = now + LEASE_RENEWAL_INTERVAL + LEASE_OVERDUE_AFTER;
            }
        }
    }

    /// Whether to answer a poll. Those that have queued during a stall get one answer.
    pub fn take_poll(&mut self, now: Time, from: SocketAddr) -> bool {
        let answers = self.courier == Some(from) && now - self.polled >= BEAT / 2;
        if answers {
            self.polled = now;
        }
        answers
    }

    /// Through whom to ask unbidden at this tick. `feeders` may include this edge itself.
    pub fn take_turn(
        &mut self,
        now: Time,
        own: SocketAddr,
        mut feeders: Vec<SocketAddr>,
        is_confirmed: bool,
    ) -> Option<SocketAddr> {
        self.courier.take_if(|courier| self.served_until <= now || !feeders.contains(courier));
        if let Some(courier) = self.courier {
            return (is_confirmed != self.was_confirmed).then_some(courier);
        }
        // Hurrying is for the shortest leases. In a long outage it would only add to the load.
        let is_hurried = now - self.served_until < LEASE_HURRIED_FOR;
        if !has_passed(now, self.asked, if is_hurried { TICK } else { LEASE_RENEWAL_INTERVAL }) {
            return None;
        }
        if self.unanswered >= TRIES_BEFORE_ALONE && !feeders.contains(&own) {
            feeders.push(own);
        }
        // A courier costs the intake much the same for one edge as for twenty, so all try the same one first.
        let courier = self.turns.checked_rem(feeders.len()).map(|place| feeders[place]);
        self.asked = now;
        self.turns += 1;
        self.unanswered = self.unanswered.saturating_add(1);
        courier
    }

    /// Whether this ask is to say who the edge is. That reaches every intake, also one to which no courier goes now.
    pub fn take_about(&mut self, now: Time, is_confirmed: bool) -> bool {
        let has_news = now < self.is_shared_until || is_confirmed != self.was_confirmed;
        // The answer to a poll that is repeated replaces one that was lost.
        let is_repeat = now - self.about_sent < LEASE_RETRY - TICK / 2;
        if has_news || has_passed(now, self.about_sent, ABOUT_INTERVAL) {
            (self.about_sent, self.was_confirmed) = (now, is_confirmed);
            return true;
        }
        is_repeat
    }
}

/// Ticks are not exact, and a wait that just misses one would take a whole tick longer.
fn has_passed(now: Time, since: Time, wait: Duration) -> bool {
    now - since + TICK / 2 >= wait
}
