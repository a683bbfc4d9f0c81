//! When a receipt may say `done`. The network fails any script in which it says so too early.

use larkspur_protocol::{Credentials, EdgeKeys, IntakeState, PurgeId, ServerId, Symptom};
use larkspur_types::STALENESS_BOUND;

use crate::leases::with_deposed_head;
use crate::network::{Net, NodeId, Ticket, address, intake_keys, kind, ms, secs};

/// Runs until the receipt is done, which must be only after `server` has stopped serving its old copy.
#[track_caller]
fn assert_waits_for(net: &mut Net, server: NodeId, purge: Ticket) {
    assert!(net.is_serving(server) && net.lacks(server, purge), "the script has missed its aim");
    net.run_until(STALENESS_BOUND + secs(1), |net| net.is_done(purge));
    assert!(!net.is_serving(server));
}

#[track_caller]
fn assert_receipts_are_prompt(net: &mut Net) {
    for intake in 0..3 {
        let purge = net.acknowledged_purge(intake);
        net.run_until(ms(600), |net| net.is_done(purge));
    }
}

/// A head and a member whose asks go through `relay`, the head of another city.
fn city_behind(net: &mut Net, relay: NodeId) -> [NodeId; 2] {
    ["remote"; 2].map(|city| {
        let server = net.add_server(city);
        net[server].config.seeds = vec![address(relay)];
        net.restart(server);
        (0..3).for_each(|intake| net.cut(server, intake));
        net.settle();
        server
    })
}

#[test]
fn a_server_stalls_receipts_only_under_the_name_that_revokes_it() {
    for (name, stalls) in [("thief", true), ("another", false)] {
        let mut net = Net::new(3);
        let [server] = net.add_city("north");
        let id = ServerId::named("thief");
        net[server].config.credentials =
            Credentials::Server(EdgeKeys { name: name.into(), ..intake_keys().enrol(id) });
        net.restart(server);
        net[server].server_mut().unwrap().set_symptoms([Symptom::CacheUnguarded]);
        net.run(secs(1));
        let purge = net.acknowledged_purge(0);
        let purge = net.outcome(purge).unwrap().unwrap();
        net.run(secs(15));
        let is_done =
            |net: &mut Net| net.with_intake(0, |intake, now, _| intake.receipt(now, purge, None, 0).done);
        assert_eq!(is_done(&mut net), !stalls);
        assert_eq!(net.intake_status(0).cities[0].unguarded.contains(name), stalls);
        (0..3).for_each(|intake| net.with_intake(intake, |intake, _, _| intake.set_revoked([id].into())));
        net.run(STALENESS_BOUND);
        assert!(is_done(&mut net));
    }
}

#[test]
fn a_receipt_is_prompt_when_every_server_answers() {
    let mut net = Net::new(3);
    let [relay, _] = net.add_city("north");
    city_behind(&mut net, relay);
    assert_receipts_are_prompt(&mut net);
}

#[test]
fn a_receipt_waits_for_any_server_that_is_cut_off() {
    for place in 0..4 {
        let mut net = Net::new(3);
        let near = net.add_city::<2>("north");
        let server = [near, city_behind(&mut net, near[0])].concat()[place];
        net.isolate(&[server]);
        let purge = net.acknowledged_purge(0);
        assert_waits_for(&mut net, server, purge);
    }
}

#[test]
fn receipts_are_prompt_again_once_a_dead_servers_lease_has_run_out() {
    let mut net = Net::new(3);
    let [_, member] = net.add_city("north");
    net.crash(member);
    net.run(STALENESS_BOUND + ms(200));
    assert_receipts_are_prompt(&mut net);
}

