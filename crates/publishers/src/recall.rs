//! Looks up earlier versions of the table in its history.

use std::sync::Arc;

use rustc_hash::FxHashMap;

use crate::{Publisher, Publishers};

impl Publishers {
    /// Tells this table's versions from those of another network.
    pub fn id(&self) -> u64 {
        self.history.table_id
    }

    /// Set once changes that came after this version may have been lost with intakes' disks, until the table
    /// is next replaced. The sign is a skipped version: intakes skip past any higher one that an edge shows.
    pub fn lost_after(&self) -> Option<u64> {
        self.history.lost_after
    }

    /// The version that a recent request made, if it made one.
    pub fn version_made_by(&self, request: u64) -> Option<u64> {
        self.history.since(0).find(|step| step.request == request).map(|step| step.version)
    }

    /// The latest version whose publishers have this digest, if it is remembered.
    pub fn version_with(&self, digest: u64) -> Option<u64> {
        let former = || self.history.since(0).find(|step| step.former_digest == digest);
        (self.digest == digest).then_some(self.version).or_else(|| former().map(|step| step.version - 1))
    }

    /// The publishers of an earlier version, if it is remembered. Its generations mean nothing.
    pub fn as_of(&self, version: u64) -> Option<Self> {
        if !(self.history.earliest..=self.version).contains(&version) {
            return None;
        }
        let former: FxHashMap<&str, &Option<Arc<Publisher>>> =
            self.history.since(version).flat_map(|step| &step.former).map(|(id, old)| (&**id, old)).collect();
        let mut table = self.clone();
        table.revoked = Default::default();
        let updates = former.into_iter().map(|(id, old)| (id.to_owned(), old.clone())).collect();
        table.after(version, &crate::Change::new(0, updates)).ok()
    }
}
