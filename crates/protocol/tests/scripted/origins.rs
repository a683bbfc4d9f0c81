//! When a change of origin is done. The network fails any script in which a server has an origin lease without such a change.

mod departures;
mod graces;
mod retirements;

use std::time::Duration;

use larkspur_protocol::{Credentials, IntakeState, RosterChange, ServerId};

use crate::network::{Disk, Net, NodeId, address, intake_keys, kind, ms, secs};
use crate::rosters::{add, remove};

const MINUTE: Duration = secs(60);

/// Returns two servers, each alone in its city and with a lease.
fn network(intakes: usize) -> (Net, [NodeId; 2]) {
    let mut net = Net::new(intakes);
    net.acknowledged_change(0, b"a");
    let servers = ["north", "south"].map(|city| net.add_city::<1>(city)[0]);
    net.run_until(secs(1), |net| servers.iter().all(|&server| net.has_origin_lease(server)));
    net.step = ms(5);
    (net, servers)
}

#[track_caller]
fn assert_change_is_done_within(net: &mut Net, at: NodeId, limit: Duration) {
    let version = net.acknowledged_change(at, b"b");
    net.run_until(limit, |net| net.routes_done() >= version);
}

/// Makes a change that waits for the server, and then lets it hear.
#[track_caller]
fn assert_change_waits_for(net: &mut Net, at: NodeId, server: NodeId) {
    let version = net.acknowledged_change(at, b"b");
    net.run_while(secs(40), |net| net.routes_done() < version);
    assert!(net.table_done() >= version && net.has_origin_lease(server), "the script has missed its aim");
    net.heal();
    net.run_until(secs(5), |net| net.routes_done() >= version);
}

/// Cuts the server off with a new lease, which as few intakes as possible have noted.
fn cut_off_with_a_lease_from(net: &mut Net, server: NodeId, unaware: &[NodeId]) {
    net.leave(server);
    net.run(secs(1));
    net.isolate(unaware);
    net.restart(server);
    net.run_until(secs(5), |net| net.has_origin_lease(server));
    net.heal();
    net.isolate(&[server]);
    net.run(secs(2));
}

#[test]
fn a_change_is_done_within_a_second_when_every_server_answers() {
    for intakes in [1, 3, 5] {
        assert_change_is_done_within(&mut network(intakes).0, 0, secs(1));
    }
}

#[test]
fn a_server_that_is_cut_off_asks_origins_for_an_hour_and_is_waited_for_80_minutes_at_most() {
    let (mut net, [server, other]) = network(3);
    net.step = ms(20);
    // Its renewal is nearly due.
    net.run(secs(58));
    net.isolate(&[server]);
    let version = net.acknowledged_change(0, b"b");
    net.run_while(60 * MINUTE, |net| net.has_origin_lease(server) && net.has_origin_lease(other));
    let intake = net[0].intake().unwrap();
    let (places, wait) = (intake.misrouting(version), intake.misrouting_for(version));
    assert!(places.len() == 1 && (12 * MINUTE..20 * MINUTE).contains(&wait), "{places:?} for {wait:?}");
    net.run_until(MINUTE, |net| !net.has_origin_lease(server));
    net.run_until(19 * MINUTE, |net| net.routes_done() >= version);
}

#[test]
fn a_clock_that_races_ends_no_wait() {
    let (mut net, [server, _]) = network(3);
    cut_off_with_a_lease_from(&mut net, server, &[2]);
    net[0].jump_clock(200 * MINUTE);
    net[0].set_clock_rate(5.0);
    net.step = ms(20);
    let version = net.acknowledged_change(1, b"b");
    net.run_while(20 * MINUTE, |net| net.routes_done() < version);
}

#[test]
fn a_server_whose_cache_has_its_own_origins_is_not_waited_for() {
    let (mut net, [server, _]) = network(3);
    net.leave(server);
    net[server].uses_origins = false;
    net.restart(server);
    net.settle();
    net.isolate(&[server]);
    assert_change_is_done_within(&mut net, 0, secs(10));
}

