//! Which other city a feeder or an intake turns to for each need, apart from the push.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;

use super::Overlay;
use super::peers::{MAX_PEERS, Peer};
use crate::contact::{Contact, Need, Source};
use crate::position::PerIntake;
use crate::timing::PEER_STALE_AFTER;
use crate::wire::{CityId, Join, LinkState, OverlayRole, Rank};

impl Overlay {
    /// The other heads of a city.
    pub fn heads_of(&self, now: Time, city: CityId) -> impl Iterator<Item = (Rank, SocketAddr)> {
        let heads = self.peers.live(now).filter(move |(_, profile)| profile.city == city);
        heads.filter_map(|(contact, profile)| match profile.role {
            OverlayRole::Feeder { rank, .. } => Some((rank?, contact.address)),
            OverlayRole::Intake { .. } => None,
        })
    }

    /// Every head and intake with room for the direct push, silent or not. One that has never answered may hear
    /// this node all the same.
    pub fn direct_sites(&self) -> Vec<SocketAddr> {
        let takes_it = |peer: &&Peer| match &peer.profile {
            Some(profile) => {
                profile.link != LinkState::Thin
                    && !matches!(profile.role, OverlayRole::Feeder { rank: None, .. })
            }
            None => !peer.contact.has_answered(),
        };
        self.peers.all.values().filter(takes_it).map(|peer| peer.contact.address).collect()
    }

    /// The head that a joiner should follow, which is the joiner itself if its city has none.
    pub fn welcome(&mut self, now: Time, Join { city, dead_head }: Join, joiner: SocketAddr) -> SocketAddr {
        if let Some((_, head)) = self.heads_of(now, city).filter(|&(_, head)| Some(head) != dead_head).max() {
            return head;
        }
        self.designated.retain(|_, (head, until)| *until > now && Some(*head) != dead_head);
        if self.designated.len() >= MAX_PEERS {
            return joiner;
        }
        self.designated.entry(city).or_insert((joiner, now + PEER_STALE_AFTER)).0
    }

    pub fn known_sites(&self) -> impl Iterator<Item = SocketAddr> {
        self.peers.all.values().filter(|peer| peer.profile.is_some()).map(|peer| peer.contact.address)
    }

    pub fn silent_intakes(&self, now: Time) -> Vec<SocketAddr> {
        let answers = |peer: &Peer| peer.known_profile(now).is_some();
        let intakes = self.peers.intake_addresses().into_iter();
        intakes.filter(|address| !self.peers.all.get(address).is_some_and(answers)).collect()
    }

    /// The other sites that answer, each with its least recent round trip.
    pub fn sites(&self, now: Time) -> Vec<(SocketAddr, Duration)> {
        let site = |(contact, _): (&Contact, _)| (contact.address, contact.round_trip());
        self.peers.live(now).map(site).collect()
    }

    /// The next hop towards an intake, for all that cannot go there directly. It lies up the route of that intake's stream.
    pub fn upstream(&self, now: Time, intake: u8) -> Option<SocketAddr> {
        // A city at the end of the longest route that is allowed has no parent, but a neighbour that has one.
        let has_route = |&&neighbour: &&SocketAddr| {
            self.reach(now, neighbour).is_some_and(|(_, it)| it.routes[usize::from(intake)].is_some())
        };
        self.parents(intake).first().or_else(|| self.neighbours().iter().find(has_route)).copied()
    }

    /// The next hops towards the other intakes, the nearest intake's first. Each first one is nearer to an intake than
    /// this node is, so following those leads in no circle.
    pub fn upstreams(&self, now: Time) -> PerIntake<SocketAddr> {
        let mut intakes = PerIntake::from_iter(self.other_intakes());
        let route = |intake: u8| self.choices[usize::from(intake)].route.as_ref();
        intakes.sort_by_key(|&intake| route(intake).map_or(u32::MAX, |route| route.cost_us));
        intakes.into_iter().filter_map(|intake| self.upstream(now, intake)).collect()
    }

    /// Whom to ask on each try: for a gap a parent, then a neighbour, and so on.
    pub fn repair_source(&self, now: Time, need: Need, tries: u8) -> Option<Source> {
        let turn = usize::from(tries);
        let pool = match need {
            Need::Gap { stream, .. } if turn % 2 == 0 => self.parents(stream),
            _ => &self.peers.neighbours,
        };
        let address = pool.get(turn / 2).or(self.peers.neighbours.first())?;
        // A pull that is repeated before its answer is through the queue only lengthens the queue.
        let source = self.source(now, *address)?;
        Some(Source { round_trip: source.round_trip + 2 * self.health.queue(), ..source })
    }
}
