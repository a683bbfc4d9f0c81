//! A hash set that is cheap to copy, so that readers keep one version while the next is made.

use std::hash::{BuildHasher, Hash};
use std::sync::Arc;

use hashbrown::HashTable;
use rustc_hash::FxBuildHasher;

use crate::grid::{SHARDS, ShardGrid};

pub(crate) trait Keyed: Clone {
    type Key: Hash + Eq + ?Sized;

    fn key(&self) -> &Self::Key;

    /// Whether it is surely a clone of `other`. It follows no pointer.
    fn is_clone_of(&self, _other: &Self) -> bool {
        false
    }
}

#[derive(Clone)]
pub(crate) struct Shards<T> {
    shards: ShardGrid<Shard<T>>,
    len: usize,
}

/// Keys lie behind pointers, so each slot keeps its hash. Growing then reads no key, and a search only the one that
/// it finds.
#[derive(Clone)]
struct Shard<T> {
    slots: HashTable<ShardSlot>,
    items: Vec<T>,
}

#[derive(Clone, Copy)]
struct ShardSlot {
    hash: u32,
    item: u32,
}

impl<T> Default for Shards<T> {
    fn default() -> Self {
        Self { shards: ShardGrid::default(), len: 0 }
    }
}

impl<T> Default for Shard<T> {
    fn default() -> Self {
        Self { slots: HashTable::new(), items: Vec::new() }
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
        let (shard, hash) = (self.len > 0).then(|| locate(key))?;
        let Shard { slots, items } = self.shards.get(shard);
        let slot = slots.find(widen(hash), |it| it.hash == hash && items[it.item as usize].key() == key)?;
        Some(&items[slot.item as usize])
    }

    /// The keys that hash as this one does, and perhaps a few more.
    pub fn near<'a>(&'a self, key: &T::Key) -> impl Iterator<Item = &'a T::Key> + use<'a, T> {
        let (shard, hash) = locate(key);
        let Shard { slots, items } = self.shards.get(shard);
        slots.iter_hash(widen(hash)).map(|slot| items[slot.item as usize].key())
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
        let Shard { slots, items } = Arc::make_mut(self.shards.get_mut(shard));
        slots.insert_unique(widen(hash), ShardSlot { hash, item: items.len() as u32 }, |it| widen(it.hash));
        items.push(item);
        self.len += 1;
    }

    pub fn remove(&mut self, key: &T::Key) -> Option<T> {
        self.get(key)?;
        let (shard, hash) = locate(key);
        let Shard { slots, items } = Arc::make_mut(self.shards.get_mut(shard));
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
        self.shards.iter().take_while(|_| self.len > 0).flat_map(|shard| &shard.items)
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

    /// Every item that `other` may lack or hold differently. What the two share is skipped.
    pub fn unshared<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a T> {
        self.shards.unshared(&other.shards).flat_map(|(own, other)| {
            let is_shared =
                |(place, item): &(usize, &T)| other.items.get(*place).is_some_and(|it| it.is_clone_of(item));
            own.items.iter().enumerate().filter(move |it| !is_shared(it)).map(|(_, item)| item)
        })
    }
}
