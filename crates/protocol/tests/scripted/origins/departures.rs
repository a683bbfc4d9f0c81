//! Origin leases that end early: by a goodbye, or on an operator's word.

use larkspur_protocol::{OperatorsWord, RosterChange, ServerId, ServerName};

use super::{assert_change_is_done_within, assert_change_waits_for, cut_off_with_a_lease_from, network};
use crate::network::{Net, NodeId, edge_keys, intake_keys, ms, secs};

fn listed(net: &Net, intake: NodeId) -> u32 {
    net.intake_status(intake).cities.iter().map(|city| city.servers).sum()
}

pub fn is_heeded(net: &mut Net, word: OperatorsWord) -> bool {
    let number = net.now().as_millis() as u64;
    (0..20).any(|_| {
        net.run(ms(200));
        net.with_intake(0, |intake, now, _| intake.take_word(now, number, word.clone()))
    })
}

#[test]
fn intakes_learn_of_the_goodbyes_that_they_missed() {
    for uses_origins in [true, false] {
        let (mut net, servers) = network(3);
        for (intake, server) in servers.into_iter().enumerate() {
            net[server].uses_origins = uses_origins;
            net.restart(server);
            net.run(secs(2));
            net.isolate(&[intake]);
            net.run(secs(1));
            net.leave(server);
            net.run(secs(30));
            net.heal();
        }
        net.run_until(secs(5), |net| (0..3).all(|intake| listed(net, intake) == 0));
        assert_change_is_done_within(&mut net, 2, secs(10));
    }
}

#[test]
fn a_goodbye_is_repeated_until_a_majority_has_heard_it() {
    let (mut net, [server, _]) = network(3);
    let is_heard = |net: &Net| net[server].server().unwrap().are_goodbyes_heard();
    (0..2).for_each(|intake| net.cut(server, intake));
    net[server].server_mut().unwrap().end_origin_lease();
    net.run_while(secs(3), |net| !is_heard(net));
    net.heal();
    net.run_until(secs(1), is_heard);
    net.run_while(secs(2), |net| !net.has_origin_lease(server));
    net.crash(server);
    assert_change_is_done_within(&mut net, 0, secs(10));
}

#[test]
fn a_server_with_the_same_keys_and_address_speaks_for_no_other_without_proof() {
    let (mut net, [server, _]) = network(3);
    let first = std::mem::take(&mut net[server].predecessors);
    net.restart(server);
    let version = net.acknowledged_change(0, b"b");
    net.run_while(secs(70), |net| net.routes_done() < version);
    net[server].predecessors.extend(first);
    net.restart(server);
    net.run_until(secs(3), |net| net.routes_done() >= version);
}

#[test]
fn a_former_names_lease_ends_once_the_new_name_has_one_even_if_it_is_revoked() {
    let (mut net, [server, _]) = network(3);
    net.isolate(&[server]);
    net[server].server_mut().unwrap().set_keys(intake_keys().enrol(ServerId::named("new")));
    (0..3)
        .for_each(|it| net.with_intake(it, |intake, _, _| intake.set_revoked([edge_keys(server).id].into())));
    assert_change_waits_for(&mut net, 0, server);
}

#[test]
fn a_name_that_comes_back_after_its_goodbye_gets_no_lease() {
    let (mut net, [server, _]) = network(3);
    for keys in [intake_keys().enrol(ServerId::named("new")), edge_keys(server)] {
        net[server].server_mut().unwrap().set_keys(keys);
        net.run(secs(5));
    }
    net.isolate(&[server]);
    assert_change_is_done_within(&mut net, 0, secs(10));
    assert!(!net.has_origin_lease(server));
}

#[test]
fn an_operator_can_give_up_only_a_silent_server_and_only_until_it_is_heard_again() {
    let (mut net, [server, _]) = network(3);
    let id = (edge_keys(server).id, net[server].config.incarnation);
    assert!(!is_heeded(&mut net, OperatorsWord::AreOff(vec![id])));
    net.run(secs(6));
    net.isolate(&[server]);
    net.run(secs(4));
    let traces = net[0].intake().unwrap().traces_of(net[0].now(), ServerName::Enrolled(id.0)).unwrap();
    assert!(traces.processes == [id] && traces.silence > Some(secs(3)), "{traces:?}");
    net[2].is_paused = true;
    net.excused.push(server);
    assert!(is_heeded(&mut net, OperatorsWord::AreOff(vec![id])));
    assert_change_is_done_within(&mut net, 0, secs(10));

    net[2].is_paused = false;
    net.heal();
    net.run(secs(3));
    net.excused.clear();
    net.isolate(&[server]);
    assert_change_waits_for(&mut net, 0, server);
}

