//! An edge: a [`Node`] that has a place in its city, holds a lease, and applies frames to a cache.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;

use crate::config::Config;
use crate::contact::{Source, Turn};
use crate::datagram::Network;
use crate::era::Era;
use crate::event::{Event, Events};
use crate::host::{EdgeHost, Skip};
use crate::lease::Grantors;
use crate::multicast::{Membership, forward};
use crate::node::Node;
use crate::position::{Positions, Progress};
use crate::span::SpanSet;
use crate::start::{Bookmark, Landmark, Resumption, Start};
use crate::status::{Counters, NodeStatus};
use crate::table::TableContent;
use crate::timing::{
    FROZEN_AFTER, HAND_OVER_TIMEOUT, HEAD_RESTART_GRACE, LONG_HISTORY, SHORT_HISTORY, TICK, nearest_beat,
};
use crate::wire::{
    Answer, Ask, Body, Digest, HolderReport, MAX_TRANSIT_CITIES, MemberReport, Message, OverlayRole, Profile,
};

pub struct Edge {
    node: Node,
    city: Membership,
    grantors: Grantors,
    /// When it learned where the streams stand. Before that it pulls nothing.
    started: Option<Time>,
    start: Start,
    landmark: Landmark,
    /// The era that had opened when the cache was last emptied. In any other, it waits for a grant to start from.
    emptied_in: Era,
    next_tick: Time,
    /// When it stops waiting for others to take over its duties.
    leaves_by: Time,
}

impl Edge {
    pub fn new(config: Config, now: Time) -> Self {
        Self::resume(config, now, None)
    }

    /// For a cache that has kept its copies, with the [`Self::bookmark`] of an earlier process. Later frames
    /// are dated no earlier than `now`, so they remove the matching copies from before it whatever any clock did.
    pub fn resume(config: Config, now: Time, bookmark: Option<Bookmark>) -> Self {
        let mut node = Node::new(config, None, now);
        Self {
            city: Membership::new(now),
            grantors: Grantors::default(),
            started: None,
            emptied_in: bookmark.as_ref().map_or_else(Era::default, |bookmark| bookmark.era),
            landmark: Landmark::of(bookmark.as_ref()),
            start: Start::new(now, node.streams.count(), bookmark),
            next_tick: now + TICK.mul_f32(node.cx.rng.f32()),
            leaves_by: Time::NEVER,
            node,
        }
    }

    pub fn sharing_payloads(mut self, pool: std::sync::Arc<dyn crate::PayloadPool>) -> Self {
        self.node.streams.share_payloads(pool);
        self
    }

    /// Takes an authenticated message. `now` is read after it was received.
    pub fn handle_message(&mut self, now: Time, message: &[u8], host: &mut impl EdgeHost) {
        let Some(Message { from, body, tail }) = self.node.decode(message) else { return };
        let (node, city) = (&mut self.node, &mut self.city);
        if let Body::Push { next_ms, .. } = body {
            city.hear_promise(now, from, next_ms);
        }
        match body {
            Body::Ask(ask) if node.leases.has_left(ask.nonce.incarnation) => {}
            Body::Ask(ask) => self.handle_ask(now, from, &ask, host),
            Body::Answer(answer) => self.handle_answer(now, from, *answer, host),
            Body::Join(join) => city.handle_join(now, (from, join), message, &mut node.cx, host),
            Body::Welcome(head) => city.handle_welcome(now, from, head, &mut node.cx),
            Body::Leave { incarnation, has_holders } => {
                node.leases.handle_leave(incarnation, has_holders);
                city.handle_leave(from);
            }
            Body::Progress(nonce, report) => node.leases.record(now, (from, nonce), &report),
            Body::Peers(peers) => city.handle_peers(now, peers),
            Body::Advice(advice) => city.handle_advice(advice),
            Body::Cities { rows, hops_left } => {
                if let Some(grantor) = self.grantors.present().filter(|_| city.is_head() && hops_left > 1) {
                    node.cx.outbox.send(grantor, &Body::Cities { rows, hops_left: hops_left - 1 }, host);
                }
            }
            Body::Forward { intake, hops_left } => {
                if let Some(overlay) = city.overlay() {
                    forward(overlay, (intake, hops_left), tail, &mut node.cx.outbox, host);
                }
            }
            Body::TablePiece(piece) => {
                node.table.handle_piece(now, (from, &piece, tail));
                node.spread_table(host);
            }
            body => node.handle_transfer(now, Message { from, body, tail }, host),
        }
        for arrival in self.node.take_arrivals() {
            host.apply(arrival.frame.borrowed(), arrival.issued_by);
        }
        self.adopt_confirmation(now, host);
    }

