//! A server follows the latest network that is at work, and never goes back to an earlier one.
//!
//! Positions and versions mean nothing in another network. So the server begins again as a new process would.

use std::net::SocketAddr;

use larkspur_base::timing::HOUSEKEEPING_INTERVAL;
use larkspur_base::{Config, Network, NetworkId, Skip};
use larkspur_streams::Start;
use larkspur_table::{CopyEnd, CopyWrite, TableEntry};
use larkspur_types::Time;
use larkspur_types::position::Position;
use larkspur_wire::{Body, FormerTable, HAS_COPIES, Introduction, Message};

use super::Server;
use crate::host::{ServerHost, TableHost};

const ASKS_FOR_EACH_AT_AN_INTAKE: u8 = 16;

impl Server {
    /// Tells receipts not to wait for an earlier process. Call it only with proof that its cache serves no more.
    pub fn succeed(&mut self, incarnation: u64) {
        self.past.ended = Some(incarnation);
    }

    /// Takes the first update that another server of this network and process was given, and shares its memory.
    pub fn share_table(&mut self, entries: &[TableEntry], host: &mut impl TableHost) {
        self.node.table.share(entries);
        self.node.spread_table(host);
    }

    pub fn network(&self) -> NetworkId {
        self.node.network()
    }

    pub(super) fn hear_foreigner(
        &mut self,
        now: Time,
        theirs: NetworkId,
        message: Message,
        host: &mut impl ServerHost,
    ) {
        if let Body::Introduction(introduction) = &message.body
            && self.should_follow(theirs, introduction)
        {
            self.follow_network(now, message.from, theirs, introduction, host);
        }
    }

    /// One that has yet to find a network takes any, since it may have started in a split.
    fn should_follow(&self, theirs: NetworkId, introduction: &Introduction) -> bool {
        let is_new = !self.network().is_named() && !self.holds_anything();
        (introduction.is_confirmed || is_new)
            && theirs >= self.past.latest
            && !self.node.table.is_installing()
            && self.leaves_by == Time::NEVER
    }

    fn has_started(&self) -> bool {
        !matches!(self.start, Start::Unheard { .. } | Start::Resuming { .. })
    }

    fn holds_anything(&self) -> bool {
        self.has_started()
            || self.node.table.installed() > 0
            || self.node.streams.iter().any(|(_, stream)| stream.held.highest() > Position(0))
    }

    fn follow_network(
        &mut self,
        now: Time,
        from: SocketAddr,
        network: NetworkId,
        introduction: &Introduction,
        host: &mut impl ServerHost,
    ) {
        let Some(roster) = self.node.check_roster(network, &introduction.roster) else { return };
        let (mut config, has_left) = (self.node.cx.config().clone(), self.holds_anything());
        // One that has only its config keeps its place in its city, unless that lists more intakes than there are.
        let has_only_config = !has_left && config.roster.version == 0;
        let stays = has_only_config && roster.members.len() >= self.node.streams.count();
        if !has_only_config {
            config.forget_roster();
        }
        config.follow(roster.clone());
        if has_left && !introduction.is_intake && !config.seeds.contains(&from) {
            config.seeds.push(from);
        }
        if introduction.is_confirmed {
            self.past.latest = network;
        }
        self.past.table = self.table_claim();
        self.past.has_foreign_table |= self.node.table.installed() > 0;
        let has_started = self.has_started();
        if has_started {
            host.withdraw_confirmation();
            self.void_origin_lease(now, host);
            self.take_last_resort(now, Skip::NewNetwork, host);
        }
        if !stays {
            self.begin_again(now, config, has_started);
        }
        self.node.enter_network(now, network, false);
        self.node.learn_roster(&introduction.roster);
        self.follow_roster(now);
        host.enter_network(network, has_left);
    }

    /// It keeps what is the process's own. One that has not `started` keeps its bookmark too.
    pub(super) fn begin_again(&mut self, now: Time, config: Config, has_started: bool) {
        let former = std::mem::replace(self, Self::resume(config, now, self.start.bookmark().cloned()));
        (self.past, self.remarks.health) = (former.past, former.remarks.health);
        (self.node.cx.counters, self.node.cx.events) = (former.node.cx.counters, former.node.cx.events);
        self.origin_lease = former.origin_lease;
        if let Some(pool) = former.pool {
            self.node.streams.share_payloads(pool.clone());
            self.pool = Some(pool);
        }
        if !has_started && !self.start.is_resuming() {
            self.start = former.start;
        }
    }

    /// Takes the claim from an earlier process's status. Call it only if there was such a process.
    pub fn recall_table(&mut self, claim: Option<FormerTable>) {
        (self.past.table, self.past.is_recalled) = (claim, true);
    }

    /// What brings the host's copy of the table up to date, if it ends there, and the version in force.
    pub fn next_copy_write(&mut self, end: Option<CopyEnd>) -> (Option<CopyWrite>, u64) {
        let parents = if self.city.is_feeder() { self.city.parents() } else { Vec::new() };
        let cx = &mut self.node.cx;
        // Parents keep a sealed part for seconds only, so a feeder that comes later needs an intake.
        let asks_intake = !parents.is_empty() && cx.rng.u8(..ASKS_FOR_EACH_AT_AN_INTAKE) == 0;
        let sources = if asks_intake { Vec::from_iter(cx.config().present_intakes()) } else { parents };
        (self.node.table.next_copy_write(end, cx.rng.choice(sources)), self.node.table.installed())
    }

    /// Tells the intakes whether the host has set copies aside. It waits until they have reported any loss that this
    /// server can show, since they would take less of a copy before that. Call it after [`Self::set_symptoms`].
    pub fn offer_copies(&mut self, has_any: bool) {
        let is_due = has_any && self.past.table.is_none() && self.node.table.installed() > 0;
        self.remarks.health = self.remarks.health & !HAS_COPIES | if is_due { HAS_COPIES } else { 0 };
    }

    /// A first version is made again from the intakes' file, so its loss is none.
    pub(super) fn table_claim(&self) -> Option<FormerTable> {
        let table = &self.node.table;
        let held = table.voucher().map(|voucher| FormerTable { version: table.offered(), voucher });
        let claims = held.into_iter().chain(self.past.table).filter(|it| it.version > 1);
        claims.max_by_key(|it| (table.owes_report_of(it.version, &it.voucher), it.version))
    }

    pub(super) fn tell_of_former_table(&mut self, now: Time, network: &mut impl Network) {
        let table = &self.node.table;
        self.past
            .table
            .take_if(|it| it.version <= table.offered() && !table.owes_report_of(it.version, &it.voucher));
        let Some(former) = self.past.table.filter(|_| self.past.next_telling <= now) else { return };
        self.past.next_telling = now + HOUSEKEEPING_INTERVAL;
        let cx = &mut self.node.cx;
        let intakes = Vec::from_iter(cx.config().present_intakes());
        self.past.tellings += 1;
        let turn = self.past.tellings.wrapping_add(cx.incarnation() as usize);
        if let Some(&intake) = intakes.get(turn % intakes.len().max(1)) {
            cx.outbox.send(intake, &Body::FormerTable(former), network);
        }
    }
}
