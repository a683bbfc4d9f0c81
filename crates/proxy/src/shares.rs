//! How `memory_mib` and the limit on open files are divided.

use larkspur_gate::Quota;
use rustix::process::{Resource, getrlimit};

/// With less, the process itself would leave no room for work.
const LEAST_PROCESS_BYTES: usize = 64 << 20;

/// The program, the last minute of purges, the publishers and the least of everything else.
pub const FIXED_BYTES: usize = 128 << 20;

/// For listeners, the admin port, lookups of names and the files that a node reads.
const SPARE_FILES: usize = 128;

/// The most bytes or descriptors for each use.
#[derive(Clone, Copy)]
pub struct Shares {
    pub process: usize,
    pub copies: usize,
    /// What copies keep however short memory is.
    pub least_copies: usize,
    pub largest_body: usize,
    pub arriving_bodies: usize,
    pub lingering_bodies: usize,
    pub readers: usize,
    pub fetches: usize,
    pub idle_origin_connections: usize,
    pub wide_buffers: usize,
    pub throttles: usize,
    /// For records that wait to be written, and as much for those being read.
    pub disk_transfers: usize,
    /// With a disk, the gate answers for more copies than memory has.
    pub disk_gate: Quota,
    /// With no disk, the ledger answers only for the few keys that the index has no room for.
    pub memory_gate: Quota,
    pub reader_files: usize,
    pub fetch_files: usize,
    pub idle_origin_files: usize,
}

impl Shares {
    pub fn of(memory_mib: usize) -> Self {
        let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
        Self::within(memory_mib, files)
    }

    fn within(memory_mib: usize, files: usize) -> Self {
        let origin_files = files / 2 - SPARE_FILES.min(files / 4);
        let cache = memory_mib << 20;
        let (process, most) = (cache.max(LEAST_PROCESS_BYTES), Quota::default());
        // These shares are never given back, so in a small process they leave more room for what is fixed.
        let lasting = (process.saturating_sub(FIXED_BYTES) / 3 * 4).clamp(LEAST_PROCESS_BYTES, process);
        Self {
            process,
            copies: cache / 4 * 3,
            least_copies: cache / 16,
            largest_body: cache / 16,
            arriving_bodies: cache / 4,
            lingering_bodies: cache / 2,
            readers: process / 2,
            fetches: process / 2,
            idle_origin_connections: process / 4,
            wide_buffers: process / 8,
            throttles: lasting / 16,
            disk_transfers: cache / 8,
            disk_gate: Quota {
                index_bytes: (lasting / 8).min(most.index_bytes),
                ledger_bytes: (lasting / 4).min(most.ledger_bytes),
            },
            memory_gate: Quota {
                index_bytes: (process / 3).min(most.index_bytes),
                ledger_bytes: (process / 32).min(most.ledger_bytes),
            },
            reader_files: files / 2,
            fetch_files: origin_files / 4 * 3,
            idle_origin_files: origin_files / 4,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_leave_descriptors_for_everything_else() {
        for files in [256, 4096, 20_000] {
            let shares = Shares::within(1024, files);
            assert!(shares.reader_files + shares.fetch_files + shares.idle_origin_files <= files - 64);
        }
    }
}
