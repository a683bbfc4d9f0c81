//! An intake's side of the protocol: it writes one stream, saves all of them, and starts confirmations.

mod caution;
mod cities;
mod framer;
mod lobby;
mod peers;
mod quorum;
mod receipts;
mod reporter;
mod status;
mod supply;
mod table;
mod writer;

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_purge::{Purge, Time};

use crate::lease::Confirmation;
use crate::node::{LONG_HISTORY, Node, TICK};
use crate::overlay::Overlay;
use crate::position::Progress;
use crate::repair::Source;
use crate::table::Keeper;
use crate::wire::{Ask, Body, Message, Office, Profile};
use crate::{
    Config, Frame, IntakeHost, IntakeState, Position, Positions, PurgeId, Read, Receipt, Refusal, Stored,
    StoredTable,
};
use caution::Caution;
use cities::Cities;
use framer::Framer;
use lobby::Lobby;
use quorum::{IN_TOUCH, Phase, Quorum};
use receipts::Receipts;
pub use receipts::Terms;
use reporter::Reporter;
use supply::Supply;
use table::TableLease;
use writer::Writer;

pub const MAX_REQUEST_PURGES: usize = 10_000;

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
    caution: Caution,
    supply: Supply,
    receipts: Receipts,
    cities: Cities,
    keeper: Keeper,
    table_lease: TableLease,
    /// Whether the keeper has had input since it last ran, so that plain purges do not pay for it.
    has_table_news: bool,
    /// What this intake's wards had applied at the last tick.
    progress: Progress,
    /// How far its own stream is saved, and whether a majority is in touch. Both are read for each request.
    saved: Position,
    has_majority: bool,
    outbid_for: Duration,
    next_tick: Time,
    next_share: Time,
}

