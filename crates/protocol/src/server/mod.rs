//! A server: a [`Node`] that has a place in its city, holds a lease, and applies frames to a cache.
//!
//! Invariants:
//!
//! 1. Every frame that the streams have taken is applied before the host is told of a lease.
//! 2. The host is told of a lease only while the server's positions are known to mean what the intakes mean by them.
//! 3. Whenever the server skips frames, it empties or sweeps the cache.

mod asks;
mod goodbyes;
mod leases;
mod leaving;
mod network;
mod past;
mod position;
mod remarks;
mod roster;

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use larkspur_base::timing::{FEEDER_RESTS_FOR, FRAMES_KEPT_BRIEFLY, FRAMES_KEPT_LONG, TICK, nearest_beat};
use larkspur_base::{Config, Counters, Events, Skip};
use larkspur_delivery::courier::{Courier, Schedule};
use larkspur_delivery::{Membership, Role, courier, forward};
use larkspur_lease::OwnOriginLease;
use larkspur_push::PullSource;
use larkspur_streams::{Bookmark, Landmark, Start};
use larkspur_table::{Parcel, TableContent, TablePiece};
use larkspur_transport::Received;
use larkspur_types::Time;
use larkspur_types::position::{Position, Positions};
use larkspur_wire::{Body, Digest, GossipAnswer, GossipAsk, Message};

use crate::catch_up::{Brief, Note, Surroundings};
use crate::host::ServerHost;
use crate::node::{Decoded, Node};
use crate::status::NodeStatus;
use past::Past;
use remarks::Remarks;

pub struct Server {
    node: Node,
    city: Membership,
    schedule: Schedule,
    remarks: Remarks,
    courier: Courier,
    origin_lease: OwnOriginLease,
    /// When it learned where the streams stand. Before that it pulls nothing.
    started: Option<Time>,
    start: Start,
    landmark: Landmark,
    /// How far the cache has applied each stream under an earlier process.
    inherited: Positions,
    past: Past,
    pool: Option<std::sync::Arc<dyn larkspur_streams::PayloadPool>>,
    /// The parent on its own way has pushed since the last poll.
    is_hurried: bool,
    /// When any parent last pushed.
    last_pushed: Time,
    next_tick: Time,
    /// What the last poll returned.
    next_poll: Time,
    /// When it stops waiting for others to take over its duties.
    leaves_by: Time,
}

impl Server {
    pub fn new(config: Config, now: Time) -> Self {
        Self::resume(config, now, None)
    }

    /// For a cache that has kept its copies, with the [`Self::bookmark`] of an earlier process.
    pub fn resume(config: Config, now: Time, bookmark: Option<Bookmark>) -> Self {
        let mut node = Node::new(config, None, now);
        let applied = |it: &Bookmark| (0..it.landmark.len()).map(|stream| it.applied(stream)).collect();
        let inherited: Positions = bookmark.as_ref().map(applied).unwrap_or_default();
        node.catch_up.reserved = inherited.clone();
        Self {
            city: Membership::new(now, &node.cx),
            schedule: Schedule::new(now),
            remarks: Remarks::default(),
            courier: Courier::default(),
            origin_lease: OwnOriginLease::default(),
            started: None,
            past: Past {
                latest: bookmark.as_ref().map(|it| it.network).unwrap_or_default(),
                ..Past::default()
            },
            landmark: Landmark::of(bookmark.as_ref()),
            inherited,
            pool: None,
            start: Start::new(now, node.streams.count(), bookmark),
            next_tick: now + TICK.mul_f32(node.cx.rng.f32()),
            next_poll: Time::NEVER,
            is_hurried: false,
            last_pushed: Time::ZERO,
            leaves_by: Time::NEVER,
            node,
        }
    }

    pub fn sharing_payloads(mut self, pool: std::sync::Arc<dyn larkspur_streams::PayloadPool>) -> Self {
        self.node.streams.share_payloads(pool.clone());
        self.pool = Some(pool);
        self
    }

