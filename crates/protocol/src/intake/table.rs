//! Connects an intake to the table: its votes, its transfers to other intakes, and its lease for tokens.

use std::net::SocketAddr;

use bytes::Bytes;
use larkspur_base::Network;
use larkspur_base::timing::INTAKE_OVERDUE_AFTER;
use larkspur_credentials::IntakeKeys;
use larkspur_delivery::{Overlay, send_to_intake};
use larkspur_lease::{Steward, TokenLease};
use larkspur_push::PullSource;
use larkspur_replication::Replication;
use larkspur_table::{
    Offers, Registers, Replica, StoredTable, TableContent, TableParcel, TablePiece, TableRefusal,
    TableRequest, Voter, Voting, is_vouched_for, saved_version,
};
use larkspur_transport::Received;
use larkspur_types::Time;
use larkspur_types::position::PerIntake;
use larkspur_wire::{Body, FormerTable, Report};

use super::routes::OverlayRoutes;
use crate::host::IntakeHost;
use crate::node::Node;

/// What is encrypted between intakes, since it holds the hashes of tokens.
const SECRETS: &str = "table secrets";

pub(super) struct TableDuties {
    keys: IntakeKeys,
    voter: Voter,
    offers: Offers,
    pub steward: Steward,
    /// Servers' leases rest on this one, so that hits go on under any majority.
    table_lease: TokenLease,
    /// It takes a majority of verified intakes, and a table that has passed every version that may be lost.
    token_lease: TokenLease,
    /// Whether the voter has had input since it last ran, so that plain purges do not pay for it.
    has_news: bool,
}

impl TableDuties {
    pub fn new(now: Time, stored: StoredTable, node: &mut Node) -> Self {
        let voter =
            Voter::new(now, stored, &mut node.table, fastrand::Rng::with_seed(!node.cx.incarnation()));
        let keys = node.cx.intake_keys().expect("an intake has the intakes' keys").clone();
        Self {
            keys,
            voter,
            offers: Offers::default(),
            steward: Steward::default(),
            table_lease: TokenLease::default(),
            token_lease: TokenLease::default(),
            has_news: false,
        }
    }

    pub fn synced(&self) -> Registers {
        self.voter.synced()
    }

    /// The host has every version that was saved before this.
    pub fn confirmed_as_of(&self) -> Time {
        self.table_lease.as_of()
    }

    pub fn wake(&mut self) {
        self.has_news = true;
    }

    pub fn submit(
        &mut self,
        now: Time,
        ticket: u64,
        base: u64,
        change: TableContent,
    ) -> Result<(), TableRefusal> {
        self.wake();
        self.voter.submit(now, ticket, base, change)
    }

    pub fn offer(
        &mut self,
        now: Time,
        edit: &[u8],
        overlay: &Overlay,
        node: &mut Node,
        network: &mut impl Network,
    ) {
        if self.offers.add(now, edit, Some(node.table.installed())) {
            send_to_intakes(now, overlay, &Body::TableOffer, &self.keys.seal(SECRETS, edit), node, network);
        }
    }

    pub fn hear_offer(&mut self, now: Time, sealed: &[u8]) {
        if let Some(edit) = self.keys.open(SECRETS, sealed) {
            self.offers.add(now, &edit, None);
        }
    }

    pub fn repeat_offers(
        &mut self,
        now: Time,
        overlay: &Overlay,
        node: &mut Node,
        network: &mut impl Network,
    ) {
        for edit in self.offers.tick(now, node.table.installed()) {
            send_to_intakes(now, overlay, &Body::TableOffer, &self.keys.seal(SECRETS, edit), node, network);
        }
    }

    pub fn give_up(&mut self, host: &mut impl IntakeHost) {
        if let Some((ticket, outcome)) = self.voter.give_up() {
            host.settle_table(ticket, outcome);
        }
    }

    pub fn handle_synced(&mut self) {
        self.voter.handle_synced();
        self.wake();
    }

