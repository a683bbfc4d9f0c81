//! An intake's side of the protocol: it writes one stream, saves all of them, and starts confirmations.

mod cities;
mod framer;
mod lobby;
mod quorum;
mod receipts;
mod reporter;
mod writer;

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_purge::sabotage::Sabotage;
use larkspur_purge::{Purge, Time};

use crate::catch_up::ChunkKey;
use crate::lease::Confirmation;
use crate::node::{LONG_HISTORY, Node, TICK};
use crate::overlay::Overlay;
use crate::repair::Source;
use crate::wire::{self, Ask, Body, LogStanding, MAX_TRANSIT_CITIES, Message, Office, Profile, Report};
use crate::{
    Config, Frame, IntakeHost, IntakeState, IntakeStatus, Network, PeerStatus, Position, Positions, PurgeId,
    Read, Receipt, Refusal, Role, Stored,
};
use cities::Cities;
use framer::Framer;
use lobby::Lobby;
use quorum::{IN_TOUCH, Phase, Quorum};
use receipts::Receipts;
use reporter::Reporter;
use writer::Writer;

pub const MAX_REQUEST_PURGES: usize = 10_000;

const SHARE_ROWS_INTERVAL: Duration = Duration::from_millis(200);
const ROWS_IN_A_MESSAGE: usize = 6;
/// A supplier that completes no chunk for this long is passed over.
const STALLED: Duration = Duration::from_secs(2);
const LOG_SETTLES_AFTER: Duration = Duration::from_secs(20);
const MENDING_LULL: Duration = Duration::from_secs(2);
const MAX_DAMAGED_CHUNKS: usize = 1024;

/// Which intake a process is.
#[derive(Clone, Copy, Debug)]
pub struct Seat {
    /// Its place in [`Config::intakes`].
    pub index: u8,
    /// The operator's override: recover from any majority, vouching that none of its disks is old or empty.
    pub trust_disks: bool,
}

pub struct Intake {
    index: u8,
    node: Node,
    overlay: Overlay,
    quorum: Quorum,
    writer: Writer,
    reporter: Reporter,
    /// Present while this process holds a recovered epoch.
    framer: Option<Framer>,
    lobby: Lobby,
    receipts: Receipts,
    cities: Cities,
    /// What this intake's wards had applied at the last tick.
    progress: Positions,
    /// Frames that it lacks and that no peer keeps any longer.
    given_up: Positions,
    /// How far its own stream is saved, and whether a majority is in touch. Both are read for each request.
    saved: Position,
    has_majority: bool,
    /// Chunks that the log could not supply, to be written again when a peer has.
    damaged: Vec<ChunkKey>,
    stalls: usize,
    /// A sum of everyone's prefixes of this intake's stream, and until when it may yet rise.
    mending: (u64, Time),
    log_settles: Time,
    outbid_for: Duration,
    /// With nothing on record, an intake listens first: edges may remember a network whose disks are all lost.
    first_epoch_from: Time,
    next_tick: Time,
    next_share: Time,
}

impl Intake {
    pub fn new(config: Config, seat: Seat, stored: Stored, now: Time) -> Self {
        let intakes = config.intakes.len();
        let mut node = Node::new(config, Some(&stored), now);
        node.catch_up.gone.raise_to(&stored.marks.discarded);
        let (fences, synced) = (stored.marks.fences.clone(), node.streams.prefixes());
        Self {
            index: seat.index,
            overlay: Overlay::new(now, &node.config, Some(seat.index)),
            quorum: Quorum::new(seat.index, node.config.incarnation, seat.trust_disks, fences, synced),
            writer: Writer::new(stored, now),
            reporter: Reporter::new(seat.index, intakes),
            framer: None,
            lobby: Lobby::default(),
            receipts: Receipts::new(node.config.incarnation, intakes),
            cities: Cities::default(),
            progress: Positions::zero(intakes),
            given_up: Positions::zero(intakes),
            saved: Position(0),
            has_majority: false,
            damaged: Vec::new(),
            stalls: 0,
            mending: (u64::MAX, now),
            log_settles: now,
            outbid_for: Duration::ZERO,
            first_epoch_from: now + IN_TOUCH / 2,
            next_tick: now,
            next_share: now,
            node,
        }
    }