    /// The last update is in force. `snapshot` is the whole table after it, if the update wanted that.
    pub fn handle_table_installed(
        &mut self,
        now: Time,
        snapshot: Option<TableContent>,
        host: &mut impl EdgeHost,
    ) {
        self.node.handle_table_installed(now, snapshot);
        self.node.spread_table(host);
        self.adopt_confirmation(now, host);
    }

    fn handle_ask(&mut self, now: Time, from: SocketAddr, ask: &Ask, host: &mut impl EdgeHost) {
        let placement = self.city.hear_ask(now, from, ask, &mut self.node.cx);
        let overlay = self.city.overlay().zip(self.profile(now));
        self.node.answer(now, (from, ask), overlay, placement, host);
        let source = self.city.source(now, from, ask.profile.is_some() || ask.is_far);
        self.review_bookmark(now, &ask.digest, None, host);
        self.hear_first_word(now, &ask.digest, ask.profile.as_ref(), host);
        self.read_offers(now, (&ask.digest, ask.table), source);
    }

    fn handle_answer(&mut self, now: Time, from: SocketAddr, mut answer: Answer, host: &mut impl EdgeHost) {
        if !self.node.cx.has_sent(now, answer.nonce) {
            return;
        }
        let (asked, is_far) = (answer.nonce.sent, answer.profile.is_some());
        if let Some(clock) = answer.clock {
            self.node.leases.hear_clock(now, asked, (from, clock), &mut self.node.cx);
        }
        // Taken for silent, it is replaced as head, grantor and parent.
        if self.node.leases.clocks().has_stopped(now, from) {
            return;
        }
        self.review_bookmark(now, &answer.digest, answer.goal.as_ref(), host);
        self.hear_first_word(now, &answer.digest, answer.profile.as_ref(), host);
        self.grantors.hear_answer(from, asked);
        self.city.hear_answer(now, from, &mut answer, &mut self.node.cx);
        if let Some(goal) = answer.goal.filter(|_| self.grantors.present() == Some(from)) {
            self.node.catch_up.set_goal(now, asked, goal);
        }
        if let Some((clock, grant)) = answer.clock.zip(answer.grant) {
            if !matches!(self.start, Start::Settled) {
                self.start_from(now, grant.demand.clone(), host);
            }
            if self.awaits_era() {
                self.take_last_resort(now, Skip::NewEra, host);
                self.emptied_in = self.node.era();
                self.node.streams.skip_to(&grant.demand.positions);
            }
            self.node.leases.handle_grant(now, asked, (from, clock), grant);
        }
        let source = self.city.source(now, from, is_far);
        self.read_offers(now, (&answer.digest, answer.table), source);
    }

    fn review_bookmark(
        &mut self,
        now: Time,
        digest: &Digest,
        goal: Option<&Positions>,
        host: &mut impl EdgeHost,
    ) {
        match self.start.review_bookmark(now, digest, goal) {
            Some(Resumption::From(bookmark)) => {
                self.node.streams.skip_to(&bookmark);
                self.started = Some(now);
            }
            Some(Resumption::Refused) => self.take_last_resort(now, Skip::UnknownBookmark, host),
            None => {}
        }
    }

    /// An edge that has yet to start itself says nothing, and a recovering intake's log may have lost its frames.
    fn hear_first_word(
        &mut self,
        now: Time,
        digest: &Digest,
        profile: Option<&Profile>,
        host: &mut impl EdgeHost,
    ) {
        let is_recovering = profile.is_some_and(|it| matches!(it.role, OverlayRole::Intake { epoch: 0, .. }));
        if matches!(self.start, Start::Unheard { .. })
            && !is_recovering
            && digest.iter().any(|stream| stream.prefix > self.node.era().floor())
        {
            self.start_afresh(now, digest.iter().map(|stream| stream.prefix).collect(), host);
        }
    }

