//! Which other cities a feeder or an intake asks, how often, and what it learns from them.
//!
//! It asks often only those on whom a route hangs at this moment, and two more in each round. So the cost does not
//! grow with the number of cities.

use std::cmp::Reverse;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_base::timing::{
    ASK_AS_FEEDER, ASK_CALMLY, Cadence, EXPLORES_FOR, GOSSIP_BURST, HEAD_KNOWN_FOR, LAG_ALLOWANCE,
    PEER_STALE_AFTER, TICK, TREE_OUTLASTS_SPLIT_FOR, WIDE_RETRY,
};
use larkspur_base::{Event, Network, Tuning};
use larkspur_push::Subscription;
use larkspur_types::Time;
use larkspur_wire::{Body, Context, GossipAnswer, GossipAsk, OverlayMessage, OverlayRole, Profile, Way};

use super::peers::OverlayPeer;
use super::train::{CAR_PADDING, MOST_CARS};
use super::{DueAsk, Overlay};
use crate::contact::Contact;

const PEERS_IN_A_LIST: usize = 32;
/// So many of the peers that come nearest to being parents share one ask of each round with the neighbours.
const RUNNERS_UP: usize = 12;
/// A node asks once a second for each so many bytes a second of its link. Two feeders' gossip then fills a twentieth.
const LINK_BYTES_FOR_AN_ASK: u32 = 16_000;
/// Below a megabit, more would take room that catch-up needs in order to end in time.
const LEAST_ASKS_PER_S: u32 = 5;

/// A subscription is renewed once in the time that its link has for so many asks. A site has up to 14 parents.
const ASKS_BETWEEN_RENEWALS: u32 = 24;
/// It lapses when so many renewals in a row have failed to come.
const RENEWALS_MISSED: u32 = 5;

/// How often a feeder renews a subscription across a thin link.
fn renewal_interval(subscription: &Subscription) -> Option<Duration> {
    let asks_per_s = (subscription.link_bytes_per_s? / LINK_BYTES_FOR_AN_ASK).max(1);
    Some((Duration::from_secs(ASKS_BETWEEN_RENEWALS.into()) / asks_per_s).max(ASK_AS_FEEDER.interval))
}

/// How long a parent goes on pushing to a site that no longer asks. It may be only cut off. But if its feeder is gone,
/// a thin link has no room for that one's push beside its successor's.
pub fn subscription_lasts(subscription: &Subscription) -> Duration {
    let lasts = renewal_interval(subscription).map(|interval| RENEWALS_MISSED * interval);
    lasts.unwrap_or(Duration::MAX).min(TREE_OUTLASTS_SPLIT_FOR)
}

impl Overlay {
    pub fn hear_ask(&mut self, now: Time, from: SocketAddr, ask: &GossipAsk) {
        let Some(profile) = &ask.profile else { return };
        self.place(now, from, profile);
        if profile.city == self.city || ask.subscribe.as_ref().is_some_and(|it| !it.is_empty()) {
            self.learn(now, from);
        }
        let Some(peer) = self.peers.all.get_mut(&from) else { return self.peers.hear_of(from) };
        if peer.contact.is_lost(now) {
            peer.contact.ask_soon();
        }
        // A parent seldom asks unless it has news.
        if peer.is_parent()
            || Some(from) == self.fellow && self.choices.iter().any(|it| it[0].parent.is_none())
        {
            self.next_choice = now;
        }
        (peer.profile, peer.heard) = (Some(profile.clone()), now);
        if let Some(wants) = ask.subscribe.as_ref().filter(|&wants| *wants != peer.wants) {
            peer.wants = wants.clone();
            self.count_children(now);
        }
    }

    pub fn hear_answer(&mut self, now: Time, from: SocketAddr, answer: &GossipAnswer) {
        let (profile, asked) = (answer.profile.clone(), answer.nonce.sent);
        if let Some(profile) = &profile {
            self.place(now, from, profile);
        }
        let is_other_site = profile.as_ref().is_some_and(|profile| !self.is_fellow_feeder(profile));
        let Some(peer) = self.peers.all.get_mut(&from) else { return };
        if peer.is_silent(now)
            || peer.is_parent()
            || peer.news_since.is_some()
            || !peer.contact.has_answered()
        {
            self.next_choice = now;
        }
        if let Some(profile) = &profile {
            (peer.heard, peer.answered) = (now, now);
            if is_other_site {
                (self.has_heard_others, self.silent_ticks) = (true, 0);
            }
            if profile.city != self.city {
                self.link.hear_answer(now, &peer.contact, asked, answer.waited());
            }
        }
        let was_cut_off = peer.contact.is_lost(now) && peer.contact.has_answered();
        peer.contact.answered(now, asked, answer.waited(), answer.pulse);
        peer.news_since.take_if(|since| *since <= asked);
        if let Some(subscription) = peer.subscription.as_ref().filter(|_| peer.news_since.is_none()) {
            peer.counts_us = std::array::from_fn(|stream| subscription.feed(stream as u8).is_some());
        }
        peer.profile = profile;
        for ((was_ahead, flow), theirs) in peer.was_ahead.iter_mut().zip(&self.flows).zip(&answer.digest) {
            *was_ahead =
                flow.ran_dry(now).is_some() && theirs.offered().iter().any(|it| flow.is_behind(it.through));
        }
        // Others may have come back with it.
        if was_cut_off && !peer.contact.is_lost(now) {
            let lost = self.peers.all.values_mut().map(|peer| &mut peer.contact).filter(|it| it.is_lost(now));
            lost.filter(|it| it.last_asked() < Some(asked)).for_each(Contact::ask_soon);
        }
    }

