//! A simulated intake: the production protocol, log and table, and what the daemon does around them.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use larkspur_log::{Error, Log, LogOptions, TableStore};
use larkspur_protocol::{
    Batch, Config, Intake, IntakeConfig, IntakeHost, IntakeState, MAX_OFFER_BYTES, Network, Positions,
    PurgeId, Read, Refusal, RosterChange, Standing, TableBatch, TableContent, TableHost, TableRefusal,
    TableUpdate, Terms,
};
use larkspur_publishers::ChangeRequest;
use larkspur_scenario::{Owner, Table, TokenTry};
use larkspur_types::{STALENESS_BOUND, Time, lease_term};

use crate::Bug;
use crate::admission::Admission;
use crate::cpu::forget_counts;
use crate::disk::{Disk, READ_NS};
use crate::environment::{Host, Notice};
use crate::event::{Input, Submission};
use crate::network::address;
use crate::operators::TableEdit;
use crate::table::{self, SharedTable};
use crate::witnesses::Witnesses;

const ROOM_CHECK_NS: u64 = 200_000_000;
/// How long a request waits for the intake's table of tokens to be confirmed again.
const TOKEN_PATIENCE: Duration = Duration::from_millis(500);

const REMOVAL_NOTICE: Duration = Duration::from_secs(1);

pub struct IntakeProcess {
    pub core: Intake,
    daemon: Daemon,
    store: TableStore,
    started: Time,
    /// Requests that wait for that confirmation, each with its deadline.
    unauthorised: VecDeque<(Time, Submission)>,
}

/// What the protocol's calls act on.
struct Daemon {
    admission: Admission,
    witnesses: Witnesses,
    log: Log,
    /// The batch that awaits its sync, unless appending it failed.
    appended: Option<Batch>,
    /// A batch that the log had no room even to begin.
    waits_for_room: Option<Batch>,
    /// Only under [`Bug::AcknowledgeBeforeSync`]: the batch that was reported as synced and is not.
    unsynced: Option<Batch>,
    table: Arc<SharedTable>,
    tokens_until: Time,
    /// The last sign of a freeze, which voids the confirmations from before it.
    void_through: Time,
    wall_offset_ns: Option<i64>,
    /// Changes to the table, in order. The first is under way if `is_proposing`.
    edits: VecDeque<TableEdit>,
    is_proposing: bool,
}

impl Daemon {
    fn watch_for_freeze(&mut self, now: Time, host: &Host) {
        if host.clock.shows_freeze(&mut self.wall_offset_ns) {
            (self.void_through, self.tokens_until) = (now, self.tokens_until.min(now));
        }
    }
}

impl IntakeProcess {
    pub fn open(config: Config, now: Time, disk: &Disk, host: &mut Host) -> Result<Self, Error> {
        let index = host.nic.node as u8;
        let mut options = LogOptions::new(index, config.intakes.len(), config.incarnation);
        options.may_be_more = config.roster.is_unknown();
        if let Some(retention_us) = host.env.shared.plan.retention_us {
            options.retention = Duration::from_micros(retention_us as u64);
        }
        disk.log.set_wall_time(host.clock.wall(host.env.now_ns));
        let (log, stored) = Log::open(disk.log.clone(), options, now)?;
        let (store, stored_table) = TableStore::open(disk.table.clone())?;
        host.notify(Notice::Opened(stored.held.clone()));
        let wall_time = host.clock.wall(host.env.now_ns);
        let has_fresh_keys = !host.env.shared.plan.may_be_restored();
        let origin_lease = Duration::from_micros(host.env.shared.plan.origin_lease_us() as u64);
        let own = IntakeConfig { wall_time, has_fresh_keys, origin_lease, ..IntakeConfig::new(index) };
        let witnesses = Witnesses::new(index, config.incarnation);
        let mut core = Intake::new(config, own, stored, stored_table, now);
        if let Some(record) = disk.votes.borrow().clone() {
            core.recall_votes(record);
        }
        core.recall_origin_leases(disk.origin_leases.borrow().clone());
        host.notify(Notice::Voters(core.roster().voters()));
        Ok(Self {
            core,
            daemon: Daemon {
                admission: Admission::new(),
                witnesses,
                log,
                appended: None,
                waits_for_room: None,
                unsynced: None,
                table: host.env.shared.tables.empty.clone(),
                tokens_until: Time::ZERO,
                void_through: Time::ZERO,
                wall_offset_ns: None,
                edits: VecDeque::new(),
                is_proposing: false,
            },
            store,
            started: now,
            unauthorised: VecDeque::new(),
        })
    }

