//! What is owed outlives the limits of logs, restarts, damage and lost disks, and no missing record passes for a repeat.

use larkspur_protocol::{Frame, Position};
use larkspur_types::Purge;

use super::{Repeat, network};
use crate::aged::expire;
use crate::bare_majorities::{all_accept, await_service};
use crate::network::{Disk, Net, NodeId, Told, ms, secs};

fn has_dropped(net: &Net, intake: NodeId, repeat: &Repeat) -> bool {
    repeat.id.is_within(&net[intake].host.disk.marks.discarded)
}

/// When the server was told to drop every copy, other than by the opening of an epoch.
pub fn second_sweeps(net: &Net, server: NodeId) -> Vec<std::time::Duration> {
    let is_one = |told: &Told| matches!(told, Told::Apply { frame, .. } if !frame.is_sweep() && frame.purges().any(|it| it == Purge::SWEEP));
    net[server].host.told.iter().filter(|(_, told)| is_one(told)).map(|(at, _)| *at).collect()
}

#[test]
fn it_outlives_restarts_with_a_lower_limit_and_a_power_cut_as_each_log_drops_it() {
    let (mut net, server) = network(3);
    let repeat = Repeat::ask(&mut net, 0, 20);
    net.run_with_purges(secs(2), 0, ms(5));
    for intake in 0..3 {
        net.crash(intake);
        expire(&mut net, intake);
    }
    (0..3).for_each(|intake| net.restart_process(intake));
    net.run_until(secs(10), |net| (0..3).any(|intake| has_dropped(net, intake, &repeat)));
    (0..3).for_each(|intake| net.restart(intake));
    // The wait does not hold the logs over their limits.
    net.run_until(secs(10), |net| (0..3).all(|intake| has_dropped(net, intake, &repeat)));
    repeat.comes_once(&mut net, server, secs(20));
}

/// A publisher that serves stale is done only as far as it was some time ago.
#[test]
fn a_restarted_intake_still_waits_until_the_repeat_itself_is_done_for_its_publisher() {
    let (mut net, server) = network(3);
    let repeat = Repeat::ask(&mut net, 0, 5);
    net.run(secs(1));
    Repeat::ask(&mut net, 1, 3600);
    net.run(secs(2));
    let done = net[2].intake().unwrap().done().clone();
    repeat.finish(&mut net, server);
    net.run(secs(1));
    net.restart_process(2);
    let receipt = |net: &Net| net[2].intake().unwrap().receipt_by(net[2].now(), repeat.id, &done, 0);
    net.run_while(secs(5), |net| !receipt(net).is_repeated);
    assert!(receipt(&net).done);
    repeat.finish(&mut net, server);
}

#[test]
fn a_request_that_a_start_cannot_read_has_no_false_receipt_and_is_fetched_again() {
    let (mut net, server) = network(3);
    let repeat = Repeat::ask(&mut net, 0, 30);
    net.run_with_purges(secs(2), 0, ms(5));
    let is_request = |frame: &Frame| (frame.stream, frame.position) == (0, repeat.id.position);
    for intake in 0..3 {
        net.restart_process(intake);
        // The start has counted it as held.
        net[intake].host.disk.frames.retain(|it| !is_request(it));
        net.drop_if(|packet| packet.is_catch_up());
        net.run_while(secs(3), |net| !repeat.is_done_at(net, intake));
        net.heal();
        net.run_until(secs(4), |net| net[intake].host.disk.frames.iter().any(is_request));
    }
    repeat.comes_once(&mut net, server, secs(20));
}

#[test]
fn an_intake_that_joins_after_every_log_has_lost_a_request_does_not_call_it_done() {
    let (mut net, _) = network(3);
    let repeat = Repeat::ask(&mut net, 0, 60);
    net.run_with_purges(secs(1), 0, ms(20));
    for intake in 0..2 {
        net.crash(intake);
        let disk = &mut net[intake].host.disk;
        disk.marks.discarded = disk.once_held.clone();
    }
    net[2].host.disk = Disk::empty(3);
    net.ids().for_each(|node| net.restart(node));
    net.run_while(secs(25), |net| !net.ids().any(|node| repeat.is_done_at(net, node)));
    assert!(all_accept(&net, 0..3) && net[2].host.disk.marks.discarded[0] > Position(0));
}

#[test]
fn a_later_sweep_stands_in_for_a_repeat_that_is_lost_with_both_its_disks() {
    let (mut net, server) = network(3);
    net.checks_promises = false;
    net.isolate(&[2, server]);
    let repeat = Repeat::ask(&mut net, 0, 45);
    (0..3).for_each(|intake| net.crash(intake));
    net.run(ms(100));
    net.heal();
    (0..2).for_each(|intake| net[intake].host.disk = Disk::empty(3));
    (1..3).for_each(|intake| net.restart(intake));
    net.run(secs(3));
    net.with_intake(2, |intake, _, _| intake.trust_disks());
    await_service(&mut net, &[1, 2], server);
    // Neither a restart nor the first intake's return on a new disk ends the debt.
    (0..3).for_each(|intake| net.restart_process(intake));
    net.run_while(secs(80), |net| !net.ids().any(|node| repeat.is_done_at(net, node)));
    assert!(second_sweeps(&net, server).last() > Some(&repeat.due));
}