    /// A push shows that a parent is alive, so it need not be asked. Returns whether the sender is one.
    pub fn hear_push(&mut self, now: Time, from: SocketAddr) -> bool {
        let Some(peer) = self.peers.all.get_mut(&from) else { return false };
        if now - peer.pushed > WIDE_RETRY {
            peer.pushing_since = now;
        }
        (peer.heard, peer.pushed) = (now, now);
        peer.is_parent() || peer.subscription.is_some() && peer.news_since.is_some()
    }

    fn place(&mut self, now: Time, address: SocketAddr, profile: &Profile) {
        if let Some(rival) = self.heads.hear(now, address, profile).filter(|_| self.own_stream.is_some()) {
            self.rival_heads.push([address, rival]);
        }
        if let OverlayRole::Intake { index, epoch: epoch @ 1.. } = profile.role {
            self.place_intake(now, index, address, epoch);
        }
    }

    /// The message reached the machine at about `came`.
    pub fn handle(
        &mut self,
        now: Time,
        came: Time,
        from: SocketAddr,
        message: OverlayMessage,
        cx: &mut Context,
        network: &mut impl Network,
    ) {
        match message {
            OverlayMessage::Peers(peers) => peers.into_iter().for_each(|peer| self.peers.hear_of(peer)),
            OverlayMessage::Rival(head) => self.learn(now, head),
            // A starved processor spaces cars as evenly as a thin link does.
            OverlayMessage::TrainWanted { cars }
                if self.trains_sent.is_ready(now) && !self.is_behind(now) =>
            {
                self.trains_sent.spend(now, 1);
                for _ in 0..cars.min(MOST_CARS) {
                    cx.outbox.send_with_tail(
                        from,
                        &Body::Overlay(OverlayMessage::Car),
                        &CAR_PADDING,
                        network,
                    );
                }
            }
            OverlayMessage::TrainWanted { .. } => {}
            OverlayMessage::Car => self.link.hear_car(now, came, from),
        }
    }

    /// Some of those that could feed the asker's way.
    pub fn peers_for(&self, now: Time, asker: &Profile, rng: &mut fastrand::Rng) -> OverlayMessage {
        let suits = |it: &Profile| asker.way() == Way::ONLY || asker.way().continues(it.way());
        let known = self.peers.known(now).filter(|(_, it)| suits(it) || it.city == asker.city);
        let mut peers = rng.choose_multiple(known.map(|(contact, _)| contact.address), PEERS_IN_A_LIST);
        rng.shuffle(&mut peers);
        OverlayMessage::Peers(peers)
    }

    /// Children seldom ask, so they are told whenever this node's lag has doubled.
    fn review_lag(&mut self, now: Time) {
        if self.own_stream.is_some() {
            self.lag.tick(now, Duration::ZERO);
        }
        let lag_ms = self.lag.millis();
        self.told_lag_ms = self.told_lag_ms.min(lag_ms);
        if lag_ms > self.told_lag_ms.saturating_mul(2).max(LAG_ALLOWANCE.as_millis() as u8) {
            self.told_lag_ms = lag_ms;
            self.peers
                .all
                .values_mut()
                .filter(|peer| !peer.wants.is_empty())
                .for_each(|child| child.tell(now));
        }
    }

    /// Asks for the trains that are due, and tells rival heads of each other. It is called on every tick.
    pub fn tick(&mut self, now: Time, cx: &mut Context, network: &mut impl Network) {
        self.review_lag(now);
        for [head, rival] in self.rival_heads.drain(..) {
            cx.outbox.send(head, &Body::Overlay(OverlayMessage::Rival(rival)), network);
        }
        // The rest of a train may lie unread.
        while !self.is_behind(now) && self.link.wants_train(now) {
            // A train shows the narrower of two links, so it is best sent over an ample one, and from nearby.
            let heard = self.peers.all.values().filter(|it| now - it.heard < PEER_STALE_AFTER);
            let far = heard
                .filter_map(|it| Some((&it.contact, it.profile.as_ref()?)))
                .filter(|(_, profile)| profile.city != self.city);
            let sender = far.min_by_key(|(it, profile)| {
                let distance = it.round_trip().mul_f32(1.0 + 3.0 * cx.rng.f32());
                (self.link.has_asked(it.address), profile.link_bytes_per_s.map(Reverse), distance)
            });
            let Some((sender, profile)) = sender else { break };
            let cars = self.link.expect_train(now, sender.address, profile.link_bytes_per_s.is_some());
            cx.outbox.send(sender.address, &Body::Overlay(OverlayMessage::TrainWanted { cars }), network);
        }
        if std::mem::take(&mut self.link.has_changed) {
            self.next_choice = now;
            cx.events.emit(now, Event::LinkChanged { kbit_s: self.link.bytes_per_s().map(|it| it / 125) });
        }
    }

