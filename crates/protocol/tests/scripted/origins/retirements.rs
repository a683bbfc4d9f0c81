//! Retired servers stay retired until they are heard again, and autoscaled ones expire.

use std::time::Duration;

use larkspur_protocol::{Credentials, EdgeKeys, OperatorsWord, ServerId, ServerName, Symptom};

use super::departures::is_heeded;
use super::{MINUTE, assert_change_is_done_within, assert_change_waits_for, network};
use crate::network::{Net, NodeId, edge_keys, intake_keys, ms, secs};

fn rename(net: &mut Net, server: NodeId, name: &str) -> ServerId {
    let keys = EdgeKeys { name: name.into(), ..intake_keys().enrol(ServerId::named(name)) };
    net.leave(server);
    net[server].config.credentials = Credentials::Server(keys);
    net.restart(server);
    net.run(secs(2));
    ServerId::named(name)
}

fn autoscale(net: &mut Net, server: NodeId) -> ServerId {
    rename(net, server, &larkspur_types::joined_name(&format!("n{server}"), 0, Some("0123456789ab")))
}

fn retire(net: &mut Net, server: ServerId) {
    let traces = net.with_intake(0, |intake, now, _| intake.traces_of(now, ServerName::Enrolled(server)));
    assert!(is_heeded(net, OperatorsWord::AreOff(traces.unwrap().processes)));
}

/// On the list or off it.
fn shown(net: &Net, intake: NodeId) -> u32 {
    let status = net.intake_status(intake);
    status.cities.iter().map(|it| it.servers + it.autoscaled_down).sum::<u32>() + status.missing.len() as u32
}

fn is_purge_done_within(net: &mut Net, limit: Duration) -> bool {
    let ticket = net.acknowledged_purge(1);
    let id = net.outcome(ticket).unwrap().unwrap();
    let says_done =
        |net: &Net, at: NodeId| net[at].intake().unwrap().receipt(net[at].now(), id, None, 0).done;
    net.time_until(limit, |net| (0..3).any(|at| says_done(net, at))).is_some()
}

#[test]
fn an_intake_that_was_cut_off_learns_of_a_retirement() {
    let (mut net, [server, _]) = network(3);
    net.run(secs(1));
    net.isolate(&[2]);
    net.run(secs(2));
    net.crash(server);
    net.run(secs(10));
    retire(&mut net, edge_keys(server).id);
    net.run(secs(10));
    net.heal();
    net.run(secs(5));
    assert_eq!(shown(&net, 2), 1);
    net.crash(1);
    assert_change_is_done_within(&mut net, 0, secs(12));
}

#[test]
fn it_does_so_though_restarts_have_cost_the_lease_its_date() {
    for restarted in [&[0, 1, 2][..], &[0, 1], &[2]] {
        let (mut net, [server, _]) = network(3);
        net.run(secs(1));
        net.crash(server);
        for &intake in restarted {
            net.restart(intake);
            net.run(secs(5));
        }
        net.isolate(&[2]);
        net.run(secs(10));
        retire(&mut net, edge_keys(server).id);
        net.run(secs(10));
        net.heal();
        net.run(secs(20));
        net.crash(1);
        assert_change_is_done_within(&mut net, 0, secs(12));
    }
}

#[test]
fn an_undated_word_does_not_retire_a_server_that_a_majority_has_heard_again() {
    let (mut net, [server, _]) = network(3);
    net.isolate(&[server]);
    net.run(secs(10));
    net.excused.push(server);
    retire(&mut net, edge_keys(server).id);
    net.run(secs(6));
    net.crash(2);
    net.heal();
    net.run(secs(5));
    net.excused.clear();
    net.isolate(&[server]);
    net.restart(2);
    net.run(secs(30));
    assert_change_waits_for(&mut net, 0, server);
}

#[test]
fn an_intake_that_missed_a_servers_return_does_not_retire_it_again() {
    for renews in [false, true] {
        let (mut net, [server, _]) = network(3);
        net.isolate(&[server]);
        net.run(secs(10));
        net.excused.push(server);
        retire(&mut net, edge_keys(server).id);
        net.heal();
        net.isolate(&[2]);
        net.run(if renews { secs(70) } else { secs(5) });
        net.excused.clear();
        net.isolate(&[server]);
        net.run(secs(5));
        net.heal();
        net.isolate(&[server]);
        net.run(secs(5));
        assert_eq!(shown(&net, 0), 2);
        assert_change_waits_for(&mut net, 0, server);
    }
}

