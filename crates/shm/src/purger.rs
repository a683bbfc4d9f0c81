//! Applies purges and caches' requests to the shared gate. Any of the agent's threads may use it.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use larkspur_gate::Occupancy;
use larkspur_gate::raw::{KeyEditor, PinReason, in_batches};
use larkspur_tier::AppliedSet;
use larkspur_types::{Purge, Time};
use parking_lot::Mutex;

use crate::inbox::InboxRequest;
use crate::inherited::shortened;
use crate::region::Region;

/// Purges wait while so many requests are done.
const REQUESTS_AT_ONCE: usize = 256;

#[derive(Clone)]
pub struct Purger {
    region: Arc<Region>,
    /// The ring of recent purges takes one writer at a time. Nothing slow happens under this, since a thread of low
    /// priority may hold it.
    ring: Arc<Mutex<()>>,
    /// The inbox's head at the last upkeep. A worker that has not finished an earlier entry is dead or frozen.
    overdue: Arc<AtomicU64>,
}

impl Purger {
    pub(crate) fn new(region: Arc<Region>) -> Self {
        Self { region, ring: Arc::default(), overdue: Arc::default() }
    }

    /// As `larkspur_gate::Gate::apply_late`.
    pub fn apply(&self, purges: impl IntoIterator<Item = Purge>, drop_by: Time, heard_by: Time) {
        self.apply_frames([purges], drop_by, heard_by);
    }

    /// The same for the purges of several frames.
    pub fn apply_frames(
        &self,
        frames: impl IntoIterator<Item: IntoIterator<Item = Purge>>,
        drop_by: Time,
        heard_by: Time,
    ) {
        let lease_end = self.region.unchecked_lease_end();
        self.region.tables.note_any_lapse(lease_end, drop_by.max(heard_by));
        let [drop_by, heard_by] = [drop_by, heard_by].map(|date| self.region.epochs().purge_time(date));
        in_batches(frames, |batch| {
            // A flood could otherwise pass through a small ledger before the next upkeep.
            if self.region.inbox().has_any_before(self.region.inbox().head())
                && let Some(editor) = self.region.tables.try_edit()
            {
                self.do_requests(editor);
            }
            self.record(batch, drop_by, heard_by);
        });
    }

    fn record(&self, batch: &[Purge], drop_by: Time, heard_by: Time) {
        let writer = self.ring.lock();
        // The ring is written first. A reader that finds a purge in the ledger but not here takes it for an older one.
        self.region.recent().push(batch, drop_by, heard_by);
        drop(writer);
        self.region.tables.record(batch, drop_by, heard_by);
        if self.region.former_index().is_some() {
            let short = batch.iter().map(|purge| Purge::new(shortened(purge.fingerprint()), purge.is_soft()));
            in_batches([short], |batch| self.region.tables.record_if_indexed(batch, drop_by, heard_by));
        }
    }

    /// Does what the caches have asked for, and gets memory ready ahead of need. Call it several times a second.
    pub fn keep_up(&self) {
        let head = self.region.inbox().head();
        self.empty_inbox();
        self.overdue.store(head, Relaxed);
        self.region.tables.prepare();
    }

    pub(crate) fn empty_inbox(&self) {
        let inbox = self.region.inbox();
        let head = inbox.head();
        while inbox.has_any_before(head) && self.do_requests(self.region.tables.edit()) {}
    }

    /// Returns whether there may be more.
    fn do_requests(&self, editor: KeyEditor<'_>) -> bool {
        let (region, now, mut purges) = (&self.region, self.region.now(), Vec::new());
        let (reach, mut left) = (region.recent().reach(), REQUESTS_AT_ONCE);
        while left > 0
            && let Some(request) = region.inbox().take(self.overdue.load(Relaxed))
        {
            let key = match request {
                InboxRequest::Index(key) => key,
                InboxRequest::Purge(purge, issued_by) => {
                    purges.push((purge, issued_by));
                    purge.fingerprint()
                }
            };
            left -= 1;
            editor.admit(key, PinReason::Read(now), |rounded| {
                rounded.refined(reach, || {
                    // A search of the ring can take as long as many requests.
                    left = left.saturating_sub(REQUESTS_AT_ONCE / 4);
                    region.recent().since(key, reach)
                })
            });
        }
        drop(editor);
        for (purge, issued_by) in purges {
            self.record(&[purge], issued_by, issued_by);
            region.inbox().settle(purge.fingerprint());
        }
        left == 0
    }

    pub fn occupancy(&self) -> Occupancy {
        self.region.tables.occupancy()
    }

    pub fn applied_set(&self) -> &AppliedSet {
        self.region.applied_set()
    }
}
