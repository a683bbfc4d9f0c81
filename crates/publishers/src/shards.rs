//! A hash set that is cheap to copy, so that readers keep one version while the next is made.

use std::hash::{BuildHasher, Hash};
use std::sync::Arc;

use hashbrown::HashTable;
use rustc_hash::FxBuildHasher;

/// A write to a copy clones one shard: about 4,000 items out of a million.
const SHARDS: usize = 256;

pub(crate) trait Keyed: Clone {
    type Key: Hash + Eq + ?Sized;

    fn key(&self) -> &Self::Key;
}

#[derive(Clone)]
pub(crate) struct Shards<T> {
    shards: Box<[Arc<Shard<T>>; SHARDS]>,
    len: usize,
}

/// Keys lie behind pointers, so each slot keeps its hash. Growing then reads no key, and a search only the one that
/// it finds.
#[derive(Clone)]
struct Shard<T> {
    slots: HashTable<Slot>,
    items: Vec<T>,
}

#[derive(Clone, Copy)]
struct Slot {
    hash: u32,
    item: u32,
}

impl<T> Default for Shards<T> {
    fn default() -> Self {
        let empty = Arc::new(Shard { slots: HashTable::new(), items: Vec::new() });
        Self { shards: Box::new(std::array::from_fn(|_| Arc::clone(&empty))), len: 0 }
    }
}

/// A key's shard, and its hash within that.
#[inline]
fn locate(key: &(impl Hash + ?Sized)) -> (usize, u32) {
    let hash = FxBuildHasher.hash_one(key);
    ((hash >> 32) as usize % SHARDS, hash as u32)
}

/// A hash table uses both the lowest bits and the highest.
#[inline]
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl<T: Keyed> Shards<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn get(&self, key: &T::Key) -> Option<&T> {
        let (shard, hash) = locate(key);
        let Shard { slots, items } = &*self.shards[shard];
        let slot = slots.find(widen(hash), |it| it.hash == hash && items[it.item as usize].key() == key)?;
        Some(&items[slot.item as usize])
    }

    /// Returns the item that it replaces.
    pub fn replace(&mut self, item: T) -> Option<T> {
        let old = self.remove(item.key());
        self.insert(item);
        old
    }

    /// The key must not be present.
    pub fn insert(&mut self, item: T) {
        let (shard, hash) = locate(item.key());
        let Shard { slots, items } = Arc::make_mut(&mut self.shards[shard]);
        slots.insert_unique(widen(hash), Slot { hash, item: items.len() as u32 }, |it| widen(it.hash));
        items.push(item);
        self.len += 1;
    }

    pub fn remove(&mut self, key: &T::Key) -> Option<T> {
        let (shard, hash) = locate(key);
        let Shard { slots, items } = Arc::make_mut(&mut self.shards[shard]);
        let found =
            slots.find_entry(widen(hash), |it| it.hash == hash && items[it.item as usize].key() == key);
        let gap = found.ok()?.remove().0.item;
        let removed = items.swap_remove(gap as usize);
        if let Some(moved) = items.get(gap as usize) {
            let slot = slots.find_mut(widen(locate(moved.key()).1), |it| it.item as usize == items.len());
            slot.expect("every item has a slot").item = gap;
        }
        self.len -= 1;
        Some(removed)
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.shards.iter().flat_map(|shard| &shard.items)
    }

    /// In the order of their keys, so that equal sets are written alike.
    pub fn sorted(&self) -> Vec<&T>
    where
        T::Key: Ord,
    {
        let mut items = Vec::from_iter(self.iter());
        items.sort_unstable_by(|one, other| one.key().cmp(other.key()));
        items
    }

    /// Every item that `other` may lack or hold differently. Shards that the two share are skipped.
    pub fn unshared<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a T> {
        let pairs = self.shards.iter().zip(other.shards.iter());
        pairs.filter(|(own, other)| !Arc::ptr_eq(own, other)).flat_map(|(own, _)| &own.items)
    }
}
