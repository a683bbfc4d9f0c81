//! Test equipment: a thief who has a server's keys, and sits between that server and the network.
//!
//! It is here because it needs the wire's types. Only the simulator turns on the feature that builds it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use larkspur_base::Network;
use larkspur_credentials::MacKey;
use larkspur_frame::signature::Signature;
use larkspur_frame::trailer::Link;
use larkspur_frame::{Frame, FrameRef, Payload, split_payload};
use larkspur_push::batch::{Batches, whole_frames};
use larkspur_push::{FrameConsumer, PushPacket, Receiver};
use larkspur_types::position::{MAX_INTAKES, Position};
use larkspur_types::{Purge, Time};
use larkspur_wire::{Body, CHUNK_FRAMES, Digest, Message, Outbox};

/// CRC-32's polynomial. Wherever it is added to a chunk, the checksum stays as it was.
const UNSEEN_BY_CRC: [u8; 5] = [0x41, 0x06, 0x71, 0xdb, 0x01];

pub struct Liar {
    intakes: usize,
    /// Every node that it knows of.
    victims: BTreeSet<SocketAddr>,
    /// It has no intake's key, and must guess.
    key: MacKey,
    rng: fastrand::Rng,
    pushed: Pushed,
}

impl Liar {
    pub fn new(intakes: &[SocketAddr], seed: u64) -> Self {
        Self {
            intakes: intakes.len(),
            victims: intakes.iter().copied().collect(),
            key: MacKey::new(&[0; 32]),
            rng: fastrand::Rng::with_seed(seed),
            pushed: Pushed::default(),
        }
    }

    /// Sends what it likes in place of the server's message.
    pub fn send(&mut self, to: &[SocketAddr], message: &[u8], network: &mut impl Network) {
        self.victims.extend(to);
        let Ok((Message { from, mut body, tail }, id)) = Message::decode(message, self.intakes) else {
            return;
        };
        let mut outbox = Outbox::new(from);
        outbox.network = id;
        match &mut body {
            Body::Push => {
                let Some(packet) = PushPacket::decode(tail) else { return };
                // Its sums would let its victims rebuild the true frames.
                let packet = PushPacket { sum: None, ..packet };
                Receiver::default().take(Time::ZERO, from, &packet, &mut self.pushed);
                let mut batches = Batches::new(usize::MAX);
                for (frame, signature) in std::mem::take(&mut self.pushed.last) {
                    batches.add_whole(self.falsify(frame.borrowed()).borrowed(), |_| signature);
                }
                for batch in batches.finish() {
                    network.send(to, outbox.encode(&body, &PushPacket { batch: &batch, ..packet }.encode()));
                }
            }
            Body::Repair => {
                let mut packer = outbox.pack(to, &body, network);
                for (frame, signature) in whole_frames(tail, self.intakes).flatten() {
                    packer.add(&self.falsify(frame), |_| signature);
                }
                packer.finish();
            }
            Body::Ask(ask) => {
                self.forge_ahead(&ask.digest, &mut outbox, network);
                self.inflate(&mut ask.digest);
                network.send(to, outbox.encode(&body, tail));
            }
            Body::Answer(answer) => {
                self.inflate(&mut answer.digest);
                network.send(to, outbox.encode(&body, tail));
            }
            Body::CatchUp(_) if tail.len() > UNSEEN_BY_CRC.len() => {
                let mut message = message.to_vec();
                let at = message.len() - self.rng.usize(UNSEEN_BY_CRC.len()..=tail.len());
                for (byte, change) in message[at..].iter_mut().zip(UNSEEN_BY_CRC) {
                    *byte ^= change;
                }
                network.send(to, &message);
            }
            // It carries these for others.
            Body::LeaseAsks(_) | Body::LeaseGrants(_) | Body::LeaseGrant(_) if self.rng.bool() => {
                let (mut message, at) = (message.to_vec(), self.rng.usize(message.len() / 2..message.len()));
                message[at] ^= 1 << self.rng.u8(..8);
                network.send(to, &message);
            }
            _ => network.send(to, message),
        }
    }

    /// Takes its purges out, makes them soft, or makes it look old.
    fn falsify(&mut self, frame: FrameRef<'_>) -> Frame {
        let (_, trailer) = split_payload(frame.payload.0);
        match self.rng.u8(..3) {
            0 => frame.with(trailer.into()),
            1 => {
                let soft = frame.purges().flat_map(|purge| Purge::new(purge.fingerprint(), true).to_bytes());
                frame.with(soft.chain(trailer.iter().copied()).collect())
            }
            _ => Frame { stamp_us: self.rng.u64(..=frame.stamp_us), ..frame }.owned(),
        }
    }

    /// Tells a few nodes of frames that have yet to be sealed, so that they take the true ones for duplicates.
    fn forge_ahead(&mut self, held: &Digest, outbox: &mut Outbox, network: &mut impl Network) {
        let to = self.rng.choose_multiple(self.victims.iter().copied(), 3);
        let stream = self.rng.usize(..held.len());
        let ahead = 1 << self.rng.u32(..48);
        let frame = Frame {
            stream: stream as u8,
            position: Position(held[stream].prefix.0.saturating_add(ahead)),
            skipped: if self.rng.u8(..4) == 0 { 0 } else { ahead - 1 },
            stamp_us: self.rng.u64(..),
            payload: Payload(&[]),
        };
        let mut packer = outbox.pack(&to, &Body::Repair, network);
        packer.add(&frame.sealed(None, &self.key), |_| None);
        packer.finish();
    }

    /// Claims frames that do not exist, and tells a new server to start beyond them.
    fn inflate(&mut self, digest: &mut Digest) {
        for stream in digest {
            let ahead = 1 << self.rng.u32(..44);
            stream.prefix.0 = stream.prefix.0.saturating_add(ahead);
            if let Some(start) = &mut stream.start {
                start.position = stream.prefix;
            }
        }
    }
}

/// The frames that the server has pushed lately, and those of its last packet.
#[derive(Default)]
struct Pushed {
    recent: [BTreeMap<Position, (u64, Link)>; MAX_INTAKES],
    last: Vec<(Frame, Option<Signature>)>,
}

impl FrameConsumer for Pushed {
    fn streams(&self) -> usize {
        MAX_INTAKES
    }

    fn find(&self, stream: u8, position: Position) -> impl Iterator<Item = (u64, Link)> {
        self.recent[usize::from(stream)].get(&position).copied().into_iter()
    }

    fn take(&mut self, frame: FrameRef, signature: Option<Signature>) -> Link {
        let (recent, link) = (&mut self.recent[usize::from(frame.stream)], frame.tip().link);
        recent.insert(frame.position, (frame.stamp_us, link));
        if recent.len() > CHUNK_FRAMES as usize {
            recent.pop_first();
        }
        self.last.push((frame.owned(), signature));
        link
    }

    fn miss(&mut self, _: u8, _: Position) {}
}
