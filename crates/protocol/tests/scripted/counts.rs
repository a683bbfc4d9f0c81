//! What receipts and the status say of servers. None of it decides when a purge is done.

use larkspur_protocol::{OperatorsWord, PurgeId, Receipt, ServerName, Symptom};

use crate::network::{Net, NodeId, kind, ms, secs};

fn purge(net: &mut Net, intake: NodeId) -> PurgeId {
    let ticket = net.acknowledged_purge(intake);
    net.outcome(ticket).unwrap().unwrap()
}

fn receipt(net: &mut Net, intake: NodeId, id: PurgeId) -> Receipt {
    net.with_intake(intake, |intake, now, _| intake.receipt(now, id, None, 0))
}

fn servers(net: &Net, intake: NodeId) -> u32 {
    net.intake_status(intake).cities.iter().map(|city| city.servers).sum()
}

/// Its asks and whatever the intakes say to each other reach intake 0 only when the script releases them.
fn hold_for_a_second(net: &mut Net) {
    net.hold_if(|packet| packet.to == 0);
    net.run(secs(1));
    net.heal();
}

#[test]
fn a_late_ask_does_not_undo_a_goodbye() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    hold_for_a_second(&mut net);
    net.leave(server);
    net.run(ms(100));
    net.release();
    net.run(secs(1));
    assert_eq!([0, 1, 2].map(|intake| servers(&net, intake)), [0; 3]);
}

#[test]
fn a_goodbye_reaches_an_intake_that_the_server_cannot() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    net.cut(server, 2);
    net.run(secs(2));
    net.leave(server);
    net.run(secs(1));
    assert_eq!([0, 1, 2].map(|intake| servers(&net, intake)), [0; 3]);
}

#[test]
fn a_late_ask_does_not_undo_a_later_ones_news() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    hold_for_a_second(&mut net);
    net[server].server_mut().unwrap().set_symptoms([Symptom::CacheDown]);
    net.run(secs(1));
    net.crash(server);
    net.run(ms(100));
    net.release();
    net.run(secs(1));
    assert!(net.intake_status(0).cities[0].symptoms.contains_key(&Symptom::CacheDown));
}

#[test]
fn a_woken_intake_does_not_say_that_a_dead_server_applied_a_purge() {
    let mut net = Net::new(3);
    net.add_city::<1>("north");
    let [dead] = net.add_city("south");
    net[0].is_paused = true;
    net.run(ms(1500));
    net.crash(dead);
    let id = purge(&mut net, 1);
    net.run(secs(10));
    net[0].is_paused = false;
    for _ in 0..200 {
        net.run(ms(10));
        assert!(receipt(&mut net, 0, id).applied <= 1, "a dead edge counts as applied");
        assert!(net.intake_status(0).may_miss_servers);
    }
    net.run(secs(3));
    let Receipt { done, applied, barred, .. } = receipt(&mut net, 0, id);
    assert_eq!((done, applied, barred, net.intake_status(0).may_miss_servers), (true, 1, 1, false));
}

#[test]
fn a_new_process_counts_the_servers_that_only_the_other_intakes_have_heard() {
    let mut net = Net::new(3);
    net.add_city::<2>("north");
    let [unheard] = net.add_city("south");
    net.run(secs(10));
    let id = purge(&mut net, 1);
    net.run(secs(1));
    let succession = net.stop_intake(0).unwrap();
    net[unheard].is_paused = true;
    net.restart(0);
    net.with_intake(0, |intake, _, _| intake.succeed(succession));
    net.run_until(secs(2), |net| net[0].intake().unwrap().receipt(net[0].now(), id, None, 0).done);
    assert_eq!((servers(&net, 0), receipt(&mut net, 0, id).applied), (2, 3));

    // A publisher's own bound can make a purge done before it is done for all.
    let later = purge(&mut net, 1);
    let early = net.with_intake(0, |intake, now, _| {
        let mut done = intake.done_for_readers(now, None, 0);
        done.fill(larkspur_types::position::Position(u64::MAX));
        intake.receipt_by(now, later, &done, 0)
    });
    assert_eq!((early.done, early.pending, early.applied + early.barred), (true, 0, 3));
}