#[test]
fn a_server_gets_no_lease_until_a_majority_has_it_on_disk() {
    let (mut net, [server, _]) = network(3);
    net.leave(server);
    [1, 2].into_iter().for_each(|intake| net[intake].host.disk.is_held = true);
    net.restart(server);
    net.run_while(secs(8), |net| !net.has_origin_lease(server));
    assert!(net.is_serving(server), "the script has missed its aim");
    net[2].host.disk.is_held = false;
    net.run_until(secs(1), |net| net.has_origin_lease(server));
}

#[test]
fn intakes_that_come_back_empty_or_old_one_by_one_still_wait() {
    for is_wiped in [true, false] {
        let (mut net, [server, _]) = network(3);
        let old = [0, 1, 2].map(|intake| net[intake].host.disk.clone());
        cut_off_with_a_lease_from(&mut net, server, &[2]);
        for (intake, old) in old.into_iter().enumerate() {
            net.crash(intake);
            net[intake].host.disk = if is_wiped { Disk::empty(3) } else { old };
            net.restart(intake);
            net.run(secs(12));
        }
        assert_change_waits_for(&mut net, 0, server);
    }
}

#[test]
fn so_do_intakes_that_all_lose_power_with_one_disk() {
    let (mut net, [server, _]) = network(3);
    cut_off_with_a_lease_from(&mut net, server, &[2]);
    (0..3).for_each(|intake| net.crash(intake));
    net[0].host.disk = Disk::empty(3);
    (0..3).for_each(|intake| net.restart(intake));
    net.run(secs(3));
    assert_change_waits_for(&mut net, 0, server);
}

#[test]
fn so_do_intakes_that_have_all_been_added_since() {
    let (mut net, [server, _]) = network(3);
    net.step = ms(1);
    cut_off_with_a_lease_from(&mut net, server, &[2]);
    net.heal();
    net[server].is_paused = true;
    let mut last = 2;
    for (old, city) in ["a", "b", "c"].into_iter().enumerate() {
        last = add(&mut net, last, city);
        remove(&mut net, last, old);
    }
    let version = net.acknowledged_change(last, b"b");
    net.run_while(secs(20), |net| net.routes_done() < version);
    net[server].config.seeds = vec![address(last)];
    net.restart(server);
    net.run_until(secs(15), |net| net.routes_done() >= version);
}

/// Loses every message about origin leases for two seconds, which is longer than a change of voters takes.
fn hold_up_copies(net: &mut Net) {
    let until = net.now() + secs(2);
    net.drop_if(move |packet| packet.kind() == kind::ORIGINS && packet.sent < until);
}

#[test]
fn a_dead_intake_is_replaced_without_a_wait_however_slowly_the_new_one_copies() {
    let (mut net, _) = network(3);
    net.step = ms(1);
    net.crash(2);
    net.run(secs(4));
    hold_up_copies(&mut net);
    add(&mut net, 0, "oslo");
    assert_change_is_done_within(&mut net, 0, secs(11));
}

#[test]
fn a_change_of_voters_just_after_a_power_cut_costs_no_wait_and_forgets_no_lease() {
    for is_addition in [true, false] {
        let (mut net, [server, _]) = network(3);
        net.step = ms(1);
        cut_off_with_a_lease_from(&mut net, server, &[2]);
        net.heal();
        net[server].is_paused = true;
        (0..3).for_each(|intake| net.crash(intake));
        hold_up_copies(&mut net);
        (0..3).for_each(|intake| net.restart(intake));
        net.run(ms(500));
        if is_addition {
            add(&mut net, 2, "oslo");
        } else {
            remove(&mut net, 2, 0);
        }
        net.run(secs(1));
        let version = net.acknowledged_change(2, b"b");
        net.run_while(secs(15), |net| net.routes_done() < version);
        net[server].is_paused = false;
        net.run_until(secs(5), |net| net.routes_done() >= version);
    }
}

#[test]
fn restarts_of_the_intakes_cost_a_change_only_seconds_while_every_server_is_in_touch() {
    let (mut net, _) = network(3);
    for intakes in [&[0][..], &[1], &[2], &[0, 1, 2]] {
        intakes.iter().for_each(|&intake| net.restart(intake));
        net.settle();
        net.run(ms(200));
    }
    assert_change_is_done_within(&mut net, 0, secs(11));
}

