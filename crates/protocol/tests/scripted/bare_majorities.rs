//! A bare majority of intakes goes on after a power cut, while the rest stay away.

use larkspur_gate::Gate;
use larkspur_protocol::IntakeState;
use larkspur_types::{Fingerprint, STALENESS_BOUND};

use crate::network::{Disk, Fate, Net, NodeId, Told, kind, ms, secs};

pub fn all_accept(net: &Net, intakes: std::ops::Range<NodeId>) -> bool {
    intakes.into_iter().all(|intake| net.state(intake) == IntakeState::Accepting)
}

/// Intakes 0, 1 and 4 alone see what `act` does. Then 4 dies, and the other two come back on older disks.
fn lose<T>(net: &mut Net, unaware: &[NodeId], act: impl FnOnce(&mut Net) -> T) -> T {
    let disks = [0, 1].map(|intake| net[intake].host.disk.clone());
    net.isolate(&[&[2, 3], unaware].concat());
    let result = act(net);
    [0, 1, 4].into_iter().for_each(|intake| net.crash(intake));
    // Until nothing is left on the wire.
    net.run(ms(100));
    net.heal();
    for (intake, disk) in disks.into_iter().enumerate() {
        restore_unnoticed(net, intake, disk);
    }
    result
}

/// Runs until these intakes accept purges, and the server has a lease from them.
#[track_caller]
pub fn await_service(net: &mut Net, intakes: &[NodeId], server: NodeId) {
    let (began, accepts) =
        (net[server].now(), |net: &Net, &intake| net.state(intake) == IntakeState::Accepting);
    net.run_until(secs(7), |net| {
        intakes.iter().all(|it| accepts(net, it)) && net[server].host.confirmed() > Some(began + secs(1))
    });
}

/// Restarts an intake on a disk whose age no peer can show. Purges must be safe even then.
pub fn restore_unnoticed(net: &mut Net, intake: NodeId, mut disk: Disk) {
    disk.marks.write_counts.counts[intake] = net[intake].host.disk.marks.write_counts.counts[intake];
    net[intake].host.disk = disk;
    net.restart(intake);
}

#[test]
fn any_majority_goes_on_within_seven_seconds_drops_no_copy_and_the_rest_may_return() {
    for (intakes, restarted) in [(3, 1), (3, 2), (5, 1), (5, 3), (7, 2), (7, 4)] {
        let mut net = Net::new(intakes);
        let [head, member] = net.add_city("north");
        net.acknowledged_change(0, b"a");
        let majority = intakes / 2 + 1;
        (majority..intakes).for_each(|intake| net.crash(intake));
        (0..restarted).for_each(|intake| net.restart(intake));
        net.run_while(ms(2900), |net| net.state(0) == IntakeState::AwaitingPeers);
        await_service(&mut net, &Vec::from_iter(0..majority), member);
        net.acknowledged_purge(0);
        let sweeps = net[member].host.sweeps();
        assert!((1..=restarted).contains(&sweeps));

        // Neither their return one by one, nor a later restart of one or of all, costs another sweep.
        for restarted in (majority..intakes).map(|it| it..it + 1).chain([0..1, 0..intakes]) {
            let last = restarted.end - 1;
            restarted.for_each(|intake| net.restart(intake));
            net.settle();
            let purge = net.acknowledged_purge(last);
            net.run_until(secs(11), |net| net.is_done(purge));
        }
        for server in [head, member] {
            assert_eq!((net[server].host.sweeps(), net[server].host.last_resorts()), (sweeps, vec![]));
        }
    }
}

#[test]
fn a_replacement_does_not_go_on_while_the_old_machine_may_be_running() {
    let mut net = Net::new(3);
    net.isolate(&[0, 1]);
    let successor = net.add_intake(0);
    [0, 1].into_iter().for_each(|old| net.cut(old, successor));
    net.run_while(secs(15), |net| net.state(successor) == IntakeState::AwaitingPeers);
    net.acknowledged_purge(0);
}

#[test]
fn nor_does_the_old_machine_while_its_replacement_may_be() {
    let mut net = Net::new(3);
    net.crash(0);
    let successor = net.add_intake(0);
    net.settle();
    net.isolate(&[successor, 1]);
    [0, 2].into_iter().for_each(|intake| net.restart(intake));
    net.run_while(secs(15), |net| net.state(0) == IntakeState::AwaitingPeers);
    net.acknowledged_purge(successor);
}

/// Replaces an intake, unseen by those that are down.
fn replace(net: &mut Net, intake: NodeId) -> NodeId {
    net.crash(intake);
    let successor = net.add_intake(intake);
    net.settle();
    net.run(ms(200));
    successor
}

