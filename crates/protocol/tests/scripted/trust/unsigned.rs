//! A relay that drops the intakes' signatures costs its receivers only time.

use std::cell::RefCell;
use std::ops::RangeFrom;
use std::rc::Rc;
use std::time::Duration;

use larkspur_push::batch::{Batches, whole_frames};
use larkspur_wire::{Body, Message, Outbox};

use crate::catch_up::pieces_during;
use crate::network::{Net, NodeId, Packet, kind, ms, secs};

/// What is on its way to one server.
struct Stripper(Rc<RefCell<Vec<Packet>>>);

impl Stripper {
    /// The push is lost altogether, so the server pulls every frame or reads it from a chunk.
    fn before(server: NodeId, net: &mut Net) -> Self {
        Self::between(0.., server, net)
    }

    fn between(senders: RangeFrom<NodeId>, server: NodeId, net: &mut Net) -> Self {
        let packets = Rc::new(RefCell::new(Vec::new()));
        let held = packets.clone();
        net.drop_if(move |packet| {
            let is_held = packet.to == server
                && senders.contains(&packet.from)
                && (packet.carries_frames() || packet.is_catch_up());
            held.borrow_mut().extend((is_held && packet.kind() != kind::PUSH).then(|| packet.clone()));
            is_held
        });
        Self(packets)
    }

    fn run(&self, net: &mut Net, duration: Duration) {
        let end = net.now() + duration;
        while net.now() < end {
            net.advance();
            for packet in self.0.take() {
                let (Message { from, body, tail }, network) = Message::decode(&packet.bytes, 3).unwrap();
                let (mut outbox, mut tail) = (Outbox::new(from), tail.to_vec());
                if matches!(body, Body::Repair) {
                    let mut batches = Batches::new(usize::MAX);
                    whole_frames(&tail, 3).for_each(|it| _ = batches.add_whole(it.unwrap().0, |_| None));
                    tail = batches.finish().next().unwrap();
                }
                outbox.network = network;
                net.inject(packet.to, outbox.encode(&body, &tail));
            }
        }
    }
}

#[test]
fn a_server_that_gets_no_signature_applies_each_purge_once_an_intake_vouches_for_it() {
    let mut net = Net::new(3);
    let [_, member] = net.add_city("north");
    let (stripper, checked) =
        (Stripper::before(member, &mut net), net.status(member).counters.signatures_checked);
    let mut purges = Vec::new();
    for number in 0..600 {
        purges.push(net.submit(number % 3, 1));
        stripper.run(&mut net, ms(20));
        assert!(net.is_serving(member));
        assert!(number < 50 || net.has_applied(member, purges[number - 50]), "a purge took over a second");
    }
    let counters = net.status(member).counters;
    assert_eq!((counters.signatures_checked, counters.false_frames), (checked, 0));
}

#[test]
fn a_server_catches_up_from_chunks_that_have_no_signatures() {
    let mut net = Net::new(3);
    let [_, member] = net.add_city("north");
    net.isolate(&[member]);
    // These are more than the quarantine holds.
    let purges = Vec::from_iter((0..600).map(|_| {
        net.run(ms(20));
        net.submit(0, 1500)
    }));
    net.heal();
    Stripper::before(member, &mut net).run(&mut net, secs(10));
    assert!(net.is_serving(member) && purges.iter().all(|&purge| net.has_applied(member, purge)));
    assert!(net.status(member).counters.frames_caught_up > 5000);
    assert_eq!(net[member].host.last_resorts(), []);
}

/// The backlog is five times what the quarantine holds.
#[test]
fn a_server_turns_to_the_logs_if_its_peers_chunks_have_no_signatures() {
    let mut net = Net::new(3);
    let [peers @ .., member] = net.add_city::<4>("north");
    net.checks_promises = false;
    net.isolate(&[member]);
    for _ in 0..1600 {
        net.submit(0, 1280);
        net.run(ms(6));
    }
    net.heal();
    let stripper = Stripper::between(3.., member, &mut net);
    let pieces = pieces_during(&mut net, |net| stripper.run(net, secs(5)));
    assert!(net.is_serving(member));
    let from_peers: usize = peers.iter().filter_map(|&peer| pieces.get(&(peer, member))).sum();
    assert!(from_peers < 16_000, "its peers sent more than the whole backlog: {pieces:?}");
}

#[test]
fn a_server_that_reaches_no_log_reads_a_long_backlog_from_chunks_that_have_no_signatures() {
    let mut net = Net::new(3);
    net.add_city::<1>("north");
    let [member] = net.add_city("south");
    net.checks_promises = false;
    net.isolate(&[member]);
    for _ in 0..1600 {
        net.submit(0, 3 * 1280);
        net.run(ms(6));
    }
    net.heal();
    (0..3).for_each(|intake| net.cut(intake, member));
    Stripper::between(3.., member, &mut net).run(&mut net, secs(6));
    assert!(net.is_serving(member) && net.status(member).counters.frames_caught_up > 45_000);
    assert_eq!(net[member].host.last_resorts(), []);
}