    pub fn handle_message(&mut self, now: Time, message: &[u8], host: &mut impl IntakeHost) {
        if self.quorum.phase() == Phase::DiskFailed {
            return;
        }
        let Some(Message { from, body, tail }) = self.node.decode(message) else { return };
        match body {
            Body::Report(report) => self.handle_report(now, from, &report),
            Body::Ask(ask) => {
                self.overlay.hear(now, from, ask.profile.clone(), None);
                let office = self.profile(now).map(|profile| (&self.overlay, profile));
                self.node.answer(now, (from, &ask), office, None, host);
                self.node.read_digest(now, &ask.digest, self.source(now, from), host);
            }
            Body::Answer(answer) if answer.nonce.incarnation == self.node.config.incarnation => {
                self.overlay.hear(now, from, answer.profile, Some(answer.nonce.sent));
                self.node.read_digest(now, &answer.digest, self.source(now, from), host);
            }
            Body::Join(city) => {
                self.node.outbox.send(from, &Body::Welcome(self.overlay.welcome(now, city, from)), host)
            }
            Body::Leave { incarnation, has_wards: false } => self.node.ledger.release(incarnation),
            Body::Peers(peers) => peers.into_iter().for_each(|peer| self.overlay.learn(now, peer)),
            Body::Cities { rows, hops_left } => self.cities.hear(now, rows, hops_left > 0),
            Body::Forward { intake, hops_left } => {
                self.node.forward(now, &self.overlay, (intake, hops_left), tail, host)
            }
            Body::Push { .. } | Body::Repair | Body::ChunkPiece { .. } if self.writer.is_full() => {}
            body => self.node.handle_transfer(now, Message { from, body, tail }, host),
        }
    }

    fn source(&self, now: Time, address: SocketAddr) -> Option<Source> {
        self.overlay.reach(now, address).map(|(source, _)| source)
    }

    /// A process that has lost its seat must not draw subscribers to itself.
    fn profile(&self, now: Time) -> Option<Profile> {
        let is_recovered = self.quorum.phase() == Phase::Recovered;
        let office =
            Office::Intake { index: self.index, epoch: if is_recovered { self.quorum.epoch() } else { 0 } };
        let depth = self.node.lease.fresh_depth(now).filter(|_| is_recovered);
        let log = if now < self.log_settles { LogStanding::JustComplete } else { LogStanding::Settled };
        (self.quorum.phase() != Phase::Outbid)
            .then(|| self.overlay.profile(office, depth, depth.and(Some(log))))
    }

    fn handle_report(&mut self, now: Time, from: SocketAddr, report: &Report) {
        self.node.streams.observe_clocks(now, report.clocks.iter().copied());
        let is_newest = self.quorum.hear(now, report);
        self.receipts.hear(now, from, report, is_newest);
        if is_newest {
            self.overlay.place_intake(now, report.index, from, report.epoch);
        } else if !self.quorum.holds_seat(report) {
            self.reporter.notice_stranger(report.index, from);
        }
        self.count_votes(now);
    }

    fn count_votes(&mut self, now: Time) {
        self.saved = self.quorum.saved()[usize::from(self.index)];
        self.has_majority = self.quorum.has_majority(now);
    }

    /// Takes one request whole. It is settled within three seconds, perhaps before this returns.
    pub fn submit(&mut self, now: Time, ticket: u64, purges: &[Purge], host: &mut impl IntakeHost) {
        if !(1..=MAX_REQUEST_PURGES).contains(&purges.len()) {
            host.settle(ticket, Err(Refusal::BadSize));
        } else if self.is_decided() || !self.lobby.enter(now, ticket, purges) {
            self.take(now, ticket, purges, host);
        }
    }

    /// Whether waiting would change nothing for a request.
    fn is_decided(&self) -> bool {
        matches!(self.state(), IntakeState::Accepting | IntakeState::Replaced | IntakeState::DiskFailed)
    }

    fn take(&mut self, now: Time, ticket: u64, purges: &[Purge], host: &mut impl IntakeHost) {
        let taken = match (self.state(), &mut self.framer) {
            (IntakeState::Accepting, _) if self.writer.is_full() => Err(Refusal::Overloaded),
            (IntakeState::Accepting, Some(framer)) => framer.add(now, ticket, purges, &mut self.node),
            (IntakeState::DiskFailed, _) => Err(Refusal::DiskFailed),
            (IntakeState::NoMajority, _) => Err(Refusal::NoMajority),
            _ => Err(Refusal::Recovering),
        };
        if let Err(refusal) = taken {
            host.settle(ticket, Err(refusal));
        }
    }

