//! An intake's disk: how long it takes, and what faults do to it.

use larkspur_log::MemoryDisk;
use larkspur_protocol::Batch;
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
    pub files: MemoryDisk,
    /// By the number of the fault that will restore them.
    backups: FxHashMap<u32, MemoryDisk>,
    extra_sync_ns: u64,
}

impl Disk {
    pub fn sync_ns(&self, batch: &Batch, random: &mut fastrand::Rng) -> u64 {
        let bytes: usize = batch.frames.iter().map(|frame| frame.payload.len()).sum();
        let range = if random.f64() < SLOW_SYNC_CHANCE { SLOW_SYNC_NS } else { SYNC_NS };
        random.u64(range) + bytes as u64 * WRITE_NS_PER_BYTE + self.extra_sync_ns
    }

    pub fn back_up(&mut self, fault: u32) {
        self.backups.insert(fault, self.files.snapshot());
    }

    /// For a fault that stops the process, call it once the process is gone.
    pub fn strike(&mut self, fault: u32, action: NodeFault, random: &mut fastrand::Rng) {
        match action {
            NodeFault::Kill => self.files.lose_power(random.u64(..)),
            NodeFault::Wipe | NodeFault::Replace => self.files = MemoryDisk::default(),
            NodeFault::Rollback => self.files = self.backups.remove(&fault).unwrap_or_default(),
            NodeFault::Corrupt => {
                self.files.lose_power(random.u64(..));
                for _ in 0..random.u32(1..=8) {
                    self.files.corrupt(random.u64(..), 1 << random.u32(..=12));
                }
            }
            _ => {}
        }
    }

    /// Makes the disk as sick as the faults in force say.
    pub fn set_health(&mut self, faults: impl Iterator<Item = NodeFault> + Clone) {
        let has = |action| faults.clone().any(|fault| fault == action);
        self.files.set_capacity(has(NodeFault::DiskFull).then(|| self.files.used_bytes()));
        self.files.set_syncs_fail(has(NodeFault::SyncFailure));
        let delay_ns = |fault| if let NodeFault::SlowDisk { ms } = fault { ms_to_ns(ms) } else { 0 };
        self.extra_sync_ns = faults.clone().map(delay_ns).sum();
    }
}
