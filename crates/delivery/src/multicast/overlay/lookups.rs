//! Which other city a feeder or an intake turns to for each need, apart from the push.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_base::timing::BEAT;
use larkspur_push::{Direct, PullReason, PullSource};
use larkspur_types::Time;
use larkspur_types::position::PerIntake;
use larkspur_wire::{CityId, Join, NEIGHBOURS, OverlayRole, Rank};

use super::Overlay;
use super::peers::OverlayPeer;
use super::routes::parents_city;
use crate::contact::Contact;

impl Overlay {
    /// The other heads of a city.
    pub(crate) fn heads_of(&self, now: Time, city: CityId) -> impl Iterator<Item = (Rank, SocketAddr)> {
        let heads = self.peers.live(now).filter(move |(_, profile)| profile.city == city);
        heads.filter_map(|(contact, profile)| match profile.role {
            OverlayRole::Feeder { rank, .. } => Some((rank?, contact.address)),
            OverlayRole::Intake { .. } => None,
        })
    }

    /// The head that a joiner should follow, which is the joiner itself if its city has none.
    pub fn welcome(&mut self, now: Time, join: Join, joiner: SocketAddr) -> SocketAddr {
        self.heads.welcome(now, join, joiner)
    }

    /// For an intake: the head of each city, where both links have room.
    pub fn direct_receivers(&self, now: Time) -> Vec<SocketAddr> {
        if Direct::fits(self.link.bytes_per_s()) { self.heads.with_room(now) } else { Vec::new() }
    }

    /// For an intake: the narrowest link of the best majority of intakes, unless that is too wide to measure.
    pub fn majoritys_link_bytes_per_s(&self) -> Option<u32> {
        let link =
            |intake| self.peers.all.get(&self.intake_address(intake))?.profile.as_ref()?.link_bytes_per_s;
        let links = self.other_intakes().map(link).chain([self.link.bytes_per_s()]);
        let mut links = PerIntake::from_iter(links.map(|link| link.unwrap_or(u32::MAX)));
        links.sort_unstable();
        Some(links[(links.len() - 1) / 2]).filter(|&link| link < u32::MAX)
    }

    /// The capacity of this site's own link, unless that is too wide to measure.
    pub fn link_bytes_per_s(&self) -> Option<u32> {
        self.link.bytes_per_s()
    }

    /// A few of the peers that answer.
    pub fn list(&self, now: Time, rng: &mut fastrand::Rng) -> Vec<SocketAddr> {
        rng.choose_multiple(self.peers.live(now).map(|(contact, _)| contact.address), NEIGHBOURS)
    }

    pub(crate) fn known_sites(&self) -> impl Iterator<Item = SocketAddr> {
        self.peers.all.values().filter(|peer| peer.profile.is_some()).map(|peer| peer.contact.address)
    }

    pub fn silent_intakes(&self, now: Time) -> Vec<SocketAddr> {
        let answers = |peer: &OverlayPeer| peer.known_profile(now).is_some();
        let intakes = self.peers.intake_addresses().into_iter();
        intakes.filter(|address| !self.peers.all.get(address).is_some_and(answers)).collect()
    }

    /// The other sites that answer, each with its least recent round trip.
    pub fn sites(&self, now: Time) -> Vec<(SocketAddr, Duration)> {
        let site = |(contact, _): (&Contact, _)| (contact.address, contact.round_trip());
        self.peers.live(now).map(site).collect()
    }

    /// The next hop towards an intake, for all that cannot go there directly. It lies up the route of that intake's stream.
    pub(crate) fn upstream(&self, now: Time, intake: u8) -> Option<SocketAddr> {
        // A city at the end of the longest route that is allowed has no parent, but a neighbour that has one.
        let has_route = |&&neighbour: &&SocketAddr| {
            self.reach(now, neighbour).is_some_and(|(_, it)| it.routes[usize::from(intake)].is_some())
        };
        self.parents(intake).first().or_else(|| self.neighbours().iter().find(has_route)).copied()
    }

