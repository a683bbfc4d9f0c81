//! Runs the protocol's [`Intake`] on the protocol thread, and does its I/O.
//!
//! HTTP threads and disk threads send commands here. The protocol's effects go out through queues and the socket. Every
//! submission is either refused at once, or stays in [`Unsettled`] until it is answered.

use std::net::SocketAddr;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use larkspur_history::witness::Pieces;
use larkspur_history::{Claim, Recorder, TOKENS_TOLERANCE_MS, wall_ms};
use larkspur_log::VoteFile;
use larkspur_protocol::{
    Batch, CityStatus, Events, Frame, Intake, IntakeHost, IntakeState, IntakeStatus, MAX_REQUEST_PURGES,
    Network, NetworkId, OperatorsWord, Positions, PurgeId, Read, Receipt, Refusal, Roster, RosterChange,
    RosterRefusal, ServerStatus, SignedRoster, SilentServers, Standing, TableBatch, TableContent, TableHost,
    TableRefusal, TableUpdate, VoteRecord,
};
use larkspur_runtime::{Clock, CoreReport, FreezeWatch, Machine, SocketOutbox};
use larkspur_service::{Bulk, Installer, LivePublishers, Stopwatch, table_content};
use larkspur_types::{Purge, Time};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{oneshot, watch};

use crate::admission::Allowance;
use crate::done::DoneTracker;
use crate::health::record::HealthRecord;
use crate::origin_file::OriginFile;
use crate::outcomes::SaveTicket;
use crate::publishers::{APPROVAL_ADVICE, TableFreshness};
use crate::succession::SuccessionFile;
use crate::unsettled::{EARLIER_PART, Unsettled};
use crate::waiters::{OwnWait, Waiters};

/// A healthy start waits a moment for its peers, which is no cause for a warning.
const START_GRACE: Duration = Duration::from_secs(3);
const STATE_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const REMINDER_INTERVAL: Duration = Duration::from_secs(10);
/// How long a save that timed out keeps the intake unready. It must end by itself, because a load balancer sends an
/// unready intake no purge that could succeed.
const TIMEOUT_SHOWN_FOR: Duration = Duration::from_secs(5);
/// As often as the protocol ticks.
const OWN_BOUNDS_INTERVAL: Duration = Duration::from_millis(20);
/// The rest after publishers' own queues have been raised, for each of them. So any number take about 2% of the thread.
const OWN_QUEUE_REST: Duration = Duration::from_micros(20);

type TableOutcome = oneshot::Sender<Result<u64, TableRefusal>>;

pub enum IntakeCommand {
    Submit {
        purges: Vec<Purge>,
        again_after_s: Option<u16>,
        ticket: SaveTicket,
    },
    SendRecords(Pieces),
    /// Each answer with the intake that it is for.
    AnswerForRecords(Vec<(u8, Vec<u8>)>),
    Synced {
        discarded: Positions,
        expiring: Box<Positions>,
    },
    DiskFull,
    DiskFailed,
    Read {
        read: Read,
        frames: Vec<Frame>,
    },
    /// Proposes a change to version `base` of the table. The sender waits for the outcome before it sends another.
    Propose {
        base: u64,
        change: TableContent,
        outcome: TableOutcome,
    },
    Offer {
        edit: Vec<u8>,
    },
    TableSynced,
    OriginLeasesWritten,
    TableInstalled {
        snapshot: Option<TableContent>,
    },
}

/// The queues to the disk's threads, which end when this is dropped. The protocol bounds them: one batch of
/// each kind at a time, and a few reads.
pub struct DiskQueues {
    pub writes: mpsc::Sender<Batch>,
    pub reads: mpsc::Sender<Read>,
    pub table_writes: mpsc::Sender<TableBatch>,
    /// How far the log may delete each stream to make room.
    pub spare: Arc<Mutex<Positions>>,
    /// This file is in `/dev/shm`, so the protocol thread can write it without waiting for a disk.
    pub votes: Option<VoteFile>,
}

/// What joins the protocol's table to the rest of the intake.
pub struct TableLinks {
    pub publishers: LivePublishers,
    pub installer: Installer,
    pub confirmation: Arc<TableFreshness>,
}

/// What runs beside the protocol, and is kept informed by its thread.
pub struct Services {
    pub recorder: Recorder,
    pub bulk: Bulk,
    pub health: Arc<HealthRecord>,
    pub origin_file: OriginFile,
    pub roster: watch::Sender<Roster>,
    /// As in [`crate::IntakeSettings`].
    pub one_disk_trial: bool,
    pub succession: SuccessionFile,
    pub stopwatch: Arc<Stopwatch>,
    pub unsettled: Unsettled,
}

