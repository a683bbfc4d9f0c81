//! Carries servers' asks to an intake in batches, and hands the grants back. No promise of safety rests on it.
//!
//! Every server has a [`Courier`], which works for whoever sends it asks. A city's head appoints two for each *squad*,
//! which is as many servers as one datagram has asks for. So no courier's work grows with its city.
//!
//! A receipt waits for the unluckiest of thousands of servers. Asking often enough to outlast its losses would cost
//! them all, so a courier works in *rounds* and mends each loss where it happens. It polls its members together, polls
//! again those that do not answer, and repeats to the intake what that has not answered.

mod detour;
mod members;
mod paths;
mod schedule;

use std::net::SocketAddr;
use std::time::Duration;

use arrayvec::ArrayVec;
use larkspur_base::timing::{BEAT, EXCHANGE_WAIT, LEASE_RENEWAL_INTERVAL, LEASE_RETRY, TICK, nearest_beat};
use larkspur_base::{Event, Network};
use larkspur_types::Time;
use larkspur_types::position::MAX_INTAKES;
use larkspur_wire::{
    AppliedMark, AskBatch, Body, CarriedAsk, Context, CourierProbe, CourierReply, CourierRequest, GrantBatch,
    PackedAsks, RollCall, Trail,
};

use crate::multicast::Membership;
pub use detour::{intake_address, pass_down, pass_up};
use members::{MAX_CARRIED, Members};
use paths::{IntakePath, IntakePaths};
pub use schedule::{OpenPoll, Schedule};

/// A goodbye gets no answer, so it is simply said several times. Losing every copy delays all receipts by a lease.
/// At 10% loss, four copies would allow that in one of three restarts of 4,000 servers.
pub const GOODBYES: usize = 8;
/// A repeated poll and its answer each go in so many copies. At 10% loss, one such exchange in 50 then fails.
pub const REPEAT_COPIES: usize = 2;
/// A member that has missed so many repeats is stalled or dead, and more would not help.
const MAX_POLL_REPEATS: u8 = 4;
/// A far intake's answer comes too late to wait for. At 10% loss, one ask in 10,000 loses so many datagrams.
const MAX_SENDS: usize = 4;
/// Answers to older rounds are dropped.
const ROUNDS_KEPT: usize = 8;

/// An ask that the intake has yet to answer.
struct UnansweredAsk {
    ask: CarriedAsk,
    /// A server that asks unbidden repeats itself.
    is_repeated: bool,
    /// The numbers of the datagrams that have carried it.
    datagrams: ArrayVec<u32, MAX_SENDS>,
}

/// How far the courier's own server has come.
pub struct OwnProgress {
    pub mark: AppliedMark,
    pub branches: u32,
    pub table: u64,
    pub is_far_behind: bool,
}

pub struct Courier {
    members: Members,
    /// Answers that wait for the rest of their round. A receipt needs them all, and one batch costs less than several.
    gathered: Vec<UnansweredAsk>,
    unanswered: Vec<UnansweredAsk>,
    paths: IntakePaths,
    /// How often it has turned to another intake, modulo 256.
    moves: u8,
    datagrams_sent: u32,
    /// Of the last rounds, the newest last.
    calls: Vec<RollCall>,
    /// Whether the last round found this server no further than the one before.
    is_quiet: bool,
    /// When a round last asked for grants.
    renewed: Time,
    /// How often this round's polls may yet be repeated.
    repeats_left: u8,
    next_round: Time,
    /// It is [`Time::NEVER`] exactly when no answers are being gathered.
    next_repeat: Time,
    next_batch: Time,
}

impl Default for Courier {
    fn default() -> Self {
        Self {
            members: Members::default(),
            gathered: Vec::new(),
            unanswered: Vec::new(),
            paths: IntakePaths::new(MAX_INTAKES),
            moves: 0,
            datagrams_sent: 0,
            calls: Vec::new(),
            is_quiet: false,
            renewed: Time::ZERO,
            repeats_left: 0,
            next_round: Time::ZERO,
            next_repeat: Time::NEVER,
            next_batch: Time::NEVER,
        }
    }
}

