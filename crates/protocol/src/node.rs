//! What edges and intakes have in common: holding frames, passing them on, and the gossip exchange.

use std::net::SocketAddr;
use std::time::Duration;

use arrayvec::ArrayVec;
use larkspur_purge::{STALENESS_BOUND, Time, lease_wait};

use crate::catch_up::{Backlog, CatchUp};
use crate::feed::{Feed, Pace};
use crate::lease::{Lease, Ledger};
use crate::overlay::Overlay;
use crate::peer_clocks::PeerClocks;
use crate::position::Progress;
use crate::repair::{Puller, Responder, Source};
use crate::streams::{Arrival, FRESH, Streams};
use crate::table::Replica;
use crate::wire::{
    self, Answer, Ask, Body, Digest, Lateness, Message, NEIGHBOURS, Nonce, Outbox, Placement, Profile, Pull,
    Undecodable,
};
use crate::{
    Config, Counters, FrameRef, Network, NodeStatus, Position, Positions, Role, Span, Stored, TAG_BYTES,
    TableHost,
};

/// How often a node looks at its contacts, routes and deadlines. The push has timers of its own.
pub(crate) const TICK: Duration = Duration::from_millis(20);
/// A few nodes in each city keep the long history, and the rest read through them.
pub(crate) const LONG_HISTORY: Duration = Duration::from_secs(60);
pub(crate) const SHORT_HISTORY: Duration = Duration::from_secs(3);
const NEWER_FRAMES: u64 = 32;
const HOUSEKEEPING: Duration = Duration::from_millis(250);

pub(crate) struct Node {
    pub config: Config,
    pub rng: fastrand::Rng,
    pub outbox: Outbox,
    pub streams: Streams,
    pub catch_up: CatchUp,
    pub backlog: Backlog,
    pub table: Replica,
    pub lease: Lease,
    pub ledger: Ledger,
    pub peer_clocks: PeerClocks,
    pub counters: Counters,
    /// New frames, which the edge applies or the intake saves.
    pub arrivals: Vec<Arrival>,
    /// Where chunks come from.
    pub supplier: Option<Source>,
    /// The nearest other cities, which an edge remembers through every change of head.
    pub neighbours: ArrayVec<SocketAddr, NEIGHBOURS>,
    /// Whether so few frames come that another parent costs little.
    pub sparse: bool,
    feed: Feed,
    puller: Puller,
    responder: Responder,
    largest_digest_bytes: usize,
    /// When housekeeping last ran, and how many frames had been pushed here by then.
    housekept: (Time, u64),
}

impl Node {
    pub fn new(config: Config, stored: Option<&Stored>, now: Time) -> Self {
        let intakes = config.intakes.len();
        Self {
            rng: fastrand::Rng::with_seed(config.incarnation),
            outbox: Outbox::new(config.address),
            streams: Streams::new(stored.unwrap_or(&Stored::empty(intakes)), now),
            catch_up: CatchUp::new(intakes, stored.is_some(), &config.tuning),
            backlog: Backlog::default(),
            table: Replica::new(stored.is_some()),
            lease: Lease::default(),
            ledger: Ledger::new(config.incarnation, intakes),
            peer_clocks: PeerClocks::new(stored.is_some() && intakes == 1),
            counters: Counters::default(),
            arrivals: Vec::new(),
            supplier: None,
            neighbours: ArrayVec::new(),
            sparse: false,
            feed: Feed::new(),
            puller: Puller::new(&config.tuning),
            responder: Responder::new(&config.tuning),
            largest_digest_bytes: 0,
            housekept: (now, 0),
            config,
        }
    }

