//! How frames enter a node. Pushed, pulled or sealed here, each goes through `accept_from`, which offers it to the
//! streams, queues it for this node's subscribers, and leaves it for the edge to apply or the intake to save.

use std::net::SocketAddr;

use larkspur_base::Network;
use larkspur_base::timing::FRAME_FRESH_FOR;
use larkspur_frame::FrameRef;
use larkspur_frame::trailer::Link;
use larkspur_push::batch::whole_frames;
use larkspur_push::{FrameConsumer, PushPacket, Receiver};
use larkspur_streams::{Check, Via};
use larkspur_types::Time;
use larkspur_types::position::Position;
use larkspur_types::span::Span;
use larkspur_wire::{Body, Message};

use super::Node;

impl Node {
    /// Ignores a message that neither brings frames nor asks for any.
    pub(super) fn handle_frames(&mut self, now: Time, message: Message, network: &mut impl Network) {
        let (from, tail, first) = (message.from, message.tail, self.arrivals.len());
        match message.body {
            Body::Push => {
                let Some(packet) = PushPacket::decode(tail) else {
                    return self.cx.counters.malformed_messages += 1;
                };
                let is_well_formed =
                    self.receive(now, from, |receiver, door| receiver.take(now, from, &packet, door));
                self.cx.counters.malformed_messages += u64::from(!is_well_formed);
                self.multicast.notice_push(now, from, &self.arrivals[first..], packet.next_ms, &self.streams);
            }
            Body::Repair => {
                self.cx.counters.frames_repaired += self.accept_all(now, from, tail, Via::Repair);
                self.multicast.notice_repair(now, from, tail.len(), &self.arrivals[first..]);
                self.receive(now, from, |receiver, door| receiver.link_up(door));
            }
            Body::Pull(pull) => {
                self.multicast.handle_pull(now, from, &pull, &self.streams, &mut self.cx, network)
            }
            _ => {}
        }
    }

    pub fn new_frames(&self) -> impl ExactSizeIterator<Item = FrameRef<'_>> {
        self.arrivals.iter().map(|arrival| arrival.frame.borrowed())
    }

    fn receive<T>(
        &mut self,
        now: Time,
        from: SocketAddr,
        read: impl FnOnce(&mut Receiver, &mut FrameSink) -> T,
    ) -> T {
        let mut receiver = std::mem::take(&mut self.multicast.receiver);
        let result = read(&mut receiver, &mut FrameSink { node: self, now, from });
        self.multicast.receiver = receiver;
        result
    }

    /// Takes a batch of whole frames. Returns how many were new.
    fn accept_all(&mut self, now: Time, from: SocketAddr, batch: &[u8], via: Via) -> u64 {
        let before = self.arrivals.len();
        for frame in whole_frames(batch, self.streams.count()) {
            match frame {
                Some(frame) => _ = self.accept_from(now, Some(from), frame, via),
                None => self.cx.counters.malformed_messages += 1,
            }
        }
        (self.arrivals.len() - before) as u64
    }

    /// The link of a frame that is in the history, which spares hashing it again.
    fn kept_link(&self, frame: FrameRef<'_>) -> Option<Link> {
        let mut rivals = self.streams.get(frame.stream).history.rivals(frame.position);
        rivals.find_map(|(kept, link)| (kept.borrowed() == frame).then_some(link))
    }

    /// Returns whether the frame was new.
    pub fn accept(&mut self, now: Time, frame: FrameRef<'_>, via: Via) -> bool {
        self.accept_from(now, None, frame, via).is_some()
    }

    /// Returns the frame's link if it was new.
    fn accept_from(
        &mut self,
        now: Time,
        from: Option<SocketAddr>,
        frame: FrameRef<'_>,
        via: Via,
    ) -> Option<Link> {
        // After a heal, peers push on what they have just fetched, and that may be seconds old.
        let is_prompt = via == Via::Push && self.lease.age(now).is_some_and(|age| age < FRAME_FRESH_FOR);
        let check = match self.cx.intake_keys() {
            // It is asked for again.
            None if !is_prompt && self.streams.awaits_clock(now, frame) => return None,
            None => Check::Links,
            Some(_) if via == Via::Chunk => Check::Done,
            // Just after the intake key was replaced, the frames that it has yet to copy have tags under the old one.
            Some(keys) if !self.lease.is_valid(now) => Check::OldTag(keys.shared()),
            Some(keys) => Check::Tag(keys.shared()),
        };
        let Some(mut arrival) = self.streams.accept(now, frame, via, check) else {
            self.cx.counters.frames_duplicated += 1;
            return None;
        };
        // So that no wrong clock can stop the push.
        arrival.is_fresh |= via == Via::Push;
        self.cx.counters.purges_received += frame.purges().len() as u64;
        if let Some(meter) = &mut self.meter {
            meter.count(now, &arrival, &self.streams);
        }
        let link = self.kept_link(frame).unwrap_or_else(|| frame.tip().link);
        self.multicast.pass_on(now, &arrival, link, from);
        self.arrivals.push(arrival);
        Some(link)
    }
}

/// A node, as its [`Receiver`] sees it.
struct FrameSink<'a> {
    node: &'a mut Node,
    now: Time,
    from: SocketAddr,
}

impl FrameConsumer for FrameSink<'_> {
    fn streams(&self) -> usize {
        self.node.streams.count()
    }

    fn find(&self, stream: u8, position: Position) -> impl Iterator<Item = (u64, Link)> {
        self.node.streams.get(stream).history.rivals(position).map(|(frame, link)| (frame.stamp_us, link))
    }

    fn take(&mut self, frame: FrameRef) -> Link {
        if let Some(link) = self.node.kept_link(frame) {
            self.node.cx.counters.frames_duplicated += 1;
            return link;
        }
        let link = self.node.accept_from(self.now, Some(self.from), frame, Via::Push);
        self.node.cx.counters.frames_pushed += u64::from(link.is_some());
        link.unwrap_or_else(|| frame.tip().link)
    }

    fn miss(&mut self, stream: u8, through: Position) {
        let gap = Span { after: self.node.streams.get(stream).held.highest(), through };
        self.node.multicast.notice_gap(self.now, self.from, stream, gap, &self.node.streams);
    }
}