impl Courier {
    pub fn take(&mut self, now: Time, from: SocketAddr, request: CourierRequest) {
        let is_current = match request.ask {
            CarriedAsk::Short { round, .. } => self.calls.last().is_some_and(|call| call.round == round),
            CarriedAsk::Full(_) => request.is_polled,
        };
        self.members.hear(now, from, &request, is_current);
        let CourierRequest { ask, is_polled } = request;
        let carried =
            UnansweredAsk { is_repeated: is_polled || ask.is_goodbye(), ask, datagrams: ArrayVec::new() };
        let is_copy = self.gathered.iter().chain(&self.unanswered).any(|it| it.ask.is_copy_of(&carried.ask));
        if is_copy || self.gathered.len() + self.unanswered.len() >= MAX_CARRIED {
            return;
        }
        if is_current && self.next_repeat != Time::NEVER {
            self.gathered.push(carried);
            if !self.members.is_any_awaited() {
                self.end_gathering(now);
            }
        } else {
            self.unanswered.push(carried);
            self.next_batch = self.next_batch.min(nearest_beat(now + EXCHANGE_WAIT));
        }
    }

    fn end_gathering(&mut self, now: Time) {
        if !self.gathered.is_empty() {
            debug_assert!(self.next_repeat != Time::NEVER, "answers were gathered outside a round");
            self.unanswered.append(&mut self.gathered);
            self.next_batch = now;
        }
        self.next_repeat = Time::NEVER;
    }

    /// Whether other servers still ask through this one.
    pub fn is_needed(&self, now: Time, cx: &Context) -> bool {
        self.members.has_others(now, cx.address())
    }

    /// Chooses the intake, and sends the probes that are due.
    pub fn tick(&mut self, now: Time, city: &Membership, cx: &mut Context, network: &mut impl Network) {
        // One that is appointed stays ready while nobody uses it.
        if !city.is_courier() && self.members.is_empty() {
            return;
        }
        let before = self.paths.chosen().map(|path| path.intake);
        if let Some(path) = self.paths.review(now, city.queue()).filter(|path| Some(path.intake) != before) {
            self.moves = self.moves.wrapping_add(1);
            (self.next_round, self.renewed) = (now, Time::ZERO);
            cx.events.emit(now, Event::IntakeChosen { index: path.intake });
        }
        for path in self.paths.take_probes(now, city.is_courier()) {
            let probe = self.probe(now, path, cx);
            send(now, path, Some(probe), PackedAsks::default(), city, cx, network);
        }
    }

    /// After a lull, a purge need not wait for the next round.
    pub fn notice_progress(&mut self, now: Time, mark: impl FnOnce() -> AppliedMark) {
        if self.is_quiet && !self.members.is_empty() && self.calls.last().is_some_and(|it| it.mark != mark())
        {
            self.next_round = now;
        }
    }

    pub fn due(&self) -> Time {
        let next_round = if self.members.is_empty() { Time::NEVER } else { self.next_round };
        next_round.min(self.next_repeat).min(self.next_batch)
    }

    /// Begins a round or goes on with one, and returns the polls to send.
    pub fn step(
        &mut self,
        now: Time,
        OwnProgress { mark, branches, table, is_far_behind }: OwnProgress,
        city: &Membership,
        cx: &mut Context,
        network: &mut impl Network,
    ) -> Vec<(SocketAddr, CourierReply)> {
        // Repeats and early rounds only speed up receipts, and give way to the purges and to catch-up.
        let has_room = city.is_courier() && !self.paths.is_crowded() && !is_far_behind;
        let begins = self.next_round <= now && !self.members.is_empty();
        if begins || self.next_repeat <= now && self.repeats_left == 0 {
            self.end_gathering(now);
        }
        if self.next_batch <= now {
            self.carry(now, has_room, city, cx, network);
        }
        if begins {
            self.is_quiet = self.calls.last().is_some_and(|last| last.mark == mark);
            let interval =
                if has_room && !self.is_quiet { self.interval(cx) } else { LEASE_RENEWAL_INTERVAL };
            self.next_round = nearest_beat(now + interval);
            // Members answer once the next push has brought them as far as this server.
            self.next_repeat = nearest_beat(now + EXCHANGE_WAIT + city.push_spacing().min(interval / 4));
            self.repeats_left = MAX_POLL_REPEATS;
            return self.begin_round(now, mark, branches, table);
        }
        let Some(call) = self.calls.last().filter(|_| self.next_repeat <= now) else { return Vec::new() };
        (self.next_repeat, self.repeats_left) = (nearest_beat(now + EXCHANGE_WAIT), self.repeats_left - 1);
        self.members.poll_again(now, call, self.moves)
    }

