//! The chunked bodies that are being stored. A trailer may yet call one private or name a tag that was purged, so no
//! other reader may have it until it has ended.

use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard};

use crate::route::hash;

/// The hashes of their stamps. Every hit looks here, so few share a lock.
static ARRIVING: [Mutex<BTreeSet<u64>>; 1024] = [const { Mutex::new(BTreeSet::new()) }; _];

fn bodies_like(body: u64) -> MutexGuard<'static, BTreeSet<u64>> {
    ARRIVING[body as usize % ARRIVING.len()].lock().unwrap()
}

pub struct ArrivingBody(u64);

impl ArrivingBody {
    pub fn of(stamp: &[u8]) -> Self {
        let body = hash(stamp);
        bodies_like(body).insert(body);
        Self(body)
    }
}

impl Drop for ArrivingBody {
    fn drop(&mut self) {
        bodies_like(self.0).remove(&self.0);
    }
}

/// Ask before the gate judges the copy.
pub fn contains(stamp: &[u8]) -> bool {
    let body = hash(stamp);
    bodies_like(body).contains(&body)
}