    fn state(&self) -> IntakeState {
        let is_open = self.framer.as_ref().is_some_and(|framer| framer.is_open(self.saved));
        match self.quorum.phase() {
            Phase::Recovered if self.has_majority && is_open => IntakeState::Accepting,
            Phase::Recovered => IntakeState::NoMajority,
            Phase::Recovering if self.quorum.has_enough_answers() => IntakeState::Copying,
            Phase::Recovering => IntakeState::AwaitingPeers,
            Phase::Outbid if self.outbid_for > 3 * IN_TOUCH => IntakeState::Replaced,
            // Its own dead predecessor may only just have fallen silent.
            Phase::Outbid => IntakeState::AwaitingPeers,
            Phase::DiskFailed => IntakeState::DiskFailed,
        }
    }

    /// The batch is on disk, and retention has dropped everything through `discarded`.
    pub fn handle_synced(&mut self, now: Time, discarded: &Positions) {
        let (fences, synced) = self.writer.handle_synced(discarded);
        self.node.catch_up.gone.raise_to(self.writer.discarded());
        (0..)
            .zip(self.writer.discarded().iter())
            .for_each(|(stream, &through)| self.node.streams.skip(stream, through));
        self.reporter.synced(self.quorum.synced(), &synced);
        self.quorum.handle_synced(fences, synced);
        self.count_votes(now);
    }

    /// Ends voting for the life of this process.
    pub fn handle_disk_failure(&mut self) {
        self.quorum.fail();
    }

    /// `frames` may be in any order, with duplicates. Damaged ones are left out, and fetched from peers.
    pub fn handle_read(&mut self, now: Time, read: Read, frames: Vec<Frame>) {
        let key = ChunkKey::after(read.stream, read.span.after);
        let is_whole = self.node.catch_up.handle_log_read(now, read, &frames, &self.node.streams);
        if !is_whole && !self.damaged.contains(&key) && self.damaged.len() < MAX_DAMAGED_CHUNKS {
            self.damaged.push(key);
        }
    }

    pub fn poll(&mut self, now: Time, host: &mut impl IntakeHost) -> Time {
        while let Some(request) = self.lobby.leave(now, self.is_decided()) {
            self.take(now, request.ticket, &request.purges, host);
        }
        match self.quorum.phase() {
            Phase::DiskFailed => {
                self.framer.take().into_iter().for_each(|framer| framer.close(Refusal::DiskFailed, host));
                return now + IN_TOUCH;
            }
            Phase::Outbid | Phase::Recovering => {
                self.framer.take().into_iter().for_each(|framer| framer.close(Refusal::Recovering, host))
            }
            Phase::Recovered => {}
        }
        if self.may_recover(now) && self.quorum.try_recover() {
            self.framer = Some(Framer::open(now, self.index, self.quorum.epoch(), &mut self.node));
            self.receipts.recovered(now, self.quorum.epoch());
        }
        let seal_due = self.framer.as_mut().map_or(Time::NEVER, |framer| framer.poll(now, &mut self.node));
        let node_due =
            self.node.poll(now, |stream, tries| self.overlay.repair_source(now, stream, tries), host);
        if let Some(framer) = &mut self.framer {
            framer.settle(now, self.saved, host);
        }
        if self.next_tick <= now {
            self.next_tick = now + TICK;
            self.tick(now, host);
        }
        self.use_disk(now, host);
        self.send_reports(now, host);
        seal_due.min(node_due).min(self.reporter.due()).min(self.next_tick)
    }

    fn may_recover(&mut self, now: Time) -> bool {
        if self.quorum.phase() != Phase::Recovering {
            return false;
        }
        // Damage in different places on many disks shortens every prefix. The new epoch would skip what
        // lies beyond, so while a gap shows, it waits as long as the intakes are still mending each other.
        let own = &self.node.streams.get(self.index).held;
        if own.highest() > own.prefix() {
            let theirs = self.quorum.in_touch(now).map(|report| report.synced[usize::from(self.index)].0);
            let reached = theirs.fold(own.prefix().0, u64::wrapping_add);
            if std::mem::replace(&mut self.mending.0, reached) != reached {
                self.mending.1 = now + MENDING_LULL;
            }
            if now < self.mending.1 {
                return false;
            }
        }
        self.quorum.epoch() > 1 || now >= self.first_epoch_from
    }

