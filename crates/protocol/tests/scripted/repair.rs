//! Pull repair. Each script shows what one of its rules gains.

use std::time::Duration;

use larkspur_protocol::{Position, Tuning};
use larkspur_push::batch::whole_frames;
use larkspur_types::span::Span;
use larkspur_wire::{Body, Message, Outbox, Pull};

use crate::network::{Fate, Net, NodeId, address, kind, ms, secs};

fn far_pair() -> (Net, [NodeId; 2]) {
    pair_at(ms(40))
}

/// An intake that is this far from two neighbouring cities, each with it as its only parent.
fn pair_at(delay: Duration) -> (Net, [NodeId; 2]) {
    let tuning = Tuning { parents: 1, ..Tuning::default() };
    let mut net = Net::starting(1, tuning);
    let heads = ["north", "south"].map(|city| net.add_city::<1>(city)[0]);
    heads.iter().for_each(|&head| net.set_delay(0, head, delay));
    net.run(secs(6));
    net.run_with_purges(secs(1), 0, ms(2));
    (net, heads)
}

fn pulls(net: &Net, node: NodeId) -> u64 {
    net.status(node).counters.repair_requests_sent
}

fn drop_gossip(net: &mut Net) {
    net.drop_if(|packet| matches!(packet.kind(), kind::ASK | kind::ANSWER));
}

/// A site's spacing follows from its distance: it is the longest at 40 ms, and 4 ms at 129. The loss outlasts two
/// spacings, so that it takes a push and its sum wherever in a window it begins.
#[test]
fn a_gap_is_filled_from_a_neighbour_before_a_far_parent_could_answer() {
    for (delay, loss, limit) in [(40, 100, 3 * 40 - 2), (129, 14, 129 + 40)] {
        for phase in (0..32).step_by(4) {
            let (mut net, [north, south]) = pair_at(ms(delay));
            net.run_with_purges(ms(phase), 0, ms(2));
            drop_gossip(&mut net);
            let until = net.now() + ms(loss);
            net.drop_if(move |packet| {
                packet.to == north && packet.kind() == kind::PUSH && packet.sent < until
            });
            let mut purges = Vec::new();
            let sent = net.record(|net| purges = net.run_with_purges(ms(limit), 0, ms(2)));
            let is_repaired =
                sent.iter().any(|it| (it.from, it.to, it.kind()) == (south, north, kind::REPAIR));
            assert!(!net.lacks(north, purges[0]) && is_repaired, "{delay} ms away, {phase} ms into a window");
        }
    }
}

#[test]
fn a_parent_that_falls_silent_is_covered_without_gossip() {
    let (mut net, [north, _]) = far_pair();
    drop_gossip(&mut net);
    net.cut_one_way(0, north);
    let purges = net.run_with_purges(ms(250), 0, ms(2));
    assert!(purges[..80].iter().all(|&purge| !net.lacks(north, purge)));
}

#[test]
fn frames_that_are_only_on_their_way_are_not_pulled() {
    let (mut net, [north, _]) = far_pair();
    // The neighbour's digests are now ahead, though by too little to make it a better parent.
    net.filter(move |packet| match packet.to == north && packet.kind() == kind::PUSH {
        true => Fate::Delay(ms(8)),
        false => Fate::Deliver,
    });
    net.run_with_purges(ms(200), 0, ms(2));
    let before = pulls(&net, north);
    net.run_with_purges(secs(2), 0, ms(2));
    assert_eq!(pulls(&net, north), before);
}

#[test]
fn tries_back_off_when_nobody_answers() {
    let (mut net, [north, _]) = far_pair();
    net.drop_if(move |packet| packet.to == north && packet.carries_frames());
    net.submit(0, 1);
    let sent = net.record(|net| net.run(ms(280)));
    let count = sent.iter().filter(|packet| packet.from == north && packet.kind() == kind::PULL).count();
    assert!((2..=18).contains(&count), "{count} pulls");
}

