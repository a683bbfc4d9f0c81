//! A bounded resource that no one owner can take all of.

use std::hash::Hash;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// An owner may hold no more than it leaves free. One alone gets half, the next a quarter, and so on, so
/// there is always room for a newcomer. Clones share the resource.
#[derive(Clone)]
pub struct FairPool<K>(Arc<Mutex<PoolUsage<K>>>);

struct PoolUsage<K> {
    size: usize,
    /// How many times what it leaves free an owner may hold.
    ratio: usize,
    used: usize,
    by_owner: FxHashMap<K, usize>,
}

/// Gives its amount back when dropped.
pub struct PoolShare<K: Clone + Eq + Hash> {
    pool: FairPool<K>,
    owner: K,
    amount: usize,
}

impl<K: Clone + Eq + Hash> FairPool<K> {
    pub fn new(size: usize) -> Self {
        Self::with_ratio(size, 1)
    }

    /// One in which an owner may hold `ratio` times what it leaves free.
    pub fn with_ratio(size: usize, ratio: usize) -> Self {
        Self(Arc::new(Mutex::new(PoolUsage { size, ratio, used: 0, by_owner: FxHashMap::default() })))
    }

    /// Leases already given stay valid.
    pub fn resize(&self, size: usize) {
        self.0.lock().size = size;
    }

    pub fn held_by(&self, owner: &K) -> usize {
        self.0.lock().held(owner)
    }

    /// A lease of nothing, which can grow.
    pub fn open(&self, owner: K) -> PoolShare<K> {
        PoolShare { pool: self.clone(), owner, amount: 0 }
    }

    pub fn lease(&self, owner: K, amount: usize) -> Option<PoolShare<K>> {
        let mut lease = self.open(owner);
        lease.grow(amount).then_some(lease)
    }
}

impl<K: Clone + Eq + Hash> PoolUsage<K> {
    fn held(&self, owner: &K) -> usize {
        self.by_owner.get(owner).copied().unwrap_or(0)
    }

    fn is_within_share(&self, owner: &K, more: usize) -> bool {
        (self.held(owner) + more).div_ceil(self.ratio) + self.used + more <= self.size
    }

    fn add(&mut self, owner: &K, more: usize) {
        if more > 0 {
            self.used += more;
            *self.by_owner.entry(owner.clone()).or_default() += more;
        }
    }
}

impl<K: Clone + Eq + Hash> PoolShare<K> {
    pub fn amount(&self) -> usize {
        self.amount
    }

    /// Whether the owner could take this much more, and stay within its share.
    pub fn has_room(&self, more: usize) -> bool {
        self.pool.0.lock().is_within_share(&self.owner, more)
    }

    /// An owner that holds nothing may take whatever is free.
    pub fn grow(&mut self, more: usize) -> bool {
        let mut holdings = self.pool.0.lock();
        let is_newcomer = holdings.held(&self.owner) == 0 && holdings.used + more <= holdings.size;
        let is_granted = is_newcomer || holdings.is_within_share(&self.owner, more);
        if is_granted {
            holdings.add(&self.owner, more);
            self.amount += more;
        }
        is_granted
    }

    /// Counts what is already in use, and so cannot be refused.
    pub fn overdraw(&mut self, more: usize) {
        self.pool.0.lock().add(&self.owner, more);
        self.amount += more;
    }
}

impl<K: Clone + Eq + Hash> Drop for PoolShare<K> {
    fn drop(&mut self) {
        if self.amount > 0 {
            let holdings = &mut *self.pool.0.lock();
            holdings.used -= self.amount;
            match holdings.by_owner.get_mut(&self.owner) {
                Some(held) if *held > self.amount => *held -= self.amount,
                _ => _ = holdings.by_owner.remove(&self.owner),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_greedy_owner_leaves_room_for_the_next() {
        let pool = FairPool::new(64);
        let grab = |owner| std::iter::from_fn(|| pool.lease(owner, 1)).collect::<Vec<_>>();
        let leases = [grab("a"), grab("b"), grab("c")];
        assert_eq!(leases.each_ref().map(Vec::len), [32, 16, 8]);
        assert!(pool.lease("d", 9).is_none() && pool.lease("d", 8).is_some());
        drop(leases);
        assert!(pool.0.lock().by_owner.is_empty());
        assert_eq!(grab("c").len(), 32);
    }

    #[test]
    fn nothing_is_leased_while_the_pool_is_overdrawn_or_shrunk_below_its_use() {
        let pool = FairPool::new(64);
        let mut lease = pool.open("a");
        lease.overdraw(100);
        assert!(pool.lease("b", 1).is_none());
        pool.resize(101);
        assert!(pool.lease("b", 1).is_some());
        pool.resize(8);
        assert!(pool.lease("b", 1).is_none());
        drop(lease);
        assert!(pool.lease("b", 8).is_some());
    }
}