#[test]
fn a_word_on_unlisted_servers_leaves_the_wait_for_a_listed_one() {
    let (mut net, [server, _]) = network(3);
    for intake in 0..3 {
        net[intake].host.disk.origin_leases = Default::default();
        net.restart(intake);
    }
    net.run(secs(10));
    net.isolate(&[server]);
    assert!(is_heeded(&mut net, OperatorsWord::UnlistedAreOff));
    assert_change_waits_for(&mut net, 0, server);
}

#[test]
fn each_loss_holds_every_receipt_until_both_unlisted_and_listed_servers_are_accounted_for() {
    let (mut net, [server, _]) = network(3);
    let holding =
        |net: &Net| (0..3).filter(|&it| net[it].intake().unwrap().restore_awaits().is_some()).count();
    for is_cut_off in [false, true, false] {
        net.run(secs(5));
        if is_cut_off {
            net.isolate(&[server]);
        }
        let version = net.table(0).version + 1;
        (0..3).for_each(|it| net.with_intake(it, |intake, now, _| intake.notice_table(now, version)));
        assert_eq!(net.acknowledged_change(0, b"b"), version);
        net.run_while(secs(20), |net| holding(net) == 3);
        assert!(is_heeded(&mut net, OperatorsWord::UnlistedAreOff));
        if is_cut_off {
            net.run_while(secs(20), |net| holding(net) == 3);
            net.heal();
        }
        net.run_until(secs(5), |net| holding(net) == 0);
    }
}

#[test]
fn giving_up_an_intake_after_a_power_cut_costs_no_wait_and_forgets_no_lease() {
    let (mut net, [server, _]) = network(3);
    net.step = ms(1);
    cut_off_with_a_lease_from(&mut net, server, &[0]);
    (0..3).for_each(|intake| net.crash(intake));
    (0..2).for_each(|intake| net.restart(intake));
    net.run(secs(10));
    net.with_intake(0, |intake, _, _| intake.trust_disks());
    net.run(secs(2));
    let removal = RosterChange::Remove { city: "intake-2".into() };
    net.with_intake(0, |intake, now, _| intake.change_roster(now, removal)).unwrap();
    net.run_until(secs(90), |net| net.status(0).roster.voters().count() == 2);
    net.run(secs(1));
    assert_change_waits_for(&mut net, 0, server);
}

#[test]
fn a_step_of_the_clock_takes_only_its_size_off_the_lease() {
    let (mut net, [server, _]) = network(3);
    net.isolate(&[server]);
    let until = net[server].host.origins_until;
    net[server].lose_at_most(Some(secs(3)));
    assert!(!net.is_serving(server) && net[server].host.origins_until == until - secs(3));
    net[server].lose_at_most(Some(secs(3660)));
    assert!(!net.has_origin_lease(server));
}

#[test]
fn a_listed_agent_is_waited_for_after_a_loss_and_for_no_later_change() {
    let (mut net, [agent, _]) = network(3);
    net[agent].uses_origins = false;
    net.restart(agent);
    net.run(secs(3));
    net.isolate(&[agent]);
    let version = net.table(0).version + 1;
    (0..3).for_each(|it| net.with_intake(it, |intake, now, _| intake.notice_table(now, version)));
    assert_eq!(net.acknowledged_change(0, b"b"), version);
    net.run(secs(20));
    assert!(is_heeded(&mut net, OperatorsWord::UnlistedAreOff));
    net.run_while(secs(20), |net| net.routes_done() < version);
    assert_eq!(net[0].intake().unwrap().misrouting(version), ["north"]);
    net.heal();
    net.run_until(secs(5), |net| net.routes_done() >= version);
    net.isolate(&[agent]);
    assert_change_is_done_within(&mut net, 0, secs(12));
}

#[test]
fn a_give_up_that_one_intake_missed_outlasts_a_power_cut() {
    let (mut net, [server, _]) = network(3);
    let id = (edge_keys(server).id, net[server].config.incarnation);
    net.run(secs(1));
    [server, 2].into_iter().for_each(|node| net.crash(node));
    net.run(secs(6));
    assert!(is_heeded(&mut net, OperatorsWord::AreOff(vec![id])));
    (0..2).for_each(|intake| net.crash(intake));
    (0..3).for_each(|intake| net.restart(intake));
    net.run(secs(12));
    assert_change_is_done_within(&mut net, 0, secs(10));
}

#[test]
fn an_intake_that_was_off_for_long_brings_back_no_lease_that_has_ended() {
    let (mut net, [stopped, dead]) = network(3);
    net.run(secs(1));
    [dead, 2].into_iter().for_each(|node| net.crash(node));
    net.leave(stopped);
    net.run(secs(80 * 60));
    net.restart(2);
    net.run(secs(12));
    net.crash(1);
    assert_change_is_done_within(&mut net, 0, secs(12));
}
