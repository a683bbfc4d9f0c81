//! Lets a built-in edge that crashes in a split go on asking origins, on what is left of its last process's lease.
//!
//! The intakes still wait for that process, until this one has a lease of its own and says its goodbye. They may have
//! heard of any version of the table that it had. So the lease is used only with a table of the same network that is as new.
//!
//! An operator may have retired a server that stayed off for longer than [`LEASE_BORROWED_WITHIN`], so it borrows nothing.
//!
//! The lease is kept in `/dev/shm`, where a write does not wait and no reboot leaves it. The table is kept on disk.

use std::fs::{self, File};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use larkspur_protocol::{LEASE_BORROWED_WITHIN, NetworkId};
use larkspur_publishers::Publishers;
use larkspur_runtime::Clock;
use larkspur_service::{KeptFile, LivePublishers};
use larkspur_types::Time;
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};

use crate::origin_lease::OriginLease;

/// Within one page, so that a process which is killed has written all of it or none.
const RECORD_BYTES: usize = 256;
/// Between two writes of the table.
const SHORTEST_REST: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Record {
    incarnation: u64,
    network: u64,
    /// The newest version of that network's table that any process has had.
    version: u64,
    end_ns: u64,
    wall_offset_ns: i64,
    /// When a process last ran. A start that fails does not count.
    alive_ns: u64,
}

pub struct KeptLease {
    record: Record,
    file: (PathBuf, File),
    table_path: PathBuf,
    tables: KeptFile,
    /// The edge's network, and the network and version of the table in force.
    network: u64,
    table: Option<(u64, u64)>,
    is_installing: bool,
    /// The protocol has given or ended a lease.
    is_own: bool,
    is_borrowed: bool,
    lease: OriginLease,
    clock: Clock,
}

impl KeptLease {
    /// Call it with the `lock` held. `ended` is the process that had it last.
    pub fn open(
        lock: &Path,
        ended: Option<u64>,
        incarnation: u64,
        lease: OriginLease,
        clock: Clock,
    ) -> Result<Self> {
        let path =
            fs::metadata(lock).map(|it| format!("/dev/shm/larkspur-lease-{}-{}", it.dev(), it.ino()))?;
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600).custom_flags(OFlags::NOFOLLOW.bits() as i32);
        let file = options.open(&path)?;
        ensure!(file.metadata()?.uid() == rustix::process::geteuid().as_raw(), "{path} is another user's");
        let last =
            serde_json::from_reader::<_, Record>(&file).ok().filter(|it| Some(it.incarnation) == ended);
        let (last, wall_offset_ns) = (last.unwrap_or_default(), clock.wall_offset_ns());
        // A step of the wall clock meanwhile may have made up for a freeze.
        let lost_ns = wall_offset_ns.saturating_sub(last.wall_offset_ns).max(0) as u64;
        let off_for = clock.now() - Time::from_nanos(last.alive_ns.saturating_sub(lost_ns));
        let end_ns = if off_for < LEASE_BORROWED_WITHIN { last.end_ns.saturating_sub(lost_ns) } else { 0 };
        let table_path = lock.with_added_extension("table");
        let tables = KeptFile::open(
            table_path.clone(),
            SHORTEST_REST,
            "a crash in a split leaves this edge answering 503",
        )?;
        let kept = Self {
            record: Record { incarnation, end_ns, wall_offset_ns, ..last },
            file: (path.into(), file),
            table_path,
            tables,
            network: 0,
            table: None,
            is_installing: false,
            is_own: false,
            is_borrowed: false,
            lease,
            clock,
        };
        kept.write();
        Ok(kept)
    }

    pub fn enter_network(&mut self, network: NetworkId) {
        self.network = network.0;
    }

    /// Gives the cache the protocol's lease.
    pub fn set_end(&mut self, end: Time) {
        let (network, version) = self.table.unwrap_or_default();
        let (end_ns, wall_offset_ns) = (end.as_nanos(), self.clock.wall_offset_ns());
        self.record = Record { network, version, end_ns, wall_offset_ns, ..self.record };
        (self.is_own, self.is_borrowed) = (true, false);
        self.write();
        self.lease.set_end(end);
    }

    /// Call it before any reader sees this version.
    pub fn expect_table(&mut self, version: u64) {
        self.is_installing = true;
        if self.is_borrowed && !self.covers((self.network, version)) {
            self.lease.set_end(Time::ZERO);
        }
    }

    /// Call it before the protocol hears that the table is in force.
    pub fn keep_table(&mut self, table: Arc<Publishers>) {
        (self.table, self.is_installing) = (Some((self.network, table.version())), false);
        if self.covers((self.network, table.version())) {
            self.record.version = table.version();
            self.write();
        }
        self.lend();
        let network = self.network;
        self.tables.save(move || table_bytes(network, &table));
    }

    /// Goes on with the last process's lease, and with its table if no other has come.
    pub fn borrow(&mut self, live: &LivePublishers) {
        self.is_borrowed = !self.is_own && self.clock.now().as_nanos() < self.record.end_ns;
        if self.is_borrowed && self.table.is_none() && !self.is_installing {
            match read_table(&self.table_path) {
                Ok((network, table)) if self.covers((network, table.version())) => {
                    self.table = Some((network, table.version()));
                    live.replace(table);
                }
                Ok(_) => tracing::info!("the last process had yet to save its newest publishers"),
                Err(error) => tracing::warn!(%error, "cannot read the last process's publishers"),
            }
        }
        self.lend();
    }

    /// Call it often while the edge runs.
    pub fn note_alive(&mut self) {
        self.record.alive_ns = self.clock.now().as_nanos();
        self.write();
    }

    /// Leaves nothing for the next process.
    pub fn discard(&self) {
        // It fails only if the file is gone already.
        _ = fs::remove_file(&self.file.0);
    }

    fn covers(&self, (network, version): (u64, u64)) -> bool {
        network == self.record.network && version >= self.record.version
    }

    fn lend(&self) {
        if self.is_borrowed && !self.is_installing && self.table.is_some_and(|table| self.covers(table)) {
            self.lease.set_end(Time::from_nanos(self.record.end_ns));
        }
    }

    fn write(&self) {
        let text = serde_json::to_string(&self.record).expect("it has only numbers");
        if self.file.1.write_all_at(format!("{text:RECORD_BYTES$}").as_bytes(), 0).is_err() {
            self.discard();
        }
    }
}

