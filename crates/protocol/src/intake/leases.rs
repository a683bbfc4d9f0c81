//! Answers edges' asks for leases, and tells the other intakes who is there.

use std::net::SocketAddr;

use larkspur_credentials::MacKey;
use larkspur_types::Time;

use super::Intake;
use crate::courier;
use crate::datagram::Network;
use crate::lease::Asker;
use crate::multicast::send_to_intake;
use crate::timing::{HOLDS_INTERVAL, INTAKE_LAGS_AFTER};
use crate::wire::{
    AskBatch, Body, Confirmation, Grant, GrantBatch, LeaseAsk, Pulse, Sighting, Sightings, SignedAsk,
    SignedGrant, Wants, in_datagrams,
};

fn asker(ask: &LeaseAsk) -> Asker {
    Asker { edge: ask.edge, incarnation: ask.nonce.incarnation }
}

impl Intake {
    pub(super) fn handle_lease_asks(
        &mut self,
        now: Time,
        from: SocketAddr,
        batch: Box<AskBatch>,
        network: &mut impl Network,
    ) {
        if batch.intake != self.replication.index() {
            return courier::pass_up(now, from, batch, Some(&self.overlay), &mut self.node.cx, network);
        }
        let AskBatch { trail, probe, asks, .. } = *batch;
        let confirmed = self.confirm(now);
        let (mut grants, known) = (Vec::new(), self.fleet.count());
        for signed in asks.unpack() {
            let ask = &signed.ask;
            if self.granter.has_heard(asker(ask), ask.nonce.sent) {
                continue;
            }
            let Some(key) = self.authenticate(&signed) else { continue };
            let progress = self.early_claims.credit(now, asker(ask), ask, &self.node.streams);
            self.granter.hear(now, asker(ask), ask.nonce.sent, &progress, ask.dated);
            if let Some(sighting) = Sighting::of(ask) {
                // The others would take a stale ask for a sign of life. Only the first copy of a goodbye gets this far.
                if signed.is_goodbye() || probe.is_some() && !self.fleet.reads_backlog(now) {
                    self.unshared.push(sighting.clone());
                }
                self.count_server(now, sighting);
            }
            self.hear_echo(now, ask);
            let answer = confirmed.as_ref().filter(|_| probe.is_some() && ask.wants != Wants::Nothing);
            if let Some((as_of, confirmation)) = answer {
                let date = (ask.wants == Wants::Lease)
                    .then(|| self.granter.grant(asker(ask), &progress, *as_of))
                    .flatten();
                grants.push(SignedGrant::new(Grant { answers: ask.nonce, date }, confirmation, &key));
            }
        }
        // Whoever finds a new server serving should find it at every intake.
        if self.fleet.count() > known {
            self.share_sightings(now, network);
        }
        let Some((probe, (as_of, confirmation))) = probe.zip(confirmed) else { return };
        let is_poor = now - as_of > INTAKE_LAGS_AFTER || self.overlay.is_lossy() || self.leaves_by.is_some();
        for grants in in_datagrams(grants, &(&confirmation, &trail)) {
            let batch = GrantBatch {
                trail: trail.clone(),
                probe,
                pulse: Pulse::at(as_of),
                is_poor,
                grants: (!grants.is_empty()).then(|| (confirmation.clone(), grants)),
            };
            self.node.cx.outbox.send(from, &Body::LeaseGrants(Box::new(batch)), network);
        }
    }

    /// What this intake can confirm, and when that confirmation began.
    fn confirm(&self, now: Time) -> Option<(Time, Confirmation)> {
        let own = self.node.lease.valid(now).filter(|_| self.replication.is_recovered())?;
        let demand = self.granter.demand(&own.demand);
        let confirmation = Confirmation {
            intake: self.replication.index(),
            address: self.node.cx.address(),
            clock: self.node.cx.nonce(now),
            era: self.node.era(),
            vouch: self.node.streams.vouch(now, &demand.positions),
            table: demand.table,
        };
        Some((own.as_of, confirmation))
    }

    /// The edge's key, if the ask is that edge's and of this era. A revoked edge has none.
    fn authenticate(&mut self, signed: &SignedAsk) -> Option<MacKey> {
        let key = self.node.cx.key_of(signed.ask.edge).filter(|key| signed.is_authentic(key));
        self.node.cx.counters.forged_lease_messages += u64::from(key.is_none());
        key.filter(|_| signed.ask.era == self.node.era())
    }

    pub(super) fn handle_sightings(&mut self, now: Time, sightings: Sightings) {
        for sighting in sightings.unpack() {
            if sighting.era == self.node.era() && !self.node.cx.revoked.contains(&sighting.edge) {
                let asker = Asker { edge: sighting.edge, incarnation: sighting.nonce.incarnation };
                self.granter.hear(now, asker, sighting.nonce.sent, &sighting.progress, sighting.dated);
                self.count_server(now, sighting);
            }
        }
    }

    fn count_server(&mut self, now: Time, sighting: Sighting) {
        // A goodbye goes straight to each intake, and overtakes the asks that couriers still carry.
        let asker = Asker { edge: sighting.edge, incarnation: sighting.nonce.incarnation };
        if sighting.dated != Time::NEVER && self.granter.has_left(asker) {
            return;
        }
        self.receipts.hear_aged(sighting.edge, sighting.about.aged_table);
        self.fleet.hear(now, sighting);
    }

    fn hear_echo(&mut self, now: Time, ask: &LeaseAsk) {
        // A goodbye has an endless date, which is no reading of a clock.
        if let Some(echo) = ask.echo.filter(|&echo| self.node.cx.has_sent(now, echo))
            && ask.nonce.sent != Time::NEVER
            && self.node.cx.roster().voters().count() == 1
            && let Some(address) = self.fleet.address_of(ask.edge)
        {
            self.node.hear_clock(now, echo.sent, address, ask.nonce);
        }
    }

    /// So every intake can count all servers. One that still waits for an edge which has turned here learns that too.
    pub(super) fn share_sightings(&mut self, now: Time, network: &mut impl Network) {
        for sightings in Sightings::pack(std::mem::take(&mut self.unshared)) {
            self.tell_intakes(now, &Body::Sightings(sightings), network);
        }
    }

    pub(super) fn share_holds(&mut self, now: Time, network: &mut impl Network) {
        if self.next_holds <= now {
            self.next_holds = now + HOLDS_INTERVAL;
            let holds = self.fleet.take_holds_to_tell();
            for holds in in_datagrams(holds, &()).into_iter().filter(|holds| !holds.is_empty()) {
                self.tell_intakes(now, &Body::Holds(holds), network);
            }
        }
    }

    /// Tells the others, by detours too, that every server has had the changes of origin up to this version.
    pub fn share_routes_done(&mut self, now: Time, version: u64, network: &mut impl Network) {
        self.tell_intakes(now, &Body::RoutesDone(version), network);
    }

    pub(super) fn hear_routes_done(&mut self, version: u64) {
        self.others_routes_done = (self.network(), version.max(self.others_routes_done()));
    }

    /// The most that another intake of this network has shared.
    pub fn others_routes_done(&self) -> u64 {
        let (network, version) = self.others_routes_done;
        if network == self.network() { version } else { 0 }
    }

    fn tell_intakes(&mut self, now: Time, body: &Body, network: &mut impl Network) {
        for intake in self.overlay.other_intakes() {
            send_to_intake(now, &self.overlay, intake, body, &[], &mut self.node.cx.outbox, network);
        }
    }
}