    pub fn handle(&mut self, now: Time, input: Input, disk: &Disk, host: &mut Host) {
        let Self { core, daemon, .. } = self;
        daemon.watch_for_freeze(now, host);
        if disk.is_full {
            daemon.log.set_spare(core.spare_frames(now));
        }
        match input {
            Input::Message(message, _, came_ns) => {
                let (known, came) = (core.new_frames().len(), host.clock.read(came_ns));
                core.handle_message(now, came, &message, &mut DiskHost { host, now, disk, daemon });
                let done_ns = host.charge_counts();
                if let Some(hops) = &mut host.env.hops {
                    let at_us = host.env.timebase.harness_us(done_ns);
                    core.new_frames().skip(known).for_each(|frame| hops.add(&frame, host.nic.node, at_us));
                }
            }
            Input::Submit(submission) => {
                daemon.admission.admit(now, submission, core, daemon.witnesses.backlog(core), host)
            }
            Input::Reply { ticket, id } => daemon.admission.reply(now, ticket, id, host),
            Input::Admitted(submission) => {
                let is_starting =
                    daemon.tokens_until == Time::ZERO && core.status(now).state != IntakeState::Accepting;
                self.unauthorised
                    .push_back((if is_starting { now } else { now + TOKEN_PATIENCE }, *submission))
            }
            Input::Synced if host.has_bug(Bug::AcknowledgeBeforeSync) => {
                daemon.unsynced = daemon.appended.take();
                core.handle_synced(now, &Positions::zero(host.env.shared.plan.world.intakes().len()));
            }
            Input::Synced => match daemon.appended.take().map(|batch| (batch, daemon.log.sync())) {
                Some((batch, Ok(discarded))) => {
                    if let Some(roster) = batch.marks.and_then(|marks| marks.roster) {
                        host.notify(Notice::Voters(roster.voters()));
                    }
                    host.notify(Notice::Synced(batch.frames));
                    core.handle_synced(now, &discarded);
                    core.handle_expiring(&daemon.log.expiring());
                }
                Some((batch, Err(Error::Full))) => {
                    daemon.appended = Some(batch);
                    core.handle_disk_full();
                    host.complete(ROOM_CHECK_NS, Input::Synced);
                }
                _ => match daemon.waits_for_room.take() {
                    Some(batch) => {
                        core.handle_disk_full();
                        DiskHost { host, now, disk, daemon }.write(batch);
                    }
                    None => core.handle_disk_failure(),
                },
            },
            Input::Note(note) => core.handle_note(now, *note),
            Input::DiskRead(read) => core.handle_read(now, read, daemon.log.reader().read(read)),
            Input::Edit(edit) => {
                offer(core, edit, &mut DiskHost { host, now, disk, daemon });
                daemon.edits.push_back(edit);
            }
            Input::ChangeRoster { intake, is_wanted } => {
                let world = &host.env.shared.plan.world;
                let city = world.cities()[world.intakes()[intake]].id.clone();
                let address = address(intake, host.env.intake_port(intake, host.env.now_ns));
                let change = if is_wanted {
                    RosterChange::Add { city, address }
                } else {
                    RosterChange::Remove { city }
                };
                // The operator asks again, whatever the answer.
                _ = core.change_roster(now, change);
            }
            Input::WriteTable(batch) => match self.store.write(&batch) {
                Ok(()) => {
                    let synced_ns = host.env.random.u64(READ_NS);
                    host.complete(synced_ns, Input::TableSynced)
                }
                Err(Error::Full) => host.complete(ROOM_CHECK_NS, Input::WriteTable(batch)),
                Err(_) => core.handle_disk_failure(),
            },
            Input::WriteOriginLeases(_) if disk.is_full => host.complete(ROOM_CHECK_NS, input),
            Input::WriteOriginLeases(stored) => {
                disk.origin_leases.replace(*stored);
                core.handle_origin_write(now);
            }
            Input::TableSynced => core.handle_table_synced(now),
            Input::Install(update) => {
                core.handle_table_installed(now, table::install(&mut daemon.table, &update, host));
                core.notice_table(now, daemon.table.resumed_at());
                // An offer is carried only on the version that it was made on, or the next.
                for edit in daemon.edits.clone() {
                    offer(core, edit, &mut DiskHost { host, now, disk, daemon });
                }
            }
            Input::TryTokens { started_us } => {
                let (env, intake) = (&mut *host.env, host.nic.node);
                for change in env.shared.plan.table.revocations() {
                    let token = Table::spare_token(change, &table::token);
                    let was_taken =
                        now < daemon.tokens_until && daemon.table.by_token(token.as_bytes()).is_some();
                    let ended_us = env.timebase.harness_us(env.now_ns);
                    env.record.token_tries.push(TokenTry { change, intake, started_us, ended_us, was_taken });
                }
            }
            Input::Read(_) | Input::OriginReply { .. } | Input::Gathered { .. } | Input::SpoolRead { .. } => {
                unreachable!("an intake has no cache")
            }
        }
    }

