//! An intake: a [`Node`] that writes one stream, saves all of them, grants leases and issues receipts.
//!
//! The handlers mostly take note of their input, and [`Intake::poll`] acts on it. The order of its calls keeps these
//! invariants:
//!
//! 1. The record of votes is written before any request is acknowledged or any report is sent.
//! 2. A frame is pushed as soon as it is sealed, but acknowledged only once a majority has synced it.
//! 3. No frame is called settled, and so none counts towards a receipt, that this intake has not synced.
//!
//! Besides, it grants leases only while it is recovered and holds one itself, from a majority's answers.

mod departures;
mod detours;
mod endings;
mod holds;
mod lease_queue;
mod leases;
mod network;
mod notices;
mod origins;
mod places;
mod reboots;
mod receipts;
mod roster;
mod routes;
mod server_wait;
mod table;
mod witnesses;

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_base::timing::{FRAMES_KEPT_LONG, HAND_OVER_TIMEOUT, TICK, TURN_SPACING, nearest_beat};
use larkspur_base::{Config, Event, Events, IntakeConfig, IntakeState, Network, Roster, Standing};
use larkspur_delivery::courier::GOODBYES;
use larkspur_delivery::{DueAsk, Overlay, PushAllowance, PushCapacity, Role, courier, forward};
use larkspur_frame::Frame;
use larkspur_lease::{Aliases, EarlyClaims, Granter, OriginLeases, Receipts, Succession, Unguarded};
use larkspur_replication::{PurgeId, Read, Recovery, Refusal, Replication, Stored, VoteRecord};
use larkspur_table::{StoredTable, TableContent, TableRefusal};
use larkspur_transport::Received;
use larkspur_types::position::Positions;
use larkspur_types::work::Work;
use larkspur_types::{Purge, STALENESS_BOUND, Time, lease_wait};
use larkspur_wire::{
    AddressProof, Body, FleetNews, FormerTable, GossipAsk, Message, OverlayRole, Profile, Report,
};

use crate::catch_up::{Brief, Note, Surroundings};
use crate::fleet::{Fleet, InTouch};
use crate::host::IntakeHost;
use crate::node::{Decoded, Node};
use crate::status::{IntakeStatus, NodeStatus};
use lease_queue::{LeaseMessage, LeaseQueue};
use routes::OverlayRoutes;
use table::TableDuties;

pub struct Intake {
    node: Node,
    overlay: Overlay,
    replication: Replication,
    table: TableDuties,
    server_wait: server_wait::ServerWait,
    receipts: Receipts,
    /// From the last process that stopped cleanly here, until this one has recovered.
    succession: Option<Succession>,
    in_touch: InTouch,
    /// Names the branches on which it counts servers' positions.
    branches: u32,
    lease_queue: LeaseQueue,
    granter: Granter,
    aliases: Aliases,
    early_claims: EarlyClaims,
    origins: OriginLeases,
    departures: notices::Departures,
    places: places::Places,
    unguarded: Unguarded,
    fleet: Fleet,
    /// What the other intakes have yet to be told.
    unshared: Vec<FleetNews>,
    /// What was done when receipts were last free to go on.
    done_unheld: Positions,
    capacity: PushCapacity,
    has_fresh_keys: bool,
    /// Whether its disk had a table, and whether the one in force was begun afresh.
    began_with_table: bool,
    has_first_table: bool,
    /// From its config or its log. Otherwise it takes the latest that anyone shows, until it is in a network.
    began_with_roster: bool,
    next_tick: Time,
    next_count: Time,
    /// Set once it has begun to hand over.
    leaves_by: Option<Time>,
}