#[test]
fn a_new_process_counts_a_silent_server_once_when_that_comes_back() {
    let mut net = Net::new(3);
    let [_, _, dead, crashed] = net.add_city("north");
    [dead, crashed].into_iter().for_each(|server| net.crash(server));
    net.run(secs(10));
    let id = purge(&mut net, 1);
    net.restart(2);
    let silent = net.with_intake(1, |intake, now, _| intake.silent_servers(now)).unwrap();
    net.with_intake(2, |intake, now, _| intake.recall_servers(now, silent));
    net.run(ms(700));
    net.restart(crashed);
    for _ in 0..400 {
        net.run(ms(10));
        let Receipt { applied, barred, pending, .. } = receipt(&mut net, 2, id);
        assert_eq!(applied + barred + pending, 4);
    }
    assert_eq!(receipt(&mut net, 2, id).applied, 3);
}

#[test]
fn a_new_process_lists_a_server_that_died_just_as_it_started() {
    let mut net = Net::new(3);
    let [dead, _] = net.add_city("north");
    net.run(secs(5));
    net.crash(dead);
    net.run(ms(500));
    net.restart(2);
    net.run(secs(1));
    let silent = net.with_intake(1, |intake, now, _| intake.silent_servers(now)).unwrap();
    net.with_intake(2, |intake, now, _| intake.recall_servers(now, silent));
    net.run(secs(10));
    assert_eq!(servers(&net, 2), 2);
}

#[test]
fn a_dead_server_is_forgotten_with_no_operator() {
    let mut net = Net::new(3);
    let [dead, _] = net.add_city("north");
    net.crash(dead);
    net.step = ms(10);
    let id = purge(&mut net, 0);
    net.run(secs(20));
    assert_eq!(receipt(&mut net, 0, id).lagging, ["north"]);
    net.run(secs(600));
    assert_eq!(
        receipt(&mut net, 0, id),
        Receipt { done: true, connected: true, applied: 1, ..Receipt::default() }
    );
}

#[test]
fn a_woken_feeder_does_not_make_dead_servers_count_as_applied() {
    let mut net = Net::new(3);
    let city = net.add_city::<6>("north");
    net.run(secs(2));
    let (feeders, others): (Vec<_>, Vec<_>) = city.into_iter().partition(|&server| net.is_head(server));
    feeders.iter().for_each(|&server| net[server].is_paused = true);
    net.run(ms(400));
    others.iter().for_each(|&server| net.crash(server));
    let id = purge(&mut net, 0);
    net.run(secs(11));
    assert_eq!(receipt(&mut net, 0, id).applied, 0);
    feeders.iter().for_each(|&server| net[server].is_paused = false);
    for _ in 0..300 {
        net.run(ms(10));
        assert!(receipt(&mut net, 0, id).applied as usize <= feeders.len(), "a dead edge counts as applied");
    }
}

#[test]
fn a_server_whose_clock_has_lost_time_counts_as_live_again() {
    let mut net = Net::new(3);
    let [_, server] = net.add_city("north");
    net[server].is_paused = true;
    net[server].set_clock_rate(0.0);
    net.run(secs(20));
    net[server].set_clock_rate(1.0);
    net[server].is_paused = false;
    net.run_until(secs(3), |net| net.intake_status(0).cities[0].live == 2);
    net.run_while(secs(5), |net| net.intake_status(0).cities[0].live == 2);
}

fn missing(net: &Net, intake: NodeId) -> Vec<(String, bool)> {
    net.intake_status(intake).missing.into_iter().map(|it| (it.city, it.has_agent_stopped)).collect()
}

