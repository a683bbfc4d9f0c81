//! The chunked bodies that are being stored. A trailer may yet call one private or name a tag that was purged, so no
//! other reader may have it until it has ended.

use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard};

use crate::hidden::PAUSE_MS;
use crate::route::hash;

/// A body may be a stream that never ends.
const LONGEST_WAIT_MS: i64 = 2000;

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

/// A reader's wait for the end of such a body. Its own fetch would cost the origin a request, which a limit may refuse.
pub struct BodyWait {
    body: u64,
    pauses_left: i64,
}

impl BodyWait {
    pub fn of(stamp: &[u8]) -> Self {
        Self { body: hash(stamp), pauses_left: LONGEST_WAIT_MS / PAUSE_MS }
    }

    pub fn has_body_ended(&self) -> bool {
        !bodies_like(self.body).contains(&self.body)
    }

    /// Whether to pause once more.
    pub fn goes_on(&mut self) -> bool {
        self.pauses_left -= 1;
        self.pauses_left > 0 && !self.has_body_ended()
    }
}