    pub fn decode<'a>(&mut self, bytes: &'a [u8]) -> Option<Message<'a>> {
        let message = Message::decode(bytes, self.streams.count());
        self.counters.malformed_messages += u64::from(matches!(message, Err(Undecodable::Malformed)));
        message.ok()
    }

    pub fn nonce(&self, now: Time) -> Nonce {
        Nonce { incarnation: self.config.incarnation, sent: now }
    }

    /// Takes a reading of its own clock that a peer made after this node asked.
    pub fn hear_clock(&mut self, now: Time, asked: Time, from: SocketAddr, clock: Nonce) {
        self.counters.clock_disagreements += u64::from(self.peer_clocks.hear(now, asked, from, clock));
    }

    pub fn progress(&self) -> Progress {
        Progress { positions: self.streams.prefixes(), table: self.table.installed() }
    }

    /// Pushes small new changes to the table to all subscribers, and hands the host what it lacks.
    pub fn spread_table(&mut self, host: &mut impl TableHost) {
        if let Some((piece, bytes)) = self.table.take_news() {
            let subscribers = self.feed.addresses();
            self.counters.table_bytes_sent += (bytes.len() * subscribers.len()) as u64;
            host.send(&subscribers, self.outbox.encode(&Body::TablePiece(piece), &bytes));
        }
        self.table.install(host);
    }

    /// Adopts the newest confirmation whose demand is met, and returns its time.
    pub fn adopt_confirmation(&mut self) -> Option<Time> {
        self.lease
            .adopt(&self.streams, self.table.installed())
            .inspect(|&as_of| self.streams.forget_dates(as_of))
    }

    /// Leases on confirmations from before this time have run out.
    pub fn lease_horizon(&self, now: Time) -> Time {
        self.peer_clocks.horizon(now, lease_wait(STALENESS_BOUND))
    }

    /// Handles the messages that move frames or serve the table to edges, and ignores the rest.
    pub fn handle_transfer(
        &mut self,
        now: Time,
        Message { from, body, tail }: Message,
        network: &mut impl Network,
    ) {
        match body {
            Body::Push { stream, newest } => {
                let first = self.arrivals.len();
                self.counters.frames_pushed +=
                    self.accept_all(now, wire::prefixed_frames(tail, self.streams.count()));
                for arrival in &self.arrivals[first..] {
                    self.puller.notice_push(now, arrival.frame.stream, arrival.overtook);
                }
                self.puller.notice_gap(
                    now,
                    stream,
                    Span { after: self.streams.get(stream).held.highest(), through: newest },
                );
            }
            Body::Repair => {
                let repaired = self.accept_all(now, wire::prefixed_frames(tail, self.streams.count()));
                self.counters.frames_repaired += repaired;
                self.puller.notice_waste(now, if repaired == 0 { tail.len() } else { 0 });
            }
            Body::Pull(pull) => {
                self.responder.answer(
                    now,
                    (from, &pull),
                    &self.streams,
                    &mut self.outbox,
                    &mut self.counters,
                    network,
                );
            }
            Body::ChunkWants(wants) => {
                self.catch_up.handle_wants(now, (from, wants), &self.streams, &mut self.outbox, network);
            }
            Body::ChunkOffer(runs) => self.catch_up.handle_offer(now, from, runs),
            Body::ChunkRequest(request) => {
                self.catch_up.handle_request(now, (from, request), &self.streams, &mut self.outbox, network);
            }
            Body::ChunkPiece(piece) => {
                if let Some(chunk) = self.catch_up.handle_piece(now, piece, tail) {
                    self.backlog.notice_chunk(chunk.bytes.len());
                    // The answer that set the goal has already told of a later reading.
                    let frames = wire::frames(&chunk.bytes, self.streams.count());
                    let frames = frames.map(|frame| Some((Lateness::default(), frame?)));
                    self.counters.frames_caught_up += self.accept_all(now, frames);
                }
            }
            Body::ChunkMissing { request } => self.catch_up.handle_missing(now, request),
            Body::ChunkGone { stream, through } => self.catch_up.handle_gone(stream, through),
            Body::TableRequest(request) if !request.wants_secrets => {
                for (piece, bytes) in self.table.answer(now, (from, &request), None) {
                    self.counters.table_bytes_sent += bytes.len() as u64;
                    self.outbox.send_with_tail(from, &Body::TablePiece(piece), &bytes, network);
                }
            }
            _ => {}
        }
    }

    fn accept_all<'a>(
        &mut self,
        now: Time,
        frames: impl Iterator<Item = Option<(Lateness, FrameRef<'a>)>>,
    ) -> u64 {
        let mut accepted = 0;
        for frame in frames {
            match frame {
                Some((late, frame)) => accepted += u64::from(self.accept(now, frame, late)),
                None => self.counters.malformed_messages += 1,
            }
        }
        accepted
    }

    /// Returns whether the frame was new.
    pub fn accept(&mut self, now: Time, frame: FrameRef<'_>, late: Lateness) -> bool {
        let Some(arrival) = self.streams.accept(now, frame, late) else {
            self.counters.frames_duplicated += 1;
            return false;
        };
        self.counters.purges_received += frame.purges().len() as u64;
        if now - arrival.issued_by < FRESH {
            self.feed.push(&arrival.frame, Lateness::new(now - arrival.issued_by));
        }
        self.arrivals.push(arrival);
        true
    }

    /// An ask that says nothing but the digest, for the caller to add to.
    pub fn plain_ask(&self, now: Time) -> Ask {
        let (nonce, digest) = (self.nonce(now), self.streams.digest(now));
        Ask {
            nonce,
            digest,
            table: self.table.offered(),
            subscribe: 0,
            profile: None,
            wants_peers: false,
            ward: None,
            member: None,
        }
    }

    pub fn send_ask(&mut self, to: SocketAddr, ask: Ask, network: &mut impl Network) {
        self.send_digest(to, &Body::Ask(Box::new(ask)), network);
    }

    fn send_digest(&mut self, to: SocketAddr, body: &Body, network: &mut impl Network) {
        self.largest_digest_bytes =
            self.largest_digest_bytes.max(self.outbox.send_with_tail(to, body, &[], network) + TAG_BYTES);
    }

    /// Answers an ask. Heads and intakes give their profile, and only other heads and intakes are shown it.
    pub fn answer(
        &mut self,
        now: Time,
        (from, ask): (SocketAddr, &Ask),
        office: Option<(&Overlay, Profile)>,
        placement: Option<Placement>,
        network: &mut impl Network,
    ) {
        let pace = match (&ask.profile, &office) {
            (Some(_), _) => Pace::between_cities(&self.config.tuning),
            (None, Some(_)) => Pace::from_head(&self.config.tuning),
            (None, None) => Pace::from_relay(&self.config.tuning),
        };
        self.feed.subscribe(now, from, ask, pace);
        let (overlay, profile) = office.unzip();
        let ward = ask.ward.as_ref();
        let answer = Answer {
            nonce: ask.nonce,
            digest: self.streams.digest(now),
            table: self.table.offered(),
            profile: profile.filter(|_| ask.profile.is_some()),
            goal: ward.and_then(|_| self.goal_for_wards(now)),
            clock: ward.map(|_| self.nonce(now)),
            grant: ward.and_then(|ward| {
                self.lease.sponsor(now, (from, ask.nonce.incarnation), ward, &mut self.ledger)
            }),
            placement,
        };
        self.send_digest(from, &Body::Answer(Box::new(answer)), network);
        if let Some(overlay) = overlay.filter(|_| ask.wants_peers) {
            self.outbox.send(from, &Body::Peers(overlay.list(now, &mut self.rng)), network);
        }
    }

    /// An edge that chases a goal for too long takes the last resort. So an intake names only what it
    /// holds, and only while that leads to a confirmation. An edge passes on what it was told, so that a
    /// whole region starts to catch up at once.
    fn goal_for_wards(&self, now: Time) -> Option<Positions> {
        if self.catch_up.has_log() {
            self.lease.fresh_depth(now).map(|_| self.streams.prefixes())
        } else {
            self.backlog.goal().cloned()
        }
    }

    /// Learns the streams' clocks from a digest, and pulls what it offers if there is a `source` to pull from.
    pub fn read_digest(
        &mut self,
        now: Time,
        digest: &Digest,
        source: Option<Source>,
        network: &mut impl Network,
    ) {
        self.streams.observe_clocks(now, digest.iter().map(|stream| stream.clock));
        if let Some(source) = source {
            let wanted = self.puller.compare(now, &self.streams, digest, self.backlog.first_goal(), source);
            self.pull(source.address, wanted, network);
        }
    }

    /// Asks for whatever a peer has beyond the newest frames held.
    pub fn pull_newer(&mut self, now: Time, from: SocketAddr, network: &mut impl Network) {
        let beyond =
            |after: Position| Span { after, through: Position(after.0.saturating_add(NEWER_FRAMES)) };
        let wanted = self.streams.iter().map(|(index, stream)| (index, beyond(stream.held.highest())));
        let wanted = wanted.collect();
        if !self.puller.is_wary(now) {
            self.pull(from, wanted, network);
        }
    }

    fn pull(&mut self, from: SocketAddr, wanted: Vec<(u8, Span)>, network: &mut impl Network) {
        if let Some(&(stream, _)) = wanted.first() {
            let clock = self.streams.get(stream).clock.reading();
            self.outbox.send(from, &Body::Pull(Pull { wanted, clock }), network);
            self.counters.repair_requests_sent += 1;
        }
    }

    /// Passes on a message for an intake: straight there if it answers, or else towards it along its stream's route.
    pub fn forward(
        &mut self,
        now: Time,
        overlay: &Overlay,
        (intake, hops_left): (u8, u8),
        message: &[u8],
        network: &mut impl Network,
    ) {
        let address = overlay.intake_address(intake);
        if overlay.reach(now, address).is_some() {
            network.send(&[address], message);
        } else if let Some((&next, hops_left)) = overlay.parents(intake).first().zip(hops_left.checked_sub(1))
        {
            self.outbox.send_with_tail(next, &Body::Forward { intake, hops_left }, message, network);
        }
    }

    /// One that serves well is kept, since catch-up's own queues lengthen the round trips that rank them.
    pub fn choose_supplier(&mut self, now: Time, best: Option<Source>) {
        if !self.catch_up.is_flowing(now) {
            self.supplier = best;
        }
    }

    pub fn review_backlog(&mut self, now: Time) {
        self.backlog.review(now, &self.streams);
        if self.backlog.target().is_some() {
            self.catch_up.wake(now);
        }
    }

    pub fn keep_house(&mut self, now: Time, history: Duration) {
        let (last, pushed) = self.housekept;
        if now - last < HOUSEKEEPING {
            return;
        }
        let frames_per_s = (self.counters.frames_pushed - pushed) as f64 / (now - last).as_secs_f64();
        let limit = f64::from(self.config.tuning.sparse_frames_per_s);
        self.sparse = frames_per_s < if self.sparse { limit } else { limit / 2.0 };
        self.housekept = (now, self.counters.frames_pushed);
        self.streams.trim_history(now, history);
        self.ledger.expire(self.lease_horizon(now));
        self.feed.expire(now);
        self.responder.expire(now);
        self.catch_up.expire(now);
    }

    /// Sends what is due, most urgent first: the push, then repairs, then catch-up.
    pub fn poll(
        &mut self,
        now: Time,
        repair_source: impl Fn(u8, u8) -> Option<Source>,
        network: &mut impl Network,
    ) -> Time {
        let pushed_bytes = self.feed.send(now, &mut self.outbox, network);
        if self.puller.due() <= now {
            for (source, wanted) in self.puller.take_due(now, &self.streams, repair_source) {
                self.pull(source, wanted, network);
            }
        }
        let fetch_due = self.catch_up.fetch(
            now,
            self.supplier,
            self.backlog.chunk_goal(),
            &self.streams,
            &mut self.outbox,
            network,
        );
        let send_due = self.catch_up.send(now, pushed_bytes, &mut self.outbox, &mut self.counters, network);
        self.feed.due().min(self.puller.due()).min(fetch_due).min(send_due)
    }

    pub fn status(&self, now: Time, role: Role, parents: Vec<SocketAddr>) -> NodeStatus {
        let subscribers = self.feed.subscribers();
        NodeStatus {
            role: if role == Role::Leaf && subscribers > 0 { Role::Relay } else { role },
            confirmation_age_ms: self.lease.age(now).map(|age| age.as_millis() as u64),
            catching_up: self.backlog.target().is_some(),
            table_version: self.table.installed(),
            parents,
            subscribers,
            state_bytes: self.streams.history_bytes() + self.catch_up.bytes() + self.table.bytes(),
            largest_digest_bytes: self.largest_digest_bytes,
            clock_disagreements: self.peer_clocks.disagreements(now),
            counters: self.counters,
        }
    }
}
