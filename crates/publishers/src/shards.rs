//! A hash set that is cheap to copy, so that readers keep one version while the next is made.

use std::hash::{BuildHasher, Hash};
use std::sync::Arc;

use hashbrown::HashTable;
use rustc_hash::FxBuildHasher;

/// A write to a copy clones one shard: about 500 items out of 120,000.
const SHARDS: usize = 256;

pub(crate) trait Keyed: Clone {
    type Key: Hash + Eq + ?Sized;

    fn key(&self) -> &Self::Key;
}

#[derive(Clone)]
pub(crate) struct Shards<T> {
    shards: Box<[Arc<HashTable<T>>; SHARDS]>,
    len: usize,
}

impl<T> Default for Shards<T> {
    fn default() -> Self {
        let empty = Arc::new(HashTable::new());
        Self { shards: Box::new(std::array::from_fn(|_| Arc::clone(&empty))), len: 0 }
    }
}

fn hash(key: &(impl Hash + ?Sized)) -> u64 {
    FxBuildHasher.hash_one(key)
}

/// From the middle bits, since a shard itself uses the lowest and the highest.
fn shard_of(hash: u64) -> usize {
    (hash >> 32) as usize % SHARDS
}

impl<T: Keyed> Shards<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn get(&self, key: &T::Key) -> Option<&T> {
        let hash = hash(key);
        self.shards[shard_of(hash)].find(hash, |item| item.key() == key)
    }

    /// Returns the item that it replaces.
    pub fn replace(&mut self, item: T) -> Option<T> {
        let old = self.remove(item.key());
        self.insert(item);
        old
    }

    /// The key must not be present.
    pub fn insert(&mut self, item: T) {
        let own = hash(item.key());
        Arc::make_mut(&mut self.shards[shard_of(own)]).insert_unique(own, item, |item| hash(item.key()));
        self.len += 1;
    }

    pub fn remove(&mut self, key: &T::Key) -> Option<T> {
        let hash = hash(key);
        let shard = Arc::make_mut(&mut self.shards[shard_of(hash)]);
        let (item, _) = shard.find_entry(hash, |item| item.key() == key).ok()?.remove();
        self.len -= 1;
        Some(item)
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.shards.iter().flat_map(|shard| shard.iter())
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
        pairs.filter(|(own, other)| !Arc::ptr_eq(own, other)).flat_map(|(own, _)| own.iter())
    }
}
