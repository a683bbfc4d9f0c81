//! An edge's side of its lease: what it asks, what it makes of the answers, and its work as a courier.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;

use super::Edge;
use crate::courier::{self, Carrier, GOODBYES};
use crate::datagram::Network;
use crate::event::Event;
use crate::host::{EdgeHost, Skip};
use crate::multicast::Overlay;
use crate::position::Progress;
use crate::start::Start;
use crate::symptom::Symptom;
use crate::wire::{
    About, AskBatch, Body, Confirmation, GrantBatch, LeaseAsk, SignedAsk, SignedGrant, Trail, Wants,
};

impl Edge {
    /// Every intake is told them.
    pub fn set_symptoms(&mut self, symptoms: impl IntoIterator<Item = Symptom>) {
        self.remarks.health = symptoms.into_iter().fold(0, |health, symptom| health | symptom as u16);
    }

    pub(super) fn symptoms(&self) -> Vec<Symptom> {
        Symptom::all_in(self.remarks.health).collect()
    }

    /// The machine has been frozen together with its clock, so the lease may be much older than it looks.
    pub fn handle_lost_time(&mut self, now: Time, host: &mut impl EdgeHost) {
        host.withdraw_confirmation();
        if self.node.lease.is_valid(now) {
            self.node.cx.events.emit(now, Event::TimeLost);
        }
        self.node.lease.void(now);
    }

    /// Sends this edge's asks if they are due, and then all that its courier holds.
    pub(super) fn ask_for_lease(&mut self, now: Time, network: &mut impl Network) {
        let progress =
            Progress { positions: self.node.streams.claimed(), table: self.node.table.installed() };
        let is_confirmed = self.node.lease.is_valid(now);
        if let Some(round) = self.schedule.take_round(now, self.carriers(), &progress, is_confirmed) {
            let about = round.has_about.then(|| Box::new(self.about(now)));
            for (carrier, answers) in round.carriers {
                let wants = if answers { self.wants(now) } else { Wants::Nothing };
                let Some(ask) = self.sign_ask(now, self.node.lease.dated(), wants, about.clone()) else {
                    break;
                };
                match carrier {
                    Carrier::Own => self.courier.take(now, self.node.cx.address(), ask),
                    Carrier::Feeder(feeder) => {
                        self.node.cx.outbox.send(feeder, &Body::LeaseAsk(Box::new(ask)), network)
                    }
                }
            }
        }
        self.courier.send(now, self.city.overlay(), &mut self.node.cx, network);
    }

    fn carriers(&self) -> impl Iterator<Item = Carrier> + use<> {
        let (own, feeders) = (self.node.cx.address(), self.city.feeders().to_vec());
        let is_feeder = self.city.is_feeder() || feeders.contains(&own);
        let others = feeders.into_iter().filter(move |&feeder| feeder != own);
        is_feeder.then_some(Carrier::Own).into_iter().chain(others.map(Carrier::Feeder))
    }

    fn wants(&self, now: Time) -> Wants {
        let is_far_behind = !self.node.lease.is_valid(now) && self.node.catch_up.backlog().is_long();
        if self.start.is_resuming() || is_far_behind && !self.awaits_era() {
            Wants::Goal
        } else {
            Wants::Lease
        }
    }

    fn about(&mut self, now: Time) -> About {
        let cx = &self.node.cx;
        let repaired = cx.counters.frames_repaired;
        let (before, since) = std::mem::replace(&mut self.remarks.repaired, (repaired, now));
        About {
            address: cx.address(),
            city: cx.config().city.clone(),
            is_confirmed: self.node.lease.is_valid(now),
            aged_table: self.node.table.aged(),
            loss_percent: self.city.overlay().map(Overlay::loss_percent),
            repaired_frames_per_s: ((repaired - before) as f64 / (now - since).as_secs_f64()) as u32,
            health: self.remarks.health,
            unguarded_as: Symptom::CacheUnguarded
                .is_in(self.remarks.health)
                .then(|| self.keys().name.clone()),
        }
    }

