//! How frames enter a node. Pushed, pulled or sealed here, each goes through `accept_from`, which offers it to the
//! streams, queues it for this node's subscribers, and leaves it for the server to apply or the intake to save.
//!
//! Invariant: a server accepts only a frame that has a true signature, or that a vouch or an accepted frame names. It
//! keeps and passes on only the signatures that it has checked.

use std::net::SocketAddr;

use larkspur_base::Network;
use larkspur_base::timing::{BACKLOG_PUSHED_FOR, FRAME_FRESH_FOR};
use larkspur_frame::signature::Signature;
use larkspur_frame::trailer::{HashedFrame, Link, Tip};
use larkspur_frame::{FRAME_TAG_BYTES, Frame, FrameRef, split_payload};
use larkspur_push::batch::whole_frames;
use larkspur_push::{FrameConsumer, LONG_GAP_FRAMES, PushPacket, Receiver, SHORT_GAP_FRAMES};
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
        let (from, tail) = (message.from, message.tail);
        match message.body {
            Body::Push => {
                let Some(packet) = PushPacket::decode(tail) else {
                    return self.cx.counters.malformed_messages += 1;
                };
                let is_well_formed =
                    self.receive(now, from, |receiver, door| receiver.take(now, from, &packet, door));
                self.cx.counters.malformed_messages += u64::from(!is_well_formed);
                self.multicast.notice_push(now, from, packet.next_ms);
            }
            Body::Repair => {
                for frame in whole_frames(tail, self.streams.count()) {
                    match frame {
                        Some((frame, signature)) => {
                            _ = self.offer(now, Some(from), frame, signature, Via::Repair)
                        }
                        None => self.cx.counters.malformed_messages += 1,
                    }
                }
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

    /// Takes the frames that this intake has just sealed. The last one's signature covers the rest.
    pub fn publish(&mut self, now: Time, frames: impl Iterator<Item = HashedFrame>) {
        let mut frames = frames.peekable();
        while let Some(frame) = frames.next() {
            let (stream, tip) = (frame.stream, frame.tip());
            let is_needed = frames.peek().is_none() || tip.ends_chunk();
            let signature = is_needed.then(|| self.cx.signer().sign(stream, tip)).flatten();
            self.cx.counters.signatures_made += u64::from(is_needed);
            signature.inspect(|&signature| self.streams.keep_own_signature(stream, tip, signature));
            self.admit(now, Suspect { frame, from: None, via: Via::Push }, signature);
        }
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
        // A copy is not hashed again.
        let known = self.streams.find(frame.stream, frame.position).find(|(it, _)| it.borrowed() == frame);
        let (link, stream) =
            (known.map_or_else(|| frame.tip().link, |it| it.1), self.streams.get(frame.stream));
        if stream.has(now, frame, link, via) {
            self.cx.counters.frames_duplicated += 1;
            return link;
        }
        let frame = HashedFrame { frame: known.map_or_else(|| frame.owned(), |it| it.0.clone()), link };
        let (tip, suspect) = (frame.tip(), Suspect { frame, from, via });
        if self.cx.intake_keys().is_some() {
            self.accept_from(now, suspect, signature);
            return link;
        }
        let is_named = stream.proof.names(tip);
        if !is_named && !tip.ends_chunk() {
            self.suspect(now, suspect, signature);
            return link;
        }
        // Peers need the signature of a chunk's end, and of a frame that this server cannot prove to them by the next.
        let is_needed = tip.ends_chunk() || !stream.held.contains(Span::at(tip.position.next()));
        let signature = signature.filter(|_| is_needed);
        self.cx.counters.signatures_checked += u64::from(signature.is_some());
        match signature.filter(|&it| self.streams.verify(self.cx.signer(), suspect.frame.stream, tip, it)) {
            None if !is_named => self.suspect(now, suspect, None),
            signature => self.admit(now, suspect, signature),
        }
        link
    }

    fn suspect(&mut self, now: Time, suspect: Suspect, signature: Option<Signature>) {
        if self.streams.quarantine.is_full() {
            self.check_signatures(now);
            if self.streams.get(suspect.frame.stream).proof.names(suspect.frame.tip()) {
                return self.admit(now, suspect, None);
            }
        }
        self.streams.suspect(now, suspect, signature);
    }

    /// Accepts the runs whose signatures have come since the last call. The later it is called, the less each frame costs.
    pub fn check_signatures(&mut self, now: Time) {
        self.cx.counters.signatures_checked +=
            self.streams.release_signed(self.cx.signer(), &mut self.released);
        self.accept_released(now);
    }

    /// Accepts a true frame, and those in quarantine that its links lead back to.
    pub(super) fn admit(&mut self, now: Time, suspect: Suspect, signature: Option<Signature>) {
        let (stream, named) = (suspect.frame.stream, suspect.frame.borrowed().named());
        self.released.push((suspect, signature));
        self.release(now, stream, named);
    }

    /// Takes what an intake said after this server `asked`. The frames that it names become arrivals.
    pub fn hear_vouch(&mut self, asked: Time, now: Time, vouch: &Vouch) {
        // A frame that the vouch let out would be passed on without its signature.
        self.check_signatures(now);
        self.streams.hear_vouch(asked, now, vouch);
        for (stream, vouch) in (0..self.streams.count() as u8).zip(&vouch.0) {
            self.release(now, stream, vouch.link.map(|link| Tip { position: vouch.position, link }));
        }
    }

    fn release(&mut self, now: Time, stream: u8, named: Option<Tip>) {
        self.released.extend(self.streams.quarantine.release(stream, named).map(|suspect| (suspect, None)));
        self.accept_released(now);
    }

    fn accept_released(&mut self, now: Time) {
        let mut released = std::mem::take(&mut self.released);
        // Oldest first, no frame seems to overtake another. But a wary server takes a vouched frame only after the next.
        let needs_next = |(Suspect { frame, .. }, _): &mut (Suspect, _)| {
            let proof = &self.streams.get(frame.stream).proof;
            proof.is_wary(now) && frame.position <= proof.vouched()
        };
        let vouched = Vec::from_iter(released.extract_if(.., needs_next));
        for (suspect, signature) in released.drain(..).rev().chain(vouched) {
            self.accept_from(now, suspect, signature);
        }
        self.released = released;
    }

    fn accept_from(
        &mut self,
        now: Time,
        Suspect { frame, from, via }: Suspect,
        signature: Option<Signature>,
    ) {
        let tip = frame.tip();
        self.streams.drop_suspects(frame.stream, tip);
        // After a heal, peers push on what they have just fetched, and that may be seconds old.
        let is_prompt = via == Via::Push && self.lease.age(now).is_some_and(|age| age < FRAME_FRESH_FOR);
        let check = match self.cx.intake_keys() {
            // It is asked for again.
            None if !is_prompt && self.streams.awaits_clock(now, frame.borrowed()) => return,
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
        Work::AcceptedPurge.count(arrival.frame.purges().len());
        self.cx.counters.purges_received += arrival.frame.purges().len() as u64;
        if let Some(from) = from {
            self.cx.counters.frames_pushed += u64::from(via == Via::Push);
            self.cx.counters.frames_repaired += u64::from(via == Via::Repair);
            self.multicast.notice_arrival(now, from, via, &arrival, &self.streams);
        }
        if let Some(meter) = &mut self.meter {
            meter.count(now, &arrival, &self.streams);
        }
        if via != Via::Push && self.catch_up.is_reading() {
            arrival.is_fresh &= now - arrival.dates.drop_by < BACKLOG_PUSHED_FOR;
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
        self.node.streams.find(stream, position).map(|(frame, link)| (frame.stamp_us, link))
    }

    fn has_run(&mut self, stream: u8, span: Span, last_tag: &[u8; FRAME_TAG_BYTES]) -> bool {
        let stream = self.node.streams.get(stream);
        let has_tag = |frame: &Frame| split_payload(&frame.payload).1.starts_with(last_tag);
        let is_held = stream.held.contains(span) && stream.buffer.get(span.through).is_some_and(has_tag);
        // It costs about as much as one frame's copy.
        Work::OfferedFrame.count(is_held.into());
        self.node.cx.counters.frames_duplicated += u64::from(is_held) * span.len();
        is_held
    }

    fn take(&mut self, frame: FrameRef, signature: Option<Signature>) -> Link {
        self.node.offer(self.now, Some(self.from), frame, signature, Via::Push)
    }

    /// Pulls of frames that do not exist would crowd out true ones, so a claim counts only near what the node holds.
    fn hear_of(&mut self, stream: u8, through: Position) {
        if (Span { after: self.node.streams.get(stream).held.highest(), through }).len() <= LONG_GAP_FRAMES {
            self.miss(stream, through);
        }
    }

    fn miss(&mut self, stream: u8, through: Position) {
        // A longer gap would not be pulled at all.
        let oldest = Position(through.0.saturating_sub(SHORT_GAP_FRAMES));
        let gap = Span { after: self.node.streams.get(stream).held.highest().max(oldest), through };
        self.node.multicast.notice_gap(self.now, self.from, stream, gap, &self.node.streams);
    }
}
