//! Carries edges' asks to an intake in batches, and hands the grants back. No promise of safety rests on it.
//!
//! Every edge has a [`Courier`], which works for whoever sends it asks. Usually only feeders' are used.
//!
//! A receipt waits for the unluckiest of thousands of servers. Asking often enough to outlast its losses would cost
//! them all, so a courier works in *rounds* and mends each loss where it happens. It polls its members together, polls
//! again those that do not answer, and repeats to the intake what that has not answered.

mod detour;
mod members;
mod schedule;
mod ways;

use std::net::SocketAddr;
use std::time::Duration;

use arrayvec::ArrayVec;
use larkspur_types::Time;

pub(crate) use detour::{intake_address, pass_down, pass_up};
pub(crate) use schedule::Schedule;

use crate::context::Context;
use crate::datagram::Network;
use crate::event::Event;
use crate::multicast::Overlay;
use crate::position::{MAX_INTAKES, Positions};
use crate::timing::{EXCHANGE_WAIT, LEASE_RENEWAL_INTERVAL, LEASE_RETRY, nearest_beat};
use crate::wire::{AskBatch, Body, Consignment, GrantBatch, Handout, PackedAsks, Probe, SignedAsk, Trail};
use members::{MAX_CARRIED, Members};
use ways::{Way, Ways};

/// A goodbye gets no answer, so it is simply said several times. Losing every copy delays all receipts by a lease.
/// At 10% loss, four copies would allow that in one of three restarts of 4,000 servers.
pub(crate) const GOODBYES: usize = 8;
/// A far intake's answer comes too late to wait for. At 10% loss, one ask in 10,000 loses so many datagrams.
const MAX_SENDS: usize = 4;

/// An ask that the intake has yet to answer.
struct Parcel {
    signed: SignedAsk,
    /// An edge that asks unbidden repeats itself.
    is_repeated: bool,
    /// The numbers of the datagrams that have carried it.
    datagrams: ArrayVec<u32, MAX_SENDS>,
}

pub(crate) struct Courier {
    members: Members,
    parcels: Vec<Parcel>,
    ways: Ways,
    datagrams_sent: u32,
    next_round: Time,
    /// When it next sends asks, and repeats polls.
    next_step: Time,
    /// What this edge had applied as the last round began, and whether that was no more than the round before.
    applied: Positions,
    is_quiet: bool,
}

impl Courier {
    pub fn new() -> Self {
        Self {
            members: Members::default(),
            parcels: Vec::new(),
            ways: Ways::new(MAX_INTAKES),
            datagrams_sent: 0,
            next_round: Time::ZERO,
            next_step: Time::NEVER,
            applied: Positions::default(),
            is_quiet: false,
        }
    }

    /// The ask leaves with the next batch.
    pub fn take(&mut self, now: Time, from: SocketAddr, Consignment { signed, is_polled }: Consignment) {
        self.members.hear(now, from, &signed, is_polled);
        if self.parcels.len() < MAX_CARRIED {
            let is_repeated = is_polled || signed.is_goodbye();
            self.parcels.push(Parcel { signed, is_repeated, datagrams: ArrayVec::new() });
        }
        self.next_step = self.next_step.min(nearest_beat(now + EXCHANGE_WAIT));
    }

    /// Chooses the intake, and sends the probes that are due.
    pub fn tick(
        &mut self,
        now: Time,
        overlay: Option<&Overlay>,
        cx: &mut Context,
        network: &mut impl Network,
    ) {
        // Only feeders have an overlay. Their couriers stay ready while nobody uses them.
        if overlay.is_none() && self.members.is_empty() {
            return;
        }
        let before = self.ways.chosen().map(|way| way.intake);
        if let Some(way) = self.ways.review(now).filter(|way| Some(way.intake) != before) {
            cx.events.emit(now, Event::IntakeChosen { index: way.intake });
        }
        for way in self.ways.take_probes(now, overlay.is_some()) {
            let probe = self.probe(now, way, cx);
            send(now, way, Some(probe), PackedAsks::default(), overlay, cx, network);
        }
    }

    /// After a lull, a purge need not wait for the next round.
    pub fn notice_progress(&mut self, now: Time, applied: &Positions) {
        if self.is_quiet && self.applied != *applied {
            self.next_round = now;
        }
    }

    pub fn due(&self) -> Time {
        if self.members.is_empty() { self.next_step } else { self.next_step.min(self.next_round) }
    }

