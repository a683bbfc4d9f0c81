//! How an intake with a blank log comes to be in a network.
//!
//! It stays outside, where it neither votes nor holds anything, until a report has greeted it. If every voter says that
//! it is outside too, no log is left of any network, and the first of them draws a new identity.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_base::timing::{BOOTSTRAP_WAIT, INTAKE_DOWN_AFTER, INTAKE_UNHEARD_AFTER};
use larkspur_base::{IntakeConfig, NetworkId, Voters};
use larkspur_types::Time;
use larkspur_types::position::MAX_INTAKES;
use larkspur_wire::{Blank, Nonce};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum BootstrapStage {
    Outside,
    /// Others would join on its reports, so it sends none until the epochs that it has heard of are on its disk.
    Joining,
    Inside,
}

pub(super) struct Bootstrap {
    pub stage: BootstrapStage,
    own: IntakeConfig,
    pub started: Time,
    pub not_before: Time,
    /// The network of the table that it started with, unless that was empty.
    table: Option<NetworkId>,
    latest: NetworkId,
    peers: [Option<(Blank, Time)>; MAX_INTAKES],
    /// Since when each has said so without a break.
    blank_since: [Time; MAX_INTAKES],
    /// The last nonce of each intake that has spoken from outside this one's network, and when that was heard.
    outsiders: [Option<(Nonce, Time)>; MAX_INTAKES],
    /// The last node that has shown itself to be in some network's overlay, and that network.
    pub go_between: Option<(SocketAddr, NetworkId)>,
    /// The index that a running network's roster gives this intake. See `Intake::shown_index`.
    pub shown_index: Option<u8>,
}

impl Bootstrap {
    pub fn new(now: Time, own: IntakeConfig, is_blank: bool, table: Option<NetworkId>) -> Self {
        let stage = if is_blank { BootstrapStage::Outside } else { BootstrapStage::Inside };
        Self {
            stage,
            own,
            started: now,
            not_before: now + BOOTSTRAP_WAIT,
            table,
            latest: table.unwrap_or_default(),
            peers: [None; _],
            blank_since: [now; _],
            outsiders: [None; _],
            go_between: None,
            shown_index: None,
        }
    }

    /// Since 1970, by the wall clock at its start.
    pub fn wall_time(&self, now: Time) -> Duration {
        self.own.wall_time + (now - self.started)
    }

    pub fn blank_for(&self, receiver: u8, voters: Voters, nonce: Nonce) -> Blank {
        Blank { index: self.own.index, receiver, voters, table: self.table, latest: self.latest, nonce }
    }

    pub fn note_outsider(&mut self, now: Time, index: u8, nonce: Nonce) {
        self.outsiders[usize::from(index)] = Some((nonce, now));
    }

    /// The nonce that a report to that intake must echo in order to let it into this network.
    pub fn greeting(&self, now: Time, index: u8) -> Option<Nonce> {
        let (nonce, heard) = self.outsiders[usize::from(index)]?;
        (now - heard < INTAKE_UNHEARD_AFTER).then_some(nonce)
    }

    /// Returns for how long that peer has been outside.
    pub fn hear(&mut self, now: Time, blank: Blank) -> Duration {
        self.hear_of(blank.latest);
        self.note_outsider(now, blank.index, blank.nonce);
        let index = usize::from(blank.index);
        if self.peers[index].replace((blank, now)).is_none_or(|(_, heard)| now - heard > INTAKE_DOWN_AFTER) {
            self.blank_since[index] = now;
        }
        now - self.blank_since[index]
    }

    /// When a peer with the same voters last said that it was outside.
    pub fn heard(&self, index: u8, voters: Voters) -> Option<Time> {
        self.peers[usize::from(index)].filter(|(blank, _)| blank.voters == voters).map(|(_, heard)| heard)
    }

    /// Servers never go back to an earlier network, so a new one must be later than any that they are in.
    pub fn hear_of(&mut self, network: NetworkId) {
        self.latest = self.latest.max(network);
    }

    pub fn is_news(&self, network: NetworkId) -> bool {
        network > self.latest
    }

    pub fn has_table(&self) -> bool {
        self.table.is_some()
    }

    /// Whether this intake, or a node that it has heard of, has been in a network before that one.
    pub fn knows_earlier(&self, network: NetworkId) -> bool {
        let was_shown = self.latest.is_named() && self.latest < network;
        was_shown || self.table.is_some_and(|table| table != network)
    }

    /// Whether this intake's table of publishers, if it has one, belongs with that network. Another table would replace
    /// the network's own, or be taken for a part of it.
    pub fn suits_table(&self, network: NetworkId) -> bool {
        self.table.is_none_or(|table| table.line() == network.line())
    }

    /// The identity of a new network, if this intake should begin one now.
    pub fn draw(&self, now: Time, voters: Voters, rng: &mut fastrand::Rng) -> Option<NetworkId> {
        let is_peer = |(blank, heard): &&(Blank, Time)| {
            blank.voters == voters && voters.contains(blank.index) && now - *heard < INTAKE_UNHEARD_AFTER
        };
        let peers = || self.peers.iter().flatten().filter(is_peer).map(|(blank, _)| blank);
        let needed = if self.own.trust_disks { voters.majority() } else { voters.count() };
        let is_due = self.stage == BootstrapStage::Outside
            && now >= self.not_before
            && voters.contains(self.own.index)
            && peers().all(|blank| blank.index > self.own.index)
            && peers().count() + 1 >= needed;
        is_due.then(|| {
            let table = self.table.or_else(|| peers().filter_map(|blank| blank.table).max());
            let line = table.map_or_else(|| rng.u64(..), NetworkId::line);
            NetworkId::born(self.wall_time(now).as_millis() as u64, self.latest, line)
        })
    }
}
