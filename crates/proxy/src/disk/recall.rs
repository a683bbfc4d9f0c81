//! Brings copies back from the disk for reads that miss in memory.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use larkspur_publishers::HostRoute;
use tokio::runtime::Handle;
use tokio::sync::OwnedSemaphorePermit;

use super::inherited::reads_alike;
use super::record::DiskRecord;
use super::{DiskAnswer, DiskTransfer, Recalled};
use crate::Proxy;
use crate::cache::{CacheKey, Objects, Resource};
use crate::read::{ReaderRequest, routed_uri};
use crate::rules::partition::Partition;

impl Proxy {
    /// Brings what the disk has for a read into memory, and returns it, since it may be evicted again at once. Readers
    /// of one page share the work.
    pub(crate) async fn recall(self: &Arc<Self>, read: &ReaderRequest) -> Option<Arc<Resource>> {
        let disk = self.store.disk.as_ref()?;
        if let Some(resource) = self.store.peek(&read.key) {
            return Some(resource);
        }
        let name = read.disk_name();
        loop {
            let transfer = match disk.transfers.lock().entry(Arc::clone(&name)) {
                Entry::Occupied(entry) => entry.get().clone(),
                Entry::Vacant(entry) => {
                    let turn = Arc::clone(&disk.read_turns).try_acquire_owned().ok()?;
                    entry
                        .insert(DiskTransfer::Reading(self.begin_recall(read, Arc::clone(&name), turn)))
                        .clone()
                }
            };
            if let DiskTransfer::Reading(recalled) = transfer {
                return disk.in_time(recalled.wait()).await?.clone();
            }
            let queued = || match disk.transfers.lock().get(&name)? {
                DiskTransfer::Writing(record) => Some((record.live_objects(), true)),
                DiskTransfer::Reading(_) => None,
            };
            if let Some(resource) = self.store.install(&read.key, queued) {
                return Some(resource);
            }
        }
    }

    /// The disk is read in a task of its own, which goes on for other readers if this one hangs up.
    fn begin_recall(
        self: &Arc<Self>,
        read: &ReaderRequest,
        name: CacheKey,
        turn: OwnedSemaphorePermit,
    ) -> Arc<Recalled> {
        let (proxy, key, publisher) = (Arc::clone(self), Arc::clone(&read.key), read.publisher.everything());
        let (keys, url) = (read.publisher, read.url.clone());
        let shared = Arc::<Recalled>::default();
        let recalled = Arc::clone(&shared);
        tokio::spawn(async move {
            let Some(disk) = &proxy.store.disk else { return };
            let found = disk.read(&name, |own| own == &*name, &proxy.budget, publisher).await;
            let end = || {
                disk.end_transfer(
                    &name,
                    |it| matches!(it, DiskTransfer::Reading(it) if Arc::ptr_eq(it, &recalled)),
                )
            };
            let resource = proxy.store.install(&key, || {
                let DiskAnswer { record, is_near_its_end, .. } = found.as_ref().filter(|_| end())?;
                let mut objects = record.as_ref().map(DiskRecord::live_objects).unwrap_or_default();
                if record.as_ref().is_some_and(|record| !record.has_own_rules) {
                    objects.retain(|object| reads_alike(object, &keys, &url, proxy.default_ttl_s));
                }
                disk.counts.reads.inc_by((!objects.is_empty()).into());
                let is_saved =
                    objects.is_empty() || !is_near_its_end || disk.save(Arc::clone(&name), &objects);
                Some((objects, is_saved))
            });
            end();
            _ = recalled.set(resource);
            drop(turn);
        });
        shared
    }

    /// The disk's copies under a key, or those of the latest partition under a stem. It blocks.
    pub(crate) fn look_on_disk(&self, key: &[u8], site: HostRoute<'_>) -> Option<Objects> {
        let (disk, keys) = (self.store.disk.as_ref()?, self.fingerprinter.publisher(site.id));
        let name = super::name(key, &keys, &routed_uri(site, "/")?);
        let is_wanted = |own: &[u8]| own == &*name || Partition::stem(own) == Some(&name);
        let reading = disk.in_time(disk.read(&name, is_wanted, &self.budget, keys.everything()));
        let found =
            (!disk.is_stalled.load(Relaxed)).then(|| Handle::current().block_on(reading).flatten())??;
        Some(found.record?.objects)
    }

    /// Waits until no crash can bring back a copy that this read's reply has superseded.
    pub(crate) async fn outlast_crash(&self, read: &ReaderRequest) {
        if let Some(disk) = &self.store.disk {
            disk.journal.recorded(|| vec![disk.key_of(&read.disk_name()), read.page()]).await;
        }
    }
}