    fn sign_ask(&self, now: Time, dated: Time, wants: Wants, about: Option<Box<About>>) -> Option<SignedAsk> {
        let keys = self.node.cx.edge_keys()?;
        let ask = LeaseAsk {
            edge: keys.id,
            nonce: self.node.cx.nonce(now),
            era: self.node.era(),
            progress: self.node.progress(),
            claims: self.node.streams.claims(),
            dated,
            wants,
            echo: self.remarks.echo,
            about,
        };
        Some(SignedAsk::new(ask, &keys.key))
    }

    pub(super) fn handle_grants(&mut self, now: Time, batch: Box<GrantBatch>, host: &mut impl EdgeHost) {
        let Some(batch) = courier::pass_down(batch, &mut self.node.cx, host) else { return };
        for (confirmation, signed) in self.courier.hand_back(now, batch, &mut self.node.cx, host) {
            self.take_grant(now, confirmation, &signed, host);
        }
    }

    /// Returns whether it was an intake's answer to this process.
    pub(super) fn take_grant(
        &mut self,
        now: Time,
        confirmation: Confirmation,
        signed: &SignedGrant,
        host: &mut impl EdgeHost,
    ) -> bool {
        let (grant, cx) = (signed.grant, &mut self.node.cx);
        if !cx.has_sent(now, grant.answers) || confirmation.era != cx.outbox.era {
            return false;
        }
        if !cx.edge_keys().is_some_and(|keys| signed.is_authentic(&confirmation, &keys.key)) {
            cx.counters.forged_lease_messages += 1;
            return false;
        }
        let Confirmation { intake, address, clock, vouch, table, spacing_ms, .. } = confirmation;
        let demand = Progress { positions: vouch.positions(), table };
        let asked = grant.answers.sent;
        self.remarks.echo = Some(clock).filter(|_| self.node.streams.count() == 1);
        self.node.cx.move_intake(intake, address);
        self.node.hear_clock(now, asked, address, clock);
        if self.node.streams.shows_lost_time(now, &vouch) {
            self.handle_lost_time(now, host);
        }
        self.node.streams.hear_vouch(asked, now, &vouch);
        let is_bookmark_in_doubt = self.try_bookmark(now, &vouch, host);
        self.review_bookmark(now, &demand.positions, true, host);
        self.node.catch_up.set_goal(now, asked, demand.positions.clone());
        self.node.catch_up.hear_clock(now, intake, clock);
        self.schedule.hear_intake(now, Duration::from_millis(spacing_ms.into()));
        if grant.date.is_some() || self.wants(now) == Wants::Goal {
            self.schedule.hear_grant(now, intake);
        }
        if let Some(date) =
            grant.date.filter(|&date| date <= now && !self.start.is_resuming() && !is_bookmark_in_doubt)
        {
            if !matches!(self.start, Start::Settled) {
                self.start_from(now, &demand.positions, host);
            }
            if self.awaits_era() {
                self.take_last_resort(now, Skip::NewEra, host);
                self.emptied_in = self.node.era();
                self.node.streams.skip_to(&demand.positions);
            }
            self.node.lease.offer(now, date, demand);
        }
        true
    }

    /// Tells receipts not to wait for this edge, by every way that there is. Its feeders may be stopping too.
    pub(super) fn say_goodbye(&mut self, network: &mut impl Network) {
        let now = self.next_tick;
        let about = Some(Box::new(self.about(now)));
        let Some(ask) = self.sign_ask(Time::NEVER, Time::NEVER, Wants::Nothing, about) else { return };
        let (overlay, cx) = (self.city.overlay(), &mut self.node.cx);
        let mut repeat =
            |to: &[SocketAddr], message: &[u8]| (0..GOODBYES).for_each(|_| network.send(to, message));
        for intake in 0..self.node.streams.count() as u8 {
            let batch = AskBatch { intake, trail: Trail::new(), probe: None, asks: vec![ask.clone()] };
            let to = courier::intake_address(intake, overlay, cx);
            repeat(&[to], cx.outbox.encode(&Body::LeaseAsks(Box::new(batch)), &[]));
        }
        repeat(self.city.feeders(), cx.outbox.encode(&Body::LeaseAsk(Box::new(ask.clone())), &[]));
        self.courier.take(now, cx.address(), ask);
        self.courier.send(now, overlay, cx, network);
    }
}