    /// Takes an authenticated message. `now` is read after it was received. It reached the machine at about `came`,
    /// which serves only to measure links.
    pub fn handle_message(&mut self, now: Time, came: Time, message: &[u8], host: &mut impl ServerHost) {
        self.node.cx.input.hear(came, message);
        self.city.hear_input(now, &self.node.cx.input);
        if let Some(meter) = &mut self.node.meter {
            meter.processor.hear_input(now, &self.node.cx.input);
        }
        let decoded = self.node.decode(now, message, host);
        if self.follow_roster(now) {
            self.node.spread_roster([].into_iter(), host);
        }
        let Message { from, body, tail } = match decoded {
            Some(Decoded::Own(message)) => message,
            Some(Decoded::Foreign(theirs, message)) => {
                return self.hear_foreigner(now, theirs, message, host);
            }
            None => return,
        };
        let (node, city) = (&mut self.node, &mut self.city);
        if matches!(body, Body::Push) {
            self.is_hurried |= city.hear_push(now, from);
            self.last_pushed = now;
            node.handle_transfer(now, Message { from, body, tail }, host);
            return self.apply_arrivals(host);
        }
        match body {
            Body::Ask(ask) => self.handle_ask(now, from, &ask, host),
            Body::Answer(answer) => self.handle_answer(now, from, *answer, host),
            Body::Join(join) => city.handle_join(now, from, join, message, &mut node.cx, host),
            Body::Welcome(head) => city.handle_welcome(now, from, head, &mut node.cx),
            Body::Leave { .. } => city.handle_leave(from),
            Body::GoodbyeHeard { intake, mac } => self.past.goodbyes.hear_answer(intake, mac),
            Body::LeaseAsk(request) => self.courier.take(now, from, *request),
            Body::LeaseAsks(batch) => courier::pass_up(now, from, batch, city.overlay(), &mut node.cx, host),
            Body::LeaseGrants(batch) => self.handle_grants(now, batch, host),
            Body::LeaseGrant(reply) => self.take_courier_reply(now, from, *reply, host),
            Body::Overlay(message) => {
                if let Some(overlay) = city.overlay_mut() {
                    overlay.handle(now, came, from, message, &mut node.cx, host);
                }
            }
            Body::Forward { intake, hops_left } => {
                if let Some(overlay) = city.overlay() {
                    forward(now, overlay, intake, hops_left, tail, &mut node.cx.outbox, host);
                }
            }
            Body::TableParcel(announced) => {
                if let Some(bytes) =
                    node.table.handle_parcel(Received { came: now, from, header: announced, bytes: tail })
                {
                    self.take_parcel(now, from, announced.parcel, bytes, host);
                }
            }
            Body::TablePiece(TablePiece { piece, .. }) => {
                if let Some((announced, bytes)) =
                    node.table.handle_piece(Received { came: now, from, header: piece, bytes: tail })
                {
                    self.take_parcel(now, from, announced.parcel, bytes, host);
                }
            }
            body => node.handle_transfer(now, Message { from, body, tail }, host),
        }
        self.apply_arrivals(host);
        self.adopt_confirmation(now, host);
    }

    /// From its [`crate::ChunkWorker`].
    pub fn handle_note(&mut self, now: Time, note: Note, host: &mut impl ServerHost) {
        self.node.handle_note(now, note);
        self.apply_arrivals(host);
        self.adopt_confirmation(now, host);
    }

    /// For its [`crate::ChunkWorker`]. Take them after each poll.
    pub fn take_brief(&mut self) -> Option<Brief> {
        self.node.catch_up.take_brief()
    }

    fn take_parcel(
        &mut self,
        now: Time,
        from: SocketAddr,
        parcel: Parcel,
        bytes: Bytes,
        host: &mut impl ServerHost,
    ) {
        let is_true = self.node.table.take_signed(now, from, parcel, bytes);
        self.node.cx.counters.forged_messages += u64::from(!is_true);
        self.node.spread_table(host);
    }

    /// The last update is in force. `snapshot` is the whole table after it, if the update wanted that.
    pub fn handle_table_installed(
        &mut self,
        now: Time,
        snapshot: Option<TableContent>,
        host: &mut impl ServerHost,
    ) {
        self.node.handle_table_installed(now, snapshot);
        if std::mem::take(&mut self.past.has_foreign_table) {
            host.invalidate_all(Skip::FreshStart);
        }
        self.node.spread_table(host);
        self.adopt_confirmation(now, host);
    }