#[test]
fn progress_is_lowered_to_what_is_synced() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    // Intakes 0 and 1 stop answering for intake 2 and its server.
    net.isolate(&[2, server]);
    net.run(STALENESS_BOUND + secs(1));
    net[1].host.disk.is_held = true;
    let purge = net.submit(0, 1);
    net.run(ms(200));

    // Intake 1 has the purge in memory alone, so its answer lets the server serve without it.
    net.heal();
    net.drop_if(move |packet| packet.carries_frames() && [2, server].contains(&packet.to));
    net.cut(0, 2);
    net.cut(0, server);
    net.cut(1, server);
    net.drop_if(|packet| packet.kind() == kind::FORWARD);
    net.run_until(secs(1), |net| net.is_serving(server));

    net[1].host.disk.is_held = false;
    net.run_until(ms(100), |net| net.outcome(purge).is_some_and(|outcome| outcome.is_ok()));
    assert_waits_for(&mut net, server, purge);
}

#[test]
fn a_heads_goodbye_does_not_speak_for_its_member() {
    let mut net = Net::new(3);
    let [head, member] = net.add_city("north");
    net.isolate(&[member]);
    net.leave(head);
    let purge = net.acknowledged_purge(0);
    assert_waits_for(&mut net, member, purge);
}

#[test]
fn nor_does_it_in_a_city_behind_another() {
    let mut net = Net::new(3);
    let [relay] = net.add_city("north");
    let [head, member] = city_behind(&mut net, relay);
    net.isolate(&[member]);
    net.leave(head);
    let purge = net.acknowledged_purge(0);
    assert_waits_for(&mut net, member, purge);
}

#[test]
fn a_leaver_delays_no_receipt() {
    let mut net = Net::new(3);
    let [_, member] = net.add_city("north");
    let [lone_head] = net.add_city("south");
    net.leave(member);
    net.leave(lone_head);
    assert_receipts_are_prompt(&mut net);
}

#[test]
fn a_leaver_whose_member_died_long_ago_delays_no_receipt() {
    let mut net = Net::new(3);
    let [head, member] = net.add_city("north");
    net.crash(member);
    net.run(STALENESS_BOUND + ms(200));
    net.leave(head);
    assert_receipts_are_prompt(&mut net);
}

#[test]
fn restarted_intakes_wait_out_the_leases_that_their_predecessors_gave() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    net.isolate(&[server]);
    (0..3).for_each(|intake| net.restart(intake));
    net.settle();
    let purge = net.acknowledged_purge(0);
    assert_waits_for(&mut net, server, purge);
    net.run(secs(1));
    assert_receipts_are_prompt(&mut net);
}

#[test]
fn a_receipt_waits_for_a_server_that_is_cut_off_with_its_intake() {
    let mut net = Net::new(3);
    let server = net.add_server("north");
    (0..2).for_each(|intake| net.cut(server, intake));
    net.settle();
    net.isolate(&[2, server]);
    let purge = net.acknowledged_purge(0);
    assert_waits_for(&mut net, server, purge);
}

#[test]
fn a_receipt_is_done_after_the_bound_even_if_a_server_never_applies_the_purge() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    // The server goes on asking, so it stays a leaseholder that lags.
    net.drop_if(move |packet| packet.to == server && packet.carries_frames());
    let purge = net.acknowledged_purge(0);
    assert_waits_for(&mut net, server, purge);
}

#[test]
fn a_citys_lag_is_the_age_of_the_oldest_purge_that_it_lacks() {
    let mut net = Net::new(3);
    net.add_city::<1>("north");
    let [south] = net.add_city("south");
    net.drop_if(move |packet| packet.to == south && packet.carries_frames());
    net.acknowledged_purge(0);
    net.run(secs(3));
    let lags_ms: Vec<_> = net.intake_status(0).cities.iter().map(|city| city.lag_ms).collect();
    assert!(matches!(lags_ms[..], [0..300, 2500..=3000]), "{lags_ms:?}");
}

#[test]
fn receipts_stay_prompt_after_a_change_of_head() {
    let (mut net, _) = with_deposed_head();
    for _ in 0..12 {
        assert_receipts_are_prompt(&mut net);
        net.run(ms(500));
    }
}

