use std::time::Duration;

use super::{add_loss, carries_table, text, withhold_table};
use crate::network::{Net, NodeId, kind, ms, secs};

/// Five intakes and three cities, along a line that takes 125 ms from end to end.
fn world() -> Net {
    let mut net = Net::new(5);
    let mut places = vec![0, 20, 45, 80, 110];
    for (city, place) in [("west", 5), ("middle", 60), ("east", 125)] {
        places.extend(net.add_city::<12>(city).map(|_| place));
    }
    for a in net.ids() {
        (0..a).for_each(|b| net.set_delay(a, b, ms(u64::abs_diff(places[a], places[b]).max(1))));
    }
    net.run(secs(4));
    net
}

#[test]
fn a_change_is_in_force_everywhere_within_a_second_of_its_proposal_at_ten_percent_loss() {
    let times = times_at_ten_percent_loss(200);
    assert!(times[19] < secs(1), "{times:?}");
}

#[test]
fn a_change_of_many_datagrams_is_pushed_and_so_takes_little_longer_than_a_small_one() {
    let [small, large] = [200, 8000].map(times_at_ten_percent_loss);
    assert!(large[10] < small[10] * 2, "{small:?} {large:?}");
}

/// From each proposal until it is in force everywhere, in rising order.
fn times_at_ten_percent_loss(bytes: usize) -> Vec<Duration> {
    let mut net = world();
    add_loss(&mut net, 10, 1);
    let mut times: Vec<Duration> = Vec::new();
    for version in 1..=20 {
        net.propose(version as usize % 5, &text(bytes));
        times.push(net.run_until(secs(3), |net| net.all_have(version)));
        net.run_until(secs(3), |net| net.table_done() == version);
    }
    times.sort();
    println!("median {:?}, worst {:?}", times[10], times[19]);
    times
}

#[test]
fn one_change_to_a_large_table_costs_each_node_a_few_small_datagrams() {
    let mut net = world();
    net.acknowledged_change(0, &text(500_000));
    net.run_until(secs(10), |net| net.table_done() == 1);
    let packets = net.record(|net| {
        net.acknowledged_change(3, &text(100));
        net.run_until(secs(1), |net| net.table_done() == 2);
    });
    let pieces: Vec<_> = packets.iter().filter(|packet| carries_table(packet)).collect();
    println!("{} pieces for {} nodes", pieces.len(), net.ids().len());
    assert!(pieces.len() < 4 * net.ids().len() && pieces.iter().all(|piece| piece.bytes.len() < 568));
}

#[test]
fn a_city_that_starts_at_once_reads_a_large_table_through_a_tree_while_purges_flow() {
    // Who reads from whom depends on which datagrams are lost.
    let copies = [1, 2, 3, 4].map(copies_from_the_busiest_of_a_new_city);
    assert!(copies[1] < 10.0, "{copies:?}");
    assert!(copies.iter().sum::<f64>() < 4.0 * 10.0, "{copies:?}");
}

fn copies_from_the_busiest_of_a_new_city(seed: u64) -> f64 {
    let mut net = Net::new(3);
    let [old] = net.add_city("north");
    let large = text(4 << 20);
    net.acknowledged_change(0, &large);
    net.run(secs(61));
    add_loss(&mut net, 10, seed);
    let servers: Vec<NodeId> = (0..16).map(|_| net.add_server("south")).collect();
    let began = net.now();
    while !servers.iter().all(|&server| net.is_serving(server)) {
        let purge = net.acknowledged_purge(0);
        net.run_until(ms(300), |net| !net.lacks(old, purge));
        assert!(net.now() - began < secs(10));
    }
    let sent = |node| net.status(node).counters.table_bytes_sent as f64 / large.len() as f64;
    let most = servers.iter().map(|&server| sent(server)).fold(0.0, f64::max);
    println!("{:?}; the busiest edge sent {most:.1} copies", net.now() - began);
    assert!(most < 11.0, "{most}");
    assert!(
        servers
            .iter()
            .all(|&server| net.table(server).public == large && net.table(server).snapshots_installed == 1)
    );
    most
}

#[test]
fn a_reader_whose_source_dies_finishes_from_another() {
    let mut net = Net::new(3);
    let [head, _, _] = net.add_city("north");
    net.acknowledged_change(0, &text(2 << 20));
    net.run_until(secs(5), |net| net.all_have(1));
    let sent = |net: &Net, node| net.status(node).counters.table_bytes_sent;
    let before = sent(&net, head);
    let new = net.add_server("north");
    net.run_until(secs(2), |net| sent(net, head) > before + (1 << 20));
    net.crash(head);
    net.run_until(secs(5), |net| net.is_serving(new));
    assert_eq!(net.table(new).version, 1);
}

#[test]
fn a_server_that_is_a_little_behind_gets_changes_and_one_that_is_far_behind_a_snapshot() {
    for (bytes, snapshots) in [(10, 0), (20_000, 1)] {
        let mut net = Net::new(3);
        let [_, server] = net.add_city("north");
        net.acknowledged_change(0, b"a");
        net.run(ms(200));
        let before = net.table(server).snapshots_installed;
        withhold_table(&mut net, server);
        for _ in 0..30 {
            net.acknowledged_change(0, &text(bytes));
        }
        // Until they are trimmed, a source that has fetched all the changes gives those.
        net.run(secs(62));
        net.heal();
        net.run_until(secs(2), |net| net.all_have(31));
        assert_eq!(net.table(server).snapshots_installed - before, snapshots);
    }
}

#[test]
fn a_snapshot_that_is_ready_some_versions_later_stands_for_its_own_version() {
    let mut net = Net::new(3);
    for is_slow in [true, true, true, true, false] {
        (0..3).for_each(|intake| net[intake].host.table.is_snapshot_slow = is_slow);
        net.acknowledged_change(0, &text(70_000));
        net.run(ms(500));
    }
    net.run(secs(62));
    let server = net.add_server("north");
    net.run_until(secs(5), |net| net.is_serving(server));
    assert!(net.table(server).public == net.table(0).public);
}

#[test]
fn endless_changes_do_not_grow_the_store_or_the_history() {
    let mut net = Net::new(3);
    for _ in 0..5000 {
        net.acknowledged_change(0, b"");
    }
    assert!(net[1].host.disk.table.len() < 2100, "{} records", net[1].host.disk.table.len());
    assert!(net.status(1).state_bytes < 210_000, "{} bytes", net.status(1).state_bytes);
}

#[test]
fn intakes_that_cannot_reach_each_other_agree_through_a_city() {
    let mut net = Net::new(3);
    net.add_city::<1>("north");
    net.crash(2);
    net.cut(0, 1);
    net.run(secs(3));
    assert_eq!(net.acknowledged_change(0, &text(50_000)), 1);
}

#[test]
fn secrets_are_not_sent_to_a_server_that_asks_for_them() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    let packets = net.record(|net| _ = net.acknowledged_change(0, &text(200_000)));
    let request = packets.iter().find(|packet| (packet.from, packet.kind()) == (1, kind::TABLE_REQUEST));
    let mut request = request.unwrap().bytes.clone();
    net.run(ms(500));
    let replies = |net: &mut Net, request: &[u8]| {
        net.record(|net| net.inject(0, request)).iter().filter(|packet| carries_table(packet)).count()
    };
    assert!(replies(&mut net, &request) > 0);
    // The sender's port is the last byte before the kind.
    request[6] = 1 + server as u8;
    assert_eq!(replies(&mut net, &request), 0);
}
