//! Multicast: how a new frame reaches every node quickly. No promise of safety rests on it.
//!
//! The [`Overlay`] decides who feeds whom between cities, and the [`Membership`] inside one. [`Multicast`] pushes
//! frames along those links, and pulls the ones that were lost.

mod city;
mod forwarding;
mod overlay;
mod push;
mod repair;
mod send_queue;

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;

pub(crate) use city::Membership;
pub(crate) use forwarding::{forward, send_to_intake};
pub(crate) use overlay::Overlay;

use crate::config::Tuning;
use crate::contact::Source;
use crate::context::Context;
use crate::datagram::Network;
use crate::position::{Position, Positions};
use crate::span::Span;
use crate::streams::{Arrival, Streams};
use crate::timing::FRAME_FRESH_FOR;
use crate::wire::{Ask, Body, Digest, Lateness, Pull};
use push::Push;
use repair::{Puller, Responder};
use send_queue::Pace;

/// How many frames of each stream a tail-loss probe asks for.
const PROBED_FRAMES: u64 = 32;
/// In judging whether traffic is sparse, a frame counts once more for each so many purges. A few large frames
/// from one more parent can fill a thin link.
const SMALL_FRAME_PURGES: usize = 16;

pub(crate) struct Multicast {
    push: Push,
    puller: Puller,
    responder: Responder,
    is_sparse: bool,
    /// New frames that were pushed to this node since the last housekeeping.
    frames_pushed: usize,
}

impl Multicast {
    pub fn new(tuning: &Tuning) -> Self {
        Self {
            push: Push::new(),
            puller: Puller::new(tuning),
            responder: Responder::new(tuning),
            is_sparse: false,
            frames_pushed: 0,
        }
    }

    /// Whether so few frames come that another parent costs little.
    pub fn is_sparse(&self) -> bool {
        self.is_sparse
    }

    pub fn subscribers(&self) -> usize {
        self.push.subscribers()
    }

    /// The most cities that this node feeds with any one stream.
    pub fn cities_fed(&self) -> usize {
        self.push.cities_fed()
    }

    pub fn subscriber_addresses(&self) -> Vec<SocketAddr> {
        self.push.addresses()
    }

    /// Starts, renews or ends the asker's subscription. `is_in_overlay` says that this node is a head or an intake.
    pub fn subscribe(
        &mut self,
        now: Time,
        (from, ask): (SocketAddr, &Ask),
        is_in_overlay: bool,
        tuning: &Tuning,
    ) {
        let pace = match (ask.profile.is_some() || ask.is_far, is_in_overlay) {
            (true, _) => Pace::between_cities(tuning),
            (false, true) => Pace::from_head(tuning),
            (false, false) => Pace::from_relay(tuning),
        };
        self.push.subscribe(now, from, ask, pace);
    }

    pub fn pass_on(&mut self, now: Time, arrival: &Arrival) {
        if arrival.late < FRAME_FRESH_FOR {
            self.push.enqueue(now, &arrival.frame, Lateness::new(arrival.late));
        }
    }

    /// A push has brought these new frames, and has named the newest that the parent has sent of one stream.
    pub fn notice_push(
        &mut self,
        now: Time,
        new: &[Arrival],
        (stream, newest): (u8, Position),
        streams: &Streams,
    ) {
        self.frames_pushed +=
            new.iter().map(|arrival| 1 + arrival.frame.purges().len() / SMALL_FRAME_PURGES).sum::<usize>();
        for arrival in new {
            self.puller.notice_push(now, arrival.frame.stream, arrival.overtook);
        }
        self.puller.notice_gap(
            now,
            stream,
            Span { after: streams.get(stream).held.highest(), through: newest },
        );
    }

    pub fn notice_repair(&mut self, now: Time, new_frames: u64, bytes: usize) {
        self.puller.notice_waste(now, if new_frames == 0 { bytes } else { 0 });
    }

    pub fn handle_pull(
        &mut self,
        now: Time,
        pull: (SocketAddr, &Pull),
        streams: &Streams,
        cx: &mut Context,
        network: &mut impl Network,
    ) {
        self.responder.answer(now, pull, streams, &mut cx.outbox, &mut cx.counters, network);
    }

    /// Pulls what a peer's digest offers, except a long gap below `goal`, which is left to catch-up.
    pub fn pull_offered(
        &mut self,
        now: Time,
        (source, digest): (Source, &Digest),
        goal: Option<&Positions>,
        streams: &Streams,
        cx: &mut Context,
        network: &mut impl Network,
    ) {
        let wanted = self.puller.compare(now, streams, digest, goal, source);
        send_pull(source.address, wanted, streams, cx, network);
    }

    /// The tail-loss probe: asks for whatever a peer has beyond the newest frames held.
    pub fn pull_newer(
        &self,
        now: Time,
        peer: SocketAddr,
        streams: &Streams,
        cx: &mut Context,
        network: &mut impl Network,
    ) {
        if !self.puller.is_backing_off(now) {
            let beyond =
                |after: Position| Span { after, through: Position(after.0.saturating_add(PROBED_FRAMES)) };
            let wanted = streams.iter().map(|(index, stream)| (index, beyond(stream.held.highest())));
            send_pull(peer, wanted.collect(), streams, cx, network);
        }
    }

    /// Sends the pushes and then the pulls that are due, and returns how many bytes it pushed. `repair_source`
    /// names whom to ask for a stream on each try.
    pub fn send(
        &mut self,
        now: Time,
        repair_source: impl Fn(u8, u8) -> Option<Source>,
        streams: &Streams,
        cx: &mut Context,
        network: &mut impl Network,
    ) -> usize {
        let pushed_bytes = self.push.send(now, &mut cx.outbox, network);
        if self.puller.due() <= now {
            for (source, wanted) in self.puller.take_due(now, streams, repair_source) {
                send_pull(source, wanted, streams, cx, network);
            }
        }
        pushed_bytes
    }

    pub fn due(&self) -> Time {
        self.push.due().min(self.puller.due())
    }

    /// `elapsed` is the time since the last call.
    pub fn keep_house(&mut self, now: Time, elapsed: Duration, tuning: &Tuning) {
        let frames_per_s = std::mem::take(&mut self.frames_pushed) as f64 / elapsed.as_secs_f64();
        let limit = f64::from(tuning.sparse_frames_per_s);
        self.is_sparse = frames_per_s < if self.is_sparse { limit } else { limit / 2.0 };
        self.push.expire(now);
        self.responder.expire(now);
    }
}

fn send_pull(
    to: SocketAddr,
    wanted: Vec<(u8, Span)>,
    streams: &Streams,
    cx: &mut Context,
    network: &mut impl Network,
) {
    if let Some(&(stream, _)) = wanted.first() {
        let clock = streams.get(stream).clock.reading();
        cx.outbox.send(to, &Body::Pull(Pull { wanted, clock }), network);
        cx.counters.repair_requests_sent += 1;
    }
}