    fn use_disk(&mut self, now: Time, host: &mut impl IntakeHost) {
        self.node.arrivals.drain(..).for_each(|arrival| self.writer.add(arrival.frame));
        if let Some(batch) =
            self.writer.next_batch(now, self.quorum.fences(), self.node.streams.clocks(now), &self.given_up)
        {
            host.write(batch);
        }
        while let Some(read) = self.node.catch_up.take_log_read() {
            host.read(read);
        }
    }

    fn tick(&mut self, now: Time, network: &mut impl Network) {
        self.notice_forgotten_epoch(now);
        self.quorum.claim_if_free(now);
        self.outbid_for =
            if self.quorum.phase() == Phase::Outbid { self.outbid_for + TICK } else { Duration::ZERO };
        self.count_votes(now);
        if let Some(framer) = &self.framer {
            self.node.streams.observe_clock(now, self.index, framer.clock(now));
        }
        if let Some(as_of) = self.quorum.confirmed_as_of(now) {
            self.node
                .lease
                .offer(now, Confirmation { positions: self.quorum.synced().clone(), as_of, depth: 0 });
            self.node.lease.adopt(&self.node.streams);
        }
        self.progress = self.node.ledger.progress(now, self.node.streams.prefixes());
        self.receipts.tick(now, self.progress.clone(), &self.quorum);

        let mut goal = self.quorum.synced().clone();
        self.quorum.in_touch(now).for_each(|report| goal.raise_to(&report.synced));
        self.node.backlog.set_goal(now, goal);
        // Gossip gets a moment first, since a peer may hold in memory what its log has dropped.
        let is_stuck = self.node.backlog.unreached_for(now) > IN_TOUCH;
        for (stream, &own) in self.quorum.synced().iter().enumerate() {
            let ahead = self.quorum.in_touch(now).filter(|report| report.synced[stream] > own);
            let discarded_by_all = ahead.map(|report| report.discarded[stream]).min();
            self.given_up[stream] =
                discarded_by_all.filter(|&discarded| is_stuck && discarded > own).unwrap_or_default();
        }
        self.node.review_backlog(now);
        if self.node.backlog.target().is_some() {
            self.log_settles = now + LOG_SETTLES_AFTER;
        }
        self.choose_supplier(now);
        self.mend_log();

        self.node.counters.route_changes +=
            self.overlay.revise(now, &self.node.config.tuning, self.node.sparse);
        let profile = self.profile(now);
        for turn in self.overlay.turns(now, &self.node.config.tuning, None) {
            let subscribe = self.overlay.subscription(turn.address);
            let ask = Ask {
                subscribe,
                profile: profile.clone(),
                wants_peers: turn.wants_peers,
                ..self.node.plain_ask(now)
            };
            self.node.send_ask(turn.address, ask, network);
        }
        if self.next_share <= now {
            self.next_share = now + SHARE_ROWS_INTERVAL;
            for rows in self.cities.take_unshared(now).chunks(ROWS_IN_A_MESSAGE) {
                let body = Body::Cities { rows: rows.to_vec(), hops_left: 0 };
                let (own, intakes) = (self.index, self.node.streams.count() as u8);
                (0..intakes)
                    .filter(|&index| index != own)
                    .for_each(|index| self.send_to_intake(now, index, &body, network));
            }
        }
        self.node.keep_house(now, LONG_HISTORY);
    }

    /// With more disks lost than are allowed for, only the gossip remembers this stream's epochs. Using one
    /// again would make edges drop new frames as duplicates.
    fn notice_forgotten_epoch(&mut self, now: Time) {
        let heard = self.node.streams.get(self.index).clock.read(now);
        let is_anothers = match &self.framer {
            None => heard.epoch >= self.quorum.epoch(),
            Some(framer) => heard > framer.clock(now + IN_TOUCH),
        };
        if is_anothers && !Sabotage::ReuseFrameNumbers.is_active() {
            self.quorum.give_way(heard.epoch);
        }
    }