    /// Takes a server's word of a version that it has had. Unproven, a claim to hold the last would end all changes.
    pub fn hear_claim(
        &mut self,
        now: Time,
        FormerTable { version, voucher }: FormerTable,
        replica: &Replica,
    ) {
        let is_true = || is_vouched_for(version, &voucher, &self.keys);
        if replica.has_replaced(&voucher) {
            if replica.owes_report_of(version, &voucher) && is_true() {
                self.voter.hear_of_replaced(version);
            }
        } else if (version > self.voter.rumoured() || replica.hides_loss_of(version)) && is_true() {
            self.voter.hear_rumour(now, version, Some(voucher));
            self.voter.look_for_loss(version, replica);
        }
    }

    /// The log says that the table's store once held this version.
    pub fn recall(&mut self, now: Time, version: u64) {
        if version > self.synced().committed.version {
            self.voter.hear_rumour(now, version, None);
        }
    }

    pub fn has_content(&self) -> bool {
        self.voter.has_content()
    }

    /// The highest version that any node has claimed.
    pub fn rumoured(&self) -> u64 {
        self.voter.rumoured().max(self.voter.replaced())
    }

    pub fn hear(&mut self, now: Time, from: SocketAddr, report: &Report, node: &mut Node) {
        let lacks_content = self.voter.hear(now, &report.table, &mut node.table);
        let echo = report.echo.filter(|echo| echo.incarnation == node.cx.incarnation());
        if let Some(echo) = echo.filter(|_| lacks_content) {
            let source = PullSource { address: from, round_trip: now - echo.sent };
            node.table.follow(source, report.table.committed.version);
        }
        self.wake();
    }

    pub fn handle_parcel(&mut self, sealed: Received<TableParcel>, replica: &mut Replica) {
        let Some(bytes) = self.keys.open(SECRETS, sealed.bytes) else { return };
        if let Some(bytes) = replica.handle_parcel(Received { bytes: &bytes, ..sealed }) {
            self.take_parcel(sealed.came, sealed.header, bytes, replica);
        }
    }

    pub fn handle_piece(&mut self, sealed: Received<TablePiece>, replica: &mut Replica) {
        let Received { came, from, header, bytes } = sealed;
        let Some(bytes) = self.keys.open(SECRETS, bytes).filter(|_| header.has_secrets) else { return };
        let piece = Received { came, from, header: header.piece, bytes: &bytes };
        if let Some((announced, bytes)) = replica.handle_piece(piece) {
            self.take_parcel(came, announced, bytes, replica);
        }
    }

    fn take_parcel(&mut self, now: Time, announced: TableParcel, bytes: Bytes, replica: &mut Replica) {
        let proposal = replica.take_chosen(announced, bytes);
        self.voter.receive(now, proposal, replica);
        self.wake();
    }

    pub fn answer_intake(
        &self,
        now: Time,
        from: SocketAddr,
        request: TableRequest,
        overlay: &Overlay,
        node: &mut Node,
        network: &mut impl Network,
    ) {
        let Some(index) = overlay.other_intake_at(from) else { return };
        if let Some((parcel, bytes)) = node.table.answer(now, from, request, self.voter.proposal()) {
            node.cx.counters.table_bytes_sent += bytes.len() as u64;
            let (body, sealed) = (Body::TableParcel(parcel), self.keys.seal(SECRETS, &bytes));
            send_to_intake(now, overlay, index, &body, &sealed, &mut node.cx.outbox, network);
        }
    }

    /// Renews the leases, and has the next poll look at the voter's timeouts.
    pub fn tick(
        &mut self,
        now: Time,
        replication: &Replication,
        replica: &Replica,
        host: &mut impl IntakeHost,
    ) {
        self.wake();
        let quorum = replication.quorum();
        let demand = quorum.unverified_table_demand(now).filter(|_| !replication.lacks_table());
        self.table_lease.renew(now, demand, replica.installed());
        // The host needs a confirmation to make the first version, which then reports any loss. A table that has only
        // yet to be installed is no such case, since the lease would count once it is.
        let demand = quorum.table_demand(now);
        let is_begun = replica.installed().max(quorum.synced_version()).max(demand.map_or(0, |it| it.1)) > 0;
        let once_held = if is_begun { self.rumoured().max(replication.version_once_held()) } else { 0 };
        let demand = demand.map(|(as_of, version)| (as_of, version.max(once_held)));
        if replication.has_heard_servers && self.token_lease.renew(now, demand, replica.installed()) {
            host.confirm_table(self.token_lease.as_of());
        }
    }

