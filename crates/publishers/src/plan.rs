//! What the requests that wait at an intake come to on one version of the table. One change makes as many as it can.
//!
//! A request is refused, or found needless, only for what it would do alone. It goes into a change only if it would
//! succeed alone too. So two intakes never disagree on it, whichever other requests each has.

use std::sync::Arc;

use anyhow::Result;

use crate::draft::Draft;
use crate::limits::Headroom;
use crate::{Change, ChangeRequest, Encoded, Operation, Publishers};

/// Further requests wait for the next version, so that this one is soon in force.
const MAX_JOINED_UPDATES: usize = 20_000;

/// A change that is open to further requests.
pub(crate) struct Gathering<'a> {
    draft: Draft<'a>,
    headroom: Headroom,
}

impl<'a> Gathering<'a> {
    /// `None` if the change must make a version of its own.
    pub fn new(table: &'a Publishers, first: Change) -> Option<Self> {
        let (mut draft, mut headroom) = (Draft::new(table), table.headroom());
        if first.file.is_some() || first.descent.is_some() || !headroom.take(&first) {
            return None;
        }
        draft.append(first);
        Some(Self { draft, headroom })
    }

    /// Adds a request that is needed and would succeed alone, unless it clashes with those before it.
    pub fn join(&mut self, request: &ChangeRequest) {
        if self.draft.change.updates.len() < MAX_JOINED_UPDATES
            && let Ok(step) = dated_plan(&self.draft, request)
            && step.descent.is_none()
            && self.headroom.take(&step)
        {
            self.draft.append(step);
        }
    }

    pub fn into_change(self) -> Change {
        self.draft.change
    }
}

fn dated_plan(draft: &Draft, request: &ChangeRequest) -> Result<Change> {
    Ok(draft.table.dated(draft.plan(request)?, request.author.as_ref().map_or(0, |author| author.at_ms)))
}

impl Publishers {
    /// Checks operations that have no author against this version.
    pub fn plan(&self, number: u64, operations: &[Operation]) -> Result<Change> {
        Draft::new(self).plan(&ChangeRequest {
            number,
            operations: operations.to_vec(),
            ..Default::default()
        })
    }

    pub(crate) fn plan_alone(&self, request: &ChangeRequest) -> Result<Change> {
        dated_plan(&Draft::new(self), request)
    }

    /// The next change, if any is needed, and the outcome of each request that is refused or needless on this version.
    /// The others are in the change, or must wait for a later one. No two may have the same number.
    pub fn plan_all(&self, requests: &[Arc<ChangeRequest>]) -> (Option<Encoded>, Vec<(u64, Result<()>)>) {
        let (mut outcomes, mut first, mut gathering) = (Vec::new(), None, None::<Gathering>);
        for request in requests {
            match (self.plan_alone(request), &first) {
                (Err(error), _) => outcomes.push((request.number, Err(error))),
                (Ok(alone), _) if request.is_needless(&alone) => outcomes.push((request.number, Ok(()))),
                (Ok(_), Some(_)) => gathering.iter_mut().for_each(|gathering| gathering.join(request)),
                (Ok(alone), None) => match self.encode_checked(&alone) {
                    Ok(encoded) => (first, gathering) = (Some(encoded), Gathering::new(self, alone)),
                    Err(error) => outcomes.push((request.number, Err(error))),
                },
            }
        }
        let joined = gathering.map(Gathering::into_change).filter(|change| change.requests.len() > 1);
        (joined.and_then(|change| self.encode_joined(&change)).or(first), outcomes)
    }
}
