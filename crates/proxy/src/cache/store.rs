//! Keeps copies in memory, and writes them through to the disk.

use std::sync::Arc;
use std::time::Duration;

use super::fifo::{CacheKey, Fifo};
use super::{Object, Objects, Resource, Unshared};
use crate::disk::DiskCache;
use crate::read::ReaderRequest;
use crate::rules::freshness;
use crate::rules::partition::Partition;

/// Beyond this many, a URL's oldest variant goes.
const MAX_VARIANTS: usize = 32;

/// The store's own tables, for each URL.
const ENTRY_BYTES: usize = 256;

/// A renewed copy is written to disk again only if it stays fresh for this long, and at most this often.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(10);

impl Resource {
    /// Keeps the disk in step with a change from `before`, which is `None` if what the disk has is not known.
    fn write_through(&mut self, before: Option<&Self>, disk: &DiskCache, read: &ReaderRequest) {
        let (now, earlier) = (disk.clock.now(), before.map_or(&[][..], Self::objects));
        let added = || self.objects.iter().filter(|new| !earlier.iter().any(|old| Arc::ptr_eq(old, new)));
        let life_left = |object: &Object| object.freshness.seconds_of_use(object.elapsed(now));
        // Whether `new` only renews `old`. If `old` came back from the disk, it would then reach no other readers.
        let renews = |new: &Object, old: &Object| {
            Arc::ptr_eq(&new.body, &old.body)
                && new.variant == old.variant
                && new.stamp.keys().len() == old.stamp.keys().len()
                && life_left(new) >= life_left(old)
        };
        let is_superseded = |old: &Object| {
            !self.objects.iter().any(|new| renews(new, old))
                || added().any(|new| !renews(new, old) && new.variant.overlaps(&old.variant))
        };
        let is_of_use = |old: &Object| old.content().is_some() && life_left(old) > 0 && !old.stamp.is_dead();
        if before.is_none() || earlier.iter().any(|old| is_superseded(old) && is_of_use(old)) {
            disk.revoke(&read.disk_name());
            self.is_saved = false;
        }
        let adds_little = |new: &Object, old: &Object| {
            let is_recent = old.elapsed(now) < RENEWAL_INTERVAL && old.stamp.may_store();
            renews(new, old) && (is_recent || !new.freshness.is_fresh(RENEWAL_INTERVAL))
        };
        self.is_saved &= added().all(|new| earlier.iter().any(|old| adds_little(new, old)));
        if !self.is_saved && !self.objects.is_empty() && !self.is_arriving() {
            self.is_saved = disk.save(read.disk_name(), &self.objects);
        }
    }
}

/// Copies within a bound on memory. They are found by a request's exact spelling and never by fingerprint,
/// so a collision cannot swap pages.
///
/// With a disk, the invariant is that a key's entry has every copy that a live record of that key could serve. So a key
/// that has an entry, even an empty one, needs no look at the disk, and a change to one that has none revokes its records.
pub struct MemoryCache {
    pub disk: Option<Arc<DiskCache>>,
    cache: Fifo<Resource>,
    max_resource_bytes: usize,
}

impl MemoryCache {
    pub fn new(bytes: usize, max_resource_bytes: usize, disk: Option<Arc<DiskCache>>) -> Self {
        let cache = Fifo::new(bytes, |key| Partition::stem(key).is_some(), Resource::is_arriving);
        Self { disk, cache, max_resource_bytes }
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

    /// What is held for children under a [`Partition::stem`]. It has no effect on eviction either.
    pub fn peek_partitions(&self, stem: &[u8]) -> Vec<Arc<Resource>> {
        let keys = self.cache.listed_under(stem, MAX_VARIANTS);
        keys.iter().filter_map(|key| self.cache.peek(key)).collect()
    }

    /// Replaces the variants that the read selects. It returns false and changes nothing if a later fetch
    /// has already answered, or if an origin's failure would take the place of a page.
    pub fn insert(&self, read: &ReaderRequest, object: &Arc<Object>) -> bool {
        let (request, mut is_stored) = (&read.headers, false);
        self.update(read, |resource| {
            let is_page = |held: &Arc<Object>| !freshness::is_failure(held.status) && !held.stamp.is_dead();
            is_stored = resource.select(request).is_none_or(|held| object.stamp.may_replace(&held.stamp))
                && !(freshness::is_failure(object.status) && resource.objects.iter().any(is_page));
            if is_stored {
                // The copy before a purged one may lack the key that was purged.
                let old = resource.select(request).map(|held| {
                    resource.displaced_by(held).filter(|_| held.stamp.may_store()).unwrap_or(held)
                });
                resource.displaced.extend(old.cloned().map(|old| (Arc::clone(object), old)));
                resource.replace(request, object);
                resource.is_missing = false;
                resource.unshared.take_if(|mark| !mark.had_credentials || !object.variant.is_for_guests());
            }
        });
        is_stored
    }

    /// Counts a body that has finished arriving, or drops the copies that it was for.
    pub fn reweigh(&self, read: &ReaderRequest) {
        self.update(read, |_| ());
    }

    pub fn remove(&self, read: &ReaderRequest, object: &Arc<Object>) {
        self.update(read, |resource| resource.objects.retain(|held| !Arc::ptr_eq(held, object)));
    }

    /// Removes a copy whose body broke off. The one before it returns, unless a purge has named the new one.
    pub fn restore_displaced(&self, read: &ReaderRequest, object: &Arc<Object>) {
        self.update(read, |resource| {
            let old = resource.displaced_by(object).filter(|_| object.stamp.may_store()).cloned();
            if let Some(place) = resource.objects.iter().position(|held| Arc::ptr_eq(held, object)) {
                resource.objects.remove(place);
                resource.objects.insert_many(place, old);
            }
        });
    }

    pub fn mark_unshared(&self, read: &ReaderRequest, mark: Unshared) {
        self.update(read, |resource| resource.unshared = Some(Arc::new(mark)));
    }

    /// Returns whether the next request is to [regain the page](Resource::lacks_page).
    pub fn mark_missing(&self, read: &ReaderRequest) -> bool {
        let mut lacks_page = false;
        self.update(read, |resource| {
            resource.is_missing = true;
            lacks_page = resource.lacks_page();
        });
        lacks_page
    }

    /// Returns the key's entry. If it has none, `from_disk` may give its copies, and whether they are saved.
    pub fn install(
        &self,
        key: &CacheKey,
        from_disk: impl FnOnce() -> Option<(Objects, bool)>,
    ) -> Option<Arc<Resource>> {
        self.cache.get_or_insert(key, || {
            let (objects, is_saved) = from_disk()?;
            let bytes = ENTRY_BYTES + key.len() + objects.iter().map(|object| object.bytes()).sum::<usize>();
            Some((Resource { objects, is_saved, ..Resource::default() }.into(), bytes))
        })
    }

    pub fn urls(&self) -> usize {
        self.cache.len()
    }

    pub fn bytes(&self) -> usize {
        self.cache.bytes()
    }

    fn update(&self, read: &ReaderRequest, change: impl FnOnce(&mut Resource)) {
        self.cache.update(&read.key, |held| {
            let held = held.map(Arc::as_ref);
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
            match &self.disk {
                Some(disk) => resource.write_through(held, disk, read),
                None if resource.objects.is_empty()
                    && resource.unshared.is_none()
                    && !resource.is_missing =>
                {
                    return None;
                }
                None => {}
            }
            Some((resource.into(), ENTRY_BYTES + read.key.len() + bytes))
        });
    }
}
