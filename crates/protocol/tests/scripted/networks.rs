//! Intakes that begin again on empty disks are a new network, and nothing of the old one passes for a part of it.

use std::time::Duration;

use larkspur_protocol::{IntakeConfig, IntakeState, NetworkId, Position, Skip};
use larkspur_types::{reports_loss, reports_own_loss};

use crate::network::{Disk, Net, NodeId, ms, secs};

fn network_of(net: &Net, node: NodeId) -> NetworkId {
    net.status(node).network
}

fn await_intakes(net: &mut Net, intakes: &[NodeId]) {
    net.run_until(secs(5), |net| intakes.iter().all(|&it| net.state(it) == IntakeState::Accepting));
}

/// Stops the three intakes, harms each disk, and starts them again.
fn begin_again(net: &mut Net, harm: impl Fn(&mut Disk)) {
    (0..3).for_each(|intake| net.crash(intake));
    net.run(ms(100));
    net.forget_network();
    for intake in 0..3 {
        harm(&mut net[intake].host.disk);
        net.restart(intake);
    }
    await_intakes(net, &[0, 1, 2]);
}

fn restore(net: &mut Net) {
    begin_again(net, |disk| *disk = Disk::empty(3));
}

/// The intakes' wall clocks, from their next start.
fn set_clocks(net: &mut Net, wall_time: Duration) {
    for index in 0..3 {
        net[usize::from(index)].intake_config = Some(IntakeConfig { wall_time, ..IntakeConfig::new(index) });
    }
}

#[test]
fn a_server_takes_the_purges_of_a_restored_network_though_it_has_had_their_positions() {
    for is_cut_off in [false, true] {
        let mut net = Net::new(3);
        let servers: [_; 3] = net.add_city("north");
        (0..3).for_each(|intake| _ = net.run_with_purges(ms(100), intake, ms(10)));
        if is_cut_off {
            net.isolate(&servers);
        }
        restore(&mut net);
        let purges = [0, 1, 2].map(|intake| net.acknowledged_purge(intake));
        (0..3).for_each(|intake| _ = net.run_with_purges(ms(300), intake, ms(10)));
        net.heal();
        net.run_until(secs(10), |net| purges.iter().all(|&purge| net.is_done(purge)));
        net.settle();
        let later = net.acknowledged_purge(0);
        net.run(secs(1));
        for server in servers {
            assert!(
                net.is_serving(server) && purges.iter().chain([&later]).all(|&it| !net.lacks(server, it))
            );
            assert_eq!(net[server].host.last_resorts(), [Skip::NewNetwork]);
        }
    }
}

#[test]
fn a_restored_networks_receipts_wait_out_the_leases_of_the_last() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    net.isolate(&[server]);
    restore(&mut net);
    let purge = net.acknowledged_purge(0);
    assert!(net.is_serving(server) && net.lacks(server, purge), "the script has missed its aim");
    net.run_until(secs(10), |net| net.is_done(purge));
    assert!(!net.is_serving(server));
}

#[test]
fn a_server_takes_the_restored_table_whatever_its_number() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    net.acknowledged_change(0, b"old");
    net.run(secs(1));
    net.isolate(&[server]);
    restore(&mut net);
    assert_eq!(net.acknowledged_change(0, b"new"), net.table(server).version);
    net.excused = vec![server];
    net.heal();
    net.run_until(secs(3), |net| net.table(server).public == b"new" && net.is_serving(server));
}

#[test]
fn the_restored_table_passes_over_the_versions_that_a_server_had() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    let lost = [b"a", b"b", b"c"].map(|text| net.acknowledged_change(0, text))[2];
    net.run(secs(1));
    net.isolate(&[server]);
    restore(&mut net);
    net.acknowledged_change(0, b"z");
    net.heal();
    net.run_until(secs(5), |net| net.table(0).version > lost && net.all_have(net.table(0).version));
    assert_eq!(net.table(server).public, b"z");
}

