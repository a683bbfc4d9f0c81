//! Keeps networks apart. A node takes nothing from another network but its introduction, and answers with its own.

use std::net::SocketAddr;

use larkspur_base::{Event, Network, NetworkId, Roster, RosterProof};
use larkspur_types::Time;
use larkspur_wire::{Body, Introduction, Message};

use super::{Decoded, Node};

impl Node {
    pub fn network(&self) -> NetworkId {
        self.cx.outbox.network
    }

    /// Only for a node that holds nothing of another.
    pub fn enter_network(&mut self, now: Time, network: NetworkId, has_drawn: bool) {
        self.set_network(network);
        self.cx.events.emit(now, Event::NetworkEntered { network, has_drawn });
    }

    pub fn set_network(&mut self, network: NetworkId) {
        (self.cx.outbox.network, self.roster_proof, self.remembered) =
            (network, RosterProof::default(), None);
        self.table.network = network;
        self.catch_up.unsifted.clear();
        self.catch_up.restart_worker();
    }

    /// The roster, if the intakes of that network have signed it.
    pub fn check_roster<'a>(&mut self, network: NetworkId, shown: &'a RosterProof) -> Option<&'a Roster> {
        let signed = shown.0.as_ref()?;
        let is_true = signed.is_true(network, &self.cx.config().credentials);
        self.cx.counters.forged_messages += u64::from(!is_true);
        is_true.then_some(&signed.roster)
    }

    /// Goes by another network's roster as it would by a config, and shows it to nobody.
    pub fn borrow_roster(&mut self, roster: &Roster) {
        self.take_roster(roster, RosterProof::default());
    }

    pub(super) fn meet_foreigner<'a>(
        &mut self,
        now: Time,
        theirs: NetworkId,
        message: Message<'a>,
        network: &mut impl Network,
    ) -> Decoded<'a> {
        self.introduce(now, message.from, &message.body, network);
        match message.body {
            // It names no position, and its answer follows the introduction.
            Body::Join(_) => Decoded::Own(message),
            _ => Decoded::Foreign(theirs, message),
        }
    }

    pub(super) fn introduce(&mut self, now: Time, to: SocketAddr, heard: &Body, network: &mut impl Network) {
        let is_reply = match heard {
            Body::Introduction(theirs) if theirs.is_reply => return,
            heard => matches!(heard, Body::Introduction(_)),
        };
        // An intake with no roster to show may begin a network, which must be later than the one that this server was in.
        let is_blank =
            matches!(heard, Body::Introduction(theirs) if theirs.is_intake && theirs.roster.0.is_none());
        let own = self.network();
        let (shown, roster) = match self.remembered.as_ref().filter(|_| is_blank) {
            Some((network, proof)) => (*network, proof.clone()),
            None => (own, self.roster_proof.clone()),
        };
        let is_intake = self.cx.intake_keys().is_some();
        let introduction =
            Introduction { roster, is_confirmed: self.lease.is_valid(now), is_intake, is_reply };
        self.cx.outbox.network = shown;
        self.cx.outbox.send(to, &Body::Introduction(introduction), network);
        self.cx.outbox.network = own;
    }
}