impl Intake {
    pub fn new(config: Config, seat: Seat, stored: Stored, table: StoredTable, now: Time) -> Self {
        let intakes = config.intakes.len();
        let mut node = Node::new(config, Some(&stored), now);
        node.catch_up.gone.raise_to(&stored.marks.discarded);
        node.streams.clock_mut(seat.index).keep_only_estimate();
        let (fences, synced) = (stored.marks.fences.clone(), node.streams.prefixes());
        let predates_table = table.version() == 0 && fences[usize::from(seat.index)].epoch > 0;
        let keeper =
            Keeper::new(now, table, &mut node.table, fastrand::Rng::with_seed(!node.config.incarnation));
        Self {
            index: seat.index,
            overlay: Overlay::new(now, &node.config, Some(seat.index)),
            quorum: Quorum::new(
                seat.index,
                node.config.incarnation,
                seat.trust_disks,
                fences,
                (synced, keeper.synced()),
            ),
            caution: Caution::new(now, seat.index, &stored),
            writer: Writer::new(stored, now),
            reporter: Reporter::new(seat.index, intakes),
            framer: None,
            lobby: Lobby::default(),
            supply: Supply::new(intakes),
            receipts: Receipts::new(node.config.incarnation, intakes, predates_table),
            cities: Cities::default(),
            keeper,
            table_lease: TableLease::default(),
            has_table_news: false,
            progress: Progress::zero(intakes),
            saved: Position(0),
            has_majority: false,
            outbid_for: Duration::ZERO,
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
                self.keeper.hear_rumour(now, ask.table);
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
            Body::TableRequest(request) if request.wants_secrets => {
                self.answer_intake(now, (from, &request), host)
            }
            Body::TablePiece(piece) => self.handle_table_piece(now, (from, &piece, tail)),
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
        (self.quorum.phase() != Phase::Outbid)
            .then(|| self.overlay.profile(office, depth, depth.map(|_| self.supply.standing(now))))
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
        self.supply.handle_read(now, read, &frames, &mut self.node);
    }

    pub fn poll(&mut self, now: Time, host: &mut impl IntakeHost) -> Time {
        while let Some(request) = self.lobby.leave(now, self.is_decided()) {
            self.take(now, request.ticket, &request.purges, host);
        }
        match self.quorum.phase() {
            Phase::DiskFailed => {
                self.framer.take().into_iter().for_each(|framer| framer.close(Refusal::DiskFailed, host));
                self.keeper.give_up(host);
                return now + IN_TOUCH;
            }
            Phase::Outbid | Phase::Recovering => {
                self.framer.take().into_iter().for_each(|framer| framer.close(Refusal::Recovering, host))
            }
            Phase::Recovered => {}
        }
        if self.quorum.phase() == Phase::Recovering
            && self.caution.allows_opening(now, &self.quorum)
            && self.quorum.try_recover()
        {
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
        let table_due = self.poll_table(now, host);
        self.send_reports(now, host);
        seal_due.min(table_due).min(node_due).min(self.reporter.due()).min(self.next_tick)
    }

    fn use_disk(&mut self, now: Time, host: &mut impl IntakeHost) {
        self.node.arrivals.drain(..).for_each(|arrival| self.writer.add(arrival.frame));
        if let Some(batch) = self.writer.next_batch(
            now,
            self.quorum.fences(),
            self.node.streams.iter().map(|(_, stream)| stream.clock.reading()).collect(),
            self.supply.given_up(),
        ) {
            host.write(batch);
        }
        while let Some(read) = self.node.catch_up.take_log_read() {
            host.read(read);
        }
    }

    fn tick(&mut self, now: Time, host: &mut impl IntakeHost) {
        caution::avoid_forgotten_epoch(
            now,
            self.node.streams.get(self.index),
            self.framer.as_ref(),
            &mut self.quorum,
        );
        self.quorum.claim_if_free(now);
        self.outbid_for =
            if self.quorum.phase() == Phase::Outbid { self.outbid_for + TICK } else { Duration::ZERO };
        self.count_votes(now);
        if let Some(framer) = &mut self.framer {
            self.node.streams.clock_mut(self.index).observe(now, framer.stamp(now).into());
        }
        self.has_table_news = true;
        self.renew_table_lease(now, host);
        if let Some(as_of) = self.quorum.confirmed_as_of(now) {
            let demand =
                Progress { positions: self.quorum.synced().clone(), table: self.node.table.installed() };
            self.node
                .lease
                .offer(now, Confirmation { demand, as_of: as_of.min(self.table_lease.as_of()), depth: 0 });
            self.node.adopt_confirmation();
        }
        self.progress = self.node.ledger.progress(self.node.progress());
        self.receipts.tick(now, self.progress.clone(), &self.quorum, &self.node.peer_clocks);

        self.supply.tick(now, &self.quorum, &self.overlay, &mut self.node, &mut self.writer);
        if let Some(lost) = self.caution.beyond_mending(now, &self.quorum) {
            self.supply.give_up(&lost);
        }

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
            self.node.send_ask(turn.address, ask, host);
        }
        self.share_rows(now, host);
        self.node.keep_house(now, LONG_HISTORY);
    }

    /// Every acknowledged purge up to these positions has a receipt that says done. It only rises.
    pub fn done(&self) -> &Positions {
        &self.receipts.done().positions
    }

    /// The same for one publisher's purges, which is further if it has a bound of its own. It changes at each
    /// tick, and can fall back while a change to the publisher's terms spreads.
    pub fn done_under(&self, terms: Terms) -> Positions {
        let is_current = terms.version >= self.node.table.installed();
        let known_to = if is_current { self.table_lease.as_of() } else { Time::ZERO };
        self.receipts.done_under(terms, known_to, &self.node.peer_clocks)
    }

    pub fn receipt(&self, now: Time, id: PurgeId, terms: Option<Terms>) -> Receipt {
        let done = terms.map_or_else(|| self.done().clone(), |terms| self.done_under(terms));
        self.cities.receipt(now, id, &done, &self.receipts)
    }
}
