//! The wide-area network of feeders and intakes: who is there, how far away, and who feeds which stream.
//!
//! Each feeder keeps its own view of it, and takes its parents from the same way through other cities.

mod advice;
mod builder;
mod gossip;
mod health;
mod peers;
mod planner;
mod routes;
mod sources;
mod subscriptions;
mod tree;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;

use crate::backpressure::Queue;
use crate::config::Config;
use crate::contact::Source;
use crate::position::{PerIntake, widen};
use crate::timing::{BEAT, PEER_STALE_AFTER, TICK};
use crate::wire::{
    Advice, CityId, CityView, LinkState, MemberReport, Neighbours, Profile, Site, Spacing, Subscription, Way,
};
use health::Health;
use peers::Peers;
use planner::Planner;
use routes::Choice;

/// An ask that is due.
pub(crate) struct Turn {
    pub address: SocketAddr,
    pub subscribe: Option<Subscription>,
    pub wants_peers: bool,
    pub member: Option<MemberReport>,
}

impl Turn {
    pub fn plain(address: SocketAddr) -> Self {
        Self { address, subscribe: None, wants_peers: false, member: None }
    }

    /// It ends a subscription.
    pub fn goodbye(address: SocketAddr) -> Self {
        Self { subscribe: Some(Subscription::default()), ..Self::plain(address) }
    }
}

pub(crate) struct Overlay {
    city: CityId,
    /// The stream that starts here, at an intake.
    own_stream: Option<u8>,
    way: Way,
    is_one_machine: bool,
    peers: Peers,
    health: Health,
    /// As last announced.
    link: LinkState,
    choices: PerIntake<Choice>,
    /// For each stream, the last first parent that was at the advised site.
    planned_parents: PerIntake<Option<SocketAddr>>,
    city_spacings: PerIntake<Spacing>,
    /// Only an intake has one.
    planner: Option<Planner>,
    advice: PerIntake<Advice>,
    links_sent_at: Time,
    /// How many peers the last message of links went past.
    links_sent: usize,
    /// Joiners that were told to be head, so that later ones are sent to them until they are heard as heads.
    designated: BTreeMap<CityId, (SocketAddr, Time)>,
    next_choice: Time,
    next_round: Time,
    /// Whether to ask the next peer whom it knows.
    wants_list: bool,
    has_heard_others: bool,
    /// Since another site answered. Counting ticks excuses this node's own stalls.
    silent_ticks: u32,
}

impl Overlay {
    pub fn new(now: Time, config: &Config, own_stream: Option<u8>) -> Self {
        let city = CityId::of(&config.city);
        Self {
            city,
            own_stream,
            way: Way::ONLY,
            is_one_machine: true,
            peers: Peers::new(now, config),
            health: Health::default(),
            link: LinkState::Sound,
            choices: config.intakes.iter().map(|_| Choice::default()).collect(),
            planned_parents: config.intakes.iter().map(|_| None).collect(),
            city_spacings: config.intakes.iter().map(|_| Spacing::new(BEAT)).collect(),
            planner: own_stream.map(|stream| Planner::new(now, stream, Site { city, is_intake: true })),
            advice: config.intakes.iter().map(|_| Advice::default()).collect(),
            links_sent_at: Time::ZERO,
            links_sent: 0,
            designated: BTreeMap::new(),
            next_choice: now,
            next_round: now,
            wants_list: true,
            has_heard_others: false,
            silent_ticks: 0,
        }
    }

    /// The roster has changed, and has given the `moved` indexes new addresses.
    pub fn follow_roster(&mut self, now: Time, config: &Config, moved: &[u8]) {
        let intakes = config.intakes.len();
        self.peers.follow_roster(now, config, moved);
        widen(&mut self.choices, intakes, Choice::default);
        widen(&mut self.planned_parents, intakes, || None);
        widen(&mut self.city_spacings, intakes, || Spacing::new(BEAT));
        widen(&mut self.advice, intakes, Advice::default);
    }