    /// Prefers the nearest intake that has what this one lacks first, and moves on from one that stalls.
    fn choose_supplier(&mut self, now: Time) {
        let own = self.node.streams.prefixes();
        let lacking = self
            .node
            .backlog
            .target()
            .and_then(|goal| (0..own.len()).find(|&stream| own[stream] < goal[stream]));
        let mut candidates: Vec<_> = self
            .quorum
            .in_touch(now)
            .filter_map(|report| {
                let (source, profile) = self.overlay.reach(now, self.overlay.intake_address(report.index))?;
                let has_it = lacking.is_none_or(|stream| report.synced[stream] > own[stream]);
                let own_route = profile.routes[usize::from(report.index)].iter();
                has_it.then_some((
                    (wire::supply_cost_us(own_route).unwrap_or(u32::MAX), source.round_trip),
                    source,
                ))
            })
            .collect();
        candidates.sort_by_key(|&(rank, _)| rank);
        let indirect = self.overlay.supplier(now, self.node.supplier.map(|supplier| supplier.address));
        let choices: Vec<Source> = candidates.into_iter().map(|(_, source)| source).chain(indirect).collect();
        match self.node.catch_up.stalled_for(now) {
            Duration::ZERO if lacking.is_none() => self.stalls = 0,
            stalled if stalled > STALLED => self.stalls += 1,
            _ => {}
        }
        self.node.supplier = choices.get(self.stalls % choices.len().max(1)).copied();
    }

    fn mend_log(&mut self) {
        self.damaged.retain(|&key| {
            let Some(chunk) = self.node.catch_up.cached(key) else { return true };
            wire::frames(&chunk.bytes, self.node.streams.count())
                .flatten()
                .for_each(|frame| self.writer.add(frame.owned()));
            false
        });
    }

    fn send_reports(&mut self, now: Time, network: &mut impl Network) {
        while let Some((index, stranger)) = self.reporter.take_turn(now) {
            let theirs = self.quorum.latest(index);
            let report = Body::Report(Box::new(Report {
                index: self.index,
                epoch: self.quorum.epoch(),
                recovered: self.quorum.phase() == Phase::Recovered,
                nonce: self.node.nonce(now),
                echo: theirs.map(|(report, _)| report.nonce),
                seat_taken: theirs
                    .is_some_and(|(report, _)| self.quorum.answers_within(now, report, IN_TOUCH)),
                fences: self.quorum.synced_fences().clone(),
                synced: self.quorum.synced().clone(),
                discarded: self.writer.discarded().clone(),
                clocks: self.node.streams.clocks(now),
                progress: self.progress.clone(),
                settled: self.receipts.settled().clone(),
            }));
            self.send_to_intake(now, index, &report, network);
            if let Some(stranger) = stranger {
                self.node.outbox.send(stranger, &report, network);
            }
        }
    }

    /// Sends directly, and through other cities as well if the direct path does not answer.
    fn send_to_intake(&mut self, now: Time, index: u8, body: &Body, network: &mut impl Network) {
        let address = self.overlay.intake_address(index);
        let message = self.node.outbox.encode(body, &[]);
        network.send(&[address], message);
        if self.overlay.reach(now, address).is_none() {
            let message = message.to_vec();
            self.node.forward(now, &self.overlay, (index, MAX_TRANSIT_CITIES as u8), &message, network);
        }
    }

    /// Every acknowledged purge up to these positions has a receipt that says done. It only rises.
    pub fn done(&self) -> &Positions {
        self.receipts.done()
    }

    pub fn receipt(&self, now: Time, id: PurgeId) -> Receipt {
        self.cities.receipt(now, id, &self.receipts)
    }

    pub fn status(&self, now: Time) -> IntakeStatus {
        let peer = |(index, fence): (u8, &crate::Fence)| {
            let latest = self.quorum.latest(index);
            let (address, recovered, silent) = if index == self.index {
                (self.node.config.address, self.quorum.phase() == Phase::Recovered, Some(Duration::ZERO))
            } else {
                let recovered = latest.is_some_and(|(report, _)| report.recovered);
                (self.overlay.intake_address(index), recovered, latest.map(|&(_, heard)| now - heard))
            };
            PeerStatus {
                address,
                epoch: fence.epoch,
                recovered,
                silent_ms: silent.map(|silent| silent.as_millis() as u64),
            }
        };
        IntakeStatus {
            node: self.node.status(now, Role::Intake, self.overlay.all_parents()),
            state: self.state(),
            epoch: self.quorum.epoch(),
            unsaved_purges: self.framer.as_ref().map_or(0, Framer::unsaved_purges),
            intakes: (0..).zip(self.quorum.fences()).map(peer).collect(),
            cities: self.cities.status(now, &self.receipts),
        }
    }
}