impl Intake {
    pub fn new(mut config: Config, own: IntakeConfig, stored: Stored, table: StoredTable, now: Time) -> Self {
        let is_better = |roster: &&Roster| roster.version > 0 || config.roster.is_unknown();
        if let Some(roster) = stored.marks.roster.as_deref().filter(is_better) {
            config.follow(roster.clone());
        } else if config.roster.is_unknown() {
            config.follow(Roster::unknown(stored.held.len() as u8 - 1));
        } else if let Some(roster) = &stored.marks.roster {
            config.recall_addresses(roster);
        }
        let (intakes, incarnation) = (config.intakes.len(), config.incarnation);
        let newest_key = config.credentials.intake().expect("an intake has the intakes' keys").newest();
        let overlay = Overlay::new(now, &config, Some(own.index));
        let mut node = Node::new(config, Some(&stored), now);
        let mut receipts = Receipts::new(incarnation, intakes);
        receipts.recall_done(table.done());
        let began_with_table = table.version() > 0;
        let tables_network = table.network();
        let mut table = TableDuties::new(now, table, &mut node);
        table.recall(now, stored.marks.write_counts.table());
        let replication =
            Replication::new(now, own, node.cx.config(), stored, (table.synced(), tables_network));
        node.set_network(replication.network());
        node.is_outside = replication.is_outside();
        let mut intake = Self {
            capacity: PushCapacity::new(own.index, intakes),
            server_wait: server_wait::ServerWait::new(table.has_content(), own.trust_disks),
            replication,
            receipts,
            succession: None,
            in_touch: Default::default(),
            branches: 0,
            lease_queue: LeaseQueue::default(),
            granter: Granter::new(intakes),
            aliases: Aliases::default(),
            early_claims: EarlyClaims::default(),
            origins: OriginLeases::new(own.index, incarnation, own.origin_lease),
            departures: Default::default(),
            places: Default::default(),
            unguarded: Unguarded::default(),
            fleet: Fleet::new(newest_key),
            unshared: Vec::new(),
            done_unheld: Positions::default(),
            began_with_table,
            has_first_table: false,
            has_fresh_keys: own.has_fresh_keys,
            began_with_roster: !node.cx.roster().is_unknown(),
            next_tick: now,
            next_count: now,
            leaves_by: None,
            node,
            overlay,
            table,
        };
        intake.replication.follow_roster(intake.node.cx.config());
        intake
    }

    /// Takes what [`IntakeHost::record_votes`] was last given for this disk, on this boot. Call it before any input.
    pub fn recall_votes(&mut self, record: VoteRecord) {
        self.origins.recall_writes(record.origin_writes);
        self.replication.recall_votes(record);
    }

    /// Takes an operator's word that the missing intakes are off, and that changes which only they hold may be lost. This
    /// intake and the majority that it hears then go on whatever their disks are, and the table takes changes again.
    pub fn trust_disks(&mut self) {
        // This may begin another recovery, for which the word must still hold.
        self.defeat_rival();
        self.replication.trust_disks();
        self.server_wait.waive();
        // Nobody waits for the answers, so the number need not be new.
        self.take_word(self.next_tick, 0, larkspur_wire::OperatorsWord::FilesAreCurrent);
    }

