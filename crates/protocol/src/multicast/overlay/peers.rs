//! The other feeders and intakes: where they are, how far away, and whether they still answer.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use larkspur_types::Time;

use crate::config::Config;
use crate::contact::Contact;
use crate::position::{MAX_INTAKES, PerIntake, widen};
use crate::timing::{PARENT_LINGERS_FOR, PEER_STALE_AFTER, TREE_OUTLASTS_SPLIT_FOR};
use crate::wire::{CityId, LinkState, NEIGHBOURS, Neighbours, Profile, Site, Subscription};

/// Further addresses are ignored until some are forgotten.
pub(super) const MAX_PEERS: usize = 4096;

pub(super) struct Peer {
    pub contact: Contact,
    /// Absent for a node that is not, or is no longer, a feeder or an intake.
    pub profile: Option<Profile>,
    /// When its profile or a push last came.
    pub heard: Time,
    pub pushed: Time,
    /// When it was last chosen as a parent for each stream.
    pub chosen: [Option<Time>; MAX_INTAKES],
    /// What it is being asked to push.
    pub subscription: Subscription,
    /// It takes a stream from this node.
    pub is_child: bool,
    /// When this node's subscription or routes changed, if the peer has not yet answered an ask that says so.
    pub news_since: Option<Time>,
    /// It has not been heard since this node lost a parent, and may have gone with it.
    pub is_suspect: bool,
}

impl Peer {
    /// Its last profile, however old, unless it has stopped answering.
    pub fn known_profile(&self, now: Time) -> Option<&Profile> {
        self.profile.as_ref().filter(|_| self.contact.has_answered() && !self.contact.is_lost(now))
    }

    pub fn live_profile(&self, now: Time) -> Option<&Profile> {
        if now - self.heard < PEER_STALE_AFTER { self.known_profile(now) } else { None }
    }

    /// A dropped parent lingers, so that the change leaves no gap, unless either end's link is in trouble.
    pub fn is_wanted(&self, now: Time, stream: u8, is_own_link_thin: bool) -> bool {
        let lingers = !is_own_link_thin && self.link() == LinkState::Sound;
        self.chosen[usize::from(stream)]
            .is_some_and(|at| at == now || lingers && now - at < PARENT_LINGERS_FOR)
    }

    pub fn link(&self) -> LinkState {
        self.profile.as_ref().map_or(LinkState::Sound, |profile| profile.link)
    }

    /// A thin peer hears the news with the next ask, or all who turn from it at once would fill its link again.
    pub fn tell(&mut self, now: Time) {
        self.news_since = Some(now);
        if self.link() != LinkState::Thin {
            self.contact.ask_soon();
        }
    }
}

pub(super) struct Peers {
    own: SocketAddr,
    pub all: BTreeMap<SocketAddr, Peer>,
    /// Each intake's address and the epoch in which it was seen there. These are never forgotten.
    pub intakes: PerIntake<(SocketAddr, u32)>,
    /// The indexes of those that have not been removed.
    pub present: PerIntake<u8>,
    seeds: Vec<SocketAddr>,
    pub neighbours: Neighbours,
}

impl Peers {
    pub fn new(now: Time, config: &Config) -> Self {
        let mut peers = Self {
            own: config.address,
            all: BTreeMap::new(),
            intakes: PerIntake::new(),
            present: PerIntake::new(),
            seeds: Vec::new(),
            neighbours: Neighbours::new(),
        };
        peers.follow_roster(now, config, &[]);
        peers
    }

    pub fn follow_roster(&mut self, now: Time, config: &Config, moved: &[u8]) {
        self.intakes.extend(config.intakes[self.intakes.len()..].iter().map(|&address| (address, 0)));
        for index in moved.iter().copied().map(usize::from) {
            self.intakes[index].0 = config.intakes[index];
        }
        self.present = (0..self.intakes.len() as u8).filter(|&index| config.roster.has(index)).collect();
        self.seeds.clone_from(&config.seeds);
        for address in config.present_intakes().chain(config.seeds.iter().copied()) {
            self.learn(now, address);
        }
        for profile in self.all.values_mut().filter_map(|peer| peer.profile.as_mut()) {
            widen(&mut profile.routes, config.intakes.len(), || None);
        }
    }

    pub fn intake_addresses(&self) -> PerIntake<SocketAddr> {
        self.present.iter().map(|&index| self.intakes[usize::from(index)].0).collect()
    }

    pub fn learn(&mut self, now: Time, address: SocketAddr) {
        if address != self.own && self.all.len() < MAX_PEERS {
            self.all.entry(address).or_insert_with(|| Peer {
                contact: Contact::new(address),
                profile: None,
                heard: now,
                pushed: Time::ZERO,
                chosen: [None; MAX_INTAKES],
                subscription: Subscription::default(),
                is_child: false,
                news_since: None,
                is_suspect: false,
            });
        }
    }

    pub fn place_intake(&mut self, now: Time, index: u8, address: SocketAddr, epoch: u32) {
        if epoch >= self.intakes[usize::from(index)].1 {
            self.intakes[usize::from(index)] = (address, epoch);
            self.learn(now, address);
        }
    }

    /// A parent is seldom lost alone, and each further dead one would take as long to find out. So all are asked at
    /// once, but for those that are being watched anyway.
    pub fn call_roll(&mut self, now: Time, is_watched: impl Fn(SocketAddr) -> bool) {
        for (&address, peer) in &mut self.all {
            if !peer.is_suspect && !is_watched(address) && peer.known_profile(now).is_some() {
                peer.is_suspect = true;
                peer.contact.ask_soon();
            }
        }
    }

    pub fn live(&self, now: Time) -> impl Iterator<Item = (&Contact, &Profile)> {
        self.all.values().filter_map(move |peer| Some((&peer.contact, peer.live_profile(now)?)))
    }

    /// Forgets those that are long gone, and finds the nearest. One that `is_cut_off` cannot tell who is gone, and any
    /// of them may be its way back.
    pub fn review(&mut self, now: Time, city: CityId, is_cut_off: bool) {
        let intakes = self.intake_addresses();
        let is_pinned = |address: &SocketAddr| {
            intakes.contains(address) || self.seeds.contains(address) || self.neighbours.contains(address)
        };
        self.all.retain(|address, peer| {
            is_cut_off && peer.profile.is_some()
                || now - peer.heard < TREE_OUTLASTS_SPLIT_FOR
                || peer.known_profile(now).is_some()
                || !peer.subscription.is_empty()
                || is_pinned(address)
        });

        let own_site = Site { city, is_intake: false };
        let known = self.all.values().filter_map(|peer| Some((&peer.contact, peer.known_profile(now)?)));
        let others = known.filter(|(_, profile)| profile.site() != own_site);
        let mut nearest = Vec::from_iter(others.map(|(contact, _)| (contact.round_trip(), contact.address)));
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
