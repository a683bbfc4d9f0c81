//! When a server asks, through whom, and when it says who it is.
//!
//! While a courier brings it grants, it only answers that one's polls. When those are overdue it also asks unbidden,
//! through each of its couriers in turn and then without them too, and it stays with the one that brings a grant.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_base::timing::{
    ABOUT_INTERVAL, COURIER_RETRIED_WITHIN, COURIER_TRUSTED_FOR, LEASE_HURRIED_FOR, LEASE_OVERDUE_AFTER,
    LEASE_RENEWAL_INTERVAL, LEASE_RETRY, MARK_AWAITED_FOR, OUT_OF_TOUCH_AFTER, TICK,
};
use larkspur_types::Time;
use larkspur_wire::Poll;

/// That takes a third of a second. At 10% loss, so many in a row go unanswered less than once in a million.
const TRIES_BEFORE_ALONE: u32 = 16;

/// A poll that waits until the server has reached its mark.
pub struct OpenPoll {
    pub courier: SocketAddr,
    pub poll: Poll,
    /// Then it is answered in any case.
    pub deadline: Time,
}

pub struct Schedule {
    /// The one whose polls it answers, when that last brought a grant, and until when it asks nobody else.
    courier: Option<SocketAddr>,
    granted: Time,
    served_until: Time,
    /// When that one last showed that it hears this server.
    polled: Time,
    pub open_poll: Option<OpenPoll>,
    /// When it last asked unbidden, and how often it has done so since it was served.
    asked: Time,
    turns: usize,
    /// After so long it tries its first courier again.
    retry_gap: Duration,
    /// When the newest ask that has been answered was sent.
    answered: Option<Time>,
    /// The intake that gave the last grant, and the courier's count of its moves between intakes.
    intake: Option<u8>,
    moves: u8,
    /// Asks since a courier last brought a grant. They are counted and not timed, so a stall here blames nobody.
    unanswered: u32,
    /// When the last `About` was sent and the next is due, and the gap after that.
    about_sent: Time,
    about_due: Time,
    about_gap: Duration,
}

impl Schedule {
    /// A new server is in a hurry.
    pub fn new(now: Time) -> Self {
        Self {
            courier: None,
            granted: now,
            served_until: now,
            polled: Time::ZERO,
            open_poll: None,
            asked: Time::ZERO,
            turns: 0,
            retry_gap: LEASE_RENEWAL_INTERVAL,
            answered: None,
            intake: None,
            moves: 0,
            unanswered: 0,
            about_sent: Time::ZERO,
            about_due: Time::ZERO,
            about_gap: LEASE_RENEWAL_INTERVAL,
        }
    }

    /// Whether the answer to an ask that was `sent` then is news. A courier could repeat an old one for ever.
    pub fn hear_answer(&mut self, sent: Time) -> bool {
        // Its first `About` probably left before any courier had a path.
        if self.answered.is_none() {
            self.announce();
        }
        let is_news = self.answered < Some(sent);
        self.answered = self.answered.max(Some(sent));
        is_news
    }

    /// An intake has given what was wanted, through `courier`.
    pub fn hear_grant(&mut self, now: Time, intake: u8, courier: SocketAddr, appointed: &[SocketAddr]) {
        // The last intake waits for this server until it hears the date of the new lease.
        if self.intake.replace(intake).is_some_and(|last| last != intake) {
            self.announce();
        }
        if appointed.contains(&courier) {
            self.unanswered = 0;
            if courier == appointed[0] {
                self.retry_gap = LEASE_RENEWAL_INTERVAL;
            }
            if self.courier == Some(courier) || courier == appointed[0] || !self.is_served(now, appointed) {
                (self.courier, self.turns) = (Some(courier), 0);
                (self.granted, self.served_until) = (now, now + OUT_OF_TOUCH_AFTER);
            }
        }
    }

    fn is_served(&self, now: Time, appointed: &[SocketAddr]) -> bool {
        now < self.served_until && self.courier.is_some_and(|courier| appointed.contains(&courier))
    }

