//! Asks the protocol what is done for a publisher, under the terms and the origins that the table gives it. Receipts and
//! the history both ask here.

use larkspur_history::Exceptions;
use larkspur_protocol::{Intake, IntakeStatus, Positions, PurgeId, Receipt, Terms};
use larkspur_service::LivePublishers;
use larkspur_types::Time;

pub struct Done {
    publishers: LivePublishers,
    /// With the version of the table that it was worked out for, and how far changes of origin were done.
    misrouted: ([u64; 2], Exceptions),
}

impl Done {
    pub fn new(publishers: LivePublishers) -> Self {
        Self { publishers, misrouted: Default::default() }
    }

    pub fn positions(&self, intake: &Intake, now: Time, publisher: &str) -> Positions {
        intake.done_for_readers(now, self.terms(publisher), self.rerouted_at(publisher))
    }

    pub fn receipt(&self, intake: &Intake, now: Time, publisher: &str, id: PurgeId) -> Receipt {
        intake.receipt(now, id, self.terms(publisher), self.rerouted_at(publisher))
    }

    pub fn rerouted_at(&self, publisher: &str) -> u64 {
        self.publishers.current().rerouted_at(publisher)
    }

    /// Adds what the latest change of origin waits for.
    pub fn add_to(&self, intake: &Intake, status: &mut IntakeStatus) {
        let table = self.publishers.current();
        status.misrouting = intake.misrouting(table.last_rerouted_at());
        status.misrouting_for_s = intake.misrouting_for(table.last_rerouted_at()).as_secs();
        // Later versions that change no origin have nothing to wait for.
        if status.routes_done >= table.last_rerouted_at() {
            status.routes_done = table.version();
        }
    }

    /// Every publisher for whose pages an edge may still ask a former origin.
    pub fn misrouted(&mut self, intake: &Intake) -> &Exceptions {
        let (table, done) = (self.publishers.current(), intake.routes_done());
        if self.misrouted.0 != [table.version(), done] {
            self.misrouted = ([table.version(), done], table.rerouted_after(done).cloned().collect());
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
