//! A map within a bound on memory, which evicts by S3-FIFO (Yang and others, SOSP 2023).
//!
//! A new entry waits in a short queue, and joins the main one only if it is read there or comes back soon
//! after. So a scan passes through the short queue, and leaves the main one alone.

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

use ahash::RandomState;
use dashmap::DashMap;
use parking_lot::{Mutex, MutexGuard};

/// How many turns of the main queue an entry can earn by being read.
const MAX_READS: u8 = 3;

/// How often one eviction may pass over a busy entry.
const MAX_PASSES: usize = 64;

pub type CacheKey = Arc<[u8]>;

pub struct Fifo<V> {
    entries: DashMap<CacheKey, FifoEntry<V>, RandomState>,
    /// Writers hold it throughout. Readers never take it.
    order: Mutex<EvictionOrder>,
    /// Picks the keys that [`Self::listed_under`] can find. Keeping every key in order would slow every fill.
    is_listed: fn(&[u8]) -> bool,
    /// Which values are passed over while others can be evicted.
    is_busy: fn(&V) -> bool,
}

struct FifoEntry<V> {
    value: Arc<V>,
    reads: AtomicU8,
    place: QueuePosition,
}

#[derive(Clone, Copy)]
struct QueuePosition {
    queue: usize,
    number: u64,
}

const NEW: usize = 0;
const MAIN: usize = 1;

#[derive(Default)]
struct EvictionOrder {
    capacity: usize,
    queues: [FifoQueue; 2],
    last_number: u64,
    /// Whether an entry has joined the main queue since an unread one last left the short queue. Only then does the
    /// main queue make room for the short one. Otherwise a scan would take that room after each cut in capacity.
    is_main_growing: bool,
    /// The hashes of keys that left the short queue unread, oldest first.
    ghost_order: VecDeque<u64>,
    ghosts: HashSet<u64, RandomState>,
    listed: BTreeSet<CacheKey>,
}

#[derive(Default)]
struct FifoQueue {
    /// Each key with its entry's bytes, oldest first.
    keys: BTreeMap<u64, (CacheKey, usize)>,
    bytes: usize,
}

impl EvictionOrder {
    fn bytes(&self) -> usize {
        self.queues[NEW].bytes + self.queues[MAIN].bytes
    }

    fn push(&mut self, queue: usize, key: CacheKey, bytes: usize) -> QueuePosition {
        self.last_number += 1;
        self.queues[queue].keys.insert(self.last_number, (key, bytes));
        self.queues[queue].bytes += bytes;
        QueuePosition { queue, number: self.last_number }
    }

    fn take(&mut self, QueuePosition { queue, number }: QueuePosition) -> (CacheKey, usize) {
        let (key, bytes) = self.queues[queue].keys.remove(&number).expect("each entry has its place");
        self.queues[queue].bytes -= bytes;
        (key, bytes)
    }

    fn next_to_leave(&self) -> Option<QueuePosition> {
        let share = if self.is_main_growing { self.capacity / 10 } else { 0 };
        let queue =
            if self.queues[NEW].bytes > share || self.queues[MAIN].keys.is_empty() { NEW } else { MAIN };
        self.queues[queue].keys.first_key_value().map(|(&number, _)| QueuePosition { queue, number })
    }

    fn remember(&mut self, hash: u64) {
        self.is_main_growing = false;
        self.ghosts.insert(hash);
        self.ghost_order.push_back(hash);
        let most = self.queues[NEW].keys.len() + self.queues[MAIN].keys.len() + 1;
        for old in self.ghost_order.drain(..self.ghost_order.len().saturating_sub(most)) {
            self.ghosts.remove(&old);
        }
    }
}

impl<V> Fifo<V> {
    pub fn new(capacity: usize, is_listed: fn(&[u8]) -> bool, is_busy: fn(&V) -> bool) -> Self {
        Self {
            entries: DashMap::default(),
            order: Mutex::new(EvictionOrder { capacity, ..EvictionOrder::default() }),
            is_listed,
            is_busy,
        }
    }

    pub fn listed_under(&self, prefix: &[u8], most: usize) -> Vec<CacheKey> {
        let order = self.order.lock();
        let later = order.listed.range::<[u8], _>((Bound::Included(prefix), Bound::Unbounded));
        later.take_while(|key| key.starts_with(prefix)).take(most).cloned().collect()
    }

    /// Counts as a read.
    pub fn get(&self, key: &[u8]) -> Option<Arc<V>> {
        let entry = self.entries.get(key)?;
        // A hot entry is not written to, so threads do not fight over it.
        if let reads @ ..MAX_READS = entry.reads.load(Relaxed) {
            entry.reads.store(reads + 1, Relaxed);
        }
        Some(Arc::clone(&entry.value))
    }

    /// Does not count as a read.
    pub fn peek(&self, key: &[u8]) -> Option<Arc<V>> {
        self.entries.get(key).map(|entry| Arc::clone(&entry.value))
    }

    /// Replaces a value in one step. `change` gives the new value and its size, or `None` to remove it. This is not a
    /// read.
    pub fn update(&self, key: &CacheKey, change: impl FnOnce(Option<&Arc<V>>) -> Option<(Arc<V>, usize)>) {
        self.replace(self.order.lock(), key, change);
    }