    /// Begins a round or goes on with one, and returns the polls to send. This edge has `applied` so much.
    pub fn step(
        &mut self,
        now: Time,
        applied: Positions,
        overlay: Option<&Overlay>,
        cx: &mut Context,
        network: &mut impl Network,
    ) -> Vec<(SocketAddr, Handout)> {
        // Repeats and early rounds only speed up receipts, and give way to the purges.
        let has_room = overlay.is_some() && !self.ways.is_crowded();
        self.carry(now, has_room, overlay, cx, network);
        let polls = if self.next_round <= now {
            self.is_quiet = self.applied == applied;
            let interval =
                if has_room && !self.is_quiet { self.interval(cx) } else { LEASE_RENEWAL_INTERVAL };
            (self.applied, self.next_round) = (applied, nearest_beat(now + interval));
            self.members.begin_round(now)
        } else {
            self.members.poll_again()
        };
        let is_done = polls.is_empty() && self.parcels.is_empty();
        self.next_step = if is_done { Time::NEVER } else { nearest_beat(now + EXCHANGE_WAIT) };
        polls
    }

    /// Receipts wait longest for the cities that are far from any intake, so only those need frequent rounds.
    fn interval(&self, cx: &Context) -> Duration {
        let greatest_age = Duration::from_millis(cx.tuning().progress_ms.into());
        greatest_age.saturating_sub(self.ways.round_trip() / 2).clamp(LEASE_RETRY, LEASE_RENEWAL_INTERVAL)
    }

    fn carry(
        &mut self,
        now: Time,
        may_repeat: bool,
        overlay: Option<&Overlay>,
        cx: &mut Context,
        network: &mut impl Network,
    ) {
        let mut parcels = std::mem::take(&mut self.parcels);
        let Some(way) = self.ways.chosen().filter(|_| !parcels.is_empty()) else { return };
        self.ways.note_batch(now, way);
        let copied = self.ways.copied(now);
        let mut rest = &mut parcels[..];
        while !rest.is_empty() {
            let asks = PackedAsks::fill(rest.iter().map(|parcel| &parcel.signed));
            let (packed, probe);
            (packed, rest) = rest.split_at_mut(asks.len());
            probe = self.probe(now, way, cx);
            packed.iter_mut().for_each(|parcel| parcel.datagrams.push(probe.number));
            if let Some(other) = copied {
                send(now, other, None, asks.clone(), overlay, cx, network);
            }
            send(now, way, Some(probe), asks, overlay, cx, network);
        }
        parcels.retain(|parcel| may_repeat && parcel.is_repeated && !parcel.datagrams.is_full());
        self.parcels = parcels;
    }

    /// For an edge that is stopping, and will hear no answer.
    pub fn flush(
        &mut self,
        now: Time,
        overlay: Option<&Overlay>,
        cx: &mut Context,
        network: &mut impl Network,
    ) {
        while !self.parcels.is_empty() {
            self.carry(now, true, overlay, cx, network);
        }
    }

    fn probe(&mut self, now: Time, way: Way, cx: &Context) -> Probe {
        self.datagrams_sent = self.datagrams_sent.wrapping_add(1);
        Probe {
            nonce: cx.nonce(now),
            intake: way.intake,
            is_detour: way.is_detour,
            number: self.datagrams_sent,
        }
    }

    /// Returns the grants that cannot wait for the next round.
    pub fn hear_answer(&mut self, now: Time, batch: GrantBatch, cx: &Context) -> Vec<(SocketAddr, Handout)> {
        if !cx.has_sent(now, batch.probe.nonce) {
            return Vec::new();
        }
        self.ways.hear(now, &batch);
        self.parcels.retain(|parcel| !parcel.datagrams.contains(&batch.probe.number));
        let Some((confirmation, grants)) = batch.grants else { return Vec::new() };
        self.members.hear_grants(confirmation, grants)
    }
}

fn send(
    now: Time,
    way: Way,
    probe: Option<Probe>,
    asks: PackedAsks,
    overlay: Option<&Overlay>,
    cx: &mut Context,
    network: &mut impl Network,
) {
    if let Some(to) = detour::first_hop(now, way, overlay, cx) {
        let batch = AskBatch { intake: way.intake, trail: Trail::new(), probe, asks };
        cx.outbox.send(to, &Body::LeaseAsks(Box::new(batch)), network);
    }
}
