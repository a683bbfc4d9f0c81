//! How frames enter a node. Pushed, pulled or sealed here, each goes through `accept_from`, which offers it to the
//! streams, queues it for this node's subscribers, and leaves it for the edge to apply or the intake to save.
//!
//! Invariant: an edge accepts only a frame that has a true signature, or that a vouch or an accepted frame names.

use std::net::SocketAddr;

use larkspur_base::Network;
use larkspur_base::timing::FRAME_FRESH_FOR;
use larkspur_frame::FrameRef;
use larkspur_frame::signature::Signature;
use larkspur_frame::trailer::{Link, Tip};
use larkspur_push::batch::whole_frames;
use larkspur_push::{FrameConsumer, PushPacket, Receiver};
use larkspur_streams::{Check, Suspect, Via};
use larkspur_types::Time;
use larkspur_types::position::Position;
use larkspur_types::span::Span;
use larkspur_types::work::Work;
use larkspur_wire::{Body, Message, Vouch};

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
                self.multicast.handle_pull(now, from, &pull, &mut self.streams, &mut self.cx, network)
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
                Some((frame, signature)) => _ = self.offer(now, Some(from), frame, signature, via),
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

    /// Signs a frame that this intake has sealed, and takes it.
    pub fn publish(&mut self, now: Time, frame: FrameRef<'_>) {
        let tip = frame.tip();
        let signature = self.cx.signer().sign(frame.stream, tip).expect("an intake has the intakes' keys");
        self.cx.counters.signatures_made += 1;
        self.streams.keep_own_signature(frame.stream, tip, signature);
        self.admit(now, None, (frame, tip), Some(signature), Via::Push);
    }

    /// Takes a frame that anyone may have made, and returns its link.
    pub(super) fn offer(
        &mut self,
        now: Time,
        from: Option<SocketAddr>,
        frame: FrameRef<'_>,
        signature: Option<Signature>,
        via: Via,
    ) -> Link {
        Work::OfferedFrame.count(1);
        let (kept, proof) = (self.kept_link(frame), &self.streams.get(frame.stream).proof);
        let tip = kept.map_or_else(|| frame.tip(), |link| Tip { position: frame.position, link });
        let is_held = kept.is_some() && self.streams.get(frame.stream).held.contains(frame.span());
        if is_held || proof.proven().contains(frame.span()) {
            self.cx.counters.frames_duplicated += 1;
        } else if self.cx.intake_keys().is_some() {
            self.accept_from(now, from, (frame, tip), signature, via);
        } else {
            let is_named = proof.names(tip);
            self.cx.counters.signatures_checked += u64::from(signature.is_some());
            let signature =
                signature.filter(|&it| self.streams.verify(self.cx.signer(), frame.stream, tip, it));
            match is_named || signature.is_some() {
                true => self.admit(now, from, (frame, tip), signature, via),
                false => self.streams.suspect(now, tip, Suspect { frame: frame.owned(), from, via }),
            }
        }
        tip.link
    }

    /// Accepts a true frame, and those in quarantine that its links lead back to.
    pub(super) fn admit(
        &mut self,
        now: Time,
        from: Option<SocketAddr>,
        (frame, tip): (FrameRef<'_>, Tip),
        signature: Option<Signature>,
        via: Via,
    ) {
        if self.streams.get(frame.stream).proof.is_wary(now) {
            self.accept_from(now, from, (frame, tip), signature, via);
            self.release(now, frame.stream, frame.named());
        } else {
            self.release(now, frame.stream, frame.named());
            self.accept_from(now, from, (frame, tip), signature, via);
        }
    }

    /// Takes what an intake said after this edge `asked`. The frames that it names become arrivals.
    pub fn hear_vouch(&mut self, asked: Time, now: Time, vouch: &Vouch) {
        self.streams.hear_vouch(asked, now, vouch);
        for (stream, vouch) in (0..self.streams.count() as u8).zip(&vouch.0) {
            self.release(now, stream, vouch.link.map(|link| Tip { position: vouch.position, link }));
        }
    }

    fn release(&mut self, now: Time, stream: u8, named: Option<Tip>) {
        let mut released = self.streams.quarantine.release(stream, named);
        // Oldest first, no frame seems to overtake another. But a wary edge takes each only after the next.
        if !self.streams.get(stream).proof.is_wary(now) {
            released.reverse();
        }
        for (tip, Suspect { frame, from, via }) in released {
            self.accept_from(now, from, (frame.borrowed(), tip), None, via);
        }
    }

    fn accept_from(
        &mut self,
        now: Time,
        from: Option<SocketAddr>,
        (frame, tip): (FrameRef<'_>, Tip),
        signature: Option<Signature>,
        via: Via,
    ) {
        self.streams.drop_suspects(frame.stream, tip);
        // After a heal, peers push on what they have just fetched, and that may be seconds old.
        let is_prompt = via == Via::Push && self.lease.age(now).is_some_and(|age| age < FRAME_FRESH_FOR);
        let check = match self.cx.intake_keys() {
            // It is asked for again.
            None if !is_prompt && self.streams.awaits_clock(now, frame) => return,
            None => Check::Links,
            Some(_) if via == Via::Chunk => Check::Done,
            // Just after the intake key was replaced, the frames that it has yet to copy have tags under the old one.
            Some(keys) if !self.lease.is_valid(now) => Check::OldTag(keys.shared()),
            Some(keys) => Check::Tag(keys.shared()),
        };
        let Some(mut arrival) = self.streams.accept(now, frame, via, check) else {
            return self.cx.counters.frames_duplicated += 1;
        };
        // So that no wrong clock can stop the push.
        arrival.is_fresh |= via == Via::Push;
        Work::AcceptedFrame.count(1);
        Work::AcceptedPurge.count(frame.purges().len());
        self.cx.counters.purges_received += frame.purges().len() as u64;
        if let Some(meter) = &mut self.meter {
            meter.count(now, &arrival, &self.streams);
        }
        // An intake goes by the tag, and passes on whatever signature came.
        self.multicast.pass_on(now, &arrival, tip.link, signature, from);
        self.arrivals.push(arrival);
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
        let streams = &self.node.streams;
        let frames =
            streams.get(stream).history.rivals(position).chain(streams.quarantine.at(stream, position));
        frames.map(|(frame, link)| (frame.stamp_us, link))
    }

    fn take(&mut self, frame: FrameRef, signature: Option<Signature>) -> Link {
        let before = self.node.arrivals.len();
        let link = self.node.offer(self.now, Some(self.from), frame, signature, Via::Push);
        self.node.cx.counters.frames_pushed += (self.node.arrivals.len() - before) as u64;
        link
    }

    fn miss(&mut self, stream: u8, through: Position) {
        let gap = Span { after: self.node.streams.get(stream).held.highest(), through };
        self.node.multicast.notice_gap(self.now, self.from, stream, gap, &self.node.streams);
    }
}
