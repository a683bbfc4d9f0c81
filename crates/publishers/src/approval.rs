//! What a table tells of its own past, and whether an operator must approve it.

use larkspur_credentials::ServerId;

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
        self.provenance.is_restored()
    }

    /// The first version after the latest restore or loss of changes, or else 0. A server without it may go by origins and
    /// graces that this table never had.
    pub fn resumed_at(&self) -> u64 {
        // Snapshots of 0.5.0 and earlier do not have it.
        self.provenance.resumed_at.max(self.is_restored().into())
    }

    /// Whether it awaits the approval of a first file, with no edit since and no sign of an earlier table.
    pub(crate) fn is_first_file(&self) -> bool {
        self.provenance.descent == Descent::FirstFile
    }

    /// Whether it may lack a revocation, so that no purge may be taken until [`crate::Operation::Approve`].
    /// An approved restore has given up the earlier table's changes, so an edge that shows them later stops nothing.
    pub fn awaits_approval(&self) -> bool {
        match self.provenance.descent {
            Descent::New | Descent::Declared => self.provenance.lost_after.is_some(),
            Descent::Backup | Descent::FirstFile => true,
            Descent::Restored => false,
        }
    }

    /// From a restore until its approval, the servers that the backup lists. They may hold later changes.
    pub fn backup_servers(&self) -> Option<&[ServerId]> {
        self.backup_servers.as_deref()
    }

    /// The version that a recent request made, if it made one.
    pub fn version_made_by(&self, request: u64) -> Option<u64> {
        self.made_requests().find(|made| made.0 == request).map(|made| made.1)
    }

    /// Whether [`Self::made_requests`] has all that were made after this version.
    pub fn has_requests_after(&self, version: u64) -> bool {
        self.provenance.has_requests_after(version)
    }

    /// The recent requests, each with the version that it made, newest first.
    pub fn made_requests(&self) -> impl Iterator<Item = (u64, u64)> {
        self.provenance.requests.iter().rev().copied()
    }
}