    /// Takes a feeder's place in its city. A new feeder starts from the head's neighbours.
    pub fn follow_view(&mut self, now: Time, view: &CityView) {
        (self.way, self.is_one_machine) = (view.way, view.is_one_machine);
        if self.peers.neighbours.is_empty() {
            view.neighbours.iter().for_each(|&address| self.learn(now, address));
            self.peers.neighbours.clone_from(&view.neighbours);
        }
    }

    /// Those two pass each other frames inside their city, and have no route through each other.
    fn is_fellow_feeder(&self, profile: &Profile) -> bool {
        self.own_stream.is_none() && profile.site() == Site { city: self.city, is_intake: false }
    }

    pub fn learn(&mut self, now: Time, address: SocketAddr) {
        self.peers.learn(now, address);
    }

    /// Forgets what a peer has said of itself, and asks it afresh.
    pub fn relearn(&mut self, now: Time, address: SocketAddr) {
        self.peers.all.remove(&address);
        self.learn(now, address);
    }

    pub fn place_intake(&mut self, now: Time, index: u8, address: SocketAddr, epoch: u32) {
        self.peers.place_intake(now, index, address, epoch);
    }

    pub fn intake_address(&self, index: u8) -> SocketAddr {
        self.peers.intakes[usize::from(index)].0
    }

    /// The index of every intake but this node's own, and those that have been removed.
    pub fn other_intakes(&self) -> impl Iterator<Item = u8> + use<> {
        let own = self.own_stream;
        self.peers.present.clone().into_iter().filter(move |&index| Some(index) != own)
    }

    pub fn other_intake_at(&self, address: SocketAddr) -> Option<u8> {
        self.other_intakes().find(|&index| self.intake_address(index) == address)
    }

    /// A peer that answers.
    pub fn reach(&self, now: Time, address: SocketAddr) -> Option<(Source, &Profile)> {
        let peer = self.peers.all.get(&address)?;
        Some((peer.contact.source(), peer.live_profile(now)?))
    }

    pub fn source(&self, now: Time, address: SocketAddr) -> Option<Source> {
        self.reach(now, address).map(|(source, _)| source)
    }

    /// Whether an intake finds its link worse than this node finds its own. Two nodes cannot both say so.
    pub fn has_worse_link(&self, now: Time, intake: u8) -> bool {
        self.reach(now, self.intake_address(intake)).is_some_and(|(_, it)| it.link > self.link)
    }

    /// Whether no other site has answered for long. It then lets another edge try, in case the fault is its own.
    pub fn is_isolated(&self) -> bool {
        TICK * self.silent_ticks > PEER_STALE_AFTER
    }

    pub fn is_connected(&self) -> bool {
        self.has_heard_others && TICK * self.silent_ticks < PEER_STALE_AFTER / 2
    }

    pub fn hear_queue(&mut self, now: Time, queue: Option<Queue>) {
        self.health.hear_queue(now, queue);
    }

    pub fn hear_capacity(&mut self, now: Time, link_bytes_per_s: Option<u64>, pushed_bytes_per_s: u32) {
        self.health.hear_capacity(now, link_bytes_per_s, pushed_bytes_per_s);
    }

    pub fn hear_rate(&mut self, now: Time, purges_per_s: u32) {
        self.health.hear_rate(now, purges_per_s);
    }

    pub fn is_overflowing(&self) -> bool {
        !self.health.queue().is_zero()
    }

    pub fn standing_queue(&self) -> Duration {
        self.health.standing_queue()
    }

    pub fn is_sound(&self) -> bool {
        self.link == LinkState::Sound
    }

    pub fn is_thin(&self) -> bool {
        self.link == LinkState::Thin
    }

    pub fn is_lossy(&self) -> bool {
        self.health.is_lossy()
    }

    pub fn loss_percent(&self) -> f32 {
        self.health.loss_percent()
    }

    pub fn neighbours(&self) -> &Neighbours {
        &self.peers.neighbours
    }
}
