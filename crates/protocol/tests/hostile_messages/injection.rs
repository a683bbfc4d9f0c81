//! Injects any bytes as messages into a small working network. The fuzzer shares this file.
//!
//! Reports get a true proof, so nodes may be misled. They must not panic, hang,
//! or send a datagram that is too long.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larkspur_protocol::{MAX_DATAGRAM_BYTES, TAG_BYTES, Tuning};

use crate::network::{Net, Packet, Ticket, intake_keys, kind, ms};

pub const INTAKES: usize = 3;
pub const NODES: usize = 6;
const SERVER_CITIES: [&str; NODES - INTAKES] = ["intake-0", "intake-0", "east"];
const STEP: Duration = ms(10);
const WARM_UP_STEPS: usize = 200;
const AFTERMATH_STEPS: usize = 60;

fn start() -> Net {
    let mut net = Net::starting(INTAKES, Tuning::default());
    (net.step, net.checks_promises) = (STEP, false);
    for city in SERVER_CITIES {
        net.add_server(city);
    }
    add_loss(&mut net);
    net
}

/// So that there is repair as well.
fn add_loss(net: &mut Net) {
    let mut count = 0u64;
    net.drop_if(move |_| {
        count += 1;
        count.is_multiple_of(11)
    });
}

/// Runs while the intakes take purges in turn.
fn run(net: &mut Net, steps: usize) -> Vec<Ticket> {
    let step = |_| {
        net.advance();
        let number = (net.now().as_millis() / STEP.as_millis()) as usize;
        if number.is_multiple_of(70) {
            net.propose(
                number / 70 % INTAKES,
                &vec![b'a'; if number.is_multiple_of(140) { 3000 } else { 10 }],
            );
        }
        number.is_multiple_of(4).then(|| net.submit(number / 4 % INTAKES, 1))
    };
    (0..steps).filter_map(step).collect()
}

/// Real inputs: for each node, a message of each kind and rough size that it was sent.
pub fn seeds() -> Vec<Vec<u8>> {
    let packets = start().record(|net| {
        run(net, WARM_UP_STEPS);
        assert!((INTAKES..NODES).all(|server| net.is_serving(server)));
        // An intake must forward, and then a server must catch up from the logs.
        for (deaf, rounds) in [(None, 1), (Some(0), 1), (None, 1), (Some(NODES - 1), 51), (None, 5)] {
            net.heal();
            add_loss(net);
            net.drop_if(move |packet| Some(packet.to) == deaf);
            run(net, rounds * WARM_UP_STEPS);
        }
    });
    let mut seeds = BTreeMap::new();
    for packet @ Packet { to, bytes, .. } in &packets {
        let input = || [&[*to as u8][..], &(bytes.len() as u16).to_le_bytes(), bytes].concat();
        seeds.entry((*to, packet.kind(), bytes.len() / 32)).or_insert_with(input);
    }
    seeds.into_values().collect()
}

fn with_true_proof(message: &[u8]) -> Vec<u8> {
    let packet = Packet { from: 0, to: 0, sent: Duration::ZERO, bytes: message.to_vec() };
    match message.split_last_chunk::<16>() {
        Some((text @ [_, proven @ ..], _)) if packet.kind() == kind::REPORT => {
            [text, &intake_keys().shared().mac_bytes("message between intakes", proven).0].concat()
        }
        _ => packet.bytes,
    }
}

/// The input is pieces of `[control][length: u16][message]`. Control picks the node, a wait before it,
/// and in the first piece whether the network is still starting. Returns the kinds of message that were sent.
pub fn check(mut input: &[u8]) -> BTreeSet<u8> {
    let mut pieces = Vec::new();
    while let [control, low, high, rest @ ..] = input {
        // A message that is passed on gets the relay's address, which may be a few bytes longer.
        let length = usize::from(u16::from_le_bytes([*low, *high])).min(MAX_DATAGRAM_BYTES - TAG_BYTES - 2);
        let message;
        (message, input) = rest.split_at(length.min(rest.len()));
        pieces.push((usize::from(*control), message));
    }
    let is_early = pieces.first().is_some_and(|(control, _)| control & 0x80 != 0);
    let mut net = start();
    let mut tickets = run(&mut net, if is_early { 2 } else { WARM_UP_STEPS });
    let sent = net.record(|net| {
        for (control, message) in pieces {
            tickets.extend(run(net, control >> 5 & 3));
            net.inject(control % 32 % NODES, &with_true_proof(message));
        }
        tickets.extend(run(net, AFTERMATH_STEPS));
    });
    let acknowledged = tickets.iter().rev().find_map(|&ticket| net.outcome(ticket)?.ok());
    for node in net.ids() {
        net.status(node);
        net[node].intake().zip(acknowledged).map(|(intake, id)| intake.receipt(net[node].now(), id, None, 0));
    }
    sent.iter().map(Packet::kind).collect()
}
