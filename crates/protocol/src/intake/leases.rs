//! Answers edges' asks for leases, and tells the other intakes who is there.

use std::net::SocketAddr;

use larkspur_credentials::MacKey;
use larkspur_types::Time;

use super::Intake;
use crate::courier;
use crate::datagram::Network;
use crate::lease::Asker;
use crate::multicast::send_to_intake;
use crate::origins::OriginAsk;
use crate::position::{Positions, Progress};
use crate::timing::INTAKE_LAGS_AFTER;
use crate::wire::{
    AskBatch, Body, Confirmation, Grant, GrantBatch, LeaseAsk, Pulse, Sighting, Sightings, SignedAsk,
    SignedGrant, Wants, in_datagrams,
};

fn asker(ask: &LeaseAsk) -> Asker {
    Asker { edge: ask.edge, incarnation: ask.nonce.incarnation }
}

fn origin_ask(Sighting { edge, nonce, progress, about, .. }: &Sighting) -> OriginAsk {
    OriginAsk {
        id: (*edge, nonce.incarnation),
        address: about.address,
        sent: nonce.sent,
        table: progress.table,
        predecessor: about.predecessor,
    }
}

/// What an agent has applied counts for nothing while its cache skips the gate.
fn without_purges(progress: &Progress) -> Progress {
    Progress { positions: Positions::zero(progress.positions.len()), table: progress.table }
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
            let is_unguarded = ask.about.as_ref().is_some_and(|about| about.is_unguarded(ask.edge));
            let progress = match is_unguarded {
                true => without_purges(&ask.progress),
                false => self.early_claims.credit(now, asker(ask), ask, &self.node.streams),
            };
            let is_newest =
                self.hear_asker(now, asker(ask), (ask.nonce.sent, ask.dated), &progress, is_unguarded);
            if let Some(sighting) = Sighting::of(ask) {
                // The others would take a stale ask for a sign of life. Only the first copy of a goodbye gets this far.
                if signed.is_goodbye() || probe.is_some() && !self.fleet.reads_backlog(now) {
                    self.unshared.push(sighting.clone());
                }
                if is_newest && probe.is_some() {
                    self.origins.hear_request(now, &origin_ask(&sighting), sighting.about.wants_origin_lease);
                }
                self.count_server(now, sighting, is_newest);
            }
            self.hear_echo(now, ask);
            let answer = confirmed.as_ref().filter(|_| probe.is_some() && ask.wants != Wants::Nothing);
            if let Some((as_of, confirmation)) = answer {
                let date = (ask.wants == Wants::Lease)
                    .then(|| self.granter.grant(asker(ask), &progress, *as_of))
                    .flatten();
                let origins = self.origins.grant((ask.edge, ask.nonce.incarnation));
                grants.push(SignedGrant::new(
                    Grant { answers: ask.nonce, date, origins },
                    confirmation,
                    &key,
                ));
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
            network: self.node.network(),
            vouch: self.node.streams.vouch(now, &demand.positions),
            table: demand.table,
        };
        Some((own.as_of, confirmation))
    }

    /// The edge's key, if the ask is that edge's and of this network. A revoked edge has none.
    fn authenticate(&mut self, signed: &SignedAsk) -> Option<MacKey> {
        let key = self.node.cx.key_of(signed.ask.edge).filter(|key| signed.is_authentic(key));
        self.node.cx.counters.forged_lease_messages += u64::from(key.is_none());
        key.filter(|_| signed.ask.network == self.node.network())
    }

    pub(super) fn handle_sightings(&mut self, now: Time, sightings: Sightings) {
        self.fleet.hear_count(now, sightings.sound_servers);
        for sighting in sightings.unpack() {
            if sighting.network == self.node.network() && !self.node.cx.revoked.contains(&sighting.edge) {
                let asker = Asker { edge: sighting.edge, incarnation: sighting.nonce.incarnation };
                let is_unguarded = sighting.about.is_unguarded(sighting.edge);
                let progress =
                    if is_unguarded { &without_purges(&sighting.progress) } else { &sighting.progress };
                let times = (sighting.nonce.sent, sighting.dated);
                let is_newest = self.hear_asker(now, asker, times, progress, is_unguarded);
                self.count_server(now, sighting, is_newest);
            }
        }
    }

    /// Takes an ask that came here or to another intake. Returns whether it is its process's newest.
    fn hear_asker(
        &mut self,
        now: Time,
        asker: Asker,
        (sent, dated): (Time, Time),
        progress: &Progress,
        is_unguarded: bool,
    ) -> bool {
        self.granter.hear(now, asker, sent, progress, dated);
        let is_newest = self.granter.has_heard(asker, sent);
        if is_newest && self.unguarded.hear(now, asker, is_unguarded && sent != Time::NEVER) {
            self.fleet.end_hold(asker.edge, asker.incarnation);
        }
        is_newest
    }

    fn count_server(&mut self, now: Time, sighting: Sighting, is_newest: bool) {
        if is_newest {
            self.origins.hear_edge(&origin_ask(&sighting));
        }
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
        for sightings in Sightings::pack(std::mem::take(&mut self.unshared), self.fleet.sound_servers) {
            self.tell_intakes(now, &Body::Sightings(sightings), network);
        }
    }

    fn tell_intakes(&mut self, now: Time, body: &Body, network: &mut impl Network) {
        for intake in self.overlay.other_intakes() {
            send_to_intake(now, &self.overlay, intake, body, &[], &mut self.node.cx.outbox, network);
        }
    }
}
