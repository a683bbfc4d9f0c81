use larkspur_protocol::{Receipt, Terms};

use super::{carries_table, withhold_table};
use crate::network::{Net, NodeId, Ticket, ms, secs};

/// A network whose version 1 is in force everywhere, and its one city.
fn with_table() -> (Net, [NodeId; 2]) {
    let mut net = Net::new(3);
    let servers = net.add_city("north");
    net.acknowledged_change(0, b"a");
    net.run_until(secs(1), |net| (0..3).all(|intake| net.intake_status(intake).table_done == 1));
    (net, servers)
}

/// From intake 0, for a publisher whose bound has been 2 s since this version.
fn receipt(net: &Net, purge: Ticket, since: u64) -> Receipt {
    let terms = Terms { version: net.table(0).version, since, bound: secs(2) };
    net[0].intake().unwrap().receipt(net[0].now(), net.outcome(purge).unwrap().unwrap(), Some(terms), 0)
}

#[test]
fn a_server_that_has_a_purge_but_not_its_version_holds_the_receipt_until_it_is_barred() {
    let (mut net, [_, member]) = with_table();
    withhold_table(&mut net, member);
    net.acknowledged_change(0, b"b");
    let purge = net.acknowledged_purge(0);
    net.run(secs(3));
    assert!(!net.lacks(member, purge) && net.is_serving(member));
    let pending = receipt(&net, purge, 2);
    assert_eq!((pending.done, pending.applied, pending.lagging), (false, 1, vec!["north".to_owned()]));
    assert_eq!(net.intake_status(0).cities[0].table_version, 1);
    net.run_until(secs(7), |net| net.is_done(purge));
    assert!(!net.is_serving(member));
    assert_eq!(net.table_done(), 2);

    net.heal();
    net.run_until(secs(1), |net| net.is_serving(member) && net.intake_status(0).cities[0].table_version == 2);
}

#[test]
fn a_version_counts_only_once_the_host_has_it_in_force() {
    let (mut net, [_, member]) = with_table();
    net[member].host.table.is_held = true;
    net.acknowledged_change(0, b"b");
    net.run_while(secs(2), |net| net.table_done() == 1 && net.status(member).table_version == 1);
    net[member].host.table.is_held = false;
    net.run_until(ms(500), |net| net.table_done() == 2 && net.status(member).table_version == 2);
}

#[test]
fn a_revocation_is_done_only_when_a_cut_off_intake_has_stopped_taking_tokens() {
    let (mut net, _) = with_table();
    net.isolate(&[2]);
    net.acknowledged_change(0, b"b");
    assert!(net.takes_tokens(2));
    net.run_until(secs(10), |net| net.table_done() == 2);
    assert!(!net.takes_tokens(2));
    net.heal();
    net.run_until(ms(200), |net| net.takes_tokens(2));
}

#[test]
fn an_intake_that_is_in_touch_but_lacks_a_version_stops_taking_tokens() {
    let (mut net, _) = with_table();
    net.drop_if(|packet| packet.to == 2 && (carries_table(packet) || packet.from > 2));
    net.acknowledged_change(0, b"b");
    net.run_until(secs(10), |net| net.table_done() == 2);
    assert!(!net.takes_tokens(2));
}

/// Its host would not know that the change gave a publisher another origin, and that the receipt must wait for that.
#[test]
fn an_intake_calls_no_purge_done_while_it_lacks_an_earlier_change() {
    let (mut net, _) = with_table();
    net[2].host.table.is_held = true;
    net.acknowledged_change(0, b"b");
    let purge = net.acknowledged_purge(0);
    let id = net.outcome(purge).unwrap().unwrap();
    let is_done_at = |net: &Net, intake: NodeId| id.is_within(net[intake].intake().unwrap().done());
    net.run_while(secs(12), |net| !is_done_at(net, 2));
    assert!(is_done_at(&net, 0));
    net[2].host.table.is_held = false;
    net.run_until(ms(500), |net| is_done_at(net, 2));
}

#[test]
fn an_intake_that_is_behind_on_purges_still_takes_tokens() {
    let (mut net, _) = with_table();
    net.drop_if(|packet| packet.to == 2 && packet.carries_frames());
    net.acknowledged_purge(0);
    net.run_while(secs(12), |net| net.takes_tokens(2));
    assert!(net.status(2).confirmation_age_ms > Some(10_000));
}