    /// The table is fetched even before the first confirmation, since no request can be served without it.
    fn read_offers(&mut self, now: Time, (digest, table): (&Digest, u64), source: Option<Source>) {
        if let Some(source) = source.filter(|_| table > self.node.table.offered()) {
            self.node.table.follow(now, source, table);
        }
        self.node.read_digest(now, digest, source.filter(|_| self.started.is_some()));
    }

    /// Until its first confirmation an edge has served nothing from cache, so it skips all earlier frames. A head
    /// that has just restarted starts further back, to get the frames that its members lack.
    fn start_from(&mut self, now: Time, mut start: Progress, host: &mut impl EdgeHost) {
        if now - *self.started.get_or_insert(now) < HEAD_RESTART_GRACE {
            self.city.lower_to_members(&mut start);
        }
        // A cut-off head repeats its last grant, which a newcomer cannot date, for as long as its lease runs.
        if self.awaits_era() || !self.start.has_passed(&start.positions) {
            self.start_afresh(now, start.positions.clone(), host);
        }
        self.node.streams.skip_to(&start.positions);
    }

    fn start_afresh(&mut self, now: Time, positions: Positions, host: &mut impl EdgeHost) {
        host.invalidate_all(Skip::FreshStart);
        self.landmark = Landmark::default();
        let floor = self.node.era().floor();
        if positions.iter().any(|&position| position > floor) {
            self.emptied_in = self.node.era();
            self.node.streams.skip_to(&positions.iter().map(|_| floor).collect());
        }
        if self.start.move_to(now, positions) {
            self.node.cx.counters.late_starts += 1;
            self.node.cx.events.emit(now, Event::StartedLate);
        }
    }

    /// An edge that gets no grant is on the wrong side of a split, and its readers fill its cache meanwhile.
    fn settle_start(&mut self, now: Time) {
        if let Some(positions) = self.start.settle_if_due(now)
            && self.started.is_none()
        {
            let mut start = Progress { positions, table: 0 };
            self.city.lower_to_members(&mut start);
            self.node.streams.skip_to(&start.positions);
            self.started = Some(now);
        }
    }

    fn awaits_era(&self) -> bool {
        self.emptied_in != self.node.era()
    }

    fn take_last_resort(&mut self, now: Time, cause: Skip, host: &mut impl EdgeHost) {
        host.invalidate_all(cause);
        self.node.cx.counters.last_resorts += 1;
        self.node.cx.events.emit(now, Event::LastResort { cause });
    }

    fn adopt_confirmation(&mut self, now: Time, host: &mut impl EdgeHost) {
        if let Some(as_of) = self.node.adopt_confirmation() {
            self.start = Start::Settled;
            self.landmark.confirm(now, as_of, || self.node.streams.prefixes());
            host.confirm(as_of);
        }
    }

    /// Does what is due, and returns when to call again. It is cheap when nothing is due.
    pub fn poll(&mut self, now: Time, host: &mut impl EdgeHost) -> Time {
        if self.next_tick <= now {
            if now - self.next_tick > FROZEN_AFTER {
                self.city.excuse_silence(now);
            }
            self.next_tick = if self.city.is_head() { nearest_beat(now + TICK) } else { now + TICK };
            self.tick(now, host);
        }
        let (node, city) = (&mut self.node, &self.city);
        let node_due = node.poll(now, |stream, tries| city.repair_source(now, stream, tries), host);
        let (request, table_due) = node.table.fetch(now);
        if let Some((to, request)) = request {
            node.cx.outbox.send(to, &Body::TableRequest(Box::new(request)), host);
        }
        // Waking is most of what a member costs, so while pushes come its tick waits for one of them.
        let tick_due = self.next_tick + if city.expects_push(now) { TICK / 2 } else { Duration::ZERO };
        node_due.min(table_due).min(tick_due)
    }

    fn tick(&mut self, now: Time, host: &mut impl EdgeHost) {
        self.settle_start(now);
        if self.started.is_some() && !self.awaits_era() {
            self.review_backlog(now, host);
        }
        let traffic = (self.node.multicast.is_sparse(), self.node.multicast.cities_fed());
        self.city.review(now, traffic, &mut self.node.cx, host);
        if !self.city.is_joining() {
            self.choose_sources(now);
            self.send_asks(now, host);
            self.send_city_row(now, host);
            self.report_queueing(now, host);
        }
        let keeps_long = self.city.keeps_long_history(self.node.cx.address());
        self.node.keep_house(now, if keeps_long { LONG_HISTORY } else { SHORT_HISTORY });
    }