pub struct IntakeMachine {
    intake: Intake,
    disk: DiskQueues,
    table: TableLinks,
    recorder: Recorder,
    bulk: Bulk,
    unsettled: Unsettled,
    stopwatch: Arc<Stopwatch>,
    proposals: FxHashMap<u64, TableOutcome>,
    last_ticket: u64,
    last_save: LastSave,
    /// The confirmation of the table that the present poll has given.
    confirmed: Option<Time>,
    waiters: Arc<Waiters>,
    allowance: Arc<Allowance>,
    health: Arc<HealthRecord>,
    origin_file: OriginFile,
    roster: watch::Sender<Roster>,
    succession: SuccessionFile,
    one_disk_trial: bool,
    announced_done: Positions,
    done: DoneTracker,
    /// The positions that the history has been told are done.
    marked_done: Positions,
    next_own_bounds_check: Time,
    own_queues_rest_until: Time,
    /// What was last logged, and when: the state, and whether the table was frozen or awaited approval.
    logged_state: Option<((IntakeState, bool), Time)>,
    started: Time,
    next_state_check: Time,
    freezes: FreezeWatch,
}

/// How the latest save ended. Slow disks give no error and keep their majority, so only timeouts reveal them.
#[derive(Clone, Copy, PartialEq)]
enum LastSave {
    Fine,
    JustRefused,
    TimedOut(Time),
}

struct IntakeIo<'a> {
    last_save: &'a mut LastSave,
    confirmed: &'a mut Option<Time>,
    outbox: &'a mut SocketOutbox,
    disk: &'a DiskQueues,
    table: &'a TableLinks,
    unsettled: &'a mut Unsettled,
    proposals: &'a mut FxHashMap<u64, TableOutcome>,
}

impl IntakeMachine {
    pub fn new(
        mut intake: Intake,
        disk: DiskQueues,
        table: TableLinks,
        Services {
            recorder,
            bulk,
            health,
            origin_file,
            roster,
            succession,
            one_disk_trial,
            stopwatch,
            unsettled,
        }: Services,
        waiters: Arc<Waiters>,
        allowance: Arc<Allowance>,
        now: Time,
    ) -> Self {
        if let Some(succession) = succession.read() {
            intake.succeed(succession);
        }
        Self {
            done: DoneTracker::new(table.publishers.clone()),
            intake,
            disk,
            table,
            recorder,
            bulk,
            unsettled,
            stopwatch,
            proposals: FxHashMap::default(),
            last_ticket: 0,
            last_save: LastSave::Fine,
            confirmed: None,
            waiters,
            allowance,
            health,
            origin_file,
            roster,
            succession,
            one_disk_trial,
            announced_done: Positions::default(),
            marked_done: Positions::default(),
            next_own_bounds_check: now,
            own_queues_rest_until: now,
            logged_state: None,
            started: now,
            next_state_check: now,
            freezes: FreezeWatch::new(Clock::default()),
        }
    }

