//! The wide-area network of heads and intakes: who is there, how far away, and who feeds which stream.

mod advice;
mod planner;
mod routes;
mod sticky_parent;
mod tree;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use arrayvec::ArrayVec;
use larkspur_types::Time;

use crate::config::{Config, Tuning};
use crate::contact::{Contact, Source, Turn};
use crate::context::Context;
use crate::event::{Event, RouteCause};
use crate::position::{MAX_INTAKES, PerIntake};
use crate::timing::{
    ASK_ANY_HEAD, ASK_GRANTOR, ASK_INTAKE, Cadence, GRANTOR_HYSTERESIS, HEAD_DESIGNATED_FOR,
    PARENT_LINGERS_FOR, PEER_FORGOTTEN_AFTER, PEER_LIST_INTERVAL, WIDE_RETRY,
};
use crate::wire::{
    Advice, CityId, LogStanding, NEIGHBOURS, Neighbours, OverlayRole, Profile, Rank, Route, Site, Slack,
    StreamMask, Subscription, log_distance_us,
};
use planner::Planner;
use routes::{Candidate, Choice, INTAKE_TRANSIT_US, usable_route};
use sticky_parent::StickyParent;

/// Further addresses are ignored until some are forgotten.
const MAX_PEERS: usize = 4096;
const PEERS_IN_A_LIST: usize = 64;

struct Peer {
    contact: Contact,
    /// Absent for a node that is not, or is no longer, a head or an intake.
    profile: Option<Profile>,
    profile_heard: Time,
    cadence: Cadence,
    wanted_until: [Time; MAX_INTAKES],
    subscribed: StreamMask,
    /// The streams for which it was last chosen only because traffic is sparse.
    spare: StreamMask,
}

impl Peer {
    fn live_profile(&self, now: Time) -> Option<&Profile> {
        let answers = self.contact.last_answered().is_some() && !self.contact.is_lost(now, self.cadence);
        self.profile.as_ref().filter(|_| answers)
    }
}

pub(crate) struct Overlay {
    address: SocketAddr,
    city: CityId,
    /// The stream that starts here, at an intake.
    own_stream: Option<u8>,
    peers: BTreeMap<SocketAddr, Peer>,
    /// Each intake's address and the epoch in which it was seen there. These are never forgotten.
    intakes: PerIntake<(SocketAddr, u32)>,
    seeds: Vec<SocketAddr>,
    choices: PerIntake<Choice>,
    sticky_parents: PerIntake<StickyParent>,
    /// Only an intake has one.
    planner: Option<Planner>,
    advice: PerIntake<Advice>,
    next_links: Time,
    /// How many peers the last message of links went past.
    links_sent: usize,
    neighbours: Neighbours,
    /// Joiners that were told to be head, so that those who come just after are sent to them.
    designated: BTreeMap<CityId, (SocketAddr, Time)>,
    next_list: Time,
    last_answer: Time,
    asks: f32,
    answers: f32,
}

impl Overlay {
    pub fn new(now: Time, config: &Config, own_stream: Option<u8>) -> Self {
        let city = CityId::of(&config.city);
        let mut overlay = Self {
            address: config.address,
            city,
            own_stream,
            peers: BTreeMap::new(),
            intakes: config.intakes.iter().map(|&address| (address, 0)).collect(),
            seeds: config.seeds.clone(),
            choices: config.intakes.iter().map(|_| Choice::default()).collect(),
            sticky_parents: config.intakes.iter().map(|_| StickyParent::default()).collect(),
            planner: own_stream.map(|stream| Planner::new(now, stream, Site { city, is_intake: true })),
            advice: config.intakes.iter().map(|_| Advice::default()).collect(),
            next_links: now,
            links_sent: 0,
            neighbours: ArrayVec::new(),
            designated: BTreeMap::new(),
            next_list: now,
            last_answer: now,
            asks: 0.0,
            answers: 0.0,
        };
        config.intakes.iter().chain(&config.seeds).for_each(|&address| overlay.learn(now, address));
        overlay
    }

    pub fn learn(&mut self, now: Time, address: SocketAddr) {
        if address != self.address && self.peers.len() < MAX_PEERS {
            self.peers.entry(address).or_insert_with(|| Peer {
                contact: Contact::new(address),
                profile: None,
                profile_heard: now,
                cadence: ASK_ANY_HEAD,
                wanted_until: [Time::ZERO; MAX_INTAKES],
                subscribed: 0,
                spare: 0,
            });
        }
    }