#[test]
fn a_replaced_intake_that_gets_its_index_back_waits_out_the_leases_on_its_successors_answers() {
    let mut net = Net::new(3);
    let no_detours = |net: &mut Net| net.drop_if(|packet| packet.kind() == kind::FORWARD);
    no_detours(&mut net);
    net.cut(0, 2);
    net.run(ms(500));
    net.isolate(&[0]);
    let (successor, server) = (net.add_intake(0), net.add_server("north"));
    net.cut(0, successor);
    [0, 1, successor].into_iter().for_each(|intake| net.cut(server, intake));
    net.run(secs(3));
    // The server's lease comes to rest on intake 2 and the successor alone.
    net.cut(1, 2);
    net.run(secs(11));
    net.drop_if(|packet| packet.to == 2 && packet.carries_frames());
    let purge = net.acknowledged_purge(1);
    net.run(ms(200));
    net.crash(successor);

    let keep_from_the_server = |net: &mut Net| {
        net.heal();
        no_detours(net);
        net.drop_if(|packet| packet.to == 2 && packet.carries_frames());
        [(server, 0), (server, 1), (1, 2)].into_iter().for_each(|(a, b)| net.cut(a, b));
    };
    // The old process copies the purge from intake 1 before it hears of intake 2.
    keep_from_the_server(&mut net);
    net.cut(0, 2);
    net.run(secs(3));
    keep_from_the_server(&mut net);
    assert_waits_for(&mut net, server, purge);
    assert_eq!((net.state(0), net.intake_status(0).epoch), (IntakeState::Accepting, 3));
}

/// The purge takes 100 ms to the far city, and word of it as long to come back.
#[test]
fn a_receipt_takes_little_more_than_the_round_trip_to_the_farthest_head() {
    let mut net = Net::new(3);
    let [head] = net.add_city("north");
    [(0, 1), (0, 2), (1, 2), (head, 0), (head, 2)]
        .into_iter()
        .for_each(|(a, b)| net.set_delay(a, b, ms(100)));
    // Intakes 1 and 2 each have a city, so neither can settle the purge before it has heard from the other.
    let [other] = net.add_city("south");
    [(other, 0), (other, 1), (other, head)].into_iter().for_each(|(a, b)| net.set_delay(a, b, ms(100)));
    net.run(secs(12));
    for _ in 0..20 {
        let purge = net.submit(0, 1);
        let is_done = |net: &Net| matches!(net.outcome(purge), Some(Ok(id)) if id.is_within(net[0].intake().unwrap().done()));
        net.run_until(ms(260), is_done);
        net.run(ms(7));
    }
}

#[test]
fn an_intake_that_is_stopped_holds_up_receipts_only_for_a_head_that_it_could_not_hand_over() {
    for is_cut_off in [false, true] {
        let mut net = Net::new(3);
        let head = net.add_server("north");
        (1..3).for_each(|intake| net.set_delay(head, intake, ms(30)));
        net.run(secs(2));
        if is_cut_off {
            net.isolate(&[head]);
        }
        net.stop_intake(0);
        let purge = net.acknowledged_purge(1);
        let took = net.run_until(secs(11), |net| net.is_done(purge));
        assert_eq!(took > ms(200), is_cut_off, "{took:?}");
    }
}

fn add_unguarded_cache(net: &mut Net) -> NodeId {
    let [server, _neighbour] = net.add_city("north");
    let keys = intake_keys().enrol(ServerId::named("bare"));
    net[server].config.credentials = Credentials::Server(EdgeKeys { name: "bare".into(), ..keys });
    net.restart(server);
    net[server].server_mut().unwrap().set_symptoms([Symptom::CacheUnguarded]);
    net.run(secs(1));
    server
}

fn saved_purge(net: &mut Net) -> PurgeId {
    let purge = net.acknowledged_purge(1);
    net.outcome(purge).unwrap().unwrap()
}

/// Whether no running intake's receipt says `done`.
fn is_held(net: &Net, purge: PurgeId) -> bool {
    (0..3).all(|node| net[node].intake().is_none_or(|it| !it.receipt(net[node].now(), purge, None, 0).done))
}