#[test]
fn a_bound_of_two_seconds_ends_a_receipt_in_two_though_a_server_is_cut_off_and_others_terms_change() {
    let (mut net, [_, member]) = with_table();
    net.isolate(&[member]);
    net.acknowledged_change(1, b"b");
    let purge = net.acknowledged_purge(0);
    let took = net.run_until(secs(2), |net| receipt(net, purge, 1).done);
    let age = net[member].now() - net[member].host.confirmed().unwrap();
    assert!(age > larkspur_types::lease_term(secs(2)), "after {took:?} its confirmation is {age:?} old");
    assert!(!net.is_done(purge));
}

#[test]
fn a_bound_that_a_cut_off_server_has_not_heard_of_does_not_shorten_a_receipt() {
    let (mut net, [_, member]) = with_table();
    net.isolate(&[member]);
    net.acknowledged_change(0, b"b");
    let purge = net.acknowledged_purge(0);
    net.run_until(secs(10), |net| receipt(net, purge, 2).done);
    assert!(!net.is_serving(member));
}

#[test]
fn an_intake_that_may_have_missed_a_longer_bound_does_not_shorten_a_receipt() {
    let (mut net, [_, member]) = with_table();
    net[0].host.table.is_held = true;
    net.acknowledged_change(1, b"b");
    net.run(ms(500));
    net.isolate(&[member]);
    let purge = net.acknowledged_purge(1);
    net.run_while(secs(5), |net| !receipt(net, purge, 1).done);
}

#[test]
fn terms_from_an_older_table_do_not_shorten_a_receipt() {
    let (mut net, [_, member]) = with_table();
    net.acknowledged_change(0, b"b");
    net.run(ms(500));
    net.isolate(&[member]);
    let purge = net.acknowledged_purge(0);
    net.run_until(secs(2), |net| receipt(net, purge, 1).done);
    let intake = net[0].intake().unwrap();
    assert_eq!(intake.done_under(Terms { version: 1, since: 1, bound: secs(2) }), *intake.done());
}

#[test]
fn a_short_bound_still_ends_receipts_just_after_every_intake_has_restarted() {
    let (mut net, _) = with_table();
    net.run(ms(100));
    (0..3).for_each(|intake| net.restart(intake));
    net.settle();
    let purge = net.acknowledged_purge(0);
    net.run_until(secs(2), |net| receipt(net, purge, 1).done);
}

#[test]
fn two_heads_time_a_version_through_a_restart_of_every_intake_and_one_does_not() {
    for (has_second_head, limit) in [(true, secs(5)), (false, secs(10))] {
        let (mut net, [_, member]) = with_table();
        has_second_head.then(|| net.add_city::<1>("south"));
        net.isolate(&[member]);
        net.acknowledged_change(0, b"b");
        net.run(secs(5));
        (0..3).for_each(|intake| net.restart(intake));
        let took = net.run_until(limit, |net| net.table_done() == 2);
        assert!(took > limit - secs(2), "{took:?}");
    }
}

#[test]
fn a_receipt_ends_within_the_default_bound_on_slewed_clocks() {
    let (mut net, [_, member]) = with_table();
    net.ids().for_each(|node| net[node].set_clock_rate(0.9));
    net.isolate(&[member]);
    let purge = net.acknowledged_purge(0);
    net.run_until(secs(10), |net| net.is_done(purge));
}

#[test]
fn a_receipt_ends_within_its_own_bound_though_the_intakes_clocks_are_slewed_slow() {
    for bound in [2, 5, 9].map(secs) {
        let (mut net, [_, member]) = with_table();
        (0..3).for_each(|intake| net[intake].set_clock_rate(0.9));
        net.isolate(&[member]);
        let purge = net.acknowledged_purge(0);
        let (id, terms) = (net.outcome(purge).unwrap().unwrap(), Terms { version: 1, since: 1, bound });
        net.run_until(bound, |net| net[0].intake().unwrap().receipt(net[0].now(), id, Some(terms), 0).done);
    }
}