    /// Takes the profile from an ask, or from the answer to an ask that was sent at `asked`.
    pub fn hear(&mut self, now: Time, from: SocketAddr, profile: Option<Profile>, asked: Option<Time>) {
        if let Some(profile) = &profile {
            self.learn(now, from);
            if let OverlayRole::Intake { index, epoch: epoch @ 1.. } = profile.role {
                self.place_intake(now, index, from, epoch);
            }
        }
        let Some(peer) = self.peers.get_mut(&from) else { return };
        match asked {
            Some(asked) => {
                peer.contact.answered(now, asked);
                self.answers += 1.0;
                if profile
                    .as_ref()
                    .is_some_and(|profile| profile.city != self.city || profile.intake().is_some())
                {
                    self.last_answer = now;
                }
            }
            None if profile.is_none() => return,
            None if peer.live_profile(now).is_none() => peer.contact.ask_soon(),
            None => {}
        }
        if profile.is_some() {
            peer.profile_heard = now;
        }
        peer.profile = profile;
    }

    pub fn place_intake(&mut self, now: Time, index: u8, address: SocketAddr, epoch: u32) {
        if epoch >= self.intakes[usize::from(index)].1 {
            self.intakes[usize::from(index)] = (address, epoch);
            self.learn(now, address);
        }
    }

    pub fn intake_address(&self, index: u8) -> SocketAddr {
        self.intakes[usize::from(index)].0
    }

    /// The index of every intake but this node's own.
    pub fn other_intakes(&self) -> impl Iterator<Item = u8> + use<> {
        let own = self.own_stream;
        (0..self.intakes.len() as u8).filter(move |&index| Some(index) != own)
    }

    pub fn other_intake_at(&self, address: SocketAddr) -> Option<u8> {
        self.other_intakes().find(|&index| self.intake_address(index) == address)
    }

    fn live(&self, now: Time) -> impl Iterator<Item = (&Contact, &Profile)> {
        self.peers.values().filter_map(move |peer| Some((&peer.contact, peer.live_profile(now)?)))
    }

    /// A peer that answers.
    pub fn reach(&self, now: Time, address: SocketAddr) -> Option<(Source, &Profile)> {
        let peer = self.peers.get(&address)?;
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
        self.peers.values_mut().for_each(|peer| peer.contact.excuse());
    }

    pub fn loss_percent(&self) -> f32 {
        100.0 * (1.0 - (self.answers / self.asks.max(1.0)).min(1.0).sqrt())
    }

    pub fn neighbours(&self) -> &Neighbours {
        &self.neighbours
    }

    /// Subscribes to every stream at the nearest neighbours until there are routes, which saves a new head a round trip.
    pub fn inherit_neighbours(&mut self, now: Time, neighbours: &Neighbours, tuning: &Tuning) {
        neighbours.iter().for_each(|&address| self.learn(now, address));
        self.neighbours.clone_from(neighbours);
        for &address in neighbours.iter().take(tuning.parents.into()).filter(|_| tuning.push) {
            self.peers.entry(address).and_modify(|peer| peer.wanted_until.fill(now + PARENT_LINGERS_FOR));
        }
    }

    pub fn parents(&self, stream: u8) -> &[SocketAddr] {
        &self.choices[usize::from(stream)].parents
    }

    pub fn subscription(&self, address: SocketAddr) -> Subscription {
        let (streams, spare) = self.peers.get(&address).map_or((0, 0), |peer| (peer.subscribed, peer.spare));
        Subscription {
            streams,
            slack: streams & self.streams_with(Slack::Everywhere),
            spare: streams & spare,
        }
    }

    pub fn all_parents(&self) -> Vec<SocketAddr> {
        self.peers.iter().filter(|(_, peer)| peer.subscribed != 0).map(|(&address, _)| address).collect()
    }

    pub fn list(&self, now: Time, rng: &mut fastrand::Rng) -> Vec<SocketAddr> {
        let live: Vec<_> = self.live(now).map(|(contact, _)| contact.address).collect();
        rng.choose_multiple(live, PEERS_IN_A_LIST)
    }

    /// The best-ranked other head of a city.
    pub fn head_of(&self, now: Time, city: CityId) -> Option<(Rank, SocketAddr)> {
        let heads = self.live(now).filter(|(_, profile)| profile.city == city);
        let ranked = heads.filter_map(|(contact, profile)| match profile.role {
            OverlayRole::Head(rank) => Some((rank, contact.address)),
            OverlayRole::Intake { .. } => None,
        });
        ranked.max()
    }