    fn review_backlog(&mut self, now: Time, host: &mut impl EdgeHost) {
        let node = &mut self.node;
        node.catch_up.review(now, &node.streams, &mut node.cx.events);
        let is_confirmed = node.leases.own().is_valid(now);
        if !is_confirmed {
            node.catch_up.make_sieve(&node.streams, &mut node.cx, || host.held_keys(now));
        }
        if let Some((target, cause)) = node.catch_up.last_resort(now, &node.streams, is_confirmed) {
            self.take_last_resort(now, cause, host);
            self.node.streams.skip_to(&target);
            self.node.catch_up.review(now, &self.node.streams, &mut self.node.cx.events);
        }
    }

    /// A head chooses among other cities whom to ask for chunks and for confirmations. A member is told.
    fn choose_sources(&mut self, now: Time) {
        let catch_up = &mut self.node.catch_up;
        let grantors = match self.city.overlay() {
            Some(overlay) => {
                catch_up.suggest_source(
                    now,
                    overlay.catch_up_source(now, catch_up.source(), |it| catch_up.shuns(now, it)),
                    false,
                );
                let [best, spare] = overlay.grantors(now, self.grantors.present());
                // A new head has heard nobody yet.
                [best.or(self.grantors.spare()), spare]
            }
            None => {
                catch_up.suggest_source(now, self.city.assigned_catch_up_source(), true);
                let spare = self.city.spare_grantor(self.node.cx.address());
                // Former heads that held leases from each other in a circle would all wait for one another.
                let is_draining = self.leaves_by != Time::NEVER && self.node.leases.has_holders();
                [
                    self.city.assigned_grantor(now).filter(|_| !is_draining),
                    spare.filter(|_| self.node.leases.own().is_valid(now)),
                ]
            }
        };
        self.grantors.choose(now, grantors, &mut self.node.cx.events);
        self.grantors.release(now, |present| self.node.leases.release_all_but(now, present));
    }

    fn send_asks(&mut self, now: Time, network: &mut impl Network) {
        let is_sparse = self.node.multicast.is_sparse();
        let mut turns = self.city.turns(now, is_sparse, self.grantors.present(), &mut self.node.cx);
        turns.extend(self.grantors.take_due_reports(now).map(Turn::plain));
        let asks_grantor = turns.iter().any(|turn| Some(turn.address) == self.grantors.present());
        for Turn { address, wants_peers, is_probe } in turns {
            let (subscribe, is_far) = self.city.subscription(address);
            let is_to_head = is_probe || self.city.followed_head() == Some(address);
            let ask = Ask {
                subscribe,
                is_far,
                profile: self.profile(now).filter(|_| is_far),
                wants_peers,
                holder: self.holder_report(now, address),
                member: self.member_report(now, is_probe).filter(|_| is_to_head),
                ..self.node.plain_ask(now)
            };
            self.node.send_ask(address, ask, network);
        }
        if self.city.is_head() && !asks_grantor {
            let node = &mut self.node;
            self.grantors.tell_progress(now, node.progress(), &mut node.leases, &mut node.cx, network);
        }
    }

    fn profile(&self, now: Time) -> Option<Profile> {
        self.city.profile(self.node.leases.own().fresh_depth(now))
    }

    /// Only the present grantor, former ones and the spare are sent one.
    fn holder_report(&mut self, now: Time, to: SocketAddr) -> Option<HolderReport> {
        let (awaits_era, node) = (self.awaits_era(), &mut self.node);
        // An edge that is far behind could not use a lease, and receipts would wait for it to run out.
        let can_use_grant =
            awaits_era || node.leases.own().is_valid(now) || !node.catch_up.backlog().is_long();
        let wants_grant = self.grantors.present() == Some(to) && can_use_grant && !self.start.is_resuming();
        self.grantors.all().any(|grantor| grantor == to).then(|| {
            let own = node.progress();
            HolderReport {
                released_at: self.grantors.released_at(to),
                ..node.leases.report(own, to, wants_grant)
            }
        })
    }

