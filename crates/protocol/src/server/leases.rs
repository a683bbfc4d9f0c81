//! A server's side of its lease: what it asks, what it makes of the answers, and its work as a courier.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_base::timing::{ABOUT_INTERVAL, FEEDER_ABOUT_INTERVAL, QUIET_ABOUT_INTERVAL};
use larkspur_base::{Event, Network};
use larkspur_credentials::{HeldKeys, ShortKey};
use larkspur_delivery::courier::{GOODBYES, OpenPoll, OwnProgress, REPEAT_COPIES};
use larkspur_delivery::{Overlay, courier};
use larkspur_streams::Start;
use larkspur_types::Time;
use larkspur_types::position::{Position, Progress};
use larkspur_wire::{
    About, Alias, AskBatch, BEGAN_BLANK, Body, CarriedAsk, CarriedGrant, Confirmation, CourierReply,
    CourierRequest, GrantBatch, LeaseAsk, OriginGrant, PURGES_LATE, PackedAsks, RollCall, ShortAsk,
    SignedAsk, Symptom, Trail, Wants,
};

use super::Server;
use crate::host::ServerHost;

const RELEASE: [&str; 3] =
    [env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR"), env!("CARGO_PKG_VERSION_PATCH")];

impl Server {
    /// Sets what is wrong on this server, which every intake is then told.
    pub fn set_symptoms(&mut self, symptoms: impl IntoIterator<Item = Symptom>) {
        let late = self.remarks.health & PURGES_LATE;
        self.remarks.health = symptoms.into_iter().fold(late, |health, symptom| health | symptom as u16);
    }

    /// Every intake is told this too.
    pub fn set_purges_late(&mut self, are_late: bool) {
        self.remarks.health = self.remarks.health & !PURGES_LATE | if are_late { PURGES_LATE } else { 0 };
    }

    /// Its cache asks the origins that the table names, and so needs an [origin lease](ServerHost::lease_origins).
    pub fn use_origins(&mut self) {
        self.origin_lease.asks_origins = true;
    }

    pub(super) fn void_origin_lease(&mut self, now: Time, host: &mut impl ServerHost) {
        self.origin_lease.void(now);
        self.hand_on_origin_lease(now, (Time::ZERO, Time::ZERO), host);
    }

    fn adopt_origin_lease(&mut self, now: Time, grant: OriginGrant, host: &mut impl ServerHost) {
        if self.node.lease.is_valid(now)
            && !self.past.goodbyes.has_said(self.holder_id())
            && let Some(times) = self.origin_lease.adopt(now, grant)
        {
            self.hand_on_origin_lease(now, times, host);
        }
    }

    fn hand_on_origin_lease(
        &mut self,
        now: Time,
        (overdue, until): (Time, Time),
        host: &mut impl ServerHost,
    ) {
        host.lease_grace(overdue, until);
        if self.origin_lease.asks_origins {
            host.lease_origins(until);
        }
        self.past.goodbyes.say_all(now);
    }

    fn wants_origin_lease(&self, now: Time) -> bool {
        self.origin_lease.is_due(now) && !self.past.goodbyes.has_said(self.holder_id())
    }

    pub(super) fn symptoms(&self) -> Vec<Symptom> {
        Symptom::all_in(self.remarks.health).collect()
    }

    /// The machine has been frozen together with its clock, so the lease may be much older than it looks.
    pub fn handle_lost_time(&mut self, now: Time, host: &mut impl ServerHost) {
        self.handle_freeze(now, None, host);
    }

    /// The same, by a sign that may show the most that was `lost`. Only that much is taken off the origin lease.
    pub fn handle_freeze(&mut self, now: Time, lost: Option<Duration>, host: &mut impl ServerHost) {
        host.withdraw_confirmation();
        match lost
            .filter(|_| self.origin_lease.asks_origins)
            .and_then(|it| self.origin_lease.shorten(now, it))
        {
            Some(until) => {
                // A grace can be shorter than the error in that measure.
                host.lease_grace(Time::ZERO, Time::ZERO);
                host.lease_origins(until);
            }
            None => self.void_origin_lease(now, host),
        }
        if self.node.lease.is_valid(now) {
            self.node.cx.events.emit(now, Event::TimeLost);
        }
        self.node.lease.void(now);
    }

    /// Asks unbidden if that is due, and gives the courier its tick.
    pub(super) fn ask_for_lease(&mut self, now: Time, network: &mut impl Network) {
        let keys = HeldKeys::of(self.keys().intakes);
        let state = (self.node.lease.is_valid(now), self.remarks.health, self.wants_origin_lease(now), keys);
        let has_news = std::mem::replace(&mut self.remarks.announced, state) != state;
        if let Some(courier) =
            self.schedule.take_turn(now, self.node.cx.address(), self.city.couriers(), has_news)
        {
            let about = self.take_about(now);
            let ask = CarriedAsk::Full(self.sign(self.full_ask(now, about)));
            self.consign(now, courier, CourierRequest { ask, is_polled: false }, 1, network);
        }
        self.courier.notice_progress(now, || self.node.streams.mark());
        self.courier.tick(now, &self.city, &mut self.node.cx, network);
    }

    /// Hands an ask to a courier, which may be this server itself.
    fn consign(
        &mut self,
        now: Time,
        courier: SocketAddr,
        request: CourierRequest,
        copies: usize,
        network: &mut impl Network,
    ) {
        if courier == self.node.cx.address() {
            return self.courier.take(now, courier, request);
        }
        let message = self.node.cx.outbox.encode(&Body::LeaseAsk(Box::new(request)), &[]);
        (0..copies).for_each(|_| network.send(&[courier], message));
    }

    /// Does the courier's work that is due, and answers the last poll if it can. Returns when to call again.
    pub(super) fn run_courier(&mut self, now: Time, host: &mut impl ServerHost) -> Time {
        if self.courier.due() <= now {
            let progress = OwnProgress {
                mark: self.node.streams.mark(),
                branches: self.node.lease.branches(),
                table: self.node.table.installed(),
                is_far_behind: self.wants(now) == Wants::Goal,
            };
            let polls = self.courier.step(now, progress, &self.city, &mut self.node.cx, host);
            self.hand_out(now, polls, host);
        }
        self.answer_poll(now, host);
        self.courier.due().min(self.schedule.open_poll.as_ref().map_or(Time::NEVER, |open| open.deadline))
    }

    fn answer_poll(&mut self, now: Time, network: &mut impl Network) {
        let Some(open) = &self.schedule.open_poll else { return };
        let wants_lease = self.wants(now) == Wants::Lease;
        let may_be_short = !wants_lease || self.node.streams.has_reached(&open.poll.call.mark);
        let is_due = |open: &mut OpenPoll| may_be_short || open.deadline <= now;
        let Some(OpenPoll { courier, poll, .. }) = self.schedule.open_poll.take_if(is_due) else { return };
        let about = self.take_about(now);
        let short = (may_be_short && about.is_none() && self.remarks.echo.is_none() && self.claims_purges())
            .then(|| self.short_ask(now, &poll.call, wants_lease));
        let ask = short.flatten().unwrap_or_else(|| CarriedAsk::Full(self.sign(self.full_ask(now, about))));
        let copies = if poll.is_repeat { REPEAT_COPIES } else { 1 };
        self.consign(now, courier, CourierRequest { ask, is_polled: true }, copies, network);
    }

    /// `None` if its table is too far from the courier's, or if it would claim the mark on other branches.
    fn short_ask(&self, now: Time, call: &RollCall, has_reached: bool) -> Option<CarriedAsk> {
        if has_reached && call.branches != self.node.lease.branches() {
            return None;
        }
        let table_lead = self.node.table.installed().checked_signed_diff(call.table)?.try_into().ok()?;
        let (subject, key) = (call.subject(self.network(), has_reached), ShortKey::of(&self.keys().key));
        let ask = ShortAsk::new(&subject, self.node.cx.nonce(now), table_lead, &key);
        Some(CarriedAsk::Short { round: call.round, has_reached, ask })
    }

    fn hand_out(&mut self, now: Time, replies: Vec<(SocketAddr, CourierReply)>, host: &mut impl ServerHost) {
        for (member, reply) in replies {
            if member == self.node.cx.address() {
                self.take_courier_reply(now, member, reply, host);
            } else {
                let copies =
                    if reply.poll.as_ref().is_some_and(|it| it.is_repeat) { REPEAT_COPIES } else { 1 };
                let message = self.node.cx.outbox.encode(&Body::LeaseGrant(Box::new(reply)), &[]);
                (0..copies).for_each(|_| host.send(&[member], message));
            }
        }
    }

    pub(super) fn take_courier_reply(
        &mut self,
        now: Time,
        from: SocketAddr,
        reply: CourierReply,
        host: &mut impl ServerHost,
    ) {
        if let Some((confirmation, carried)) = reply.grant {
            self.take_grant(now, from, confirmation, &carried, host);
            self.adopt_confirmation(now, host);
        }
        if let Some(poll) = reply.poll {
            self.schedule.hear_poll(now, from, poll);
        }
    }

    fn wants(&self, now: Time) -> Wants {
        let is_far_behind = !self.node.lease.is_valid(now) && self.node.catch_up.backlog().is_long();
        if self.start.is_resuming() || is_far_behind { Wants::Goal } else { Wants::Lease }
    }

    /// The description of this server that the next ask should carry, if one is due.
    fn take_about(&mut self, now: Time) -> Option<About> {
        let longest_gap = match self.city.is_feeder() {
            _ if self.wants_origin_lease(now) || !self.node.lease.is_valid(now) => ABOUT_INTERVAL,
            true if self.node.table.aged() != self.remarks.aged_table => ABOUT_INTERVAL,
            true => FEEDER_ABOUT_INTERVAL,
            false => QUIET_ABOUT_INTERVAL,
        };
        // An ask without one would end an unguarded cache's hold on receipts, or get a lease that the agent takes for
        // proof that an intake knows it to be observing.
        let is_urgent =
            [Symptom::CacheUnguarded, Symptom::ObservingSoon].iter().any(|it| it.is_in(self.remarks.health));
        let is_due = self.schedule.take_about(now, longest_gap) || is_urgent;
        is_due.then(|| self.about(now))
    }

    fn about(&mut self, now: Time) -> About {
        let cx = &self.node.cx;
        let repaired = cx.counters.frames_repaired;
        let (before, since) = std::mem::replace(&mut self.remarks.repaired, (repaired, now));
        self.remarks.aged_table = self.node.table.aged();
        About {
            address: cx.address(),
            city: cx.config().city.clone(),
            is_confirmed: self.node.lease.is_valid(now),
            aged_table: self.remarks.aged_table,
            loss_percent: self.city.overlay().map(Overlay::loss_percent),
            repaired_frames_per_s: ((repaired - before) as f64 / (now - since).as_secs_f64()) as u32,
            health: self.remarks.health | if self.past.is_recalled { 0 } else { BEGAN_BLANK },
            name: self.keys().name.clone(),
            release: RELEASE.map(|number| number.parse().unwrap_or(u16::MAX)),
            wants_origin_lease: self.wants_origin_lease(now),
            ended: self.past.ended,
            predecessor: self.unheard_predecessor(),
            asks_origins: self.origin_lease.asks_origins,
            intake_keys: HeldKeys::of(self.keys().intakes),
            former_name: self.keys().former_name.clone(),
        }
    }

    /// What the gate has applied says nothing of a cache that may not consult it.
    fn claims_purges(&self) -> bool {
        !Symptom::CacheSuspect.is_in(self.remarks.health)
    }

    fn full_ask(&self, now: Time, about: Option<About>) -> LeaseAsk {
        let mut progress = self.node.progress();
        if !self.claims_purges() {
            progress.positions.fill(Position(0));
        }
        LeaseAsk {
            server: self.keys().id,
            nonce: self.node.cx.nonce(now),
            network: self.node.network(),
            progress,
            mark: (self.node.lease.is_valid(now) && self.claims_purges()).then(|| self.node.streams.mark()),
            branches: self.node.lease.branches(),
            dated: self.node.lease.dated(),
            wants: self.wants(now),
            echo: self.remarks.echo,
            about: about.map(Box::new),
        }
    }

    fn sign(&self, ask: LeaseAsk) -> Box<SignedAsk> {
        Box::new(SignedAsk::new(ask, &self.keys().key))
    }

    pub(super) fn handle_grants(&mut self, now: Time, batch: Box<GrantBatch>, host: &mut impl ServerHost) {
        let Some(batch) = courier::pass_down(batch, &mut self.node.cx, host) else { return };
        let replies = self.courier.hear_answer(now, batch, &self.node.cx);
        self.hand_out(now, replies, host);
    }

    /// Checks a grant, lets its vouch prove the frames that it covers, and offers its lease to be adopted.
    fn take_grant(
        &mut self,
        now: Time,
        courier: SocketAddr,
        confirmation: Confirmation,
        carried: &CarriedGrant,
        host: &mut impl ServerHost,
    ) {
        // A new process speaks in the network with no identity, which it may once have left.
        let is_foreign = confirmation.network < self.past.latest || confirmation.network != self.network();
        if is_foreign || carried.alias() != Alias::of(self.node.cx.incarnation()) {
            return;
        }
        let grant = carried.open(&confirmation, self.node.cx.nonce(now), &self.keys().key);
        self.node.cx.counters.forged_lease_messages += u64::from(grant.is_none());
        let Some(grant) = grant.filter(|grant| self.node.cx.has_sent(now, grant.answers)) else { return };
        let Confirmation { intake, address, clock, vouch, table, branches, .. } = confirmation;
        let demand = Progress { positions: vouch.positions(), table };
        let asked = grant.answers.sent;
        // An intake that was frozen answers old asks with old clocks, beside which the next would seem to jump.
        if !self.schedule.hear_answer(asked) {
            return;
        }
        self.remarks.echo = Some(clock).filter(|_| self.node.cx.roster().voters().count() == 1);
        self.node.cx.move_intake(intake, address);
        self.node.hear_clock(now, asked, address, clock);
        if self.node.streams.shows_lost_time(now, &vouch) {
            self.handle_lost_time(now, host);
        }
        self.node.hear_vouch(asked, now, &vouch);
        self.apply_arrivals(host);
        self.review_bookmark(now, &demand.positions, true, host);
        self.node.catch_up.set_goal(now, asked, demand.positions.clone());
        if grant.date.is_some() || self.wants(now) == Wants::Goal {
            self.schedule.hear_grant(now, intake, courier, self.city.couriers());
        }
        // With or without a date, it is an intake's own word on where the streams stand.
        if !matches!(self.start, Start::Settled | Start::Resuming { .. }) {
            self.start_from(now, &demand.positions, host);
        }
        if let Some(date) = grant.date.filter(|&date| date <= now && !self.start.is_resuming()) {
            self.node.lease.offer(now, date, demand, branches);
        }
        if let Some(origins) = grant.origins {
            self.adopt_confirmation(now, host);
            self.adopt_origin_lease(now, origins, host);
        }
    }

    /// Tells receipts not to wait for this server, by every way that there is. Its couriers may be stopping too.
    pub(super) fn say_goodbye(&mut self, network: &mut impl Network) {
        let now = self.next_tick;
        let (about, nonce) = (Some(self.about(now)), self.node.cx.nonce(Time::NEVER));
        let ask = self.sign(LeaseAsk {
            nonce,
            dated: Time::NEVER,
            wants: Wants::Nothing,
            ..self.full_ask(now, about)
        });
        let (overlay, cx) = (self.city.overlay(), &mut self.node.cx);
        let mut repeat =
            |to: &[SocketAddr], message: &[u8]| (0..GOODBYES).for_each(|_| network.send(to, message));
        let roster = cx.roster().clone();
        for intake in (0..self.node.streams.count() as u8).filter(|&intake| roster.has(intake)) {
            let asks = PackedAsks { full: vec![SignedAsk::clone(&ask)], tallies: Vec::new() };
            let batch = AskBatch { intake, trail: Trail::new(), probe: None, asks };
            let to = courier::intake_address(intake, overlay, cx);
            repeat(&[to], cx.outbox.encode(&Body::LeaseAsks(Box::new(batch)), &[]));
        }
        let request = CourierRequest { ask: CarriedAsk::Full(ask), is_polled: false };
        repeat(self.city.couriers(), cx.outbox.encode(&Body::LeaseAsk(Box::new(request.clone())), &[]));
        self.courier.take(now, cx.address(), request);
        self.courier.flush(now, &self.city, cx, network);
    }
}