#[test]
fn a_server_that_leaves_the_list_is_missing_until_it_is_back_or_given_up() {
    let mut net = Net::new(3);
    let [back, gone, _] = net.add_city("north");
    [back, gone].into_iter().for_each(|server| net.crash(server));
    net.step = ms(10);
    net.run(secs(620));
    assert_eq!((servers(&net, 0), missing(&net, 0)), (1, vec![("north".into(), false); 2]));
    net.restart(2);
    let silent = net.with_intake(1, |intake, now, _| intake.silent_servers(now)).unwrap();
    net.with_intake(2, |intake, now, _| intake.recall_servers(now, silent));
    net.restart(back);
    net.run(secs(10));
    assert_eq!((servers(&net, 0), missing(&net, 0).len()), (2, 1));
    assert_eq!(servers(&net, 2) as usize + missing(&net, 2).len(), 3);
    let name = ServerName::Address(net.intake_status(0).missing[0].name.parse().unwrap());
    let ids = net.with_intake(0, |intake, now, _| intake.traces_of(now, name)).unwrap().processes;
    net.with_intake(0, |intake, now, _| intake.take_word(now, 1, OperatorsWord::AreOff(ids)));
    net.run(secs(2));
    assert_eq!([0, 1, 2].map(|intake| (servers(&net, intake), missing(&net, intake).len())), [(2, 0); 3]);
}

#[test]
fn a_cache_whose_agent_stops_is_missing_unless_it_stopped_first() {
    let mut net = Net::new(3);
    let [running] = net.add_city("north");
    let [stopped] = net.add_city("south");
    for server in [running, stopped] {
        net[server].uses_origins = false;
        net.restart(server);
    }
    net.run(secs(3));
    net[stopped].server_mut().unwrap().set_symptoms([Symptom::CacheDown]);
    net.run(secs(2));
    [running, stopped].into_iter().for_each(|server| net.leave(server));
    net.run(secs(5));
    assert_eq!((servers(&net, 0), missing(&net, 0)), (0, vec![("north".into(), true)]));
}

#[test]
fn a_new_process_learns_of_an_agent_that_stopped_before_it_began() {
    for has_old_file in [false, true] {
        let mut net = Net::new(3);
        let [agent] = net.add_city("north");
        net[agent].uses_origins = false;
        net.restart(agent);
        net.run(secs(3));
        let (kept, _) = net.with_intake(2, |intake, now, _| intake.kept_servers_after(now, None));
        net.leave(agent);
        net.run(secs(5));
        net.restart(2);
        if has_old_file {
            net.with_intake(2, |intake, now, _| intake.remember_servers(now, kept, secs(5)));
        }
        let sent =
            postcard::to_stdvec(&net.with_intake(1, |intake, now, _| intake.silent_servers(now)).unwrap());
        let sent = sent.unwrap();
        net.with_intake(2, |intake, now, _| {
            intake.recall_servers(now, postcard::from_bytes(&sent).unwrap());
            intake.settle_servers(now, true);
        });
        assert_eq!(missing(&net, 2), [("north".into(), true)]);
        net.restart(agent);
        net.run(secs(5));
        assert_eq!((servers(&net, 2), missing(&net, 2)), (1, vec![]));
    }
}

#[test]
fn a_long_absent_intake_lists_no_retired_server_if_all_restart_as_it_returns() {
    let mut net = Net::new(3);
    let [gone, _] = net.add_city("north");
    net.run(secs(3));
    let (kept, _) = net.with_intake(2, |intake, now, _| intake.kept_servers_after(now, None));
    [2, gone].into_iter().for_each(|node| net.crash(node));
    net.run(secs(10));
    let name = ServerName::Enrolled(crate::network::edge_keys(gone).id);
    let ids = net.with_intake(0, |intake, now, _| intake.traces_of(now, name)).unwrap().processes;
    net.with_intake(0, |intake, now, _| intake.take_word(now, 1, OperatorsWord::AreOff(ids)));
    net.run(secs(2));
    assert_eq!([0, 1].map(|intake| servers(&net, intake)), [1; 2]);
    net.step = ms(50);
    net.run(secs(90 * 60));
    for at in 0..2 {
        let retired = net.with_intake(at, |intake, now, _| intake.retirements(now));
        net.restart(at);
        net.with_intake(at, |intake, now, _| intake.recall_retirements(now, retired, secs(1)));
    }
    net.restart(2);
    net.with_intake(2, |intake, now, _| intake.remember_servers(now, kept, secs(90 * 60)));
    net.run(secs(10));
    net.with_intake(2, |intake, now, _| intake.settle_servers(now, false));
    net.run(secs(10));
    assert_eq!(servers(&net, 2) as usize + missing(&net, 2).len(), 1, "it is listed again");
}