    /// Returns the key's value, and inserts what `make` gives if there is none. This is not a read.
    pub fn get_or_insert(
        &self,
        key: &CacheKey,
        make: impl FnOnce() -> Option<(Arc<V>, usize)>,
    ) -> Option<Arc<V>> {
        let order = self.order.lock();
        self.peek(key).or_else(|| {
            let (value, bytes) = make()?;
            self.replace(order, key, |_| Some((Arc::clone(&value), bytes)));
            Some(value)
        })
    }

    fn replace(
        &self,
        mut order: MutexGuard<'_, EvictionOrder>,
        key: &CacheKey,
        change: impl FnOnce(Option<&Arc<V>>) -> Option<(Arc<V>, usize)>,
    ) {
        let is_listed = (self.is_listed)(key);
        let old =
            self.entries.get(key).map(|old| (Arc::clone(&old.value), old.reads.load(Relaxed), old.place));
        let key = &old.as_ref().map_or_else(|| Arc::clone(key), |&(.., place)| order.take(place).0);
        let Some((value, bytes)) = change(old.as_ref().map(|(value, ..)| value)) else {
            self.entries.remove(key);
            if is_listed {
                order.listed.remove(key);
            }
            return;
        };
        if is_listed {
            order.listed.insert(Arc::clone(key));
        }
        let (reads, queue) = match old {
            Some((_, reads, place)) => (reads, place.queue),
            None if order.ghosts.remove(&self.entries.hasher().hash_one(key)) => {
                order.is_main_growing = true;
                (0, MAIN)
            }
            None => (0, NEW),
        };
        let place = order.push(queue, Arc::clone(key), bytes);
        self.entries.insert(Arc::clone(key), FifoEntry { value, reads: reads.into(), place });
        self.evict(order);
    }

    pub fn set_capacity(&self, capacity: usize) {
        let mut order = self.order.lock();
        order.capacity = capacity;
        self.evict(order);
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn bytes(&self) -> usize {
        self.order.lock().bytes()
    }

    fn evict(&self, mut order: MutexGuard<'_, EvictionOrder>) {
        let (mut evicted, mut passes) = (Vec::new(), 0..MAX_PASSES);
        while order.bytes() > order.capacity
            && let Some(place) = order.next_to_leave()
        {
            let (key, bytes) = order.take(place);
            let mut entry = self.entries.get_mut(&key).expect("each place has its entry");
            if let reads @ 1.. = *entry.reads.get_mut() {
                *entry.reads.get_mut() = reads - 1;
                order.is_main_growing |= place.queue == NEW;
                entry.place = order.push(MAIN, key, bytes);
                continue;
            }
            if (self.is_busy)(&entry.value) && passes.next().is_some() {
                entry.place = order.push(place.queue, key, bytes);
                continue;
            }
            drop(entry);
            if place.queue == NEW {
                order.remember(self.entries.hasher().hash_one(&key));
            }
            if (self.is_listed)(&key) {
                order.listed.remove(&key);
            }
            evicted.push(self.entries.remove(&key));
        }
        // Freeing them takes longer than choosing them, and needs no lock.
        drop(order);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(number: u32) -> CacheKey {
        number.to_le_bytes().into()
    }

    /// Returns whether it was a hit.
    fn read(cache: &Fifo<()>, number: u32, bytes: usize) -> bool {
        let is_hit = cache.get(&key(number)).is_some();
        if !is_hit {
            cache.update(&key(number), |_| Some((Arc::new(()), bytes)));
        }
        is_hit
    }

    #[test]
    fn a_new_hot_set_displaces_an_old_one() {
        let cache = Fifo::new(1000, |_| true, |()| false);
        for set in [0..80, 100..180] {
            let hits: Vec<_> =
                (0..8).map(|_| set.clone().filter(|&page| read(&cache, page, 10)).count()).collect();
            assert_eq!((hits[0], hits[7]), (0, 80));
        }
    }

    #[test]
    fn a_cut_in_capacity_takes_the_pages_that_were_read_once_first() {
        let cache = Fifo::new(1000, |_| true, |()| false);
        (0..160).for_each(|page| _ = read(&cache, page / 2, 10));
        (100..200).for_each(|page| _ = read(&cache, page, 10));
        let has_hot_pages = || (0..80).all(|page| cache.peek(&key(page)).is_some());
        assert!(has_hot_pages());
        cache.set_capacity(820);
        (200..300).for_each(|page| _ = read(&cache, page, 10));
        assert!(has_hot_pages(), "a page that was read twice went first");

        // The next page that comes back gives new ones their room again.
        read(&cache, 290, 10);
        (300..308).for_each(|page| _ = read(&cache, page, 10));
        assert!((300..308).all(|page| read(&cache, page, 10)));
    }

    #[test]
    fn the_count_follows_every_change_and_an_entry_over_the_capacity_evicts_no_hot_one() {
        let cache = Fifo::new(1000, |_| true, |()| false);
        (0..40).for_each(|page| _ = read(&cache, page / 2, 10));
        cache.update(&key(0), |_| Some((Arc::new(()), 110)));
        cache.update(&key(1), |_| None);
        assert_eq!((cache.len(), cache.bytes()), (19, 290));
        read(&cache, 99, 2000);
        assert_eq!((cache.len(), cache.bytes()), (19, 290));
        cache.set_capacity(0);
        assert_eq!((cache.len(), cache.bytes(), cache.listed_under(b"", 1)), (0, 0, vec![]));
    }
}
