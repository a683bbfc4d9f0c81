//! Works out how far a publisher's purges are *done*, which means that no server can serve the old page.
//!
//! The protocol knows the leases. The table adds the publisher's own staleness bound, its grace for stale copies, and
//! any change of its origin. Receipts and the history both ask here.

use std::time::Duration;

use larkspur_history::Exceptions;
use larkspur_protocol::{Intake, IntakeConfig, IntakeStatus, Positions, PurgeId, Receipt, Terms};
use larkspur_publishers::{Publishers, RevokedEdges};
use larkspur_service::LivePublishers;
use larkspur_types::Time;

use crate::publishers::{EdgeRevocation, TableProgress};

pub struct DoneTracker {
    publishers: LivePublishers,
    /// The cached result of [`Self::exceptions`], keyed by the table's version, `routes_done` and the current second.
    exceptions: ([u64; 3], Exceptions),
    revoked: (RevokedEdges, Option<EdgeRevocation>),
}

impl DoneTracker {
    pub fn new(publishers: LivePublishers) -> Self {
        Self { publishers, exceptions: Default::default(), revoked: Default::default() }
    }

    /// Call it for each table that is installed.
    pub fn notice_table(&mut self, intake: &mut Intake, now: Time) {
        let table = self.publishers.current();
        // A shorter `origin_lease_s` does not show that earlier processes had it too.
        let former = Duration::from_secs(table.former_origin_lease_s.unwrap_or(0).into());
        intake.allow_for_origin_lease(former.max(IntakeConfig::ORIGIN_LEASE));
        if *table.revoked_edges() != self.revoked.0 {
            let revocation = EdgeRevocation { version: table.version(), saved_by: now };
            self.revoked = (table.revoked_edges().clone(), Some(revocation));
        }
    }

    pub fn table_progress(&self, intake: &Intake) -> TableProgress {
        TableProgress {
            table_done: intake.table_done(),
            routes_done: intake.routes_done(),
            restore_awaits: intake.restore_awaits(),
            knows_leases: intake.knows_all_origin_leases(),
            last_revocation: self.revoked.1,
        }
    }

    pub fn positions(&self, intake: &Intake, now: Time, publisher: &str, is_soft: bool) -> Positions {
        let (terms, table) = (self.terms(publisher), self.publishers.current());
        let mut done = intake.done_for_readers(now, terms, self.rerouted_at(intake, publisher));
        let seconds = table.by_id(publisher).and_then(|publisher| publisher.serve_stale_s);
        let present = seconds.map(|seconds| intake.grace_over(now, seconds, terms, is_soft));
        former_graces(&table, intake, now, publisher).chain(present).for_each(|over| done.lower_to(&over));
        done
    }

    pub fn receipt(
        &self,
        intake: &Intake,
        now: Time,
        publisher: &str,
        id: PurgeId,
        is_soft: bool,
    ) -> Receipt {
        intake.receipt_by(
            now,
            id,
            &self.positions(intake, now, publisher, is_soft),
            self.rerouted_at(intake, publisher),
        )
    }

    fn rerouted_at(&self, intake: &Intake, publisher: &str) -> u64 {
        self.publishers.current().rerouted_at(publisher).max(intake.restore_awaits().unwrap_or(0))
    }

    /// Adds what a restore or the latest change of origin waits for.
    pub fn add_to(&self, intake: &Intake, status: &mut IntakeStatus) {
        let table = self.publishers.current();
        let awaited = table.last_rerouted_at().max(intake.restore_awaits().unwrap_or(0));
        status.misrouting = intake.misrouting(awaited);
        status.misrouting_for_s = intake.misrouting_for(awaited).as_secs();
        // Later versions that change no origin have nothing to wait for.
        if status.routes_done >= awaited {
            status.routes_done = table.version();
        }
    }

    /// The publishers whose purges are done later than others', since a server may still ask a former origin for their
    /// pages or serve a stale copy.
    pub fn exceptions(&mut self, intake: &Intake, now: Time) -> &Exceptions {
        let (table, done) = (self.publishers.current(), intake.routes_done());
        // Former graces end with time.
        let second = if self.exceptions.1.is_empty() { 0 } else { (now - Time::ZERO).as_secs() };
        if self.exceptions.0 != [table.version(), done, second] {
            let has_grace = |id: &&String| {
                table.by_id(id).is_some_and(|publisher| publisher.serve_stale_s.is_some())
                    || former_graces(&table, intake, now, id).next().is_some()
            };
            let ids = table.rerouted_after(done).chain(table.with_graces().filter(has_grace));
            self.exceptions = ([table.version(), done, second], ids.cloned().collect());
        }
        &self.exceptions.1
    }

    /// `None` for a publisher with no bound of its own.
    pub fn terms(&self, publisher: &str) -> Option<Terms> {
        let table = self.publishers.current();
        let entry = table.entry(publisher).filter(|entry| entry.publisher.staleness_bound_s.is_some())?;
        Some(Terms { version: table.version(), since: entry.since, bound: entry.publisher.staleness_bound() })
    }
}

/// For each former grace that a cache may still apply, the positions whose purges have outlasted it.
fn former_graces(
    table: &Publishers,
    intake: &Intake,
    now: Time,
    publisher: &str,
) -> impl Iterator<Item = Positions> {
    table
        .former_graces(publisher)
        .iter()
        .filter_map(move |it| intake.former_grace_over(now, it.version, it.seconds))
}