#[test]
fn nor_does_it_once_the_intakes_that_heard_the_return_have_been_removed() {
    let (mut net, [server, _]) = network(3);
    net.isolate(&[server]);
    net.run(secs(10));
    net.excused.push(server);
    retire(&mut net, edge_keys(server).id);
    net.run(secs(6));
    net.heal();
    net.isolate(&[0]);
    net.run(secs(5));
    net.excused.clear();
    net.isolate(&[server]);
    net.run(secs(5));
    net.heal();
    net.isolate(&[server]);
    net.run(secs(5));
    [2, 1].into_iter().for_each(|intake| crate::rosters::remove(&mut net, 0, intake));
    assert_change_waits_for(&mut net, 0, server);
}

#[test]
fn a_word_that_is_still_being_repeated_does_not_retire_a_server_that_has_returned() {
    let (mut net, [server, _]) = network(3);
    net.isolate(&[server]);
    net.run(secs(10));
    net.excused.push(server);
    net.isolate(&[2]);
    retire(&mut net, edge_keys(server).id);
    net.heal();
    net.isolate(&[2]);
    net.run_until(secs(1), |net| shown(net, 0) == 2);
    net.heal();
    net.run(secs(1));
    net.excused.clear();
    net.isolate(&[server]);
    net.run(secs(10));
    assert_eq!([0, 1, 2].map(|intake| shown(&net, intake)), [2; 3]);
    assert_change_waits_for(&mut net, 0, server);
}

/// `retire --unlisted` begins with such a copy, and then ends the wait for whatever that intake does not list.
#[test]
fn an_intake_that_missed_a_servers_return_lists_it_once_it_has_copied_anothers_list() {
    let (mut net, [server, _]) = network(3);
    net.crash(server);
    net.run(secs(10));
    retire(&mut net, edge_keys(server).id);
    net.run(secs(6));
    let retired = net.with_intake(2, |intake, now, _| intake.retirements(now));
    net.crash(2);
    net.restart(server);
    net.run(secs(6));
    net.isolate(&[server]);
    net.run(secs(1));
    net.restart(2);
    net.with_intake(2, |intake, now, _| intake.recall_retirements(now, retired, secs(7)));
    net.run(secs(12));
    assert_eq!([0, 1, 2].map(|intake| shown(&net, intake)), [2, 2, 1], "the script has missed its aim");
    let silent = net.with_intake(0, |intake, now, _| intake.silent_servers(now)).unwrap();
    net.with_intake(2, |intake, now, _| intake.recall_servers(now, silent));
    net.run(secs(5));
    assert_eq!(net[2].intake().unwrap().unlisted_holders(), []);
    assert_eq!(shown(&net, 2), 2);
}

#[test]
fn a_retirement_ends_the_hold_of_an_unguarded_cache_until_it_is_heard_again() {
    let (mut net, [server, _]) = network(3);
    let id = rename(&mut net, server, "bare");
    net[server].server_mut().unwrap().set_symptoms([Symptom::CacheUnguarded]);
    net.run(secs(1));
    net.isolate(&[server]);
    assert!(!is_purge_done_within(&mut net, secs(20)));
    assert!(net[0].intake().unwrap().traces_of(net[0].now(), ServerName::Enrolled(id)).unwrap().is_unguarded);
    net.excused.push(server);
    net[2].is_paused = true;
    retire(&mut net, id);
    net.run(secs(6));
    net[2].is_paused = false;
    net.run(secs(5));
    assert!(is_purge_done_within(&mut net, secs(2)));
    assert_eq!([0, 1, 2].map(|intake| shown(&net, intake)), [1; 3]);

    net.heal();
    net.isolate(&[2]);
    net.run(secs(3));
    net.heal();
    net.isolate(&[server]);
    net.run(secs(1));
    assert!(!is_purge_done_within(&mut net, secs(20)));
}

