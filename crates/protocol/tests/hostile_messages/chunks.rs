//! Made-up catch-up conversations. A lone mutated message would find no fetch under way, and be ignored.

use std::collections::BTreeSet;

use fastrand::Rng;
use larkspur_protocol::{CHUNK_FRAMES, Era, Position};
use serde::Serialize;

use crate::injection::{self, INTAKES, NODES};
use crate::network::address;
use crate::network::kind::{CHUNK_GONE, CHUNK_MISSING, CHUNK_OFFER, CHUNK_PIECE, CHUNK_REQUEST, CHUNK_WANTS};

/// Near the start, an epoch's end or the last position, so that messages often name the same chunks.
fn position(random: &mut Rng) -> u64 {
    let landmarks = [0, Position::new(1, 0).0, Position::new(2, 0).0, u64::MAX];
    let offsets = [-257, -256, -1, 0, 1, 9, 256, 600];
    random.choice(landmarks).unwrap().saturating_add_signed(random.choice(offsets).unwrap())
}

fn spans(random: &mut Rng) -> Vec<(u8, u64, u64)> {
    let count = random.choice([0, 1, 3, 30]).unwrap();
    (0..count).map(|_| (random.u8(..INTAKES as u8), position(random), position(random))).collect()
}

fn encode(fields: impl Serialize) -> Vec<u8> {
    postcard::to_io(&fields, Vec::new()).unwrap()
}

/// A body, to which no later release has appended anything.
fn body(fields: impl Serialize) -> Vec<u8> {
    encode((fields, 0u8))
}

/// A chunk of one piece with a true checksum, or the first piece of a longer one.
fn piece(random: &mut Rng, (stream, after): (u8, u64)) -> Vec<u8> {
    let length = random.choice([1, 40, 1152]).unwrap();
    let bytes: Vec<u8> = std::iter::repeat_with(|| random.u8(..4)).take(length).collect();
    let claimed = random.choice([length as u32, length as u32, 512 * 1152, u32::MAX]).unwrap();
    let through = random.choice([u64::MAX, after.saturating_add(CHUNK_FRAMES), after]).unwrap();
    let id = (stream, after / CHUNK_FRAMES, random.u8(..), through, claimed, crc32fast::hash(&bytes));
    [body((CHUNK_PIECE, random.u32(..8), random.u32(..), id, 0u8, random.bool())), bytes].concat()
}

/// Makes one node want some spans for a reader, and then plays its source.
fn conversation(random: &mut Rng) -> Vec<u8> {
    let (to, mut input) = (random.u8(..NODES as u8), Vec::new());
    let mut send = |wait: u8, from: usize, body: &[u8]| {
        let message = [&encode((2u8, address(from), Era::default())), body].concat();
        input.extend([&[to | wait << 5][..], &(message.len() as u16).to_le_bytes(), &message].concat());
    };
    let wanted = spans(random);
    let hops = random.choice([0, 0, 47, u8::MAX]).unwrap();
    send(0, random.usize(..NODES), &body((CHUNK_WANTS, &wanted, spans(random), hops)));
    let runs: Vec<_> = wanted.iter().map(|&span| (span, random.choice([0, 1, u8::MAX]).unwrap())).collect();
    for from in 0..NODES {
        send(if from == 0 { 3 } else { 0 }, from, &body((CHUNK_OFFER, &runs)));
    }
    for (turn, &(stream, after, through)) in wanted.iter().enumerate() {
        let pieces = [(); 4].map(|()| random.choice([0, 1, u64::MAX]).unwrap());
        let step = match random.u8(..8) {
            0 => body((CHUNK_MISSING, random.u32(..8))),
            1 => body((CHUNK_GONE, stream, through)),
            2 | 3 => body((CHUNK_REQUEST, random.u32(..), stream, after / CHUNK_FRAMES, through, pieces)),
            _ => piece(random, (stream, after)),
        };
        send(u8::from(turn % 8 == 0), random.usize(..NODES), &step);
    }
    input
}

#[test]
fn made_up_catch_up_causes_no_panic() {
    let mut kinds = BTreeSet::new();
    for case in 0..300 {
        let mut random = Rng::with_seed(case);
        let input: Vec<u8> = (0..6).flat_map(|_| conversation(&mut random)).collect();
        let sent = std::panic::catch_unwind(|| injection::check(&input));
        kinds.extend(sent.unwrap_or_else(|_| panic!("case {case}")));
    }
    assert!((CHUNK_WANTS..=CHUNK_GONE).all(|kind| kinds.contains(&kind)), "nodes sent only {kinds:?}");
}