    /// Takes an authenticated message. `now` is read after it was received. It reached the machine at about `came`,
    /// which serves only to measure links.
    pub fn handle_message(&mut self, now: Time, came: Time, message: &[u8], host: &mut impl IntakeHost) {
        if self.replication.has_failed() {
            return self.hear_roster_alone(now, message, host);
        }
        self.node.cx.input.hear(came, message);
        self.overlay.hear_input(now, &self.node.cx.input);
        let decoded = self.node.decode(now, message, host);
        self.follow_roster(now, host);
        let taken = decoded.and_then(|decoded| match decoded {
            Decoded::Own(message) => Some(message),
            Decoded::Foreign(theirs, message) => self.hear_foreigner(now, theirs, message, host),
        });
        let Some(Message { from, body, tail }) = taken else { return };
        let (node, overlay) = (&mut self.node, &mut self.overlay);
        if matches!(body, Body::Push) {
            overlay.hear_push(now, from);
        }
        match body {
            Body::Report(report) => {
                self.handle_report(now, from, &report, Message::appended(message).unwrap_or(0))
            }
            Body::Ask(ask) => self.handle_ask(now, from, &ask, host),
            Body::Answer(answer) if answer.nonce.incarnation == node.cx.incarnation() => {
                overlay.hear_answer(now, from, &answer);
                self.replication.hear_gossip(now, from, node.cx.config());
                node.read_digest(now, &answer.digest, overlay.source(now, from));
            }
            Body::Join(join) => {
                node.cx.events.emit(now, larkspur_base::Event::EdgeJoined { server: from });
                node.cx.outbox.send(from, &Body::Welcome(overlay.welcome(now, join, from)), host)
            }
            Body::IntakeLeave { incarnation } => self.receipts.handle_leave(incarnation),
            Body::LeaseAsks(batch) if batch.intake != self.replication.index() => {
                courier::pass_up(now, from, batch, Some(overlay), &mut node.cx, host)
            }
            Body::LeaseAsks(batch) => self.lease_queue.push(LeaseMessage::Asks(from, batch)),
            Body::Heartbeats(heartbeats) => self.lease_queue.push(LeaseMessage::Heartbeats(heartbeats)),
            Body::Origins(message) => self.hear_of_origins(now, *message),
            Body::Goodbye(goodbye) => self.hear_goodbye(from, *goodbye, host),
            Body::Departures(message) => self.hear_of_departures(now, *message, host),
            Body::LeaseGrants(batch) => _ = courier::pass_down(batch, &mut node.cx, host),
            Body::Overlay(message) => overlay.handle(now, came, from, message, &mut node.cx, host),
            Body::Queueing(report) => self.capacity.hear(from, report),
            Body::Capacity(report) => self.capacity.hear_capacity(now, from, report),
            Body::Forward { intake, hops_left } => {
                forward(now, overlay, intake, hops_left, tail, &mut node.cx.outbox, host)
            }
            Body::TableRequest(request) if request.wants_secrets => {
                self.table.answer_intake(now, from, *request, overlay, node, host)
            }
            Body::TableParcel(header) => {
                self.table.handle_parcel(Received { came: now, from, header, bytes: tail }, &mut node.table)
            }
            Body::TablePiece(header) => {
                self.table.handle_piece(Received { came: now, from, header, bytes: tail }, &mut node.table)
            }
            Body::AddressProofWanted if self.replication.is_recovered() => {
                let (index, epoch) = (self.replication.index(), self.replication.quorum().epoch());
                let proof = AddressProof::new(self.node.cx.address(), index, epoch, self.keys());
                self.node.cx.outbox.send(from, &Body::AddressProof(Box::new(proof)), host);
            }
            Body::Handoff(message) => self.replication.handoffs.hear(now, from, message, tail),
            Body::RepeatInquiry(inquiry) => self.replication.hear_inquiry(from, *inquiry, &mut node.cx, host),
            Body::Endings(message) => self.hear_of_endings(now, from, *message, host),
            Body::Blank(blank) => self.replication.hear_blank(now, from, blank),
            Body::FormerTable(former) => self.table.hear_claim(now, former, &node.table),
            Body::Witness => host.hear_witness(now, tail),
            Body::TableOffer => self.table.hear_offer(now, tail),
            Body::Push | Body::Repair if self.replication.is_full() => {}
            body => node.handle_transfer(now, Message { from, body, tail }, host),
        }
    }

