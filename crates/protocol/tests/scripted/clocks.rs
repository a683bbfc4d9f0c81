//! One bad clock, anywhere. The network itself fails a script in which a purge is dated early, or a server
//! serves without a purge that is done or 10 s old.

use std::time::Duration;

use larkspur_types::{STALENESS_BOUND, lease_term};

use crate::network::{Fate, Net, NodeId, Told, address, kind, ms, secs};

/// The most that Linux lets a time daemon slew, each way, and then rates that only a fault gives.
pub const SLEWED: [f64; 2] = [0.9, 1.1];
pub const WILD: [f64; 3] = [0.0, 0.3, 5.0];

pub fn network() -> (Net, [NodeId; 2], NodeId) {
    let mut net = Net::new(3);
    let north = net.add_city("north");
    let [south] = net.add_city("south");
    (net, north, south)
}

/// How long before it was applied the server dated its newest purge.
pub fn lateness(net: &Net, server: NodeId) -> Duration {
    let newest = net[server].host.told.iter().rev().find_map(|(at, told)| match told {
        Told::Apply { frame, dates } if frame.purges().len() > 0 => Some((*at, dates.drop_by)),
        _ => None,
    });
    let (applied, drop_by) = newest.expect("a purge was applied");
    net[server].now() - (net.now() - applied) - drop_by
}

#[test]
fn a_prompt_purge_is_dated_on_arrival_whatever_any_clock_has_done() {
    for rate in SLEWED.into_iter().chain(WILD) {
        for culprit in [0, 1, 3, 4] {
            let (mut net, [head, member], south) = network();
            net[culprit].set_clock_rate(rate);
            net.run(if rate == 0.0 { ms(800) } else { secs(6) });
            net[culprit].set_clock_rate(1.0);
            net.settle();
            net.run(secs(1));
            let purge = net.acknowledged_purge(0);
            net.run_until(secs(1), |net| {
                [head, member, south].iter().all(|&server| !net.lacks(server, purge))
            });
            for server in [head, member, south] {
                assert_eq!(lateness(&net, server), Duration::ZERO, "node {culprit} at rate {rate}");
            }
        }
    }
}

#[test]
fn a_late_purge_is_never_dated_early_when_either_clock_errs_before_or_after_it() {
    for rate in SLEWED.into_iter().chain(WILD) {
        for (is_intake, errs_first) in [(true, true), (true, false), (false, true), (false, false)] {
            let (mut net, _, south) = network();
            let culprit = if is_intake { 0 } else { south };
            net.isolate(&[south]);
            let mut purge = None;
            for is_erring in [errs_first, !errs_first] {
                net[culprit].set_clock_rate(if is_erring { rate } else { 1.0 });
                net.run(secs(5));
                net[culprit].set_clock_rate(1.0);
                net.run(secs(1));
                purge = purge.or_else(|| Some(net.acknowledged_purge(0)));
                net.excused = if culprit == south { vec![south] } else { Vec::new() };
            }
            // A server with a slow clock is excused for its lease, and not for its dates.
            net.run(secs(10));
            net.excused.clear();
            net.heal();
            net.run_until(secs(5), |net| !net.lacks(south, purge.unwrap()));
        }
    }
}

#[test]
fn copies_fetched_in_a_split_survive_earlier_purges_even_if_their_intake_has_died_or_another_has_restarted() {
    for fate in [(|_| {}) as fn(&mut Net), |net| net.crash(0), |net| net.restart(1)] {
        let mut net = Net::new(5);
        let [server] = net.add_city("south");
        net.isolate(&[server]);
        net.run(secs(2));
        let (issued, purge) = (net.now(), net.acknowledged_purge(0));
        net.run(secs(2));
        fate(&mut net);
        net.run(secs(12));
        net.heal();
        net.run_until(secs(5), |net| !net.lacks(server, purge));
        assert!(net.now() - issued - lateness(&net, server) < ms(400));
    }
}

