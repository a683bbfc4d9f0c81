//! A bare majority of intakes goes on after a power cut, while the rest stay away.

use std::time::Duration;

use larkspur_gate::Gate;
use larkspur_protocol::{IntakeConfig, IntakeState, LinkedRun, PurgeId, TableRefusal};
use larkspur_tier::{Holdings, Run, Source, Terms, TierKeys};
use larkspur_types::{Fingerprint, STALENESS_BOUND, ends_leap, reports_loss};

use crate::network::{Disk, Net, NodeId, Ticket, Told, kind, ms, secs};

fn all_accept(net: &Net, intakes: std::ops::Range<NodeId>) -> bool {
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

/// Runs until these intakes accept purges, and the edge has a lease from them.
#[track_caller]
fn await_service(net: &mut Net, intakes: &[NodeId], edge: NodeId) {
    let (began, accepts) =
        (net[edge].now(), |net: &Net, &intake| net.state(intake) == IntakeState::Accepting);
    net.run_until(secs(7), |net| {
        intakes.iter().all(|it| accepts(net, it)) && net[edge].host.confirmed() > Some(began + secs(1))
    });
}

/// Restarts an intake on a disk whose age no peer can show. Purges must be safe even then.
fn restore_unnoticed(net: &mut Net, intake: NodeId, mut disk: Disk) {
    disk.marks.mileages.counts[intake] = net[intake].host.disk.marks.mileages.counts[intake];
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
        for edge in [head, member] {
            assert_eq!((net[edge].host.sweeps(), net[edge].host.last_resorts()), (sweeps, vec![]));
        }
    }
}

/// Intake 0 goes on so many times with intake 1, which only the first edge sees. Then it is put back, and goes on with
/// intake 2, which only the second sees. Returns both edges, and a purge that the first lacks.
/// `at_restore` is told how old the snapshot is.
fn forget_epochs(
    net: &mut Net,
    times: usize,
    at_restore: impl FnOnce(&mut Net, Duration),
) -> ([NodeId; 2], Ticket) {
    let ([first], [second]) = (net.add_city("north"), net.add_city("south"));
    net.crash(2);
    net.isolate(&[second]);
    let (snapshot, taken) = (net[0].host.disk.clone(), net.now());
    for _ in 0..times {
        net.restart(0);
        await_service(net, &[0, 1], first);
        net.run_with_purges(ms(100), 0, ms(10));
    }
    [0, 1].into_iter().for_each(|intake| net.crash(intake));
    net.run(ms(100));
    net.heal();
    net.isolate(&[first]);
    at_restore(net, net.now() - taken);
    restore_unnoticed(net, 0, snapshot);
    net.restart(2);
    await_service(net, &[0, 2], second);
    ([first, second], net.acknowledged_purge(0))
}

#[test]
fn an_edge_from_forgotten_epochs_gets_the_later_purges() {
    for (times, does_third_return) in [(1, false), (3, false), (1, true), (3, true)] {
        let mut net = Net::new(3);
        let ([first, _], purge) = forget_epochs(&mut net, times, |_, _| ());
        if does_third_return {
            net.restart(1);
        }
        net.heal();
        await_service(&mut net, &[0, 2], first);
        assert!(net.has_applied(first, purge));
        assert_eq!(net[first].host.last_resorts(), []);
    }
}

/// The same, and the snapshot's wall clock goes back with it. After one time it opens the very same epoch again.
fn fork(times: usize) -> (Net, [NodeId; 2], Ticket) {
    let set_clock = |net: &mut Net, wall_time| {
        net[0].intake_config = Some(IntakeConfig { wall_time, ..IntakeConfig::new(0) });
    };
    let mut net = Net::new(3);
    set_clock(&mut net, secs(1000));
    net.restart(0);
    net.settle();
    let (edges, purge) = forget_epochs(&mut net, times, |net, age| set_clock(net, secs(1000) - age));
    (net, edges, purge)
}

