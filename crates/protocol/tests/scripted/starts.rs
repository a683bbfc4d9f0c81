//! Servers that start on the wrong side of a split, or with an earlier process's cache.

use std::time::Duration;

use larkspur_protocol::{Position, Skip};

use crate::network::{Net, NodeId, Packet, Told, address, kind, ms, secs};

fn last_emptied(net: &Net, server: NodeId) -> Option<Duration> {
    net[server].host.told.iter().rfind(|(_, told)| matches!(told, Told::InvalidateAll(_))).map(|&(at, _)| at)
}

/// Purges go on for longer than a member's history reaches. After the heal the server must have applied each.
fn assert_keeps_copies_through_the_heal(net: &mut Net, server: NodeId) {
    net.run(secs(3));
    let emptied = last_emptied(net, server);
    let purges = net.run_with_purges(secs(20), 0, ms(10));
    assert!(!net.is_serving(server) && net.lacks(server, purges[0]), "the script has missed its aim");
    net.heal();
    net.run_until(secs(5), |net| net.is_serving(server));
    assert_eq!((last_emptied(net, server), net[server].host.sweeps()), (emptied, 0));
    assert!(purges.iter().all(|&purge| !net.lacks(server, purge)));
    assert_eq!(net.status(server).counters.late_starts, 0);
}

#[test]
fn a_server_that_starts_in_a_cut_off_city_keeps_its_copies() {
    // The city's lease may still be running, and the server may be its head.
    for (cut_off_for, place) in [(secs(10), 2), (secs(10), 0), (secs(7), 2), (secs(1), 2)] {
        let mut net = Net::new(3);
        let servers: [_; 3] = net.add_city("north");
        net.run_with_purges(secs(1), 0, ms(10));
        net.isolate(&[2, servers[0], servers[1], servers[2]]);
        net.run(cut_off_for);
        net.restart(servers[place]);
        assert_keeps_copies_through_the_heal(&mut net, servers[place]);
    }
}

#[test]
fn so_does_one_that_hears_only_a_cut_off_intake() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    net.isolate(&[2, server]);
    net.run(secs(10));
    net.restart(server);
    assert_keeps_copies_through_the_heal(&mut net, server);
}

#[test]
fn a_server_that_has_heard_nobody_empties_its_cache_and_counts_that() {
    let mut net = Net::new(3);
    let server = net.add_server("north");
    net.isolate(&[server]);
    net.run_with_purges(secs(5), 0, ms(10));
    net.heal();
    let healed = net.now();
    net.run_until(secs(5), |net| net.is_serving(server));
    assert!(last_emptied(&net, server) > Some(healed));
    assert_eq!(net.status(server).counters.late_starts, 1);
}

/// Stops the server while `meanwhile` runs, and starts it from its bookmark.
fn resume_after(net: &mut Net, server: NodeId, meanwhile: impl FnOnce(&mut Net)) {
    let bookmark = net[server].server().unwrap().bookmark();
    net[server].is_paused = true;
    meanwhile(net);
    net.resume(server, bookmark);
}

#[test]
fn a_resumed_server_keeps_its_copies_and_reads_what_it_missed() {
    for (place, away, is_cut_off) in
        [(0, ms(50), false), (1, ms(50), false), (0, secs(70), false), (1, secs(12), true)]
    {
        let mut net = Net::new(3);
        let servers: [_; 2] = net.add_city("north");
        let (server, mut purges) = (servers[place], net.run_with_purges(secs(1), 0, ms(10)));
        resume_after(&mut net, server, |net| purges.extend(net.run_with_purges(away, 0, ms(10))));
        if is_cut_off {
            net.isolate(&[server]);
            purges.extend(net.run_with_purges(secs(8), 0, ms(10)));
            net.heal();
        }
        net.run_until(secs(5), |net| net.is_serving(server));
        assert!(purges.iter().all(|&purge| !net.lacks(server, purge)));
        assert_eq!((last_emptied(&net, server), net[server].host.sweeps()), (None, 0));
    }
}