#[test]
fn a_new_process_counts_as_pending_the_servers_that_its_last_one_knew() {
    let mut net = Net::new(3);
    net.add_city::<1>("north");
    let [cut_off] = net.add_city("south");
    let (kept, _) = net.with_intake(0, |intake, now, _| intake.kept_servers_after(now, Some("north")));
    net[cut_off].is_paused = true;
    (0..3).for_each(|intake| net.restart(intake));
    net.with_intake(0, |intake, now, _| intake.remember_servers(now, kept, secs(60)));
    net.run_until(secs(10), |net| net.takes_tokens(0));
    let id = purge(&mut net, 0);
    let Receipt { done, pending, lagging, .. } = receipt(&mut net, 0, id);
    assert!(!done && pending > 0 && lagging.contains(&"south".into()), "{pending} {lagging:?}");
}

#[test]
fn the_status_counts_no_server_as_confirmed_that_a_receipt_counts_as_barred() {
    let mut net = Net::new(3);
    let [dead] = net.add_city("north");
    net.run(secs(10));
    net.crash(dead);
    let id = purge(&mut net, 0);
    net.run_until(secs(11), |net| net[0].intake().unwrap().receipt(net[0].now(), id, None, 0).barred == 1);
    assert_eq!(net.intake_status(0).cities[0].confirmed, 0);
}

#[test]
fn a_receipt_names_the_city_of_a_dead_intake_while_it_waits_for_that_ones_leases() {
    for is_restarted in [false, true] {
        let mut net = Net::new(3);
        net.add_city::<2>("north");
        net.run(secs(10));
        let city = net.intake_status(0).intakes[2].city.clone();
        net.crash(2);
        if is_restarted {
            net.restart(2);
        }
        let id = purge(&mut net, 0);
        net.run(secs(3));
        for intake in 0..2 + NodeId::from(is_restarted) {
            let Receipt { done, pending, lagging, .. } = receipt(&mut net, intake, id);
            assert_eq!((done, pending, lagging), (false, 0, vec![city.clone()]), "at {intake}");
        }
        net.run(secs(8));
        let Receipt { done, lagging, .. } = receipt(&mut net, 0, id);
        assert!(done && lagging.is_empty(), "{lagging:?}");
    }
}

#[test]
fn an_observing_server_is_counted_apart_until_it_enforces_even_with_its_agent_dead() {
    let mut net = Net::new(3);
    let [_, observer, dying] = net.add_city("north");
    let counts = |net: &mut Net, wait| {
        let id = purge(net, 0);
        net.run(wait);
        [0, 1, 2].map(|intake| {
            let Receipt { done, applied, barred, pending, observing, lagging, .. } = receipt(net, intake, id);
            assert!(done && barred + pending == 0 && lagging.is_empty());
            (applied, observing)
        })
    };
    for server in [observer, dying] {
        net[server].server_mut().unwrap().set_symptoms([Symptom::Observing, Symptom::ObservingSoon]);
    }
    assert_eq!(counts(&mut net, secs(1)), [(1, 2); 3]);
    net.crash(dying);
    assert_eq!(counts(&mut net, secs(12)), [(1, 2); 3]);
    net[observer].server_mut().unwrap().set_symptoms([]);
    assert_eq!(counts(&mut net, secs(1)), [(2, 1); 3]);
}

/// Intake 0 is cut off while an agent gives its notice, and for the time in which that is repeated at short gaps.
fn miss_a_return_to_observing() -> (Net, NodeId) {
    let mut net = Net::new(3);
    let [_, _, observer] = net.add_city("north");
    net[observer].uses_origins = false;
    net.restart(observer);
    net.run(secs(20));
    net.isolate(&[0]);
    net.run(ms(1500));
    net[observer].server_mut().unwrap().set_symptoms([Symptom::Observing, Symptom::ObservingSoon]);
    net.run(ms(3300));
    net[observer].server_mut().unwrap().set_symptoms([Symptom::Observing]);
    net.run(ms(3500));
    (net, observer)
}