    fn member_report(&self, now: Time, is_probe: bool) -> Option<MemberReport> {
        let report = MemberReport {
            confirmed: self.node.leases.own().is_valid(now),
            table_version: self.node.table.installed(),
            frames_repaired: self.node.cx.counters.frames_repaired,
            is_probe,
            is_slow_relay: self.node.catch_up.is_slow(),
            ..MemberReport::default()
        };
        self.city.report(report)
    }

    /// A head's counts travel up the chain of grantors to an intake.
    fn send_city_row(&mut self, now: Time, network: &mut impl Network) {
        let node = &mut self.node;
        if let Some(grantor) = self.grantors.present()
            && let Some(row) = self
                .city
                .take_row(now, node.cx.config(), || (node.leases.own().is_valid(now), node.progress()))
        {
            let body = Body::Cities { rows: vec![row], hops_left: MAX_TRANSIT_CITIES as u8 };
            node.cx.outbox.send(grantor, &body, network);
        }
    }

    fn report_queueing(&mut self, now: Time, network: &mut impl Network) {
        // The gap and the queue of a city that is back from a split say nothing of what the push can carry.
        let is_returning = self.node.catch_up.backlog().is_long() && !self.node.leases.own().is_valid(now);
        let delay = self.node.meter.take_load(now).and_then(|load| load.delay).filter(|_| !is_returning);
        if let Some((delay, overlay)) = delay.zip(self.city.overlay()) {
            let intakes =
                Vec::from_iter(self.node.streams.iter().map(|(index, _)| overlay.intake_address(index)));
            let body = Body::Queueing { delay_us: delay.as_micros() as u32 };
            network.send(&intakes, self.node.cx.outbox.encode(&body, &[]));
        }
    }

    /// Begins a planned stop: others take over as head, relay and grantor. The cache may serve on meanwhile.
    pub fn hand_over(&mut self, now: Time) {
        self.city.begin_leaving();
        self.leaves_by = self.leaves_by.min(now + HAND_OVER_TIMEOUT);
    }

    /// Whether nobody depends on this edge any longer, or it has waited long enough.
    pub fn has_handed_over(&self, now: Time) -> bool {
        self.leaves_by <= now || (self.node.multicast.subscribers() == 0 && !self.node.leases.has_holders())
    }

    /// Tells receipts not to wait for this edge. Call it only once the cache has stopped serving for good.
    pub fn leave(mut self, network: &mut impl Network) {
        // A parent that is stopping too waits for its subscribers.
        for parent in self.city.drop_parents() {
            self.node.send_ask(parent, self.node.plain_ask(self.next_tick), network);
        }
        self.grantors.say_goodbye(self.node.leases.has_holders(), &mut self.node.cx, network);
    }

    /// What it has applied or skipped of each stream, once it knows where to start. A new era's positions
    /// pass over lost purges, so they count only when the cache has been emptied. For a sieve, see
    /// [`EdgeHost::held_keys`].
    pub fn held(&self) -> Option<impl Iterator<Item = (u8, &SpanSet)>> {
        let is_known = self.started.is_some() && !self.awaits_era() && !self.node.catch_up.has_sieve();
        is_known.then(|| self.node.streams.iter().map(|(number, stream)| (number, &stream.held)))
    }

    /// Where a later process may resume, for a cache that keeps all that it has been told so far.
    pub fn bookmark(&self) -> Option<Bookmark> {
        let is_known = matches!(self.start, Start::Settled) && !self.awaits_era();
        is_known.then(|| {
            let positions = self.node.streams.prefixes();
            let landmark = self.landmark.passed.as_ref().unwrap_or(&positions).clone();
            Bookmark { era: self.emptied_in, positions, landmark }
        })
    }

    pub fn status(&self, now: Time) -> NodeStatus {
        self.node.status(now, self.city.role(), self.city.parents())
    }

    /// The other live edges of its city, if this edge is the head.
    pub fn city_members(&self) -> Vec<SocketAddr> {
        self.city.members().to_vec()
    }

    pub fn counters(&self) -> &Counters {
        &self.node.cx.counters
    }

    pub fn events(&self) -> &Events {
        &self.node.cx.events
    }
}
