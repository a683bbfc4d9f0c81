//! What a table may hold. Every node has room for that much, so no change that is saved can stop one.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};

use crate::Objection::Limit;
use crate::items::measure;
use crate::{Change, Encoded, Publishers, RevokedEdges, TokenHash};

/// Names and wildcards, of all publishers together.
pub const MAX_HOSTS: usize = 3_000_000;
/// The most that publishers, present and former, and revocations take in a snapshot.
pub const MAX_TABLE_BYTES: usize = 256 << 20;
/// A full table still takes a change that adds no more than this to its revocations.
const SMALL_REVOCATION_BYTES: usize = 64 << 10;

/// The hosts and bytes that a table is sure to have room for.
pub(crate) struct Headroom(usize, usize);

impl Headroom {
    /// It counts nothing that the change frees. So near a limit each request is checked in a change of its own.
    pub fn take(&mut self, change: &Change) -> bool {
        let records = change.updates.iter().flat_map(|(_, record)| record);
        let hosts: usize = records.clone().map(|record| record.hosts.len()).sum();
        let bytes = records.map(|record| 2 * measure(record).1).sum::<usize>()
            + revoked_bytes(change.revoked.len(), &change.revoked_edges);
        let fits = hosts <= self.0 && bytes <= self.1;
        fits.then(|| *self = Self(self.0 - hosts, self.1 - bytes)).is_some()
    }
}

fn revoked_bytes(tokens: usize, edges: &RevokedEdges) -> usize {
    tokens * (1 + size_of::<TokenHash>()) + edges.names().iter().map(|name| name.len() + 3).sum::<usize>()
}

impl Publishers {
    pub(crate) fn headroom(&self) -> Headroom {
        let bytes = MAX_TABLE_BYTES.saturating_sub(self.record_bytes + self.revoked_bytes());
        Headroom(MAX_HOSTS.saturating_sub(self.hosts.len()), bytes)
    }

    /// Encodes a change to this version, having made sure that every node can read it back, apply it and hold the
    /// result. A full table can still be revoked from and removed from.
    pub fn encode_checked(&self, change: &Change) -> Result<Encoded> {
        let (encoded, next) = self.try_out(change)?;
        let grows = next.record_bytes > self.record_bytes
            || next.revoked_bytes() > self.revoked_bytes() + SMALL_REVOCATION_BYTES;
        // A table of an earlier release can be past the limit already.
        if next.hosts.len() > self.hosts.len() {
            next.check_hosts()?;
        }
        if grows { next.check_bytes().map(|()| encoded) } else { Ok(encoded) }
    }

    /// Likewise for a change that the [`Headroom`] has taken. Applying it to the whole table would copy a shard for each
    /// of its keys, so it is tried on just the publishers that it could clash with.
    pub(crate) fn encode_joined(&self, change: &Change) -> Option<Encoded> {
        let (revoked, operators) = (self.revoked.clone(), Arc::clone(&self.operators));
        let mut excerpt = Self { revoked, operators, ..Self::default() };
        for new in change.updates.iter().flat_map(|(_, record)| record) {
            let listers = new.hosts.iter().filter_map(|host| Some(self.listed(host)?.publisher));
            for owner in listers.chain(new.tokens.iter().filter_map(|token| self.by_token_hash(&token.hash)))
            {
                if excerpt.by_id(&owner.id).is_none() {
                    excerpt.put(Arc::clone(owner)).ok()?;
                }
            }
        }
        let tried = excerpt.try_out(change);
        debug_assert!(tried.is_ok(), "requests that were joined clash");
        Some(tried.ok()?.0)
    }

    fn try_out(&self, change: &Change) -> Result<(Encoded, Self)> {
        let (encoded, unreadable) = (change.encode(), "nodes could not read this change back");
        let read = self.decode(&encoded.public, &encoded.secret, None).context(unreadable)?;
        ensure!(read == *change, unreadable);
        Ok((encoded, self.after(self.version + 1, &read).context(unreadable)?))
    }

    pub fn check_limits(&self) -> Result<()> {
        self.check_hosts().and(self.check_bytes())
    }

    fn check_hosts(&self) -> Result<()> {
        let hosts = self.hosts.len();
        Ok(Limit.unless(hosts <= MAX_HOSTS, || {
            format!("the table of publishers would have {hosts} hosts, and its limit is {MAX_HOSTS}. A wildcard counts as one")
        })?)
    }

    fn check_bytes(&self) -> Result<()> {
        Ok(Limit.unless(self.record_bytes + self.revoked_bytes() <= MAX_TABLE_BYTES, || {
            format!("the table of publishers would be larger than its limit of {} MiB", MAX_TABLE_BYTES >> 20)
        })?)
    }

    fn revoked_bytes(&self) -> usize {
        revoked_bytes(self.revoked.len(), &self.revoked_edges)
    }
}
