//! What a table tells of its own past, and whether an operator must approve it.

use crate::Publishers;
use crate::change::Descent;

impl Publishers {
    /// Tells this table's versions from those of another network.
    pub fn id(&self) -> u64 {
        self.provenance.id
    }

    /// Whether it has never had a publisher, and so waits for its first file.
    pub fn is_unused(&self) -> bool {
        self.is_empty() && !self.provenance.is_edited
    }

    /// Set once changes that came after this version may have been lost with intakes' disks, until an approval.
    pub fn lost_after(&self) -> Option<u64> {
        self.provenance.lost_after
    }

    /// Whether it stands in for an earlier network's table.
    pub fn is_restored(&self) -> bool {
        self.provenance.descent != Descent::New
    }

    /// Whether it may lack a revocation, so that no purge may be taken until [`crate::Operation::Approve`].
    /// An approved restore has given up the earlier table's changes, so an edge that shows them later stops nothing.
    pub fn awaits_approval(&self) -> bool {
        match self.provenance.descent {
            Descent::New | Descent::Declared => self.provenance.lost_after.is_some(),
            Descent::Backup => true,
            Descent::Restored => false,
        }
    }

    /// The version that a recent request made, if it made one.
    pub fn version_made_by(&self, request: u64) -> Option<u64> {
        self.made_requests().find(|made| made.0 == request).map(|made| made.1)
    }

    /// The recent requests, each with the version that it made, newest first.
    pub fn made_requests(&self) -> impl Iterator<Item = (u64, u64)> {
        self.provenance.requests.iter().rev().copied()
    }
}
