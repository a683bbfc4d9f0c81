//! Brings nodes to the newest roster. One that is taken is passed down the push, and every ask says which its sender has.
//!
//! A node that meets a *rival* roster, which was chosen on another side of a fork, tells both sides' intakes. So does an
//! intake that meets one which is too far ahead to name its own.

use std::net::SocketAddr;

use larkspur_base::timing::HOUSEKEEPING_INTERVAL;
use larkspur_base::{Event, Network, Roster, RosterProof, SignedRoster};
use larkspur_types::Time;
use larkspur_wire::{Body, Message};

use super::{Node, RivalRoster};

impl Node {
    pub fn signed_roster(&self) -> Option<&SignedRoster> {
        self.roster_proof.0.as_deref()
    }

    pub fn show_roster(&mut self, to: &[SocketAddr], network: &mut impl Network) {
        network.send(to, self.cx.outbox.encode(&Body::Roster(self.roster_proof.clone()), &[]));
    }

    /// A node that is behind shows what it has too, and is answered with the newer.
    pub(super) fn compare_rosters(&mut self, now: Time, message: &Message, network: &mut impl Network) {
        let shows_own = match &message.body {
            Body::Ask(ask) => ask.roster != self.roster_proof.label(),
            Body::Roster(shown) => {
                self.learn_roster(shown);
                self.meet_rival(now, shown, network);
                self.roster_proof.roster().is_some_and(|own| shown.precedes(own))
            }
            _ => false,
        };
        if shows_own {
            self.show_roster(&[message.from], network);
        }
    }

    /// The roster of another side of a fork, until one of the two has superseded the other.
    pub fn rival_roster(&self) -> Option<&Roster> {
        self.met_roster().filter(|roster| self.is_rival(roster))
    }

    /// One that has outrun this intake's, until its own voters have contested it.
    pub fn doubted_roster(&self) -> Option<&Roster> {
        self.met_roster().filter(|roster| self.doubts(roster))
    }

    fn met_roster(&self) -> Option<&Roster> {
        self.rival.as_ref().filter(|rival| rival.network == self.network())?.proof.roster()
    }

    fn doubts(&self, roster: &Roster) -> bool {
        self.cx.intake_keys().is_some()
            && self.roster_proof.roster().is_some_and(|own| own.is_outrun_by(roster))
    }

    fn would_take(&self, roster: &Roster) -> bool {
        self.roster_proof.precedes(roster) && !self.doubts(roster)
    }

    /// Whether only an operator can say if these intakes or their rivals are the network's.
    pub fn is_contested(&self) -> bool {
        self.rival_roster().is_some_and(|rival| !rival.precedes(self.cx.roster()))
    }

    fn is_rival(&self, roster: &Roster) -> bool {
        self.roster_proof.roster().is_some_and(|own| own.is_rival_of(roster))
    }

    fn meet_rival(&mut self, now: Time, shown: &RosterProof, network: &mut impl Network) {
        let Some(roster) = shown.roster().filter(|it| self.is_rival(it) || self.doubts(it)) else { return };
        let is_due = self.rival.as_ref().is_none_or(|rival| rival.next_told <= now);
        // An earlier roster of a rival must not hide the one that contests.
        let would_hide = self.is_contested() && roster.precedes(self.cx.roster());
        if !is_due || would_hide || self.check_roster(self.network(), shown).is_none() {
            return;
        }
        self.rival = Some(RivalRoster {
            proof: shown.clone(),
            network: self.network(),
            next_told: now + HOUSEKEEPING_INTERVAL,
        });
        self.show_roster(&self.other_intakes_of(roster), network);
        let own_intakes = self.other_intakes_of(self.cx.roster());
        network.send(&own_intakes, self.cx.outbox.encode(&Body::Roster(shown.clone()), &[]));
    }

    fn other_intakes_of(&self, roster: &Roster) -> Vec<SocketAddr> {
        let present = roster.with_indexes().filter(|&(index, _)| roster.has(index));
        present.map(|(_, member)| member.address).filter(|&it| it != self.cx.address()).collect()
    }

    /// An intake whose config lists the voters takes no other's config for its own, and no node can forget a stream.
    pub fn learn_roster(&mut self, shown: &RosterProof) {
        let Some(signed) = shown.0.as_ref().filter(|it| self.would_take(&it.roster)) else {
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
        if self.would_take(roster) && roster.members.len() >= self.cx.roster().members.len() {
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
        self.addresses.follow(&config.intakes, &moved);
        if version > 0 {
            self.cx.events.emit(now, Event::RosterChanged { version });
        }
        Some(moved)
    }

    /// Tells its subscribers of a change, and the `intakes`, and any rivals.
    pub fn spread_roster(&mut self, intakes: impl Iterator<Item = SocketAddr>, network: &mut impl Network) {
        if self.cx.roster().version > 0 {
            let rivals = self.rival_roster().into_iter().flat_map(|rival| self.other_intakes_of(rival));
            let to = Vec::from_iter(intakes.chain(rivals).chain(self.multicast.subscriber_addresses()));
            self.show_roster(&to, network);
        }
    }
}
