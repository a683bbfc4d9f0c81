//! Requests that wait at one intake, and go into the change that another is about to propose.
//!
//! An offer is carried only on the version that it was made on or the next, and only if it would succeed there
//! alone. So a request that its own intake then finds refused or needless is never made behind its back.

use std::sync::Arc;

use rustc_hash::FxHashSet;

use crate::parts::{compressed, decompressed};
use crate::plan::Gathering;
use crate::{ChangeRequest, Encoded, Publishers};

impl Publishers {
    /// The requests that this version needs and would take, as bytes for [`Self::carry`]. One that does not fit
    /// `most_bytes` is left to its own intake. None of them may have been made yet.
    pub fn offers(&self, requests: &[Arc<ChangeRequest>], most_bytes: usize) -> Vec<Vec<u8>> {
        let open = Vec::from_iter(requests.iter().filter(|request| self.is_open_to(request)));
        let (mut offers, mut rest) = (Vec::new(), &open[..]);
        // No request packs into less than 24 bytes.
        let mut count = most_bytes / 24;
        while !rest.is_empty() {
            let some = &rest[..count.clamp(1, rest.len())];
            match serde_json::to_vec(some)
                .map(|text| [self.version.to_le_bytes().into(), compressed(text)].concat())
            {
                Ok(offer) if offer.len() <= most_bytes => offers.push(offer),
                _ if some.len() > 1 => {
                    count = some.len() * 2 / 3;
                    continue;
                }
                _ => {}
            }
            rest = &rest[some.len()..];
        }
        offers
    }

    fn is_open_to(&self, request: &ChangeRequest) -> bool {
        self.plan_alone(request).is_ok_and(|alone| !request.is_needless(&alone))
    }

    /// Extends an encoded change to version `base`, which must be this one, by each request that can follow it.
    /// The rest are left to their own intakes. `None` if it carries none.
    pub fn carry(
        &self,
        base: u64,
        public: &[u8],
        secret: &[u8],
        offers: &[impl AsRef<[u8]>],
    ) -> Option<Encoded> {
        let change = self.decode(public, secret, None).ok().filter(|_| base == self.version)?;
        let (own, mut made) = (change.requests.len(), FxHashSet::from_iter(change.requests.clone()));
        made.extend(self.made_requests().take_while(|made| made.1 == base).map(|made| made.0));
        let mut gathering = Gathering::new(self, change)?;
        let offers = offers.iter().filter_map(|offer| offer.as_ref().split_first_chunk());
        let open = offers.filter(|(on, _)| matches!(base.checked_sub(u64::from_le_bytes(**on)), Some(0 | 1)));
        let read =
            |(_, packed)| serde_json::from_slice::<Vec<ChangeRequest>>(&decompressed(packed).ok()?).ok();
        for request in open.filter_map(read).flatten() {
            if made.insert(request.number) && self.is_open_to(&request) {
                gathering.join(&request);
            }
        }
        let change = gathering.into_change();
        (change.requests.len() > own).then(|| self.encode_joined(&change))?
    }
}
