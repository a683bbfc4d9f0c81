//! Some of the other feeders and all the intakes: where they are, how far away, and whether they still answer.
//!
//! A node keeps only those that come nearest to being its parents, so nothing here grows with the number of sites.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use larkspur_base::Config;
use larkspur_base::timing::{
    LAG_ALLOWANCE, LONGEST_QUEUE, PEER_STALE_AFTER, TREE_OUTLASTS_SPLIT_FOR, WIDE_RETRY,
};
use larkspur_push::Subscription;
use larkspur_types::Time;
use larkspur_types::position::{MAX_INTAKES, PerIntake, widen};
use larkspur_wire::{CityId, MAX_SITES, NEIGHBOURS, NearestSites, Profile, WAYS};

use crate::contact::Contact;

/// Besides intakes, seeds, neighbours, parents and children.
const PEERS_KEPT: usize = 64;
/// Further askers are answered, but not remembered.
const MAX_PEERS: usize = WAYS * MAX_SITES;
/// One burst can fill a link of less than this, so its site is a *stub*.
const STUB_BYTES_PER_S: u32 = 15_000_000;

pub(super) fn is_stub(link_bytes_per_s: Option<u32>) -> bool {
    link_bytes_per_s.is_some_and(|link| link < STUB_BYTES_PER_S)
}

pub(super) struct OverlayPeer {
    pub contact: Contact,
    /// Absent for a node that is not, or is no longer, a feeder or an intake.
    pub profile: Option<Profile>,
    /// For each stream, whether this node is among the children in that profile.
    pub counts_us: [bool; MAX_INTAKES],
    /// For each stream, whether its last answer showed newer frames than this node had.
    pub was_ahead: [bool; MAX_INTAKES],
    /// When its profile or a push last came.
    pub heard: Time,
    pub answered: Time,
    pub pushed: Time,
    /// When the last lull in its pushes ended.
    pub pushing_since: Time,
    /// What it is being asked to push, once it has been a parent.
    pub subscription: Option<Subscription>,
    /// What it has asked this node to push.
    pub wants: Subscription,
    /// When this node's subscription or routes changed, if the peer has not yet answered an ask that says so.
    pub news_since: Option<Time>,
    /// How much worse it is than the present parent, in the stream where that is least.
    pub shortfall_us: f32,
}

impl OverlayPeer {
    /// Its last profile, however old, unless it has stopped answering.
    pub fn known_profile(&self, now: Time) -> Option<&Profile> {
        self.profile.as_ref().filter(|_| self.contact.has_answered() && !self.contact.is_lost(now))
    }

    pub fn live_profile(&self, now: Time) -> Option<&Profile> {
        if now - self.heard < PEER_STALE_AFTER { self.known_profile(now) } else { None }
    }

    /// Whether it has stopped both pushing and answering, for longer than a common stall. Of one that seldom pushes, so
    /// short a silence shows only that two asks were lost.
    pub fn is_silent(&self, now: Time) -> bool {
        let was_steady =
            self.pushed - self.pushing_since > LONGEST_QUEUE && self.heard - self.pushed < WIDE_RETRY;
        // A full socket drops asks. Such a parent is left only for a better one.
        let is_only_swamped = self.is_lagging() && now - self.pushed < LONGEST_QUEUE;
        self.contact.is_lost(now) && !is_only_swamped
            || (was_steady || !self.is_parent())
                && self.contact.is_doubtful()
                && self.contact.is_overdue(now, 2 * WIDE_RETRY)
                && now - self.heard > LONGEST_QUEUE
    }

    /// Whether it has said that it is short of processor time.
    pub fn is_lagging(&self) -> bool {
        self.profile.as_ref().is_some_and(|it| u128::from(it.lag_ms) > LAG_ALLOWANCE.as_millis())
    }

    pub fn is_stub(&self) -> bool {
        self.profile.as_ref().is_some_and(|it| is_stub(it.link_bytes_per_s))
    }

    pub fn is_parent(&self) -> bool {
        self.subscription.as_ref().is_some_and(|it| !it.is_empty())
    }

    /// One that has fallen silent is still pushed to, in case it is only cut off, but takes up no place.
    pub fn is_child(&self, now: Time) -> bool {
        now - self.heard < PEER_STALE_AFTER && !self.wants.is_empty()
    }