#[test]
fn an_unguarded_cache_holds_later_receipts_until_it_is_mended() {
    let mut net = Net::new(3);
    let earlier = saved_purge(&mut net);
    net.run(secs(1));
    let server = add_unguarded_cache(&mut net);
    let purge = saved_purge(&mut net);
    net.run_while(secs(30), |net| is_held(net, purge) && !is_held(net, earlier));
    let receipt = net.with_intake(0, |intake, now, _| intake.receipt(now, purge, None, 0));
    assert_eq!((receipt.applied, receipt.pending, receipt.unguarded), (1, 1, 1));
    net[server].server_mut().unwrap().set_symptoms([]);
    net.run_until(ms(600), |net| !is_held(net, purge));
}

#[test]
fn a_receipt_that_was_done_before_a_hold_counts_nobody_as_pending() {
    let mut net = Net::new(3);
    let server = add_unguarded_cache(&mut net);
    net[server].server_mut().unwrap().set_symptoms([]);
    net.run(secs(10));
    let earlier = saved_purge(&mut net);
    net.run(secs(1));
    net[server].server_mut().unwrap().set_symptoms([Symptom::CacheUnguarded]);
    net.run(secs(1));
    let later = saved_purge(&mut net);
    let counts = [earlier, later].map(|purge| {
        let receipt = net.with_intake(0, |intake, now, _| intake.receipt(now, purge, None, 0));
        (receipt.done, receipt.unguarded, receipt.held_by.is_some())
    });
    assert_eq!(counts, [(true, 0, false), (false, 1, true)]);
    let receipt = net.with_intake(0, |intake, now, _| intake.receipt(now, earlier, None, 0));
    // The barred one is the process that had other keys.
    assert_eq!((receipt.applied, receipt.barred, receipt.pending), (2, 1, 0));
}

#[test]
fn a_suspect_cache_holds_receipts_but_not_beyond_the_lease_of_an_agent_that_dies() {
    for dies in [false, true] {
        let mut net = Net::new(3);
        let [server, _neighbour] = net.add_city("north");
        net.run(secs(11));
        net[server].server_mut().unwrap().set_symptoms([Symptom::CacheSuspect]);
        let purge = saved_purge(&mut net);
        net.run_while(secs(2), |net| is_held(net, purge));
        if dies {
            net.crash(server);
        } else {
            net[server].server_mut().unwrap().set_symptoms([Symptom::CacheDown]);
        }
        net.run_until(if dies { secs(10) } else { ms(600) }, |net| !is_held(net, purge));
    }
}

#[test]
fn nobody_is_named_as_holding_receipts_once_they_go_on() {
    for unguarded_ms in (0..8).map(|step| step * 60) {
        let mut net = Net::new(1);
        let server = add_unguarded_cache(&mut net);
        // The lease of the process that it replaced runs out.
        net.run(secs(10));
        let purge = net.acknowledged_purge(0);
        let purge = net.outcome(purge).unwrap().unwrap();
        net.run(ms(unguarded_ms));
        net[server].server_mut().unwrap().set_symptoms([Symptom::CacheDown]);
        net.run_until(ms(600), |net| net[0].intake().unwrap().receipt(net[0].now(), purge, None, 0).done);
        let receipt = net.with_intake(0, |intake, now, _| intake.receipt(now, purge, None, 0));
        assert_eq!((receipt.pending, receipt.unguarded), (0, 0), "after {unguarded_ms} ms");
        assert!(net.intake_status(0).cities[0].unguarded.is_empty());
    }
}

#[test]
fn it_holds_them_from_its_first_word_and_holds_no_change_to_the_table() {
    let mut net = Net::new(3);
    let server = add_unguarded_cache(&mut net);
    net[server].server_mut().unwrap().set_symptoms([]);
    net.run(secs(10));
    assert_receipts_are_prompt(&mut net);
    net[server].server_mut().unwrap().set_symptoms([Symptom::CacheUnguarded]);
    let (purge, version) = (saved_purge(&mut net), net.acknowledged_change(0, b"a"));
    net.run_while(secs(2), |net| is_held(net, purge));
    assert_eq!(net.table_done(), version);
}