    /// `done` is the newest version that is in force everywhere. Returns when to call again.
    pub fn poll(
        &mut self,
        now: Time,
        replication: &Replication,
        done: u64,
        overlay: &Overlay,
        node: &mut Node,
        host: &mut impl IntakeHost,
    ) -> Time {
        if std::mem::take(&mut self.has_news) {
            self.recall(now, replication.version_once_held());
            let quorum = replication.quorum();
            let is_silent = |&index: &u8| {
                quorum.latest(index).is_none_or(|&(_, heard)| now - heard > INTAKE_OVERDUE_AFTER)
                    || replication.is_overdue(now, index, &OverlayRoutes(overlay))
                    || overlay.has_worse_link(now, index)
            };
            let mut silent = overlay.other_intakes().filter(is_silent).collect::<PerIntake<u8>>();
            // The fault is then this intake's own, and its bids would only spoil the others' turns.
            if silent.len() >= quorum.voters().majority() || !overlay.is_sound() {
                silent.clear();
            }
            let voting = Voting {
                index: replication.index(),
                epoch: quorum.epoch(),
                jumps: replication.jumps().into(),
                votes: &quorum.verified_votes(),
                saved: saved_version(&quorum.table_votes(), quorum.voters().majority()),
                voters: quorum.voters(),
                roster: node.cx.roster(),
                next_roster: self.steward.wanted_after(node.cx.roster()),
                is_in_touch: replication.has_majority()
                    && quorum.is_verified()
                    && !quorum.is_table_frozen(now),
                silent: &silent,
                confirmed_as_of: self.table_lease.as_of(),
            };
            let complete = |base, change| match self.offers.to_go_with(now, &change)[..] {
                [] => change,
                ref edits => host.carry_edits(base, &change, edits).unwrap_or(change),
            };
            for (parcel, bytes) in
                self.voter.vote(now, &voting, &mut node.table, complete).unwrap_or_default()
            {
                send_to_intakes(
                    now,
                    overlay,
                    &Body::TableParcel(parcel),
                    &self.keys.seal(SECRETS, &bytes),
                    node,
                    host,
                );
            }
            node.spread_table(host);
            if let Some((ticket, outcome)) = self.voter.settle(now, &node.table) {
                host.settle_table(ticket, outcome);
            }
            if let Some(batch) = self.voter.take_batch(&node.table, done, node.network()) {
                host.write_table(batch);
            }
        }
        let cx = &mut node.cx;
        node.table.poll(now, |to, outgoing| {
            let (body, tail) = Body::of_table(outgoing);
            cx.counters.table_bytes_sent += tail.len() as u64;
            match (&body, overlay.other_intake_at(to)) {
                _ if !body.is_between_intakes() => _ = cx.outbox.send_with_tail(to, &body, tail, host),
                (Body::TablePiece(_), Some(index)) => {
                    send_to_intake(
                        now,
                        overlay,
                        index,
                        &body,
                        &self.keys.seal(SECRETS, tail),
                        &mut cx.outbox,
                        host,
                    );
                }
                (_, Some(index)) => replication.send(now, &OverlayRoutes(overlay), index, &body, cx, host),
                (_, None) => {}
            }
        })
    }
}

fn send_to_intakes(
    now: Time,
    overlay: &Overlay,
    body: &Body,
    tail: &[u8],
    node: &mut Node,
    network: &mut impl Network,
) {
    overlay.send_to_intakes(now, overlay.other_intakes(), body, tail, &mut node.cx.outbox, network);
}