    fn with_host<'a>(&'a mut self, outbox: &'a mut SocketOutbox) -> (&'a mut Intake, IntakeIo<'a>) {
        // Only the hypervisor's marker counts. A mere step of a clock must not cost what a reboot does.
        self.freezes.measure(|lost| {
            if lost.is_none() {
                self.intake.give_up_epoch();
            }
        });
        let Self { intake, disk, table, unsettled, proposals, last_save, confirmed, .. } = self;
        (intake, IntakeIo { last_save, confirmed, outbox, disk, table, unsettled, proposals })
    }

    pub fn core(&self) -> &Intake {
        &self.intake
    }

    pub fn cities(&self, now: Time) -> Vec<CityStatus> {
        self.intake.status(now).cities
    }

    /// For each city: its name, the servers that this intake hears, and how many others have fallen silent.
    pub fn edges(&self, now: Time) -> Vec<(String, Vec<SocketAddr>, u32)> {
        let with_heard = |city: CityStatus| {
            let heard = self.intake.servers_in(now, &city.name);
            let silent = city.servers + city.draining - heard.len() as u32;
            (city.name, heard, silent)
        };
        self.cities(now).into_iter().map(with_heard).collect()
    }

    pub fn settle_servers(&mut self, now: Time, have_left: bool) {
        self.intake.settle_servers(now, have_left);
    }

    pub fn recall_servers(&mut self, now: Time, servers: SilentServers) {
        self.intake.recall_servers(now, servers);
    }

    pub fn claim(&self) -> Claim {
        Claim { epoch: self.intake.epoch(), skipped: self.intake.skipped_epochs() }
    }

    /// How far the publisher's receipts say `done`.
    pub fn done_for(&self, now: Time, publisher: &str, is_soft: bool) -> Positions {
        self.done.positions(&self.intake, now, publisher, is_soft)
    }

    fn lacks_second_disk(&self) -> bool {
        !self.one_disk_trial && self.intake.roster().voters().count() == 1
    }

    /// Whether this is the network's only voter, without `one_disk_trial`. It is false until the intake has recovered,
    /// since it may yet hear of other voters.
    pub fn must_stop_alone(&self, now: Time) -> bool {
        self.lacks_second_disk()
            && self.intake.standing() == Standing::Voting
            && self.intake.brief_status(now).state == IntakeState::Accepting
    }

    /// Prepares to stop, and returns whether the servers that this intake feeds have turned to other intakes.
    /// A request whose sender has hung up must be settled too, or the history would end without it.
    pub fn hand_over(&mut self, now: Time) -> bool {
        self.intake.hand_over(now) && self.unsettled.is_empty()
    }

    /// See [`larkspur_history::witness::WitnessSender::recorded_through`].
    pub fn recorded_through(&mut self) -> u64 {
        self.unsettled.sender.recorded_through()
    }

    /// Readings and aliases can multiply a request beyond what the protocol takes at once. All its parts go in together,
    /// so that no hang-up or revocation falls between them.
    fn submit(
        &mut self,
        now: Time,
        purges: &[Purge],
        again_after_s: Option<u16>,
        ticket: SaveTicket,
        outbox: &mut SocketOutbox,
    ) {
        let again = again_after_s.map(|seconds| (ticket.account(), seconds));
        self.last_ticket += 1;
        let number = self.last_ticket;
        self.unsettled.add(now, number, ticket);
        let (intake, mut host) = self.with_host(outbox);
        let (earlier, last) = purges.split_at(purges.len().saturating_sub(MAX_REQUEST_PURGES));
        for part in earlier.chunks(MAX_REQUEST_PURGES) {
            intake.submit(now, number | EARLIER_PART, part, &mut host);
            if !host.unsettled.contains(number) {
                return;
            }
        }
        match again {
            None => intake.submit(now, number, last, &mut host),
            Some((account, seconds)) => intake.submit_twice(number, account, last, seconds, &mut host),
        }
    }

    pub fn receipt(&self, now: Time, publisher: &str, id: PurgeId, is_soft: bool) -> Receipt {
        self.done.receipt(&self.intake, now, publisher, id, is_soft)
    }

    /// A receipt counts every server, so one that nobody would be sent is not made.
    pub fn receipt_if_met(&self, now: Time, wait: &OwnWait, id: PurgeId) -> Option<Receipt> {
        id.is_within(&self.reached(now, wait)).then(|| self.receipt(now, &wait.publisher, id, wait.is_soft))
    }

    fn reached(&self, now: Time, wait: &OwnWait) -> Positions {
        let mut reached = self.done_for(now, &wait.publisher, wait.is_soft);
        if !wait.for_all {
            reached.raise_to(self.intake.connected());
        }
        reached
    }

    fn learn_clocks(&self, now: Time) {
        self.recorder.learn_clocks(&self.intake.wall_clocks(now, Duration::from_millis(TOKENS_TOLERANCE_MS)));
    }

    fn free_waiters(&mut self, now: Time) {
        let in_force = self.done.table_progress(&self.intake);
        self.table
            .confirmation
            .in_force
            .send_if_modified(|shown| std::mem::replace(shown, in_force) != in_force);
        // A purge that is done counts as connected too.
        let mut connected = self.intake.connected().clone();
        connected.raise_to(&self.marked_done);
        self.waiters.connected.raise(&connected);
        let has_risen = self.announced_done != *self.intake.done();
        if has_risen || now >= self.next_own_bounds_check {
            self.announced_done.clone_from(self.intake.done());
            self.next_own_bounds_check = now + OWN_BOUNDS_INTERVAL;
            let done = self.intake.done_for_readers(now, None, self.intake.restore_awaits().unwrap_or(0));
            self.waiters.common.raise(&done);
            self.unsettled.receipt_times.end(now, &done);
            if !self.marked_done.covers(&done) {
                self.recorder.note_done(&done, self.done.exceptions(&self.intake, now));
                self.marked_done = done;
            }
            if now >= self.own_queues_rest_until {
                let queues = self.waiters.raise_own(|wait| self.reached(now, wait));
                self.own_queues_rest_until = now + OWN_QUEUE_REST * queues as u32;
            }
        }
    }

    pub fn trust_disks(&mut self) {
        self.intake.trust_disks();
    }

    pub fn take_word(&mut self, now: Time, number: u64, word: OperatorsWord) -> bool {
        self.intake.take_word(now, number, word)
    }

    pub fn change_roster(&mut self, now: Time, change: RosterChange) -> Result<(), RosterRefusal> {
        self.intake.change_roster(now, change)
    }

    /// Adds what only the daemon knows.
    fn complete(&self, now: Time, mut status: IntakeStatus) -> IntakeStatus {
        self.health.add_to(&mut status);
        status.awaits_approval = self.table.publishers.current().awaits_approval();
        status.is_timing_out = match self.last_save {
            LastSave::Fine => false,
            LastSave::JustRefused => true,
            LastSave::TimedOut(at) => now - at < TIMEOUT_SHOWN_FOR,
        };
        status
    }

    /// Logs each change of state, and repeats the reason for as long as purges are refused.
    fn log_state(&mut self, now: Time, status: &IntakeStatus) {
        let state = (status.state, status.awaits_approval || status.is_table_frozen || status.awaits_servers);
        let is_news = self.logged_state.is_none_or(|(logged, at)| {
            logged != state || status.state != IntakeState::Accepting && now - at >= REMINDER_INTERVAL
        });
        if is_news {
            self.logged_state = Some((state, now));
            explain(status);
        }
    }
}

