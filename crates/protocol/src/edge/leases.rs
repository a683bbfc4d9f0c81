//! An edge's side of its lease: what it asks, what it makes of the answers, and its work as a courier.

use std::net::SocketAddr;

use larkspur_types::Time;

use super::Edge;
use crate::courier::{self, GOODBYES};
use crate::datagram::Network;
use crate::event::Event;
use crate::host::EdgeHost;
use crate::multicast::Overlay;
use crate::origins::OriginGrant;
use crate::position::Progress;
use crate::start::Start;
use crate::symptom::Symptom;
use crate::wire::{
    About, AskBatch, Body, Confirmation, Consignment, GrantBatch, Handout, LeaseAsk, PackedAsks, SignedAsk,
    SignedGrant, Trail, Wants,
};

/// Intakes remember an edge's name, so after the first few only one `About` in so many carries it across the world.
const ABOUTS_PER_NAME: u32 = 8;

impl Edge {
    /// Every intake is told them.
    pub fn set_symptoms(&mut self, symptoms: impl IntoIterator<Item = Symptom>) {
        self.remarks.health = symptoms.into_iter().fold(0, |health, symptom| health | symptom as u16);
    }

    /// Its cache asks the origins that the table names, and so needs an [origin lease](EdgeHost::lease_origins).
    pub fn use_origins(&mut self) {
        self.origin_lease.get_or_insert_default();
    }

    pub(super) fn void_origin_lease(&mut self, now: Time, host: &mut impl EdgeHost) {
        if let Some(lease) = &mut self.origin_lease {
            lease.void(now);
            host.lease_origins(Time::ZERO);
        }
    }

    fn adopt_origin_lease(&mut self, now: Time, grant: OriginGrant, host: &mut impl EdgeHost) {
        let lease = self.origin_lease.as_mut().filter(|_| self.node.lease.is_valid(now));
        if let Some(until) = lease.and_then(|lease| lease.adopt(now, grant)) {
            host.lease_origins(until);
        }
    }

    pub(super) fn symptoms(&self) -> Vec<Symptom> {
        Symptom::all_in(self.remarks.health).collect()
    }

    /// The machine has been frozen together with its clock, so the lease may be much older than it looks.
    pub fn handle_lost_time(&mut self, now: Time, host: &mut impl EdgeHost) {
        host.withdraw_confirmation();
        self.void_origin_lease(now, host);
        if self.node.lease.is_valid(now) {
            self.node.cx.events.emit(now, Event::TimeLost);
        }
        self.node.lease.void(now);
    }

    /// Asks unbidden if that is due, and gives the courier its tick.
    pub(super) fn ask_for_lease(&mut self, now: Time, network: &mut impl Network) {
        let (own, is_confirmed) = (self.node.cx.address(), self.node.lease.is_valid(now));
        if let Some(courier) = self.schedule.take_turn(now, own, self.feeders(), is_confirmed) {
            self.consign_ask(now, courier, false, network);
        }
        self.courier.notice_progress(now, &self.node.streams.claimed());
        self.courier.tick(now, self.city.overlay(), &mut self.node.cx, network);
    }

    /// They may include this edge.
    fn feeders(&self) -> Vec<SocketAddr> {
        let (own, feeders) = (self.node.cx.address(), self.city.feeders());
        feeders
            .iter()
            .copied()
            .chain((self.city.is_feeder() && !feeders.contains(&own)).then_some(own))
            .collect()
    }

    fn consign_ask(&mut self, now: Time, courier: SocketAddr, is_polled: bool, network: &mut impl Network) {
        let has_about = self.schedule.take_about(now, self.node.lease.is_valid(now))
            || Symptom::CacheUnguarded.is_in(self.remarks.health);
        let about = has_about.then(|| Box::new(self.about(now)));
        let Some(signed) = self.sign_ask(now, self.node.lease.dated(), self.wants(now), about) else {
            return;
        };
        let consignment = Consignment { signed, is_polled };
        if courier == self.node.cx.address() {
            self.courier.take(now, courier, consignment);
        } else {
            self.node.cx.outbox.send(courier, &Body::LeaseAsk(Box::new(consignment)), network);
        }
    }

    /// Returns when to call again.
    pub(super) fn run_courier(&mut self, now: Time, host: &mut impl EdgeHost) -> Time {
        if self.courier.due() <= now {
            let applied = self.node.streams.claimed();
            let polls = self.courier.step(now, applied, self.city.overlay(), &mut self.node.cx, host);
            self.hand_out(now, polls, host);
        }
        self.courier.due()
    }

    fn hand_out(&mut self, now: Time, handouts: Vec<(SocketAddr, Handout)>, host: &mut impl EdgeHost) {
        for (member, handout) in handouts {
            if member == self.node.cx.address() {
                self.take_handout(now, member, handout, host);
            } else {
                self.node.cx.outbox.send(member, &Body::LeaseGrant(Box::new(handout)), host);
            }
        }
    }

    pub(super) fn take_handout(
        &mut self,
        now: Time,
        from: SocketAddr,
        handout: Handout,
        host: &mut impl EdgeHost,
    ) {
        if let Some((confirmation, signed)) = handout.grant {
            self.take_grant(now, from, confirmation, &signed, host);
            self.adopt_confirmation(now, host);
        }
        if handout.is_poll && self.schedule.take_poll(now, from) {
            self.consign_ask(now, from, true, host);
        }
    }

    fn wants(&self, now: Time) -> Wants {
        let is_far_behind = !self.node.lease.is_valid(now) && self.node.catch_up.backlog().is_long();
        if self.start.is_resuming() || is_far_behind { Wants::Goal } else { Wants::Lease }
    }