#[test]
fn nor_does_an_intake_that_missed_the_replacement_count_the_old_machine() {
    let mut net = Net::new(5);
    net.crash(0);
    let successor = replace(&mut net, 1);
    net.isolate(&[successor, 3, 4]);
    [0, 1].into_iter().for_each(|intake| net.restart(intake));
    net.run_while(secs(15), |net| net.state(0) == IntakeState::AwaitingPeers);
    net.acknowledged_purge(successor);
}

#[test]
fn a_replacement_that_has_once_recovered_counts_like_any_intake() {
    for intakes in [3, 5] {
        let mut net = Net::new(intakes);
        let [server] = net.add_city("north");
        let mut majority = vec![replace(&mut net, 0), replace(&mut net, 1)];
        majority.extend(2..=intakes / 2);
        (intakes / 2 + 1..intakes).for_each(|intake| net.crash(intake));
        majority.iter().for_each(|&intake| net.restart(intake));
        await_service(&mut net, &majority, server);
    }
}

#[test]
fn an_intake_that_hears_too_few_of_a_working_majority_does_not_sweep() {
    let mut net = Net::new(3);
    net.cut(0, 2);
    net.drop_if(|packet| packet.kind() == kind::FORWARD);
    net.restart(0);
    net.run_while(secs(15), |net| net.state(0) == IntakeState::AwaitingPeers && all_accept(net, 1..3));
}

#[test]
fn an_intake_whose_disk_is_stuck_counts_as_missing() {
    let mut net = Net::new(3);
    net[2].host.disk.is_held = true;
    net.restart(0);
    net.run(secs(7));
    net.acknowledged_purge(0);
}

#[test]
fn a_disk_that_is_empty_or_known_to_be_old_makes_up_no_majority() {
    let harms: [fn(&mut Disk, Disk); 3] =
        [|disk, _| *disk = Disk::empty(3), |disk, backup| *disk = backup, |disk, _| disk.table.clear()];
    for harm in harms {
        let mut net = Net::new(3);
        let backup = net[2].host.disk.clone();
        net.run(secs(2));
        net.crash(1);
        net.acknowledged_change(0, b"a");
        net.run(ms(100));
        net.isolate(&[0]);
        harm(&mut net[2].host.disk, backup);
        // The second time, its disk is no longer empty.
        for _ in 0..2 {
            [1, 2].into_iter().for_each(|intake| net.restart(intake));
            net.run_while(secs(10), |net| (1..3).all(|it| net.state(it) == IntakeState::AwaitingPeers));
        }
        net.heal();
        net.settle();
        net.run_until(secs(1), |net| net.all_have(1));
    }
}

#[test]
fn an_intake_that_returns_in_time_saves_the_sweep() {
    let mut net = Net::new(5);
    let [server] = net.add_city("north");
    net.crash(4);
    (0..2).for_each(|intake| net.restart(intake));
    net.run(ms(2800));
    net.restart(4);
    net.settle();
    net.run(secs(1));
    assert_eq!(net[server].host.sweeps(), 0);
}

#[test]
fn a_purge_that_only_the_missing_intake_holds_has_its_copy_checked_and_then_dropped() {
    for (owner, is_server_away) in [(0, false), (0, true), (4, false), (4, true)] {
        let mut net = Net::new(5);
        let [server] = net.add_city("north");
        // They fill several chunks, in two epochs.
        let purges = lose(&mut net, &[server], |net| {
            let mut purges = net.run_with_purges(ms(1200), owner, ms(2));
            net.run(ms(100));
            net.restart_process(owner);
            net.run(ms(500));
            purges.push(net.acknowledged_purge(owner));
            purges
        });
        if is_server_away {
            net.isolate(&[server]);
        }
        net.run_until(secs(7), |net| all_accept(net, 0..4));
        net.heal();
        await_service(&mut net, &[0], server);
        assert!(purges.iter().all(|&it| !net.lacks(server, it) && !net.has_applied(server, it)));
        net.restart(4);
        await_service(&mut net, &[0, 4], server);
        assert_eq!(net[server].host.last_resorts(), []);
    }
}

#[test]
fn a_server_that_was_away_gets_the_hard_purges_from_before_the_sweep() {
    for has_restarted in [false, true] {
        let mut net = Net::new(3);
        let ([away], [other]) = (net.add_city("north"), net.add_city("south"));
        let bookmark = net[away].server().unwrap().bookmark();
        net.isolate(&[away]);
        let purge = net.acknowledged_purge(0);
        net.crash(2);
        (0..2).for_each(|intake| net.restart(intake));
        await_service(&mut net, &[0, 1], other);
        if has_restarted {
            net.resume(away, bookmark);
        }
        net.heal();
        await_service(&mut net, &[0, 1], away);
        assert!(net.has_applied(away, purge) && net[away].host.sweeps() > 0);
        assert_eq!(net[away].host.last_resorts(), []);
    }
}

