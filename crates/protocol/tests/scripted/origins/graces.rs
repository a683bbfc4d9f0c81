//! Receipts of a publisher that serves stale for 15 s. An intake waits 16.75 s for that, and 8.7 s for a lease.

use std::time::Duration;

use super::network;
use crate::network::{Disk, Net, NodeId, Ticket, ms, secs};

const GRACE_S: u32 = 15;

fn notice_graces(net: &mut Net) {
    for node in net.ids().filter(|&node| net[node].intake().is_some()).collect::<Vec<_>>() {
        net.with_intake(node, |intake, _, _| intake.notice_graces(true));
    }
}

fn is_over_at(net: &Net, node: NodeId, purge: Ticket, seconds: u32, is_soft: bool) -> bool {
    let id = net.outcome(purge).unwrap().unwrap();
    let over = net[node].intake().map(|intake| intake.grace_over(net[node].now(), seconds, None, is_soft));
    over.is_some_and(|over| id.is_within(&over))
}

/// Until the first of three intakes calls a new purge's grace over.
fn time_of_purge(net: &mut Net, is_soft: bool) -> Duration {
    notice_graces(net);
    let purge = net.acknowledged_purge(0);
    net.run_until(secs(30), |net| (0..3).any(|node| is_over_at(net, node, purge, GRACE_S, is_soft)))
}

#[track_caller]
fn assert_between(time: Duration, least_ms: u64, most_ms: u64) {
    assert!((ms(least_ms)..ms(most_ms)).contains(&time), "{time:?}");
}

#[test]
fn a_soft_purge_waits_for_the_grace_and_a_hard_one_does_not_even_after_an_intakes_crash() {
    let (mut net, _) = network(3);
    assert_between(time_of_purge(&mut net, true), 16_500, 17_500);
    assert_between(time_of_purge(&mut net, false), 0, 1000);
    net.crash(1);
    net.run(secs(10));
    assert_between(time_of_purge(&mut net, false), 0, 1000);
}

#[test]
fn a_silent_server_delays_hard_purges_until_it_can_fall_back_no_more() {
    let (mut net, [server, _]) = network(3);
    net.isolate(&[server]);
    assert_between(time_of_purge(&mut net, false), 24_500, 26_500);
    net.run(secs(55));
    assert_between(time_of_purge(&mut net, false), 16_500, 17_500);
    net.run(secs(20));
    assert_between(time_of_purge(&mut net, false), 0, 1000);
}

#[test]
fn an_agents_goodbye_does_not_speak_for_its_cache_but_its_successor_does() {
    let (mut net, [server, _]) = network(3);
    net.leave(server);
    assert_between(time_of_purge(&mut net, false), 0, 1000);
    net[server].uses_origins = false;
    net.restart(server);
    net.run(secs(2));
    net.leave(server);
    assert_between(time_of_purge(&mut net, false), 16_500, 17_500);
    net.restart(server);
    assert_between(time_of_purge(&mut net, false), 0, 2000);
}

#[test]
fn intakes_that_come_back_empty_one_by_one_still_wait_for_a_silent_server() {
    let (mut net, [server, _]) = network(3);
    super::cut_off_with_a_lease_from(&mut net, server, &[2]);
    for intake in 0..3 {
        net.crash(intake);
        net[intake].host.disk = Disk::empty(3);
        net.restart(intake);
        net.run(secs(10));
    }
    assert_between(time_of_purge(&mut net, false), 16_500, 17_500);
    net.heal();
    assert_between(time_of_purge(&mut net, false), 0, 5000);
}

#[test]
fn a_long_grace_ends_on_time_under_load_whatever_one_clock_does_and_a_new_process_hears_of_it() {
    let (mut net, _) = network(3);
    net.step = ms(20);
    notice_graces(&mut net);
    let purge = net.acknowledged_purge(0);
    net[1].set_clock_rate(5.0);
    net.run_with_purges(secs(330), 0, ms(500));
    assert!(!(0..3).any(|node| is_over_at(&net, node, purge, 300, true)));
    net.run_until(secs(10), |net| is_over_at(net, 0, purge, 300, true));
    net.crash(0);
    net.restart(0);
    net.run_until(secs(10), |net| is_over_at(net, 0, purge, 300, true));
}
