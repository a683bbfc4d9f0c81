//! Made-up catch-up conversations. A lone mutated message would find no download under way, and be ignored.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use fastrand::Rng;
use larkspur_protocol::bulk::{Blob, Fetch, Label, Piece};
use larkspur_protocol::{BULK_MARKS, Position};
use serde::Serialize;

use crate::network::kind::{CHUNK_FETCH, CHUNK_OFFER, CHUNK_ORDER, CHUNK_PIECE, CHUNK_SOURCES, READING};
use crate::network::{Net, Packet, address, ms};

type Name = (u8, u64);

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
fn body(fields: impl Serialize) -> Vec<u8> {
    encode((fields, 0u8))
}

/// Answers with a few frames or with noise, whole or as a piece that claims to be part of more.
fn piece(random: &mut Rng, fetch: Fetch<Name>) -> Vec<u8> {
    let (stream, first) = fetch.name;
    // An edge puts no MAC before the frames.
    let mut bytes = vec![0; 16];
    for number in 0..random.u64(..5) {
        let skipped = random.choice([0, 0, 0, 255, u64::MAX]).unwrap();
        let payload = vec![7u8; 8 * random.usize(..3)];
        bytes.extend(encode((stream, first.saturating_add(number), skipped, position(random), payload)));
    }
    if random.u8(..5) == 0 {
        random.fill(&mut bytes);
    }
    let label = Blob::new(bytes.clone().into()).label;
    let length = random.choice([label.length, label.length, label.length, 500_000, u32::MAX]).unwrap();
    let piece = Piece {
        ticket: fetch.ticket,
        label: Some(Label { length, ..label }).filter(|_| random.u8(..8) > 0),
        index: random.choice([0, 0, 0, 400, u32::MAX]).unwrap(),
        waited_us: random.u32(..),
        sent_us: random.u32(..),
    };
    [body((CHUNK_PIECE, piece)), bytes].concat()
}

/// Whatever a reader or a source might say unasked.
fn remark(random: &mut Rng, names: &[Name]) -> Vec<u8> {
    let relays = random.choice([None, Some(0u8), Some(0), Some(u8::MAX)]).unwrap();
    let nodes = Vec::from_iter((0..random.usize(..6)).map(address));
    match random.u8(..6) {
        0 => body((READING, random.bool(), random.u8(..3), random.bool())),
        1 => body((CHUNK_SOURCES, &nodes, Vec::from_iter(nodes.iter().map(|&it| (it, random.u16(..)))))),
        2 => {
            body((CHUNK_OFFER, names, names, names, Some(vec![position(random); 3]), Some(position(random))))
        }
        3 => body((CHUNK_FETCH, names[0], [0u8; 8], random.u8(..), vec![0, 1, u32::MAX])),
        _ => body((CHUNK_ORDER, names, random.u32(..), random.u8(..3), relays, position(random))),
    }
}

/// The reply of a source that claims to have everything.
fn reply(random: &mut Rng, packet: &Packet) -> Option<Vec<u8>> {
    match packet.kind() {
        CHUNK_ORDER => {
            let names: Vec<Name> = postcard::from_bytes(packet.fields()).ok()?;
            Some(body((CHUNK_OFFER, names, 0u8, 0u8, None::<u8>, None::<u8>)))
        }
        CHUNK_FETCH => Some(piece(random, postcard::from_bytes(packet.fields()).ok()?)),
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
            let is_catch_up = (READING..=CHUNK_PIECE).contains(&packet.kind());
            tap.borrow_mut().extend(is_catch_up.then(|| packet.clone()));
            is_catch_up
        });
        for _ in 0..40 {
            let names =
                Vec::from_iter((0..random.usize(1..9)).map(|_| (random.u8(..3), position(&mut random))));
            let (from, to) = (random.usize(net.ids()), random.usize(net.ids()));
            net.inject(to, &[&headers[from][..], &remark(&mut random, &names)].concat());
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
    assert!((READING..=CHUNK_PIECE).all(|kind| kinds.contains(&kind)), "nodes sent only {kinds:?}");
    assert!(frames_taken > 0, "no made-up chunk was taken");
}