impl Machine for IntakeMachine {
    type Command = IntakeCommand;

    const HAS_SENDER_THREAD: bool = true;

    fn handle_message(&mut self, now: Time, came: Time, message: &[u8], outbox: &mut SocketOutbox) {
        let (intake, mut host) = self.with_host(outbox);
        intake.handle_message(now, came, message, &mut host);
    }

    fn handle_command(&mut self, now: Time, command: IntakeCommand, outbox: &mut SocketOutbox) {
        match command {
            IntakeCommand::Submit { ticket, .. } if self.lacks_second_disk() => {
                ticket.settle(Err(Refusal::NoMajority))
            }
            IntakeCommand::Propose { outcome, .. } if self.lacks_second_disk() => {
                _ = outcome.send(Err(TableRefusal::Unavailable))
            }
            IntakeCommand::Submit { purges, again_after_s, ticket } => {
                self.submit(now, &purges, again_after_s, ticket, outbox)
            }
            IntakeCommand::SendRecords(pieces) => self.unsettled.sender.handle_pieces(pieces),
            IntakeCommand::AnswerForRecords(answers) => {
                for (to, answer) in answers {
                    self.intake.send_to_witnesses(now, &[to], &[answer], outbox);
                }
            }
            IntakeCommand::Synced { discarded, expiring } => {
                self.intake.handle_synced(now, &discarded);
                self.intake.handle_expiring(&expiring);
            }
            IntakeCommand::DiskFull => self.intake.handle_disk_full(),
            IntakeCommand::DiskFailed => self.intake.handle_disk_failure(),
            IntakeCommand::Read { read, frames } => self.intake.handle_read(now, read, frames),
            IntakeCommand::Propose { base, change, outcome } => {
                self.last_ticket += 1;
                let ticket = self.last_ticket;
                self.proposals.insert(ticket, outcome);
                let (intake, mut host) = self.with_host(outbox);
                intake.propose_table(now, ticket, base, change, &mut host);
            }
            IntakeCommand::Offer { edit } => self.intake.offer_edit(now, &edit, outbox),
            IntakeCommand::TableSynced => self.intake.handle_table_synced(now),
            IntakeCommand::OriginLeasesWritten => self.intake.handle_origin_write(now),
            IntakeCommand::TableInstalled { snapshot } => {
                self.done.notice_table(&mut self.intake, now);
                self.intake.set_revoked(self.table.publishers.current().revoked_edges().ids());
                self.intake.set_drains(Arc::clone(&self.table.publishers.current().drains));
                self.intake.handle_table_installed(now, snapshot);
                if self.table.publishers.current().awaits_approval() {
                    self.intake.notice_approval_is_due();
                }
                self.intake.notice_graces(self.table.publishers.current().with_graces().next().is_some());
                self.intake.notice_table(now, self.table.publishers.current().resumed_at());
            }
        }
    }

