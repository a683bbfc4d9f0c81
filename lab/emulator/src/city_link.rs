//! A city's wide-area link, whose two queues are shared by the city's nodes on this machine.
//!
//! A queue's whole state is one time on the machine's clock, so it fits one shared word.

use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use larkspur_world::Queue;

use crate::shared_words::SharedWords;

/// Each city has a cache line of its own.
const CITY_WORDS: usize = 8;

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Out,
    In,
}

#[derive(Clone)]
pub(crate) struct CityLink {
    queues: SharedWords,
    city: usize,
}

impl CityLink {
    /// The file of queues that goes with a map.
    pub fn path(map: &Path) -> PathBuf {
        map.with_added_extension("queues")
    }

    pub fn open(map: &Path, city: usize, cities: usize) -> Result<Self> {
        Ok(Self { queues: SharedWords::open(&Self::path(map), cities * CITY_WORDS)?, city })
    }

    /// As [`Queue::admit`].
    pub fn admit(&self, direction: Direction, now_ns: u64, bytes: usize, mbit_s: f64) -> Option<u64> {
        admit(&self.queues[self.city * CITY_WORDS + direction as usize], now_ns, bytes, mbit_s)
    }
}

/// As [`Queue::admit`], for a queue that threads share.
pub(crate) fn admit(free_at_ns: &AtomicU64, now_ns: u64, bytes: usize, mbit_s: f64) -> Option<u64> {
    let admit = |free_at_ns| Queue::busy_until(free_at_ns).admit(now_ns, bytes, mbit_s);
    free_at_ns.try_update(Relaxed, Relaxed, admit).ok().and_then(admit)
}