#[test]
fn a_power_cut_owes_a_last_sweep_only_until_every_voter_is_back_with_its_log() {
    let (mut net, server) = network(3);
    net.run(secs(1));
    net.crash(2);
    (0..2).for_each(|intake| net.restart(intake));
    net.run(secs(80));
    let is_owed = |net: &Net| {
        let Disk { frames, marks, .. } = &net[0].host.disk;
        frames.iter().any(|it| it.is_sweep() && it.position > marks.repeated[usize::from(it.stream)])
    };
    assert!(is_owed(&net));
    net.restart(2);
    net.run_until(secs(20), |net| !is_owed(net));
    assert_eq!(second_sweeps(&net, server), []);
}

#[test]
fn restarts_do_not_begin_a_dead_intakes_wait_again() {
    let (mut net, server) = network(5);
    let repeat = Repeat::ask(&mut net, 0, 60);
    net.crash(0);
    net.run(secs(50));
    (1..5).for_each(|intake| net.restart_process(intake));
    assert!(repeat.finish(&mut net, server)[0] < secs(15));
}

#[test]
fn it_does_not_wait_behind_another_publishers() {
    let (mut net, server) = network(3);
    // These take 3 s to send.
    Repeat::try_ask(&mut net, 0, &[(10_000, 2); 30]).unwrap();
    let repeat = Repeat::try_ask(&mut net, 0, &[(1000, 3)]).unwrap().remove(0);
    net.run(ms(3600));
    assert_eq!(repeat.arrivals(&net, server).len(), 1000);
}

#[test]
fn an_intake_that_restarts_after_a_fork_learns_from_the_others_that_a_repeat_came() {
    let (mut net, server, [forgotten, _]) = super::fork([20, 1], ms(100));
    net.restart(1);
    forgotten.finish(&mut net, server);
    net.run(secs(2));
    net.restart_process(2);
    forgotten.finish(&mut net, server);
}

#[test]
fn a_later_sweep_stands_in_even_if_both_disks_are_replaced_at_once() {
    let (mut net, server) = network(3);
    net.checks_promises = false;
    net.isolate(&[2, server]);
    let repeat = Repeat::ask(&mut net, 0, 45);
    (0..2).for_each(|intake| net.crash(intake));
    net.run(ms(100));
    net.heal();
    for intake in 0..2 {
        net[intake].host.disk = Disk::empty(3);
        net.restart(intake);
    }
    net.run_while(secs(80), |net| !net.ids().any(|node| repeat.is_done_at(net, node)));
    assert!(all_accept(&net, 0..3));
    assert!(second_sweeps(&net, server).last() > Some(&repeat.due), "nothing stands in for the second purge");
}

/// A start notices damage to the newest segment at once, and to an older one only when it reads the frame.
#[test]
fn a_later_sweep_stands_in_for_a_request_that_is_damaged_in_every_log() {
    for is_noticed_at_once in [false, true] {
        let (mut net, server) = network(3);
        net.checks_promises = false;
        let repeat = Repeat::ask(&mut net, 0, 45);
        net.run_with_purges(secs(2), 0, ms(20));
        net.run(secs(2));
        let damage = |net: &mut Net, intake: NodeId| {
            net[intake].host.disk.frames.retain(|it| (it.stream, it.position) != (0, repeat.id.position))
        };
        (0..3).for_each(|intake| net.crash(intake));
        // The server's memory would mend the logs.
        let bookmark = net[server].server().unwrap().bookmark();
        net.resume(server, bookmark);
        for intake in 0..3 {
            if is_noticed_at_once {
                damage(&mut net, intake);
            }
            net.restart_process(intake);
            damage(&mut net, intake);
        }
        net.run_while(secs(100), |net| !net.ids().any(|node| repeat.is_done_at(net, node)));
        assert!(all_accept(&net, 0..3) && (0..3).all(|intake| net.takes_tokens(intake)));
        let is_stood_in_for = second_sweeps(&net, server).last() > Some(&repeat.due);
        assert!(is_stood_in_for, "the second purge is lost. Noticed at once: {is_noticed_at_once}");
        assert!(net.is_serving(server) && net[server].host.last_resorts().is_empty());
    }
}

#[test]
fn after_a_fork_a_receipt_outlives_a_new_disk_at_one_intake_and_a_power_cut_at_the_others() {
    let (mut net, server, [forgotten, _]) = super::fork([20, 1], ms(100));
    net.restart(1);
    net.run_until(secs(80), |net| (0..3).all(|intake| forgotten.is_done_at(net, intake)));
    net.run(secs(2));
    net.crash(1);
    net[1].host.disk = Disk::empty(3);
    (0..3).for_each(|intake| net.restart(intake));
    forgotten.finish(&mut net, server);
}