    fn poll(&mut self, now: Time, outbox: &mut SocketOutbox) -> Time {
        self.recorder.set_network(self.intake.network());
        for note in self.bulk.take_notes() {
            self.intake.handle_note(now, note);
        }
        self.intake.set_wall_clock(wall_ms());
        let (intake, mut host) = self.with_host(outbox);
        let deadline = intake.poll(now, &mut host);
        if let Some(as_of) = self.confirmed.take() {
            // No token is judged, and no request dated, before the clocks that came with the confirmation are known.
            self.learn_clocks(now);
            self.recorder.publish_clocks();
            self.table.confirmation.raise(as_of);
        }
        let deadline = deadline.min(self.unsettled.poll(now, &mut self.intake, outbox));
        self.last_save = match self.last_save {
            // Any other state explains the refusals by itself, and a timeout must not still be shown after a split.
            _ if self.intake.state() != IntakeState::Accepting => LastSave::Fine,
            LastSave::JustRefused => LastSave::TimedOut(now),
            last => last,
        };
        self.roster.send_if_modified(|shown| {
            let is_news = shown != self.intake.roster();
            is_news.then(|| shown.clone_from(self.intake.roster())).is_some()
        });
        let (stream, clock) = self.intake.stream_clock(now);
        self.stopwatch.set(now, stream, clock.epoch, clock.micros);
        self.recorder.note_claim(self.claim());
        self.bulk.brief(|| self.intake.take_brief());
        self.origin_file.follow(now, &mut self.intake);
        self.free_waiters(now);
        self.allowance.follow(&self.intake, &self.unsettled.sender);
        if now >= self.next_state_check {
            self.next_state_check = now + STATE_CHECK_INTERVAL;
            self.learn_clocks(now);
            *self.disk.spare.lock() = self.intake.spare_frames(now);
            let status = self.complete(now, self.intake.brief_status(now));
            self.table.confirmation.lacks_table.store(
                status.state == IntakeState::LacksTable || status.is_table_frozen || status.awaits_servers,
                Ordering::Relaxed,
            );
            self.health.note(now, &self.intake);
            if now - self.started >= START_GRACE {
                self.log_state(now, &status);
            }
        }
        deadline.min(self.next_state_check)
    }

    fn role(&self) -> larkspur_protocol::Role {
        larkspur_protocol::Role::Intake
    }

    fn turn_spacing(&self) -> Duration {
        self.intake.turn_spacing()
    }

    fn events(&self) -> Option<&Events> {
        Some(self.intake.events())
    }

    fn report(&self, now: Time) -> CoreReport {
        let mut status = self.complete(now, self.intake.status(now));
        self.done.add_to(&self.intake, &mut status);
        CoreReport::Intake(status)
    }

    fn brief_report(&self, now: Time) -> CoreReport {
        CoreReport::Intake(self.complete(now, self.intake.brief_status(now)))
    }

    fn servers_after(&self, now: Time, city: Option<&str>) -> Vec<ServerStatus> {
        self.intake.servers_after(now, city)
    }

    fn hear_of_roster(
        &mut self,
        now: Time,
        network: NetworkId,
        signed: SignedRoster,
        outbox: &mut SocketOutbox,
    ) {
        self.intake.hear_of_roster(now, network, signed, outbox);
    }

    fn hear_revoked_goodbye(&mut self, edge: larkspur_protocol::ServerId, incarnation: u64) {
        self.intake.hear_revoked_goodbye(edge, incarnation);
    }

    fn stop(self, now: Time, outbox: &mut SocketOutbox) {
        if let Some(succession) = self.intake.leave(now, outbox) {
            self.succession.write(&succession);
        }
    }
}

impl Network for IntakeIo<'_> {
    fn send(&mut self, to: &[SocketAddr], message: &[u8]) {
        self.outbox.send(to, message);
    }
}

impl TableHost for IntakeIo<'_> {
    fn install_table(&mut self, update: TableUpdate) {
        self.table.installer.install(update);
    }
}