    pub fn poll(&mut self, now: Time, disk: &Disk, host: &mut Host) -> Time {
        let Self { core, daemon, unauthorised, .. } = self;
        daemon.watch_for_freeze(now, host);
        let host = &mut DiskHost { host, now, disk, daemon };
        let takes_tokens = now < host.daemon.tokens_until;
        while let Some((_, Submission { ticket, purges, sender, claims_host })) =
            unauthorised.pop_front_if(|(deadline, _)| takes_tokens || *deadline <= now)
        {
            let owns = |owner: Owner| {
                host.daemon.table.by_host(&owner.host()).is_none_or(|it| it.publisher.id == owner.id())
            };
            if takes_tokens && (!claims_host || owns(sender)) {
                host.daemon.witnesses.submit(ticket, &purges);
                core.submit(now, ticket, &purges, host);
            } else {
                host.daemon.admission.reply(now, ticket, None, host.host);
            }
        }
        while let Some(&edit) = host.daemon.edits.front().filter(|_| !host.daemon.is_proposing) {
            let (request, table) = (edit.request(), &host.daemon.table);
            let plan = || table.plan(request, &table::operations(&host.host.env.shared.plan.table, edit));
            // An empty or refused plan means that this table lacks the previous change, so the operator retries.
            match table.version_made_by(request).ok_or_else(plan) {
                Err(Ok(change)) if !change.updates().is_empty() => {
                    host.daemon.is_proposing = true;
                    core.propose_table(now, request, table.version(), table::content(change.encode()), host);
                    // Even a refusal that comes at once ends this turn, so that a conflict cannot spin.
                    break;
                }
                outcome => host.finish_edit(outcome.ok()),
            }
        }
        let due = core.poll(now, host).min(host.daemon.witnesses.poll(now, core, disk, host.host));
        for (ticket, id) in host.daemon.witnesses.take_replies() {
            host.daemon.admission.reply(now, ticket, id, host.host);
        }
        if let Some(stored) = core.take_origin_write(now) {
            let sync_ns = disk.sync_ns(0, &mut host.host.env.random);
            host.host.complete(sync_ns, Input::WriteOriginLeases(Box::new(stored)));
        }
        due
    }

    /// As in the daemon, it first gives the others time to show it a newer roster.
    pub fn is_removed(&self, now: Time) -> bool {
        now - self.started > REMOVAL_NOTICE && self.core.standing() == Standing::Leaving
    }

    /// As in the daemon, the requests in progress get their answers first.
    pub fn hand_over(&mut self, now: Time) -> bool {
        self.daemon.admission.is_idle() && self.core.hand_over(now)
    }

    pub fn is_done(&self, now: Time, id: PurgeId, owner: Owner) -> bool {
        let version = self.daemon.table.version();
        let entry = self.daemon.table.entry(&owner.id());
        let terms = entry.map(|it| Terms { version, since: it.since, bound: it.publisher.staleness_bound() });
        let rerouted_at = self.daemon.table.rerouted_at(&owner.id());
        now < self.daemon.tokens_until && id.is_within(&self.core.done_for_readers(now, terms, rerouted_at))
    }
}

