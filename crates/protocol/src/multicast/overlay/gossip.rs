//! Which other cities a feeder or an intake asks, how often, and what it learns from them.
//!
//! It asks often only those on whom a route hangs at this moment, so the cost does not grow with the number of cities.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;

use super::{Overlay, Turn};
use crate::config::Tuning;
use crate::context::Context;
use crate::datagram::Network;
use crate::timing::{ASK_CALMLY, Cadence, TICK, WIDE_RETRY};
use crate::wire::{Answer, Ask, LinkState, OverlayMessage, OverlayRole, Profile};

const PEERS_IN_A_LIST: usize = 64;

impl Overlay {
    pub fn hear_ask(&mut self, now: Time, from: SocketAddr, ask: &Ask) {
        let Some(profile) = &ask.profile else { return };
        self.place(now, from, profile);
        if let Some(planner) = &mut self.planner {
            planner.notice(now, from, profile);
        }
        let Some(peer) = self.peers.all.get_mut(&from) else { return };
        if peer.known_profile(now).is_none() {
            peer.contact.ask_soon();
        }
        // A parent seldom asks unless it has news.
        if !peer.subscription.is_empty() {
            self.next_choice = now;
        }
        (peer.profile, peer.heard) = (Some(profile.clone()), now);
        if let Some(subscription) = &ask.subscribe {
            peer.is_child = !subscription.is_empty();
        }
    }

    pub fn hear_answer(&mut self, now: Time, from: SocketAddr, answer: &Answer) {
        let (profile, asked) = (answer.profile.clone(), answer.nonce.sent);
        if let Some(profile) = &profile {
            self.place(now, from, profile);
        }
        if let Some(advice) = &answer.advice {
            self.handle_advice(advice.clone());
        }
        let is_other_site = profile.as_ref().is_some_and(|profile| !self.is_fellow_feeder(profile));
        let is_thin = self.is_thin();
        let Some(peer) = self.peers.all.get_mut(&from) else { return };
        let was_known = peer.known_profile(now).is_some();
        if let Some(profile) = &profile {
            (peer.heard, peer.is_suspect) = (now, false);
            if is_other_site {
                (self.has_heard_others, self.silent_ticks) = (true, 0);
            }
            if !was_known || !peer.subscription.is_empty() {
                self.next_choice = now;
            }
            if profile.city != self.city {
                self.health.hear(now, &peer.contact, asked);
            }
        }
        // The queue of a full link says nothing of the distance, and routes that followed it would only add to it.
        let is_queued = (is_thin || peer.link() == LinkState::Thin) && peer.contact.has_answered();
        let asked_unqueued = if is_queued { now - peer.contact.round_trip() } else { asked };
        peer.contact.answered(now, asked_unqueued, answer.pulse);
        peer.news_since.take_if(|since| *since <= asked);
        peer.profile = profile;
    }

    /// A push shows that a parent is alive, so it need not be asked. Returns whether the sender is one.
    pub fn hear_push(&mut self, now: Time, from: SocketAddr) -> bool {
        let Some(peer) = self.peers.all.get_mut(&from) else { return false };
        (peer.heard, peer.pushed, peer.is_suspect) = (now, now, false);
        !peer.subscription.is_empty()
    }

    fn place(&mut self, now: Time, address: SocketAddr, profile: &Profile) {
        self.learn(now, address);
        if let OverlayRole::Intake { index, epoch: epoch @ 1.. } = profile.role {
            self.place_intake(now, index, address, epoch);
        }
    }

    pub fn handle(
        &mut self,
        now: Time,
        _from: SocketAddr,
        message: OverlayMessage,
        _cx: &mut Context,
        _network: &mut impl Network,
    ) {
        let OverlayMessage::Peers(peers) = message;
        peers.into_iter().for_each(|peer| self.learn(now, peer));
    }

    pub fn peers_for(&self, now: Time, _asker: &Profile, rng: &mut fastrand::Rng) -> OverlayMessage {
        OverlayMessage::Peers(self.list(now, rng))
    }

    pub fn list(&self, now: Time, rng: &mut fastrand::Rng) -> Vec<SocketAddr> {
        let live: Vec<_> = self.peers.live(now).map(|(contact, _)| contact.address).collect();
        rng.choose_multiple(live, PEERS_IN_A_LIST)
    }

    /// The asks that are due. It is called on every tick.
    pub fn turns(&mut self, now: Time, tuning: &Tuning) -> Vec<Turn> {
        self.silent_ticks = self.silent_ticks.saturating_add(1);
        let round = Duration::from_millis(tuning.gossip_ms);
        let closely = Cadence { interval: round, retry: WIDE_RETRY };
        if self.next_round <= now && !self.is_overflowing() {
            self.next_round = now + round.saturating_sub(TICK / 2);
            self.begin_round(now - round);
        }
        let is_thin = self.is_thin();
        let (mut turns, intakes) = (Vec::new(), self.peers.intake_addresses());
        for (&address, peer) in &mut self.peers.all {
            let profile = peer.known_profile(now);
            let is_known = profile.is_some();
            let is_advised = profile
                .is_some_and(|it| self.advice.iter().any(|advice| advice.parents.contains(&it.site())));
            let is_intake = intakes.contains(&address);
            let is_parent = !peer.subscription.is_empty();
            let is_pushing = now - peer.pushed <= round;
            let is_first = || self.choices.iter().any(|choice| choice.parents.first() == Some(&address));
            let has_news = peer.news_since.is_some();
            let is_silent_parent = is_parent && !is_pushing && (!is_known || is_first());
            // Intakes send their reports round a peer that does not answer, and so must know at once.
            let is_watched_intake = is_intake && (!is_known || self.own_stream.is_some());
            let is_wanted = has_news && (is_known || is_pushing) || is_silent_parent || is_watched_intake;
            // On a thin link asks would crowd out the frames.
            let has_room = !is_thin && peer.link() != LinkState::Thin;
            let is_unmeasured = is_known && !peer.contact.is_measured() && has_room;
            let cadence = if is_wanted && has_room {
                closely
            } else if has_news && is_pushing && peer.link() != LinkState::Thin {
                // It is the push that fills the link, and the answer has a queue to get through.
                Cadence { retry: round, ..closely }
            } else if is_wanted || is_intake || is_parent || is_advised || is_unmeasured {
                ASK_CALMLY
            } else {
                Cadence { interval: Duration::MAX, ..ASK_CALMLY }
            };
            if peer.contact.take_turn(now, cadence) {
                // An intake that comes back into reach knows everyone who came back with it.
                let wants_peers = if is_known { std::mem::take(&mut self.wants_list) } else { is_intake };
                // A fellow feeder's subscription is the city's business.
                let subscribe = peer.chosen.iter().any(Option::is_some).then(|| peer.subscription.clone());
                turns.push(Turn { wants_peers, subscribe, ..Turn::plain(address) });
            }
        }
        turns
    }

    /// Each round asks the neighbour, and the peer of all, that has waited longest, unless even it was asked `lately`.
    fn begin_round(&mut self, lately: Time) {
        for is_for_neighbours in [true, false] {
            let peers = self.peers.all.values_mut().map(|peer| &mut peer.contact);
            let due = peers.filter(|it| self.peers.neighbours.contains(&it.address) == is_for_neighbours);
            if let Some(contact) = due.min_by_key(|contact| contact.last_asked())
                && contact.last_asked() < Some(lately)
            {
                contact.ask_soon();
            }
        }
    }
}
