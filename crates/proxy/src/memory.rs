//! Keeps the process within `memory_mib`.
//!
//! Everything that readers or origins can make grow has a share. The shares add up to more than the whole,
//! and none can count the allocator's holes. So the resident size is measured, and copies make the room.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use tokio::runtime::Handle;

use crate::Proxy;
use crate::shares::{FIXED_BYTES, Shares};

/// No load makes the process grow faster, so the further it is from the limit, the less often it is measured.
const GROWTH_BYTES_PER_MS: usize = 2 << 20;
const LEAST_INTERVAL_MS: usize = 5;
const MOST_INTERVAL_MS: usize = 500;
/// What the process may grow by before the next look, and so how far it aims below the limit.
const MARGIN_BYTES: usize = LEAST_INTERVAL_MS * GROWTH_BYTES_PER_MS;
/// Huge pages make hits cheaper, but one byte makes 2 MiB resident. So they end this near to the limit.
const HUGE_PAGE_MARGIN_BYTES: usize = 128 << 20;

/// The kernel's count of this process's pages.
struct Resident(File);

impl Resident {
    fn open() -> io::Result<Self> {
        File::open("/proc/self/statm").map(Self)
    }

    fn bytes(&self) -> usize {
        let mut line = [0; 128];
        let length = self.0.read_at(&mut line, 0).unwrap_or(0);
        let pages =
            str::from_utf8(&line[..length]).ok().and_then(|line| line.split(' ').nth(1)?.parse().ok());
        pages.unwrap_or(0) * rustix::param::page_size()
    }
}

/// What large bodies must leave free. A reader may hold one for minutes, while everything else goes on growing and the
/// copies that it displaced come back up to their least share. A small process would then have no room for any body.
fn reserve_bytes(shares: Shares) -> usize {
    (MARGIN_BYTES + shares.least_copies).min(shares.process.saturating_sub(FIXED_BYTES) / 2)
}

/// Call it before threads start too, since each would otherwise keep a huge page that a small process cannot spare.
pub fn end_huge_pages_near(limit: usize, resident_bytes: usize) {
    if resident_bytes + HUGE_PAGE_MARGIN_BYTES > limit {
        let _ = rustix::thread::disable_transparent_huge_pages(true);
    }
}

/// Starts a thread that calls [`Proxy::fit`] for as long as the process runs.
pub fn govern(proxy: Arc<Proxy>, workers: Vec<Handle>) -> io::Result<()> {
    let reserve = reserve_bytes(proxy.shares);
    let (process, spare) = (proxy.shares.process, reserve.saturating_sub(MARGIN_BYTES));
    let (resident, limit) = (Resident::open()?, process - MARGIN_BYTES - spare);
    let watch = move || {
        let headroom = &proxy.budget.headroom;
        let measure = || headroom.measure(process - reserve, || resident.bytes());
        loop {
            let mut bytes = measure();
            let mut interval_ms = limit.saturating_sub(bytes) / GROWTH_BYTES_PER_MS;
            if bytes + headroom.wanted() > limit {
                release_free_pages(&workers);
                (bytes, interval_ms) = (measure(), 0);
            }
            end_huge_pages_near(limit, bytes);
            proxy.fit_leaving(bytes + MARGIN_BYTES, spare + headroom.wanted());
            std::thread::sleep(Duration::from_millis(
                interval_ms.clamp(LEAST_INTERVAL_MS, MOST_INTERVAL_MS) as u64
            ));
        }
    };
    std::thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
}

/// The allocator would keep them for a second, and copies would be evicted for memory that is already free.
/// Each thread must release those that it allocated.
fn release_free_pages(workers: &[Handle]) {
    // SAFETY: it takes no pointers, and may be called on any thread.
    let release = || unsafe { libmimalloc_sys::mi_collect(true) };
    let (busy, all_done) = mpsc::channel::<()>();
    for (worker, busy) in workers.iter().zip(std::iter::repeat(busy)) {
        worker.spawn(async move {
            release();
            drop(busy);
        });
    }
    let _ = all_done.recv_timeout(Duration::from_millis(4 * LEAST_INTERVAL_MS as u64));
    release();
}

impl Proxy {
    /// Fits the store into what a process of this size leaves of `memory_mib`. Once the store has nothing more to give
    /// up, new work gets a quarter of its usual shares.
    pub fn fit(&self, resident_bytes: usize) {
        self.fit_leaving(resident_bytes, 0);
    }

    /// Copies also leave `free_bytes` unused, as far as they can.
    fn fit_leaving(&self, resident_bytes: usize, free_bytes: usize) {
        let Shares { process, copies, least_copies, .. } = self.shares;
        let room = (self.store.bytes() + process).saturating_sub(resident_bytes);
        self.store.set_capacity(room.saturating_sub(free_bytes).clamp(least_copies, copies));
        let divisor = if room < least_copies { 4 } else { 1 };
        self.budget.arriving.resize(self.shares.arriving_bodies / divisor);
        self.budget.lingering.resize(self.shares.lingering_bodies / divisor);
        self.readers.resize(self.shares.readers / divisor);
        self.readers.set_exhausted(room == 0);
        self.waiting.resize(self.shares.readers / divisor);
        self.slow_readers.resize(self.shares.readers / divisor);
        self.origins.resize(self.shares.fetches / divisor);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicPtr;

    use super::*;

    #[test]
    fn pages_that_one_thread_allocated_and_another_freed_are_released() {
        let (resident, workers) = (Resident::open().unwrap(), larkspur_service::workers::start(1).unwrap());
        let (sender, blocks) = mpsc::channel();
        workers[0].spawn(async move {
            let filled = |_| {
                // SAFETY: the block has that size, and is freed once.
                unsafe {
                    let block = libmimalloc_sys::mi_malloc(8 << 10);
                    block.cast::<u8>().write_bytes(1, 8 << 10);
                    AtomicPtr::new(block)
                }
            };
            sender.send((0..50_000).map(filled).collect::<Vec<_>>())
        });
        let (mut blocks, full) = (blocks.recv().unwrap(), resident.bytes());
        // A thread gives up its full pages, and keeps those in which it has freed a block.
        let some: Vec<_> = (0..blocks.len()).step_by(2).rev().map(|at| blocks.swap_remove(at)).collect();
        // SAFETY: each came from `mi_malloc`.
        let free = |block: AtomicPtr<_>| unsafe { libmimalloc_sys::mi_free(block.into_inner()) };
        let (sender, freed) = mpsc::channel();
        workers[0].spawn(async move {
            some.into_iter().for_each(free);
            sender.send(())
        });
        freed.recv().unwrap();
        blocks.into_iter().for_each(free);
        let is_released = |_| {
            release_free_pages(&workers);
            resident.bytes() + (200 << 20) < full
        };
        assert!((0..500).any(is_released), "{} of {full} bytes are resident", resident.bytes());
    }

    #[test]
    fn only_a_process_with_room_beyond_what_is_fixed_keeps_some_from_large_bodies() {
        assert_eq!([64, 128, 192, 1024].map(|mib| reserve_bytes(Shares::of(mib)) >> 20), [0, 0, 22, 74]);
    }

    #[test]
    fn the_resident_size_counts_pages_once_they_are_touched() {
        let resident = Resident::open().unwrap();
        let touched = std::hint::black_box(vec![1_u8; 64 << 20]);
        let untouched = std::hint::black_box(Vec::<u8>::with_capacity(1 << 30));
        assert!((touched.len()..untouched.capacity()).contains(&resident.bytes()));
    }
}
