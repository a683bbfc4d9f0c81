//! When each page was last fetched from somewhere other than its usual shield, which may hold an earlier version.
//!
//! The record outlives the copy, so the page cannot go back in time after an eviction. Pages may share an entry, which
//! costs a shield at most one needless check for each detour.

use std::sync::atomic::{AtomicU64, Ordering};

use larkspur_types::{Fingerprint, Time};

const ENTRIES: usize = 1 << 15;

pub struct Detours(Box<[AtomicU64]>);

impl Default for Detours {
    fn default() -> Self {
        Self((0..ENTRIES).map(|_| AtomicU64::new(0)).collect())
    }
}

impl Detours {
    fn entry(&self, page: Fingerprint) -> &AtomicU64 {
        &self.0[(page.to_bits() >> 1) as usize % ENTRIES]
    }

    pub fn note(&self, page: Fingerprint, now: Time) {
        self.entry(page).fetch_max(now.as_nanos(), Ordering::Relaxed);
    }

    pub fn last(&self, page: Fingerprint) -> Option<Time> {
        Some(Time::from_nanos(self.entry(page).load(Ordering::Relaxed))).filter(|&time| time != Time::ZERO)
    }
}
