//! The other heads and intakes: where they are, how far away, and whether they still answer.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use larkspur_types::Time;

use super::health::Health;
use super::routes::toll_us;
use crate::config::Config;
use crate::contact::Contact;
use crate::position::{MAX_INTAKES, PerIntake};
use crate::timing::{
    PARENT_LINGERS_FOR, PARENT_SUSPECT_AFTER, PEER_STALE_AFTER, TICK, TREE_OUTLASTS_SPLIT_FOR,
};
use crate::wire::{NEIGHBOURS, Neighbours, Profile, StreamMask, Subscription};

/// Further addresses are ignored until some are forgotten.
pub(super) const MAX_PEERS: usize = 4096;

pub(super) struct Peer {
    pub contact: Contact,
    /// Absent for a node that is not, or is no longer, a head or an intake.
    pub profile: Option<Profile>,
    /// When its profile or a push last came.
    pub heard: Time,
    pub pushed: Time,
    /// When it was last chosen as a parent for each stream.
    pub chosen: [Option<Time>; MAX_INTAKES],
    /// The streams for which it was last chosen only because traffic is sparse.
    pub spare: StreamMask,
    /// What it is being asked to push.
    pub subscription: Subscription,
    /// It takes a stream from this node.
    pub is_child: bool,
    /// When this node's subscription or routes changed, if the peer has not yet answered an ask that says so.
    pub news_since: Option<Time>,
}

impl Peer {
    /// Its last profile, however old, unless it has stopped answering.
    pub fn known_profile(&self, now: Time) -> Option<&Profile> {
        self.profile.as_ref().filter(|_| self.contact.last_answered().is_some() && !self.contact.is_lost(now))
    }

    pub fn live_profile(&self, now: Time) -> Option<&Profile> {
        if now - self.heard < PEER_STALE_AFTER { self.known_profile(now) } else { None }
    }

    /// Its pushes have just stopped, and its answers too. It may not be lost, but another parent costs little.
    pub fn is_suspect(&self, now: Time) -> bool {
        (PARENT_SUSPECT_AFTER..PEER_STALE_AFTER).contains(&(now - self.pushed))
            && self.contact.is_overdue(now, PARENT_SUSPECT_AFTER)
    }

    /// One that has never answered may hear this node all the same.
    pub fn takes_direct_push(&self) -> bool {
        self.profile.as_ref().map_or(self.contact.last_answered().is_none(), |it| !it.is_choked)
    }

    pub fn is_avoided(&self, own: &Health) -> bool {
        self.profile.as_ref().is_some_and(|it| toll_us(it.is_impaired, own.is_impaired()) > 0)
    }

    /// The streams to take from it. A dropped parent lingers, unless either end's link has no room for that.
    pub fn wanted(&self, now: Time, own: &Health) -> StreamMask {
        let is_choked = own.is_thin() || self.profile.as_ref().is_some_and(|it| it.is_choked);
        let lingers_for = if is_choked { TICK } else { PARENT_LINGERS_FOR };
        let wanted = (0..).zip(self.chosen).filter(|(_, at)| at.is_some_and(|at| now - at < lingers_for));
        wanted.fold(0, |mask, (stream, _)| mask | 1 << stream)
    }

    pub fn tell(&mut self, now: Time) {
        self.news_since = Some(now);
        self.contact.ask_soon();
    }
}

pub(super) struct Peers {
    own: SocketAddr,
    pub all: BTreeMap<SocketAddr, Peer>,
    /// Each intake's address and the epoch in which it was seen there. These are never forgotten.
    pub intakes: PerIntake<(SocketAddr, u32)>,
    seeds: Vec<SocketAddr>,
    pub neighbours: Neighbours,
}

impl Peers {
    pub fn new(now: Time, config: &Config) -> Self {
        let mut peers = Self {
            own: config.address,
            all: BTreeMap::new(),
            intakes: config.intakes.iter().map(|&address| (address, 0)).collect(),
            seeds: config.seeds.clone(),
            neighbours: Neighbours::new(),
        };
        config.intakes.iter().chain(&config.seeds).for_each(|&address| peers.learn(now, address));
        peers
    }

    pub fn learn(&mut self, now: Time, address: SocketAddr) {
        if address != self.own && self.all.len() < MAX_PEERS {
            self.all.entry(address).or_insert_with(|| Peer {
                contact: Contact::new(address),
                profile: None,
                heard: now,
                pushed: Time::ZERO,
                chosen: [None; MAX_INTAKES],
                spare: 0,
                subscription: Subscription::default(),
                is_child: false,
                news_since: None,
            });
        }
    }

    pub fn place_intake(&mut self, now: Time, index: u8, address: SocketAddr, epoch: u32) {
        if epoch >= self.intakes[usize::from(index)].1 {
            self.intakes[usize::from(index)] = (address, epoch);
            self.learn(now, address);
        }
    }

    pub fn live(&self, now: Time) -> impl Iterator<Item = (&Contact, &Profile)> {
        self.all.values().filter_map(move |peer| Some((&peer.contact, peer.live_profile(now)?)))
    }

    /// Forgets those that are long gone, and finds the nearest.
    pub fn review(&mut self, now: Time) {
        let is_pinned = |address: &SocketAddr| {
            self.intakes.iter().any(|(intake, _)| intake == address)
                || self.seeds.contains(address)
                || self.neighbours.contains(address)
        };
        self.all.retain(|address, peer| {
            now - peer.heard < TREE_OUTLASTS_SPLIT_FOR
                || peer.known_profile(now).is_some()
                || peer.subscription.streams != 0
                || is_pinned(address)
        });

        let known = self.all.values().filter(|peer| peer.known_profile(now).is_some());
        let mut nearest: Vec<_> =
            known.map(|peer| (peer.contact.round_trip(), peer.contact.address)).collect();
        if nearest.len() > NEIGHBOURS {
            nearest.select_nth_unstable(NEIGHBOURS);
            nearest.truncate(NEIGHBOURS);
        }
        nearest.sort_unstable();
        // Silent neighbours keep any spare places, or a city that was long cut off would know nobody.
        let nearest: Neighbours = nearest.into_iter().map(|(_, address)| address).collect();
        let silent = self.neighbours.iter().filter(|address| !nearest.contains(address));
        self.neighbours = nearest.iter().chain(silent).copied().take(NEIGHBOURS).collect();
    }
}
