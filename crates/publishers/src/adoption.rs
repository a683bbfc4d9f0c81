//! Takes back what a table has lost, from the copy that a server kept of an earlier one.
//!
//! Every copy's revocations are taken, since they are for good. Its other changes are *adopted* only if all of this holds:
//!
//! - The table awaits an approval, and has had nothing but revocations since the restore or loss.
//! - The copy descends from what the table had then. Otherwise adopting it would undo changes.
//! - The copy outranks any that was adopted before. So one that an earlier restore abandoned gives way to a later one.

use anyhow::Result;
use rustc_hash::FxHashSet;

use crate::ancestry::{Carryover, RestorePoint, TableAncestry};
use crate::{Change, Publishers, PublishersFile};

impl PublishersFile {
    /// For the change that makes this file a table's first content.
    pub(crate) fn carryover(&self) -> Carryover {
        let is_blank = self.publishers.checksum() == Publishers::default().checksum();
        let own = || (!is_blank).then(|| self.fingerprint());
        // Adopting a descendant of the backup would undo an edit of it.
        let ancestor = self.last_edit.filter(|_| self.is_unedited()).or_else(own);
        Carryover {
            point: RestorePoint { ancestor, adopted: None },
            requests: self.requests.clone(),
            ancestors: Vec::from_iter(ancestor),
        }
    }
}

impl Change {
    pub fn is_adoption(&self) -> bool {
        self.carryover.as_ref().is_some_and(|it| it.point.adopted.is_some())
    }
}

impl Publishers {
    /// Call it after each change or snapshot is read, with the ID of its revision.
    pub fn note_revision(&mut self, id: u64) {
        let (is_edit, ancestry) = (self.provenance.changed_at == self.version, &mut self.provenance.ancestry);
        if self.is_public || ancestry.ids.back() == Some(&id) {
            return;
        }
        ancestry.extend([id]);
        if is_edit || ancestry.last_edit.is_none() {
            ancestry.last_edit = Some(id);
        }
    }

    /// The IDs of the latest revisions whose changes it has had, newest first.
    pub fn ancestors(&self) -> impl Iterator<Item = u64> {
        let TableAncestry { ids, last_edit, .. } = &self.provenance.ancestry;
        ids.iter().rev().chain(last_edit).copied().chain(self.provenance.last_file.map(|file| file.0))
    }

    /// Whether a copy could still be adopted.
    pub fn may_adopt(&self) -> bool {
        self.awaits_approval() && self.provenance.ancestry.point.is_some()
    }

    /// Whether no copy could be adopted after this change, though one can now. A revocation or a first file never does that.
    pub fn would_end_adoption(&self, change: &Change) -> bool {
        self.may_adopt() && self.after(self.version + 1, change).is_ok_and(|next| !next.may_adopt())
    }

    /// Whether it may be adopting, and stands in for a table that is known to have run.
    pub fn expects_copies(&self) -> bool {
        let is_backup = self
            .provenance
            .ancestry
            .point
            .and_then(|point| point.ancestor)
            .is_some_and(|id| self.provenance.last_file.is_none_or(|(fingerprint, _)| fingerprint != id));
        self.may_adopt() && (is_backup || self.lost_after().is_some())
    }

    /// The change that takes what this table lacks of `copy`, which that network's intakes made. It may be empty.
    pub fn plan_adoption(&self, request: u64, copy: &Self, network: u64) -> Result<Change> {
        let adopted = Some([network, copy.resumed_at(), copy.version]);
        let has = |table: &Self, id| table.ancestors().any(|ancestor| ancestor == id);
        let is_due = |point: &RestorePoint| {
            self.awaits_approval()
                && point.ancestor.is_none_or(|id| has(copy, id))
                && adopted > point.adopted
                && copy.ancestors().next().is_some_and(|id| !has(self, id))
        };
        let Some(point) = self.provenance.ancestry.point.filter(is_due) else {
            return Ok(self.plan_revocations_of(request, copy));
        };
        let (file, known) = (PublishersFile::of(copy), FxHashSet::from_iter(self.ancestors()));
        let ancestors = copy.provenance.ancestry.ids.iter().copied().filter(|id| !known.contains(id));
        let carryover = Carryover {
            point: RestorePoint { adopted, ..point },
            requests: file.requests.clone(),
            ancestors: ancestors.collect(),
        };
        let ended = self.drains.iter().map(|drain| larkspur_types::Drain { draining: false, ..drain });
        Ok(Change {
            file: None,
            drains: ended.chain(copy.drains.iter()).collect(),
            carryover: Some(carryover),
            ..self.plan_file(request, &file, true)?
        })
    }

    fn plan_revocations_of(&self, request: u64, copy: &Self) -> Change {
        let is_new = |token: &_| !self.is_revoked(token);
        let family = self.with_descendants(copy.revoked_tokens().into_iter().filter(is_new), None, |_| false);
        Change {
            revoked: family.into_iter().filter(is_new).collect(),
            revoked_edges: copy.revoked_edges.without(&self.revoked_edges),
            ..Change::new(request, Vec::new())
        }
    }

    /// `change` has made this version out of `old`.
    pub(crate) fn note_ancestry(&mut self, old: &Self, change: &Change) {
        let only_revokes = |(id, _): &crate::Update| {
            let was = old.by_id(id).map(|was| {
                let mut was = crate::Publisher::clone(was);
                was.tokens.retain(|token| !self.is_revoked(&token.hash));
                was
            });
            was.as_ref() == self.by_id(id).map(|new| &**new)
        };
        let adds_something = change.is_approval || !change.operators.is_empty() || !change.drains.is_empty();
        let point = match &change.carryover {
            Some(carryover) => Some(carryover.point),
            None if adds_something => None,
            None => self.provenance.ancestry.point.filter(|_| change.updates.iter().all(only_revokes)),
        };
        let ancestry = &mut self.provenance.ancestry;
        ancestry.point = point;
        ancestry.extend(change.carryover.iter().flat_map(|it| &it.ancestors).copied().chain(change.file));
    }
}
