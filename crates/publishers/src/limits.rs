//! What a table may hold. Every node has room for that much, so no change that is saved can stop one.

use anyhow::{Context, Result, ensure};

use crate::{Change, Encoded, Publishers, TokenHash};

/// Names and wildcards, of all publishers together.
pub const MAX_HOSTS: usize = 3_000_000;
/// The most that publishers, present and former, and revocations take in a snapshot.
pub const MAX_TABLE_BYTES: usize = 256 << 20;
/// A full table still takes a change that adds no more than this to its revocations.
const SMALL_REVOCATION_BYTES: usize = 64 << 10;

impl Publishers {
    /// Encodes a change to this version, having made sure that every node can read it back, apply it and hold the
    /// result. A full table can still be revoked from and removed from.
    pub fn encode_checked(&self, change: &Change) -> Result<Encoded> {
        let (encoded, unreadable) = (change.encode(), "nodes could not read this change back");
        let read = self.decode(&encoded.public, &encoded.secret).context(unreadable)?;
        ensure!(read == *change, unreadable);
        let next = self.after(self.version + 1, &read).context(unreadable)?;
        let grows = next.record_bytes > self.record_bytes
            || next.revoked_bytes() > self.revoked_bytes() + SMALL_REVOCATION_BYTES;
        // A table of an earlier release can be past the limit already.
        if next.hosts.len() > self.hosts.len() {
            next.check_hosts()?;
        }
        if grows { next.check_bytes().map(|()| encoded) } else { Ok(encoded) }
    }

    pub fn check_limits(&self) -> Result<()> {
        self.check_hosts().and(self.check_bytes())
    }

    fn check_hosts(&self) -> Result<()> {
        let hosts = self.hosts.len();
        ensure!(
            hosts <= MAX_HOSTS,
            "the table of publishers would have {hosts} hosts, and its limit is {MAX_HOSTS}. A wildcard counts as one"
        );
        Ok(())
    }

    fn check_bytes(&self) -> Result<()> {
        ensure!(
            self.record_bytes + self.revoked_bytes() <= MAX_TABLE_BYTES,
            "the table of publishers would be larger than its limit of {} MiB",
            MAX_TABLE_BYTES >> 20
        );
        Ok(())
    }

    fn revoked_bytes(&self) -> usize {
        let edges: usize = self.revoked_edges.names().iter().map(|name| name.len() + 3).sum();
        edges + self.revoked.len() * (1 + size_of::<TokenHash>())
    }
}
