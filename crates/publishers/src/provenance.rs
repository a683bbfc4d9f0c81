//! Where a table came from, when it last changed, and whether it may lack changes that were once confirmed.

use std::collections::VecDeque;
use std::sync::Arc;

use larkspur_types::{reports_loss, reports_own_loss};

use crate::ancestry::TableAncestry;
use crate::change::{Change, Descent};

/// A retry comes within a minute, so this allows for a thousand requests a second.
const REQUESTS_KEPT: usize = 1 << 16;

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct TableProvenance {
    /// The first change's request. It tells this table's versions from another network's.
    pub id: u64,
    /// The version that the last change made. Later ones, as for a new intake, have the same content.
    pub changed_at: u64,
    /// Whether any change has done more than take the first file.
    pub is_edited: bool,
    /// The fingerprint of the last file that was taken, and the version that it made.
    pub last_file: Option<(u64, u64)>,
    pub descent: Descent,
    pub lost_after: Option<u64>,
    /// See [`crate::Publishers::resumed_at`].
    pub resumed_at: u64,
    /// The latest requests, oldest first, each with the version that made it.
    pub requests: Arc<VecDeque<(u64, u64)>>,
    pub ancestry: TableAncestry,
}

impl TableProvenance {
    /// `was_unused` tells whether the table before the change [was unused](crate::Publishers::is_unused).
    pub fn note(&mut self, version: u64, change: &Change, was_unused: bool) {
        if self.changed_at == 0 {
            self.id = change.requests.first().copied().unwrap_or(0);
        }
        let requests = Arc::make_mut(&mut self.requests);
        if let Some(carryover) = &change.carryover {
            // The requests of a copy that this one replaces are no longer made.
            if change.is_adoption() {
                requests.clear();
            }
            requests.extend(carryover.requests.iter().map(|&request| (request, version)));
        }
        requests.extend(change.requests.iter().map(|&request| (request, version)));
        requests.drain(..requests.len().saturating_sub(REQUESTS_KEPT));
        // A mere note outdates no file, and nor does the number of a needless request.
        if change.alters_nothing() && (!change.is_empty() || change.file.is_none() && !change.is_legacy) {
            return;
        }
        self.changed_at = version;
        // Earlier releases marked each change that was no edit as a file's, whatever the table had.
        self.is_edited |= change.file.is_none() || !(was_unused || change.is_legacy);
        self.last_file = change.file.filter(|_| !change.is_legacy).map(|it| (it, version)).or(self.last_file);
        let was_restored = self.is_restored();
        self.descent = match change.descent.unwrap_or(self.descent) {
            // An edit before the approval may repeat a change of an earlier network.
            Descent::FirstFile if self.is_edited => Descent::Backup,
            descent => descent,
        };
        if self.is_restored() && !was_restored {
            self.resumed_at = version;
        }
        if change.is_approval {
            self.lost_after = None;
        }
    }

    pub fn is_restored(&self) -> bool {
        !matches!(self.descent, Descent::New | Descent::FirstFile)
    }

    /// Whether it has every request that was made after this version.
    pub fn has_requests_after(&self, version: u64) -> bool {
        self.requests.len() < REQUESTS_KEPT || self.requests[0].1 <= version
    }

    /// Intakes skip versions to report that changes were lost. Before any edit, those may be an earlier table's.
    /// The approval of a restore covers only what the earlier table has lost.
    pub fn note_step(&mut self, from: u64, to: u64) {
        if reports_loss(from, to) {
            self.lost_after.get_or_insert(from);
            self.ancestry.note_loss();
            self.descent = match self.descent {
                Descent::New | Descent::FirstFile if !self.is_edited => Descent::Backup,
                Descent::Restored if reports_own_loss(from, to) => Descent::Backup,
                descent => descent,
            };
            if self.descent != Descent::Restored {
                self.resumed_at = to;
            }
        }
    }

    /// A first file is a backup unless the change says that it is new. An approval that nothing asked for declares a restore.
    pub fn approving(&self, change: Change) -> Change {
        let is_loss = self.lost_after.is_some();
        let descent = match (self.descent, is_loss) {
            (Descent::New, true) => Descent::New,
            (Descent::FirstFile, _) => change.descent.unwrap_or(Descent::Restored),
            (Descent::New | Descent::Declared, false) => Descent::Declared,
            _ => Descent::Restored,
        };
        Change { is_approval: is_loss || descent != self.descent, descent: Some(descent), ..change }
    }
}
