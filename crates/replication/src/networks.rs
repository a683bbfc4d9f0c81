//! Which network an intake is in. Only one with a blank log ever moves to another.

use std::net::SocketAddr;

use larkspur_base::timing::{INTAKE_DOWN_AFTER, INTAKE_UNHEARD_AFTER};
use larkspur_base::{Config, Network, NetworkId, Voters};
use larkspur_streams::Streams;
use larkspur_types::position::{MAX_INTAKES, Position};
use larkspur_types::{STALENESS_BOUND, Time, lease_wait};
use larkspur_wire::{Blank, Body, Context, MAX_TRANSIT_CITIES, Nonce, Outbox, Report};

use crate::Replication;
use crate::bootstrap::BootstrapStage;
use crate::quorum::Phase;

impl Replication {
    pub fn is_outside(&self) -> bool {
        self.bootstrap.stage == BootstrapStage::Outside
    }

    /// Whether it has nothing that could be mistaken for a part of another network.
    pub fn is_blank(&self, streams: &Streams, has_table: bool) -> bool {
        self.is_outside()
            || self.quorum.phase() != Phase::Recovered
                && self.guard.held_nothing()
                && (self.bootstrap.has_table() || !has_table)
                && streams.iter().all(|(_, stream)| stream.held.highest() == Position(0))
    }

    /// Whether a blank intake should move to the network of a peer's report. Of two that are both blank so far, the later stays.
    pub fn should_join(&self, now: Time, network: NetworkId, report: &Report, cx: &Context) -> bool {
        let is_in_use = report.synced.iter().any(|&position| position > Position(0));
        // A late report may be from a network that is lost, and whose epochs would then be used again.
        let is_recent = |nonce: Nonce| cx.has_sent(now, nonce) && now - nonce.sent < INTAKE_DOWN_AFTER;
        report.greeting.is_some_and(is_recent)
            && self.is_meant_for_it(report, cx.config())
            && self.bootstrap.suits_table(network)
            && (self.is_outside() || is_in_use || network > self.network)
    }

    /// Takes a report from another network, whose sender may want to join this one or be wanted in that.
    pub fn hear_outsider(&mut self, now: Time, from: SocketAddr, report: &Report, config: &Config) {
        if self.is_meant_for_it(report, config) && report.index != self.index {
            self.bootstrap.note_outsider(now, report.index, report.nonce);
            // Its config may have another address for the sender, which must hear its nonce.
            if self.is_outside() {
                self.reporter.notice_stranger(report.index, from);
            }
        }
    }

    /// `greeting` is the report on which it joins, unless it has drawn the identity itself.
    pub fn enter_network(&mut self, network: NetworkId, greeting: Option<&Report>) {
        // A peer that has lost its own disk holds no frame either, but it knows of this index's earlier epochs.
        let is_founder = greeting.is_none_or(|report| {
            report.roster == 0
                && report.fences.get(usize::from(self.index)).is_some_and(|fence| fence.epoch == 0)
                && report.synced.iter().all(|&position| position == Position(0))
        });
        if is_founder && self.bootstrap.knows_earlier(network) {
            self.presume_loss();
        }
        self.bootstrap.stage = BootstrapStage::Joining;
        self.network = network;
        self.quorum.enter_network();
        self.claimer = Default::default();
    }

    /// The identity of a new network, if this intake should begin one now.
    pub fn draw_network(&self, now: Time, rng: &mut fastrand::Rng) -> Option<NetworkId> {
        self.bootstrap.draw(now, self.quorum.voters(), rng).filter(|_| !self.listing.is_unlisted())
    }

    /// Whether every lease from before this process has run out.
    pub fn has_outwaited_leases(&self, now: Time) -> bool {
        now - self.bootstrap.started > lease_wait(STALENESS_BOUND)
    }

    /// Whether another intake waits to begin a network with these voters.
    pub fn has_blank_peer(&self, voters: Voters) -> bool {
        (0..MAX_INTAKES as u8).any(|index| self.bootstrap.heard(index, voters).is_some())
    }

    pub fn put_off_bootstrap(&mut self, now: Time) {
        self.bootstrap.not_before = now + INTAKE_DOWN_AFTER;
    }

    pub fn hear_blank(&mut self, now: Time, from: SocketAddr, blank: Blank) {
        if blank.receiver == self.index && blank.index != self.index {
            let waited = self.bootstrap.hear(now, blank);
            if usize::from(blank.index) < self.quorum.fences().len() {
                self.reporter.notice_stranger(blank.index, from);
                // One report would have let it in. No route leads to it, since it answers no ask.
                if waited > INTAKE_UNHEARD_AFTER && !self.is_outside() {
                    self.reporter.notice_overdue(now, blank.index);
                }
            }
        }
    }

    pub fn note_go_between(&mut self, address: SocketAddr, theirs: NetworkId) {
        self.bootstrap.go_between = Some((address, theirs));
    }

    pub fn note_shown_index(&mut self, index: u8) {
        self.bootstrap.shown_index = Some(index);
    }

    pub fn shown_index(&self) -> Option<u8> {
        self.bootstrap.shown_index.filter(|_| self.is_outside() && !self.bootstrap.has_table())
    }

    /// An intake that is outside knows no routes. If it is left waiting, it has a node that does pass its word on.
    pub(super) fn send_blank_round(
        &self,
        now: Time,
        blank: Blank,
        outbox: &mut Outbox,
        network: &mut impl Network,
    ) {
        let Some((relay, theirs)) =
            self.bootstrap.go_between.filter(|_| now - self.bootstrap.started > INTAKE_UNHEARD_AFTER)
        else {
            return;
        };
        let forward = Body::Forward { intake: blank.receiver, hops_left: MAX_TRANSIT_CITIES as u8 };
        let message = outbox.encode(&Body::Blank(blank), &[]).to_vec();
        let own = std::mem::replace(&mut outbox.network, theirs);
        outbox.send_with_tail(relay, &forward, &message, network);
        outbox.network = own;
    }

    pub fn set_contested(&mut self, is_contested: bool) {
        self.quorum.is_contested = is_contested;
    }

    /// Rivals may have confirmed any purge and any change. So it opens another epoch with a sweep, and no token is
    /// taken until the table has reported a loss.
    pub fn give_up_rivals(&mut self) {
        self.presume_loss();
        self.quorum.owes_sweep = true;
        if self.is_recovered() {
            self.quorum.give_way(self.quorum.epoch());
        }
    }

    /// Whether a proof of this network would tell it anything.
    pub fn is_later(&self, network: NetworkId) -> bool {
        let is_free = self.is_outside() && self.bootstrap.suits_table(network);
        if is_free { self.bootstrap.is_news(network) } else { network > self.network }
    }

    /// Takes the proof of a later network. If that is at work, servers have gone or will go to it, so whatever this one
    /// acknowledged would not reach them.
    pub fn hear_of_later(&mut self, network: NetworkId, is_at_work: bool, is_blank: bool) {
        self.bootstrap.hear_of(network);
        if is_at_work && !(is_blank && self.bootstrap.suits_table(network)) {
            self.is_outlived = true;
            self.quorum.fail();
        }
    }
}
