//! The subscriptions that an edge takes as a member. A head's are the overlay's.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;

use crate::contact::{Contact, Source};
use crate::timing::{ANSWER_LATE_AFTER, ASK_RELAY, PARENT_LINGERS_FOR, SUSPECT_AFTER, TICK};
use crate::wire::Subscription;

/// A parent is silent once so many of the pushes that it promised could have come.
const SILENT_AFTER_PUSHES: u32 = 3;

struct Parent {
    contact: Contact,
    subscription: Subscription,
    is_far: bool,
    wanted_until: Time,
    silent_at: Time,
    /// Its last answer met a queue.
    is_late: bool,
}

#[derive(Default)]
pub(super) struct Parents(Vec<Parent>);

impl Parents {
    fn get(&self, address: SocketAddr) -> Option<&Parent> {
        self.0.iter().find(|parent| parent.contact.address == address)
    }

    fn get_mut(&mut self, address: SocketAddr) -> Option<&mut Parent> {
        self.0.iter_mut().find(|parent| parent.contact.address == address)
    }

    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.0.iter().map(|parent| parent.contact.address)
    }

    /// With whether the parent is in another city.
    pub fn subscription(&self, address: SocketAddr) -> Option<(Subscription, bool)> {
        self.get(address).map(|parent| (parent.subscription, parent.is_far))
    }

    /// A parent in another city, once its round trip is known.
    pub fn far_source(&self, address: SocketAddr) -> Option<Source> {
        let parent = self.get(address).filter(|parent| parent.is_far)?;
        parent.contact.last_answered().map(|_| parent.contact.source())
    }

    /// Each parent of the stream in turn, for a new head that has no routes yet.
    pub fn repair_source(&self, stream: u8, tries: u8) -> Option<Source> {
        let feeding = self.0.iter().filter(|parent| parent.subscription.streams >> stream & 1 == 1);
        feeding.cycle().nth(tries.into()).map(|parent| parent.contact.source())
    }

    /// Keeps the subscription for a while, so that a change of parent leaves no gap.
    pub fn want(&mut self, now: Time, address: SocketAddr, subscription: Subscription, is_far: bool) {
        let wanted_until = now + PARENT_LINGERS_FOR;
        match self.get_mut(address) {
            Some(parent) => {
                if parent.subscription != subscription {
                    parent.contact.ask_soon();
                }
                (parent.subscription, parent.wanted_until) = (subscription, wanted_until);
            }
            None => {
                let contact = Contact::new(address);
                self.0.push(Parent {
                    contact,
                    subscription,
                    is_far,
                    wanted_until,
                    silent_at: Time::NEVER,
                    is_late: false,
                });
            }
        }
    }

    /// `next` is when the next push is promised, if it is.
    pub fn hear_push(&mut self, now: Time, from: SocketAddr, next: Option<Duration>) {
        if let Some(parent) = self.get_mut(from) {
            parent.silent_at = next.map_or(Time::NEVER, |next| now + next * SILENT_AFTER_PUSHES + TICK / 2);
        }
    }

    pub fn hear_answer(&mut self, now: Time, (from, asked): (SocketAddr, Time)) {
        if let Some(parent) = self.get_mut(from) {
            parent.contact.answered(now, asked);
            parent.is_late = now - asked > ANSWER_LATE_AFTER;
            // It is alive, so only the last push before a lull was lost.
            if parent.silent_at <= asked {
                parent.silent_at = Time::NEVER;
            }
        }
    }

    pub fn expects_push(&self, now: Time) -> bool {
        self.0.iter().any(|parent| (now..Time::NEVER).contains(&parent.silent_at))
    }

    /// Whether a promised push has not come. If none is promised, it goes by the answers.
    pub fn is_silent(&self, now: Time, address: SocketAddr) -> bool {
        self.get(address).is_some_and(|parent| match parent.silent_at {
            Time::NEVER => parent.contact.is_overdue(now, SUSPECT_AFTER),
            silent_at => silent_at <= now,
        })
    }

    /// Asks it again at once. Returns whether it has stopped answering, although it may still push.
    pub fn probe(&mut self, now: Time, address: SocketAddr) -> bool {
        self.get_mut(address).is_some_and(|parent| {
            parent.contact.ask_soon();
            parent.contact.is_overdue(now, SUSPECT_AFTER)
        })
    }

    pub fn is_late(&self, address: SocketAddr) -> bool {
        self.get(address).is_some_and(|parent| parent.is_late)
    }

    /// The asks that are due, which include one to tell each parent that is dropped.
    pub fn take_due(&mut self, now: Time) -> Vec<SocketAddr> {
        let mut due = Vec::new();
        self.0.retain_mut(|parent| {
            let is_kept = parent.wanted_until > now;
            if !is_kept || parent.contact.take_turn(now, ASK_RELAY) {
                due.push(parent.contact.address);
            }
            is_kept
        });
        due
    }

    pub fn clear(&mut self) -> Vec<SocketAddr> {
        self.take_due(Time::NEVER)
    }
}
