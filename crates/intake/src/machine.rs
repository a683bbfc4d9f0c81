//! The protocol's intake, as the node's protocol thread drives it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use larkspur_node::{Machine, Outbox, Report};
use larkspur_protocol::{
    Batch, Frame, Intake, IntakeHost, IntakeState, IntakeStatus, Network, Positions, PurgeId, Read, Refusal,
    TableBatch, TableHost, TableRefusal, TableUpdate,
};
use larkspur_purge::{Purge, Time};
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use crate::disk::Disk;
use crate::waiters::Waiters;

/// A healthy start waits a moment for its peers, which is no cause for a warning.
const START_GRACE: Duration = Duration::from_secs(3);
const STATE_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const REMINDER_INTERVAL: Duration = Duration::from_secs(10);
const SILENT_AFTER_MS: u64 = 2_000;

type Outcome = oneshot::Sender<Result<PurgeId, Refusal>>;

pub enum Command {
    Submit { purges: Vec<Purge>, outcome: Outcome },
    Synced { discarded: Positions },
    DiskFailed,
    Read { read: Read, frames: Vec<Frame> },
}

pub struct IntakeMachine {
    pub intake: Intake,
    disk: Disk,
    unsettled: FxHashMap<u64, Outcome>,
    last_ticket: u64,
    waiters: Arc<Waiters>,
    announced_done: Positions,
    logged_state: Option<(IntakeState, Time)>,
    next_state_check: Time,
}

struct Host<'a> {
    outbox: &'a mut Outbox,
    disk: &'a Disk,
    unsettled: &'a mut FxHashMap<u64, Outcome>,
}

impl IntakeMachine {
    pub fn new(intake: Intake, disk: Disk, waiters: Arc<Waiters>, now: Time) -> Self {
        Self {
            intake,
            disk,
            unsettled: FxHashMap::default(),
            last_ticket: 0,
            waiters,
            announced_done: Positions::default(),
            logged_state: None,
            next_state_check: now + START_GRACE,
        }
    }

    fn with_host<'a>(&'a mut self, outbox: &'a mut Outbox) -> (&'a mut Intake, Host<'a>) {
        (&mut self.intake, Host { outbox, disk: &self.disk, unsettled: &mut self.unsettled })
    }

    /// Logs each change of state, and repeats the reason for as long as purges are refused.
    fn log_state(&mut self, now: Time) {
        let status = self.intake.status(now);
        let is_news = self.logged_state.is_none_or(|(state, at)| {
            state != status.state || state != IntakeState::Accepting && now - at >= REMINDER_INTERVAL
        });
        if is_news {
            self.logged_state = Some((status.state, now));
            explain(&status);
        }
    }
}

impl Machine for IntakeMachine {
    type Command = Command;

    fn handle_message(&mut self, now: Time, message: &[u8], outbox: &mut Outbox) {
        let (intake, mut host) = self.with_host(outbox);
        intake.handle_message(now, message, &mut host);
    }

    fn handle_command(&mut self, now: Time, command: Command, outbox: &mut Outbox) {
        match command {
            Command::Submit { purges, outcome } => {
                self.last_ticket += 1;
                let ticket = self.last_ticket;
                self.unsettled.insert(ticket, outcome);
                let (intake, mut host) = self.with_host(outbox);
                intake.submit(now, ticket, &purges, &mut host);
            }
            Command::Synced { discarded } => self.intake.handle_synced(now, &discarded),
            Command::DiskFailed => self.intake.handle_disk_failure(),
            Command::Read { read, frames } => self.intake.handle_read(now, read, frames),
        }
    }

    fn poll(&mut self, now: Time, outbox: &mut Outbox) -> Time {
        let (intake, mut host) = self.with_host(outbox);
        let deadline = intake.poll(now, &mut host);
        if self.announced_done != *self.intake.done() {
            self.announced_done.clone_from(self.intake.done());
            self.waiters.raise(&self.announced_done);
        }
        if now >= self.next_state_check {
            self.next_state_check = now + STATE_CHECK_INTERVAL;
            self.log_state(now);
        }
        deadline.min(self.next_state_check)
    }

    fn report(&self, now: Time) -> Report {
        Report::Intake(self.intake.status(now))
    }
}

impl Network for Host<'_> {
    fn send(&mut self, to: &[SocketAddr], message: &[u8]) {
        self.outbox.send(to, message);
    }
}

// Nothing proposes a table yet.
impl TableHost for Host<'_> {
    fn install_table(&mut self, _: TableUpdate) {}
}

// A send fails only if its receiver has gone: the writer after a disk failure, or a request at shutdown.
impl IntakeHost for Host<'_> {
    fn write(&mut self, batch: Batch) {
        _ = self.disk.writes.send(batch);
    }

    fn read(&mut self, read: Read) {
        _ = self.disk.reads.send(read);
    }

    fn settle(&mut self, ticket: u64, outcome: Result<PurgeId, Refusal>) {
        if let Some(request) = self.unsettled.remove(&ticket) {
            _ = request.send(outcome);
        }
    }

    fn write_table(&mut self, _: TableBatch) {}

    fn settle_table(&mut self, _: u64, _: Result<u64, TableRefusal>) {}

    fn confirm_table(&mut self, _: Time) {}
}

fn explain(status: &IntakeStatus) {
    let (heard, silent): (Vec<_>, Vec<_>) =
        status.intakes.iter().partition(|peer| peer.silent_ms.is_some_and(|ms| ms < SILENT_AFTER_MS));
    let silent: Vec<_> = silent.iter().map(|peer| peer.address).collect();
    let recovering: Vec<_> = heard.iter().filter(|peer| !peer.recovered).map(|peer| peer.address).collect();
    match status.state {
        IntakeState::Accepting => tracing::info!(epoch = status.epoch, "accepting purges"),
        IntakeState::Copying => {
            tracing::info!("not accepting purges yet: copying what the other intakes hold")
        }
        IntakeState::AwaitingPeers => tracing::warn!(
            ?silent,
            ?recovering,
            "not accepting purges yet: too few intakes have answered to show that this disk is up to date. \
             Start the silent ones. If they are lost for good, see --trust-disks"
        ),
        IntakeState::NoMajority => {
            tracing::warn!(?silent, ?recovering, "refusing purges: cannot reach a majority of intakes");
        }
        IntakeState::Replaced => {
            tracing::error!(
                "refusing purges: another process has taken this intake's place. Stop one of them"
            );
        }
        IntakeState::DiskFailed => {
            tracing::error!(
                "refusing purges and not voting: the disk has failed. Mend it, then restart this intake"
            );
        }
    }
}