    /// Those that have come since the last poll.
    pub fn new_frames(&self) -> impl ExactSizeIterator<Item = larkspur_frame::FrameRef<'_>> {
        self.node.new_frames()
    }

    fn handle_ask(&mut self, now: Time, from: SocketAddr, ask: &GossipAsk, network: &mut impl Network) {
        if let Some(voucher) = ask.table_voucher {
            self.table.hear_claim(now, FormerTable { version: ask.table, voucher }, &self.node.table);
        }
        self.overlay.hear_ask(now, from, ask);
        if let Some(index) = ask.profile.as_ref().and_then(Profile::intake) {
            self.replication.hear_of(now, index, from);
        }
        let overlay = self.profile().map(|profile| (&self.overlay, profile));
        self.node.answer(now, from, ask, overlay, None, network);
        self.node.read_digest(now, &ask.digest, self.overlay.source(now, from));
    }

    fn handle_report(&mut self, now: Time, from: SocketAddr, report: &Report, observers: u32) {
        let node = &mut self.node;
        let is_newest = self.replication.hear(now, from, report, node.cx.config());
        self.receipts.hear(now, report, is_newest);
        if is_newest {
            if let Some(echo) = report.echo.filter(|&echo| node.cx.has_sent(now, echo)) {
                let writes = report.recovered.then_some(report.index);
                node.streams.hear_clocks(echo.sent, now, &report.clocks, writes);
                node.hear_clock(now, echo.sent, from, report.nonce);
            }
            self.fleet.observers.hear(now, report.index, observers);
            self.overlay.place_intake(now, report.index, from, report.epoch);
            self.table.hear(now, from, report, node);
        }
    }

    /// A process whose index is held elsewhere has none, so that it draws no subscribers to itself.
    fn profile(&self) -> Option<Profile> {
        let replication = &self.replication;
        let epoch = if replication.is_recovered() { replication.quorum().epoch() } else { 0 };
        let role = OverlayRole::Intake { index: replication.index(), epoch };
        let holds_index = !replication.is_held_elsewhere() && self.standing() != Standing::Removed;
        holds_index.then(|| self.overlay.profile(role))
    }

    /// Takes one request whole. It is settled within three seconds and [`Self::frames_backlog`], perhaps before this returns.
    pub fn submit(&mut self, now: Time, ticket: u64, purges: &[Purge], host: &mut impl IntakeHost) {
        Work::Request.count(1);
        self.replication.submit(now, ticket, purges, &mut settle_by(host));
        self.publish_sealed(now);
    }

    /// The same, for purges that are to be sent again after so many seconds. When many fall due at once, their
    /// accounts take turns.
    pub fn submit_twice(
        &mut self,
        ticket: u64,
        account: u64,
        purges: &[Purge],
        after_s: u16,
        host: &mut impl IntakeHost,
    ) {
        if let Err(refusal) = self.replication.submit_twice(ticket, account, purges, after_s) {
            host.settle(ticket, Err(refusal));
        }
    }

    /// The intake's own frames are pushed and saved like any others.
    fn publish_sealed(&mut self, now: Time) {
        self.node.publish(now, self.replication.take_sealed());
    }

    /// Makes `change` the next version, provided that `base` is still the newest. It is settled within five
    /// seconds and one more for each MiB, perhaps before this returns.
    pub fn propose_table(
        &mut self,
        now: Time,
        ticket: u64,
        base: u64,
        change: TableContent,
        host: &mut impl IntakeHost,
    ) {
        let submitted = match self.replication.has_failed() {
            true => Err(TableRefusal::Unavailable),
            false if self.replication.quorum().is_table_frozen(now) => Err(TableRefusal::Frozen),
            false => self.table.submit(now, ticket, base, change),
        };
        if let Err(refusal) = submitted {
            host.settle_table(ticket, Err(refusal));
        }
    }

    /// Lets whichever intake proposes next make this edit too, through [`IntakeHost::carry_edits`]. Nothing is
    /// promised, so the host proposes it as well, and looks in the table to see who made it.
    pub fn offer_edit(&mut self, now: Time, edit: &[u8], network: &mut impl Network) {
        // The proposal is about to be refused, so no other intake may make the edit later.
        if !self.replication.quorum().is_table_frozen(now) {
            self.table.offer(now, edit, &self.overlay, &mut self.node, network);
        }
    }

    /// The batch is on disk, and retention has dropped everything through `discarded`.
    pub fn handle_synced(&mut self, now: Time, discarded: &Positions) {
        self.replication.handle_synced(now, discarded);
        self.node.catch_up.notice_discarded(self.replication.discarded());
        self.node.streams.skip_to(self.replication.discarded());
    }

    /// The log would drop everything through `expiring`, now or next, if nothing were owed for it.
    pub fn handle_expiring(&mut self, expiring: &Positions) {
        self.replication.repeats.notice_expiring(expiring);
    }

    /// The last [`IntakeHost::write_table`] is on disk.
    pub fn handle_table_synced(&mut self, _now: Time) {
        self.table.handle_synced();
        self.replication.handle_table_synced(self.table.synced());
    }

    /// The last update is in force. `snapshot` is the whole table after it, if the update wanted that.
    pub fn handle_table_installed(&mut self, now: Time, snapshot: Option<TableContent>) {
        self.node.handle_table_installed(now, snapshot);
        self.table.wake();
    }

    /// These servers are answered no more. Call it before [`Self::handle_table_installed`] for the version that says so.
    pub fn set_revoked(&mut self, servers: std::collections::BTreeSet<larkspur_credentials::ServerId>) {
        servers.iter().for_each(|&server| self.fleet.remove(server));
        self.aliases.retain(|entry| !servers.contains(&entry.asker.server));
        self.node.cx.revoked = servers;
    }

    pub fn keys(&self) -> &larkspur_credentials::IntakeKeys {
        self.node.cx.intake_keys().expect("an intake has the intakes' keys")
    }

    /// The key that it shares with a server, unless the server is revoked.
    pub fn key_of(&self, server: larkspur_credentials::ServerId) -> Option<larkspur_credentials::MacKey> {
        self.node.cx.key_of(server)
    }

    /// How far a full disk may delete each stream, since enough other intakes have it.
    pub fn spare_frames(&self, now: Time) -> Positions {
        self.replication.spare_frames(now)
    }

    /// The batch waits for room. Requests are refused until it is synced, so that publishers turn elsewhere.
    pub fn handle_disk_full(&mut self) {
        self.replication.handle_disk_full();
    }

    /// Ends voting for the life of this process.
    pub fn handle_disk_failure(&mut self) {
        self.replication.handle_disk_failure();
    }

    /// `frames` may be in any order, with duplicates. Damaged ones are left out, and fetched from peers.
    pub fn handle_read(&mut self, _now: Time, read: Read, frames: Vec<Frame>) {
        if !self.replication.handle_read(read, &frames) {
            self.node.catch_up.handle_log_read(read, frames, &self.node.streams);
        }
    }

    /// From its [`crate::ChunkWorker`].
    pub fn handle_note(&mut self, now: Time, note: Note) {
        self.node.handle_note(now, note);
        if let Some(name) = self.node.catch_up.take_unreadable() {
            self.replication.notice_damage(now, name, &self.node.streams);
        }
    }

    /// For its [`crate::ChunkWorker`]. Take them after each poll.
    pub fn take_brief(&mut self) -> Option<Brief> {
        self.node.catch_up.take_brief()
    }

    /// Does what is due, and returns when to call again.
    pub fn poll(&mut self, now: Time, host: &mut impl IntakeHost) -> Time {
        self.replication.release_pending(now, &mut settle_by(host));
        let is_proven = self.replication.quorum().proof().is_some();
        if let Some((epoch, recovery)) =
            self.replication.review_epoch(now, &self.node.streams, &self.node.cx, &mut settle_by(host))
        {
            self.receipts.recovered(now, epoch == 1 && self.has_fresh_keys);
            self.origins.recover(now, self.network(), self.replication.quorum().voters(), is_proven);
            self.receipts.starts_alone = epoch == 1 && self.roster().voters().count() == 1;
            if let Some(last) =
                self.succession.take().filter(|it| it.leads_to(now, self.replication.quorum()))
            {
                self.receipts.take_over_askers(now, &last.askers, last.wait);
            }
            self.node.cx.events.emit(now, Event::EpochOpened { epoch });
            if recovery == Recovery::Sweeping {
                self.node.cx.counters.sweeps += 1;
                self.node.cx.events.emit(now, Event::Swept);
            }
        }
        if self.next_tick <= now {
            let horizon = |wait| self.node.clocks.horizon(now, wait);
            self.replication.tick_repeats(
                now,
                &horizon,
                &self.receipts.done().positions,
                &mut settle_by(host),
            );
        }
        if self.replication.has_failed() {
            self.table.give_up(host);
            self.ask_for_roster(now, host);
            self.replication.announce(now, &mut self.node.cx.events);
            return now + TICK;
        }
        // A restart on this boot must not end the wait for servers.
        let may_prove = !self.lacks_servers();
        self.replication
            .record_votes(self.origins.synced_writes(), may_prove, |record| host.record_votes(record));
        let seal_due = self.replication.seal(now);
        self.publish_sealed(now);
        let node_due = self.node.poll(now, |need, tries| self.overlay.repair_source(now, need, tries), host);
        self.replication.settle(now, &mut settle_by(host));
        self.answer_lease_messages(now, host);
        if self.next_tick <= now {
            self.next_tick = nearest_beat(now + TICK);
            self.tick(now, host);
        }
        self.vouch_for_roster(now, host);
        self.use_disk(now, host);
        self.follow_branches(now, host);
        self.count_progress(now);
        self.send_origin_messages(now, host);
        let settled = self.settled_or_done();
        let (node, overlay) = (&mut self.node, &self.overlay);
        let table_due =
            self.table.poll(now, &self.replication, self.receipts.done().table, overlay, node, host);
        let applied = (self.receipts.progress(), &settled, self.receipts.circle(), &self.in_touch.own);
        node.cx.outbox.observers = self.fleet.observers.known();
        self.replication.send_reports(
            now,
            applied,
            &OverlayRoutes(overlay),
            &node.streams,
            &mut node.cx,
            host,
        );
        let leases_due = if self.lease_queue.is_empty() { Time::NEVER } else { now };
        seal_due.min(leases_due).min(table_due).min(node_due).min(self.replication.due()).min(self.next_tick)
    }

    /// How long input may gather after the start of a turn, unless the last poll named an earlier time. A turn costs more
    /// than most input, and beside the round trip to a far majority the wait is small.
    pub fn turn_spacing(&self) -> Duration {
        TURN_SPACING * u32::from(self.replication.is_majority_far())
    }

    fn use_disk(&mut self, now: Time, host: &mut impl IntakeHost) {
        self.node.take_arrivals().for_each(|arrival| self.replication.save(arrival.frame));
        if let Some(batch) = self.replication.take_batch(now, &self.node.streams, &mut self.node.cx.events) {
            host.write(batch);
        }
        while let Some(read) =
            self.node.catch_up.take_log_read().or_else(|| self.replication.repeats.take_read())
        {
            host.read(read);
        }
    }

    fn tick(&mut self, now: Time, host: &mut impl IntakeHost) {
        self.review_bootstrap(now);
        self.replication.tick(now, &mut self.node.streams, self.table.rumoured(), &mut self.node.cx.rng);
        self.replication.announce(now, &mut self.node.cx.events);
        self.replication.pace_commits(now, &OverlayRoutes(&self.overlay));
        self.replication.space_frames(
            self.overlay.own_stream.and_then(|it| self.overlay.childrens_spacing(now, it)),
            &self.node.cx,
        );
        self.tick_endings(now, host);
        self.replication
            .tick_handoffs(now, &mut self.node.cx, host)
            .into_iter()
            .for_each(|read| host.read(read));
        self.replication.inquire(now, &OverlayRoutes(&self.overlay), &mut self.node.cx, host);
        self.review_server_wait(now);
        self.renew_leases(now, host);
        self.fleet.tick(now, self.replication.is_recovered() && self.replication.has_majority());
        self.table.steward.tick(
            now,
            self.node.cx.config(),
            self.replication.quorum(),
            |index| self.overlay.intake_address(index),
            &self.node.clocks,
            &self.origins,
        );
        self.backfill(now);
        let node = &mut self.node;
        let (overlay, reports) = (&self.overlay, self.replication.quorum().in_touch(now));
        let around = |_: &Config| Surroundings {
            feeders: Vec::new(),
            sites: Some(overlay.sites(now)),
            upstreams: overlay.upstreams(now),
            intakes: overlay.other_intakes().map(|index| overlay.intake_address(index)).collect(),
            synced: reports.map(|it| (overlay.intake_address(it.index), it.synced.clone())).collect(),
        };
        node.catch_up.tick(now, around, &node.streams, &node.cx);
        self.overlay.revise(now, &mut node.cx);
        node.multicast.follow_link(now, &node.streams, Some(&mut self.overlay));
        self.overlay.tick(now, &mut node.cx, host);
        self.send_asks(now, host);
        self.share_heartbeats(now, host);
        self.tick_origins(now);
        self.tick_departures(now, host);
        self.tick_receipt_blocks(now);
        self.table.repeat_offers(now, &self.overlay, &mut self.node, host);
        self.capacity.review_processors(now, self.fleet.count());
        if let Some(load) = self.node.meter.as_mut().and_then(|meter| meter.take_load(now)) {
            self.overlay.hear_load(now, &load.purges_per_s);
            self.replication.pace_frames(self.capacity.hear_link(self.overlay.majoritys_link_bytes_per_s()));
            self.capacity.review(now, &load, self.fleet.cities_in_touch(now), self.overlay.is_behind(now));
        }
        if self.node.keep_house(now, FRAMES_KEPT_LONG) {
            self.granter.expire(now, self.node.clocks.horizon(now, lease_wait(STALENESS_BOUND)));
            self.aliases.expire(now);
            self.fleet.keep_house(now);
        }
    }

    /// Has catch-up read what the log lacks, and tells replication what could not be read.
    fn backfill(&mut self, now: Time) {
        let (replication, Node { catch_up, streams, cx, .. }) = (&mut self.replication, &mut self.node);
        catch_up.is_paused = replication.is_full();
        catch_up.set_goal(now, now, replication.backfill_goal(now));
        catch_up.notice_in_touch(now, replication.quorum().in_touch(now).count());
        catch_up.review(now, streams, &mut cx.events);
        if let Some(discarded) = catch_up.discarded() {
            catch_up.notice_gone(replication.dropped_everywhere(now, discarded));
        }
        for name in replication.take_damaged(now) {
            // An idle worker has no view, and so would fetch no replacement.
            catch_up.restart_worker();
            catch_up.read(name, streams);
        }
        let replacement = |name| Some(catch_up.replacement(name)?.frames().map(|it| it.owned()).collect());
        replication.backfill(now, catch_up.backlog().unreached_for(now), replacement);
    }

    fn send_asks(&mut self, now: Time, network: &mut impl Network) {
        let profile = self.profile();
        for DueAsk { address, subscribe, wants_peers, .. } in self.overlay.turns(now, self.node.cx.tuning()) {
            let ask =
                GossipAsk { subscribe, profile: profile.clone(), wants_peers, ..self.node.plain_ask(now) };
            self.node.send_ask(address, ask, network);
        }
    }

    /// Begins a planned stop or goes on with it: servers turn to other intakes. Returns whether they all have, or it
    /// has waited long enough.
    pub fn hand_over(&mut self, now: Time) -> bool {
        *self.leaves_by.get_or_insert(now + HAND_OVER_TIMEOUT) <= now || self.granter.holders() == 0
    }

    /// Tells receipts not to wait for this intake. Call it only once it has stopped taking tokens for good.
    /// What it returns is for the next process's [`Self::succeed`].
    pub fn leave(mut self, now: Time, network: &mut impl Network) -> Option<Succession> {
        // Servers may still serve on its grants, and nobody else knows which.
        if self.granter.holders() > 0 {
            return None;
        }
        let cx = &mut self.node.cx;
        let leave = Body::IntakeLeave { incarnation: cx.incarnation() };
        for _ in 0..GOODBYES {
            self.overlay.send_to_intakes(
                now,
                self.overlay.other_intakes(),
                &leave,
                &[],
                &mut cx.outbox,
                network,
            );
        }
        let handoff = self.receipts.handoff(now, &self.node.clocks);
        self.replication.is_recovered().then(|| Succession::new(self.replication.quorum(), handoff))
    }

    /// How many purges a second to submit at most, if all intakes together may take `limit`.
    pub fn allowance(&self, limit: u32) -> PushAllowance {
        self.capacity.allowance(limit)
    }

    pub fn state(&self) -> IntakeState {
        self.replication.state()
    }

    pub fn status(&self, now: Time) -> IntakeStatus {
        let (cities, missing) = (self.fleet.cities(now, &self.receipts), self.fleet.missing(now));
        IntakeStatus { cities, missing, ..self.brief_status(now) }
    }

    /// It leaves out the cities and the missing servers, which take milliseconds in a large fleet.
    pub fn brief_status(&self, now: Time) -> IntakeStatus {
        IntakeStatus {
            node: NodeStatus {
                upstreams: self.overlay.upstreams(now).to_vec(),
                ..self.node.status(now, Role::Intake, None, self.overlay.all_parents().collect())
            },
            state: self.replication.state(),
            epoch: self.replication.quorum().epoch(),
            unsaved_purges: self.replication.unsaved_purges(),
            table_done: self.table_done(),
            intakes: self.replication.peers(now, self.node.cx.config(), &OverlayRoutes(&self.overlay)),
            cities: Vec::new(),
            missing: Default::default(),
            observing: self.fleet.observers.most(),
            may_miss_servers: !self.fleet.hears_all(now),
            is_timing_out: false,
            is_table_frozen: self.replication.quorum().is_table_frozen(now),
            awaits_servers: self.awaits_servers(now),
            awaits_approval: false,
            routes_done: self.routes_done(),
            misrouting: Vec::new(),
            misrouting_for_s: 0,
            awaits_lost_leases: self.restore_awaits().is_some(),
            is_copying_origin_leases: self.is_copying_origin_leases(),
        }
    }

    pub fn counters(&self) -> &larkspur_base::Counters {
        &self.node.cx.counters
    }

    pub fn events(&self) -> &Events {
        &self.node.cx.events
    }

    /// Those that it has heard from lately.
    pub fn servers_in(&self, now: Time, city: &str) -> Vec<SocketAddr> {
        self.fleet.live_in(now, city).collect()
    }
}

fn settle_by(host: &mut impl IntakeHost) -> impl FnMut(u64, Result<PurgeId, Refusal>) {
    |ticket, outcome| host.settle(ticket, outcome)
}