#[test]
fn intakes_may_be_replaced_as_soon_as_each_has_copied_the_leases() {
    let (mut net, [server, _]) = network(3);
    cut_off_with_a_lease_from(&mut net, server, &[2]);
    for intake in 0..3 {
        net.crash(intake);
        net[intake].host.disk = Disk::empty(3);
        net.restart(intake);
        net.run_until(secs(1), |net| net.intake_status(intake).is_copying_origin_leases);
        net.run_until(secs(1), |net| !net.intake_status(intake).is_copying_origin_leases);
    }
    net.run(ms(200));
    assert_change_waits_for(&mut net, 0, server);
}

#[test]
fn with_one_of_three_dead_another_may_restart_on_a_proven_file_but_not_on_an_old_one() {
    for is_old in [false, true] {
        let (mut net, [server, _]) = network(3);
        net.crash(2);
        let old = net[1].host.disk.origin_leases.clone();
        net.restart(server);
        net.run(secs(2));
        if is_old {
            net[1].host.disk.origin_leases = old;
        }
        net.restart_process(1);
        net.run(secs(2));
        let version = net.acknowledged_change(0, b"b");
        assert_eq!(net.time_until(secs(20), |net| net.routes_done() >= version).is_none(), is_old);
        assert_eq!(net[0].intake().unwrap().misrouting_for(version) > 60 * MINUTE, is_old);
    }
}

#[test]
fn a_new_process_copies_hundreds_of_leases_in_seconds_under_loss() {
    let (mut net, [server, _]) = network(3);
    net.step = ms(1);
    // Each is a process that dies with a lease.
    for number in 0..400 {
        let keys = intake_keys().enrol(ServerId::named(&format!("edge-{number}")));
        net[server].config.credentials = Credentials::Server(keys);
        net.restart(server);
        net.run_until(secs(5), |net| net.has_origin_lease(server));
    }
    let mut random = fastrand::Rng::with_seed(1);
    net.drop_if(move |packet| packet.kind() == kind::ORIGINS && random.u8(..10) == 0);
    net.crash(0);
    net[0].host.disk = Disk::empty(3);
    net.restart(0);
    net.run(secs(12));
    assert_eq!(net[0].host.disk.origin_leases.holders(), net[1].host.disk.origin_leases.holders());
}

#[test]
fn an_intake_that_missed_a_goodbye_or_a_change_brings_back_no_wait() {
    let (mut net, [retired, dead]) = network(5);
    net.crash(0);
    for _ in 0..6 {
        net.leave(retired);
        net.restart(retired);
        net.run_until(secs(5), |net| net.has_origin_lease(retired));
    }
    net.leave(retired);
    assert_change_is_done_within(&mut net, 1, secs(10));
    let version = net.routes_done();
    net.leave(dead);
    for intake in 0..5 {
        net.restart(intake);
        net.run(secs(12));
        assert!((0..5).all(|intake| net[intake].intake().unwrap().routes_done() == version));
    }
    assert_change_is_done_within(&mut net, 0, secs(1));
}

#[test]
fn no_change_is_done_just_after_every_log_is_lost() {
    let (mut net, [server, _]) = network(3);
    assert_change_is_done_within(&mut net, 0, secs(1));
    net.run(secs(1));
    net.crash(server);
    (0..3).for_each(|intake| net.crash(intake));
    net.forget_network();
    for intake in 0..3 {
        let disk = &mut net[intake].host.disk;
        let kept = disk.origin_leases.clone();
        *disk = disk.without_log();
        disk.origin_leases = kept;
        net.restart(intake);
    }
    net.run(secs(15));
    net.acknowledged_change(0, b"c");
    net.run_while(MINUTE, |net| net.routes_done() == 0);
}

#[test]
fn only_a_network_whose_table_was_begun_afresh_knows_of_no_earlier_leases() {
    for is_restored in [false, true] {
        let (mut net, [server, other]) = network(3);
        [server, other, 0, 1, 2].into_iter().for_each(|node| net.crash(node));
        net.forget_network();
        for intake in 0..3 {
            net[intake].host.disk = Disk::empty(3);
            net.restart(intake);
        }
        net.run(secs(15));
        net.acknowledged_change(0, b"a");
        net.run(secs(1));
        // A server may show only later that the table is a restored one.
        for resumed_at in [0, if is_restored { net.table(0).version + 1 } else { 0 }] {
            (0..3).for_each(|intake| {
                net.with_intake(intake, |intake, now, _| intake.notice_table(now, resumed_at))
            });
            net.run(secs(1));
        }
        net.restart(0);
        net.settle();
        let version = net.acknowledged_change(0, b"b");
        assert_eq!(net.time_until(MINUTE, |net| net.routes_done() >= version).is_none(), is_restored);
    }
}

