//! Rules that no promise rests on. Each script shows what is gained by one.

use std::time::Duration;

use larkspur_protocol::Tuning;

use crate::network::{Net, NodeId, Ticket, kind, ms, secs};

fn role_changes(net: &Net, city: &[NodeId]) -> u64 {
    city.iter().map(|&server| net.status(server).counters.role_changes).sum()
}

#[test]
fn a_head_that_hears_no_other_city_abdicates_before_its_city_stops_serving() {
    let mut net = Net::new(3);
    let city @ [head, ..] = net.add_city::<3>("north");
    (0..3).for_each(|intake| net.cut(head, intake));
    net.run_while(secs(12), |net| city.iter().all(|&server| net.is_serving(server)));
    assert!(!net.is_head(head));
}

/// A server that gets no chunks, and has just been healed of a gap of 2,000 frames, `pause` after the last of them.
fn back_from_a_long_gap(pause: Duration) -> (Net, NodeId, Vec<Ticket>) {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    // Cut off for long enough to forget its goal, the server will learn of the whole gap at once.
    net.isolate(&[server]);
    net.run(secs(4));
    let frame = |_| {
        net.run(ms(2));
        net.submit(0, 100)
    };
    let missed = Vec::from_iter((0..2000).map(frame));
    net.run(pause);
    net.heal();
    net.drop_if(|packet| packet.kind() == kind::CHUNK_PIECE);
    (net, server, missed)
}

#[test]
fn the_fresh_frames_of_a_long_gap_do_not_wait_for_catch_up() {
    let (mut net, server, missed) = back_from_a_long_gap(Duration::ZERO);
    net.run_until(secs(1), |net| missed.iter().rev().take(500).all(|&purge| !net.lacks(server, purge)));
    assert!(net.lacks(server, missed[1000]), "the rest is left to catch-up");
}

#[test]
fn the_stale_frames_of_a_long_gap_are_left_to_catch_up() {
    let (mut net, server, missed) = back_from_a_long_gap(secs(4));
    net.run(secs(3));
    assert!(net.lacks(server, missed[missed.len() - 500]));
}

#[test]
fn a_crowded_city_whose_frames_only_wait_does_not_begin_one_download_after_another() {
    let mut net = Net::new(3);
    let city = net.add_city::<6>("north");
    let mut downloads = [0; 6];
    for _ in 0..10 {
        // The city's cores are so short that its bulk threads get none, and the push waits for one.
        net.drop_if(|packet| packet.kind() == kind::CHUNK_PIECE);
        net.hold_if(move |packet| city.contains(&packet.to) && packet.carries_frames());
        net.run_with_purges(ms(900), 0, ms(5));
        for (count, server) in downloads.iter_mut().zip(city) {
            *count += u32::from(net.status(server).catching_up);
        }
        net.heal();
        net.release();
        net.run_with_purges(ms(300), 0, ms(5));
    }
    assert!(downloads.iter().all(|count| (1..=3).contains(count)), "{downloads:?}");
}

#[test]
fn gaps_that_only_chunks_fill_are_read_as_soon_the_tenth_time_as_the_first() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    net.drop_if(move |packet| packet.to == server && matches!(packet.kind(), kind::PUSH | kind::REPAIR));
    for _ in 0..10 {
        let purge = net.acknowledged_purge(0);
        net.run_until(ms(1200), |net| !net.lacks(server, purge));
        net.run(ms(100));
    }
}

#[test]
fn a_server_that_wakes_to_an_old_socket_reads_its_long_gap_at_once() {
    let mut net = Net::new(3);
    let [_, member] = net.add_city("north");
    net.checks_promises = false;
    net.run_with_purges(secs(1), 0, ms(20));
    net[member].is_paused = true;
    let seal = |net: &mut Net, frames| {
        for _ in 0..frames {
            net.submit(0, 128);
            net.run(ms(2));
        }
    };
    seal(&mut net, 5);
    // Its socket is full.
    net.drop_if(move |packet| packet.to == member);
    seal(&mut net, 2000);
    net.heal();
    net[member].is_paused = false;
    let took = net.run_until(secs(2), |net| net.status(member).catching_up);
    assert!(took < ms(500), "{took:?}");
}

#[test]
fn members_get_a_purge_that_their_restarted_head_has_skipped() {
    let mut net = Net::new(3);
    let [head, member] = net.add_city("north");
    (0..3).for_each(|intake| net.set_delay(head, intake, ms(25)));
    net.run(secs(2));
    net.drop_if(|packet| matches!(packet.kind(), kind::PUSH));
    net.crash(head);
    let purge = net.acknowledged_purge(0);
    net.restart(head);
    let took = net.run_until(secs(2), |net| !net.lacks(member, purge));
    assert!(role_changes(&net, &[member]) == 1, "the script has missed its aim");
    assert!(took < ms(450), "{took:?}");
}

#[test]
fn a_city_that_was_frozen_as_a_whole_keeps_its_head_and_its_tree() {
    let mut net = Net::starting(3, Tuning { fan_out: 2, ..Tuning::default() });
    let city @ [head, ..] = net.add_city::<7>("north");
    net.run(secs(1));
    let tree = |net: &Net| city.map(|server| net.status(server).parents);
    let (before, changes) = (tree(&net), role_changes(&net, &city));

    // The members freeze with asks unanswered, and the head wakes to find that nobody has spoken for 5 s.
    net.isolate(&[head]);
    net.run(ms(45));
    city.iter().for_each(|&server| net[server].is_paused = true);
    net.run(secs(5));
    net.heal();
    city.iter().for_each(|&server| net[server].is_paused = false);
    net.run_while(secs(1), |net| role_changes(net, &city) == changes && tree(net)[2..] == before[2..]);
}