#[test]
fn a_restored_networks_own_loss_is_told_from_the_last_ones_whichever_shows_first() {
    for is_own_first in [true, false] {
        let mut net = Net::new(3);
        let [old] = net.add_city("north");
        (0..5).for_each(|_| _ = net.acknowledged_change(0, b"a"));
        net.run(secs(1));
        net.isolate(&[old]);
        restore(&mut net);
        net.checks_promises = false;
        let [new] = net.add_city("south");
        net.acknowledged_change(0, b"z");
        net.run(secs(1));
        let copies = [0, 1, 2].map(|intake| net[intake].host.disk.clone());
        let lost = net.acknowledged_change(0, b"y");
        net.run_until(secs(5), |net| net.table(new).version == lost);
        [old, new].into_iter().for_each(|server| net[server].is_paused = true);
        (0..3).for_each(|intake| net.crash(intake));
        for (intake, copy) in copies.into_iter().enumerate() {
            net[intake].host.disk = copy;
            net.restart(intake);
        }
        net.heal();
        await_intakes(&mut net, &[0, 1, 2]);
        for server in if is_own_first { [new, old] } else { [old, new] } {
            let base = net.table(0).version;
            net[server].is_paused = false;
            net.run(secs(15));
            let version = net.table(0).version;
            assert!(reports_loss(base, version), "{base} to {version} raises no alarm");
            assert_eq!(reports_own_loss(base, version), server == new, "{base} to {version}");
        }
    }
}

#[test]
fn lost_changes_are_reported_once_however_far_the_restored_table_has_come() {
    for (new_changes, is_restarted) in [(1, false), (3, false), (4, false), (4, true)] {
        let mut net = Net::new(3);
        let ([server], [later]) = (net.add_city("north"), net.add_city("south"));
        (0..3).for_each(|_| _ = net.acknowledged_change(0, b"a"));
        net.run(secs(1));
        let claim = net.status(server).table_claim.unwrap();
        net.isolate(&[server, later]);
        restore(&mut net);
        let restored = (0..new_changes).map(|_| net.acknowledged_change(0, b"z")).last().unwrap();
        net.excused = vec![server, later];
        net.crash(later);
        if is_restarted {
            net.restart(server);
            net[server].server_mut().unwrap().recall_table(Some(claim));
        }
        net.heal();
        net.run(secs(30));
        assert!(net.is_serving(server) && net.table(server).public == net.table(0).public);
        let reported = net.table(0).version;
        assert!(reports_loss(restored, reported), "lost changes raise no alarm");
        assert!(!reports_own_loss(restored, reported), "an old edge stops the purges");

        (0..3).chain([later]).for_each(|node| net.restart(node));
        net[later].server_mut().unwrap().recall_table(Some(claim));
        net.run(secs(30));
        assert!(net.ids().all(|node| net.table(node).version == reported));
        assert!([server, later].iter().all(|&server| net.status(server).table_claim != Some(claim)));
    }
}

#[test]
fn logs_that_are_all_lost_begin_a_new_network_with_the_same_table() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    let (version, former) = (net.acknowledged_change(0, b"a"), network_of(&net, 0));
    net.isolate(&[server]);
    let purge = net.acknowledged_purge(0);
    begin_again(&mut net, |disk| *disk = disk.without_log());
    net.heal();
    net.run_until(secs(3), |net| !net.lacks(server, purge));
    net.settle();
    assert!(network_of(&net, 0) > former && net.ids().all(|node| net.table(node).public == b"a"));
    // Only the logs could have shown that the tables are current.
    let newest = net.table(0).version;
    assert!(larkspur_types::reports_loss(version, newest) && net.all_have(newest));
}

#[test]
fn tables_that_are_all_lost_do_not_use_their_versions_again() {
    let mut net = Net::new(3);
    let lost = [b"a", b"b"].map(|text| net.acknowledged_change(0, text))[1];
    net.run(secs(1));
    begin_again(&mut net, |disk| disk.table.clear());
    assert!(net.acknowledged_change(0, b"z") > lost);
}

#[test]
fn an_intake_that_returns_with_a_folder_from_before_the_restore_changes_nothing() {
    for has_log in [true, false] {
        let mut net = Net::new(3);
        [b"a", b"b", b"c"].into_iter().for_each(|text| _ = net.acknowledged_change(0, text));
        net.run(secs(1));
        let old = net[2].host.disk.clone();
        restore(&mut net);
        net.acknowledged_change(0, b"z");
        net[2].host.disk = if has_log { old } else { old.without_log() };
        // Its disk calls versions done that this network has never had.
        net.checks_promises = false;
        net.restart(2);
        net.run(secs(30));
        assert_eq!(net.state(2), IntakeState::Outlived);
        assert!((0..2).all(|intake| net.table(intake).public == b"z"));
        net.acknowledged_purge(0);
    }
}