#[test]
fn a_late_goodbye_or_ask_speaks_only_for_its_own_process() {
    let (mut net, [server, _]) = network(3);
    net.hold_if(move |packet| packet.from == server);
    net.run(secs(1));
    net.leave(server);
    net.heal();
    net.restart(server);
    net.run_until(secs(5), |net| net.has_origin_lease(server));
    net[server].is_paused = true;
    net.release();
    let version = net.acknowledged_change(0, b"b");
    net.run_while(secs(20), |net| net.routes_done() < version);
    net[server].is_paused = false;
    net.run(secs(1));

    // Nor does a killed process come back to be waited for.
    net.hold_if(move |packet| packet.from == server);
    net.run(secs(1));
    net.heal();
    net.restart(server);
    net.run(secs(3));
    net.leave(server);
    net.release();
    assert_change_is_done_within(&mut net, 0, secs(10));
}

#[test]
fn a_replacement_under_the_same_name_does_not_speak_for_a_server_at_another_address() {
    let (mut net, [server, _]) = network(3);
    let twin = net.add_server("north");
    net[twin].config.credentials = net[server].config.credentials.clone();
    net.restart(twin);
    net.isolate(&[server]);
    net.run_until(secs(5), |net| net.has_origin_lease(twin));
    assert_change_waits_for(&mut net, 0, server);
}

#[test]
fn a_server_that_finds_its_clock_has_lost_time_gives_up_its_lease() {
    let (mut net, [server, _]) = network(3);
    net.isolate(&[server]);
    net[server].lose_time();
    net.run_while(secs(5), |net| !net.has_origin_lease(server));
    net.heal();
    net.run_until(secs(5), |net| net.has_origin_lease(server));
}

/// Any intake may crash, reboot, be cut off or be replaced, while at most a minority loses its disk.
#[test]
fn once_overlapping_faults_have_healed_a_change_is_soon_done() {
    let mut waits = Vec::new();
    for seed in 0..20 {
        let (mut random, intakes) = (fastrand::Rng::with_seed(seed), 3);
        let (mut net, _) = network(intakes);
        net.checks_promises = false;
        let mut nodes = Vec::from_iter(0..intakes);
        for _ in 0..3 {
            let victim = random.usize(..intakes);
            let mut copy = Some(net[nodes[victim]].host.disk.clone());
            for _ in 0..random.u8(3..8) {
                let index = random.usize(..intakes);
                let (node, fault) = (nodes[index], random.u8(..10));
                match fault {
                    0 => net.crash(node),
                    1 => net.restart_process(node),
                    2 => net.restart(node),
                    3 => net.isolate(&[node]),
                    4 => {
                        nodes.iter().for_each(|&it| if it == node { net.crash(it) } else { net.restart(it) })
                    }
                    5 if net[node].intake().is_some() => _ = net.propose(node, b"c"),
                    6 if copy.take().is_some() => {
                        net.crash(nodes[victim]);
                        nodes[victim] = net.add_intake(victim);
                    }
                    _ => {
                        if let Some(copy) = copy.take() {
                            net.crash(nodes[victim]);
                            net[nodes[victim]].host.disk =
                                if fault == 7 { Disk::empty(intakes) } else { copy };
                            net.restart(nodes[victim]);
                        }
                    }
                }
                net.run(ms(random.choice([0, 50, 300, 1000, 4000]).unwrap()));
            }
            net.heal();
            for &node in &nodes {
                if net[node].intake().is_none() {
                    net.restart(node);
                }
            }
            net.run_until(secs(20), |net| {
                nodes.iter().all(|&it| net.takes_tokens(it) && !net.intake_status(it).is_table_frozen)
            });
            net.run(secs(2));
            let version = net.acknowledged_change(nodes[0], b"b");
            if net
                .time_until(secs(20), |net| {
                    nodes.iter().all(|&it| net[it].intake().unwrap().routes_done() >= version)
                })
                .is_none()
            {
                waits.push(seed);
                break;
            }
        }
    }
    assert_eq!(waits, [0; 0]);
}