#[test]
fn an_intake_that_missed_a_return_to_observing_counts_that_server_as_neither_applied_nor_barred() {
    for is_agent_dead in [false, true] {
        let (mut net, observer) = miss_a_return_to_observing();
        if is_agent_dead {
            net.crash(observer);
        }
        let id = purge(&mut net, 1);
        net.heal();
        for _ in 0..1500 {
            net.run(ms(10));
            let Receipt { done, applied, observing, .. } = receipt(&mut net, 0, id);
            assert!(
                applied <= 2 && (!done || observing == 1),
                "{applied} applied, and {observing} observing"
            );
        }
        let Receipt { done, applied, barred, .. } = receipt(&mut net, 0, id);
        assert_eq!((done, applied, barred), (true, 2, 0));
    }
}

#[test]
fn an_observer_that_came_and_died_while_an_intake_was_cut_off_is_counted_there() {
    let mut net = Net::new(3);
    let [_, _] = net.add_city("north");
    net.run(secs(20));
    net.drop_if(|packet| packet.involves(0));
    let [observer] = net.add_city("south");
    net[observer].uses_origins = false;
    net.restart(observer);
    net[observer].server_mut().unwrap().set_symptoms([Symptom::Observing]);
    net.run(secs(3));
    net.crash(observer);
    net.run(secs(1));
    net.heal();
    let id = purge(&mut net, 1);
    net.run(secs(30));
    let counts = [0, 1, 2].map(|intake| receipt(&mut net, intake, id)).map(|it| (it.done, it.observing));
    assert_eq!((counts[0].0, &counts[1..]), (true, &[(true, 1); 2][..]));
    assert_eq!(counts[0].1, 1, "the observer is left out");
}

#[test]
fn an_intake_that_hears_only_reports_calls_no_silent_observer_barred() {
    let (mut net, observer) = miss_a_return_to_observing();
    net.crash(observer);
    let id = purge(&mut net, 1);
    net.heal();
    net.drop_if(|packet| packet.to == 0 && packet.kind() == kind::HEARTBEATS);
    net.run(secs(15));
    let Receipt { done, applied, barred, observing, .. } = receipt(&mut net, 0, id);
    // It may not hear the two that enforce either.
    assert_eq!((done, applied + barred, observing), (true, 2, 1));
}

fn observers(net: &mut Net) -> [u32; 3] {
    let id = purge(net, 0);
    [0, 1, 2].map(|intake| receipt(net, intake, id).observing)
}

#[test]
fn an_observer_that_stopped_after_its_cache_counts_until_it_is_retired() {
    let mut net = Net::new(3);
    let [_, observer] = net.add_city("north");
    net[observer].server_mut().unwrap().set_symptoms([Symptom::Observing, Symptom::CacheDown]);
    net.run(secs(2));
    net.leave(observer);
    net.run(secs(20));
    assert_eq!(observers(&mut net), [1; 3]);
    assert!(net.intake_status(0).missing[0].observes);
    let name = ServerName::Enrolled(crate::network::edge_keys(observer).id);
    let processes = net.with_intake(0, |intake, now, _| intake.traces_of(now, name)).unwrap().processes;
    net.with_intake(0, |intake, now, _| intake.take_word(now, 1, OperatorsWord::AreOff(processes)));
    net.run(secs(2));
    assert_eq!(observers(&mut net), [0; 3]);
}

#[test]
fn each_change_of_mode_has_the_list_of_servers_saved_again() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    net.run(secs(10));
    for symptom in [Some(Symptom::Observing), None] {
        let changes = |net: &Net| [0, 1, 2].map(|at| net[at].intake().unwrap().changes_to_servers());
        let before = changes(&net);
        net[server].server_mut().unwrap().set_symptoms(symptom);
        net.run(secs(2));
        assert!(changes(&net).iter().zip(before).all(|(&now, before)| now > before), "{symptom:?}");
    }
}

#[test]
fn the_status_calls_no_silent_observer_barred() {
    let mut net = Net::new(3);
    let [enforcer, observer] = net.add_city("north");
    net[observer].server_mut().unwrap().set_symptoms([Symptom::Observing]);
    net.run(secs(2));
    net.isolate(&[enforcer, observer]);
    net.run(secs(15));
    let status = net.intake_status(0);
    let city = &status.cities[0];
    assert_eq!((city.barred, city.symptoms[&Symptom::Observing].len(), status.observing), (1, 1, 1));
}
