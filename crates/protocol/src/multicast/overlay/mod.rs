//! The wide-area network of heads and intakes: who is there, how far away, and who feeds which stream.

mod advice;
mod builder;
mod direct;
mod gossip;
mod health;
mod peers;
mod planner;
mod routes;
mod slack;
mod sources;
mod sticky_parent;
mod subscriptions;
mod tree;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;

use crate::config::Config;
use crate::contact::Source;
use crate::context::Context;
use crate::datagram::Network;
use crate::event::Shedding;
use crate::frame::Frame;
use crate::position::PerIntake;
use crate::wire::{Advice, CityId, Neighbours, Profile, Site};
use direct::DirectPush;
use health::Health;
use peers::Peers;
use planner::Planner;
use routes::Choice;
use sticky_parent::StickyParent;

pub(crate) struct Overlay {
    city: CityId,
    /// The stream that starts here, at an intake.
    own_stream: Option<u8>,
    peers: Peers,
    health: Health,
    /// Whether the link is impaired, and what is shed, as last announced.
    link: (bool, Shedding),
    choices: PerIntake<Choice>,
    sticky_parents: PerIntake<StickyParent>,
    /// Only an intake has these two.
    planner: Option<Planner>,
    direct: Option<DirectPush>,
    advice: PerIntake<Advice>,
    links_sent_at: Time,
    /// How many peers the last message of links went past.
    links_sent: usize,
    /// Joiners that were told to be head, so that those who come just after are sent to them.
    designated: BTreeMap<CityId, (SocketAddr, Time)>,
    alert_until: Time,
    next_choice: Time,
    next_round: Time,
    /// Whether to ask the next peer whom it knows.
    wants_list: bool,
    last_answer: Time,
}

impl Overlay {
    pub fn new(now: Time, config: &Config, own_stream: Option<u8>) -> Self {
        let city = CityId::of(&config.city);
        Self {
            city,
            own_stream,
            peers: Peers::new(now, config),
            health: Health::default(),
            link: Default::default(),
            choices: config.intakes.iter().map(|_| Choice::default()).collect(),
            sticky_parents: config.intakes.iter().map(|_| StickyParent::default()).collect(),
            planner: own_stream.map(|stream| Planner::new(now, stream, Site { city, is_intake: true })),
            direct: own_stream.map(|_| DirectPush::new(&config.tuning)),
            advice: config.intakes.iter().map(|_| Advice::default()).collect(),
            links_sent_at: Time::ZERO,
            links_sent: 0,
            designated: BTreeMap::new(),
            alert_until: now,
            next_choice: now,
            next_round: now,
            wants_list: true,
            last_answer: now,
        }
    }

    /// Takes a new frame of an intake's own stream.
    pub fn push_directly(&mut self, now: Time, frame: &Frame, cx: &Context) {
        self.direct.iter_mut().for_each(|direct| direct.enqueue(now, frame, cx.tuning()));
    }

    /// Returns when to call again.
    pub fn send_direct_push(&mut self, now: Time, cx: &mut Context, network: &mut impl Network) -> Time {
        self.direct.as_mut().map_or(Time::NEVER, |direct| direct.send(now, cx, network))
    }

    pub fn learn(&mut self, now: Time, address: SocketAddr) {
        self.peers.learn(now, address);
    }

    pub fn place_intake(&mut self, now: Time, index: u8, address: SocketAddr, epoch: u32) {
        self.peers.place_intake(now, index, address, epoch);
    }

    pub fn intake_address(&self, index: u8) -> SocketAddr {
        self.peers.intakes[usize::from(index)].0
    }

    /// The index of every intake but this node's own.
    pub fn other_intakes(&self) -> impl Iterator<Item = u8> + use<> {
        let own = self.own_stream;
        (0..self.peers.intakes.len() as u8).filter(move |&index| Some(index) != own)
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

    pub fn silent_for(&self, now: Time) -> Duration {
        now - self.last_answer
    }

    pub fn excuse_silence(&mut self, now: Time) {
        self.last_answer = now;
        self.peers.all.values_mut().for_each(|peer| peer.contact.excuse());
    }

    pub fn loss_percent(&self) -> f32 {
        self.health.loss_percent()
    }

    pub fn neighbours(&self) -> &Neighbours {
        &self.peers.neighbours
    }
}