#[test]
fn a_restart_of_all_just_after_a_change_of_voters_costs_no_wait() {
    let waits = |&(after_ms, keeps_proof): &(u64, bool)| {
        let (mut net, _) = network(5);
        net.step = ms(1);
        net.run(secs(1));
        let removal = RosterChange::Remove { city: "intake-4".into() };
        net.with_intake(0, |intake, now, _| intake.change_roster(now, removal)).unwrap();
        net.run_until(secs(5), |net| net.status(0).roster.voters().count() == 4);
        net.run(ms(after_ms));
        net.crash(4);
        (0..4).for_each(|it| if keeps_proof { net.restart_process(it) } else { net.restart(it) });
        net.run(secs(5));
        let version = net.acknowledged_change(0, b"b");
        net.time_until(secs(12), |net| net.routes_done() >= version).is_none()
    };
    let cases = [30, 100, 300].into_iter().flat_map(|ms| [(ms, false), (ms, true)]);
    assert_eq!(Vec::from_iter(cases.filter(waits)), []);
}

/// The first process may die before it writes the file.
#[test]
fn two_quick_crashes_and_an_addition_while_an_intake_is_down_hold_up_no_change_of_origin() {
    let waits = |&lives_ms: &u64| {
        let (mut net, _) = network(3);
        net.step = ms(1);
        net.run(secs(1));
        net.crash(2);
        net.restart_process(1);
        net.run(ms(lives_ms));
        net.restart_process(1);
        net.run(secs(4));
        add(&mut net, 0, "oslo");
        net.restart_process(2);
        net.run(secs(2));
        let version = net.acknowledged_change(0, b"b");
        net.time_until(secs(12), |net| net.routes_done() >= version).is_none()
    };
    assert_eq!(Vec::from_iter((0..60).step_by(10).filter(waits)), [0; 0], "a change of origin waits");
}

/// An intake is added and another removed, while intakes crash, reboot and are cut off, and one gets an old disk.
/// A change must then wait for the server that was paused before all that, and for nothing else.
fn waits_for_nobody(&seed: &u64) -> bool {
    let (mut random, intakes) = (fastrand::Rng::with_seed(seed), 3 + seed as usize % 3);
    let (mut net, [server, _]) = network(intakes);
    net.checks_promises = false;
    let mut old_disk = Some(net[1].host.disk.clone());
    cut_off_with_a_lease_from(&mut net, server, &[2]);
    net.heal();
    net[server].is_paused = true;
    let addition = RosterChange::Add { city: "oslo".into(), address: address(net.ids().end) };
    net.with_intake(0, |intake, now, _| intake.change_roster(now, addition)).unwrap();
    net.run(secs(1));
    let (mut nodes, joins_at) = (Vec::from_iter(0..intakes), random.u8(..12));
    for step in 0..40 {
        nodes.extend((step == joins_at).then(|| net.add_newcomer(intakes as u8, "oslo", 2)));
        let node = nodes[random.usize(..nodes.len())];
        match random.u8(..12) {
            0 => net.crash(node),
            1..6 => net.restart_process(node),
            6..8 => net.restart(node),
            8 => net.isolate(&[node]),
            9 if node == 1 && old_disk.is_some() => {
                net.crash(node);
                net[node].host.disk = old_disk.take().unwrap();
                net.restart(node);
            }
            _ => net.heal(),
        }
        if step > joins_at && net[2].intake().is_some() {
            let removal = RosterChange::Remove { city: "intake-0".into() };
            _ = net.with_intake(2, |intake, now, _| intake.change_roster(now, removal));
        }
        net.run(ms(random.choice([0, 30, 40, 100, 300, 1000, 3000]).unwrap()));
    }
    net.heal();
    for node in nodes {
        if net[node].intake().is_none() {
            net.restart_process(node);
        }
    }
    net.run(secs(20));
    let version = net.acknowledged_change(2, b"b");
    net.run_while(secs(12), |net| net.routes_done() < version);
    net[server].is_paused = false;
    net.time_until(secs(12), |net| net.routes_done() >= version).is_none()
}

