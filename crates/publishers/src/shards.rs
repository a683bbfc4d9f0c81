//! A hash set that is cheap to copy, so that readers keep one version while the next is made.

use std::hash::{BuildHasher, Hash};
use std::sync::Arc;

use hashbrown::HashTable;
use rustc_hash::FxBuildHasher;

/// So many groups, each of so many shards. A write to a copy clones one group and one shard: about 190 pointers, if there
/// are a million items.
const WIDTH: usize = 128;

type Fan<T> = [Arc<T>; WIDTH];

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
    groups: Arc<Fan<Fan<Shard<T>>>>,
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
        Self { groups: fan(fan(Arc::new(Shard { slots: HashTable::new(), items: Vec::new() }))), len: 0 }
    }
}

fn fan<T>(each: Arc<T>) -> Arc<Fan<T>> {
    Arc::new(std::array::from_fn(|_| Arc::clone(&each)))
}

fn differing<'a, T>((own, other): (&'a Fan<T>, &'a Fan<T>)) -> impl Iterator<Item = (&'a T, &'a T)> {
    own.iter()
        .zip(other)
        .filter(|(own, other)| !Arc::ptr_eq(own, other))
        .map(|(own, other)| (&**own, &**other))
}

/// A key's shard, and its hash within that.
#[inline]
fn locate(key: &(impl Hash + ?Sized)) -> (usize, u32) {
    let hash = FxBuildHasher.hash_one(key);
    ((hash >> 32) as usize % (WIDTH * WIDTH), hash as u32)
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
        let Shard { slots, items } = self.shard(shard);
        let slot = slots.find(widen(hash), |it| it.hash == hash && items[it.item as usize].key() == key)?;
        Some(&items[slot.item as usize])
    }

    #[inline]
    fn shard(&self, number: usize) -> &Shard<T> {
        &self.groups[number / WIDTH][number % WIDTH]
    }

    fn shard_mut(&mut self, number: usize) -> &mut Shard<T> {
        Arc::make_mut(
            &mut Arc::make_mut(&mut Arc::make_mut(&mut self.groups)[number / WIDTH])[number % WIDTH],
        )
    }

    /// The keys that hash as this one does, and perhaps a few more.
    pub fn near<'a>(&'a self, key: &T::Key) -> impl Iterator<Item = &'a T::Key> + use<'a, T> {
        let (shard, hash) = locate(key);
        let Shard { slots, items } = self.shard(shard);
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
        let Shard { slots, items } = self.shard_mut(shard);
        slots.insert_unique(widen(hash), ShardSlot { hash, item: items.len() as u32 }, |it| widen(it.hash));
        items.push(item);
        self.len += 1;
    }

    pub fn remove(&mut self, key: &T::Key) -> Option<T> {
        self.get(key)?;
        let (shard, hash) = locate(key);
        let Shard { slots, items } = self.shard_mut(shard);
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
        let groups = self.groups.iter().filter(|_| self.len > 0);
        groups.flat_map(|group| group.iter()).flat_map(|shard| &shard.items)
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
        differing((&self.groups, &other.groups)).flat_map(differing).flat_map(|(own, other)| {
            let is_shared =
                |(place, item): &(usize, &T)| other.items.get(*place).is_some_and(|it| it.is_clone_of(item));
            own.items.iter().enumerate().filter(move |it| !is_shared(it)).map(|(_, item)| item)
        })
    }
}
