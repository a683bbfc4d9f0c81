//! How frames enter a node.

use larkspur_types::Time;

use super::Node;
use crate::datagram::Network;
use crate::frame::FrameRef;
use crate::streams::{Check, Via};
use crate::timing::FRAME_FRESH_FOR;
use crate::wire::{Body, Message, Pushed, pushed_frames};

impl Node {
    /// Ignores a message that neither brings frames nor asks for any.
    pub(super) fn handle_frames(&mut self, now: Time, message: Message, network: &mut impl Network) {
        let (from, tail) = (message.from, message.tail);
        if let Some(meter) = &mut self.meter
            && matches!(message.body, Body::Push { .. } | Body::DirectPush | Body::Parity(_) | Body::Repair)
        {
            meter.count_datagram(tail.len());
        }
        match message.body {
            Body::Push { next_ms, .. } => {
                let first = self.arrivals.len();
                self.cx.counters.frames_pushed += self.accept_all(now, tail, Via::Push);
                self.multicast.notice_push(now, &self.arrivals[first..], next_ms, &self.streams);
            }
            Body::DirectPush => {
                self.cx.counters.frames_pushed += self.accept_all(now, tail, Via::Push);
            }
            Body::Parity(parity) => {
                let find = |stream, position| self.streams.get(stream).history.get(position);
                if let Some(frame) = parity.rebuild(tail, find) {
                    self.cx.counters.frames_pushed +=
                        u64::from(self.accept(now, frame.borrowed(), Via::Push));
                }
            }
            Body::Repair => {
                let first = self.arrivals.len();
                self.cx.counters.frames_repaired += self.accept_all(now, tail, Via::Repair);
                self.multicast.notice_repair(now, from, &self.arrivals[first..]);
            }
            Body::Pull(pull) => {
                self.multicast.handle_pull(now, from, &pull, &self.streams, &mut self.cx, network)
            }
            _ => {}
        }
    }

    /// Takes the frames of a push or a repair. Returns how many were new.
    fn accept_all(&mut self, now: Time, tail: &[u8], via: Via) -> u64 {
        let (before, mut unlinked) = (self.arrivals.len(), Vec::new());
        for pushed in pushed_frames(tail, self.streams.count()) {
            match pushed {
                Some(Pushed { frame, is_abridged: false }) => _ = self.accept(now, frame, via),
                Some(Pushed { frame, .. }) if self.accept_abridged(now, frame, via) => {}
                Some(Pushed { frame, .. }) => unlinked.push(frame),
                None => self.cx.counters.malformed_messages += 1,
            }
        }
        // Repeats come newest first.
        for frame in unlinked.into_iter().rev() {
            self.accept_abridged(now, frame, via);
        }
        (self.arrivals.len() - before) as u64
    }

    /// Returns false if that needs the frame before, which has not come.
    fn accept_abridged(&mut self, now: Time, frame: FrameRef<'_>, via: Via) -> bool {
        let stream = self.streams.get(frame.stream);
        if stream.has_abridged(frame) {
            self.cx.counters.frames_duplicated += 1;
            return true;
        }
        stream.restore(frame).map(|whole| self.accept(now, whole.borrowed(), via)).is_some()
    }

    /// Returns whether the frame was new.
    pub fn accept(&mut self, now: Time, frame: FrameRef<'_>, via: Via) -> bool {
        // After a heal, peers push on what they have just fetched, and that may be seconds old.
        let is_prompt = via == Via::Push && self.lease.age(now).is_some_and(|age| age < FRAME_FRESH_FOR);
        let check = match self.cx.intake_keys() {
            // It is asked for again.
            None if !is_prompt && self.streams.get(frame.stream).awaits_clock(now, frame) => return false,
            None => Check::Links,
            Some(_) if via == Via::Chunk => Check::Done,
            // Just after the intake key was replaced, the frames that it has yet to copy have tags under the old one.
            Some(keys) if !self.lease.is_valid(now) => Check::OldTag(keys.shared()),
            Some(keys) => Check::Tag(keys.shared()),
        };
        let Some(mut arrival) = self.streams.accept(now, frame, via, check) else {
            self.cx.counters.frames_duplicated += 1;
            return false;
        };
        // So that no wrong clock can stop the push.
        arrival.is_fresh |= via == Via::Push;
        self.cx.counters.purges_received += frame.purges().len() as u64;
        if let Some(meter) = &mut self.meter {
            meter.count(now, &arrival, &self.streams);
        }
        self.multicast.pass_on(now, &arrival);
        self.arrivals.push(arrival);
        true
    }
}