    fn handle_ask(&mut self, now: Time, from: SocketAddr, ask: &GossipAsk, host: &mut impl ServerHost) {
        let placement = self.city.hear_ask(now, from, ask, &mut self.node.cx);
        let overlay = self.city.overlay().zip(self.city.profile(&self.node.cx));
        self.node.answer(now, from, ask, overlay, placement, host);
        let source = self.city.source(now, from, ask.profile.is_some());
        // A head may ask nobody, and only an answer names the frames that it must show to new servers.
        let may_name_frames = ask.member.is_some() || ask.digest.iter().any(|it| it.prefix > Position(0));
        if self.start.is_resuming() && may_name_frames {
            let ask = GossipAsk { profile: self.city.profile(&self.node.cx), ..self.node.plain_ask(now) };
            self.node.send_ask(from, ask, host);
        }
        self.read_offers(now, &ask.digest, ask.table, source);
    }

    fn handle_answer(
        &mut self,
        now: Time,
        from: SocketAddr,
        mut answer: GossipAnswer,
        host: &mut impl ServerHost,
    ) {
        if !self.node.cx.has_sent(now, answer.nonce) {
            return;
        }
        let is_far = answer.profile.is_some();
        if self.start.is_resuming() {
            self.node.streams.hear_starts(&answer.digest);
        }
        self.review_bookmark(now, &prefixes(&answer.digest), false, host);
        // Whoever shows neither may be a recovering intake.
        if is_far || answer.placement.is_some() {
            self.hear_first_word(now, &answer.digest, answer.profile.as_ref(), host);
        }
        self.city.hear_answer(now, from, &mut answer, &mut self.node.cx);
        let source = self.city.source(now, from, is_far);
        self.read_offers(now, &answer.digest, answer.table, source);
    }

    /// The table is fetched even before the first confirmation, since no request can be served without it.
    fn read_offers(&mut self, now: Time, digest: &Digest, table: u64, source: Option<PullSource>) {
        if let Some(source) = source.filter(|_| table > self.node.table.offered()) {
            self.node.table.follow(source, table);
            // A member hears few digests, and would otherwise queue at the head while its neighbours hold the table.
            if let Some(peer) = self.city.peer().filter(|_| !self.city.is_feeder()) {
                self.node.table.suggest(peer, table);
            }
        }
        // Late frames are dated by the clocks that come with a goal. Older ones may have erred since.
        let may_pull = self.started.is_some() && self.node.catch_up.backlog().goal().is_some();
        self.node.read_digest(now, digest, source.filter(|_| may_pull));
    }

    /// Lets the cache serve on the newest lease whose demand is met.
    fn adopt_confirmation(&mut self, now: Time, host: &mut impl ServerHost) {
        if !self.node.streams.is_on_one_timeline() {
            // A later vouch can bear out only itself, and not the demands of another timeline.
            self.node.lease.drop_offers();
        } else if let Some(as_of) = self.node.adopt_confirmation() {
            (self.start, self.past.latest) = (Start::Settled, self.network());
            self.landmark.confirm(now, as_of, &self.node.streams);
            assert_eq!(self.node.new_frames().len(), 0, "a lease covers frames that are not applied");
            host.confirm(as_of);
        }
    }

    /// Applies the frames that have come, does what is due, and returns when to call again. Call it after each batch of
    /// messages. It is cheap when nothing is due.
    pub fn poll(&mut self, now: Time, host: &mut impl ServerHost) -> Time {
        self.node.check_signatures(now);
        self.apply_arrivals(host);
        self.adopt_confirmation(now, host);
        // A relay sends in step with the parent on its own way, and so adds no wait to that one's.
        if std::mem::take(&mut self.is_hurried) {
            self.node.multicast.hurry(now);
        }
        if self.next_poll < now {
            self.city.woke_late(now - self.next_poll);
        }
        if self.next_tick <= now {
            self.next_tick = if self.city.is_feeder() { nearest_beat(now + TICK) } else { now + TICK };
            self.tick(now, host);
        }
        let node_due = self.node.poll(now, |need, tries| self.city.repair_source(now, need, tries), host);
        if self.node.new_frames().len() > 0 {
            self.apply_arrivals(host);
            self.adopt_confirmation(now, host);
        }
        let (node, city) = (&mut self.node, &self.city);
        let table_due = node.table.poll(now, |to, outgoing| {
            let (body, tail) = Body::of_table(outgoing);
            node.cx.counters.table_bytes_sent += tail.len() as u64;
            node.cx.outbox.send_with_tail(to, &body, tail, host);
        });
        // Waking is most of what a member costs, so its tick waits a little for a push to wake it.
        let tick_due = self.next_tick + if city.is_feeder() { Duration::ZERO } else { TICK / 2 };
        let courier_due = self.run_courier(now, host);
        self.next_poll = node_due.min(table_due).min(tick_due).min(courier_due).max(now);
        self.next_poll
    }

