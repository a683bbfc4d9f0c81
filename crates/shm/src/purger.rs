//! The part of the agent's side that any of its threads may use.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use larkspur_tier::Holdings;
use larkspur_types::{Purge, Time};
use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::region::Region;

/// Purges whose slots are read together. They stay well within a first-level cache.
const BATCH: usize = 16;

#[derive(Clone)]
pub struct Purger {
    region: Arc<Region>,
    /// The ring of recent purges takes one writer at a time. Nothing slow happens under this, since a thread of low
    /// priority may hold it.
    ring: Arc<Mutex<()>>,
}

impl Purger {
    pub(crate) fn new(region: Arc<Region>) -> Self {
        Self { region, ring: Arc::default() }
    }

    /// As `larkspur_gate::Gate::apply_late`.
    pub fn apply(&self, purges: impl IntoIterator<Item = Purge>, drop_by: Time, heard_by: Time) {
        let is_late = drop_by < heard_by;
        let [drop_by, heard_by] = [drop_by, heard_by].map(|date| self.region.lineage().purge_time(date));
        if is_late {
            self.region.header().late_until.0.fetch_max(heard_by.as_nanos(), SeqCst);
        }
        let mut checks_all = false;
        self.record(
            purges.into_iter().inspect(|&purge| checks_all |= purge == Purge::CHECK_ALL),
            drop_by,
            heard_by,
        );
        if checks_all {
            // Every copy that a publisher can purge carries the tenure key of its host.
            let tenures = self.region.hosts().iter().filter_map(|entry| entry.tenant());
            let date = drop_by.max(heard_by);
            self.record(tenures.map(|(tenure, _)| Purge::new(tenure, true)), date, date);
        }
    }

    fn record(&self, purges: impl Iterator<Item = Purge>, drop_by: Time, heard_by: Time) {
        let (index, ledger) = (self.region.index(), self.region.ledger());
        let mut purges = purges.peekable();
        while purges.peek().is_some() {
            let batch: SmallVec<[Purge; BATCH]> = purges.by_ref().take(BATCH).collect();
            self.remember(&batch, drop_by, heard_by);
            index.warm_keys(batch.iter().map(|purge| purge.fingerprint()));
            ledger.warm(batch.iter().map(|purge| purge.fingerprint()));
            for &purge in &batch {
                index.record(purge, drop_by, heard_by);
                ledger.record(purge.fingerprint(), drop_by.max(heard_by));
            }
        }
    }

    fn remember(&self, purges: &[Purge], drop_by: Time, heard_by: Time) {
        let (recent, _writer) = (self.region.recent(), self.ring.lock());
        for &purge in purges {
            recent.push(purge, drop_by);
            if drop_by < heard_by {
                recent.push(Purge::new(purge.fingerprint(), true), heard_by);
            }
        }
        recent.publish();
    }

    pub fn holdings(&self) -> &Holdings {
        self.region.holdings()
    }
}