fn assert_holder_is_named(net: &mut Net, intake: NodeId, purge: PurgeId) {
    let cities = net.intake_status(intake).cities;
    assert_eq!(Vec::from_iter(cities.iter().flat_map(|city| &city.unguarded)), ["bare"]);
    let receipt = net.with_intake(intake, |intake, now, _| intake.receipt(now, purge, None, 0));
    assert_eq!((receipt.pending, receipt.unguarded), (1, 1));
}

#[test]
fn its_hold_outlasts_its_agent_until_that_server_or_an_operator_ends_it_and_leaves_nothing_behind() {
    type Step = fn(&mut Net, NodeId);
    let cases: [(Step, Step); 3] = [
        (|net, server| net.crash(server), |net, server| net.restart(server)),
        (
            |net, server| net.isolate(&[server]),
            |net, server| {
                net[server].server_mut().unwrap().set_symptoms([]);
                net.heal();
            },
        ),
        (
            |net, server| net.crash(server),
            |net, _| {
                for intake in 0..3 {
                    net.with_intake(intake, |it, _, _| it.set_revoked([ServerId::named("bare")].into()));
                }
            },
        ),
    ];
    for (silence, end) in cases {
        let mut net = Net::new(3);
        let server = add_unguarded_cache(&mut net);
        let purge = saved_purge(&mut net);
        net.run(secs(15));
        silence(&mut net, server);
        net.run_while(secs(40), |net| is_held(net, purge));
        assert_holder_is_named(&mut net, 0, purge);
        end(&mut net, server);
        net.run_until(secs(3), |net| !is_held(net, purge));
        net.run(secs(1));
        assert!((0..3).all(|intake| net.intake_status(intake).cities[0].unguarded.is_empty()));
        assert_receipts_are_prompt(&mut net);
    }
}

#[test]
fn a_silent_agents_hold_reaches_intakes_that_missed_it_or_have_restarted() {
    let mut net = Net::new(3);
    net.isolate(&[0]);
    let server = add_unguarded_cache(&mut net);
    net.run(secs(5));
    let purge = saved_purge(&mut net);
    net.crash(server);
    net.run(secs(15));
    net.heal();
    for intake in 0..3 {
        net.run_while(secs(15), |net| is_held(net, purge));
        assert_holder_is_named(&mut net, 0, purge);
        net.restart(intake);
    }
    net.run_while(secs(15), |net| is_held(net, purge));
    net.restart(server);
    net.run(secs(3));
    assert!((0..3).all(|it| net.with_intake(it, |intake, now, _| intake.receipt(now, purge, None, 0).done)));
}

#[test]
fn an_intake_that_was_away_when_a_hold_ended_does_not_bring_it_back() {
    let restart = |net: &mut Net, intake: NodeId, holds| {
        net.restart(intake);
        net.with_intake(intake, |intake, _, _| intake.recall_receipt_blocks(holds));
        net.run(secs(10));
    };
    for others_restart in [false, true] {
        let mut net = Net::new(3);
        let server = add_unguarded_cache(&mut net);
        net.run(secs(2));
        let outdated = net[0].intake().unwrap().holds();
        net.crash(0);
        net[server].server_mut().unwrap().set_symptoms([]);
        net.run(secs(3));
        net.crash(server);
        for intake in (1..3).filter(|_| others_restart) {
            let holds = net[intake].intake().unwrap().holds();
            restart(&mut net, intake, holds);
        }
        restart(&mut net, 0, outdated);
        let purge = saved_purge(&mut net);
        net.run(secs(2));
        for intake in 0..3 {
            let receipt = net.with_intake(intake, |intake, now, _| intake.receipt(now, purge, None, 0));
            assert!(receipt.done && receipt.unguarded == 0, "at {intake}, {others_restart}");
        }
    }
}

