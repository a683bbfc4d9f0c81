//! What recent changes replaced. By it an intake tells an edited file from an old one, and a retry
//! from a new request.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::Update;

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
    /// See [`crate::Publishers::lost_after`].
    pub lost_after: Option<u64>,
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