    /// The asks that are due. It is called on every tick.
    pub fn turns(&mut self, now: Time, tuning: &Tuning) -> Vec<DueAsk> {
        self.silent_ticks = self.silent_ticks.saturating_add(1);
        let round = Duration::from_millis(tuning.gossip_ms) / if self.link.may_be_lossy() { 2 } else { 1 };
        let is_new = now - self.began < EXPLORES_FOR;
        if self.next_round <= now {
            (self.next_round, self.rounds) =
                (now + round.saturating_sub(TICK / 2), self.rounds.wrapping_add(1));
            self.wants_list |= self.rounds.is_multiple_of(if is_new { 3 } else { PEERS_IN_A_LIST });
            self.begin_round(now, now - round);
        }
        if is_new {
            self.meet_stranger(now);
        }
        let asks_per_s = self.link.bytes_per_s().unwrap_or(u32::MAX) / LINK_BYTES_FOR_AN_ASK;
        self.asks_sent.set_rate(asks_per_s.max(LEAST_ASKS_PER_S).into(), GOSSIP_BURST);

        let (mut turns, intakes) = (Vec::new(), self.peers.intake_addresses());
        let routeless = self.other_intakes().filter(|&intake| self.parents(intake).is_empty());
        let unreached = Vec::from_iter(routeless.map(|intake| self.intake_address(intake)));
        // No parent would tell a feeder that began in a split of the heal.
        let has_former = |intake: u8| self.choices[usize::from(intake)][0].former.is_some();
        let unfed =
            self.other_intakes().filter(|&intake| self.parents(intake).is_empty() && !has_former(intake));
        let sought = Vec::from_iter(unfed.map(|intake| self.intake_address(intake)));
        for (&address, peer) in &mut self.peers.all {
            let (is_known, is_parent) = (peer.known_profile(now).is_some(), peer.is_parent());
            let (is_intake, is_pushing) = (intakes.contains(&address), now - peer.pushed <= round);
            // Intakes send their reports round a peer that does not answer, and so must know at once.
            let is_watched = peer.news_since.is_some() && (is_known || is_pushing)
                || is_parent && !(is_pushing && peer.contact.is_measured())
                || is_intake && self.own_stream.is_some()
                || sought.contains(&address);
            let is_being_left = peer.news_since.is_some() && peer.subscription.is_some();
            let cadence = if is_watched && self.asks_sent.is_ready(now) {
                Cadence { interval: round, retry: WIDE_RETRY }
            } else if is_watched && is_intake || is_parent || is_being_left || unreached.contains(&address) {
                ASK_CALMLY
            } else if self.asks_sent.is_ready(now) {
                Cadence { interval: if is_intake { HEAD_KNOWN_FOR / 3 } else { Duration::MAX }, ..ASK_CALMLY }
            } else {
                continue;
            };
            let renewal = peer.subscription.as_ref().filter(|_| is_parent).and_then(renewal_interval);
            let [interval, retry] = [cadence.interval, cadence.retry].map(|it| it.min(renewal.unwrap_or(it)));
            if peer.contact.take_turn(now, Cadence { interval, retry }, self.lag.queue()) {
                self.asks_sent.spend(now, 1);
                // An intake that comes back into reach knows others that came back with it.
                let wants_peers = if is_known { std::mem::take(&mut self.wants_list) } else { is_intake };
                turns.push(DueAsk {
                    wants_peers,
                    subscribe: peer.subscription.clone(),
                    ..DueAsk::plain(address)
                });
            }
        }
        turns
    }

    fn meet_stranger(&mut self, now: Time) -> bool {
        self.peers.strangers.pop_back().map(|stranger| self.learn(now, stranger)).is_some()
    }

    /// Asks the runner-up that has waited longest, and in turn a stranger or the one of the rest that has. Nobody is
    /// asked who was asked `lately`.
    fn begin_round(&mut self, now: Time, lately: Time) {
        let has_met = self.rounds.is_multiple_of(2) && self.meet_stranger(now);
        let neighbours = &self.peers.neighbours;
        let mut peers: Vec<&mut OverlayPeer> =
            self.peers.all.values_mut().filter(|peer| !peer.is_parent()).collect();
        peers.sort_by_key(|it| (!neighbours.contains(&it.contact.address), it.shortfall_us as u64));
        let count = peers.len().min(neighbours.len() + RUNNERS_UP);
        let (runners_up, rest) = peers.split_at_mut(count);
        for peers in [runners_up, if has_met { &mut [] } else { rest }] {
            if let Some(peer) = peers.iter_mut().min_by_key(|peer| peer.contact.last_asked())
                && peer.contact.last_asked() < Some(lately)
            {
                peer.contact.ask_soon();
            }
        }
    }
}