#[test]
fn a_long_outage_that_the_parent_shared_is_not_pulled_from_it() {
    let mut net = Net::starting(1, Tuning::default());
    let city @ [.., member] = net.add_city::<3>("north");
    net.run(secs(3));
    net.isolate(&city);
    net.run_with_purges(secs(1), 0, ms(2));
    net.heal();
    net.drop_if(|packet| matches!(packet.kind(), kind::REPAIR | kind::CHUNK_PIECE));
    let before = pulls(&net, member);
    let purges = net.run_with_purges(ms(100), 0, ms(2));
    assert!(!net.lacks(member, purges[25]));
    assert_eq!(pulls(&net, member), before);
}

#[test]
fn a_repair_that_runs_out_of_budget_has_sent_the_newest_frames() {
    let mut net = Net::starting(1, Tuning { push: false, repair_mbit_s: 1, ..Tuning::default() });
    let [server] = net.add_city("north");
    net.run(secs(1));
    let purges = Vec::from_iter((0..50).map(|_| net.submit(0, 140)));
    net.run_until(secs(1), |net| purges.iter().any(|&purge| !net.lacks(server, purge)));
    assert!(net.lacks(server, purges[0]) && !net.lacks(server, purges[49]));
}

#[test]
fn repairs_keep_to_their_budget() {
    let tuning = Tuning { push: false, repair_mbit_s: 1, ..Tuning::default() };
    let mut net = Net::starting(1, tuning);
    let [server] = net.add_city("north");
    let purge = net.submit(0, 10_000);
    net.run(ms(200));
    let sent = net.status(0).counters.repair_bytes_sent;
    assert!((1..30_000).contains(&sent), "{sent} bytes");
    net.run_until(secs(2), |net| !net.lacks(server, purge));
}

#[test]
fn with_the_push_off_gossip_delivers_everything() {
    let mut net = Net::starting(3, Tuning { push: false, ..Tuning::default() });
    let servers = [net.add_city::<3>("north"), net.add_city("south")].concat();
    let purges = net.run_with_purges(secs(1), 0, ms(5));
    net.run(ms(400));
    for server in servers {
        assert!(purges.iter().all(|&purge| !net.lacks(server, purge)));
        assert_eq!(net.status(server).counters.frames_pushed, 0);
    }
}

#[test]
fn an_intake_signs_no_frame_again_however_often_it_is_pulled() {
    let (mut net, [north, _]) = far_pair();
    net.drop_if(|packet| packet.kind() == kind::PUSH);
    let sent = net.record(|net| _ = net.run_with_purges(ms(500), 0, ms(2)));
    let pulls =
        Vec::from_iter(sent.iter().filter(|it| (it.from, it.to, it.kind()) == (north, 0, kind::PULL)));
    net.run(secs(1));
    let mut pull_again = || {
        pulls.iter().for_each(|pull| net.inject(0, &pull.bytes));
        net.run(ms(100));
        net.status(0).counters
    };
    let [first, second] = [pull_again(), pull_again()];
    assert!(second.repair_bytes_sent > first.repair_bytes_sent);
    assert_eq!(second.signatures_made, first.signatures_made);
}

#[test]
fn a_node_that_is_behind_sends_no_backlog_and_nothing_twice() {
    let (mut net, [north, _]) = far_pair();
    let mut outbox = Outbox::new(address(north));
    outbox.network = net.status(0).network;
    let wanted = vec![(0, Span { after: Position(0), through: Position(u64::MAX) })];
    let pull = outbox.encode(&Body::Pull(Pull { wanted }), &[]).to_vec();
    let mut frames_for = |pulls, waited| {
        net.run(secs(1));
        let sent = net.record(|net| {
            for _ in 0..pulls {
                net.with_intake(0, |intake, now, host| intake.handle_message(now, now - waited, &pull, host));
            }
        });
        let repairs = sent.iter().filter(|packet| packet.kind() == kind::REPAIR);
        repairs
            .map(|it| whole_frames(Message::decode(&it.bytes, 1).unwrap().0.tail, 1).count())
            .sum::<usize>()
    };
    let all = frames_for(1, ms(0));
    assert!(all > 400, "{all}");
    assert_eq!([frames_for(2, ms(0)), frames_for(3, ms(5)), frames_for(1, ms(50))], [2 * all, all, 64]);
}