    /// Whether the way through [`Self::upstream`] is faster than a direct path with this round trip.
    pub(crate) fn has_shortcut(&self, intake: u8, round_trip: Duration) -> bool {
        let route = self.choices[usize::from(intake)][0].route();
        route.is_some_and(|route| Duration::from_micros(route.cost_us.into()) + BEAT < round_trip / 2)
    }

    /// The next hops towards the other intakes, the nearest intake's first. Each first one is nearer to an intake than
    /// this node is, so following those leads in no circle.
    pub fn upstreams(&self, now: Time) -> PerIntake<SocketAddr> {
        let mut intakes = PerIntake::from_iter(self.other_intakes());
        let route = |intake: u8| self.choices[usize::from(intake)][0].route();
        intakes.sort_by_key(|&intake| route(intake).map_or(u32::MAX, |route| route.cost_us));
        intakes.into_iter().filter_map(|intake| self.upstream(now, intake)).collect()
    }

    /// Whom to ask on each try: for a gap a parent, then a stand-in, and so on.
    pub fn repair_source(&self, now: Time, need: PullReason, tries: u8) -> Option<PullSource> {
        let turn = usize::from(tries);
        match need {
            // Of two feeders, the one that has the first way reads the backlog.
            PullReason::Backlog { stream } if !self.takes_first_way(stream) => None,
            PullReason::Gap { stream, .. } | PullReason::Backlog { stream } => {
                let parent = self.parents(stream).get(turn / 2).and_then(|&parent| self.source(now, parent));
                let nearest = self.is_stub.then(|| self.stand_in(now, stream, 0)).flatten();
                // A stub has no other way, and its parent for a far stream may be far too.
                if nearest.is_some_and(|near| parent.is_none_or(|it| near.round_trip < it.round_trip)) {
                    return self.stand_in(now, stream, turn % 3);
                }
                parent.filter(|_| turn % 2 == 0).or_else(|| self.stand_in(now, stream, turn / 2))
            }
            PullReason::News { stream } => self.stand_in(now, stream, turn % 4),
        }
    }

    /// The best has rank zero.
    pub(crate) fn stand_in(&self, now: Time, stream: u8, rank: usize) -> Option<PullSource> {
        let ranked = self.stand_ins(now, stream);
        ranked.get(rank).or(ranked.first()).map(|it| it.0)
    }

    /// The peers from which to pull a frame that has failed to come, each with how soon it would then be here.
    ///
    /// One that is fed through this city lacks the same frames, and so may one that is fed through the parent's. A stub
    /// mostly loses them on its last hop, so any other city will do.
    pub(super) fn stand_ins(&self, now: Time, stream: u8) -> Vec<(PullSource, Duration)> {
        let own = self.choices[usize::from(stream)][0].route();
        let missed = own.map_or(Duration::ZERO, |it| Duration::from_micros(it.cost_us.into()) + 3 * BEAT);
        let parent = self.choices[usize::from(stream)][0].address().and_then(|it| self.reach(now, it));
        let peers = self.peers.known(now).filter(|(_, it)| !self.is_fellow_feeder(it));
        let mut ranked = Vec::from_iter(peers.map(|(contact, profile)| {
            let (source, route) = (contact.source(), profile.routes[usize::from(stream)].as_ref());
            let passes = |city: &[u8; 2]| route.is_none_or(|route| route.transit.contains(city));
            let there = Duration::from_micros(route.map_or(0, |route| route.cost_us.into()));
            let here = (missed + source.round_trip).max(there + source.round_trip * 2 / 3);
            (
                (
                    passes(&self.city.tag()),
                    contact.is_doubtful() || profile.link_bytes_per_s.is_some(),
                    match self.is_stub {
                        true => parent.is_some_and(|(_, it)| it.city == profile.city),
                        false => own.and_then(parents_city).as_ref().is_some_and(passes),
                    },
                    here,
                ),
                source,
            )
        }));
        ranked.sort_by_key(|&(rank, _)| rank);
        ranked.into_iter().map(|((.., here), source)| (source, here)).collect()
    }
}