// A send fails only if its receiver has gone: the writer after a disk failure, or a request at shutdown.
impl IntakeHost for IntakeIo<'_> {
    fn write(&mut self, batch: Batch) {
        _ = self.disk.writes.send(batch);
    }

    fn record_votes(&mut self, record: Option<&VoteRecord>) {
        // After a failure there is no record, which only makes the next start count as a reboot.
        _ = self.disk.votes.as_ref().map(|file| file.write(record));
    }

    fn read(&mut self, read: Read) {
        _ = self.disk.reads.send(read);
    }

    fn settle(&mut self, ticket: u64, outcome: Result<PurgeId, Refusal>) {
        match outcome {
            Ok(_) => *self.last_save = LastSave::Fine,
            Err(Refusal::NoMajority) => *self.last_save = LastSave::JustRefused,
            Err(_) => {}
        }
        self.unsettled.settle(ticket, outcome);
    }

    fn hear_witness(&mut self, now: Time, message: &[u8]) {
        self.unsettled.hear(now, message);
    }

    fn write_table(&mut self, batch: TableBatch) {
        _ = self.disk.table_writes.send(batch);
    }

    fn carry_edits(&mut self, base: u64, change: &TableContent, edits: &[Bytes]) -> Option<TableContent> {
        self.table.publishers.current().carry(base, &change.public, &change.secret, edits).map(table_content)
    }

    fn settle_table(&mut self, ticket: u64, outcome: Result<u64, TableRefusal>) {
        if let Some(editor) = self.proposals.remove(&ticket) {
            _ = editor.send(outcome);
        }
    }

    fn confirm_table(&mut self, as_of: Time) {
        *self.confirmed = Some(as_of);
    }
}

fn explain(status: &IntakeStatus) {
    let (heard, silent): (Vec<_>, Vec<_>) = status.present().partition(|peer| peer.is_heard());
    let silent: Vec<_> = silent.iter().map(|peer| peer.address).collect();
    let recovering: Vec<_> = heard.iter().filter(|peer| !peer.recovered).map(|peer| peer.address).collect();
    match status.state {
        IntakeState::Accepting if status.awaits_servers => {
            tracing::warn!(
                "not accepting purges yet: only the servers can show whether the disks are old copies"
            )
        }
        IntakeState::Accepting if status.awaits_approval => {
            tracing::error!("not accepting purges: {APPROVAL_ADVICE}")
        }
        IntakeState::Accepting if status.is_table_frozen => tracing::error!(
            ?silent,
            "refusing purges and changes: the silent intakes may hold a revocation. Start them. If they are gone \
             for good, run `larkspur intakes give-up`"
        ),
        IntakeState::Accepting => tracing::info!(epoch = status.epoch, "accepting purges"),
        IntakeState::Copying => {
            tracing::info!("not accepting purges yet: copying what the other intakes hold")
        }
        IntakeState::LacksTable => tracing::error!(
            ?silent,
            "refusing purges: a node has had a change to the publishers that these intakes' disks lack, such as a \
             revocation. Start the silent intakes. If they are gone for good, run `larkspur intakes give-up`"
        ),
        IntakeState::AwaitingPeers => tracing::warn!(
            ?silent,
            ?recovering,
            "not accepting purges yet: too few intakes have answered. Start the silent ones. A majority goes on by \
             itself, unless one of its disks is empty or old. If the silent ones are gone for good, run \
             `larkspur intakes give-up`"
        ),
        IntakeState::NoMajority => {
            tracing::warn!(?silent, ?recovering, "refusing purges: cannot reach a majority of intakes");
        }
        IntakeState::Replaced => {
            tracing::error!(
                "refusing purges: another process has taken this intake's place. Stop one of them"
            );
        }
        IntakeState::Outlived => tracing::error!(
            "refusing purges and not voting: other intakes have begun a new network on empty disks, and this data \
             folder is from before that. Stop this intake, and empty the folder before it starts again"
        ),
        IntakeState::Contested => tracing::error!(
            "refusing purges and leases: rival intakes have gone on apart from these, as after a false give-up. \
             Compare `larkspur intakes list` on both sides, and run `larkspur intakes give-up` on the one to keep. \
             If the others take purges, this one has only missed too many changes of intakes: empty its data folder"
        ),
        IntakeState::Unlisted => tracing::warn!(
            "refusing purges: the network has no intake with this `city` and `index`, or none has answered yet. \
             See `larkspur intakes list`. After a restore, start an edge, or list every intake in each config and take \
             out `index`"
        ),
        IntakeState::DiskFailed => {
            tracing::error!(
                "refusing purges and not voting: the disk has failed or is full. Free some room, \
                 or else mend the disk and restart this intake"
            );
        }
    }
}
