use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use larkspur_protocol::{
    Batch, Dates, Frame, FrameRef, IntakeHost, MAX_DATAGRAM_BYTES, MAX_STORED_FRAME_PURGES, Network,
    Position, PurgeId, Read, Refusal, ServerHost, Signature, Skip, SpoolJob, TAG_BYTES, TableBatch,
    TableContent, TableHost, TableRefusal, TableUpdate, VoteRecord,
};
use larkspur_types::Time;

use super::{Disk, Table, Ticket};

/// One call from the protocol to its host. Times are on that node's clock.
#[derive(Clone, Debug)]
pub enum Told {
    Apply { frame: Frame, dates: Dates },
    InvalidateAll(Skip),
    Confirm { as_of: Time },
    Withdraw,
    Write(Box<Batch>),
    Settle(Ticket, Result<PurgeId, Refusal>),
}

pub struct Host {
    /// What the present process has told its host, with the true time of each.
    pub told: Vec<(Duration, Told)>,
    /// A server's scratch file, unless it has nowhere to write.
    pub spool: Option<BTreeMap<u64, Bytes>>,
    pub disk: Disk,
    /// An intake's, which only a reboot loses.
    pub votes: Option<VoteRecord>,
    pub log_reads: usize,
    pub table: Table,
    /// The end of a server's origin lease.
    pub origins_until: Time,
    /// Those that the present process has taken since its start.
    pub(super) incarnations: Vec<u64>,
    /// When the present process started, in true time.
    pub started: Duration,
    pub(super) now: Duration,
    pub(super) outgoing: Vec<(SocketAddr, Vec<u8>)>,
    pub(super) reads: Vec<Read>,
    pub(super) spool_reads: Vec<u64>,
}

impl Host {
    pub(super) fn new(disk: Disk, now: Duration) -> Self {
        Self {
            told: Vec::new(),
            spool: Some(BTreeMap::new()),
            disk,
            votes: None,
            log_reads: 0,
            table: Table::default(),
            origins_until: Time::ZERO,
            incarnations: Vec::new(),
            started: now,
            now,
            outgoing: Vec::new(),
            reads: Vec::new(),
            spool_reads: Vec::new(),
        }
    }

    fn note(&mut self, told: Told) {
        self.told.push((self.now, told));
    }

    pub(super) fn use_spool(&mut self, job: SpoolJob) {
        match (job, &mut self.spool) {
            (SpoolJob::Read { offset, .. }, _) => self.spool_reads.push(offset),
            (SpoolJob::Write { offset, bytes }, Some(spool)) => _ = spool.insert(offset, bytes),
            (SpoolJob::Clear, Some(spool)) => spool.clear(),
            (_, None) => {}
        }
    }

    /// The time of the newest confirmation.
    pub fn confirmed(&self) -> Option<Time> {
        self.told.iter().rev().find_map(|(_, told)| match told {
            Told::Confirm { as_of } => Some(Some(*as_of)),
            Told::Withdraw => Some(None),
            _ => None,
        })?
    }

    /// The frames that the present process has applied.
    pub fn applied(&self) -> impl Iterator<Item = &Frame> {
        self.told
            .iter()
            .filter_map(|(_, told)| if let Told::Apply { frame, .. } = told { Some(frame) } else { None })
    }

    pub fn sweeps(&self) -> usize {
        self.applied().filter(|frame| frame.is_sweep()).count()
    }

    /// Each time that the whole cache was emptied, other than at the start.
    pub fn last_resorts(&self) -> Vec<Skip> {
        let last_resort = |(_, told): &(Duration, Told)| match told {
            Told::InvalidateAll(cause) if *cause != Skip::FreshStart => Some(*cause),
            _ => None,
        };
        self.told.iter().filter_map(last_resort).collect()
    }
}

impl Network for Host {
    fn send(&mut self, to: &[SocketAddr], message: &[u8]) {
        // Only two things need more than a datagram: the largest frame that a log can hold, alone, signed or not,
        // and the signatures on a chunk's last piece.
        let largest_frames = [0, size_of::<Signature>()].map(|signed| 8 * MAX_STORED_FRAME_PURGES + signed);
        let is_largest_frame = largest_frames.iter().any(|&it| (it..it + 64).contains(&message.len()));
        let signatures =
            larkspur_wire::Message::appended::<(Vec<(Position, Signature)>, Option<Signature>)>(message)
                .filter(|it| it.0.len() <= 4 && larkspur_wire::message_kind(message) == Some("catch_up"));
        let mut appended = Vec::new();
        signatures.inspect(|signatures| larkspur_wire::append(signatures, &mut appended));
        let fits = message.len() - appended.len() + TAG_BYTES <= MAX_DATAGRAM_BYTES;
        assert!(fits || is_largest_frame, "a message of {} bytes", message.len());
        self.outgoing.extend(to.iter().map(|&to| (to, message.to_vec())));
    }
}

impl TableHost for Host {
    fn install_table(&mut self, update: TableUpdate) {
        assert!(self.table.update.replace(update).is_none(), "two updates at once");
    }
}

impl ServerHost for Host {
    fn apply(&mut self, frame: FrameRef<'_>, dates: Dates) {
        self.note(Told::Apply { frame: frame.owned(), dates });
    }

    fn change_incarnation(&mut self, incarnation: u64, _: u64) {
        self.incarnations.insert(0, incarnation);
    }

    fn invalidate_all(&mut self, cause: Skip) {
        self.note(Told::InvalidateAll(cause));
    }

    fn confirm(&mut self, as_of: Time) {
        self.note(Told::Confirm { as_of });
    }

    fn withdraw_confirmation(&mut self) {
        self.note(Told::Withdraw);
    }

    fn lease_origins(&mut self, until: Time) {
        self.origins_until = until;
    }
}

impl IntakeHost for Host {
    fn write(&mut self, batch: Batch) {
        let marks = batch.marks.as_ref().filter(|it| it.roster.is_some()).unwrap_or(&self.disk.marks);
        assert!(batch.frames.iter().all(|frame| usize::from(frame.stream) < marks.fences.len()));
        assert!(self.disk.unsynced.replace(batch.clone()).is_none(), "two batches at once");
        self.note(Told::Write(Box::new(batch)));
    }

    fn record_votes(&mut self, record: Option<&VoteRecord>) {
        self.votes = record.cloned();
    }

    fn read(&mut self, read: Read) {
        self.log_reads += 1;
        self.reads.push(read);
    }

    fn settle(&mut self, ticket: Ticket, outcome: Result<PurgeId, Refusal>) {
        self.note(Told::Settle(ticket, outcome));
    }

    fn write_table(&mut self, batch: TableBatch) {
        assert!(self.disk.unsynced_table.replace(batch).is_none(), "two of the table's batches at once");
    }

    fn carry_edits(&mut self, _: u64, _: &TableContent, _: &[Bytes]) -> Option<TableContent> {
        None
    }

    fn settle_table(&mut self, ticket: Ticket, outcome: Result<u64, TableRefusal>) {
        self.table.outcomes.push((ticket, outcome));
    }

    fn confirm_table(&mut self, as_of: Time) {
        self.table.confirmed = Some(as_of);
    }
}