#[test]
fn a_cut_off_server_stops_serving_in_time_with_its_own_clock_slewed_one_way_and_all_others_the_other() {
    let (mut net, [_, member], _) = network();
    net.ids().for_each(|node| net[node].set_clock_rate(if node == member { 0.9 } else { 1.1 }));
    net.run(secs(2));
    net.isolate(&[member]);
    let purge = net.acknowledged_purge(0);
    net.run_until(STALENESS_BOUND, |net| net.is_done(purge));
    assert!(!net.is_serving(member));
}

#[test]
fn a_cut_off_head_whose_clock_crawls_cannot_keep_its_members_confirmed() {
    let (mut net, [head, member], _) = network();
    net.excused.push(head);
    net[head].set_clock_rate(0.05);
    net.isolate(&[head, member]);
    net.acknowledged_purge(0);
    net.run_until(lease_term(STALENESS_BOUND), |net| !net.is_serving(member));
}

#[test]
fn one_racing_clock_cannot_end_the_wait_for_a_cut_off_server() {
    for culprit in 0..4 {
        let (mut net, [_, member], _) = network();
        net.isolate(&[member]);
        net[culprit].set_clock_rate(5.0);
        let purge = net.acknowledged_purge(0);
        net.run_until(secs(11), |net| net.is_done(purge));
        assert!(!net.is_serving(member), "node {culprit}");
    }
}

#[test]
fn only_clocks_that_disagree_are_counted_and_shown() {
    let (mut net, [head, member], south) = network();
    net.set_delay(head, member, ms(30));
    net.run(secs(5));
    assert!(net.ids().all(|node| net.status(node).counters.clock_disagreements == 0));

    net[south].set_clock_rate(1.01);
    net.run(secs(5));
    assert!(net.status(south).counters.clock_disagreements > 0);
    assert!(net.status(south).clock_disagreements[0].gained_ms < 0);
    assert_eq!(net.status(head).clock_disagreements, []);
}

#[test]
fn a_late_frame_that_overtakes_every_digest_is_not_taken_for_a_prompt_one() {
    let (mut net, [head, member], _) = network();
    net.isolate(&[head, member]);
    let (issued, purge) = (net.now(), net.acknowledged_purge(0));
    net.run(ms(1500));
    net.heal();
    net.drop_if(move |packet| packet.to == member && !packet.carries_frames());
    net.run_until(ms(100), |net| !net.lacks(member, purge));
    assert!(net.now() - issued - lateness(&net, member) < ms(700));
}

#[test]
fn a_late_purge_is_not_dated_early_after_an_outage_of_every_intake_and_a_slew() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    net.isolate(&[server]);
    (0..3).for_each(|intake| net.crash(intake));
    net.run(secs(10));
    (0..3).for_each(|intake| net.restart(intake));
    net.run(secs(2));
    net[0].set_clock_rate(1.08);
    let purge = net.acknowledged_purge(0);
    net.run(secs(20));
    net.heal();
    net.run_until(secs(5), |net| !net.lacks(server, purge));
}

#[test]
fn servers_do_without_an_intake_or_a_head_whose_clock_has_stopped() {
    for culprit in [0, 3] {
        let (mut net, [_, member], south) = network();
        net.excused.push(culprit);
        net[culprit].set_clock_rate(0.0);
        net.run_while(secs(20), |net| net.is_serving(member) && net.is_serving(south));
    }
}

#[test]
fn copies_fetched_in_a_split_survive_earlier_purges_although_every_intake_was_down() {
    let mut net = Net::new(3);
    let [south] = net.add_city("south");
    net.isolate(&[south]);
    (0..3).for_each(|intake| net.crash(intake));
    net.run(secs(10));
    (0..3).for_each(|intake| net.restart(intake));
    net.run(secs(2));
    let (issued, purge) = (net.now(), net.acknowledged_purge(0));
    net.run(secs(5));
    net.heal();
    net.run_until(secs(5), |net| !net.lacks(south, purge));
    assert!(net.now() - issued - lateness(&net, south) < ms(400));
}