fn offer(core: &mut Intake, edit: TableEdit, host: &mut DiskHost) {
    // So large a change comes as a file, and no file is offered.
    if edit == TableEdit::Prepare && table::is_handed_to_edges(&host.host.env.shared.plan.table) {
        return;
    }
    let (table, request) = (&host.daemon.table, edit.request());
    let operations = table::operations(&host.host.env.shared.plan.table, edit);
    let requests = [ChangeRequest { number: request, operations, ..Default::default() }.into()];
    if table.version_made_by(request).is_none() {
        table
            .offers(&requests, MAX_OFFER_BYTES)
            .iter()
            .for_each(|offer| core.offer_edit(host.now, offer, host));
    }
}

struct DiskHost<'a, 'host, 'run> {
    host: &'a mut Host<'host, 'run>,
    now: Time,
    disk: &'a Disk,
    daemon: &'a mut Daemon,
}

impl DiskHost<'_, '_, '_> {
    fn finish_edit(&mut self, version: Option<u64>) {
        if let Some(edit) = self.daemon.edits.pop_front() {
            self.host.notify(Notice::Edited { edit, version });
        }
    }
}

impl Network for DiskHost<'_, '_, '_> {
    fn send(&mut self, to: &[SocketAddr], message: &[u8]) {
        self.host.send(to, message);
    }
}

impl TableHost for DiskHost<'_, '_, '_> {
    fn install_table(&mut self, update: TableUpdate) {
        table::begin_install(update, self.host);
    }
}

impl IntakeHost for DiskHost<'_, '_, '_> {
    fn write(&mut self, batch: Batch) {
        assert!(self.daemon.appended.is_none(), "the protocol began a batch before the last one was synced");
        if let Some(earlier) = self.daemon.unsynced.take()
            && self.daemon.log.sync().is_ok()
        {
            self.host.notify(Notice::Synced(earlier.frames));
        }
        if let Some(marks) = &batch.marks {
            self.host.charge_counts();
            self.host.env.shared.tag_keys.learn(&marks.fences);
            forget_counts();
        }
        let bytes = batch.frames.iter().map(|frame| frame.payload.len()).sum();
        let mut sync_ns = self.disk.sync_ns(bytes, &mut self.host.env.random);
        self.disk.log.set_wall_time(self.host.clock.wall(self.host.env.now_ns));
        self.daemon.appended = match self.daemon.log.append(self.now, &batch) {
            Ok(()) => Some(batch),
            Err(Error::Full) => {
                (self.daemon.waits_for_room, sync_ns) = (Some(batch), ROOM_CHECK_NS);
                None
            }
            Err(error @ Error::BadBatch(_)) => panic!("{error}"),
            Err(_) => None,
        };
        self.host.complete(sync_ns, Input::Synced);
    }

    fn record_votes(&mut self, record: Option<&larkspur_protocol::VoteRecord>) {
        self.disk.votes.replace(record.cloned());
    }

    fn read(&mut self, read: Read) {
        let read_ns = self.host.env.random.u64(READ_NS);
        self.host.complete(read_ns, Input::DiskRead(read));
    }

    fn settle(&mut self, ticket: u64, outcome: Result<PurgeId, Refusal>) {
        self.daemon.witnesses.settle(ticket, outcome.ok());
    }

    fn hear_witness(&mut self, now: Time, message: &[u8]) {
        self.daemon.witnesses.hear(now, message, self.host);
    }

    /// The store appends and syncs in one call, which is made near the end of the time that it takes.
    fn write_table(&mut self, batch: TableBatch) {
        let sync_ns = self.disk.sync_ns(0, &mut self.host.env.random);
        self.host.complete(sync_ns, Input::WriteTable(Box::new(batch)));
    }

    fn carry_edits(&mut self, base: u64, change: &TableContent, edits: &[Bytes]) -> Option<TableContent> {
        self.daemon.table.carry(base, &change.public, &change.secret, edits).map(table::content)
    }

    fn settle_table(&mut self, _: u64, outcome: Result<u64, TableRefusal>) {
        self.daemon.is_proposing = false;
        if outcome != Err(TableRefusal::Conflict) {
            self.finish_edit(outcome.ok());
        }
    }

    fn confirm_table(&mut self, as_of: Time) {
        if as_of > self.daemon.void_through {
            self.daemon.tokens_until = self.daemon.tokens_until.max(as_of + lease_term(STALENESS_BOUND));
        }
    }
}
