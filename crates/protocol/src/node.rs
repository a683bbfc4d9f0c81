//! The parts that servers and intakes share, and the gossip exchange that carries a little of each.
//!
//! Only [`Server`](crate::Server) and [`Intake`](crate::Intake) see a node. No part does, so none can change another.

mod frames;
mod network;
mod roster;

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_base::timing::HOUSEKEEPING_INTERVAL;
use larkspur_base::{Config, Counters, Event, Network, NetworkId, RosterProof, TAG_BYTES};
use larkspur_delivery::{Meter, Multicast, Overlay, Role};
use larkspur_frame::signature::Signature;
use larkspur_frame::trailer::HashedFrame;
use larkspur_lease::{Lease, PeerClocks};
use larkspur_push::{PullReason, PullSource};
use larkspur_replication::Stored;
use larkspur_streams::{Arrival, Streams, Suspect, Via};
use larkspur_table::{Replica, TableContent};
use larkspur_types::position::Progress;
use larkspur_types::work::Work;
use larkspur_types::{STALENESS_BOUND, Time};
use larkspur_wire::{
    Body, Context, Digest, GossipAnswer, GossipAsk, IntakeAddresses, Message, Nonce, OverlayRole, Placement,
    Profile, Pulse, Undecodable, proven_tail,
};

use crate::catch_up::{ArrivedChunk, CatchUp, CheckedChunk, Evidence, Note};
use crate::host::TableHost;
use crate::status::NodeStatus;

pub(crate) struct Node {
    pub cx: Context,
    pub streams: Streams,
    pub multicast: Multicast,
    pub catch_up: CatchUp,
    pub lease: Lease,
    pub clocks: PeerClocks,
    pub table: Replica,
    /// Only heads and intakes have one.
    pub meter: Option<Meter>,
    /// An intake that has yet to join a network takes every message as foreign.
    pub is_outside: bool,
    addresses: IntakeAddresses,
    roster_proof: RosterProof,
    rival: Option<RivalRoster>,
    /// What an earlier process of this server could show, until this one is in a network.
    pub remembered: Option<(NetworkId, RosterProof)>,
    /// Present from when it has taken a roster until the server or intake has followed: the indexes with new addresses.
    moved_intakes: Option<Vec<u8>>,
    /// True frames on their way out of quarantine, newest first. It is empty between calls, and kept for its memory.
    released: Vec<(Suspect, Option<Signature>)>,
    /// New frames, which the server applies or the intake saves.
    arrivals: Vec<Arrival>,
    largest_digest_bytes: usize,
    was_confirmed: bool,
    last_housekeeping: Time,
}

struct RivalRoster {
    proof: RosterProof,
    network: NetworkId,
    /// The intakes are told no more often, since each that is told tells the others.
    next_told: Time,
}