#[test]
fn a_racing_relay_cannot_hide_what_a_dead_intakes_clock_lost() {
    for (relay_rate, delay_ms) in [(1.5, 1), (3.0, 1), (20.0, 1), (3.0, 100)] {
        let mut net = Net::new(5);
        let [server] = net.add_city("north");
        (2..5).for_each(|other| net.set_delay(1, other, ms(delay_ms)));
        net.isolate(&[server]);
        net[0].set_clock_rate(0.3);
        net.run(secs(6));
        let purge = net.acknowledged_purge(0);
        net.crash(0);
        net[1].set_clock_rate(relay_rate);
        net.run(secs(3));
        net.heal();
        (2..5).for_each(|other| net.set_delay(server, other, ms(200)));
        net.run_until(secs(5), |net| !net.lacks(server, purge));
    }
}

#[test]
fn readings_that_waited_out_a_pause_in_the_queue_do_not_make_the_next_gap_late() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    net[server].is_paused = true;
    net.run_with_purges(ms(500), 0, ms(50));
    net.crash(0);
    net.run(secs(20));
    net[server].is_paused = false;
    net.run(secs(2));
    net.isolate(&[server]);
    net.restart(0);
    net.run(secs(3));
    let (issued, purge) = (net.now(), net.acknowledged_purge(0));
    net.run(secs(10));
    net.heal();
    net.run_until(secs(5), |net| !net.lacks(server, purge));
    assert!(net.now() - issued - lateness(&net, server) < ms(400));
}

#[test]
fn the_only_intake_checks_its_waits_against_a_head() {
    let mut net = Net::new(1);
    let ([_], [south]) = (net.add_city("north"), net.add_city("south"));
    net.run(secs(10));
    net.isolate(&[south]);
    net[0].set_clock_rate(5.0);
    let purge = net.acknowledged_purge(0);
    net.run_until(secs(11), |net| net.is_done(purge));
    assert!(!net.is_serving(south));
}

#[test]
fn the_only_intake_ends_a_wait_as_soon_as_a_server_that_it_had_heard_shows_it() {
    let mut net = Net::new(1);
    let [server] = net.add_city("north");
    net[0].set_clock_rate(5.0);
    net.run(secs(1));
    net.isolate(&[server]);
    let purge = net.acknowledged_purge(0);
    net.run_while(secs(8), |net| !net.is_done(purge));
    net.heal();
    net.run_until(secs(2), |net| net.is_done(purge));
}

#[test]
fn the_only_intake_ends_no_wait_by_its_own_clock() {
    for rate in [5.0, 61.0, 1000.0] {
        let mut net = Net::new(1);
        let [server] = net.add_city("north");
        net.isolate(&[server]);
        net.crash(0);
        net.restart(0);
        net[0].set_clock_rate(rate);
        net.run_until(secs(1), |net| net.takes_tokens(0));
        let purge = net.acknowledged_purge(0);
        net.run_while(ms(2500), |net| !net.is_done(purge));
        net[0].set_clock_rate(1.0);
        net.heal();
        net.run_until(secs(11), |net| net.is_done(purge));
    }
}

#[test]
fn a_servers_goodbye_is_no_reading_of_its_clock() {
    let mut net = Net::new(1);
    let ([north], [south]) = (net.add_city("north"), net.add_city("south"));
    net.run(secs(10));
    net.isolate(&[south]);
    net[0].set_clock_rate(10.0);
    let purge = net.acknowledged_purge(0);
    net.run(ms(500));
    net.leave(north);
    net.run_while(secs(4), |net| !net.is_done(purge));
}

#[test]
fn one_intakes_racing_clock_does_not_set_anothers_at_a_restart() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    net.isolate(&[server]);
    net[0].set_clock_rate(0.3);
    net.run(secs(4));
    let purge = net.acknowledged_purge(0);
    net[0].set_clock_rate(1.0);
    net[1].set_clock_rate(5.0);
    // Intake 1 hears the last reading, and is the first to tell of it.
    net.set_delay(0, 2, ms(50));
    net.run(ms(200));
    net.crash(0);
    net.run(secs(2));
    net.restart(0);
    net.run(secs(2));
    net.heal();
    net.run_until(secs(5), |net| !net.lacks(server, purge));
}

