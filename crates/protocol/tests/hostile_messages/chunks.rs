//! Made-up catch-up conversations. A lone mutated message would find no download under way, and be ignored.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use fastrand::Rng;
use larkspur_catch_up::{ChunkName, LogSource, Neighbours, Offer, OfferRequest, PackedSpans, SwarmMessage};
use larkspur_protocol::bulk::{Blob, BlobLabel, Piece, PieceRequest, RequestNumbers};
use larkspur_protocol::{BULK_MARKS, Credentials, Frame, NetworkId, Payload, Position, Signature, Signer};
use larkspur_types::Time;
use larkspur_wire::Message;
use serde::Serialize;

use crate::network::kind::CATCH_UP;
use crate::network::{Net, Packet, address, intake_keys, ms};

/// Near the start, an epoch's end or the last position, so that messages often name the same chunks.
fn position(random: &mut Rng) -> u64 {
    let landmarks = [0, Position::new(1, 0).0, Position::new(2, 0).0, u64::MAX];
    let offsets = [-257, -256, -1, 0, 1, 9, 256, 600];
    random.choice(landmarks).unwrap().saturating_add_signed(random.choice(offsets).unwrap())
}

fn encode(fields: impl Serialize) -> Vec<u8> {
    postcard::to_io(&fields, Vec::new()).unwrap()
}

/// A body, to which no later release has appended anything.
fn body(message: SwarmMessage) -> Vec<u8> {
    encode((CATCH_UP, message, 0u8))
}

/// Answers with a few frames or with noise, whole or as a piece that claims to be part of more. Most frames have
/// true signatures, since they would otherwise get no further than the quarantine.
fn piece(random: &mut Rng, network: NetworkId, fetch: PieceRequest<ChunkName>) -> Vec<u8> {
    let ChunkName { stream, position: Position(first) } = fetch.name;
    // A server puts no MAC before the frames.
    let (mut bytes, mut signatures) = (vec![0; 16], Vec::new());
    let signer = Signer { network: network.0, credentials: &Credentials::Intake(intake_keys()) };
    for number in 0..random.u64(..5) {
        let skipped = random.choice([0, 0, 0, 255, u64::MAX]).unwrap();
        let payload = vec![7u8; 8 * random.usize(..3)];
        let (stamp_us, position) = (position(random), Position(first.saturating_add(number)));
        let frame = Frame { stream, position, skipped, stamp_us, payload: Payload(&payload) };
        bytes.extend(encode(frame));
        match random.u8(..8) {
            0 => {}
            1 => signatures.push((position, Signature([7; _]))),
            _ => signatures.push((position, signer.sign(stream, frame.tip()).unwrap())),
        }
    }
    if random.u8(..5) == 0 {
        random.fill(&mut bytes);
    }
    let label = Blob::new(bytes.clone().into()).label;
    let length = random.choice([label.length, label.length, label.length, 500_000, u32::MAX]).unwrap();
    let piece = Piece {
        ticket: fetch.ticket,
        label: Some(BlobLabel { length, ..label }).filter(|_| random.u8(..8) > 0),
        index: random.choice([0, 0, 0, 400, u32::MAX]).unwrap(),
        waited_us: random.u32(..),
    };
    let whole = label.checksum.is_multiple_of(2).then_some(Signature([7; _]));
    [encode((CATCH_UP, SwarmMessage::Piece(piece), encode((signatures, whole)))), bytes].concat()
}

/// Any numbers at all, for up to more streams than a network can have.
fn spans(random: &mut Rng) -> PackedSpans {
    let code = |random: &mut Rng| match random.u8(..8) {
        0 => u128::MAX,
        1..4 => random.u128(..600),
        _ => u128::from(position(random)) << 1 | 1,
    };
    let streams = (0..random.choice([1, 3, 3, 20]).unwrap())
        .map(|_| Vec::from_iter((0..random.usize(..6)).map(|_| code(random))));
    postcard::from_bytes(&encode(Vec::from_iter(streams))).unwrap()
}

