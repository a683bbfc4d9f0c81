//! What is done for a publisher. Receipts and the history both ask here.
//!
//! The protocol knows of leases and of unguarded caches. What it cannot know is that an edge without a lease may be
//! asking an origin which the publisher has left.

use std::sync::Arc;

use larkspur_history::Exceptions;
use larkspur_protocol::{Intake, Positions, PurgeId, Receipt, Terms};
use larkspur_service::LivePublishers;
use larkspur_types::Time;

use crate::census::routes::Routes;

pub struct Done {
    publishers: LivePublishers,
    routes: Arc<Routes>,
    /// With the versions of the table that it was worked out for: this intake's, the one that every server has had,
    /// and the last change of origin.
    misrouted: ([u64; 3], Exceptions),
}

impl Done {
    pub fn new(publishers: LivePublishers, routes: Arc<Routes>) -> Self {
        Self { publishers, routes, misrouted: Default::default() }
    }

    pub fn positions(&self, intake: &Intake, now: Time, publisher: &str) -> Positions {
        match self.is_misrouted(publisher) {
            true => Positions::default(),
            false => intake.done_for_readers(now, self.terms(publisher)),
        }
    }

    pub fn receipt(&self, intake: &Intake, now: Time, publisher: &str, id: PurgeId) -> Receipt {
        let mut receipt = intake.receipt(now, id, self.terms(publisher));
        if self.is_misrouted(publisher) {
            let misrouting = self.routes.lacking(self.rerouted_at(publisher));
            (receipt.pending, receipt.barred) = (receipt.pending + receipt.barred, 0);
            receipt.lagging.retain(|city| !misrouting.contains(city));
            receipt.lagging.extend(misrouting);
        }
        Receipt { done: id.is_within(&self.positions(intake, now, publisher)), ..receipt }
    }

    /// Whether an edge may still ask a former origin for the publisher's pages.
    pub fn is_misrouted(&self, publisher: &str) -> bool {
        let version = self.rerouted_at(publisher);
        version > 0 && version > self.routes.everywhere()
    }

    fn rerouted_at(&self, publisher: &str) -> u64 {
        self.routes.rerouted_at(&self.publishers.current(), publisher)
    }

    /// The cities that are known to have an edge which may ask a former origin.
    pub fn misrouting(&self) -> Vec<String> {
        self.routes.lacking(self.routes.last_rerouted_at(&self.publishers.current()))
    }

    /// No edge asks an origin that this version of the table, or an earlier one, has replaced.
    pub fn routes_done(&self) -> u64 {
        let (table, everywhere) = (self.publishers.current(), self.routes.everywhere());
        if everywhere < self.routes.last_rerouted_at(&table) { everywhere } else { table.version() }
    }

    /// Every publisher that [`Self::is_misrouted`].
    pub fn misrouted(&mut self) -> &Exceptions {
        let table = self.publishers.current();
        let everywhere = self.routes.everywhere().min(table.version());
        let versions @ [.., last] = [table.version(), everywhere, self.routes.last_rerouted_at(&table)];
        if self.misrouted.0 != versions {
            let is_misrouted = |id: &&String| self.routes.rerouted_at(&table, id) > everywhere;
            let all = (last > everywhere).then(|| table.iter().map(|it| &it.id));
            let misrouted = all.into_iter().flatten().filter(is_misrouted).cloned().collect();
            self.misrouted = (versions, misrouted);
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