#[test]
fn a_server_that_was_frozen_with_its_clock_stops_serving_at_its_first_word_from_an_intake() {
    let (mut net, _, south) = network();
    net.excused.push(south);
    net.isolate(&[south]);
    net[south].set_clock_rate(0.0);
    let purge = net.acknowledged_purge(0);
    net.run_until(secs(11), |net| net.is_done(purge));
    net[south].set_clock_rate(1.0);
    net.heal();
    net.drop_if(move |packet| packet.to == south && packet.carries_frames());
    assert!(net.is_serving(south), "the script has missed its aim");
    net.run_until(ms(300), |net| !net.is_serving(south));
    net.excused.clear();
    net.run(secs(1));
    net.heal();
    net.run_until(secs(5), |net| net.is_serving(south));
}

/// After the heal, the purge must not drop what the server fetched a second after it. Word of the clocks comes last.
#[track_caller]
pub fn assert_dated_despite_the_split(net: &mut Net, server: NodeId, intake: NodeId, wait: Duration) {
    let (issued, purge) = (net.now(), net.acknowledged_purge(intake));
    net.run(wait);
    net.heal();
    let until = net.now() + ms(400);
    net.drop_if(move |packet| {
        packet.sent < until && matches!(packet.kind(), kind::REPORT | kind::LEASE_GRANTS | kind::LEASE_GRANT)
    });
    net.run_with_purges(secs(3), intake, ms(20));
    assert!(!net.lacks(server, purge));
    let dated = net[server].host.told.iter().find_map(|(_, told)| match told {
        Told::Apply { frame, dates } if frame.purges().any(|it| it.to_bytes() == purge.to_le_bytes()) => {
            Some(net.now() - (net[server].now() - dates.drop_by))
        }
        _ => None,
    });
    let late = dated.unwrap() - issued;
    assert!(late < ms(400), "it drops bodies from {late:?} after the purge");
}

#[test]
fn a_cut_off_intake_does_not_push_on_the_old_frames_of_an_epoch_that_it_has_not_heard_of() {
    let mut net = Net::new(5);
    let ([north], [south]) = (net.add_city("north"), net.add_city("south"));
    [0, 1, 2, 3, north].into_iter().for_each(|other| net.set_delay(other, south, ms(100)));
    net.run(secs(3));
    net.isolate(&[4, south]);
    net.run(secs(1));
    net.restart(0);
    net.run_until(secs(5), |net| net.takes_tokens(0));
    net.run(secs(1));
    assert_dated_despite_the_split(&mut net, south, 0, secs(4));
}

#[test]
fn a_server_that_resumes_in_a_split_takes_no_late_purge_before_it_knows_the_clock() {
    // After the shorter wait, its feeder pushes the purge on.
    for wait in [secs(4), secs(1)] {
        let (mut net, [head, member], _) = network();
        net.acknowledged_purge(0);
        net.run(secs(1));
        net.isolate(&[head, member]);
        net.run(secs(1));
        net[member].config.seeds = vec![address(head)];
        net.resume(member, net[member].server().unwrap().bookmark());
        net.run(secs(3));
        assert_dated_despite_the_split(&mut net, member, 0, wait);
    }
}

#[test]
fn a_frame_above_a_dead_intakes_hole_keeps_its_first_dates_however_often_it_comes() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    net.isolate(&[0]);
    net.submit(0, 1);
    net.run(ms(400));
    net.heal();
    net.drop_if(|packet| packet.from == 0 && !matches!(packet.kind(), kind::PUSH));
    let mut stray = 0;
    let mut pushes = net.record(|net| {
        stray = net.submit(0, 1);
        net.run(ms(2));
    });
    pushes.retain(|packet| (packet.to, packet.kind()) == (server, kind::PUSH));
    net.crash(0);
    // An earlier release hands it out for ever, so it comes again whenever the server has forgotten it.
    for _ in 0..2 {
        net.run(secs(65));
        pushes.iter().for_each(|push| net.inject(server, &push.bytes));
        net.run(ms(10));
    }
    let dates = Vec::from_iter(net[server].host.told.iter().filter_map(|(_, told)| match told {
        Told::Apply { frame, dates } if frame.purges().any(|it| it.to_bytes() == stray.to_le_bytes()) => {
            Some(dates.heard_by)
        }
        _ => None,
    }));
    assert!(dates.len() > 1, "the script has missed its aim");
    assert!(dates.iter().all(|&date| date == dates[0]), "{dates:?}");
}