#[test]
fn a_server_that_hears_two_networks_goes_to_the_later_and_the_earlier_stops() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    let restored = [0, 1, 2].map(|index| net.add_intake(index));
    let roster = larkspur_protocol::Roster::founding(
        (0..3).map(|index| (format!("intake-{index}"), crate::network::address(restored[index]))),
    );
    for intake in restored {
        let config = &mut net[intake].config;
        (config.intakes, config.roster) = (roster.addresses(), roster.clone());
        config.seeds = vec![crate::network::address(server)];
        net.restart(intake);
    }
    net.isolate(&restored);
    await_intakes(&mut net, &restored);
    net.heal();
    net.run_until(secs(5), |net| (0..3).all(|old| net.state(old) != IntakeState::Accepting));
    net.run_until(secs(5), |net| net.is_serving(server));
    net.run_while(secs(20), |net| network_of(net, server) == network_of(net, restored[0]));
    let purge = net.acknowledged_purge(restored[0]);
    net.run_until(secs(1), |net| !net.lacks(server, purge));
}

#[test]
fn a_network_is_born_later_than_its_servers_last_one_though_the_clocks_have_gone_back() {
    for is_restarted in [false, true] {
        let mut net = Net::new(3);
        set_clocks(&mut net, secs(86_400));
        restore(&mut net);
        let [server] = net.add_city("north");
        set_clocks(&mut net, secs(0));
        if is_restarted {
            (0..3).for_each(|intake| net.crash(intake));
            net.run(ms(100));
            let status = net.status(server);
            net.restart(server);
            let now = net[server].now();
            net[server].server_mut().unwrap().recall_roster(
                now,
                status.network,
                status.signed_roster.unwrap(),
            );
            net.run(secs(10));
        }
        restore(&mut net);
        let purge = net.acknowledged_purge(0);
        net.run_until(secs(3), |net| net.is_serving(server) && !net.lacks(server, purge));
    }
}

/// Returns a server that was off meanwhile, and has just started with its memory of the lost network.
fn restore_on_clocks_that_went_back() -> (Net, NodeId) {
    let mut net = Net::new(3);
    set_clocks(&mut net, secs(86_400));
    restore(&mut net);
    let [server] = net.add_city("north");
    let memory = net.status(server);
    net.crash(server);
    set_clocks(&mut net, secs(0));
    restore(&mut net);
    net.restart(server);
    let now = net[server].now();
    net[server].server_mut().unwrap().recall_roster(now, memory.network, memory.signed_roster.unwrap());
    (net, server)
}

#[test]
#[should_panic(expected = "it stays unconfirmed")]
fn known_issue_a_restore_on_clocks_that_went_back_strands_a_server_that_was_off() {
    let (mut net, server) = restore_on_clocks_that_went_back();
    assert!(net.time_until(secs(20), |net| net.is_serving(server)).is_some(), "it stays unconfirmed");
}

#[test]
fn a_server_that_is_off_when_a_network_is_born_on_clocks_that_went_back_joins_only_without_its_memory() {
    let (mut net, server) = restore_on_clocks_that_went_back();
    net.run_while(secs(20), |net| !net.is_serving(server));
    net.restart(server);
    net.run_until(secs(20), |net| net.is_serving(server));
}

#[test]
fn an_empty_intake_that_reaches_the_others_only_through_a_city_recovers() {
    let mut net = Net::new(3);
    net.add_city::<2>("north");
    (1..3).for_each(|other| net.cut(0, other));
    net.run(secs(5));
    net.acknowledged_purge(0);
    net.crash(0);
    net.run(secs(3));
    net[0].host.disk = Disk::empty(3);
    net.restart(0);
    net.run_until(secs(8), |net| net.state(0) == IntakeState::Accepting);
    net.acknowledged_purge(0);
}

#[test]
fn so_it_does_if_the_cities_are_far_apart() {
    for seed in 0..24 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut net = Net::new(3);
        let cities = ["intake-0", "intake-1", "intake-2", "north", "south", "west"];
        cities[rng.usize(..5)..].iter().for_each(|city| _ = net.add_city::<1>(city));
        for (a, b) in net.ids().flat_map(|a| (0..a).map(move |b| (a, b))) {
            net.set_delay(a, b, ms(rng.u64(2..60)));
        }
        net.run(secs(5));
        net.acknowledged_change(0, &vec![b'x'; [10, 100_000][seed as usize % 2]]);
        (1..3).for_each(|other| net.cut(0, other));
        net.run(secs(5));
        net.acknowledged_purge(0);
        net.crash(0);
        net.run(ms(rng.u64(100..10_000)));
        net[0].host.disk = Disk::empty(3);
        net.restart(0);
        let took =
            net.time_until(secs(20), |net| net.state(0) == IntakeState::Accepting && net.takes_tokens(0));
        assert!(took.is_some(), "seed {seed}: {:?}", net.state(0));
        net.acknowledged_purge(0);
    }
}

