//! What recent changes replaced. By it an intake tells an edited file from an old one, and a retry
//! from a new request.

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::FxHashMap;

use crate::{Publisher, Publishers, Update};

const MAX_STEPS: usize = 4096;
/// The latest change is kept even if it alone is larger.
const MAX_RECORDS: usize = 65_536;

pub(crate) struct Step {
    /// The version that the change made.
    pub version: u64,
    pub request: u64,
    pub former_digest: u64,
    /// Each publisher that it touched, as it was before.
    pub former: Vec<Update>,
}

#[derive(Clone, Default)]
pub(crate) struct History {
    /// Oldest first.
    pub steps: VecDeque<Arc<Step>>,
    /// Versions before this one are forgotten.
    pub earliest: u64,
    /// The first change's request. It tells this table's versions from another network's.
    pub table_id: u64,
    /// Whether any change has been more than the takeover of an intake's file.
    pub is_edited: bool,
}

impl History {
    pub fn push(&mut self, step: Step, is_takeover: bool) {
        if self.steps.is_empty() {
            self.table_id = step.request;
        }
        self.is_edited |= !is_takeover;
        self.steps.push_back(Arc::new(step));
        let mut records: usize = self.steps.iter().map(|step| step.former.len()).sum();
        while self.steps.len() > MAX_STEPS || self.steps.len() > 1 && records > MAX_RECORDS {
            let Some(oldest) = self.steps.pop_front() else { break };
            records -= oldest.former.len();
            self.earliest = oldest.version;
        }
    }

    /// The steps that came after `version`, newest first.
    pub fn since(&self, version: u64) -> impl Iterator<Item = &Step> {
        self.steps.iter().rev().map(|step| &**step).take_while(move |step| step.version > version)
    }
}

impl Publishers {
    /// Tells this table's versions from those of another network.
    pub fn id(&self) -> u64 {
        self.history.table_id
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
