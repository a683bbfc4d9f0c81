//! The revoked tokens that an edge has heard of. They outlast its table, so that intakes which have lost changes
//! can ask for them.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

use larkspur_publishers::{Publishers, TokenHash};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// As JSON in [`crate::Questions`]. The answer is a list of the next hashes in order, which is empty at the end.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RevokedTokens {
    pub after: Option<TokenHash>,
}

const PAGE: usize = 512;

#[derive(Default)]
pub(super) struct Revocations(Mutex<BTreeSet<TokenHash>>);

impl Revocations {
    pub fn note(&self, old: &Publishers, new: &Publishers) {
        self.0.lock().extend(new.revoked_since(old));
    }

    pub fn page(&self, RevokedTokens { after }: RevokedTokens) -> Vec<TokenHash> {
        self.0.lock().range((after.map_or(Unbounded, Excluded), Unbounded)).take(PAGE).copied().collect()
    }
}