#[test]
fn an_intake_that_returns_among_new_disks_brings_back_neither_a_retired_server_nor_its_hold() {
    let (mut net, [server, _]) = network(5);
    let id = rename(&mut net, server, "bare");
    net[server].server_mut().unwrap().set_symptoms([Symptom::CacheUnguarded]);
    net.run(secs(1));
    net.crash(server);
    net.run(secs(10));
    net.isolate(&[4]);
    retire(&mut net, id);
    (0..4).for_each(|intake| crate::aged::replace_disk(&mut net, intake));
    net.run(secs(10));
    net.heal();
    net.run(secs(10));
    assert!(is_purge_done_within(&mut net, secs(2)));
    assert_eq!([0, 1, 2, 3, 4].map(|intake| shown(&net, intake)), [1; 5]);
}

#[test]
fn a_server_stays_retired_after_an_intake_was_cut_off_for_longer_than_its_lease() {
    let (mut net, [server, _]) = network(3);
    net.step = ms(50);
    net.crash(server);
    net.run(secs(10));
    net.isolate(&[2]);
    retire(&mut net, edge_keys(server).id);
    net.run(85 * MINUTE);
    net.heal();
    net.run(secs(10));
    assert_eq!([0, 1, 2].map(|intake| shown(&net, intake)), [1; 3]);
}

#[test]
fn a_dead_autoscaled_server_counts_against_its_city_only_if_all_of_that_is_silent() {
    let mut net = Net::new(3);
    let [dead, also_dead, last] = net.add_city("north");
    [dead, also_dead, last].into_iter().for_each(|server| _ = autoscale(&mut net, server));
    let figures = |net: &Net| {
        let city = net.intake_status(0).cities.remove(0);
        (city.servers, city.barred, city.silent.len(), city.autoscaled_down)
    };
    [dead, also_dead].into_iter().for_each(|server| net.crash(server));
    net.run(secs(15));
    assert_eq!(figures(&net), (1, 0, 0, 2));
    net.isolate(&[last]);
    net.run(secs(15));
    assert_eq!(figures(&net), (1, 1, 1, 2));
}

#[test]
fn a_silent_autoscaled_server_that_observes_is_missing_like_any_other() {
    let mut net = Net::new(3);
    let [_, observer] = net.add_city("north");
    net[observer].uses_origins = false;
    autoscale(&mut net, observer);
    net[observer].server_mut().unwrap().set_symptoms([Symptom::Observing]);
    net.run(secs(2));
    net.crash(observer);
    net.step = ms(50);
    net.run(11 * MINUTE);
    let status = net.intake_status(0);
    assert_eq!((status.observing, status.missing.len()), (1, 1));
}

#[test]
fn a_silent_autoscaled_server_leaves_once_its_origin_lease_is_over_unless_its_cache_is_unguarded() {
    let (mut net, [cut_off, _]) = network(3);
    let [unguarded, stopped] = net.add_city("east");
    let ids = [cut_off, unguarded].map(|server| autoscale(&mut net, server));
    net[stopped].uses_origins = false;
    net.leave(unguarded);
    net[unguarded].uses_origins = false;
    net.restart(unguarded);
    autoscale(&mut net, stopped);
    net[unguarded].server_mut().unwrap().set_symptoms([Symptom::CacheUnguarded]);
    net.run(secs(1));
    net.leave(stopped);
    net.crash(unguarded);
    net.isolate(&[cut_off]);
    net.step = ms(50);
    let version = net.acknowledged_change(0, b"b");
    let is_listed = |net: &Net, server| {
        let traces = net[0].intake().unwrap().traces_of(net[0].now(), ServerName::Enrolled(server));
        !traces.unwrap().is_gone
    };
    net.run_while(70 * MINUTE, |net| net.routes_done() < version && is_listed(net, ids[0]));
    assert_eq!(shown(&net, 0), 3);
    assert!(!net.intake_status(0).missing.iter().any(|it| it.name.contains('-')));
    net.run_until(12 * MINUTE, |net| net.routes_done() >= version && !is_listed(net, ids[0]));
    net.run(MINUTE);
    assert_eq!([0, 1, 2].map(|intake| shown(&net, intake)), [2; 3]);
    assert_eq!(net.with_intake(0, |intake, now, _| intake.retirements(now)).len(), 2);
    assert!(is_listed(&net, ids[1]) && !is_purge_done_within(&mut net, secs(20)));
}
