//! Whom a node asks for the packet key, and where it passes another's ask. The protocol knows best, once it is heard.

use std::net::SocketAddr;

use larkspur_protocol::{NodeStatus, Roster, Standing};

use crate::memory::Memory;
use crate::random_u64;

/// Its city's line of succession, and the nearest other cities.
const PEERS_REMEMBERED: usize = 10;

pub(super) struct Contacts {
    /// The roster's, and then any others from the config, in case they have moved since.
    intakes: Vec<SocketAddr>,
    configured_intakes: Vec<SocketAddr>,
    /// From the config, and from before the last restart.
    seeds: Vec<SocketAddr>,
    parents: Vec<SocketAddr>,
    upstreams: Vec<SocketAddr>,
    acquaintances: Vec<SocketAddr>,
}

impl Contacts {
    pub fn new(configured_intakes: &[SocketAddr], seeds: &[SocketAddr], memory: &Memory) -> Self {
        let mut contacts = Self {
            intakes: configured_intakes.to_vec(),
            configured_intakes: configured_intakes.to_vec(),
            seeds: [seeds, memory.peers()].concat(),
            parents: Vec::new(),
            upstreams: Vec::new(),
            acquaintances: Vec::new(),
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
        if let Some(signed) = &status.signed_roster {
            self.follow_roster(&signed.roster);
        }
    }

    fn follow_roster(&mut self, roster: &Roster) {
        let present = roster.members.iter().filter(|member| member.standing != Standing::Removed);
        let listed = Vec::from_iter(present.map(|member| member.address));
        let others = self.configured_intakes.iter().filter(|address| !listed.contains(address));
        self.intakes = listed.iter().chain(others).copied().collect();
    }

    pub fn intake(&self, turn: usize) -> SocketAddr {
        self.intakes[turn % self.intakes.len()]
    }

    /// Those who might pass this node's ask on. A parent is the likeliest, but a node that has lost the key has none.
    pub fn go_betweens(&self, turn: usize) -> impl Iterator<Item = SocketAddr> + use<> {
        let in_turn = |peers: &[SocketAddr]| Some(peers[turn.checked_rem(peers.len())?]);
        [in_turn(&self.parents), in_turn(&self.acquaintances), in_turn(&self.seeds)].into_iter().flatten()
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
