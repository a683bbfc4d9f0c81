//! The bound on origin requests in progress.

use std::sync::Arc;

use larkspur_purge::Fingerprint;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

#[derive(Clone)]
pub struct Slots(Arc<Mutex<Counts>>);

struct Counts {
    free: usize,
    held: FxHashMap<Fingerprint, usize>,
}

/// Held until the reply's body has ended.
pub struct Slot {
    slots: Slots,
    publisher: Fingerprint,
}

impl Slots {
    pub fn new(count: usize) -> Self {
        Self(Arc::new(Mutex::new(Counts { free: count, held: FxHashMap::default() })))
    }

    /// A publisher gets another only while it holds fewer than are free, so an origin that hangs
    /// takes half at most.
    pub fn take(&self, publisher: Fingerprint) -> Option<Slot> {
        let mut counts = self.0.lock();
        if counts.held.get(&publisher).copied().unwrap_or(0) >= counts.free {
            return None;
        }
        counts.free -= 1;
        *counts.held.entry(publisher).or_default() += 1;
        Some(Slot { slots: self.clone(), publisher })
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let mut counts = self.slots.0.lock();
        counts.free += 1;
        if let Some(held @ 2..) = counts.held.remove(&self.publisher) {
            counts.held.insert(self.publisher, held - 1);
        }
    }
}
