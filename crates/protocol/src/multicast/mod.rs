//! Multicast: how a new frame reaches every node quickly. No promise of safety rests on it.
//!
//! The [`Overlay`] decides who feeds whom between cities, and the [`Membership`] inside one. [`Multicast`] pushes
//! frames along those links, and pulls the ones that were lost.

mod city;
mod direct;
mod forwarding;
mod overlay;
mod push;
mod repair;
mod responder;
mod send_queue;

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;

pub(crate) use city::Membership;
pub(crate) use direct::DirectPush;
pub(crate) use forwarding::{forward, send_to_intake};
pub(crate) use overlay::{Overlay, Turn};

use crate::config::Config;
use crate::contact::{Need, Source};
use crate::context::Context;
use crate::datagram::Network;
use crate::position::PerIntake;
use crate::streams::{Arrival, Streams};
use crate::wire::{Ask, Body, Digest, Pull, Spacing};
use push::Push;
use repair::Puller;
use responder::Responder;

pub(crate) struct Multicast {
    push: Push,
    puller: Puller,
    responder: Responder,
}

impl Multicast {
    pub fn new(config: &Config) -> Self {
        Self { push: Push::new(config), puller: Puller::new(), responder: Responder::new(&config.tuning) }
    }

    pub fn subscribers(&self) -> usize {
        self.push.subscribers()
    }

    pub fn subscriber_addresses(&self) -> Vec<SocketAddr> {
        self.push.addresses()
    }

    /// Whether some city that this node feeds wants the stream's frames at once.
    pub fn is_urgent(&self, stream: u8) -> bool {
        self.push.is_urgent(stream)
    }

    pub fn hear_ask(&mut self, now: Time, from: SocketAddr, ask: &Ask) {
        if let Some(subscription) = &ask.subscribe {
            self.push.subscribe(now, from, subscription, ask.profile.as_ref());
        }
    }

    /// Takes how long each stream's frames may wait at this node's parents in its city.
    pub fn expect_spacings(&mut self, spacings: PerIntake<Spacing>) {
        self.puller.set_spacings(spacings);
    }

    /// Spares a feeder's link to other cities if that is full.
    pub fn follow_link(&mut self, overlay: Option<&Overlay>) {
        self.push.feeds_cities = !overlay.is_some_and(Overlay::is_thin);
        // Elsewhere the delay is more likely a path that has grown.
        let is_full = |overlay: &&Overlay| overlay.is_thin() || self.puller.leaves_backlog;
        self.puller.queue = overlay.filter(is_full).map_or(Duration::ZERO, Overlay::standing_queue);
        if overlay.is_some_and(Overlay::is_overflowing) {
            self.puller.back_off();
        }
    }

    /// Takes whether catch-up is reading a long gap.
    pub fn leave_backlog(&mut self, is_reading: bool) {
        self.puller.leaves_backlog = is_reading;
    }

    pub fn pass_on(&mut self, now: Time, arrival: &Arrival) {
        if arrival.is_fresh {
            self.push.enqueue(now, &arrival.frame);
        }
    }

    /// Lets all frames that are waiting leave now.
    pub fn hurry(&mut self, now: Time) {
        self.push.hurry(now);
    }

    /// A push has brought these new frames, and has said when the next is due.
    pub fn notice_push(&mut self, now: Time, new: &[Arrival], next_ms: u8, streams: &Streams) {
        let next = (next_ms > 0).then(|| Duration::from_millis(next_ms.into()));
        self.puller.hear_push(now, new, next, streams);
    }

    pub fn notice_repair(&mut self, now: Time, from: SocketAddr, new: &[Arrival]) {
        self.puller.hear_repair(now, from, new);
    }

    /// What it offers and this node lacks is pulled at the next poll.
    pub fn notice_digest(&mut self, now: Time, holder: Source, digest: &Digest, streams: &Streams) {
        self.puller.hear_digest(now, holder, digest, streams);
    }

    pub fn handle_pull(
        &mut self,
        now: Time,
        asker: SocketAddr,
        pull: &Pull,
        streams: &Streams,
        cx: &mut Context,
        network: &mut impl Network,
    ) {
        self.responder.answer(now, asker, pull, streams, cx, network);
    }

    /// Sends the pushes and then the pulls that are due, and returns how many bytes it has pushed and repaired since
    /// the last call. `repair_source` names whom to ask for a stream on each try.
    pub fn send(
        &mut self,
        now: Time,
        repair_source: impl Fn(Need, u8) -> Option<Source>,
        streams: &Streams,
        cx: &mut Context,
        network: &mut impl Network,
    ) -> usize {
        let pushed_bytes = self.push.send(now, &mut cx.outbox, network);
        for (source, wanted) in self.puller.take_due(now, streams, repair_source) {
            cx.outbox.send(source, &Body::Pull(Pull { wanted }), network);
            cx.counters.repair_requests_sent += 1;
        }
        pushed_bytes + std::mem::take(&mut self.responder.bytes_sent)
    }

    pub fn due(&self) -> Time {
        self.push.due().min(self.puller.due())
    }

    pub fn keep_house(&mut self, now: Time) {
        self.push.expire(now);
        self.puller.review();
    }
}
