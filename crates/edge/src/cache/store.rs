use std::sync::Arc;

use http::HeaderMap;
use larkspur_gate::Stamp;
use larkspur_purge::Time;
use parking_lot::Mutex;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};
use smallvec::SmallVec;

use super::Object;
use crate::rules::credentials;

/// Beyond this many, a URL's oldest variant goes.
const MAX_VARIANTS: usize = 32;

/// Each holds an equal share of the memory, which must exceed the largest object.
const SHARDS: usize = 8;

/// The store's own tables, for each URL.
const ENTRY_BYTES: usize = 256;

/// A request's exact spelling. Copies are never found by fingerprint, so a collision cannot swap pages.
pub type Key = Arc<[u8]>;

/// All that is held for one URL.
#[derive(Clone, Default)]
pub struct Resource {
    /// Newest first.
    objects: SmallVec<[Arc<Object>; 1]>,
    unshared: Option<Arc<Unshared>>,
    /// Fixed at each write, because the cache needs a weight that stays the same.
    bytes: usize,
}

/// For a time, or until a purge, replies are expected to be of no use to other readers.
pub struct Unshared {
    pub until: Time,
    pub stamp: Stamp,
    /// A reply to credentials tells nothing of what guests will get.
    pub had_credentials: bool,
}

impl Resource {
    pub fn select(&self, request: &HeaderMap) -> Option<&Arc<Object>> {
        self.objects.iter().find(|object| object.variant.matches(request))
    }

    pub fn newest(&self) -> Option<&Arc<Object>> {
        self.objects.first()
    }

    pub fn is_unshared(&self, request: &HeaderMap, now: Time) -> bool {
        self.unshared.as_ref().is_some_and(|mark| {
            now < mark.until
                && mark.stamp.may_store()
                && (!mark.had_credentials || credentials::are_in(request))
        })
    }
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<Key, Arc<Resource>> for ByBytes {
    fn weight(&self, key: &Key, resource: &Arc<Resource>) -> u64 {
        (ENTRY_BYTES + key.len() + resource.bytes) as u64
    }
}

/// Copies within a bound on memory. When it is full, those read least make room.
pub struct Store {
    cache: Cache<Key, Arc<Resource>, ByBytes>,
    /// Makes each read, change and write of a resource one step. Hits do not take it.
    writing: Mutex<()>,
    max_resource_bytes: usize,
}

impl Store {
    pub fn new(bytes: usize, max_resource_bytes: usize) -> Self {
        let options = OptionsBuilder::new()
            .weight_capacity(bytes as u64)
            .estimated_items_capacity((bytes / 8192).max(32 * SHARDS))
            .shards(SHARDS)
            .build()
            .expect("both capacities are given");
        let cache =
            Cache::with_options(options, ByBytes, DefaultHashBuilder::default(), DefaultLifecycle::default());
        Self { cache, writing: Mutex::new(()), max_resource_bytes }
    }

    pub fn get(&self, key: &[u8]) -> Option<Arc<Resource>> {
        self.cache.get(key)
    }

    /// Replaces the variants that `request` selects. Replies can arrive out of order, so it returns
    /// false and changes nothing if a later fetch has already answered.
    pub fn insert(&self, key: &Key, request: &HeaderMap, object: &Arc<Object>) -> bool {
        self.update(key, |resource| {
            let is_newest =
                resource.select(request).is_none_or(|held| held.stamp.began() <= object.stamp.began());
            if is_newest {
                resource.objects.retain(|held| !held.variant.matches(request));
                resource.objects.insert(0, Arc::clone(object));
                resource.unshared.take_if(|mark| !mark.had_credentials || !object.variant.is_for_guests());
            }
            is_newest
        })
    }

    /// Counts a body that has finished arriving.
    pub fn reweigh(&self, key: &Key) {
        self.update(key, |_| ());
    }

    pub fn remove(&self, key: &Key, object: &Arc<Object>) {
        self.update(key, |resource| resource.objects.retain(|held| !Arc::ptr_eq(held, object)));
    }

    pub fn mark_unshared(&self, key: &Key, mark: Unshared) {
        self.update(key, |resource| resource.unshared = Some(Arc::new(mark)));
    }

    pub fn urls(&self) -> usize {
        self.cache.len()
    }

    pub fn bytes(&self) -> u64 {
        self.cache.weight()
    }

    fn update<T>(&self, key: &Key, change: impl FnOnce(&mut Resource) -> T) -> T {
        let _writing = self.writing.lock();
        let mut resource = self.cache.peek(key).map(Arc::unwrap_or_clone).unwrap_or_default();
        let result = change(&mut resource);
        resource.objects.truncate(MAX_VARIANTS);
        resource.bytes = resource.unshared.as_ref().map_or(0, |mark| mark.stamp.bytes());
        resource.objects.retain(|object| {
            let with_object = resource.bytes + object.bytes();
            let keep = with_object <= self.max_resource_bytes && !object.stamp.is_dead();
            resource.bytes = if keep { with_object } else { resource.bytes };
            keep
        });
        if resource.objects.is_empty() && resource.unshared.is_none() {
            self.cache.remove(key);
        } else {
            self.cache.insert(Arc::clone(key), Arc::new(resource));
        }
        result
    }
}