#[test]
fn a_bookmark_that_the_network_has_never_reached_is_dropped() {
    let mut other = Net::new(3);
    let [server] = other.add_city("north");
    other.run_with_purges(secs(1), 0, ms(10));
    let mut net = Net::new(3);
    net.add_city::<1>("north");
    net.resume(server, other[server].server().unwrap().bookmark());
    net.acknowledged_purge(0);
    net.run_until(secs(8), |net| net.is_serving(server));
    assert_eq!(net[server].host.last_resorts(), [Skip::UnknownBookmark]);
}

#[test]
fn so_is_one_whose_positions_the_network_has_used_for_other_frames() {
    for (before, after, is_restarted) in [(5, 5, false), (5, 50, false), (50, 200, false), (10, 50, true)] {
        let mut other = Net::new(3);
        let [server] = other.add_city("north");
        other.run_with_purges(ms(20 * before), 1, ms(20));
        other.run(secs(1));
        let mut net = Net::new(3);
        net.add_city::<1>("north");
        net.run_with_purges(ms(10 * after), 1, ms(10));
        if is_restarted {
            net.restart(1);
            net.settle();
        }
        net.resume(server, other[server].server().unwrap().bookmark());
        net.run_until(secs(8), |net| net.is_serving(server));
        assert_eq!(net[server].host.last_resorts(), [Skip::UnknownBookmark], "{before}, {after}");
    }
}

#[test]
fn a_bookmark_is_kept_although_its_last_frames_died_with_a_cut_off_intake() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    net.run_with_purges(secs(1), 0, ms(10));
    net.isolate(&[0, server]);
    net.run_with_purges(ms(300), 0, ms(10));
    resume_after(&mut net, server, |net| {
        net.crash(0);
        net.run(secs(1));
        net.heal();
    });
    net.run_until(secs(3), |net| net.is_serving(server));
    assert_eq!((last_emptied(&net, server), net[server].host.sweeps()), (None, 0));
}

#[test]
fn so_it_is_if_that_intake_has_vouched_for_them_and_the_server_has_served_since() {
    let mut net = Net::new(3);
    let [server] = net.add_city("intake-0");
    net.run_with_purges(secs(1), 0, ms(10));
    net.isolate(&[0, server]);
    net.run_with_purges(ms(300), 0, ms(10));
    net.run(secs(1));
    net.crash(0);
    net.run(secs(10));
    net.heal();
    // The other intakes would pull them from the server.
    net.drop_if(move |packet| packet.from == server && packet.carries_frames());
    net.run_until(secs(3), |net| net.is_serving(server));
    net.run(secs(1));
    let held = net[server].server().unwrap().bookmark().unwrap().positions[0];
    assert!(held > net[1].host.disk.once_held[0], "the script has missed its aim");
    resume_after(&mut net, server, |_| ());
    net.run_until(secs(3), |net| net.is_serving(server));

    net.restart(0);
    net.settle();
    let purge = net.acknowledged_purge(0);
    net.run_until(secs(11), |net| net.is_done(purge));
    assert_eq!((last_emptied(&net, server), net[server].host.sweeps()), (None, 0));
}

/// A majority with an old disk goes on without an acknowledged frame. Returns a server that has it, and serves again.
fn get_ahead_of_a_majority(net: &mut Net, is_down_too: bool) -> NodeId {
    let [server] = net.add_city("north");
    net.crash(2);
    let copy = net[1].host.disk.clone();
    net.acknowledged_purge(0);
    net.run(secs(3));
    (0..2).for_each(|intake| net.crash(intake));
    net.run(ms(100));
    net.drop_if(move |packet| packet.from == server && packet.carries_frames());
    if is_down_too {
        resume_after(net, server, |_| ());
    }
    net[1].host.disk = copy;
    (1..3).for_each(|intake| net.restart(intake));
    let began = net[server].now();
    net.run_until(secs(10), |net| net[server].host.confirmed() > Some(began));
    server
}

