//! What is done for a publisher. Receipts and the history both ask here.
//!
//! The protocol knows of leases and of unguarded caches. What it cannot know is that an edge without a lease may be
//! asking an origin which the publisher has left.

use std::sync::Arc;

use larkspur_history::Exceptions;
use larkspur_protocol::{Intake, Positions, PurgeId, Receipt, Terms};
use larkspur_service::LivePublishers;
use larkspur_types::Time;

use crate::census::counts::Census;

pub struct Done {
    publishers: LivePublishers,
    census: Arc<Census>,
    /// With the versions of the table that it was worked out for: this intake's, and the one that every city has had.
    misrouted: ([u64; 2], Exceptions),
}

impl Done {
    pub fn new(publishers: LivePublishers, census: Arc<Census>) -> Self {
        Self { publishers, census, misrouted: Default::default() }
    }

    pub fn positions(&self, intake: &Intake, now: Time, publisher: &str) -> Positions {
        match self.misrouting(publisher).is_empty() {
            true => intake.done_for_readers(now, self.terms(publisher)),
            false => Positions::default(),
        }
    }

    pub fn receipt(&self, intake: &Intake, now: Time, publisher: &str, id: PurgeId) -> Receipt {
        let mut receipt = intake.receipt(now, id, self.terms(publisher));
        let misrouting = self.misrouting(publisher);
        if !misrouting.is_empty() {
            (receipt.pending, receipt.barred) = (receipt.pending + receipt.barred, 0);
            receipt.lagging.retain(|city| !misrouting.contains(city));
            receipt.lagging.extend(misrouting);
        }
        Receipt { done: id.is_within(&self.positions(intake, now, publisher)), ..receipt }
    }

    /// The cities in which an edge may still ask a former origin for the publisher's pages.
    pub fn misrouting(&self, publisher: &str) -> Vec<String> {
        match self.publishers.current().rerouted_at(publisher) {
            0 => Vec::new(),
            version => self.census.lacking(version),
        }
    }

    /// The publishers for whom there are such cities.
    pub fn misrouted(&mut self) -> &Exceptions {
        let table = self.publishers.current();
        let everywhere = self.census.version_everywhere().min(table.version());
        if self.misrouted.0 != [table.version(), everywhere] {
            let is_misrouted = |id: &&String| table.rerouted_at(id) > everywhere;
            let all = (table.last_rerouted_at() > everywhere).then(|| table.iter().map(|it| &it.id));
            let misrouted = all.into_iter().flatten().filter(is_misrouted).cloned().collect();
            self.misrouted = ([table.version(), everywhere], misrouted);
        }
        &self.misrouted.1
    }

    /// `None` for a publisher with no bound of its own.
    pub fn terms(&self, publisher: &str) -> Option<Terms> {
        let table = self.publishers.current();
        let entry = table.entry(publisher).filter(|entry| entry.publisher.staleness_bound_s.is_some())?;
        Some(Terms { version: table.version(), since: entry.since, bound: entry.publisher.staleness_bound() })
    }
}