/// The network's checker fails it as soon as any edge is confirmed without a purge.
#[test]
fn a_snapshot_whose_clock_goes_back_with_it_leaves_no_edge_without_a_purge() {
    for times in [1, 3] {
        for case in 0..16 {
            let [does_third_return, is_resumed, has_overtaken, has_moved_on] =
                [1, 2, 4, 8].map(|bit| case & bit != 0);
            println!("{times} times, case {case}");
            let (mut net, edges @ [first, second], purge) = fork(times);
            if has_overtaken {
                net.run_with_purges(ms(300), 0, ms(10));
            }
            for _ in 0..if has_moved_on { 20 } else { 0 } {
                net.restart_process(0);
                net.run(ms(300));
            }
            if is_resumed {
                net.resume(first, net[first].edge().unwrap().bookmark());
            }
            if does_third_return {
                net.restart_process(1);
            }
            net.heal();
            net.run_with_purges(secs(12), 2, ms(500));
            let later = net.acknowledged_purge(0);
            net.run(secs(1));
            for edge in edges {
                assert!(net.is_serving(edge) && !net.lacks(edge, purge) && net.has_applied(edge, later));
            }
            // The third can bring back more of the very same epoch, which shows every edge that it has missed purges.
            assert!(net[second].host.last_resorts().is_empty() || does_third_return);
        }
    }
}

#[test]
fn an_edge_that_holds_forgotten_frames_is_not_counted_as_having_applied_their_successors() {
    for times in [1, 3] {
        let (mut net, [first, _], _) = fork(times);
        net.heal();
        net.run_until(secs(3), |net| {
            net[0].intake().unwrap().servers_after(net[0].now(), None)[0].city == "north"
        });
        net.run(ms(700));
        let purge = net.acknowledged_purge(0);
        let id = net.outcome(purge).unwrap().unwrap();
        let receipts =
            |net: &Net| [0, 2].map(|it| net[it].intake().unwrap().receipt(net[it].now(), id, None, 0));
        let is_stale = |net: &Net| net.is_serving(first) && net.lacks(first, purge);
        assert!(is_stale(&net), "the script has missed its aim");
        net.run_until(secs(12), |net| {
            for receipt in receipts(net).iter().filter(|_| is_stale(net)) {
                assert!(!receipt.connected && receipt.applied < 2, "{times} times: {receipt:?}");
            }
            receipts(net).iter().all(|receipt| receipt.done && receipt.applied == 2)
        });
    }
}

#[test]
fn a_snapshot_whose_clock_goes_back_with_it_gives_no_id_out_twice() {
    let (net, _, purge) = fork(3);
    let id = net.outcome(purge).unwrap().unwrap();
    let mut earlier = (0..purge).filter_map(|ticket| net.outcome(ticket)?.ok());
    let twin = earlier.find(|&it| PurgeId { branch: id.branch, ..it } == id);
    assert_ne!(twin.expect("the script has missed its aim"), id);
}

/// What an agent shows its cache of the first stream, once all of that is proven.
fn holdings(net: &Net, edge: NodeId) -> Holdings {
    let (stream, held) = net[edge].edge().unwrap().held().unwrap().next().unwrap();
    let [LinkedRun { through, link: Some(link), .. }] = held.runs()[..] else { panic!("it has a gap") };
    let (holdings, run) = (Holdings::default(), Run { position: through.0, link: link.0, length: 0 });
    let run = if held.is_named(through) { run } else { run.by_link_alone() };
    holdings.set_branches(held.branches());
    holdings.hold(Source::Stream(stream), held.proven().0, [].into_iter(), [run].into_iter());
    holdings.settle();
    holdings
}

fn meets(net: &Net, shield: NodeId, child: NodeId) -> bool {
    let demand = TierKeys::new([7]).demand(&holdings(net, child), net[child].now(), Terms::default);
    demand.is_met_by(&holdings(net, shield))
}

#[test]
fn after_a_skip_a_shield_still_serves_a_child_that_is_cut_off_and_an_epoch_behind() {
    let mut net = Net::new(3);
    let ([shield, child], _) = forget_epochs(&mut net, 1, |_, _| ());
    net.heal();
    await_service(&mut net, &[0, 2], shield);
    net.isolate(&[child]);
    net.restart_process(0);
    await_service(&mut net, &[0, 2], shield);
    net.run_with_purges(secs(3), 0, ms(2));
    net.run(secs(8));
    assert!(!net.is_serving(child) && meets(&net, shield, child) && !meets(&net, child, shield));
}