/// Whatever a reader or a source might say unasked.
fn remark(random: &mut Rng) -> Vec<u8> {
    let nodes = Vec::from_iter((0..random.usize(..6)).map(address));
    let time = Time::from_nanos(position(random));
    body(match random.u8(..6) {
        0 => {
            let logs =
                nodes.iter().map(|&address| LogSource { address, round_trip_ms: random.u16(..) }).collect();
            SwarmMessage::Neighbours(Box::new(Neighbours {
                host: nodes.clone(),
                city: nodes.clone(),
                region: nodes.clone(),
                seeders: nodes,
                logs,
            }))
        }
        1 => {
            let [ready, coming, declined] = [(); 3].map(|()| spans(random));
            let gone = Some((0..random.usize(..6)).map(|_| Position(position(random))).collect());
            SwarmMessage::Offer(Box::new(Offer { asked: time, ready, coming, declined, gone }))
        }
        2 => SwarmMessage::Fetch(Box::new(PieceRequest {
            name: ChunkName {
                stream: random.choice([0, 2, 3, u8::MAX]).unwrap(),
                position: Position(position(random)),
            },
            ticket: RequestNumbers { transfer: 0, request: random.u32(..) },
            copies: random.u8(..),
            met_queue: random.bool(),
            indexes: [0, 1, u32::MAX].into_iter().collect(),
        })),
        _ => SwarmMessage::Ask(Box::new(OfferRequest {
            wanted: spans(random),
            sent: time,
            copies: random.u8(..),
            wants_neighbours: random.bool(),
            relays: random.choice([None, Some(0), Some(0), Some(u8::MAX)]).unwrap(),
        })),
    })
}

/// The reply of a source that claims to have everything.
fn reply(random: &mut Rng, packet: &Packet) -> Option<Vec<u8>> {
    match postcard::from_bytes(packet.fields()).ok()? {
        SwarmMessage::Ask(ask) => {
            let (coming, declined) = Default::default();
            Some(body(SwarmMessage::Offer(Box::new(Offer {
                asked: ask.sent,
                ready: ask.wanted,
                coming,
                declined,
                gone: None,
            }))))
        }
        SwarmMessage::Fetch(fetch) => Some(piece(random, Message::decode(&packet.bytes, 3).ok()?.1, *fetch)),
        _ => None,
    }
}

#[test]
fn made_up_catch_up_causes_no_panic() {
    let (mut kinds, mut frames_taken) = (BTreeSet::new(), 0);
    for case in 0..40 {
        let (mut random, mut net) = (Rng::with_seed(case), Net::new(3));
        net.add_city::<3>("north");
        net.run_with_purges(ms(100), 0, ms(10));
        net.checks_promises = false;
        let header = |packet: &Packet| {
            let mark = packet.bytes[0] | BULK_MARKS.start();
            [&[mark], &packet.bytes[1..packet.bytes.len() - packet.fields().len() - 1]].concat()
        };
        let usual = net.record(|net| net.run(ms(300)));
        let headers =
            Vec::from_iter(net.ids().map(|node| header(usual.iter().find(|it| it.from == node).unwrap())));
        let heard = Rc::new(RefCell::new(Vec::new()));
        let tap = heard.clone();
        net.drop_if(move |packet| {
            let is_catch_up = packet.is_catch_up();
            tap.borrow_mut().extend(is_catch_up.then(|| packet.clone()));
            is_catch_up
        });
        for _ in 0..40 {
            let (from, to) = (random.usize(net.ids()), random.usize(net.ids()));
            net.inject(to, &[&headers[from][..], &remark(&mut random)].concat());
            net.run(ms(20));
            for packet in heard.take() {
                kinds.insert(packet.kind());
                if let Some(reply) = reply(&mut random, &packet) {
                    net.inject(packet.from, &[&headers[packet.to][..], &reply].concat());
                }
            }
        }
        frames_taken += net.ids().map(|node| net.status(node).counters.frames_caught_up).sum::<u64>();
    }
    assert!(kinds.len() == 5, "nodes sent only {kinds:?}");
    assert!(frames_taken > 0, "no made-up chunk was taken");
}
