use std::sync::Arc;

use http::HeaderMap;
use larkspur_gate::Stamp;
use larkspur_types::Time;
use smallvec::SmallVec;

use super::Object;
use super::fifo::{Fifo, Key};
use crate::rules::partition::Partition;
use crate::rules::{credentials, freshness};

/// Beyond this many, a URL's oldest variant goes.
const MAX_VARIANTS: usize = 32;

/// The store's own tables, for each URL.
const ENTRY_BYTES: usize = 256;

/// All that is held for one URL.
#[derive(Clone, Default)]
pub struct Resource {
    /// Newest first.
    objects: SmallVec<[Arc<Object>; 1]>,
    /// Copies whose bodies are arriving, each with the one to put back if its body breaks off.
    displaced: Vec<(Arc<Object>, Arc<Object>)>,
    unshared: Option<Arc<Unshared>>,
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

    fn displaced_by(&self, object: &Arc<Object>) -> Option<&Arc<Object>> {
        self.displaced.iter().find(|(new, _)| Arc::ptr_eq(new, object)).map(|(_, old)| old)
    }

    /// Readers who have had a purged copy must not go back to one that it hid.
    fn drop_hidden(&mut self) {
        let mut purged: SmallVec<[Arc<Object>; 1]> = SmallVec::new();
        self.objects.retain(|object| {
            let is_hidden = purged.iter().any(|newer| newer.variant.overlaps(&object.variant));
            purged.extend((!object.stamp.may_store()).then(|| Arc::clone(object)));
            !is_hidden
        });
    }

    pub fn objects(&self) -> &[Arc<Object>] {
        &self.objects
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

/// Copies within a bound on memory. They are found by a request's exact spelling and never by fingerprint,
/// so a collision cannot swap pages.
pub struct Store {
    cache: Fifo<Resource>,
    max_resource_bytes: usize,
}

impl Store {
    pub fn new(bytes: usize, max_resource_bytes: usize) -> Self {
        Self { cache: Fifo::new(bytes, Partition::ends), max_resource_bytes }
    }

    pub fn set_capacity(&self, bytes: usize) {
        self.cache.set_capacity(bytes);
    }

    pub fn get(&self, key: &[u8]) -> Option<Arc<Resource>> {
        self.cache.get(key)
    }

    /// Has no effect on what is evicted.
    pub fn peek(&self, key: &[u8]) -> Option<Arc<Resource>> {
        self.cache.peek(key)
    }

    /// What is held under this key for children. It has no effect on eviction either.
    pub fn peek_partitions(&self, key: &[u8]) -> Vec<Arc<Resource>> {
        let keys = self.cache.listed_under(&[key, Partition::MARK.as_bytes()].concat(), MAX_VARIANTS);
        keys.iter().filter_map(|key| self.cache.peek(key)).collect()
    }

    /// Replaces the variants that `request` selects. It returns false and changes nothing if a later fetch
    /// has already answered, or if an origin's failure would take the place of a page.
    pub fn insert(&self, key: &Key, request: &HeaderMap, object: &Arc<Object>) -> bool {
        let mut is_stored = false;
        self.update(key, |resource| {
            let is_page = |held: &Arc<Object>| !freshness::is_failure(held.status) && !held.stamp.is_dead();
            is_stored = resource.select(request).is_none_or(|held| object.stamp.may_replace(&held.stamp))
                && !(freshness::is_failure(object.status) && resource.objects.iter().any(is_page));
            if is_stored {
                let old = resource.select(request).map(|held| resource.displaced_by(held).unwrap_or(held));
                resource.displaced.extend(old.cloned().map(|old| (Arc::clone(object), old)));
                resource.objects.retain(|held| !held.variant.matches(request));
                resource.objects.insert(0, Arc::clone(object));
                resource.unshared.take_if(|mark| !mark.had_credentials || !object.variant.is_for_guests());
            }
        });
        is_stored
    }

    /// Counts a body that has finished arriving, or drops the copies that it was for.
    pub fn reweigh(&self, key: &Key) {
        self.update(key, |_| ());
    }

    pub fn remove(&self, key: &Key, object: &Arc<Object>) {
        self.update(key, |resource| resource.objects.retain(|held| !Arc::ptr_eq(held, object)));
    }

    /// Removes a copy whose body broke off. The one before it returns, unless a purge has named the new one.
    pub fn restore_displaced(&self, key: &Key, object: &Arc<Object>) {
        self.update(key, |resource| {
            let old = resource.displaced_by(object).filter(|_| object.stamp.may_store()).cloned();
            if let Some(place) = resource.objects.iter().position(|held| Arc::ptr_eq(held, object)) {
                resource.objects.remove(place);
                resource.objects.insert_many(place, old);
            }
        });
    }

    pub fn mark_unshared(&self, key: &Key, mark: Unshared) {
        self.update(key, |resource| resource.unshared = Some(Arc::new(mark)));
    }

    pub fn urls(&self) -> usize {
        self.cache.len()
    }

    pub fn bytes(&self) -> usize {
        self.cache.bytes()
    }

    fn update(&self, key: &Key, change: impl FnOnce(&mut Resource)) {
        self.cache.update(key, |held| {
            let mut resource = held.cloned().unwrap_or_default();
            resource.drop_hidden();
            change(&mut resource);
            resource.objects.truncate(MAX_VARIANTS);
            let mut bytes = resource.unshared.as_ref().map_or(0, |mark| mark.stamp.bytes());
            resource.objects.retain(|object| {
                let with_object = bytes + object.bytes();
                let keep = with_object <= self.max_resource_bytes && !object.is_lost();
                bytes = if keep { with_object } else { bytes };
                keep
            });
            let Resource { objects, displaced, .. } = &mut resource;
            displaced.retain(|(new, old)| {
                let is_arriving =
                    new.content().is_none() && objects.iter().any(|held| Arc::ptr_eq(held, new));
                is_arriving && old.content().is_some() && !old.stamp.is_dead()
            });
            bytes += displaced.iter().map(|(_, old)| old.bytes()).sum::<usize>();
            let is_empty = resource.objects.is_empty() && resource.unshared.is_none();
            (!is_empty).then_some((resource, ENTRY_BYTES + key.len() + bytes))
        });
    }
}
