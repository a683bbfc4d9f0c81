//! The subscriptions that an edge's place in its city gives it. A head's to other cities are the overlay's.

use std::net::SocketAddr;

use larkspur_types::Time;

use crate::contact::{Contact, Source};
use crate::timing::{ASK_RELAY, PARENT_LINGERS_FOR};
use crate::wire::{Link, StreamMask, Subscription};

struct Parent {
    contact: Contact,
    subscription: Subscription,
    link: Link,
    wanted_until: Time,
}

#[derive(Default)]
pub(super) struct Parents(Vec<Parent>);

impl Parents {
    fn find(&self, address: SocketAddr) -> Option<&Parent> {
        self.0.iter().find(|parent| parent.contact.address == address)
    }

    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.0.iter().map(|parent| parent.contact.address)
    }

    pub fn subscription(&self, address: SocketAddr) -> Option<(Subscription, Link)> {
        self.find(address).map(|parent| (parent.subscription, parent.link))
    }

    /// Keeps the subscription for a while, so that a change of parent leaves no gap.
    pub fn want(&mut self, now: Time, address: SocketAddr, subscription: Subscription, link: Link) {
        let wanted_until = now + PARENT_LINGERS_FOR;
        match self.0.iter_mut().find(|parent| parent.contact.address == address) {
            Some(parent) => {
                if (parent.subscription, parent.link) != (subscription, link) {
                    parent.contact.ask_soon();
                }
                (parent.subscription, parent.link, parent.wanted_until) = (subscription, link, wanted_until);
            }
            None => self.0.push(Parent { contact: Contact::new(address), subscription, link, wanted_until }),
        }
    }

    pub fn hear(&mut self, now: Time, (from, asked): (SocketAddr, Time)) {
        let parents = self.0.iter_mut().filter(|parent| parent.contact.address == from);
        parents.for_each(|parent| parent.contact.answered(now, asked));
    }

    fn far(&self) -> impl Iterator<Item = &Parent> {
        self.0.iter().filter(|parent| parent.link == Link::Far)
    }

    pub fn far_addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.far().map(|parent| parent.contact.address)
    }

    fn answering_far(&self, now: Time) -> impl Iterator<Item = &Parent> {
        self.far()
            .filter(move |it| it.contact.last_answered().is_some() && !it.contact.is_lost(now, ASK_RELAY))
    }

    /// The streams that come from another city.
    pub fn far_streams(&self, now: Time) -> StreamMask {
        self.answering_far(now).fold(0, |mask, parent| mask | parent.subscription.streams)
    }

    pub fn far_source(&self, now: Time, stream: u8) -> Option<Source> {
        let feeding = self.answering_far(now).filter(|it| it.subscription.streams >> stream & 1 == 1);
        feeding.max_by_key(|parent| parent.wanted_until).map(|parent| parent.contact.source())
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