/// It may differ in another build, which then does without the table.
fn checksum(network: u64, version: u64, snapshot: &[u8]) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one((network, version, snapshot))
}

fn table_bytes(network: u64, table: &Publishers) -> Vec<u8> {
    let (version, snapshot) = (table.version(), table.snapshot().public);
    let head = [network, version, checksum(network, version, &snapshot)].map(u64::to_le_bytes);
    [head.as_flattened(), &snapshot].concat()
}

fn read_table(path: &Path) -> Result<(u64, Publishers)> {
    let bytes = fs::read(path)?;
    let head = bytes.as_chunks().0.first_chunk().context("the file is cut short")?;
    let ([network, version, sum], snapshot) = (head.map(u64::from_le_bytes), &bytes[size_of_val(head)..]);
    ensure!(sum == checksum(network, version, snapshot), "the file is damaged");
    Ok((network, Publishers::from_snapshot(version, snapshot, &[])?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_next_process_borrows_the_lease_and_only_with_as_new_a_table_of_the_same_network() {
        let (folder, clock) = (tempfile::tempdir().unwrap(), Clock::default());
        let lock = folder.path().join("lock");
        fs::write(&lock, "").unwrap();
        let start = |ended, incarnation, network, version| {
            let mut kept =
                KeptLease::open(&lock, ended, incarnation, Default::default(), clock.clone()).unwrap();
            kept.enter_network(NetworkId(network));
            kept.keep_table(Publishers::from_snapshot(version, &[], &[]).unwrap().into());
            kept
        };
        let soon = clock.now() + Duration::from_secs(3600);
        let cases = [
            (soon, Some(1), 7, 5, true),
            (soon, Some(1), 7, 4, false),
            (soon, Some(1), 8, 5, false),
            (soon, None, 7, 5, false),
            (Time::ZERO, Some(1), 7, 5, false),
        ];
        for case @ (end, ended, network, version, is_valid) in cases {
            let mut first = start(None, 1, 7, 5);
            first.set_end(end);
            first.note_alive();
            let mut next = start(ended, 2, network, version);
            next.borrow(&LivePublishers::default());
            next.discard();
            assert_eq!(next.lease.is_valid(clock.now()), is_valid, "{case:?}");
        }
    }

    #[test]
    fn a_server_that_was_off_for_long_borrows_nothing_however_often_it_starts() {
        let (lock, clock) = (tempfile::NamedTempFile::new().unwrap(), Clock::default());
        let start = |own: u64| {
            KeptLease::open(lock.path(), Some(own - 1), own, Default::default(), clock.clone()).unwrap()
        };
        let mut first = start(1);
        first.record.alive_ns = (clock.now() - LEASE_BORROWED_WITHIN).as_nanos();
        first.set_end(clock.now() + Duration::from_secs(3600));
        let ends = [2, 3].map(|own| {
            let mut next = start(own);
            next.note_alive();
            next.record.end_ns
        });
        first.discard();
        assert_eq!(ends, [0; 2]);
    }
}