    fn about(&mut self, now: Time) -> About {
        let cx = &self.node.cx;
        let repaired = cx.counters.frames_repaired;
        let (before, since) = std::mem::replace(&mut self.remarks.repaired, (repaired, now));
        self.remarks.abouts = self.remarks.abouts.wrapping_add(1);
        let gives_name = self.remarks.abouts < ABOUTS_PER_NAME
            || self.remarks.abouts.is_multiple_of(ABOUTS_PER_NAME)
            || Symptom::CacheUnguarded.is_in(self.remarks.health);
        About {
            address: cx.address(),
            city: cx.config().city.clone(),
            is_confirmed: self.node.lease.is_valid(now),
            aged_table: self.node.table.aged(),
            loss_percent: self.city.overlay().map(Overlay::loss_percent),
            repaired_frames_per_s: ((repaired - before) as f64 / (now - since).as_secs_f64()) as u32,
            health: self.remarks.health,
            name: gives_name.then(|| self.keys().name.clone()),
            wants_origin_lease: self.origin_lease.as_ref().is_some_and(|lease| lease.is_due(now)),
            predecessor: self.origin_lease.as_ref().and_then(|lease| lease.predecessor),
        }
    }

    fn sign_ask(&self, now: Time, dated: Time, wants: Wants, about: Option<Box<About>>) -> Option<SignedAsk> {
        let keys = self.node.cx.edge_keys()?;
        let ask = LeaseAsk {
            edge: keys.id,
            nonce: self.node.cx.nonce(now),
            network: self.node.network(),
            progress: self.node.progress(),
            claims: self.node.streams.claims(),
            dated,
            wants,
            echo: self.remarks.echo,
            about,
        };
        Some(SignedAsk::new(ask, &keys.key))
    }

    pub(super) fn handle_grants(&mut self, now: Time, batch: Box<GrantBatch>, host: &mut impl EdgeHost) {
        let Some(batch) = courier::pass_down(batch, &mut self.node.cx, host) else { return };
        let handouts = self.courier.hear_answer(now, batch, &self.node.cx);
        self.hand_out(now, handouts, host);
    }

    fn take_grant(
        &mut self,
        now: Time,
        courier: SocketAddr,
        confirmation: Confirmation,
        signed: &SignedGrant,
        host: &mut impl EdgeHost,
    ) {
        let (grant, cx) = (signed.grant, &mut self.node.cx);
        // A new process speaks in the network with no identity, which it may once have left.
        let has_left = confirmation.network < self.past.latest;
        if has_left || !cx.has_sent(now, grant.answers) || confirmation.network != cx.outbox.network {
            return;
        }
        if !cx.edge_keys().is_some_and(|keys| signed.is_authentic(&confirmation, &keys.key)) {
            cx.counters.forged_lease_messages += 1;
            return;
        }
        let Confirmation { intake, address, clock, vouch, table, .. } = confirmation;
        let demand = Progress { positions: vouch.positions(), table };
        let asked = grant.answers.sent;
        self.remarks.echo = Some(clock).filter(|_| self.node.cx.roster().voters().count() == 1);
        self.node.cx.move_intake(intake, address);
        self.node.hear_clock(now, asked, address, clock);
        if self.node.streams.shows_lost_time(now, &vouch) {
            self.handle_lost_time(now, host);
        }
        self.node.streams.hear_vouch(asked, now, &vouch);
        self.try_bookmark(now, &vouch, host);
        self.review_bookmark(now, &demand.positions, true, host);
        self.node.catch_up.set_goal(now, asked, demand.positions.clone());
        self.node.catch_up.hear_clock(now, intake, clock);
        if self.schedule.hear_answer(asked) && (grant.date.is_some() || self.wants(now) == Wants::Goal) {
            self.schedule.hear_grant(now, intake, courier, &self.feeders());
        }
        // With or without a date, it is an intake's own word on where the streams stand.
        if !matches!(self.start, Start::Settled | Start::Resuming { .. }) {
            self.start_from(now, &demand.positions, host);
        }
        if let Some(date) = grant.date.filter(|&date| date <= now && !self.start.is_resuming()) {
            self.node.lease.offer(now, date, demand);
        }
        if let Some(origins) = grant.origins {
            self.adopt_confirmation(now, host);
            self.adopt_origin_lease(now, origins, host);
        }
    }

    /// Tells receipts not to wait for this edge, by every way that there is. Its feeders may be stopping too.
    pub(super) fn say_goodbye(&mut self, network: &mut impl Network) {
        let now = self.next_tick;
        let about = Some(Box::new(self.about(now)));
        let Some(ask) = self.sign_ask(Time::NEVER, Time::NEVER, Wants::Nothing, about) else { return };
        let (overlay, cx) = (self.city.overlay(), &mut self.node.cx);
        let mut repeat =
            |to: &[SocketAddr], message: &[u8]| (0..GOODBYES).for_each(|_| network.send(to, message));
        let roster = cx.roster().clone();
        for intake in (0..self.node.streams.count() as u8).filter(|&intake| roster.has(intake)) {
            let batch = AskBatch { intake, trail: Trail::new(), probe: None, asks: PackedAsks::fill([&ask]) };
            let to = courier::intake_address(intake, overlay, cx);
            repeat(&[to], cx.outbox.encode(&Body::LeaseAsks(Box::new(batch)), &[]));
        }
        let consignment = || Consignment { signed: ask.clone(), is_polled: false };
        repeat(self.city.feeders(), cx.outbox.encode(&Body::LeaseAsk(Box::new(consignment())), &[]));
        self.courier.take(now, cx.address(), consignment());
        self.courier.flush(now, overlay, cx, network);
    }
}