    /// Until then its patient messages can wait. A member's own way is to wake it, and a feeder's urgent frames may.
    pub fn rests_until(&self) -> Option<Time> {
        let own = self.city.is_feeder().then(|| self.last_pushed + FEEDER_RESTS_FOR);
        self.city.first_parent().map(|parent| self.node.multicast.receiver.overdue(parent)).or(own)
    }

    fn tick(&mut self, now: Time, host: &mut impl ServerHost) {
        self.leave_fork(now, host);
        self.settle_start(now);
        if self.started.is_some() {
            self.review_backlog(now, host);
        }
        self.city.review(now, &mut self.node.cx, host);
        self.node.multicast.expect_spacings(self.city.spacings());
        self.node.multicast.follow_queue(now, self.city.queue());
        self.review_queueing(now, host);
        self.node.multicast.follow_link(now, &self.node.streams, self.city.overlay_mut());
        if let Some(overlay) = self.city.overlay_mut() {
            overlay.revise(now, &mut self.node.cx);
            overlay.tick(now, &mut self.node.cx, host);
        }
        self.send_asks(now, host);
        self.repeat_goodbyes(now, host);
        self.ask_for_lease(now, host);
        self.tell_of_former_table(now, host);
        self.tick_catch_up(now);
        let keeps_long = self.city.is_in_line();
        self.node.keep_house(now, if keeps_long { FRAMES_KEPT_LONG } else { FRAMES_KEPT_BRIEFLY });
    }

    pub fn keys(&self) -> &larkspur_credentials::EdgeKeys {
        self.node.cx.edge_keys().expect("an edge has an edge's keys")
    }

    /// Goes on as a server that has been enrolled anew.
    pub fn set_keys(&mut self, keys: larkspur_credentials::EdgeKeys) {
        // New servers would take what the former intake key has signed for forged.
        let drops_signatures =
            self.keys().intakes.accepted().any(|old| keys.intakes.accepted().all(|new| new != old));
        self.node.table.set_intakes_key(keys.intakes, drops_signatures);
        if drops_signatures {
            self.node.set_network(self.network());
        }
        self.change_name(keys.id);
        self.node.cx.set_edge_keys(keys);
        // If the former keys were revoked, the cache has given up the lease that they got.
        self.origin_lease.renew_at_once();
    }

    fn tick_catch_up(&mut self, now: Time) {
        let (node, city) = (&mut self.node, &self.city);
        let around = |config: &Config| Surroundings {
            feeders: city.feeders().iter().copied().filter(|&feeder| feeder != config.address).collect(),
            sites: city.overlay().map(|overlay| overlay.sites(now)),
            upstreams: city.overlay().map(|overlay| overlay.upstreams(now)).unwrap_or_default(),
            intakes: match city.overlay() {
                Some(overlay) => overlay.other_intakes().map(|index| overlay.intake_address(index)).collect(),
                None => config.present_intakes().collect(),
            },
            synced: Vec::new(),
        };
        node.catch_up.tick(now, around, &node.streams, &node.cx);
    }

    pub fn role(&self) -> Role {
        match self.city.role() {
            Role::Leaf if self.node.multicast.subscribers() > 0 => Role::Relay,
            role => role,
        }
    }

    pub fn status(&self, now: Time) -> NodeStatus {
        NodeStatus {
            symptoms: self.symptoms(),
            are_purges_late: self.remarks.health & larkspur_wire::PURGES_LATE != 0,
            awaits_origin_lease: self.origin_lease.is_awaited(),
            table_claim: self.table_claim(),
            upstreams: self.city.upstreams(now),
            acquaintances: self.city.acquaintances(),
            silent_intakes: self
                .city
                .overlay()
                .map(|overlay| overlay.silent_intakes(now))
                .unwrap_or_default(),
            ..self.node.status(now, self.role(), self.city.head(), self.city.parents())
        }
    }

    pub fn counters(&self) -> &Counters {
        &self.node.cx.counters
    }

    pub fn events(&self) -> &Events {
        &self.node.cx.events
    }
}

fn prefixes(digest: &Digest) -> Positions {
    digest.iter().map(|stream| stream.prefix).collect()
}
