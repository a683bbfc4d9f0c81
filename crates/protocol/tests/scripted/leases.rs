//! What keeps a server confirmed, and what that costs.

use larkspur_protocol::Terms;

use crate::network::{Fate, Net, NodeId, kind, ms, secs};

/// A city whose head was paused until it was replaced, and that former head.
pub fn with_deposed_head() -> (Net, NodeId) {
    let mut net = Net::new(3);
    let [head, standby, _] = net.add_city("north");
    net[head].is_paused = true;
    net.run_until(secs(2), |net| net.is_head(standby));
    // Its successor outranks it once that has a member.
    net.run(ms(200));
    net[head].is_paused = false;
    net.run_until(secs(1), |net| !net.is_head(head));
    (net, head)
}

#[test]
fn a_server_that_is_always_a_little_behind_stays_confirmed() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    net.filter(move |packet| match packet.to == server && packet.carries_frames() {
        true => Fate::Delay(ms(1500)),
        false => Fate::Deliver,
    });
    for _ in 0..300 {
        net.submit(0, 1);
        net.run_while(ms(50), |net| net.is_serving(server));
    }
}

#[test]
fn a_head_leaves_the_nearest_intake_when_that_has_lost_its_majority() {
    let mut net = Net::new(3);
    let server = net.add_server("north");
    (1..3).for_each(|intake| net.set_delay(server, intake, ms(40)));
    net.run(secs(2));
    (1..3).for_each(|intake| net.cut(0, intake));
    net.drop_if(|packet| packet.kind() == kind::FORWARD);
    net.run_while(secs(12), |net| net.is_serving(server));
}

#[test]
fn a_head_that_changes_intake_more_often_than_a_round_trip_stays_confirmed() {
    let mut net = Net::new(3);
    let server = net.add_server("north");
    [200, 220, 400].into_iter().enumerate().for_each(|(intake, it)| net.set_delay(server, intake, ms(it)));
    net.run(secs(3));
    // The two nearer intakes lag by turns.
    [(0, 1), (0, 2), (1, 2)].into_iter().for_each(|(a, b)| net.set_delay(a, b, ms(225)));
    net.drop_if(|packet| {
        packet.kind() == kind::REPORT && packet.sent.as_millis() / 130 % 2 == packet.to as u128
    });
    net.run_while(secs(20), |net| net.is_serving(server));
}

#[test]
fn intakes_go_round_a_cut_between_them_within_half_a_second() {
    let mut net = Net::new(2);
    net.add_city::<1>("north");
    net.set_delay(0, 1, ms(2));
    net.run(secs(3));
    net.cut(0, 1);
    net.run_while(secs(3), |net| net.status(0).confirmation_age_ms < Some(400));
}

#[test]
fn a_restart_on_a_log_that_has_the_table_does_not_hold_up_a_short_bound() {
    let mut net = Net::new(3);
    let [_, member] = net.add_city("north");
    net.acknowledged_change(0, b"a");
    net.run(secs(1));
    net.restart(0);
    net.settle();
    net.isolate(&[member]);
    let purge = net.acknowledged_purge(0);
    let (id, terms) = (net.outcome(purge).unwrap().unwrap(), Terms { version: 1, since: 1, bound: secs(2) });
    net.run_until(secs(2), |net| net[0].intake().unwrap().receipt(net[0].now(), id, Some(terms), 0).done);
}

#[test]
fn a_done_purge_stays_applied_at_a_server_that_lacks_a_later_version() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    let purge = net.acknowledged_purge(0);
    net.run(secs(9));
    net[server].host.table.is_held = true;
    net.acknowledged_change(0, b"a");
    net.run(secs(1));
    // The purge has left the timeline. With the city's row too old to go by `done`, only its version counts.
    net.isolate(&[server]);
    net.run(secs(3));
    let receipt =
        net[0].intake().unwrap().receipt(net[0].now(), net.outcome(purge).unwrap().unwrap(), None, 0);
    assert_eq!((receipt.done, receipt.applied, receipt.barred), (true, 1, 0));
}

#[test]
fn an_answer_to_the_process_before_a_reboot_renews_no_lease() {
    let mut net = Net::new(5);
    // Intake 4 goes deaf, and keeps answering the last ask that it heard.
    net.drop_if(|packet| packet.to == 4);
    net[0].rewind_clock(secs(12));
    net.restart(0);
    net.run_until(secs(1), |net| net.takes_tokens(0));
    net.isolate(&[2, 3]);
    net.run(secs(9));
    // The new clock passes the time in that ask.
    net.run_while(secs(6), |net| !net.takes_tokens(0));
}

#[test]
fn the_shortest_lease_outlasts_an_intake_that_dies_or_cannot_sync() {
    let faults: [fn(&mut Net); 2] = [|net| net.crash(0), |net| net[0].host.disk.is_held = true];
    for fault in faults {
        let mut net = Net::new(3);
        let [head, member] = net.add_city("north");
        [(0, 1), (0, 2), (1, 2), (head, 1), (head, 2)]
            .into_iter()
            .for_each(|(a, b)| net.set_delay(a, b, ms(110)));
        net.set_delay(head, 0, ms(80));
        net.run_with_purges(secs(5), 1, ms(20));
        fault(&mut net);
        assert_shortest_lease_holds(&mut net, member);
    }
}

#[test]
fn the_shortest_lease_outlasts_the_head_of_a_city_that_is_far_from_the_intakes() {
    let mut net = Net::new(3);
    let servers @ [head, root] = net.add_city("north");
    let [neighbour] = net.add_city("south");
    for (intake, next) in [(0, 1), (1, 2), (2, 0)] {
        net.set_delay(intake, next, ms(110));
        [head, root, neighbour].into_iter().for_each(|server| net.set_delay(server, intake, ms(100)));
    }
    servers.into_iter().for_each(|server| net.set_delay(server, neighbour, ms(10)));
    net.run_with_purges(secs(5), 1, ms(20));
    net.crash(head);
    assert_shortest_lease_holds(&mut net, root);
}

fn assert_shortest_lease_holds(net: &mut Net, server: NodeId) {
    for _ in 0..200 {
        net.run_with_purges(ms(20), 1, ms(20));
        let age = net[server].now() - net[server].host.confirmed().unwrap();
        assert!(age < larkspur_types::lease_term(larkspur_types::LEAST_STALENESS_BOUND), "{age:?}");
    }
}

#[test]
fn a_storm_of_asks_is_answered_in_short_turns_which_push_purges_first() {
    let mut net = Net::new(1);
    let [server] = net.add_city("north");
    let sent = net.record(|net| net.run(secs(1)));
    let asks = sent.iter().rfind(|packet| packet.kind() == kind::LEASE_ASKS).unwrap();
    let answered = |net: &Net| net.status(0).counters.lease_asks + net.status(0).counters.short_lease_asks;
    let (before, signed) = (answered(&net), net.status(0).counters.signatures_made);
    net.submit(0, 1);
    net.with_intake(0, |intake, now, host| {
        (0..2000).for_each(|_| intake.handle_message(now, now, &asks.bytes, host));
        assert_eq!(intake.poll(now, host), now);
    });
    assert!(answered(&net) - before < 100);
    assert_eq!(net.status(0).counters.signatures_made, signed + 1);
    net.run_while(secs(1), |net| net.is_serving(server));
    assert!(answered(&net) - before >= 2000);
}