    /// The head that a joiner should follow, which is the joiner itself if its city has none.
    pub fn welcome(&mut self, now: Time, city: CityId, joiner: SocketAddr) -> SocketAddr {
        if let Some((_, head)) = self.head_of(now, city) {
            return head;
        }
        self.designated.retain(|_, (_, until)| *until > now);
        if self.designated.len() >= MAX_PEERS {
            return joiner;
        }
        self.designated.entry(city).or_insert((joiner, now + HEAD_DESIGNATED_FOR)).0
    }

    /// The peer to ask for confirmations: the nearest of those closest to an intake with a fresh one.
    pub fn grantor(&self, now: Time, present: Option<SocketAddr>) -> Option<SocketAddr> {
        let able =
            self.live(now).filter(|(_, profile)| profile.depth.is_some() || profile.intake().is_some());
        let best = able.min_by_key(|(contact, profile)| {
            let handicap = if Some(contact.address) == present { Duration::ZERO } else { GRANTOR_HYSTERESIS };
            (profile.depth.unwrap_or(u8::MAX), contact.round_trip() + handicap)
        });
        best.map(|(contact, _)| contact.address)
    }

    /// The peer to read chunks from: a near one that is nearer than this node to a complete log.
    /// Taking near ones makes a tree in which nobody feeds many.
    pub fn catch_up_source(&self, now: Time, present: Option<SocketAddr>) -> Option<Source> {
        let routes = self.choices.iter().filter_map(|choice| choice.route.as_ref());
        let own_us = log_distance_us(routes)?;
        let nearer = self.live(now).filter_map(|(contact, profile)| {
            let their_us =
                log_distance_us(profile.routes.iter().flatten()).filter(|&cost_us| cost_us < own_us)?;
            let score_us = contact.round_trip().as_micros() + u128::from(their_us / 4);
            Some((if Some(contact.address) == present { score_us * 7 / 8 } else { score_us }, contact))
        });
        nearer.min_by_key(|&(score_us, _)| score_us).map(|(_, contact)| contact.source())
    }

    /// Whom to ask for a missing frame on each try: a parent, then a neighbour, and so on.
    pub fn repair_source(&self, now: Time, stream: u8, tries: u8) -> Option<Source> {
        let turn = usize::from(tries);
        let pool = if turn % 2 == 0 { self.parents(stream) } else { &self.neighbours };
        let address = pool.get(turn / 2).or(self.neighbours.first())?;
        self.source(now, *address)
    }

    pub fn profile(&self, role: OverlayRole, depth: Option<u8>, log: Option<LogStanding>) -> Profile {
        let routes = (0..).zip(&self.choices).map(|(stream, choice)| match self.own_stream {
            None => choice.route.clone(),
            Some(own) if own == stream => Some(Route { cost_us: 0, transit: ArrayVec::new(), log }),
            Some(_) => {
                let route = choice.route.clone()?;
                Some(Route { cost_us: route.cost_us.saturating_add(INTAKE_TRANSIT_US), ..route })
            }
        });
        Profile { city: self.city, role, routes: routes.collect(), depth }
    }

    /// Chooses parents and neighbours afresh.
    pub fn revise(&mut self, now: Time, is_sparse: bool, cx: &mut Context) {
        if let Some(planner) = &mut self.planner {
            planner.revise(now, cx.tuning().wide_fan_out.max(2).into());
        }
        let is_pinned = |address: &SocketAddr| {
            self.intakes.iter().any(|(intake, _)| intake == address)
                || self.seeds.contains(address)
                || self.neighbours.contains(address)
        };
        self.peers.retain(|address, peer| {
            now - peer.profile_heard < PEER_FORGOTTEN_AFTER || peer.subscribed != 0 || is_pinned(address)
        });

        let candidates: Vec<_> = self
            .live(now)
            .map(|(contact, profile)| {
                let one_way_us = u32::try_from(contact.round_trip().as_micros() / 2).unwrap_or(u32::MAX);
                Candidate { address: contact.address, profile, one_way_us }
            })
            .collect();
        let usual_parents = usize::from(cx.tuning().parents.max(1));
        let parents = usual_parents + usize::from(is_sparse);
        let choices: PerIntake<Choice> = (0..)
            .zip(&self.choices)
            .map(|(stream, choice)| match self.own_stream == Some(stream) {
                true => Choice::default(),
                false => choice.revise(
                    stream,
                    self.city,
                    parents,
                    &self.advice[usize::from(stream)].parents,
                    &candidates,
                ),
            })
            .collect();

        let mut nearest: Vec<_> =
            self.live(now).map(|(contact, _)| (contact.round_trip(), contact.address)).collect();
        if nearest.len() > NEIGHBOURS {
            nearest.select_nth_unstable(NEIGHBOURS);
            nearest.truncate(NEIGHBOURS);
        }
        nearest.sort_unstable();
        // Silent neighbours keep any spare places, or a city that was long cut off would know nobody.
        let live: Vec<_> = nearest.into_iter().map(|(_, address)| address).collect();
        let silent = self.neighbours.iter().filter(|address| !live.contains(address));
        self.neighbours = live.iter().chain(silent).copied().take(NEIGHBOURS).collect();

        for (stream, (new, old)) in (0..).zip(choices.iter().zip(&self.choices)) {
            let (parent, former) = (new.parents.first().copied(), old.parents.first().copied());
            if parent != former {
                let cause = self.route_cause(now, stream, former);
                cx.counters.route_changes += 1;
                cx.events.emit(now, Event::RouteChanged { stream, parent, cause });
            }
        }
        self.choices = choices;
        for (stream, choice) in self.choices.iter().enumerate().filter(|_| cx.tuning().push) {
            for parent in choice.parents.iter().chain(&self.sticky_parents[stream].revise(now, choice)) {
                let is_spare = choice.parents.get(usual_parents) == Some(parent);
                self.peers.entry(*parent).and_modify(|peer| {
                    peer.wanted_until[stream] = now + PARENT_LINGERS_FOR;
                    peer.spare = peer.spare & !(1 << stream) | StreamMask::from(is_spare) << stream;
                });
            }
        }
    }

