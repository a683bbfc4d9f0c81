//! Starts confirmations, and turns the progress that comes back into receipts.

use larkspur_types::Time;

use super::Intake;
use crate::frame::PurgeId;
use crate::host::IntakeHost;
use crate::lease::{Succession, Terms};
use crate::position::{Positions, Progress};
use crate::status::Receipt;
use crate::timing::next_beat;

impl Intake {
    /// Every acknowledged purge up to these positions has a receipt that says done. It only rises.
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

    /// How many servers each city should have. Receipts count those too that this process has never heard.
    pub fn expect_servers(&mut self, census: impl IntoIterator<Item = (String, u32)>) {
        self.fleet.expect(census);
    }

    pub fn receipt(&self, now: Time, id: PurgeId, terms: Option<Terms>) -> Receipt {
        let done = terms.map_or_else(|| self.done().clone(), |terms| self.done_under(terms));
        // A new network has no earlier process, whose knowledge of unguarded caches could be lost.
        let is_first = self.has_fresh_keys && self.replication.quorum().epoch() == 1;
        let knows_servers = is_first || self.fleet.has_met_servers(now);
        self.fleet.receipt(now, id, knows_servers && id.is_within(&done), &self.receipts)
    }

    /// Progress passes through three counts on its way to a receipt, so it does not wait for ticks.
    pub(super) fn count_progress(&mut self, now: Time) {
        if self.next_count <= now {
            self.next_count = next_beat(now);
            self.early_claims
                .review(now, &self.node.streams, |asker, progress| self.granter.record(asker, progress));
            let progress = self.granter.progress(self.node.progress());
            self.receipts.count(progress, self.replication.quorum());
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
        self.receipts.tick(now, progress, quorum, &node.clocks);
        debug_assert!(
            quorum.synced().covers(&self.receipts.settled().positions),
            "an unsynced frame is settled"
        );
    }
}
