//! What an intake keeps of the table on disk: a run of records, each with the registers, and then any new entries
//! or else the newest version that is done. A network that has an identity names itself between the two.

use bytes::Bytes;
use larkspur_base::{NetworkId, Roster};
use rustc_hash::FxHashMap;

use crate::entry::{Base, TableEntry};
use crate::log::TableLog;
use crate::rules::{Registers, RevisionId};

/// No entry begins with it.
const NETWORK_FOLLOWS: u8 = 0x80;

/// One record to be synced. An intake has at most one in progress.
#[derive(Clone, Debug)]
pub struct TableBatch {
    /// It holds everything, so that earlier records can go once it is synced.
    pub replaces_all: bool,
    /// The record's bytes, end to end.
    pub parts: Vec<Bytes>,
}

/// What the records held when they were opened, all of it synced.
#[derive(Clone, Debug, Default)]
pub struct StoredTable {
    pub(super) registers: Registers,
    pub(super) log: TableLog,
    pub(super) accepted: Option<TableEntry>,
    done: u64,
    network: NetworkId,
}

impl StoredTable {
    /// Takes the records since the last that replaced all, oldest first. Any first few of them make a state
    /// that the intake once had. `None` if they are not such records.
    pub fn from_records(records: impl IntoIterator<Item = Bytes>) -> Option<Self> {
        let (mut registers, mut entries, mut done) = (Registers::default(), FxHashMap::default(), 0);
        let mut network = NetworkId::default();
        for record in records {
            let mut rest;
            (registers, rest) = postcard::take_from_bytes(&record).ok()?;
            if let Some((&[NETWORK_FOLLOWS, ref id @ ..], after)) = rest.split_first_chunk::<9>() {
                (network, rest) = (NetworkId(u64::from_le_bytes(*id)), after);
            }
            // No entry is this short.
            if let Ok(version) = rest.try_into() {
                done = u64::from_le_bytes(version);
                continue;
            }
            let decoded = TableEntry::decode_all(record.slice(record.len() - rest.len()..))?;
            entries.extend(decoded.into_iter().map(|entry| (entry.revision, entry)));
        }
        let accepted = match registers.accepted {
            Some(proposal) => {
                Some(entries.remove(&proposal.revision).filter(|entry| entry.follows(registers.committed))?)
            }
            None => None,
        };
        // Proposals that lost lie among the entries, so the way back from the newest picks the chosen ones.
        let (mut run, mut base) = (Vec::new(), Base::Revision(registers.committed));
        while let Base::Revision(revision) = base
            && revision != RevisionId::default()
        {
            let entry = entries.remove(&revision)?;
            base = entry.base;
            run.push(entry);
        }
        run.reverse();
        let mut log = TableLog::default();
        log.extend(run);
        (log.newest() == registers.committed).then_some(Self { registers, log, accepted, done, network })
    }

    /// A version that was known to be in force everywhere. That stays true, however old the disk is.
    pub fn done(&self) -> u64 {
        self.done
    }

    /// `None` if it is empty.
    pub fn network(&self) -> Option<NetworkId> {
        Some(self.network).filter(|_| !Registers::default().holds_all_of(&self.registers))
    }

    pub fn roster(&self) -> Option<&Roster> {
        self.log.roster().map(AsRef::as_ref)
    }

    /// The chosen table: a snapshot and the changes since.
    pub fn entries(&self) -> Vec<TableEntry> {
        self.log.whole().cloned().collect()
    }

    /// The newest version that it holds as chosen.
    pub fn version(&self) -> u64 {
        self.registers.committed.version
    }
}

/// Writes what has changed, one record at a time, and knows what is synced.
pub(super) struct TableRecorder {
    /// As last handed to the disk.
    written: Registers,
    written_snapshot: Option<Base>,
    written_done: u64,
    synced: Registers,
    is_writing: bool,
}

impl TableRecorder {
    pub fn new(stored: &StoredTable) -> Self {
        Self {
            written: stored.registers,
            written_snapshot: stored.log.snapshot().map(|snapshot| snapshot.base),
            written_done: stored.done,
            synced: stored.registers,
            is_writing: false,
        }
    }

    pub fn synced(&self) -> Registers {
        self.synced
    }

    pub fn handle_synced(&mut self) {
        (self.synced, self.is_writing) = (self.written, false);
    }

    pub fn next_batch(
        &mut self,
        registers: Registers,
        log: &TableLog,
        accepted: Option<&TableEntry>,
        done: u64,
        network: NetworkId,
    ) -> Option<TableBatch> {
        let snapshot = log.snapshot().map(|snapshot| snapshot.base);
        let replaces_all = snapshot != self.written_snapshot;
        if self.is_writing {
            return None;
        }
        let header = || {
            let mut header = postcard::to_stdvec(&registers).expect("a Vec takes any write");
            if network.is_named() {
                header.extend([NETWORK_FOLLOWS].into_iter().chain(network.0.to_le_bytes()));
            }
            Bytes::from(header)
        };
        if registers == self.written && !replaces_all {
            // Only when all that this disk holds is done, so that a run of changes costs one more sync in all.
            let version = registers.committed.version;
            self.is_writing = version > self.written_done && done >= version;
            return self.is_writing.then(|| {
                self.written_done = version;
                TableBatch { replaces_all, parts: vec![header(), version.to_le_bytes().to_vec().into()] }
            });
        }
        let entries: Vec<_> = if replaces_all {
            self.written_done = 0;
            log.whole().chain(accepted).collect()
        } else {
            let on_disk = self.written.accepted.map(|proposal| proposal.revision);
            let new = log.between(self.written.committed, u64::MAX).into_iter().chain(accepted);
            new.filter(|entry| Some(entry.revision) != on_disk).collect()
        };
        let parts = [header()].into_iter().chain(entries.iter().flat_map(|entry| entry.encode(true)));
        (self.written, self.written_snapshot, self.is_writing) = (registers, snapshot, true);
        Some(TableBatch { replaces_all, parts: parts.collect() })
    }
}