#[test]
fn two_clocks_that_race_in_turn_cannot_end_the_wait_for_a_cut_off_server() {
    let (mut net, [_, member], _) = network();
    net.isolate(&[member]);
    let purge = net.acknowledged_purge(0);
    for culprit in [0, 1] {
        net[culprit].set_clock_rate(5.0);
        net.run(secs(2));
        net[culprit].set_clock_rate(1.0);
    }
    net.run_until(secs(11), |net| net.is_done(purge));
    assert!(!net.is_serving(member));
}

#[test]
fn readings_that_were_delayed_just_before_a_split_do_not_misdate_the_gap() {
    let (mut net, _, south) = network();
    net.filter(move |packet| if packet.to == south { Fate::Delay(ms(4700)) } else { Fate::Deliver });
    net.run(secs(2));
    net.isolate(&[south]);
    net.run(secs(20));
    assert_dated_despite_the_split(&mut net, south, 0, secs(20));
}

#[test]
fn a_server_with_a_true_clock_takes_prompt_purges_without_any_grant() {
    let (mut net, _, south) = network();
    net.drop_if(move |packet| packet.to == south && packet.kind() == kind::LEASE_GRANTS);
    net.run(secs(17));
    let purge = net.acknowledged_purge(0);
    net.run_until(ms(100), |net| !net.lacks(south, purge));
}

/// Only a clock could show that the copy is the later, and no clock may decide that one is served unchecked.
#[test]
fn a_copy_that_was_fetched_in_a_split_after_its_purge_keeps_its_body_and_is_checked_once() {
    let (mut net, _, south) = network();
    net.isolate(&[south]);
    let purge = net.acknowledged_purge(0);
    net.run(secs(3));
    let fetched = net[south].now();
    net.run(secs(1));
    net.heal();
    net.run_until(secs(5), |net| !net.lacks(south, purge));
    net.run(secs(5));
    let effects = net[south].host.told.iter().filter_map(|(_, told)| match told {
        Told::Apply { frame, dates } if frame.purges().len() > 0 => {
            Some((dates.drop_by > fetched, dates.heard_by > fetched))
        }
        _ => None,
    });
    assert_eq!(Vec::from_iter(effects), [(false, true)]);
}

/// The stopped intake passes on old readings as new, so the server takes the other streams' clocks to be 3 s behind.
/// A frame that is just so old then passes for prompt, if it comes before the first true reading.
#[test]
#[should_panic(expected = "a copy from after the purge is dropped")]
fn known_issue_a_split_beside_a_stopped_clock_drops_copies_from_after_their_purges() {
    for age in (2400..3800).step_by(100) {
        let mut net = Net::new(3);
        let [server] = net.add_city("north");
        net.run(secs(2));
        net.isolate(&[server]);
        net.run(ms(400));
        net.isolate(&[0]);
        net[0].set_clock_rate(0.0);
        net.run(secs(3));
        net.heal();
        net.isolate(&[0, server]);
        net.run(secs(1));
        net.isolate(&[server]);
        net[0].set_clock_rate(1.0);
        let purge = net.acknowledged_purge(1);
        net.run(ms(age));
        net.heal();
        net.drop_if(|packet| packet.kind() == kind::LEASE_GRANTS);
        net.run(secs(1));
        net.heal();
        net.run_until(secs(5), |net| !net.lacks(server, purge));
        assert!(lateness(&net, server) > secs(2), "a copy from after the purge is dropped");
    }
}

#[test]
fn grants_that_come_again_after_the_intakes_have_restarted_end_no_lease() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    let packets = net.record(|net| net.run(ms(300)));
    for intake in 0..3 {
        net.restart(intake);
        net.settle();
    }
    net.run(secs(5));
    packets.iter().filter(|packet| packet.to == server).for_each(|packet| net.inject(server, &packet.bytes));
    net.run_while(secs(2), |net| net.is_serving(server));
}