/// The shield is cut off from the intakes, and its last lease has yet to run out. So it would hand over its copy unchecked.
#[test]
fn a_shield_that_holds_forgotten_frames_meets_no_demand_for_their_positions() {
    let is_met = [1, 3].map(|times| {
        let (mut net, [shield, child], purge) = fork(times);
        net.run(secs(1));
        assert!(net.has_applied(child, purge) && net.lacks(shield, purge) && net.is_serving(shield));
        meets(&net, shield, child)
    });
    assert!(is_met == [false; 2], "the shield meets the demand without the purge: {is_met:?}");
}

/// On an operator's wrong word, both branches can go on vouching.
#[test]
fn a_vouch_for_forgotten_frames_lets_no_edge_take_a_lease_that_the_other_branch_has_offered() {
    let mut net = Net::new(3);
    let [edge] = net.add_city("north");
    net.checks_promises = false;
    net.acknowledged_purge(2);
    net.run(secs(1));
    net.crash(2);
    let snapshot = net[0].host.disk.clone();
    for _ in 0..3 {
        net.restart(0);
        await_service(&mut net, &[0, 1], edge);
    }
    let twin = net.add_intake(0);
    net.isolate(&[twin, 2]);
    net.crash(twin);
    net[twin].host.disk = snapshot;
    net[twin].host.disk.marks.voted_at = Some(net.now() - secs(2));
    [twin, 2].into_iter().for_each(|intake| net.restart(intake));
    net.with_intake(twin, |intake, _, _| intake.trust_disks());
    net.run_until(secs(20), |net| [twin, 2].iter().all(|&it| net.state(it) == IntakeState::Accepting));

    let left = net[edge].now();
    net.heal();
    net.isolate(&[0, 1]);
    let purge = net.acknowledged_purge(twin);
    let packets = net.record(|net| net.run(secs(4)));
    let was_offered =
        packets.iter().any(|it| [twin, 2].contains(&it.from) && it.kind() == kind::LEASE_GRANTS);
    assert!(was_offered && !net.has_applied(edge, purge), "the script has missed its aim");
    let back = net[edge].now();
    net.heal();
    net.isolate(&[twin, 2]);
    net.run_until(secs(5), |net| net[edge].host.confirmed() > Some(left));
    assert!(net[edge].host.confirmed() >= Some(back));
}

/// Its own intake has vouched for a few frames more, and has since sealed many that push those out of its history.
#[test]
fn an_edge_that_leaves_a_split_before_its_intake_takes_the_others_for_no_fork() {
    let mut net = Net::new(3);
    let edge = net.add_edge("north");
    [0, edge].into_iter().for_each(|near| (1..3).for_each(|far| net.set_delay(near, far, ms(100))));
    net.run(secs(3));
    net.run_with_purges(secs(2), 0, ms(2));
    net.isolate(&[0, edge]);
    net.run_with_purges(secs(2), 0, ms(2));
    net.run(secs(70));
    net.heal();
    net.isolate(&[0]);
    net.run_until(secs(5), |net| net.is_serving(edge));
    net.run_while(secs(12), |net| net.is_serving(edge));
    assert_eq!(net[edge].host.last_resorts(), []);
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
        let [edge] = net.add_city("north");
        let mut majority = vec![replace(&mut net, 0), replace(&mut net, 1)];
        majority.extend(2..=intakes / 2);
        (intakes / 2 + 1..intakes).for_each(|intake| net.crash(intake));
        majority.iter().for_each(|&intake| net.restart(intake));
        await_service(&mut net, &majority, edge);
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
    let [edge] = net.add_city("north");
    net.crash(4);
    (0..2).for_each(|intake| net.restart(intake));
    net.run(ms(2800));
    net.restart(4);
    net.settle();
    net.run(secs(1));
    assert_eq!(net[edge].host.sweeps(), 0);
}

#[test]
fn a_purge_that_only_the_missing_intake_holds_has_its_copy_checked_and_then_dropped() {
    for (owner, is_edge_away) in [(0, false), (0, true), (4, false), (4, true)] {
        let mut net = Net::new(5);
        let [edge] = net.add_city("north");
        // They fill several chunks, in two epochs.
        let purges = lose(&mut net, &[edge], |net| {
            let mut purges = net.run_with_purges(ms(1200), owner, ms(2));
            net.run(ms(100));
            net.restart_process(owner);
            net.run(ms(500));
            purges.push(net.acknowledged_purge(owner));
            purges
        });
        if is_edge_away {
            net.isolate(&[edge]);
        }
        net.run_until(secs(7), |net| all_accept(net, 0..4));
        net.heal();
        await_service(&mut net, &[0], edge);
        assert!(purges.iter().all(|&it| !net.lacks(edge, it) && !net.has_applied(edge, it)));
        net.restart(4);
        net.run(secs(5));
        assert!(purges.iter().all(|&it| net.has_applied(edge, it)));
        assert_eq!(net[edge].host.last_resorts(), []);
    }
}

