//! Keeps the origins' throttles within their share of memory.
//!
//! A throttle that is forgotten begins again as for a new origin. Those whose origins are in trouble go last.

use std::sync::Arc;
use std::time::Duration;

use larkspur_throttle::Throttle;
use parking_lot::Mutex;

use crate::cache::{CacheKey, Fifo};

/// The table's own memory for each throttle.
const ENTRY_BYTES: usize = 256;

/// No method may be called under a throttle's lock.
pub struct ThrottleTable<R> {
    throttles: Fifo<Mutex<Throttle<R>>>,
    timeout: Duration,
}

impl<R> ThrottleTable<R> {
    pub fn new(bytes: usize, timeout: Duration) -> Self {
        Self { throttles: Fifo::new(bytes, |_| false, |throttle| !throttle.lock().is_at_rest()), timeout }
    }

    pub fn get(&self, origin: &CacheKey) -> Arc<Mutex<Throttle<R>>> {
        let new = || Some(weighed(origin, Mutex::new(Throttle::new(self.timeout)).into()));
        let held = self.throttles.get(origin).or_else(|| self.throttles.get_or_insert(origin, new));
        held.expect("a missing one has been made")
    }

    /// Call it after a throttle has learned of a reply.
    pub fn reweigh(&self, origin: &CacheKey) {
        self.throttles.update(origin, |held| Some(weighed(origin, Arc::clone(held?))));
    }
}

fn weighed<R>(origin: &[u8], throttle: Arc<Mutex<Throttle<R>>>) -> (Arc<Mutex<Throttle<R>>>, usize) {
    let bytes = ENTRY_BYTES + origin.len() + throttle.lock().bytes();
    (throttle, bytes)
}

#[cfg(test)]
mod tests {
    use larkspur_throttle::{Feedback, Traits};
    use larkspur_types::Time;

    use super::*;

    /// Returns whether the request had a turn.
    fn ask(table: &ThrottleTable<()>, origin: u64, page: u64, feedback: Feedback) -> bool {
        let (origin, now) = (origin.to_le_bytes().into(), Time::ZERO + Duration::from_secs(1000));
        let (throttle, traits) = (table.get(&origin), Traits { page, path: page, ..Traits::default() });
        let turn = throttle.lock().try_send(now, traits);
        turn.inspect(|&turn| throttle.lock().settle(now, turn, feedback));
        table.reweigh(&origin);
        turn.is_some()
    }

    #[test]
    fn thousands_of_sound_origins_keep_to_the_share_and_leave_a_failing_one_held_back() {
        let table = ThrottleTable::new(1 << 20, Duration::from_secs(30));
        let refusal = Feedback::Failed { retry_after: Duration::ZERO };
        let held_back = (0..100_000).find(|&page| !ask(&table, 0, page, refusal)).unwrap();
        for origin in 1..3000 {
            assert!((0..200).all(|page| ask(&table, origin, page, Feedback::Served)));
        }
        // Each has 400 traits, of which the hash alone takes 8 bytes and the outcomes 24.
        assert!((10..(1 << 20) / (400 * 32)).contains(&table.throttles.len()));
        assert!(!ask(&table, 0, held_back, refusal));
    }
}
