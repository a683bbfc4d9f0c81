//! A backlog of many times what a server can keep in doubt, whose chunks come from its peers with no signature that it
//! can check.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use larkspur_catch_up::SwarmMessage;
use larkspur_protocol::{Position, Signature};
use larkspur_wire::{Body, Message, Outbox};

use crate::network::{Net, Packet, ms, secs};

type Signatures = Vec<(Position, Signature)>;

fn rewritten(packet: &Packet, rewrite: fn(&mut Signatures)) -> Vec<u8> {
    let (Message { from, body, tail }, network) = Message::decode(&packet.bytes, 3).unwrap();
    let (Body::CatchUp(SwarmMessage::Piece(_)), Some((mut signatures, whole))) =
        (&body, Message::appended::<(_, Option<Signature>)>(&packet.bytes))
    else {
        return packet.bytes.to_vec();
    };
    rewrite(&mut signatures);
    let (mut outbox, mut appended) = (Outbox::new(from), Vec::new());
    larkspur_wire::append(&(signatures, whole), &mut appended);
    outbox.network = network;
    outbox.encode_appending(false, &body, &appended, tail).to_vec()
}

/// Its peers' chunks are rewritten, and the logs' are not. They take 40 ms, so that many are on their way at once.
fn catches_up_though(rewrite: fn(&mut Signatures)) {
    let mut net = Net::new(3);
    let [.., member] = net.add_city::<3>("north");
    net.checks_promises = false;
    net.isolate(&[member]);
    let purges = Vec::from_iter((0..1600).map(|_| {
        net.run(ms(6));
        net.submit(0, 2560)
    }));
    net.run(secs(3));
    net.heal();
    let sent = Rc::new(RefCell::new(Vec::new()));
    let held = sent.clone();
    net.drop_if(move |packet| {
        let is_held = packet.to == member && packet.is_catch_up();
        held.borrow_mut().extend(
            is_held.then(|| if packet.from < 3 { packet.bytes.to_vec() } else { rewritten(packet, rewrite) }),
        );
        is_held || packet.to == member && packet.carries_frames()
    });
    let (end, mut on_the_way, mut bytes) = (net.now() + secs(20), VecDeque::new(), 0);
    while !net.is_serving(member) {
        assert!(net.now() < end, "it has not caught up, after {bytes} bytes");
        net.advance();
        on_the_way.extend(sent.take().into_iter().map(|message| (net.now() + ms(40), message)));
        while let Some((_, message)) = on_the_way.pop_front_if(|(due, _)| *due <= net.now()) {
            bytes += message.len();
            net.inject(member, &message);
        }
    }
    // A purge takes about 10 bytes, with its share of the headers.
    assert!(bytes < 2 * 10 * 1600 * 2560, "it has fetched the backlog more than twice: {bytes} bytes");
    assert!(purges.iter().step_by(16).all(|&purge| net.has_applied(member, purge)));
    assert_eq!(net[member].host.last_resorts(), []);
    assert_eq!(net.status(member).counters.false_frames, 0);
}

#[test]
fn a_server_catches_up_though_its_peers_drop_the_signatures_of_chunks() {
    catches_up_though(Vec::clear);
}

#[test]
fn a_server_catches_up_from_chunks_that_were_signed_under_a_key_that_it_no_longer_accepts() {
    catches_up_though(|signatures| signatures.iter_mut().for_each(|it| it.1 = Signature([7; _])));
}