/// A message, by where it came from.
pub(crate) enum Decoded<'a> {
    Own(Message<'a>),
    Foreign(NetworkId, Message<'a>),
}

impl Node {
    /// Only an intake has anything `stored`.
    pub fn new(config: Config, stored: Option<&Stored>, now: Time) -> Self {
        let (intakes, is_intake) = (config.intakes.len(), stored.is_some());
        Self {
            streams: Streams::new(stored.unwrap_or(&Stored::empty(intakes)).streams(), now),
            multicast: Multicast::new(&config),
            catch_up: CatchUp::new(&config, stored.map(|stored| stored.marks.discarded.clone())),
            lease: Lease::default(),
            clocks: PeerClocks::default(),
            table: Replica::new(&config),
            meter: is_intake.then(|| Meter::new(now, intakes)),
            is_outside: false,
            addresses: IntakeAddresses::new(&config.intakes),
            roster_proof: RosterProof::default(),
            rival: None,
            remembered: None,
            moved_intakes: None,
            released: Vec::new(),
            arrivals: Vec::new(),
            largest_digest_bytes: 0,
            was_confirmed: false,
            last_housekeeping: now,
            cx: Context::new(config),
        }
    }

    /// Drops a message that claims to be an intake's, and cannot prove it.
    pub fn decode<'a>(
        &mut self,
        now: Time,
        bytes: &'a [u8],
        network: &mut impl Network,
    ) -> Option<Decoded<'a>> {
        let message = Message::decode(bytes, self.streams.count());
        self.cx.counters.malformed_messages += u64::from(matches!(message, Err(Undecodable::Malformed)));
        if let Err(Undecodable::OtherRoster(from)) = message {
            self.show_roster(&[from], network);
        }
        let (mut message, theirs) = message.ok()?;
        if message.body.is_between_intakes() {
            Work::IntakeMessage.count(1);
            let tail = self.cx.intake_keys().and_then(|keys| proven_tail(bytes, message.tail, keys));
            self.cx.counters.forged_messages += u64::from(tail.is_none());
            message.tail = tail?;
        }
        if self.is_outside || theirs != self.network() {
            return Some(self.meet_foreigner(now, theirs, message, network));
        }
        // An intake that is outside speaks in the network of its table, or in the one with no identity.
        if matches!(message.body, Body::Introduction(_)) {
            self.introduce(now, message.from, &message.body, network);
        }
        self.compare_rosters(now, &message, network);
        self.check_address(&mut message, network);
        if let Body::Answer(answer) = &mut message.body {
            answer.waited_us = answer.waited_us.saturating_add(self.cx.input.waited_us(now));
        }
        Some(Decoded::Own(message))
    }

    fn check_address(&mut self, Message { from, body, .. }: &mut Message, network: &mut impl Network) {
        let profile = match body {
            Body::Ask(ask) => ask.profile.as_mut(),
            Body::Answer(answer) => answer.profile.as_mut(),
            Body::AddressProof(proof) => {
                let is_true =
                    self.addresses.learn(*from, proof, self.cx.config().credentials.intakes_public_key());
                self.cx.counters.forged_messages += u64::from(!is_true);
                None
            }
            _ => None,
        };
        if let Some(Profile { role: OverlayRole::Intake { index, epoch }, .. }) = profile
            && self.addresses.check(*from, *index, epoch)
        {
            self.cx.outbox.send(*from, &Body::AddressProofWanted, network);
        }
    }

    pub fn progress(&self) -> Progress {
        Progress { positions: self.streams.prefixes(), table: self.table.installed() }
    }

    /// The streams that have arrivals.
    pub fn arriving(&self) -> impl Iterator<Item = u8> {
        self.arrivals
            .chunk_by(|one, next| one.frame.stream == next.frame.stream)
            .map(|run| run[0].frame.stream)
    }

    pub fn take_arrivals(&mut self) -> std::vec::Drain<'_, Arrival> {
        self.arrivals.drain(..)
    }

    /// Pushes new changes to the table to all subscribers, and hands the host what it lacks.
    pub fn spread_table(&mut self, host: &mut impl TableHost) {
        for (parcel, bytes) in self.table.take_news() {
            let subscribers = self.multicast.subscriber_addresses();
            self.cx.counters.table_bytes_sent += (bytes.len() * subscribers.len()) as u64;
            host.send(&subscribers, self.cx.outbox.encode(&Body::TableParcel(parcel), &bytes));
        }
        if let Some(update) = self.table.take_update() {
            host.install_table(update);
        }
    }

    pub fn handle_table_installed(&mut self, now: Time, snapshot: Option<TableContent>) {
        if let Some(version) = self.table.handle_installed(now, snapshot, &mut self.cx.rng) {
            self.cx.events.emit(now, Event::TableInstalled { version });
        }
    }

    /// Adopts the newest confirmation whose demand is met, and returns its time.
    pub fn adopt_confirmation(&mut self) -> Option<Time> {
        self.lease.adopt(|positions| self.streams.covers(positions), self.table.installed())
    }

    /// Takes a reading that a peer made of its own clock, after this node asked.
    pub fn hear_clock(&mut self, now: Time, asked: Time, peer: SocketAddr, clock: Nonce) {
        if self.clocks.hear(now, asked, peer, clock) {
            self.cx.counters.clock_disagreements += 1;
            if let Some(found) = self.clocks.disagreements(now).iter().rfind(|found| found.peer == peer) {
                self.cx.events.emit(now, Event::ClocksDisagree { peer, gained_ms: found.gained_ms });
            }
        }
    }

    /// Handles the messages that move frames or serve the table to servers, and ignores the rest.
    pub fn handle_transfer(&mut self, now: Time, message: Message, network: &mut impl Network) {
        let from = message.from;
        match message.body {
            Body::TableFetch(fetch) => self.table.handle_fetch(now, from, *fetch),
            Body::TableRequest(request) if !request.wants_secrets => {
                if let Some((parcel, bytes)) = self.table.answer(now, from, *request, None) {
                    self.cx.counters.table_bytes_sent += bytes.len() as u64;
                    self.cx.outbox.send_with_tail(from, &Body::TableParcel(parcel), &bytes, network);
                }
            }
            _ => self.handle_frames(now, message, network),
        }
    }

    pub fn handle_note(&mut self, now: Time, note: Note) {
        let arrived = self.catch_up.handle_note(now, note, &self.streams, &mut self.cx);
        let Some(ArrivedChunk { chunk, runs, mut has_rest, .. }) = arrived else { return };
        for run in runs {
            if self.streams.accept_run(now, chunk.stream, run) {
                self.cx.counters.frames_caught_up += run.span().len();
                self.cx.counters.purges_received += run.purges;
            } else {
                has_rest = true;
            }
        }
        if has_rest || self.streams.is_wary(now) {
            self.catch_up.unsifted.push_back(chunk);
        }
    }

    /// Offers the frames of a chunk one by one.
    fn sift(&mut self, now: Time, chunk: &CheckedChunk) {
        // Newest first, each true frame names the next, and so displaces any false one that is held in its place.
        let is_wary = self.streams.is_wary(now);
        let (frames, before) = (Vec::from_iter(chunk.frames().zip(&chunk.evidence)), self.arrivals.len());
        let again = frames.iter().rev().filter(|_| is_wary);
        for &(frame, &Evidence { tip, is_true }) in frames.iter().chain(again) {
            let signature = chunk.signature.filter(|_| tip.position == chunk.span.through);
            if let Some(signature) = signature {
                self.streams.keep_signature(chunk.stream, tip, signature);
            }
            match is_true {
                true => {
                    let frame = HashedFrame { frame: frame.owned(), link: tip.link };
                    self.admit(now, Suspect { frame, from: None, via: Via::Chunk }, signature);
                }
                false => _ = self.offer(now, None, frame, None, Via::Chunk),
            }
        }
        self.cx.counters.frames_caught_up += (self.arrivals.len() - before) as u64;
    }

    /// An ask that says only what this node holds, for the caller to add to.
    pub fn plain_ask(&self, now: Time) -> GossipAsk {
        GossipAsk {
            nonce: self.cx.nonce(now),
            digest: self.streams.digest(now),
            table: self.table.offered(),
            table_voucher: None,
            roster: self.roster_proof.label(),
            subscribe: None,
            profile: None,
            wants_peers: false,
            member: None,
        }
    }

    pub fn send_ask(&mut self, to: SocketAddr, mut ask: GossipAsk, network: &mut impl Network) {
        ask.table_voucher = ask.profile.as_ref().and_then(|_| self.table.voucher());
        if let Some(subscription) = &mut ask.subscribe {
            self.multicast.complete(to, subscription);
        }
        self.send_digest(to, &Body::Ask(Box::new(ask)), network);
    }

    fn send_digest(&mut self, to: SocketAddr, body: &Body, network: &mut impl Network) {
        let bytes = self.cx.outbox.send_with_tail(to, body, &[], network) + TAG_BYTES;
        self.largest_digest_bytes = self.largest_digest_bytes.max(bytes);
    }

    /// Answers an ask. Only heads and intakes are in the `overlay`, and only they are shown each other's profiles.
    pub fn answer(
        &mut self,
        now: Time,
        from: SocketAddr,
        ask: &GossipAsk,
        overlay: Option<(&Overlay, Profile)>,
        placement: Option<Placement>,
        network: &mut impl Network,
    ) {
        self.multicast.hear_ask(now, from, ask);
        let (overlay, profile) = overlay.unzip();
        let answer = GossipAnswer {
            nonce: ask.nonce,
            pulse: Pulse::at(now),
            waited_us: self.cx.input.waited_us(now),
            digest: self.streams.digest_for(now, &ask.digest),
            table: self.table.offered(),
            profile: profile.filter(|_| ask.profile.is_some()),
            placement,
        };
        self.send_digest(from, &Body::Answer(Box::new(answer)), network);
        if let Some((overlay, asker)) = overlay.zip(ask.profile.as_ref()).filter(|_| ask.wants_peers) {
            let peers = overlay.peers_for(now, asker, &mut self.cx.rng);
            self.cx.outbox.send(from, &Body::Overlay(peers), network);
        }
    }

    /// Pulls what a digest offers, if there is a `source` to pull from.
    pub fn read_digest(&mut self, now: Time, digest: &Digest, source: Option<PullSource>) {
        if let Some(source) = source {
            self.multicast.notice_digest(now, source, digest, &self.streams);
        }
    }

    /// Ends each tick. Frames are kept for as long as `kept_for`. Returns whether it was time to drop expired state.
    pub fn keep_house(&mut self, now: Time, kept_for: Duration) -> bool {
        let is_confirmed = self.lease.is_valid(now);
        if std::mem::replace(&mut self.was_confirmed, is_confirmed) != is_confirmed {
            self.cx.events.emit(now, if is_confirmed { Event::LeaseGained } else { Event::LeaseLost });
        }
        let elapsed = now - self.last_housekeeping;
        if let Some(lease) = self.lease.valid(now) {
            self.streams.hear_confirmation(now, lease.as_of);
        }
        if elapsed >= HOUSEKEEPING_INTERVAL {
            self.last_housekeeping = now;
            self.streams.trim_buffer(now, kept_for);
            self.multicast.keep_house(now);
        }
        elapsed >= HOUSEKEEPING_INTERVAL
    }

    /// Does what is due, most urgent first: the push, repairs, and then one chunk, whose frames become arrivals. Returns
    /// when to call again.
    pub fn poll(
        &mut self,
        now: Time,
        repair_source: impl Fn(PullReason, u8) -> Option<PullSource>,
        network: &mut impl Network,
    ) -> Time {
        self.cx.input.end_turn(now);
        self.catch_up.notice_lag(self.cx.input.lag());
        self.multicast.leave_backlog(self.catch_up.is_reading(), self.lease.is_valid(now));
        let pushed_bytes = self.multicast.send(now, repair_source, &self.streams, &mut self.cx, network);
        // Long after the last lease, to be done soon matters more than a short queue.
        let spare_bytes_per_s = self
            .multicast
            .spare_bytes_per_s
            .filter(|_| self.lease.age(now).is_some_and(|age| age < STALENESS_BOUND * 3 / 2));
        self.catch_up.notice_push(pushed_bytes, spare_bytes_per_s);
        if let Some(chunk) = self.catch_up.unsifted.pop_front() {
            self.sift(now, &chunk);
        }
        // What is overdue waits only for the socket to be read.
        let due = if self.catch_up.unsifted.is_empty() { self.multicast.due() } else { now };
        due.max(now + Duration::from_micros(1))
    }

    pub fn status(
        &self,
        now: Time,
        role: Role,
        head: Option<SocketAddr>,
        parents: Vec<SocketAddr>,
    ) -> NodeStatus {
        NodeStatus {
            role,
            network: self.network(),
            table_claim: None,
            symptoms: Vec::new(),
            are_purges_late: false,
            confirmation_age_ms: self.lease.age(now).map(|age| age.as_millis() as u64),
            awaits_origin_lease: false,
            catching_up: self.catch_up.backlog().target().is_some(),
            table_version: self.table.installed(),
            head,
            parents,
            upstreams: Vec::new(),
            acquaintances: Vec::new(),
            silent_intakes: Vec::new(),
            roster: self.cx.roster().clone(),
            signed_roster: self.signed_roster().cloned(),
            subscribers: self.multicast.subscribers(),
            state_bytes: self.streams.bytes() + self.catch_up.bytes() + self.table.bytes(),
            largest_digest_bytes: self.largest_digest_bytes,
            clock_disagreements: self.clocks.disagreements(now),
            counters: Counters { false_frames: self.streams.false_frames(), ..self.cx.counters },
        }
    }
}