#[test]
fn a_server_that_is_ahead_of_a_majority_with_an_old_disk_pays_nothing_more_at_its_next_restart() {
    for is_down_too in [false, true] {
        let mut net = Net::new(3);
        let server = get_ahead_of_a_majority(&mut net, is_down_too);
        assert!(net[server].host.sweeps() + net[server].host.last_resorts().len() > 0);
        net.run(secs(1));
        resume_after(&mut net, server, |_| ());
        net.run_until(secs(3), |net| net.is_serving(server));
        assert_eq!((last_emptied(&net, server), net[server].host.sweeps()), (None, 0));
    }
}

/// Its last frames may be of a fork, so it may have taken others for duplicates.
#[test]
fn a_server_that_starts_ahead_of_a_majority_with_an_old_disk_empties_its_cache_once() {
    let mut net = Net::new(3);
    let server = get_ahead_of_a_majority(&mut net, true);
    assert_eq!(net[server].host.last_resorts(), [Skip::UnknownBookmark]);
}

/// Seed 12100167 of `chaos`. The intake vouches for frames that its slow disk has yet to sync.
#[test]
fn a_power_cut_that_loses_only_unsaved_frames_costs_a_restarted_server_no_copy() {
    for (intakes, renews_first) in [(1, false), (3, false), (1, true), (3, true)] {
        let mut net = Net::new(intakes);
        let [server] = net.add_city("north");
        net.run_with_purges(secs(1), 0, ms(10));
        (0..intakes).for_each(|intake| net[intake].host.disk.is_held = true);
        for _ in 0..50 {
            net.submit(0, 1);
            net.run(ms(20));
        }
        let held = net[server].server().unwrap().bookmark().unwrap().positions[0];
        assert!(held > net[0].host.disk.once_held[0], "the script has missed its aim");
        let cut_power = |net: &mut Net| {
            (0..intakes).for_each(|intake| net.crash(intake));
            (0..intakes).for_each(|intake| net[intake].host.disk.is_held = false);
            net.run(secs(1));
            (0..intakes).for_each(|intake| net.restart(intake));
        };
        if renews_first {
            // The new epoch is then saved, and its positions lie above the lost frames.
            cut_power(&mut net);
            let back = net[server].now();
            net.run_until(secs(10), |net| net[server].host.confirmed() >= Some(back));
            resume_after(&mut net, server, |_| ());
        } else {
            resume_after(&mut net, server, cut_power);
        }
        net.run_until(secs(10), |net| net.is_serving(server));
        assert_eq!((last_emptied(&net, server), net[server].host.sweeps()), (None, 0));
    }
}

/// Every log loses what it holds. The intakes are left stopped.
fn lose_every_frame(net: &mut Net) {
    for intake in 0..3 {
        net.crash(intake);
        net[intake].host.disk.frames.retain(|frame| frame.position.sequence() < 10);
    }
}

#[test]
fn a_new_server_that_first_hears_from_one_behind_the_logs_starts_again() {
    let mut net = Net::new(3);
    let [behind] = net.add_city("north");
    net.run_with_purges(secs(1), 0, ms(10));
    net.isolate(&[behind]);
    net.run_with_purges(secs(1), 0, ms(10));
    lose_every_frame(&mut net);
    net.heal();
    let server = net.add_server("south");
    (0..3).for_each(|intake| net.restart(intake));
    net.run_until(secs(15), |net| net.is_serving(server) && !net[behind].host.last_resorts().is_empty());
    assert_eq!(net[server].host.last_resorts(), []);
    assert_eq!(net.status(server).counters.late_starts, 1);
}

#[test]
fn a_member_takes_no_first_word_from_a_recovering_intake_that_it_asks_as_a_witness() {
    let mut net = Net::new(3);
    net.run_with_purges(secs(1), 0, ms(10));
    lose_every_frame(&mut net);
    (0..2).for_each(|intake| net.restart(intake));
    let city = ["north"; 2].map(|city| net.add_server(city));
    net.run(secs(2));
    let [head, member] = if net.is_head(city[0]) { city } else { [city[1], city[0]] };
    net.set_delay(head, member, ms(30));
    let packets = net.record(|net| net.run(secs(3)));
    let is_witness =
        |packet: &Packet| packet.from < 3 && packet.to == member && packet.kind() == kind::ANSWER;
    assert!(packets.iter().any(is_witness), "the script has missed its aim");
    assert_eq!(city.map(|server| last_emptied(&net, server)), [None; 2]);
}

