//! Brings nodes to the newest roster. One that is taken is passed down the push, and every ask says which its sender has.

use std::net::SocketAddr;

use larkspur_base::{Event, Network, Roster, RosterProof, SignedRoster};
use larkspur_types::Time;
use larkspur_wire::{Body, Message};

use super::Node;

impl Node {
    pub fn signed_roster(&self) -> Option<&SignedRoster> {
        self.roster_proof.0.as_deref()
    }

    pub fn show_roster(&mut self, to: &[SocketAddr], network: &mut impl Network) {
        network.send(to, self.cx.outbox.encode(&Body::Roster(self.roster_proof.clone()), &[]));
    }

    /// A node that is behind shows what it has too, and is answered with the newer.
    pub(super) fn compare_rosters(&mut self, message: &Message, network: &mut impl Network) {
        let shows_own = match &message.body {
            Body::Ask(ask) => ask.roster != self.roster_proof.rank(),
            Body::Roster(shown) => {
                self.learn_roster(shown);
                shown.rank() < self.roster_proof.rank()
            }
            _ => false,
        };
        if shows_own {
            self.show_roster(&[message.from], network);
        }
    }

    /// An intake whose config lists the voters takes no other's config for its own, and no node can forget a stream.
    pub fn learn_roster(&mut self, shown: &RosterProof) {
        let Some(signed) = shown.0.as_ref().filter(|it| self.roster_proof.yields_to(&it.roster)) else {
            return;
        };
        let is_founder = self.cx.intake_keys().is_some() && !self.cx.roster().is_unknown();
        if signed.roster.version == 0 && is_founder
            || signed.roster.members.len() < self.cx.roster().members.len()
        {
            return;
        }
        if signed.is_true(self.network(), &self.cx.config().credentials) {
            self.take_roster(&signed.roster, shown.clone());
        } else {
            self.cx.counters.forged_messages += 1;
        }
    }

    /// For an intake, with a roster that was chosen, or with its first once it has recovered under that.
    pub fn vouch_for_roster(&mut self, roster: &Roster) {
        if self.roster_proof.yields_to(roster) && roster.members.len() >= self.cx.roster().members.len() {
            self.take_roster(roster, RosterProof::of(roster, self.network(), &self.cx.config().credentials));
        }
    }

    pub(super) fn take_roster(&mut self, roster: &Roster, proof: RosterProof) {
        self.roster_proof = proof;
        let moved = self.cx.follow_roster(roster.clone());
        self.moved_intakes.get_or_insert_default().extend(moved);
    }

    /// If a roster has been taken since the last call, makes room for its streams, and returns the indexes with new
    /// addresses. Call it before any other input is handled.
    pub fn follow_roster(&mut self, now: Time) -> Option<Vec<u8>> {
        let moved = self.moved_intakes.take()?;
        let (version, config) = (self.cx.roster().version, self.cx.config());
        self.streams.widen(now, config.intakes.len());
        if let Some(meter) = &mut self.meter {
            meter.widen(now, config.intakes.len());
        }
        self.seats.follow(&config.intakes, &moved);
        if version > 0 {
            self.cx.events.emit(now, Event::RosterChanged { version });
        }
        Some(moved)
    }

    /// Tells its subscribers of a change, and the `intakes`.
    pub fn spread_roster(&mut self, intakes: impl Iterator<Item = SocketAddr>, network: &mut impl Network) {
        if self.cx.roster().version > 0 {
            let to = Vec::from_iter(intakes.chain(self.multicast.subscriber_addresses()));
            self.show_roster(&to, network);
        }
    }
}
