//! Whom a node asks for the packet key, and where it passes another's ask. The protocol knows best, once it is heard.

use std::net::SocketAddr;

use larkspur_credentials::ServerId;
use larkspur_protocol::{NodeStatus, Roster, Standing};

use crate::memory::Memory;
use crate::random_u64;

/// Its city's line of succession, and the nearest other cities.
const PEERS_REMEMBERED: usize = 10;
const ASKERS_REMEMBERED: usize = 8;

pub(super) struct Contacts {
    /// The roster's, and then any others from the config, in case they have moved since.
    intakes: Vec<SocketAddr>,
    configured_intakes: Vec<SocketAddr>,
    /// Those of a network that this edge cannot hear, for want of its key.
    shown_intakes: Vec<SocketAddr>,
    /// From the config, and from before the last restart.
    seeds: Vec<SocketAddr>,
    parents: Vec<SocketAddr>,
    upstreams: Vec<SocketAddr>,
    acquaintances: Vec<SocketAddr>,
    pub silent_intakes: Vec<SocketAddr>,
    /// The last edges that have asked this intake. Each has one place, so that a stolen one crowds out no others.
    askers: Vec<(ServerId, SocketAddr)>,
}

impl Contacts {
    pub fn new(configured_intakes: &[SocketAddr], seeds: &[SocketAddr], memory: &Memory) -> Self {
        let mut contacts = Self {
            intakes: configured_intakes.to_vec(),
            configured_intakes: configured_intakes.to_vec(),
            shown_intakes: Vec::new(),
            seeds: [seeds, memory.peers()].concat(),
            parents: Vec::new(),
            upstreams: Vec::new(),
            acquaintances: Vec::new(),
            silent_intakes: Vec::new(),
            askers: Vec::new(),
        };
        if let Some(signed) = memory.roster() {
            contacts.follow_roster(&signed.roster);
        }
        contacts
    }

    pub fn follow(&mut self, status: &NodeStatus) {
        self.parents.clone_from(&status.parents);
        self.upstreams.clone_from(&status.upstreams);
        self.acquaintances.clone_from(&status.acquaintances);
        self.silent_intakes.clone_from(&status.silent_intakes);
        if let Some(signed) = &status.signed_roster {
            self.follow_roster(&signed.roster);
        }
    }

    fn follow_roster(&mut self, roster: &Roster) {
        let listed = present_in(roster);
        let others = self.configured_intakes.iter().filter(|address| !listed.contains(address));
        self.intakes = listed.iter().chain(others).copied().collect();
    }

    pub fn show_roster(&mut self, roster: Option<&Roster>) {
        self.shown_intakes = roster.map(present_in).unwrap_or_default();
        self.shown_intakes.retain(|address| !self.intakes.contains(address));
    }

    pub fn intake(&self, turn: usize) -> SocketAddr {
        let turn = turn % (self.intakes.len() + self.shown_intakes.len());
        self.intakes.get(turn).copied().unwrap_or_else(|| self.shown_intakes[turn - self.intakes.len()])
    }

    pub fn note_asker(&mut self, edge: ServerId, address: SocketAddr) {
        match self.askers.iter_mut().find(|(known, _)| *known == edge) {
            Some(known) => known.1 = address,
            None => self.askers.insert(0, (edge, address)),
        }
        self.askers.truncate(ASKERS_REMEMBERED);
    }

    /// Those who might pass this node's ask on. A parent is the likeliest, but a node that has lost the key has none.
    pub fn go_betweens(&self, turn: usize) -> impl Iterator<Item = SocketAddr> + use<> {
        let askers = Vec::from_iter(self.askers.iter().map(|&(_, address)| address));
        [&self.parents, &self.acquaintances, &self.seeds, &askers]
            .map(|peers| in_turn(peers, turn))
            .into_iter()
            .flatten()
    }

    /// Without a route, any intake is worth a try.
    pub fn next_hop(&self, is_open: impl Fn(SocketAddr) -> bool) -> SocketAddr {
        let upstream = self.upstreams.iter().copied().find(|&hop| is_open(hop));
        upstream.unwrap_or_else(|| self.intake(random_u64() as usize))
    }

    /// What an edge can join through after a restart, if it reaches no intake that its config lists.
    pub fn worth_remembering(&self) -> Vec<SocketAddr> {
        let unlisted = self.intakes.iter().filter(|address| !self.configured_intakes.contains(address));
        let peers = self.acquaintances.iter().filter(|address| !self.intakes.contains(address));
        let is_edge = !self.acquaintances.is_empty();
        unlisted.filter(|_| is_edge).chain(peers.take(PEERS_REMEMBERED)).copied().collect()
    }
}

pub(super) fn in_turn(peers: &[SocketAddr], turn: usize) -> Option<SocketAddr> {
    Some(peers[turn.checked_rem(peers.len())?])
}

pub(super) fn present_in(roster: &Roster) -> Vec<SocketAddr> {
    let present = roster.members.iter().filter(|member| member.standing != Standing::Removed);
    present.map(|member| member.address).collect()
}