    /// Polls that have queued during a stall get one answer.
    pub fn hear_poll(&mut self, now: Time, courier: SocketAddr, poll: Poll) {
        if self.courier != Some(courier) {
            return;
        }
        // A courier that is at work gets time to find another intake. Thousands of servers would otherwise ask at once.
        if poll.was_heard {
            self.polled = now;
            self.served_until =
                self.served_until.max((now + OUT_OF_TOUCH_AFTER).min(self.granted + COURIER_TRUSTED_FOR));
        }
        // An intake whose grant was lost waits for this server all the same.
        if std::mem::replace(&mut self.moves, poll.moves) != poll.moves {
            self.announce();
        }
        if poll.is_stranger {
            self.about_due = Time::ZERO;
        }
        let deadline = self.open_poll.as_ref().map_or(now + MARK_AWAITED_FOR, |open| open.deadline);
        self.open_poll = Some(OpenPoll { courier, poll, deadline });
    }

    /// Through whom to ask unbidden at this tick. The `appointed` couriers may include this server itself.
    pub fn take_turn(
        &mut self,
        now: Time,
        own: SocketAddr,
        appointed: &[SocketAddr],
        has_news: bool,
    ) -> Option<SocketAddr> {
        if has_news {
            self.announce();
        }
        if self.is_served(now, appointed) {
            // A second courier at work would double the squad's batches.
            if self.courier != Some(appointed[0]) && now - self.asked >= self.retry_gap {
                self.retry_gap = COURIER_RETRIED_WITHIN.min(2 * self.retry_gap);
                self.note_unbidden(now);
                return Some(appointed[0]);
            }
            return self.courier.filter(|_| has_news);
        }
        // Hurrying is for the shortest leases. It mends a dead courier, and in an outage only adds to the load.
        let is_polled = now - self.polled < LEASE_OVERDUE_AFTER;
        let is_hurried = now - self.served_until < LEASE_HURRIED_FOR && !is_polled;
        let pause = if is_hurried { TICK } else { LEASE_RENEWAL_INTERVAL };
        // Ticks are not exact, and a wait that just misses one would take a whole tick longer.
        if now - self.asked + TICK / 2 < pause {
            return None;
        }
        let is_alone = self.unanswered >= TRIES_BEFORE_ALONE && !appointed.contains(&own);
        // A courier costs the intake much the same for one server as for twenty, so all try the same one first.
        let courier = appointed.iter().copied().chain(is_alone.then_some(own)).cycle().nth(self.turns % 6);
        self.note_unbidden(now);
        self.turns += 1;
        self.unanswered = self.unanswered.saturating_add(1);
        courier.filter(|&courier| !is_polled || Some(courier) != self.courier)
    }

    fn note_unbidden(&mut self, now: Time) {
        self.asked = now;
        // Any intake may answer this ask, and then wait for the server.
        self.about_gap = self.about_gap.min(ABOUT_INTERVAL);
        self.about_due = self.about_due.min(self.about_sent + ABOUT_INTERVAL);
    }

    /// Every intake should hear of this server at once. Nothing says that they have, so the news is repeated at gaps
    /// that double, as in Trickle (RFC 6206).
    fn announce(&mut self) {
        (self.about_due, self.about_gap) = (Time::ZERO, LEASE_RENEWAL_INTERVAL);
    }

    /// Whether this ask is to say who the server is. That reaches every intake, also one to which no courier goes now.
    pub fn take_about(&mut self, now: Time, longest_gap: Duration) -> bool {
        if self.about_due.min(self.about_sent + longest_gap) <= now {
            let gap = self.about_gap.min(longest_gap);
            // Servers that had news together drift apart.
            let mut rng = fastrand::Rng::with_seed(now.as_nanos());
            (self.about_sent, self.about_due) = (now, now + gap.mul_f32(0.9 - rng.f32() / 4.0));
            self.about_gap = 2 * gap;
        }
        // The answer to a poll that is repeated replaces one that was lost.
        now - self.about_sent < LEASE_RETRY - TICK / 2
    }
}
