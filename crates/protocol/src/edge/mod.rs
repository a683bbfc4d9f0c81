//! An edge's side of the protocol. It joins its city, and is then either the city's head or a member.

mod head;
mod member;
mod roll_call;
mod roster;
mod silence;
mod sponsors;

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_purge::Time;
use larkspur_purge::sabotage::Sabotage;

use crate::lease::Confirmation;
use crate::node::{LONG_HISTORY, Node, SHORT_HISTORY, TICK};
use crate::position::Progress;
use crate::repair::Source;
use crate::wire::{Answer, Ask, Body, CityId, Digest, Grant, Message, Nonce, Placement};
use crate::{Config, EdgeHost, Network, NodeStatus, Positions, Role, Skip, TableContent};
use head::Head;
use member::{Change, Member};
use silence::Silence;
use sponsors::Sponsors;

const JOIN_INTERVAL: Duration = Duration::from_millis(400);
const START_FOR_MEMBERS: Duration = Duration::from_millis(800);
/// A tick this late means that the process was frozen or starved.
const FROZEN: Duration = Duration::from_millis(100);

enum Place {
    Joining { next_try: Time, acquaintances: Vec<SocketAddr> },
    Member(Box<Member>),
    Head(Box<Head>),
}

pub struct Edge {
    node: Node,
    place: Place,
    sponsors: Sponsors,
    silence: Silence,
    /// When it learned where the streams stand. Before that it pulls nothing.
    started: Option<Time>,
    next_tick: Time,
}

impl Edge {
    pub fn new(config: Config, now: Time) -> Self {
        let mut node = Node::new(config, None, now);
        let next_tick = now + TICK.mul_f32(node.rng.f32());
        Self {
            silence: Silence::new(&node.config.tuning),
            node,
            place: Place::Joining { next_try: now, acquaintances: Vec::new() },
            sponsors: Sponsors::default(),
            started: None,
            next_tick,
        }
    }