#[test]
fn a_server_that_starts_in_a_split_does_not_read_the_logs_from_their_beginning() {
    // Soon after the cut, the intake on its side still answers asks. Later, it has written off its last frames.
    for (cut_off_for, is_busy) in [(secs(2), false), (secs(10), true)] {
        let mut net = Net::new(3);
        let servers: [_; 3] = net.add_city("north");
        for intake in 0..3 {
            net.run_with_purges(secs(1), intake, ms(10));
        }
        (0..3).for_each(|intake| net[intake].host.disk.marks.discarded.fill(Position::new(1, 50)));
        net.run_with_purges(secs(70), 2, ms(20));
        if is_busy {
            // It is confirmed with frames that no other intake has.
            net.drop_if(|packet| packet.to < 2 && packet.carries_frames());
            net.run_with_purges(ms(300), 2, ms(10));
        }
        net.isolate(&[2, servers[0], servers[1], servers[2]]);
        net.run(cut_off_for);
        net.restart(servers[2]);
        assert_keeps_copies_through_the_heal(&mut net, servers[2]);
    }
}

/// Such a head has proven no frame.
#[test]
fn a_server_whose_head_started_in_the_same_split_keeps_its_copies() {
    let mut net = Net::new(3);
    let servers: [_; 3] = net.add_city("north");
    let [first, second, last] = servers;
    net.run_with_purges(secs(1), 0, ms(10));
    net.isolate(&servers);
    for (server, seed) in [(second, first), (first, second), (last, second)] {
        net[server].config.seeds = vec![address(seed)];
        net.restart(server);
        net.run(secs(4));
    }
    let emptied = last_emptied(&net, last);
    assert!(net.status(last).head.is_some(), "the script has missed its aim");
    net.heal();
    net.run_until(secs(5), |net| net.is_serving(last));
    assert_eq!(last_emptied(&net, last), emptied, "the cache is emptied at the heal");
    assert_eq!(net[last].host.sweeps(), 0);
}

/// A bookmark has no links, so such a head can name only the frames that a peer has named to it.
#[test]
fn a_server_whose_head_resumed_in_the_same_split_keeps_its_copies() {
    for resumptions in 0..=3 {
        let mut net = Net::new(3);
        let mut servers: [_; 2] = net.add_city("north");
        net.run_with_purges(secs(3), 0, ms(10));
        net.isolate(&servers);
        for _ in 0..resumptions {
            let [server, seed] = servers;
            net[server].config.seeds = vec![address(seed)];
            resume_after(&mut net, server, |net| net.run(ms(50)));
            net.run(secs(4));
            servers.reverse();
        }
        net.run(secs(10));
        let [head, member] = if net.is_head(servers[0]) { servers } else { [servers[1], servers[0]] };
        net[member].config.seeds = vec![address(head)];
        net.restart(member);
        net.run(secs(4));
        assert_eq!(net.status(member).head, Some(address(head)), "the script has missed its aim");
        let emptied = last_emptied(&net, member);
        net.heal();
        net.run_until(secs(5), |net| net.is_serving(member));
        assert_eq!(last_emptied(&net, member), emptied, "the cache is emptied at the heal: {resumptions}");
        assert_eq!(net[member].host.sweeps(), 0);
    }
}

#[test]
fn a_new_server_keeps_what_it_has_fetched_since_its_first_word() {
    let mut net = Net::new(3);
    net.add_city::<2>("north");
    net.acknowledged_purge(0);
    let server = net.add_server("north");
    net.run_with_purges(secs(2), 0, ms(10));
    let emptyings = net[server].host.told.iter().filter(|(_, told)| matches!(told, Told::InvalidateAll(_)));
    assert_eq!(emptyings.count(), 1, "what it fetched after its first word is dropped");
}