    pub fn tell(&mut self, now: Time) {
        self.news_since = Some(now);
        self.contact.ask_soon();
    }

    /// Asks it, unless an answer is on its way.
    pub fn refresh(&mut self, now: Time) {
        if self.news_since.is_none() {
            self.tell(now);
        }
    }
}

pub(super) struct OverlayPeers {
    own: SocketAddr,
    pub all: BTreeMap<SocketAddr, OverlayPeer>,
    /// Those that others have named, and that have yet to be asked. The newest is last.
    pub strangers: VecDeque<SocketAddr>,
    /// Each intake's address and the epoch in which it was seen there. These are never forgotten.
    pub intakes: PerIntake<(SocketAddr, u32)>,
    /// The indexes of those that have not been removed.
    pub present: PerIntake<u8>,
    seeds: Vec<SocketAddr>,
    pub neighbours: NearestSites,
}

impl OverlayPeers {
    pub fn new(now: Time, config: &Config) -> Self {
        let mut peers = Self {
            own: config.address,
            all: BTreeMap::new(),
            strangers: VecDeque::new(),
            intakes: PerIntake::new(),
            present: PerIntake::new(),
            seeds: Vec::new(),
            neighbours: NearestSites::new(),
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

    /// It is asked at the next tick.
    pub fn learn(&mut self, now: Time, address: SocketAddr) {
        if address != self.own && self.all.len() < MAX_PEERS {
            self.all.entry(address).or_insert_with(|| OverlayPeer {
                contact: Contact::new(address),
                profile: None,
                counts_us: [false; _],
                was_ahead: [false; _],
                heard: now,
                answered: Time::ZERO,
                pushed: Time::ZERO,
                pushing_since: Time::ZERO,
                subscription: None,
                wants: Subscription::default(),
                news_since: None,
                shortfall_us: f32::INFINITY,
            });
        }
    }

    /// It is asked when its turn comes, unless too many newer ones are named first.
    pub fn hear_of(&mut self, address: SocketAddr) {
        if address != self.own && !self.all.contains_key(&address) && !self.strangers.contains(&address) {
            self.strangers.drain(..self.strangers.len().saturating_sub(PEERS_KEPT));
            self.strangers.push_back(address);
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

    pub fn known(&self, now: Time) -> impl Iterator<Item = (&Contact, &Profile)> {
        self.all.values().filter_map(move |peer| Some((&peer.contact, peer.known_profile(now)?)))
    }

    /// Forgets those that are long gone or of least use, and finds the nearest. One that `is_cut_off` cannot tell who
    /// is gone, and any of them may be its way back.
    pub fn review(&mut self, now: Time, city: CityId, is_cut_off: bool) {
        let intakes = self.intake_addresses();
        let is_spare = |(address, peer): &(&SocketAddr, &OverlayPeer)| {
            let is_pinned =
                [&intakes[..], &self.seeds, &self.neighbours].iter().any(|it| it.contains(address));
            let is_awaited =
                !peer.contact.is_lost(now) && (peer.news_since.is_some() || !peer.contact.has_answered());
            !(is_pinned || is_awaited || peer.is_parent() || peer.is_child(now))
        };
        let is_gone = |peer: &OverlayPeer| {
            peer.profile.is_none() || !is_cut_off && now - peer.heard > TREE_OUTLASTS_SPLIT_FOR
        };
        let spare = self.all.iter().filter(is_spare);
        let mut spare =
            Vec::from_iter(spare.map(|(&address, it)| (is_gone(it), it.shortfall_us as u64, address)));
        spare.sort_unstable();
        for (rank, (is_gone, _, address)) in spare.into_iter().enumerate() {
            if is_gone || rank >= PEERS_KEPT {
                self.all.remove(&address);
            }
        }

        let others =
            self.known(now).filter(|(_, profile)| profile.city != city || profile.intake().is_some());
        let mut nearest = Vec::from_iter(others.map(|(contact, _)| (contact.round_trip(), contact.address)));
        nearest.sort_unstable();
        // Silent neighbours keep any spare places, or a city that was long cut off would know nobody.
        let nearest: NearestSites =
            nearest.into_iter().take(NEIGHBOURS).map(|(_, address)| address).collect();
        let silent = self.neighbours.iter().filter(|address| !nearest.contains(address));
        self.neighbours = nearest.iter().chain(silent).copied().take(NEIGHBOURS).collect();
    }
}
