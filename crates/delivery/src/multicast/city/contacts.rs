//! Those whom a server asks inside its city: itself, its parents, its head, and the line of succession while the head is in doubt.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_base::timing::Cadence;
use larkspur_types::Time;
use larkspur_wire::GossipAnswer;

use crate::contact::{Contact, LostShare};

#[derive(Default)]
pub(super) struct CityContacts {
    all: Vec<Contact>,
    /// The head, while it need be asked only at this interval.
    pub spared: Option<(SocketAddr, Duration)>,
    /// How long their answers wait to be read.
    pub queue: Duration,
    loss: LostShare,
}

impl CityContacts {
    pub fn get(&self, address: SocketAddr) -> Option<&Contact> {
        self.all.iter().find(|contact| contact.address == address)
    }

    pub fn get_mut(&mut self, address: SocketAddr) -> Option<&mut Contact> {
        self.all.iter_mut().find(|contact| contact.address == address)
    }

    /// A server's answers to itself cross no network, and so say nothing of its loss.
    pub fn hear_answer(&mut self, now: Time, from: SocketAddr, answer: &GossipAnswer, is_own: bool) {
        let Some(contact) = self.all.iter_mut().find(|contact| contact.address == from) else { return };
        if !is_own {
            self.loss.hear_answer(now, contact, answer.nonce.sent, answer.waited());
        }
        contact.answered(now, answer.nonce.sent, answer.waited(), answer.pulse);
    }

    pub fn ask_soon(&mut self, address: SocketAddr) {
        if let Some(contact) = self.get_mut(address) {
            contact.ask_soon();
        }
    }

    pub fn forget(&mut self, address: SocketAddr) {
        self.all.retain(|contact| contact.address != address);
    }

    pub fn is_lost(&self, now: Time, address: SocketAddr) -> bool {
        self.get(address).is_some_and(|contact| contact.is_lost(now))
    }

    /// Keeps only the `wanted`, and returns those that are due to be asked.
    pub fn turns(&mut self, now: Time, wanted: &[SocketAddr], cadence: Cadence) -> Vec<SocketAddr> {
        self.all.retain(|contact| wanted.contains(&contact.address));
        for &address in wanted {
            if self.get(address).is_none() {
                self.all.push(Contact::new(address));
            }
        }
        let is_due = |contact: &mut Contact| {
            let spared = self.spared.filter(|&(head, _)| head == contact.address);
            contact.usual_loss = self.loss;
            contact.take_turn(
                now,
                spared.map_or(cadence, |(_, interval)| Cadence { interval, ..cadence }),
                self.queue,
            )
        };
        self.all.iter_mut().filter_map(|contact| is_due(contact).then_some(contact.address)).collect()
    }
}