#[test]
fn a_former_agents_hold_that_an_intake_brings_back_does_not_end_the_present_one() {
    let mut net = Net::new(3);
    let server = add_unguarded_cache(&mut net);
    net.run(secs(2));
    let outdated = net[0].intake().unwrap().holds();
    net.crash(0);
    for _ in 0..2 {
        net.restart(server);
        net[server].server_mut().unwrap().set_symptoms([Symptom::CacheUnguarded]);
        net.run(secs(11));
    }
    net.crash(server);
    // This intake learns of the present hold again, but not that the former one has ended.
    net.restart(1);
    net.run(secs(12));
    net.hold_if(|packet| packet.to == 0);
    net.restart(0);
    net.with_intake(0, |intake, _, _| intake.recall_receipt_blocks(outdated));
    net.run(secs(1));
    net.heal();
    net.run(secs(10));
    let purge = saved_purge(&mut net);
    net.run(secs(15));
    for intake in 0..3 {
        assert!(!net.with_intake(intake, |intake, now, _| intake.receipt(now, purge, None, 0)).done);
    }
    net.restart(server);
    net.run_until(secs(15), |net| !is_held(net, purge));
}

#[test]
fn it_outlasts_a_restart_of_its_agent_and_late_asks_of_the_former_process() {
    let mut net = Net::new(3);
    let server = add_unguarded_cache(&mut net);
    net[server].server_mut().unwrap().set_symptoms([]);
    net.run(secs(2));
    net.hold_if(move |packet| packet.from == server);
    net.run(secs(2));
    net.heal();
    net.restart(server);
    net[server].server_mut().unwrap().set_symptoms([Symptom::CacheUnguarded]);
    net.run(secs(1));
    let purge = saved_purge(&mut net);
    net.release();
    net.run_while(secs(12), |net| is_held(net, purge));
    net.restart(server);
    net[server].server_mut().unwrap().set_symptoms([Symptom::CacheUnguarded]);
    net.run_while(secs(12), |net| is_held(net, purge));
}

#[test]
fn it_outlasts_intakes_that_restart_stall_or_are_cut_off() {
    let faults: [fn(&mut Net); 4] = [
        |net| (0..3).for_each(|intake| net.restart(intake)),
        |net| {
            let succession = net.stop_intake(0).unwrap();
            net.restart(0);
            net.with_intake(0, |intake, _, _| intake.succeed(succession));
        },
        |net| net[0].is_paused = true,
        |net| net.isolate(&[0]),
    ];
    for fault in faults {
        let mut net = Net::new(3);
        add_unguarded_cache(&mut net);
        net.run(secs(10));
        let purge = saved_purge(&mut net);
        fault(&mut net);
        net.run_while(secs(15), |net| is_held(net, purge));
        net[0].is_paused = false;
        net.heal();
        net.run_while(secs(15), |net| is_held(net, purge));
    }
}

#[test]
fn a_restarted_intake_listens_only_briefly() {
    let mut net = Net::new(3);
    net.add_city::<2>("north");
    net.run(secs(10));
    let succession = net.stop_intake(0).unwrap();
    net.restart(0);
    net.with_intake(0, |intake, _, _| intake.succeed(succession));
    net.settle();
    let purge = net.acknowledged_purge(0);
    let purge = net.outcome(purge).unwrap().unwrap();
    net.run_until(ms(900), |net| net[0].intake().unwrap().receipt(net[0].now(), purge, None, 0).done);
}

/// Its own timers began at its start, so they would end later.
#[test]
fn a_restarted_intake_says_done_as_soon_as_the_others_have_outwaited_a_dead_server() {
    let mut net = Net::new(3);
    let [_, dead] = net.add_city("north");
    net.crash(dead);
    let purge = saved_purge(&mut net);
    net.run(secs(5));
    net.restart(0);
    net.run_until(secs(5), |net| !is_held(net, purge));
    net.run_until(ms(200), |net| net[0].intake().unwrap().receipt(net[0].now(), purge, None, 0).done);
}