#[test]
fn changes_of_voters_under_faults_forget_no_lease_and_cost_no_wait() {
    // Each of the later seeds aims a fault at the moment of a change.
    let seeds = (0..10).chain([24, 34, 78, 104, 114, 126, 179, 220, 591]);
    assert_eq!(Vec::from_iter(seeds.filter(waits_for_nobody)), [0; 0]);
}

/// A few seeds reboot half of the voters that remain before they have stored the removal.
#[test]
#[should_panic(expected = "a change of origin waits for nobody")]
fn known_issue_a_reboot_across_a_removal_costs_the_whole_wait() {
    let seed = [405, 414].into_iter().chain(400..1000).find(waits_for_nobody);
    assert_eq!(seed, None, "a change of origin waits for nobody");
}

#[test]
fn no_change_of_origin_stays_done_on_the_way_back_from_a_mistaken_start() {
    let (mut net, [server, other]) = network(3);
    net.leave(other);
    assert_change_is_done_within(&mut net, 0, secs(1));
    net.run(secs(1));
    let version = net.routes_done();
    let real = [0, 1, 2].map(|intake| {
        let mut disk = net[intake].host.disk.without_log();
        disk.origin_leases = net[intake].host.disk.origin_leases.clone();
        disk
    });
    let start_on = |net: &mut Net, disks: [Disk; 3]| {
        (0..3).for_each(|intake| net.crash(intake));
        net.run(secs(10));
        net.forget_network();
        for (intake, disk) in disks.into_iter().enumerate() {
            net[intake].host.disk = disk;
            net.restart(intake);
        }
        net.run_until(secs(15), |net| (0..3).all(|intake| net.state(intake) == IntakeState::Accepting));
    };
    start_on(&mut net, [(); 3].map(|()| Disk::empty(3)));
    net.run_until(secs(30), |net| net.is_serving(server) && net.has_origin_lease(server));
    net.isolate(&[server]);
    start_on(&mut net, real);
    net.run_while(secs(20), |net| net.routes_done() < version);
    assert!(net.table_done() >= version && net.has_origin_lease(server), "the script has missed its aim");
}

#[test]
fn empty_intakes_that_are_handed_a_kept_table_take_it_for_no_first_networks() {
    let (mut net, [server, _]) = network(3);
    let version = net.acknowledged_change(0, b"b");
    net.settle();
    net.isolate(&[server]);
    (0..3).for_each(|intake| net.crash(intake));
    net.forget_network();
    net[0].host.disk = net[0].host.disk.without_log();
    (1..3).for_each(|intake| net[intake].host.disk = Disk::empty(3));
    (0..3).for_each(|intake| net.restart(intake));
    net.run(secs(15));
    assert!(net.all_have(version), "the script has missed its aim");
    (0..3).for_each(|intake| net.with_intake(intake, |intake, now, _| intake.notice_table(now, 0)));
    let next = net.acknowledged_change(0, b"c");
    net.run_while(secs(20), |net| net.routes_done() < next);
}

#[test]
fn a_receipt_counts_an_awaited_server_that_has_left_the_list_and_shows_no_address() {
    let (mut net, [dead, _]) = network(3);
    let neighbours = net.add_city::<1>("north");
    net.run_until(secs(5), |net| net.has_origin_lease(neighbours[0]));
    net.crash(dead);
    net.step = ms(20);
    let version = net.acknowledged_change(0, b"b");
    let ticket = net.acknowledged_purge(0);
    let id = net.outcome(ticket).unwrap().unwrap();
    let awaited = |net: &mut Net| {
        let receipt = net.with_intake(0, |intake, now, _| intake.receipt(now, id, None, version));
        (receipt.done, receipt.pending, receipt.lagging)
    };
    net.run(11 * MINUTE);
    assert_eq!(net.intake_status(0).missing.len(), 1, "the script has missed its aim");
    assert_eq!(awaited(&mut net), (false, 1, vec!["north".into()]));

    // A new process has only the address, from its file.
    net.restart(0);
    net.run(secs(20));
    assert_eq!(net[0].intake().unwrap().misrouting(version), [address(dead).to_string()]);
    assert_eq!(awaited(&mut net), (false, 1, Vec::new()));
}
