//! Intakes go on after a snapshot has made one forget some of its epochs, so its stream skips or forks.

use std::time::Duration;

use larkspur_gate::Gate;
use larkspur_protocol::{IntakeConfig, IntakeState, LinkedRun, PurgeId, Skip};
use larkspur_tier::{AppliedSet, CopyTerms, FrameChain, HeldStream, TierKeys};
use larkspur_types::Fingerprint;

use crate::bare_majorities::{await_service, restore_unnoticed};
use crate::network::{Disk, Net, NodeId, Ticket, Told, kind, ms, secs};

/// Intake 0 goes on so many times with intake 1, which only the first server sees. Then it is put back, and goes on with
/// intake 2, which only the second sees. Returns both servers, and a purge that the first lacks.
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
fn a_server_from_forgotten_epochs_gets_the_later_purges() {
    for (times, does_third_return) in [(1, false), (3, false), (1, true), (3, true)] {
        let mut net = Net::new(3);
        let ([first, _], purge) = forget_epochs(&mut net, times, |_, _| ());
        if does_third_return {
            net.restart(1);
        }
        net.heal();
        await_service(&mut net, &[0, 2], first);
        assert!(net.has_applied(first, purge));
        // No log has the frames of its landmark.
        assert_eq!(net[first].host.last_resorts(), [Skip::UnknownBookmark]);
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
    let (servers, purge) = forget_epochs(&mut net, times, |net, age| set_clock(net, secs(1000) - age));
    (net, servers, purge)
}

/// The network's checker fails it as soon as any server is confirmed without a purge.
#[test]
fn a_snapshot_whose_clock_goes_back_with_it_leaves_no_server_without_a_purge() {
    for times in [1, 3] {
        for case in 0..16 {
            let [does_third_return, is_resumed, has_overtaken, has_moved_on] =
                [1, 2, 4, 8].map(|bit| case & bit != 0);
            println!("{times} times, case {case}");
            let (mut net, servers @ [first, second], purge) = fork(times);
            if has_overtaken {
                net.run_with_purges(ms(300), 0, ms(10));
            }
            for _ in 0..if has_moved_on { 20 } else { 0 } {
                net.restart_process(0);
                net.run(ms(300));
            }
            if is_resumed {
                net.resume(first, net[first].server().unwrap().bookmark());
            }
            if does_third_return {
                net.restart_process(1);
            }
            net.heal();
            net.run_with_purges(secs(12), 2, ms(500));
            let later = net.acknowledged_purge(0);
            net.run(secs(1));
            for server in servers {
                assert!(
                    net.is_serving(server) && !net.lacks(server, purge) && net.has_applied(server, later)
                );
            }
            // The third can bring back more of the very same epoch, which shows every server that it has missed purges.
            assert!(net[second].host.last_resorts().is_empty() || does_third_return);
        }
    }
}

/// Restarts the server that has followed the forgotten branch. It must apply the purge itself, or lose its copy of the page
/// to a sweep or a last resort.
fn assert_resumes_with_the_hard_purge(mut net: Net, server: NodeId, purge: Ticket) {
    let (gate, page) = (Gate::new(), Fingerprint::from_hash(purge));
    let copy = gate.begin_fetch(net[server].now(), [page]).finish([], None);
    net.run(secs(15));
    net.resume(server, net[server].server().unwrap().bookmark());
    net.heal();
    net.run_until(secs(30), |net| net.is_serving(server));
    for (_, told) in &net[server].host.told {
        match told {
            Told::Apply { frame, dates } if frame.is_sweep() => {
                gate.apply_late(frame.purges(), dates.drop_by, dates.heard_by)
            }
            Told::InvalidateAll(_) => gate.invalidate_all(),
            _ => {}
        }
    }
    assert!(net.has_applied(server, purge) || copy.is_dead(), "an unchanged ETag would keep the old page");
}

#[test]
fn no_copy_outlives_a_forks_hard_purge() {
    for times in [1, 3] {
        for sequel in ["silence", "a restart", "many restarts", "a skip with a sweep"] {
            println!("{times} times, then {sequel}");
            let (mut net, [first, _], purge) = fork(times);
            net[1].host.disk = Disk::empty(3);
            net.restart(1);
            net.run(secs(12));
            match sequel {
                "silence" => net.crash(0),
                "a restart" => net.restart_process(0),
                "many restarts" => (0..20).for_each(|_| {
                    net.restart_process(0);
                    net.run(ms(300));
                }),
                _ => {
                    net[0].intake_config =
                        Some(IntakeConfig { wall_time: secs(2000), ..IntakeConfig::new(0) });
                    net.crash(1);
                    [0, 2].into_iter().for_each(|intake| net.restart(intake));
                }
            }
            assert_resumes_with_the_hard_purge(net, first, purge);
        }
    }
}

/// The intakes then go on from the longer branch, so its servers find nothing amiss.
#[test]
fn nor_does_one_if_an_intake_brings_back_the_other_branch() {
    let (mut net, [first, _], purge) = fork(1);
    net.restart_process(1);
    assert_resumes_with_the_hard_purge(net, first, purge);
}

#[test]
fn a_server_that_leaves_a_fork_holds_up_no_change_of_origin_even_after_a_crash() {
    for crashes in [false, true] {
        let (mut net, [first, _], _) = fork(1);
        net.run_with_purges(ms(300), 0, ms(10));
        assert!(net.has_origin_lease(first));
        net.heal();
        net.run_until(secs(20), |net| !net[first].host.last_resorts().is_empty());
        net.restart_process(1);
        net.run(secs(15));
        assert!(net.has_origin_lease(first));
        if crashes {
            net.restart(first);
        }
        let version = net.acknowledged_change(0, b"a");
        net.run_until(secs(20), |net| net.routes_done() >= version);
    }
}

/// Its worker goes on applying chunks for the former streams until it gets its next view.
#[test]
fn a_server_that_finds_a_fork_while_it_catches_up_takes_no_chunk_that_was_meant_for_its_former_self() {
    let (mut net, [first, _], _) = fork(1);
    net.checks_promises = false;
    net.run_with_purges(ms(300), 0, ms(10));
    for _ in 0..2000 {
        net.submit(2, 140);
        net.run(ms(5));
    }
    net.run(secs(5));
    net.heal();
    net.throttle(first, 10.0);
    let kept = net[first].host.last_resorts();
    // The worker keeps its first view. Signs of the fork soon make the server wary, and its worker then applies nothing.
    net.run_until(secs(10), |net| net.status(first).catching_up);
    net[first].are_briefs_held = true;
    assert_eq!(net[first].host.last_resorts(), kept, "the script has missed its aim");
    net.run_until(secs(10), |net| net[first].host.last_resorts() != kept);
    let applied = net[first].host.applied().count();
    // Until its next grant, nothing is vouched for.
    net.drop_if(move |packet| packet.to == first && !packet.is_catch_up());
    net.run(secs(1));
    assert!(net[first].host.applied().count() > applied + 100, "the worker was idle");
    net.heal();
    net[first].are_briefs_held = false;
    net.run_until(secs(10), |net| net.is_serving(first));
}

/// The server's frames reach the intakes before any vouch reaches the server.
#[test]
fn an_intake_that_copies_forgotten_frames_of_its_own_epoch_sweeps() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    net.checks_promises = false;
    let copies = [0, 1, 2].map(|intake| net[intake].host.disk.clone());
    (0..3).for_each(|intake| net.restart(intake));
    net.settle();
    (0..3).for_each(|intake| _ = net.run_with_purges(ms(200), intake, ms(10)));
    net.run(secs(3));
    net.isolate(&[server]);
    for (intake, copy) in copies.into_iter().enumerate() {
        net[intake].host.disk = copy;
        net.restart(intake);
    }
    net.run(secs(3));
    let purge = net.acknowledged_purge(0);
    net.run(secs(10));
    let sweeps = net[server].host.sweeps();
    net.heal();
    net.drop_if(move |packet| packet.to == server && packet.kind() == kind::LEASE_GRANTS);
    net.run(secs(3));
    net.heal();
    net.run_until(secs(20), |net| net.is_serving(server));
    let host = &net[server].host;
    assert!(net.has_applied(server, purge) || host.sweeps() > sweeps || !host.last_resorts().is_empty());
}