#[test]
fn an_intake_that_is_replaced_begins_no_network() {
    let mut net = Net::new(3);
    let ([server], network) = (net.add_city("north"), network_of(&net, 0));
    net[0].host.disk = Disk::empty(3);
    net.restart(0);
    net.settle();
    assert_eq!((network_of(&net, 0), net[server].host.last_resorts()), (network, Vec::new()));
}

#[test]
fn intakes_that_are_all_put_back_from_copies_pass_over_the_epochs_that_servers_have_seen() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    net.run(secs(1));
    let copies = [0, 1, 2].map(|intake| net[intake].host.disk.clone());
    for _ in 0..3 {
        (0..3).for_each(|intake| net.restart(intake));
        net.settle();
        (0..3).for_each(|intake| _ = net.run_with_purges(ms(100), intake, ms(10)));
    }
    net.checks_promises = false;
    for (intake, copy) in copies.into_iter().enumerate() {
        net[intake].host.disk = copy;
        net.restart(intake);
    }
    net.run(secs(2));
    for intake in 0..3 {
        let purge = net.acknowledged_purge(intake);
        net.run_until(secs(1), |net| !net.lacks(server, purge));
    }
}

#[test]
fn a_resumed_server_does_not_go_back_to_an_earlier_network() {
    let mut later = Net::new(3);
    restore(&mut later);
    let [server] = later.add_city("north");
    let mut net = Net::new(3);
    net.add_city::<1>("north");
    net.resume(server, later[server].server().unwrap().bookmark());
    net.run_while(secs(20), |net| !net.is_serving(server));
}

#[test]
fn a_log_that_was_damaged_before_it_was_in_any_network_joins_its_peers() {
    for others_restart in [false, true] {
        let mut net = Net::new(3);
        let ([server], network) = (net.add_city("north"), network_of(&net, 0));
        net.acknowledged_purge(0);
        // As a log reads that has lost its checkpoint.
        let mut disk = Disk::empty(3);
        disk.marks.fences[0].epoch = 1000;
        disk.once_held[0] = Position::new(1001, 0).previous();
        net[0].host.disk = disk;
        (0..if others_restart { 3 } else { 1 }).for_each(|intake| net.restart(intake));
        net.settle();
        net.acknowledged_purge(0);
        assert_eq!((network_of(&net, 0), net[server].host.last_resorts()), (network, Vec::new()));
    }
}

#[test]
fn late_reports_of_the_lost_network_draw_no_restored_intake_into_it() {
    for is_after_bootstrap in [false, true] {
        let mut net = Net::new(3);
        (0..3).for_each(|intake| _ = net.acknowledged_purge(intake));
        let (lost, late) = (network_of(&net, 0), net.record(|net| net.run(ms(200))));
        (0..3).for_each(|intake| net.crash(intake));
        net.run(ms(100));
        net.forget_network();
        for intake in 0..3 {
            net[intake].host.disk = Disk::empty(3);
            net.restart(intake);
        }
        if is_after_bootstrap {
            net.run_until(secs(5), |net| network_of(net, 0).is_named());
        }
        late.iter().filter(|packet| packet.to == 0).for_each(|packet| net.inject(0, &packet.bytes));
        assert_ne!(network_of(&net, 0), lost, "after the birth: {is_after_bootstrap}");
        await_intakes(&mut net, &[0, 1, 2]);
        assert_ne!(network_of(&net, 0), lost);
    }
}

/// Its disks are as 0.3.0 left them, so it has no identity.
fn unnamed_network() -> Net {
    let mut net = Net::starting(3, Default::default());
    for intake in 0..3 {
        net[intake].host.disk.marks.write_counts.counts[intake] = Position(1);
        net.restart(intake);
    }
    net.settle();
    (0..3).for_each(|intake| _ = net.acknowledged_purge(intake));
    assert!(!network_of(&net, 0).is_named());
    net
}

#[test]
fn an_emptied_intake_joins_a_network_that_has_no_identity() {
    let mut net = unnamed_network();
    net[0].host.disk = Disk::empty(3);
    net.restart(0);
    net.settle();
    assert!(!network_of(&net, 0).is_named());
}
