//! An intake's disk: how long it takes, and what faults do to it.

use std::cell::RefCell;

use larkspur_log::MemoryDisk;
use larkspur_protocol::StoredOriginLeases;
use larkspur_protocol::VoteRecord;
use larkspur_world::{NodeFault, ms_to_ns};
use rustc_hash::FxHashMap;

/// A data-centre SSD: about a millisecond, with a slow sync now and then.
const SYNC_NS: std::ops::Range<u64> = 500_000..1_500_000;
const SLOW_SYNC_NS: std::ops::Range<u64> = 2_000_000..10_000_000;
const SLOW_SYNC_CHANCE: f64 = 0.005;
const WRITE_NS_PER_BYTE: u64 = 2;
pub const READ_NS: std::ops::Range<u64> = 100_000..500_000;

#[derive(Default)]
pub struct Disk {
    pub log: MemoryDisk,
    pub table: MemoryDisk,
    /// A file that is replaced whole.
    pub origin_leases: RefCell<StoredOriginLeases>,
    /// It is in the machine's memory.
    pub votes: RefCell<Option<VoteRecord>>,
    /// By the number of the fault that will restore them.
    backups: FxHashMap<u32, (MemoryDisk, MemoryDisk, RefCell<StoredOriginLeases>)>,
    extra_sync_ns: u64,
    pub is_full: bool,
    pub fails_syncs: bool,
}

impl Disk {
    pub fn sync_ns(&self, bytes: usize, random: &mut fastrand::Rng) -> u64 {
        let range = if random.f64() < SLOW_SYNC_CHANCE { SLOW_SYNC_NS } else { SYNC_NS };
        random.u64(range) + bytes as u64 * WRITE_NS_PER_BYTE + self.extra_sync_ns
    }

    pub fn back_up(&mut self, fault: u32) {
        self.backups.insert(fault, (self.log.snapshot(), self.table.snapshot(), self.origin_leases.clone()));
    }

    /// For a fault that stops the process, call it once the process is gone.
    pub fn apply_fault(&mut self, fault: u32, action: NodeFault, random: &mut fastrand::Rng) {
        if action.reboots() {
            self.votes.take();
        }
        match action {
            NodeFault::Wipe | NodeFault::Replace => {
                (self.log, self.table, self.origin_leases) = Default::default()
            }
            NodeFault::Rollback => {
                (self.log, self.table, self.origin_leases) = self.backups.remove(&fault).unwrap_or_default()
            }
            NodeFault::Kill | NodeFault::Corrupt => {
                let seed = random.u64(..);
                self.log.lose_power(seed);
                self.table.lose_power(seed);
            }
            _ => {}
        }
        if action == NodeFault::Corrupt {
            for _ in 0..random.u32(1..=8) {
                let (seed, bytes) = (random.u64(..), 1 << random.u32(..=12));
                let files = if seed.is_multiple_of(4) { &self.table } else { &self.log };
                files.corrupt(seed, bytes);
            }
        }
    }

    /// Sets the disk's failures and delay from the faults in force.
    pub fn set_health(&mut self, faults: impl Iterator<Item = NodeFault> + Clone) {
        let has = |action| faults.clone().any(|fault| fault == action);
        self.is_full = has(NodeFault::DiskFull);
        self.fails_syncs = has(NodeFault::SyncFailure);
        for files in [&self.log, &self.table] {
            files.set_capacity(has(NodeFault::DiskFull).then(|| files.used_bytes()));
            files.set_syncs_fail(self.fails_syncs);
        }
        let delay_ns = |fault| if let NodeFault::SlowDisk { ms } = fault { ms_to_ns(ms) } else { 0 };
        self.extra_sync_ns = faults.clone().map(delay_ns).sum();
    }
}
