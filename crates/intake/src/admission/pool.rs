//! A bounded resource that no publisher can take all of.

use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// A publisher may hold no more than it leaves free. One alone gets half, each of two a third, and so on,
/// so there is always room for a newcomer.
pub struct Pool(Mutex<Holdings>);

struct Holdings {
    free: usize,
    by_publisher: FxHashMap<Arc<str>, usize>,
}

/// Gives its amount back when dropped.
pub struct Lease<'a> {
    pool: &'a Pool,
    publisher: &'a str,
    amount: usize,
}

impl Pool {
    pub fn new(size: usize) -> Self {
        Self(Mutex::new(Holdings { free: size, by_publisher: FxHashMap::default() }))
    }

    pub fn lease<'a>(&'a self, publisher: &'a str, amount: usize) -> Option<Lease<'a>> {
        let holdings = &mut *self.0.lock();
        let left = holdings.free.checked_sub(amount)?;
        match holdings.by_publisher.get_mut(publisher) {
            Some(held) if *held + amount > left => return None,
            Some(held) => *held += amount,
            None => _ = holdings.by_publisher.insert(publisher.into(), amount),
        }
        holdings.free = left;
        Some(Lease { pool: self, publisher, amount })
    }
}

impl Drop for Lease<'_> {
    fn drop(&mut self) {
        let holdings = &mut *self.pool.0.lock();
        holdings.free += self.amount;
        match holdings.by_publisher.get_mut(self.publisher) {
            Some(held) if *held > self.amount => *held -= self.amount,
            _ => _ = holdings.by_publisher.remove(self.publisher),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_greedy_publisher_leaves_room_for_the_next() {
        let pool = Pool::new(64);
        let grab = |publisher| std::iter::from_fn(|| pool.lease(publisher, 1)).collect::<Vec<_>>();
        let leases = [grab("a"), grab("b"), grab("c")];
        assert_eq!(leases.each_ref().map(Vec::len), [32, 16, 8]);
        assert!(pool.lease("d", 9).is_none());
        drop(leases);
        assert!(pool.0.lock().by_publisher.is_empty());
        assert_eq!(grab("c").len(), 32);
    }
}
