//! A read's part in the disk.

use std::sync::Arc;

use tokio::sync::OwnedSemaphorePermit;

use super::record::Record;
use super::{Recalled, Transfer};
use crate::Proxy;
use crate::cache::{Key, Resource};
use crate::read::Read;

impl Proxy {
    /// Brings what the disk has for a read into memory, and returns it, since it may be evicted again at once. Readers
    /// of one page share the work.
    pub(crate) async fn recall(self: &Arc<Self>, read: &Read) -> Option<Arc<Resource>> {
        let disk = self.store.disk.as_ref()?;
        if let Some(resource) = self.store.peek(&read.key) {
            return Some(resource);
        }
        let (name, mut recalled) = (read.disk_name(), None);
        let resource = self.store.install(&read.key, || {
            let mut transfers = disk.transfers.lock();
            match transfers.get(&name) {
                Some(Transfer::Writing(record)) => return Some((record.live_objects(), true)),
                Some(Transfer::Reading(shared)) => recalled = Some(Arc::clone(shared)),
                None => {
                    let turn = Arc::clone(&disk.read_turns).try_acquire_owned().ok()?;
                    let own = recalled.insert(Arc::<Recalled>::default());
                    transfers.insert(Arc::clone(&name), Transfer::Reading(Arc::clone(own)));
                    self.begin_recall(read, name, Arc::clone(own), turn);
                }
            }
            None
        });
        match recalled {
            Some(recalled) => disk.in_time(recalled.wait()).await?.clone(),
            None => resource,
        }
    }

    /// It has its own task, so it goes on for the others if this reader hangs up.
    fn begin_recall(
        self: &Arc<Self>,
        read: &Read,
        name: Key,
        recalled: Arc<Recalled>,
        turn: OwnedSemaphorePermit,
    ) {
        let (proxy, key, publisher) = (Arc::clone(self), Arc::clone(&read.key), read.publisher.everything());
        tokio::spawn(async move {
            let Some(disk) = &proxy.store.disk else { return };
            let keep = |body: &[u8]| {
                let mut partial = proxy.budget.admit(publisher, Some(body.len() as u64))?;
                partial.push(body).then(|| partial.finish())
            };
            let found = disk.read(&name, |own| own == &*name, keep).await;
            let end = || {
                disk.end_transfer(
                    &name,
                    |it| matches!(it, Transfer::Reading(it) if Arc::ptr_eq(it, &recalled)),
                )
            };
            let resource = proxy.store.install(&key, || {
                let (record, is_near_its_end) = found.as_ref().filter(|_| end())?;
                let objects = record.as_ref().map(Record::live_objects).unwrap_or_default();
                disk.counts.reads.inc_by((!objects.is_empty()).into());
                let is_saved =
                    objects.is_empty() || !is_near_its_end || disk.save(Arc::clone(&name), &objects);
                Some((objects, is_saved))
            });
            end();
            _ = recalled.set(resource);
            drop(turn);
        });
    }

    /// Waits until no crash can bring back a copy that this read's reply has superseded.
    pub(crate) async fn outlast_crash(&self, read: &Read) {
        if let Some(disk) = &self.store.disk {
            disk.journal.synced(|| vec![disk.key_of(&read.disk_name()), read.page()]).await;
        }
    }
}
