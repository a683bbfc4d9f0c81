//! Receipts while servers die: `connected`, and a new process that ends the wait for the last.

use std::time::Duration;

use larkspur_protocol::Receipt;

use crate::network::{Net, NodeId, Ticket, kind, ms, secs};

fn two_cities() -> (Net, [NodeId; 3], [NodeId; 3]) {
    let mut net = Net::new(3);
    let (north, south) = (net.add_city("north"), net.add_city("south"));
    south.iter().for_each(|&server| (0..2).for_each(|intake| net.set_delay(server, intake, ms(30))));
    net.run(secs(10));
    (net, north, south)
}

fn receipt(net: &Net, intake: NodeId, purge: Ticket) -> Receipt {
    net[intake].intake().unwrap().receipt(net[intake].now(), net.outcome(purge).unwrap().unwrap(), None, 0)
}

#[test]
fn a_dead_server_is_soon_out_of_touch_and_is_counted_as_pending_at_every_intake() {
    let (mut net, _, [.., dead]) = two_cities();
    net.crash(dead);
    let purge = net.acknowledged_purge(0);
    net.run(ms(400));
    assert!((0..3).all(|intake| receipt(&net, intake, purge).connected));
    // Each server's own word takes longer to reach the other intakes.
    net.run(ms(400));
    for intake in 0..3 {
        let Receipt { done, connected, applied, pending, .. } = receipt(&net, intake, purge);
        assert_eq!((done, connected, applied, pending), (false, true, 5, 1));
    }
}

#[test]
fn a_server_that_can_only_send_is_out_of_touch_once_its_lease_has_run_out() {
    let (mut net, _, [.., deaf]) = two_cities();
    let grants = [kind::LEASE_GRANT, kind::LEASE_GRANTS];
    net.drop_if(move |packet| {
        packet.to == deaf && (packet.carries_frames() || grants.contains(&packet.kind()))
    });
    net.run_until(secs(10), |net| !net.is_serving(deaf));
    net.run(secs(1));
    for intake in 0..3 {
        let purge = net.acknowledged_purge(intake);
        net.run_until(ms(400), |net| receipt(net, intake, purge).connected);
    }
}

/// The servers that turn to another intake hold leases from two for a while.
#[test]
fn a_cut_off_server_is_never_counted_as_applied_while_others_change_their_intake() {
    for left in 0..3 {
        let (mut net, north, [.., lone]) = two_cities();
        net.isolate(&[lone]);
        let purge = net.acknowledged_purge(0);
        net.run(ms(100));
        north.iter().for_each(|&server| net.cut_one_way(left, server));
        net.run_while(secs(4), |net| {
            let mut receipts = (0..3).map(|intake| receipt(net, intake, purge));
            receipts.all(|it| it.applied <= 5 && it.pending >= 1 && it.lagging.contains(&"south".into()))
        });
        assert!(receipt(&net, 0, purge).connected);
    }
}

#[test]
fn a_server_that_is_in_touch_is_waited_for_through_stalls_of_itself_and_its_intake() {
    let (mut net, _, [.., starved]) = two_cities();
    net.drop_if(move |packet| packet.to == starved && packet.carries_frames());
    let purge = net.acknowledged_purge(0);
    let is_waiting = |net: &Net| (0..3).all(|intake| !receipt(net, intake, purge).connected);
    for (stalled, stall) in [(starved, ms(100)), (2, ms(400))] {
        net[stalled].is_paused = true;
        net.run_while(stall, is_waiting);
        net[stalled].is_paused = false;
        net.run_while(ms(400), is_waiting);
    }
    net.heal();
    net.run_until(secs(2), |net| receipt(net, 0, purge).connected);
}

#[test]
fn a_new_process_ends_the_wait_for_the_last_only_with_proof_and_only_for_its_own_server() {
    for prover in [None, Some(1), Some(2)] {
        let (mut net, _, south) = two_cities();
        let incarnation = net[south[2]].config.incarnation;
        net.crash(south[2]);
        let purge = net.acknowledged_purge(0);
        // The new process asks another intake than the one that waits.
        south.iter().for_each(|&server| net.cut(server, 2));
        net.run(secs(1));
        net.restart(south[2]);
        if let Some(prover) = prover {
            net[south[prover]].server_mut().unwrap().succeed(incarnation);
        }
        let took = net.run_until(secs(10), |net| net.is_done(purge));
        assert!(if prover == Some(2) { took < ms(500) } else { took > secs(7) }, "{prover:?}: {took:?}");
    }
}

/// A clone of a running machine has its boot ID, its lock and its process, so this is beyond the assumptions.
#[test]
fn a_restart_in_a_clone_ends_the_wait_for_the_original_which_still_keeps_the_bound() {
    let (mut net, _, [.., original]) = two_cities();
    net.excused.push(original);
    let (clone, incarnation) = (net.add_server("south"), net[original].config.incarnation);
    net.isolate(&[original]);
    net[clone].config.credentials = net[original].config.credentials.clone();
    net.restart(clone);
    net[clone].server_mut().unwrap().succeed(incarnation);
    let purge = net.acknowledged_purge(0);
    let took = net.run_until(secs(3), |net| net.is_done(purge));
    assert!(net.is_serving(original) && net.lacks(original, purge));
    net.run_until(secs(10) - took, |net| !net.is_serving(original));
}

/// Five intakes and a city, of which the last intake loses this many of each hundred datagrams that it is sent.
fn beside_a_deaf_intake(percent: u8) -> Net {
    let mut net = Net::new(5);
    net.add_city::<3>("north");
    net.run_with_purges(secs(10), 0, ms(100));
    let mut random = fastrand::Rng::with_seed(1);
    net.drop_if(move |packet| packet.to == 4 && random.u8(..100) < percent);
    net
}

fn assert_receipts_are_prompt(net: &mut Net, within: Duration) {
    for intake in (0..4).cycle().take(12) {
        let purge = net.acknowledged_purge(intake);
        net.run_until(within, |net| receipt(net, intake, purge).done);
        net.run_with_purges(secs(1), 0, ms(100));
    }
}

#[test]
fn an_intake_that_can_only_send_delays_receipts_once() {
    let mut net = beside_a_deaf_intake(100);
    net.run_with_purges(secs(11), 0, ms(100));
    assert_receipts_are_prompt(&mut net, ms(500));
    let version = net.acknowledged_change(0, b"a");
    net.run_until(ms(500), |net| net.table_done() == version);
    // Nor does a new process of it, which has never heard a thing.
    net.restart(4);
    assert_receipts_are_prompt(&mut net, ms(500));
    net.heal();
    net.run_until(secs(3), |net| net.takes_tokens(4));
}

/// It keeps beginning and ceasing to abstain.
#[test]
fn an_intake_that_hears_little_does_not_make_receipts_wait_out_leases() {
    for percent in [85, 98] {
        let mut net = beside_a_deaf_intake(percent);
        assert_receipts_are_prompt(&mut net, secs(5));
    }
}

/// Nobody waits for it any more, so the answers that were on their way must give it no lease.
#[test]
fn a_deaf_intake_takes_no_token_on_answers_that_come_late() {
    let mut net = beside_a_deaf_intake(100);
    net.run(secs(11));
    net.heal();
    net.hold_if(|packet| packet.to == 4);
    net.run(ms(100));
    net.drop_if(|packet| packet.involves(4));
    let version = net.acknowledged_change(0, b"a");
    net.run_until(ms(500), |net| net.table_done() == version);
    net.release();
    net.run_while(secs(2), |net| !net.takes_tokens(4));
}
