//! Connects an intake to the table: its votes, its transfers to other intakes, and its lease for tokens.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_purge::Time;

use super::Intake;
use super::quorum::Phase;
use crate::repair::Source;
use crate::table::{TablePiece, TableRequest, Voting};
use crate::wire::{Body, Report};
use crate::{IntakeHost, Network, TableContent, TableRefusal};

/// A demand that stays unmet for this long makes way for a newer one, in case its version was lost.
const DEMAND_KEPT_FOR: Duration = Duration::from_secs(2);

/// Like a confirmation, but for the table alone, so that an intake that is behind on purges still takes them.
#[derive(Default)]
pub(super) struct TableLease {
    /// The host has every version that was saved before this.
    as_of: Time,
    /// The same for a time and a version that is not yet installed. Later ones do not displace it, or none
    /// might be met while changes keep coming.
    unmet: Option<(Time, u64)>,
}

impl TableLease {
    pub fn as_of(&self) -> Time {
        self.as_of
    }

    /// Returns whether `as_of` rose.
    fn renew(&mut self, now: Time, demand: Option<(Time, u64)>, installed: u64) -> bool {
        let before = self.as_of;
        for (as_of, version) in self.unmet.take().into_iter().chain(demand) {
            if version <= installed {
                self.as_of = self.as_of.max(as_of);
            } else if now - as_of < DEMAND_KEPT_FOR {
                self.unmet.get_or_insert((as_of, version));
            }
        }
        self.as_of > before
    }
}

impl Intake {
    /// Makes `change` the next version, provided that `base` is still the newest. It is settled within five
    /// seconds and one more for each MiB, perhaps before this returns.
    pub fn propose_table(
        &mut self,
        now: Time,
        ticket: u64,
        base: u64,
        change: TableContent,
        host: &mut impl IntakeHost,
    ) {
        if let Err(refusal) = match self.quorum.phase() {
            Phase::DiskFailed => Err(TableRefusal::Unavailable),
            _ => self.keeper.submit(now, ticket, base, change),
        } {
            host.settle_table(ticket, Err(refusal));
        }
        self.has_table_news = true;
    }

    /// The last [`IntakeHost::write_table`] is on disk.
    pub fn handle_table_synced(&mut self, _now: Time) {
        self.keeper.handle_synced();
        self.quorum.handle_table_synced(self.keeper.synced());
        self.reporter.hurry();
        self.has_table_news = true;
    }

    /// The last update is in force. `snapshot` is the whole table after it, if the update wanted that.
    pub fn handle_table_installed(&mut self, now: Time, snapshot: Option<TableContent>) {
        self.node.table.handle_installed(now, snapshot, &mut self.node.rng);
        self.has_table_news = true;
    }

    /// This version is in force on every node that can still serve unchecked or take a token. It only rises.
    pub fn table_done(&self) -> u64 {
        self.receipts.done().table
    }

    pub(super) fn hear_of_table(&mut self, now: Time, from: SocketAddr, report: &Report) {
        let lacks_content = self.keeper.hear(now, &report.table, &mut self.node.table);
        let echo = report.echo.filter(|echo| echo.incarnation == self.node.config.incarnation);
        if let Some(echo) = echo.filter(|_| lacks_content) {
            let source = Source { address: from, round_trip: (now - echo.sent).min(Duration::from_secs(1)) };
            self.node.table.follow(now, source, report.table.committed.version);
        }
        self.has_table_news = true;
    }

    pub(super) fn handle_table_piece(&mut self, now: Time, piece: (SocketAddr, &TablePiece, &[u8])) {
        let proposal = self.node.table.handle_piece(now, piece);
        self.keeper.receive(now, proposal, &mut self.node.table);
        self.has_table_news = true;
    }

    /// Secrets go only to the address of an intake's seat, whatever a request says.
    pub(super) fn answer_intake(
        &mut self,
        now: Time,
        (from, request): (SocketAddr, &TableRequest),
        network: &mut impl Network,
    ) {
        let Some(index) = self.seat_at(from) else { return };
        for (piece, bytes) in self.node.table.answer(now, (from, request), self.keeper.proposal()) {
            self.node.counters.table_bytes_sent += bytes.len() as u64;
            self.send_to_intake(now, index, (&Body::TablePiece(piece), &bytes), network);
        }
    }

    fn seat_at(&self, address: SocketAddr) -> Option<u8> {
        self.other_seats().find(|&index| self.overlay.intake_address(index) == address)
    }

    /// Returns when to call again.
    pub(super) fn poll_table(&mut self, now: Time, host: &mut impl IntakeHost) -> Time {
        if std::mem::take(&mut self.has_table_news) {
            let voting = Voting {
                index: self.index,
                epoch: self.quorum.epoch(),
                votes: &self.quorum.table_votes(),
                majority: self.quorum.majority(),
                is_in_touch: self.has_majority && self.quorum.phase() == Phase::Recovered,
                confirmed_as_of: self.table_lease.as_of,
            };
            if let Some((piece, bytes)) = self.keeper.vote(now, &voting, &mut self.node.table) {
                for index in self.other_seats() {
                    self.send_to_intake(now, index, (&Body::TablePiece(piece), &bytes), host);
                }
            }
            self.node.spread_table(host);
            self.keeper.finish(now, &self.node.table, host);
        }
        let (request, due) = self.node.table.fetch(now);
        if let Some((to, request)) = request
            && let Some(index) = self.seat_at(to)
        {
            self.send_to_intake(now, index, (&Body::TableRequest(Box::new(request)), &[]), host);
        }
        due
    }

    pub(super) fn renew_table_lease(&mut self, now: Time, host: &mut impl IntakeHost) {
        if self.table_lease.renew(now, self.quorum.table_demand(now), self.node.table.installed()) {
            host.confirm_table(self.table_lease.as_of);
        }
    }
}
