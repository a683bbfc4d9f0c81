//! Starts confirmations, and turns the progress that comes back into receipts.

use std::time::Duration;

use larkspur_credentials::EdgeId;
use larkspur_types::Time;

use super::Intake;
use crate::frame::PurgeId;
use crate::host::IntakeHost;
use crate::lease::{Succession, Terms};
use crate::position::{Positions, Progress};
use crate::status::{LiveServer, Receipt};
use crate::timing::next_beat;
use crate::wire::Hold;

impl Intake {
    /// No lease lets a server serve a copy from before an acknowledged purge up to these positions. It only rises.
    pub fn done(&self) -> &Positions {
        &self.receipts.done().positions
    }

    /// The same for one publisher's purges, which is further if it has a bound of its own. It changes at each
    /// tick, and can fall back while a change to the publisher's terms spreads.
    pub fn done_under(&self, terms: Terms) -> Positions {
        let is_current = terms.version >= self.node.table.installed();
        let known_to = if is_current { self.table.confirmed_as_of() } else { Time::ZERO };
        self.receipts.done_under(terms, known_to, &self.node.clocks)
    }

    /// This version is in force on every node that can still serve unchecked or take a token. It only rises.
    pub fn table_done(&self) -> u64 {
        self.receipts.done().table
    }

    /// Call it before the first poll.
    pub fn succeed(&mut self, succession: Succession) {
        self.succession = Some(succession);
    }

    /// How many servers each city should have. Receipts count those too that this process has never heard, and an era
    /// waits for half of them.
    pub fn expect_servers(&mut self, census: impl IntoIterator<Item = (String, u32)>) {
        let census = Vec::from_iter(census);
        self.replication.turnout.expect(&census);
        self.fleet.expect(census);
    }

    pub fn live_servers(&self, now: Time) -> impl Iterator<Item = LiveServer<'_>> {
        self.fleet.live(now)
    }

    /// Rises with each new process among those. It may be confirmed within a round trip, so keep its name at once.
    pub fn arrivals(&self) -> u64 {
        self.fleet.arrivals
    }

    /// The edges that have said goodbye since the last call, each with the process that did, and how long ago that
    /// last asked if this intake had heard it.
    pub fn take_departures(&mut self, now: Time) -> Vec<(EdgeId, u64, Option<Duration>)> {
        self.fleet.take_departures(now)
    }

    /// Takes what [`Self::holds`] gave, here or at another intake.
    pub fn hear_holds(&mut self, now: Time, holds: Vec<Hold>) {
        for hold in holds.into_iter().filter(|hold| !self.node.cx.revoked.contains(&hold.edge)) {
            self.fleet.hear_hold(now, hold);
        }
    }

    /// Which caches are unguarded, and which no longer are. Store it whenever [`Self::hold_changes`] rises.
    pub fn holds(&self) -> Vec<Hold> {
        self.fleet.all_holds()
    }

    pub fn hold_changes(&self) -> u64 {
        self.fleet.hold_changes()
    }

    /// How far receipts say `done` now, under a publisher's own terms or the common ones.
    pub fn done_for_readers(&self, now: Time, terms: Option<Terms>) -> Positions {
        if self.fleet.is_holding() { Positions::default() } else { self.done_but_for_holds(now, terms) }
    }

    fn done_but_for_holds(&self, now: Time, terms: Option<Terms>) -> Positions {
        match terms {
            _ if !self.knows_holds(now) => self.done_abreast.clone(),
            Some(terms) => self.done_under(terms),
            None => self.done().clone(),
        }
    }

    fn knows_holds(&self, now: Time) -> bool {
        // A new network has no earlier process, whose knowledge of unguarded caches could be lost.
        let is_first = self.has_fresh_keys && self.replication.quorum().epoch() == 1;
        (is_first || self.fleet.has_met_servers(now)) && self.fleet.is_abreast(now)
    }

    pub fn receipt(&self, now: Time, id: PurgeId, terms: Option<Terms>) -> Receipt {
        self.fleet.receipt(now, id, id.is_within(&self.done_but_for_holds(now, terms)), &self.receipts)
    }

    /// Progress passes through three counts on its way to a receipt, so it does not wait for ticks.
    pub(super) fn count_progress(&mut self, now: Time) {
        if self.next_count <= now {
            self.next_count = next_beat(now);
            self.early_claims
                .review(now, &self.node.streams, |asker, progress| self.granter.record(asker, progress));
            let progress = self.granter.progress(self.node.progress());
            self.receipts.installed = self.node.table.installed();
            self.receipts.count(progress, self.replication.quorum());
            self.done_abreast = self.done_but_for_holds(now, None);
        }
    }

    /// Starts a confirmation from the quorum's answers, and works out what is done from the progress that came back.
    pub(super) fn renew_leases(&mut self, now: Time, host: &mut impl IntakeHost) {
        let (node, quorum) = (&mut self.node, self.replication.quorum());
        self.table.tick(now, quorum, &node.table, host);
        if let Some(as_of) = quorum.confirmed_as_of(now) {
            let demand = Progress { positions: quorum.synced().clone(), table: node.table.installed() };
            node.lease.offer(now, as_of.min(self.table.confirmed_as_of()), demand);
            node.adopt_confirmation();
        }
        let progress = self.granter.progress(node.progress());
        self.receipts.installed = node.table.installed();
        self.receipts.tick(now, progress, quorum, &node.clocks);
        debug_assert!(
            quorum.synced().covers(&self.receipts.settled().positions),
            "an unsynced frame is settled"
        );
    }
}
