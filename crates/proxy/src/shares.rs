//! How `memory_mib` is divided.

/// With less, the process itself would leave no room for work.
const LEAST_PROCESS_BYTES: usize = 64 << 20;

/// The most bytes for each use.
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
}

impl Shares {
    pub fn of(memory_mib: usize) -> Self {
        let cache = memory_mib << 20;
        let process = cache.max(LEAST_PROCESS_BYTES);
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
        }
    }
}