    /// Takes an authenticated message. `now` is read after it was received.
    pub fn handle_message(&mut self, now: Time, message: &[u8], host: &mut impl EdgeHost) {
        let Some(Message { from, body, tail }) = self.node.decode(message) else { return };
        let node = &mut self.node;
        // When traffic is sparse, silence is usual, and a second parent covers the first.
        if let (Body::Push { .. }, Place::Member(member), false) = (&body, &self.place, node.sparse) {
            self.silence.hear_push(now, member.jitter());
        }
        match (body, &mut self.place) {
            (Body::Ask(ask), _) => self.handle_ask(now, from, *ask, host),
            (Body::Answer(answer), _) => self.handle_answer(now, from, *answer, host),
            (Body::Join(city), _) => self.handle_join(now, (from, city), message, host),
            (Body::Welcome(head), Place::Joining { acquaintances, .. }) => {
                self.place = if head == node.config.address {
                    Place::Head(Box::new(Head::new(now, node, 0, acquaintances.drain(..).chain([from]))))
                } else {
                    Place::Member(Box::new(Member::new(head)))
                };
            }
            (Body::Leave { incarnation, has_wards }, place) => {
                if !has_wards {
                    node.ledger.release(incarnation);
                }
                if let Place::Head(head) = place {
                    head.roster.remove(from);
                }
            }
            (Body::Peers(peers), Place::Head(head)) => {
                peers.into_iter().for_each(|peer| head.overlay.learn(now, peer))
            }
            (Body::Cities { rows, hops_left }, Place::Head(_)) => {
                if let Some(sponsor) = self.sponsors.present().filter(|_| hops_left > 1) {
                    node.outbox.send(sponsor, &Body::Cities { rows, hops_left: hops_left - 1 }, host);
                }
            }
            (Body::Forward { intake, hops_left }, Place::Head(head)) => {
                node.forward(now, &head.overlay, (intake, hops_left), tail, host);
            }
            (Body::TablePiece(piece), _) => {
                node.table.handle_piece(now, (from, &piece, tail));
                node.spread_table(host);
            }
            (body, _) => node.handle_transfer(now, Message { from, body, tail }, host),
        }
        for arrival in self.node.arrivals.drain(..) {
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
        self.node.table.handle_installed(now, snapshot, &mut self.node.rng);
        self.node.spread_table(host);
        self.adopt_confirmation(now, host);
    }

    fn handle_join(
        &mut self,
        now: Time,
        (joiner, city): (SocketAddr, CityId),
        message: &[u8],
        network: &mut impl Network,
    ) {
        let is_own_city = city == CityId::of(&self.node.config.city);
        let head = match &mut self.place {
            Place::Head(_) if is_own_city => Some(self.node.config.address),
            Place::Head(head) => Some(head.overlay.welcome(now, city, joiner)),
            Place::Member(member) if is_own_city => member.trusted_head(now),
            // Only heads know other cities, and the joiner's address is inside its message.
            Place::Member(member) => {
                network.send(member.trusted_head(now).as_slice(), message);
                None
            }
            Place::Joining { .. } => None,
        };
        if let Some(head) = head {
            self.node.outbox.send(joiner, &Body::Welcome(head), network);
        }
    }

    fn handle_ask(&mut self, now: Time, from: SocketAddr, ask: Ask, host: &mut impl EdgeHost) {
        let node = &mut self.node;
        match &mut self.place {
            Place::Head(head) => {
                let (placement, profile) = (head.place(now, from, &ask, node), head.profile(now, node));
                head.overlay.hear(now, from, ask.profile.clone(), None);
                node.answer(now, (from, &ask), Some((&head.overlay, profile)), placement, host);
            }
            Place::Member(member) => {
                let redirect = ask.member.and(member.trusted_head(now)).map(Placement::Redirect);
                node.answer(now, (from, &ask), None, redirect, host);
            }
            Place::Joining { .. } => node.answer(now, (from, &ask), None, None, host),
        }
        let source = self.source(now, from, ask.profile.is_some());
        self.read_offers(now, (&ask.digest, ask.table), source, host);
    }

    fn handle_answer(&mut self, now: Time, from: SocketAddr, mut answer: Answer, host: &mut impl EdgeHost) {
        if answer.nonce.incarnation != self.node.config.incarnation || answer.nonce.sent > now {
            return;
        }
        let is_far = answer.profile.is_some();
        match &mut self.place {
            Place::Head(head) => head.overlay.hear(now, from, answer.profile.take(), Some(answer.nonce.sent)),
            Place::Member(member) => member.hear(now, from, &mut answer, &mut self.node),
            Place::Joining { .. } => {}
        }
        if let Some(goal) = answer.goal.filter(|_| self.sponsors.present() == Some(from)) {
            self.node.backlog.set_goal(now, answer.nonce.sent, goal);
        }
        if let Some(clock) = answer.clock {
            self.node.hear_clock(now, answer.nonce.sent, from, clock);
            answer.grant.into_iter().for_each(|grant| self.handle_grant(now, clock, grant, host));
        }
        let source = self.source(now, from, is_far);
        self.read_offers(now, (&answer.digest, answer.table), source, host);
    }

    /// The table is fetched even before the first confirmation, since no request can be served without it.
    fn read_offers(
        &mut self,
        now: Time,
        (digest, table): (&Digest, u64),
        source: Option<Source>,
        network: &mut impl Network,
    ) {
        if let Some(source) = source.filter(|_| table > self.node.table.offered()) {
            self.node.table.follow(now, source, table);
        }
        self.node.read_digest(now, digest, source.filter(|_| self.started.is_some()), network);
    }

    /// Dates a grant by the last ask that the sponsor answered before its own confirmation began. So
    /// neither delay nor the sponsor's clock can make a confirmation look newer than it is.
    fn handle_grant(&mut self, now: Time, sponsor: Nonce, grant: Grant, host: &mut impl EdgeHost) {
        if self.node.lease.age(now).is_none() {
            self.start_from(now, grant.demand.clone(), host);
        }
        if let Some(as_of) = self.node.peer_clocks.before(Nonce { sent: grant.as_of, ..sponsor }) {
            let as_of = if Sabotage::TrustDelayedConfirmation.is_active() { now } else { as_of };
            let depth = grant.depth.saturating_add(1);
            self.node.lease.offer(now, Confirmation { demand: grant.demand, as_of, depth });
        }
    }

    /// Until its first confirmation an edge has served nothing from cache, and so needs no history. But a
    /// head that is back before its members missed it first tries to get what they lack.
    fn start_from(&mut self, now: Time, mut start: Progress, host: &mut impl EdgeHost) {
        let started = *self.started.get_or_insert(now);
        if let Place::Head(head) = &self.place
            && now - started < START_FOR_MEMBERS
        {
            head.roster.lower_to_applied(&mut start);
        }
        if !self.node.streams.covers(&start.positions) {
            self.skip_to(&start.positions, Skip::FreshStart, host);
        }
    }

    /// Only heads pull from other cities, so that a frame crosses the wide area once.
    fn source(&self, now: Time, address: SocketAddr, is_far: bool) -> Option<Source> {
        match &self.place {
            Place::Head(head) if is_far => head.overlay.reach(now, address).map(|(source, _)| source),
            Place::Head(_) => Some(Source { address, round_trip: Duration::from_millis(1) }),
            Place::Member(member) if !is_far => Some(member.source(address)),
            _ => None,
        }
    }

    fn skip_to(&mut self, positions: &Positions, cause: Skip, host: &mut impl EdgeHost) {
        host.invalidate_all(cause);
        (0..).zip(positions.iter()).for_each(|(stream, &position)| self.node.streams.skip(stream, position));
        self.node.counters.last_resorts += u64::from(cause != Skip::FreshStart);
    }

    fn adopt_confirmation(&mut self, now: Time, host: &mut impl EdgeHost) {
        let flush = Sabotage::FlushOnHeal.is_active()
            && self.node.lease.age(now).is_some()
            && !self.node.lease.is_valid(now);
        if let Some(as_of) = self.node.adopt_confirmation() {
            if flush {
                host.invalidate_all(Skip::FreshStart);
            }
            host.confirm(as_of);
        }
    }

    /// Does what is due, and returns when to call again. It is cheap when nothing is due.
    pub fn poll(&mut self, now: Time, host: &mut impl EdgeHost) -> Time {
        if self.next_tick <= now {
            if now - self.next_tick > FROZEN {
                self.excuse_silence(now);
            }
            self.next_tick = now + TICK;
            self.tick(now, host);
        }
        if let Some(alarms) = self.silence.take_alarm(now)
            && let Place::Member(member) = &self.place
            && let Some(stand_in) = member.stand_in(alarms)
        {
            self.node.pull_newer(now, stand_in, host);
        }
        let repair_source = |stream, tries| match &self.place {
            Place::Head(head) => head.overlay.repair_source(now, stream, tries),
            Place::Member(member) => member.repair_source(tries),
            Place::Joining { .. } => None,
        };
        let node_due = self.node.poll(now, repair_source, host);
        let (request, table_due) = self.node.table.fetch(now);
        if let Some((to, request)) = request {
            self.node.outbox.send(to, &Body::TableRequest(Box::new(request)), host);
        }
        node_due.min(table_due).min(self.next_tick).min(self.silence.due())
    }

    fn excuse_silence(&mut self, now: Time) {
        match &mut self.place {
            Place::Head(head) => {
                head.overlay.excuse_silence(now);
                head.roster.excuse_silence(now);
            }
            Place::Member(member) => member.excuse_silence(),
            Place::Joining { .. } => {}
        }
    }

    fn tick(&mut self, now: Time, host: &mut impl EdgeHost) {
        if self.started.is_some() {
            self.node.review_backlog(now);
            self.consider_last_resort(now, host);
        }
        while let Some(place) = self.tick_place(now, host) {
            self.node.counters.head_changes += 1;
            self.place = place;
        }
        let keeps_long = match &self.place {
            Place::Member(member) => member.is_deputy(self.node.config.address),
            _ => true,
        };
        self.node.keep_house(now, if keeps_long { LONG_HISTORY } else { SHORT_HISTORY });
    }

    /// Returns the edge's new place, if it changes.
    fn tick_place(&mut self, now: Time, network: &mut impl Network) -> Option<Place> {
        let node = &mut self.node;
        match &mut self.place {
            Place::Head(head) => {
                Some(Place::Member(Box::new(head.tick(now, node, &mut self.sponsors, network)?)))
            }
            Place::Member(member) => Some(match member.tick(now, node, &mut self.sponsors, network)? {
                Change::Succeed(former, view) => {
                    Place::Head(Box::new(Head::succeed(now, node, former, &view)))
                }
                Change::Rejoin(acquaintances) => Place::Joining { next_try: now, acquaintances },
            }),
            Place::Joining { next_try, acquaintances } => {
                if *next_try <= now {
                    *next_try = now + JOIN_INTERVAL;
                    let to = [&node.config.intakes[..], &node.config.seeds, &node.neighbours, acquaintances]
                        .concat();
                    network.send(&to, node.outbox.encode(&Body::Join(CityId::of(&node.config.city)), &[]));
                }
                None
            }
        }
    }

    fn consider_last_resort(&mut self, now: Time, host: &mut impl EdgeHost) {
        let node = &self.node;
        let Some(mut target) = node.backlog.target().cloned() else { return };
        let too_slow = node.backlog.is_hopeless(now);
        let cause = match () {
            () if !node.streams.covers(&node.catch_up.gone) => Skip::PastRetention,
            () if too_slow && !node.lease.is_valid(now) => Skip::TooSlow,
            () => return,
        };
        target.raise_to(&node.catch_up.gone);
        self.skip_to(&target, cause, host);
        self.node.review_backlog(now);
    }

    /// Tells receipts not to wait for this edge. Call it only once the cache has stopped serving for good.
    pub fn leave(mut self, network: &mut impl Network) {
        self.sponsors.say_goodbye(&mut self.node, network);
    }

    pub fn status(&self, now: Time) -> NodeStatus {
        match &self.place {
            Place::Head(head) => self.node.status(now, Role::Head, head.overlay.all_parents()),
            Place::Member(member) => self.node.status(now, Role::Leaf, member.parents()),
            Place::Joining { .. } => self.node.status(now, Role::Joining, Vec::new()),
        }
    }
}
