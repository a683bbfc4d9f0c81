//! Requests that wait at one intake, and go into the change that another is about to propose.
//!
//! An offer is carried only on the version that it was made on or the next, and only if it would succeed there
//! alone. So a request that its own intake then finds refused or needless is never made behind its back.

use std::collections::BTreeSet;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::{Change, Encoded, Operation, Publishers, TokenHash};

#[derive(Serialize, Deserialize)]
struct Offer {
    base: u64,
    request: u64,
    operations: Vec<Operation>,
    /// The tokens that the operations revoke, which spares the carrier a search of all.
    revoked: Vec<TokenHash>,
}

impl Publishers {
    /// The request as bytes for [`Self::carry`], unless this version refuses it or has no need of it.
    /// An approval, and a change that must be [dated](Self::dated), are left to their own intake too.
    pub fn offer(&self, request: u64, operations: &[Operation]) -> Option<Vec<u8>> {
        let change = self
            .plan(request, operations)
            .ok()
            .filter(|it| !it.is_empty() && !it.is_approval && self.reusers(it).next().is_none())?;
        let offer =
            Offer { base: self.version, request, operations: operations.to_vec(), revoked: change.revoked };
        serde_json::to_vec(&offer).ok()
    }

    /// Extends an encoded change to version `base`, which must be this one, by each offer that can follow it.
    /// The rest are left to their own intakes. `None` if it carries none.
    pub fn carry(
        &self,
        base: u64,
        public: &[u8],
        secret: &[u8],
        offers: &[impl AsRef<[u8]>],
    ) -> Option<Encoded> {
        // A file is taken whole, so the version that it makes has nothing else.
        let mut change =
            self.decode(public, secret).ok().filter(|it| base == self.version && it.file.is_none())?;
        let (mut next, own) = (self.after(self.version + 1, &change).ok()?, change.requests.len());
        for offer in offers.iter().filter_map(|offer| serde_json::from_slice::<Offer>(offer.as_ref()).ok()) {
            let is_open = (offer.base..=offer.base.saturating_add(1)).contains(&self.version)
                && next.version_made_by(offer.request).is_none()
                && offer.plan(self).is_ok_and(|alone| !alone.is_empty());
            if is_open
                && let Ok(step) = offer.plan(&next)
                && next.reusers(&step).next().is_none()
                && let Ok(after) = next.after(next.version, &step)
            {
                next = after;
                change.append(step);
            }
        }
        (change.requests.len() > own).then(|| self.encode_checked(&change).ok())?
    }
}

impl Offer {
    fn plan(&self, table: &Publishers) -> Result<Change> {
        table.plan_among(self.request, &self.operations, Some(&self.revoked))
    }
}

impl Change {
    /// `later` was planned on the table that this change leads to.
    fn append(&mut self, later: Self) {
        let replaced: BTreeSet<_> = later.updates.iter().map(|(id, _)| id).collect();
        self.updates.retain(|(id, _)| !replaced.contains(id));
        self.updates.extend(later.updates);
        self.revoked.extend(later.revoked);
        self.revoked_edges.extend(later.revoked_edges.names());
        self.requests.extend(later.requests);
    }
}
