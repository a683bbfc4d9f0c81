//! Connects an intake's origin leases to its quorum, its servers and its host.

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_base::Network;
use larkspur_base::timing::ORIGIN_STEP;
use larkspur_credentials::ServerId;
use larkspur_delivery::send_to_intake;
use larkspur_lease::{QuorumView, StoredOriginLeases, Terms};
use larkspur_types::position::Positions;
use larkspur_types::{STALENESS_BOUND, Time, lease_wait};
use larkspur_wire::{Body, OriginMessage};

use super::Intake;

impl Intake {
    /// No server asks an origin that this version of the table, or an earlier one, has replaced. It only rises.
    pub fn routes_done(&self) -> u64 {
        self.origins.done()
    }

    /// After a restore or a loss of changes, a cut-off server may go by any origin or grace. Until that is over,
    /// every publisher must count as rerouted at this version, which is not done.
    pub fn restore_awaits(&self) -> Option<u64> {
        self.origins.restore_awaits()
    }

    /// Where servers may still ask origins by a table from before this version.
    pub fn misrouting(&self, version: u64) -> Vec<String> {
        if version > self.routes_done() { self.places.lacking(version) } else { Vec::new() }
    }

    /// About how long they can keep that version from being done.
    pub fn misrouting_for(&self, version: u64) -> Duration {
        if version > self.routes_done() { self.origins.longest_wait(version) } else { Duration::ZERO }
    }

    /// Whether it has yet to copy the origin leases of an intake that is up. No other should lose its disk meanwhile.
    pub fn is_copying_origin_leases(&self) -> bool {
        self.origins
            .is_copying(self.overlay.other_intakes().filter(|&index| self.process_at(index).is_some()))
    }

    /// Call it before any input, with what [`Self::take_origin_write`] gave to the last process.
    pub fn recall_origin_leases(&mut self, stored: StoredOriginLeases) {
        self.origins.recall(stored);
    }

    /// Call it for each table that is installed, with its first version after any restore or loss of changes, or else 0.
    pub fn notice_table(&mut self, now: Time, resumed_at: u64) {
        // A table that it has not seen begin may have been kept from an earlier network by another intake.
        self.has_first_table = resumed_at == 0 && (self.has_first_table || self.node.table.installed() == 1);
        self.origins.notice_loss(now, resumed_at);
    }

    pub fn knows_all_origin_leases(&self) -> bool {
        self.origins.knows_all()
    }

    /// Origin leases that it does not know of are waited out as if they had this term, unless its own is longer.
    pub fn allow_for_origin_lease(&mut self, term: Duration) {
        self.origins.allow_for_term(term);
    }

    /// What a network that replaces this one must [allow for](Self::allow_for_origin_lease).
    pub fn longest_origin_lease(&self) -> Duration {
        self.origins.longest_term()
    }

    /// Call it for each table that is installed, with whether any publisher serves stale or has done so.
    pub fn notice_graces(&mut self, has_any: bool) {
        self.origins.has_graces = has_any;
    }

    /// How far no purge that [is done](Self::done_for_readers) leaves a copy to be served stale for these seconds.
    pub fn grace_over(&self, now: Time, seconds: u32, terms: Option<Terms>, is_soft: bool) -> Positions {
        self.origins.graces.over(now, seconds, terms, is_soft, &self.node.clocks).positions
    }

    /// The same for a setting that held before this version of the table. `None` once no cache can go by it.
    pub fn former_grace_over(&self, now: Time, version: u64, seconds: u32) -> Option<Positions> {
        self.origins.graces.former(now, version, seconds, &self.node.clocks)
    }

    /// Takes a revoked server's own word that this process has [given up its leases](crate::Server::give_up_leases).
    pub fn hear_revoked_goodbye(&mut self, server: ServerId, incarnation: u64) {
        if self.node.cx.revoked.contains(&server) {
            self.origins.end_lease((server, incarnation));
        }
    }

    /// What is to replace the stored leases. Take it after each poll, and call [`Self::handle_origin_write`] once it is synced.
    pub fn take_origin_write(&mut self, now: Time) -> Option<StoredOriginLeases> {
        self.origins.take_write(now)
    }

    pub fn handle_origin_write(&mut self, now: Time) {
        self.origins.handle_written(now);
    }

    /// Whether this index has had no earlier process, and the voters are the first.
    fn is_founder(&self) -> bool {
        let quorum = self.replication.quorum();
        quorum.epoch() == 1 && quorum.voters().since == 0
    }

    fn process_at(&self, index: u8) -> Option<u64> {
        let report = self.roster().has(index).then(|| self.replication.quorum().latest(index)).flatten();
        report.filter(|(report, _)| report.recovered).map(|(report, _)| report.nonce.incarnation)
    }

    /// The recovered process at each index, as far as this one knows.
    pub(super) fn processes(&self) -> BTreeMap<u8, u64> {
        let others = self.overlay.other_intakes().filter_map(|index| Some((index, self.process_at(index)?)));
        others.chain([(self.replication.index(), self.node.cx.incarnation())]).collect()
    }

    pub(super) fn hear_of_origins(&mut self, now: Time, message: OriginMessage) {
        if self.replication.is_recovered() && self.process_at(message.index) == Some(message.incarnation) {
            self.origins.hear(now, message);
        }
    }

    pub(super) fn tick_origins(&mut self, now: Time) {
        if !self.replication.is_recovered() {
            return;
        }
        let (quorum, clocks) = (self.replication.quorum(), &self.node.clocks);
        let outlook = QuorumView {
            voters: quorum.voters(),
            processes: self.processes(),
            confirmed_as_of: quorum.confirmed_as_of(now),
            // Only a version that is installed has shown whether it follows a loss.
            table_done: self.table_done().min(self.node.table.installed()),
            step_horizon: clocks.horizon(now, ORIGIN_STEP),
            lease_horizon: clocks.horizon(now, lease_wait(STALENESS_BOUND)),
        };
        let is_first_network = self.has_fresh_keys || self.has_first_table && !self.began_with_table;
        if is_first_network && self.is_founder() {
            self.origins.notice_bootstrap();
        }
        self.origins.tick(now, &outlook);
        self.origins.graces.tick(now, quorum.saved(), self.receipts.done(), clocks);
        self.origins.report_graces(now, &outlook, self.receipts.done(), clocks);
        self.places.tick(now, self.node.table.installed(), &self.origins, &self.fleet);
    }

    pub(super) fn send_origin_messages(&mut self, now: Time, network: &mut impl Network) {
        for (index, message) in self.origins.take_messages() {
            let body = Body::Origins(Box::new(message));
            send_to_intake(now, &self.overlay, index, &body, &[], &mut self.node.cx.outbox, network);
        }
    }
}