    /// Why `former` is no longer a stream's first parent.
    fn route_cause(&self, now: Time, stream: u8, former: Option<SocketAddr>) -> RouteCause {
        match former.map(|former| self.reach(now, former)) {
            None => RouteCause::Found,
            Some(None) => RouteCause::ParentGone,
            Some(Some((_, profile))) if usable_route(profile, stream, self.city).is_none() => {
                RouteCause::Withdrawn
            }
            Some(Some(_)) => RouteCause::Faster,
        }
    }

    /// The asks that are due.
    pub fn turns(&mut self, now: Time, tuning: &Tuning, grantor: Option<SocketAddr>) -> Vec<Turn> {
        let close = Cadence { interval: Duration::from_millis(tuning.gossip_ms), retry: WIDE_RETRY };
        let mut turns = Vec::new();
        for (&address, peer) in &mut self.peers {
            let wanted = (0..).zip(peer.wanted_until).filter(|&(_, until)| until > now);
            let subscribe = wanted.fold(0, |mask, (stream, _)| mask | 1 << stream);
            if std::mem::replace(&mut peer.subscribed, subscribe) != subscribe {
                peer.contact.ask_soon();
            }
            let was_live = peer.live_profile(now).is_some();
            let is_intake = self.intakes.iter().any(|&(intake, _)| intake == address);
            let cadence = match () {
                () if Some(address) == grantor => ASK_GRANTOR,
                () if subscribe != 0 || self.neighbours.contains(&address) => close,
                () if is_intake => ASK_INTAKE,
                () => ASK_ANY_HEAD,
            };
            // A slower cadence allows more time, and must not make a lost peer count as live again.
            if was_live || peer.contact.is_lost(now, cadence) || peer.contact.last_answered().is_none() {
                peer.cadence = cadence;
            }
            if peer.contact.take_turn(now, cadence) {
                // An intake that comes back into reach knows everyone who came back with it.
                let wants_peers = if was_live { self.next_list <= now } else { is_intake };
                if was_live && wants_peers {
                    self.next_list = now + PEER_LIST_INTERVAL;
                }
                self.asks += f32::from(was_live);
                turns.push(Turn { wants_peers, ..Turn::plain(address) });
            }
        }
        (self.asks, self.answers) = (self.asks * 0.995, self.answers * 0.995);
        turns
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::City;

    #[test]
    fn a_new_head_subscribes_to_its_nearest_neighbours_before_any_has_answered() {
        let address = |port| SocketAddr::from(([127, 0, 0, 1], port));
        let config = Config {
            address: address(0),
            city: City { name: "here".into(), location: None },
            intakes: vec![address(9)],
            seeds: Vec::new(),
            incarnation: 0,
            tuning: Tuning::default(),
        };
        let mut overlay = Overlay::new(Time::ZERO, &config, None);
        overlay.inherit_neighbours(Time::ZERO, &(1..=3).map(address).collect(), &config.tuning);
        overlay.turns(Time::ZERO, &config.tuning, None);
        assert_eq!(overlay.all_parents(), [address(1), address(2)]);
        overlay.turns(Time::ZERO + PARENT_LINGERS_FOR, &config.tuning, None);
        assert_eq!(overlay.all_parents(), []);
    }
}