#[test]
fn a_resumed_server_empties_its_cache_once_if_a_sweep_covers_the_epoch_of_its_bookmark() {
    let mut net = Net::new(3);
    let ([away], [other]) = (net.add_city("north"), net.add_city("south"));
    net.crash(2);
    let snapshot = net[0].host.disk.clone();
    net.restart_process(0);
    net.run(ms(500));
    net.run_with_purges(ms(500), 0, ms(10));
    net.run(secs(2));
    let bookmark = net[away].server().unwrap().bookmark();
    net[away].is_paused = true;
    // No running node is left with that epoch's frames.
    [0, 1, other].into_iter().for_each(|node| net.crash(node));
    net.run(ms(100));
    restore_unnoticed(&mut net, 0, snapshot);
    net.restart(2);
    net.run(secs(5));
    net.resume(away, bookmark);
    await_service(&mut net, &[0, 2], away);
    net.run_while(secs(5), |net| net.is_serving(away));
    assert_eq!(net[away].host.last_resorts(), [larkspur_protocol::Skip::UnknownBookmark]);
}

#[test]
fn an_intake_with_a_full_disk_leaves_the_sweep_to_the_others() {
    let mut net = Net::new(5);
    let [server] = net.add_city("north");
    net.crash(4);
    (0..4).for_each(|intake| net.restart(intake));
    net.run(secs(1));
    net[0].host.disk.is_held = true;
    net.run(secs(1));
    net.with_intake(0, |intake, _, _| intake.handle_disk_full());
    await_service(&mut net, &[1, 2, 3], server);
}

#[test]
fn a_survivor_goes_on_with_two_empty_replacements() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    net.crash(1);
    net.restart(0);
    await_service(&mut net, &[0, 2], server);
    for intake in 0..2 {
        net[intake].host.disk = Disk::empty(3);
        net.restart(intake);
    }
    net.restart(2);
    await_service(&mut net, &[0, 1, 2], server);
}

/// Only intakes 0 and 1 of three see what `act` does. Then 1 dies, and 0 comes back on an older disk.
pub fn lose_with_one_disk<T>(net: &mut Net, server: NodeId, act: impl FnOnce(&mut Net) -> T) -> T {
    let disk = net[0].host.disk.clone();
    net.isolate(&[2, server]);
    let result = act(net);
    [0, 1].into_iter().for_each(|intake| net.crash(intake));
    net.run(ms(100));
    net.heal();
    restore_unnoticed(net, 0, disk);
    await_service(net, &[0, 2], server);
    result
}

/// The server's progress passes the purge, so its receipt waits for no grace.
#[test]
fn no_copy_is_served_stale_once_a_sweep_has_stood_in_for_its_hard_purge() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    let (gate, publisher, began) = (Gate::new(), Fingerprint::from_hash(2), net[server].now());
    gate.set_terms(publisher, STALENESS_BOUND, (3600, false), began);
    gate.confirm(began + ms(10));
    let copy = gate.begin_fetch(began + ms(20), [publisher]).finish([], None);
    net.run(ms(30));
    let purge = lose_with_one_disk(&mut net, server, |net| net.acknowledged_purge(0));
    let id = net.outcome(purge).unwrap().unwrap();
    net.run(secs(10));
    net.isolate(&[server]);
    net.restart(1);
    (0..3).for_each(|node| net.with_intake(node, |intake, _, _| intake.notice_graces(true)));
    net.run_until(secs(20), |net| {
        id.is_within(&net[2].intake().unwrap().grace_over(net[2].now(), 3600, None, false))
    });
    assert!(!net.has_applied(server, purge), "the script has missed its aim");
    for (_, told) in &net[server].host.told {
        match told {
            Told::Apply { frame, dates } => gate.apply_late(frame.purges(), dates.drop_by, dates.heard_by),
            Told::Confirm { as_of } => gate.confirm(*as_of),
            _ => {}
        }
    }
    gate.tables().lapses().set_origin_lease(net[server].now(), net[server].host.origins_until);
    assert_eq!(copy.grace(net[server].now()), None);
}

#[test]
fn an_intake_that_is_heard_but_slow_to_answer_is_waited_for_though_not_for_ever() {
    for (delay, sweeps) in [(secs(6), 0), (secs(60), 1)] {
        let mut net = Net::new(3);
        let [server] = net.add_city("north");
        net.filter(move |packet| if packet.to == 2 { Fate::Delay(delay) } else { Fate::Deliver });
        net.restart(0);
        net.run_until(secs(11), |net| net.state(0) == IntakeState::Accepting);
        await_service(&mut net, &[0, 1], server);
        assert_eq!(net[server].host.sweeps(), sweeps);
    }
}