#[test]
fn a_server_that_holds_forgotten_frames_is_not_counted_as_having_applied_their_successors() {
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
fn holdings(net: &Net, server: NodeId) -> AppliedSet {
    let (stream, held) = net[server].server().unwrap().held().unwrap().next().unwrap();
    let [LinkedRun { through, link: Some(link), .. }] = held.runs()[..] else { panic!("it has a gap") };
    let (holdings, run) =
        (AppliedSet::default(), FrameChain { position: through.0, link: link.0, length: 0 });
    let run = if held.is_named(through) { run } else { run.by_link_alone() };
    holdings.set_branches(held.branches());
    holdings.hold(HeldStream::Stream(stream), held.proven().0, [].into_iter(), [run].into_iter());
    holdings.settle();
    holdings
}

fn meets(net: &Net, shield: NodeId, child: NodeId) -> bool {
    let demand = TierKeys::new([7]).demand(&holdings(net, child), net[child].now(), CopyTerms::default);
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
fn a_vouch_for_forgotten_frames_lets_no_server_take_a_lease_that_the_other_branch_has_offered() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    net.checks_promises = false;
    net.acknowledged_purge(2);
    net.run(secs(1));
    net.crash(2);
    let snapshot = net[0].host.disk.clone();
    for _ in 0..3 {
        net.restart(0);
        await_service(&mut net, &[0, 1], server);
    }
    let twin = net.add_intake(0);
    net.isolate(&[twin, 2]);
    net.crash(twin);
    net[twin].host.disk = snapshot;
    net[twin].host.disk.marks.voted_at = Some(net.now() - secs(2));
    [twin, 2].into_iter().for_each(|intake| net.restart(intake));
    net.with_intake(twin, |intake, _, _| intake.trust_disks());
    net.run_until(secs(20), |net| [twin, 2].iter().all(|&it| net.state(it) == IntakeState::Accepting));

    let left = net[server].now();
    net.heal();
    net.isolate(&[0, 1]);
    let purge = net.acknowledged_purge(twin);
    let packets = net.record(|net| net.run(secs(4)));
    let was_offered =
        packets.iter().any(|it| [twin, 2].contains(&it.from) && it.kind() == kind::LEASE_GRANTS);
    assert!(was_offered && !net.has_applied(server, purge), "the script has missed its aim");
    let back = net[server].now();
    net.heal();
    net.isolate(&[twin, 2]);
    net.run_until(secs(5), |net| net[server].host.confirmed() > Some(left));
    assert!(net[server].host.confirmed() >= Some(back));
}

/// Its own intake has vouched for a few frames more, and has since sealed many that push those out of its history.
#[test]
fn a_server_that_leaves_a_split_before_its_intake_takes_the_others_for_no_fork() {
    let mut net = Net::new(3);
    let server = net.add_server("north");
    [0, server].into_iter().for_each(|near| (1..3).for_each(|far| net.set_delay(near, far, ms(100))));
    net.run(secs(3));
    net.run_with_purges(secs(2), 0, ms(2));
    net.isolate(&[0, server]);
    net.run_with_purges(secs(2), 0, ms(2));
    net.run(secs(70));
    net.heal();
    net.isolate(&[0]);
    net.run_until(secs(5), |net| net.is_serving(server));
    net.run_while(secs(12), |net| net.is_serving(server));
    assert_eq!(net[server].host.last_resorts(), []);
}
