//! A city's wide-area link, whose two queues are shared by the city's nodes on this machine.
//!
//! A queue's whole state is one time on the machine's clock, so it fits an atomic in a mapped file. A node that
//! is killed or frozen holds no lock.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result};
use larkspur_world::Queue;
use memmap2::{MmapOptions, MmapRaw};

/// Each city has a cache line of its own.
const CITY_BYTES: usize = 64;

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Out,
    In,
}

pub(crate) struct CityLink(MmapRaw);

impl CityLink {
    /// The file of queues that goes with a map.
    pub fn path(map: &Path) -> PathBuf {
        map.with_added_extension("queues")
    }

    pub fn open(map: &Path, city: usize, cities: usize) -> Result<Self> {
        let path = Self::path(map);
        let open = || {
            let file = File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
            file.set_len((cities * CITY_BYTES) as u64)?;
            MmapOptions::new().offset((city * CITY_BYTES) as u64).len(CITY_BYTES).map_raw(&file)
        };
        open().map(Self).with_context(|| format!("cannot open {}", path.display()))
    }

    /// As [`Queue::admit`].
    pub fn admit(&self, direction: Direction, now_ns: u64, bytes: usize, mbit_s: f64) -> Option<u64> {
        // SAFETY: the mapping is aligned, holds both words and outlives this borrow. Every access is atomic.
        let free_at_ns =
            unsafe { AtomicU64::from_ptr(self.0.as_mut_ptr().cast::<u64>().add(direction as usize)) };
        let admit = |free_at_ns| Queue::busy_until(free_at_ns).admit(now_ns, bytes, mbit_s);
        free_at_ns.try_update(Ordering::Relaxed, Ordering::Relaxed, admit).ok().and_then(admit)
    }
}