#[test]
fn an_edge_that_was_away_gets_the_hard_purges_from_before_the_sweep() {
    for has_restarted in [false, true] {
        let mut net = Net::new(3);
        let ([away], [other]) = (net.add_city("north"), net.add_city("south"));
        let bookmark = net[away].edge().unwrap().bookmark();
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
fn a_resumed_edge_keeps_its_copies_although_a_sweep_covers_the_epoch_of_its_bookmark() {
    let mut net = Net::new(3);
    let ([away], [other]) = (net.add_city("north"), net.add_city("south"));
    net.crash(2);
    let snapshot = net[0].host.disk.clone();
    net.restart_process(0);
    net.run(ms(500));
    net.run_with_purges(ms(500), 0, ms(10));
    net.run(secs(2));
    let bookmark = net[away].edge().unwrap().bookmark();
    net[away].is_paused = true;
    // No running node is left with that epoch's frames.
    [0, 1, other].into_iter().for_each(|node| net.crash(node));
    net.run(ms(100));
    restore_unnoticed(&mut net, 0, snapshot);
    net.restart(2);
    net.run(secs(5));
    net.resume(away, bookmark);
    await_service(&mut net, &[0, 2], away);
    assert!(net[away].host.sweeps() > 0);
    assert_eq!(net[away].host.last_resorts(), []);
}

#[test]
fn an_intake_with_a_full_disk_leaves_the_sweep_to_the_others() {
    let mut net = Net::new(5);
    let [edge] = net.add_city("north");
    net.crash(4);
    (0..4).for_each(|intake| net.restart(intake));
    net.run(secs(1));
    net[0].host.disk.is_held = true;
    net.run(secs(1));
    net.with_intake(0, |intake, _, _| intake.handle_disk_full());
    await_service(&mut net, &[1, 2, 3], edge);
}

#[test]
fn a_survivor_goes_on_with_two_empty_replacements() {
    let mut net = Net::new(3);
    let [edge] = net.add_city("north");
    net.crash(1);
    net.restart(0);
    await_service(&mut net, &[0, 2], edge);
    for intake in 0..2 {
        net[intake].host.disk = Disk::empty(3);
        net.restart(intake);
    }
    net.restart(2);
    await_service(&mut net, &[0, 1, 2], edge);
}

/// Intakes 0 and 1 alone save a change. Both die, and 0 comes back beside 2 on a copy from before it.
fn lose_change_to_a_copy(net: &mut Net, meanwhile: impl FnOnce(&mut Net)) {
    net.acknowledged_change(0, b"a");
    net.run(secs(1));
    net.crash(2);
    net.run(secs(2));
    let copy = net[0].host.disk.clone();
    net.acknowledged_change(1, b"b");
    net.run(secs(1));
    (0..2).for_each(|intake| net.crash(intake));
    net.run(ms(100));
    meanwhile(net);
    net[0].host.disk = copy;
    [0, 2].into_iter().for_each(|intake| net.restart(intake));
}

fn is_refused_as_frozen(net: &mut Net, intake: NodeId) -> bool {
    let change = net.propose(intake, b"refused");
    net.run_until(secs(6), |net| net.table_outcome(change).is_some());
    net.table_outcome(change) == Some(Err(TableRefusal::Frozen))
}

/// Nothing shows the copy for one, so its older table is in force for as long as no node with the later one is in reach.
#[test]
fn a_copied_disk_undoes_no_change_since_the_table_waits_for_the_missing_intake() {
    let mut net = Net::new(3);
    net.checks_promises = false;
    lose_change_to_a_copy(&mut net, |_| ());
    net.run_until(secs(7), |net| net.takes_tokens(0) && net.takes_tokens(2));
    net.acknowledged_purge(0);
    assert!(is_refused_as_frozen(&mut net, 0) && is_refused_as_frozen(&mut net, 2));
    net.restart(1);
    net.run_until(secs(2), |net| net.all_have(2) && !net.intake_status(0).is_table_frozen);
    assert_eq!(net.acknowledged_change(2, b"c"), 3);
    assert_eq!(net.table(2).public, b"abc");
}

#[test]
fn an_edge_that_has_had_a_lost_change_holds_up_a_bare_majority_through_any_intake_and_after_a_restart() {
    for is_restarted in [false, true] {
        let mut net = Net::new(3);
        let [edge] = net.add_city("north");
        lose_change_to_a_copy(&mut net, |net| {
            net.cut(0, edge);
            if is_restarted {
                let claim = net.status(edge).table_claim.unwrap();
                net.restart(edge);
                net[edge].edge_mut().unwrap().recall_table(claim);
            }
        });
        net.run_while(secs(15), |net| !net.takes_tokens(0) && !net.takes_tokens(2));
        assert_eq!([0, 2].map(|intake| net.state(intake)), [IntakeState::LacksTable; 2]);
        net.heal();
        net.restart(1);
        net.run_until(secs(5), |net| net.all_have(2) && all_accept(net, 0..3));
    }
}

#[test]
fn intakes_that_have_gone_on_stop_when_an_edge_shows_a_later_table() {
    let mut net = Net::new(3);
    let [edge] = net.add_city("north");
    net.checks_promises = false;
    lose_change_to_a_copy(&mut net, |net| net.isolate(&[edge]));
    net.run_until(secs(7), |net| net.takes_tokens(0));
    net.heal();
    net.run_until(secs(3), |net| [0, 2].iter().all(|&it| net.state(it) == IntakeState::LacksTable));
    let refused = net.submit(0, 1);
    assert!(matches!(net.outcome(refused), Some(Err(_))));
    net.run_until(secs(8), |net| !net.is_serving(edge));
    net.restart(1);
    net.run_until(secs(5), |net| net.all_have(2) && all_accept(net, 0..3) && net.is_serving(edge));
}

fn give_up(net: &mut Net, intake: NodeId) {
    net.with_intake(intake, |intake, _, _| intake.trust_disks());
    net.run_until(secs(5), |net| net.takes_tokens(intake) && !net.intake_status(intake).is_table_frozen);
}

#[test]
fn one_word_from_the_operator_thaws_the_table_and_lets_an_empty_disk_count() {
    for is_wiped in [false, true] {
        let mut net = Net::new(5);
        let [edge] = net.add_city("north");
        net.acknowledged_change(0, b"a");
        net.run(secs(1));
        (3..5).for_each(|intake| net.crash(intake));
        if is_wiped {
            net[2].host.disk = Disk::empty(5);
        }
        (0..3).for_each(|intake| net.restart(intake));
        net.run(secs(5));
        assert_eq!(all_accept(&net, 0..3), !is_wiped);
        give_up(&mut net, 1);
        await_service(&mut net, &[0, 1, 2], edge);
        assert!(ends_leap(net.acknowledged_change(2, b"b")));

        // The word is spent.
        (0..3).for_each(|intake| net.restart(intake));
        await_service(&mut net, &[0, 1, 2], edge);
        assert!(is_refused_as_frozen(&mut net, 1));
    }
}

#[test]
fn the_operators_word_may_go_to_an_intake_that_never_stopped() {
    for is_wiped in [false, true] {
        let mut net = Net::new(3);
        let [edge] = net.add_city("north");
        net.acknowledged_change(0, b"a");
        net.run(secs(1));
        net.crash(2);
        if is_wiped {
            net[1].host.disk = Disk::empty(3);
        }
        net.restart(1);
        net.run(secs(10));
        give_up(&mut net, 0);
        await_service(&mut net, &[0, 1], edge);
        assert!(ends_leap(net.acknowledged_change(0, b"b")));
        net.run(secs(5));
        assert_eq!(net[edge].host.last_resorts(), []);
    }
}

#[test]
fn one_word_suffices_when_an_intake_has_lost_its_table_and_the_other_has_an_older_one() {
    for told in 0..2 {
        let mut net = Net::new(3);
        net.checks_promises = false;
        net.acknowledged_change(0, b"a");
        net.run(secs(1));
        net.crash(1);
        net.acknowledged_change(0, b"b");
        net.run(secs(2));
        [0, 2].into_iter().for_each(|intake| net.crash(intake));
        net[0].host.disk.table.clear();
        (0..2).for_each(|intake| net.restart(intake));
        net.run(secs(6));
        give_up(&mut net, told);
        net.run(secs(5));
        assert!(all_accept(&net, 0..2));
        // The version that ends the leap is passed over, and the next reports the loss.
        assert_eq!(net.acknowledged_change(0, b"z") % larkspur_types::VERSIONS_IN_A_LEAP, 3);
    }
}

#[test]
fn a_change_that_was_given_up_returns_with_its_intake_unless_a_later_one_was_made() {
    for (later_change, table) in [(None, "ab"), (Some(b"z"), "az")] {
        let mut net = Net::new(3);
        net.checks_promises = false;
        lose_change_to_a_copy(&mut net, |_| ());
        net.run(secs(5));
        give_up(&mut net, 0);
        let later = later_change.map(|text| net.acknowledged_change(0, text));
        // The loss is reported once.
        for _ in 0..2 {
            net.restart(1);
            net.run(secs(5));
            assert!(net.ids().all(|node| net.table(node).public == table.as_bytes()));
            assert!(net.all_have(later.map_or(2, |later| later + 2)), "{}", net.table(0).version);
        }
    }
}

#[test]
fn an_edge_with_a_change_that_was_given_up_has_the_loss_reported() {
    for is_in_reach in [true, false] {
        let mut net = Net::new(3);
        let [edge] = net.add_city("north");
        net.checks_promises = false;
        lose_change_to_a_copy(&mut net, |net| net.isolate(&Vec::from_iter((!is_in_reach).then_some(edge))));
        net.run(secs(5));
        give_up(&mut net, 0);
        let base = if is_in_reach { 1 } else { net.acknowledged_change(0, b"c") };
        net.heal();
        net.run_until(secs(5), |net| {
            reports_loss(base, net.table(0).version) && net.all_have(net.table(0).version)
        });
    }
}

/// Only intakes 0 and 1 of three see what `act` does. Then 1 dies, and 0 comes back on an older disk.
pub fn lose_with_one_disk<T>(net: &mut Net, edge: NodeId, act: impl FnOnce(&mut Net) -> T) -> T {
    let disk = net[0].host.disk.clone();
    net.isolate(&[2, edge]);
    let result = act(net);
    [0, 1].into_iter().for_each(|intake| net.crash(intake));
    net.run(ms(100));
    net.heal();
    restore_unnoticed(net, 0, disk);
    await_service(net, &[0, 2], edge);
    result
}

/// The edge's progress passes the purge, so its receipt waits for no grace.
#[test]
fn no_copy_is_served_stale_once_a_sweep_has_stood_in_for_its_hard_purge() {
    let mut net = Net::new(3);
    let [edge] = net.add_city("north");
    let (gate, publisher, began) = (Gate::new(), Fingerprint::from_hash(2), net[edge].now());
    gate.set_terms(publisher, STALENESS_BOUND, (3600, false), began);
    gate.confirm(began + ms(10));
    let copy = gate.begin_fetch(began + ms(20), [publisher]).finish([], None);
    net.run(ms(30));
    let purge = lose_with_one_disk(&mut net, edge, |net| net.acknowledged_purge(0));
    let id = net.outcome(purge).unwrap().unwrap();
    net.run(secs(10));
    // So it misses the purge when the third intake sends that again.
    net.isolate(&[edge]);
    net.restart(1);
    (0..3).for_each(|node| net.with_intake(node, |intake, _, _| intake.notice_graces(true)));
    net.run_until(secs(20), |net| {
        id.is_within(&net[2].intake().unwrap().grace_over(net[2].now(), 3600, None, false))
    });
    assert!(!net.has_applied(edge, purge), "the script has missed its aim");
    for (_, told) in &net[edge].host.told {
        match told {
            Told::Apply { frame, dates } => gate.apply_late(frame.purges(), dates.drop_by, dates.heard_by),
            Told::Confirm { as_of } => gate.confirm(*as_of),
            _ => {}
        }
    }
    gate.tables().lapses().set_origin_lease(net[edge].now(), net[edge].host.origins_until);
    assert_eq!(copy.grace(net[edge].now()), None);
}