    fn begin_round(
        &mut self,
        now: Time,
        mark: AppliedMark,
        branches: u32,
        table: u64,
    ) -> Vec<(SocketAddr, CourierReply)> {
        // Early rounds are for receipts alone.
        let wants_grants = now - self.renewed + 2 * TICK > LEASE_RENEWAL_INTERVAL;
        if wants_grants {
            self.renewed = now;
        }
        let round = self.calls.last().map_or(0, |last| last.round.wrapping_add(1));
        let call = RollCall { round, mark, branches, table, wants_grants };
        let polls = self.members.begin_round(now, &call, self.moves);
        self.calls.drain(..self.calls.len().saturating_sub(ROUNDS_KEPT - 1));
        self.calls.push(call);
        polls
    }

    /// Receipts wait longest for the cities that are far from any intake, so only those need frequent rounds.
    fn interval(&self, cx: &Context) -> Duration {
        let greatest_age = Duration::from_millis(cx.tuning().progress_ms.into());
        greatest_age.saturating_sub(self.paths.round_trip() / 2).clamp(LEASE_RETRY, LEASE_RENEWAL_INTERVAL)
    }

    fn carry(
        &mut self,
        now: Time,
        may_repeat: bool,
        city: &Membership,
        cx: &mut Context,
        network: &mut impl Network,
    ) {
        self.next_batch = Time::NEVER;
        let mut unanswered = std::mem::take(&mut self.unanswered);
        let Some(path) = self.paths.chosen().filter(|_| !unanswered.is_empty()) else { return };
        self.paths.note_batch(now, path);
        let copied = self.paths.copied(now);
        let mut rest = &mut unanswered[..];
        while !rest.is_empty() {
            let (asks, count) = PackedAsks::fill(rest.iter().map(|carried| &carried.ask), &self.calls);
            let (packed, probe);
            (packed, rest) = rest.split_at_mut(count);
            probe = self.probe(now, path, cx);
            packed.iter_mut().for_each(|carried| carried.datagrams.push(probe.number));
            if let Some(other) = copied {
                send(now, other, None, asks.clone(), city, cx, network);
            }
            send(now, path, Some(probe), asks, city, cx, network);
        }
        unanswered.retain(|carried| may_repeat && carried.is_repeated && !carried.datagrams.is_full());
        if !unanswered.is_empty() {
            let is_far = self.paths.round_trip() > EXCHANGE_WAIT * MAX_SENDS as u32;
            self.next_batch = nearest_beat(now + if is_far { BEAT } else { EXCHANGE_WAIT });
        }
        self.unanswered = unanswered;
    }

    /// For a server that is stopping, and will hear no answer.
    pub fn flush(&mut self, now: Time, city: &Membership, cx: &mut Context, network: &mut impl Network) {
        self.end_gathering(now);
        while !self.unanswered.is_empty() {
            self.carry(now, true, city, cx, network);
        }
    }

    fn probe(&mut self, now: Time, path: IntakePath, cx: &Context) -> CourierProbe {
        self.datagrams_sent = self.datagrams_sent.wrapping_add(1);
        CourierProbe {
            nonce: cx.nonce(now),
            intake: path.intake,
            is_detour: path.is_detour,
            number: self.datagrams_sent,
        }
    }

    /// Returns the grants that cannot wait for the next round.
    pub fn hear_answer(
        &mut self,
        now: Time,
        batch: GrantBatch,
        cx: &Context,
    ) -> Vec<(SocketAddr, CourierReply)> {
        if !cx.has_sent(now, batch.probe.nonce) {
            return Vec::new();
        }
        self.paths.hear(now, &batch);
        self.unanswered.retain(|carried| !carried.datagrams.contains(&batch.probe.number));
        if self.unanswered.is_empty() {
            self.next_batch = Time::NEVER;
        }
        batch.strangers.iter().for_each(|&alias| self.members.hear_stranger(alias));
        let Some((confirmation, grants)) = batch.grants else { return Vec::new() };
        self.members.hear_grants(now, cx.address(), confirmation, grants)
    }
}

fn send(
    now: Time,
    path: IntakePath,
    probe: Option<CourierProbe>,
    asks: PackedAsks,
    city: &Membership,
    cx: &mut Context,
    network: &mut impl Network,
) {
    if let Some(to) = detour::first_hop(now, path, city, cx) {
        let batch = AskBatch { intake: path.intake, trail: Trail::new(), probe, asks };
        cx.outbox.send(to, &Body::LeaseAsks(Box::new(batch)), network);
    }
}
