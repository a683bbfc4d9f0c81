//! One bad clock, anywhere. The network itself fails a script in which a purge is dated early, or an edge
//! serves without a purge that is done or 10 s old.

use std::ops::Range;
use std::time::Duration;

use larkspur_types::{STALENESS_BOUND, Time, lease_term};

use crate::network::{Fate, Net, NodeId, Told, address, kind, ms, secs};

/// The most that Linux lets a time daemon slew, each way, and then rates that only a fault gives.
const SLEWED: [f64; 2] = [0.9, 1.1];
const WILD: [f64; 3] = [0.0, 0.3, 5.0];

fn network() -> (Net, [NodeId; 2], NodeId) {
    let mut net = Net::new(3);
    let north = net.add_city("north");
    let [south] = net.add_city("south");
    (net, north, south)
}

/// How long before it was applied the edge dated its newest purge.
fn lateness(net: &Net, edge: NodeId) -> Duration {
    let newest = net[edge].host.told.iter().rev().find_map(|(at, told)| match told {
        Told::Apply { frame, dates } if frame.purges().len() > 0 => Some((*at, dates.drop_by)),
        _ => None,
    });
    let (applied, drop_by) = newest.expect("a purge was applied");
    net[edge].now() - (net.now() - applied) - drop_by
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
            net.run_until(secs(1), |net| [head, member, south].iter().all(|&edge| !net.lacks(edge, purge)));
            for edge in [head, member, south] {
                assert_eq!(lateness(&net, edge), Duration::ZERO, "node {culprit} at rate {rate}");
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
            // An edge with a slow clock is excused for its lease, and not for its dates.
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
        let [edge] = net.add_city("south");
        net.isolate(&[edge]);
        net.run(secs(2));
        let (issued, purge) = (net.now(), net.acknowledged_purge(0));
        net.run(secs(2));
        fate(&mut net);
        net.run(secs(12));
        net.heal();
        net.run_until(secs(5), |net| !net.lacks(edge, purge));
        assert!(net.now() - issued - lateness(&net, edge) < ms(400));
    }
}

#[test]
fn a_cut_off_edge_stops_serving_in_time_with_its_own_clock_slewed_one_way_and_all_others_the_other() {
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
fn one_racing_clock_cannot_end_the_wait_for_a_cut_off_edge() {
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
    let [edge] = net.add_city("north");
    net.isolate(&[edge]);
    (0..3).for_each(|intake| net.crash(intake));
    net.run(secs(10));
    (0..3).for_each(|intake| net.restart(intake));
    net.run(secs(2));
    net[0].set_clock_rate(1.08);
    let purge = net.acknowledged_purge(0);
    net.run(secs(20));
    net.heal();
    net.run_until(secs(5), |net| !net.lacks(edge, purge));
}

#[test]
fn edges_do_without_an_intake_or_a_head_whose_clock_has_stopped() {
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
        let [edge] = net.add_city("north");
        (2..5).for_each(|other| net.set_delay(1, other, ms(delay_ms)));
        net.isolate(&[edge]);
        net[0].set_clock_rate(0.3);
        net.run(secs(6));
        let purge = net.acknowledged_purge(0);
        net.crash(0);
        net[1].set_clock_rate(relay_rate);
        net.run(secs(3));
        net.heal();
        (2..5).for_each(|other| net.set_delay(edge, other, ms(200)));
        net.run_until(secs(5), |net| !net.lacks(edge, purge));
    }
}

#[test]
fn readings_that_waited_out_a_pause_in_the_queue_do_not_make_the_next_gap_late() {
    let mut net = Net::new(3);
    let [edge] = net.add_city("north");
    net[edge].is_paused = true;
    net.run_with_purges(ms(500), 0, ms(50));
    net.crash(0);
    net.run(secs(20));
    net[edge].is_paused = false;
    net.run(secs(2));
    net.isolate(&[edge]);
    net.restart(0);
    net.run(secs(3));
    let (issued, purge) = (net.now(), net.acknowledged_purge(0));
    net.run(secs(10));
    net.heal();
    net.run_until(secs(5), |net| !net.lacks(edge, purge));
    assert!(net.now() - issued - lateness(&net, edge) < ms(400));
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
fn the_only_intake_ends_a_wait_as_soon_as_an_edge_that_it_had_heard_shows_it() {
    let mut net = Net::new(1);
    let [edge] = net.add_city("north");
    net[0].set_clock_rate(5.0);
    net.run(secs(1));
    net.isolate(&[edge]);
    let purge = net.acknowledged_purge(0);
    net.run_while(secs(8), |net| !net.is_done(purge));
    net.heal();
    net.run_until(secs(2), |net| net.is_done(purge));
}

#[test]
fn the_only_intake_ends_no_wait_by_its_own_clock() {
    for rate in [5.0, 61.0, 1000.0] {
        let mut net = Net::new(1);
        let [edge] = net.add_city("north");
        net.isolate(&[edge]);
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
fn an_edges_goodbye_is_no_reading_of_its_clock() {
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
    let [edge] = net.add_city("north");
    net.isolate(&[edge]);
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
    net.run_until(secs(5), |net| !net.lacks(edge, purge));
}

#[test]
fn an_edge_that_was_frozen_with_its_clock_stops_serving_at_its_first_word_from_an_intake() {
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

/// After the heal, the purge must not drop what the edge fetched a second after it. Word of the clocks comes last.
#[track_caller]
pub fn assert_dated_despite_the_split(net: &mut Net, edge: NodeId, intake: NodeId, wait: Duration) {
    let (issued, purge) = (net.now(), net.acknowledged_purge(intake));
    net.run(wait);
    net.heal();
    let until = net.now() + ms(400);
    net.drop_if(move |packet| {
        packet.sent < until && matches!(packet.kind(), kind::REPORT | kind::LEASE_GRANTS | kind::LEASE_GRANT)
    });
    net.run_with_purges(secs(3), intake, ms(20));
    assert!(!net.lacks(edge, purge));
    let dated = net[edge].host.told.iter().find_map(|(_, told)| match told {
        Told::Apply { frame, dates } if frame.purges().any(|it| it.to_bytes() == purge.to_le_bytes()) => {
            Some(net.now() - (net[edge].now() - dates.drop_by))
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
fn an_edge_that_resumes_in_a_split_takes_no_late_purge_before_it_knows_the_clock() {
    // After the shorter wait, its feeder pushes the purge on.
    for wait in [secs(4), secs(1)] {
        let (mut net, [head, member], _) = network();
        net.acknowledged_purge(0);
        net.run(secs(1));
        net.isolate(&[head, member]);
        net.run(secs(1));
        net[member].config.seeds = vec![address(head)];
        net.resume(member, net[member].edge().unwrap().bookmark());
        net.run(secs(3));
        assert_dated_despite_the_split(&mut net, member, 0, wait);
    }
}

#[test]
fn a_frame_above_a_dead_intakes_hole_keeps_its_first_dates_however_often_it_comes() {
    let mut net = Net::new(3);
    let [edge] = net.add_city("north");
    net.isolate(&[0]);
    net.submit(0, 1);
    net.run(ms(400));
    net.heal();
    net.drop_if(|packet| packet.from == 0 && !matches!(packet.kind(), kind::PUSH));
    let stray = net.submit(0, 1);
    net.run(ms(2));
    net.crash(0);
    net.run(secs(130));
    let dates = Vec::from_iter(net[edge].host.told.iter().filter_map(|(_, told)| match told {
        Told::Apply { frame, dates } if frame.purges().any(|it| it.to_bytes() == stray.to_le_bytes()) => {
            Some(dates.heard_by)
        }
        _ => None,
    }));
    assert!(dates.len() > 1, "the script has missed its aim");
    assert!(dates.iter().all(|&date| date == dates[0]), "{dates:?}");
}

#[test]
fn two_clocks_that_race_in_turn_cannot_end_the_wait_for_a_cut_off_edge() {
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

/// For how long before `issued`, a time on the edge's clock, the purge has bodies checked that it should drop.
fn softened(net: &Net, edge: NodeId, purge: u64, issued: Time) -> Duration {
    let dates = net[edge].host.told.iter().filter_map(|(_, told)| match told {
        Told::Apply { frame, dates } if frame.purges().any(|it| it.to_bytes() == purge.to_le_bytes()) => {
            Some(dates.drop_by)
        }
        _ => None,
    });
    issued - dates.max().expect("the purge was applied")
}

/// Until a grant comes, the edge cannot tell this from a frame that was a second on its way.
#[test]
fn a_fast_clock_that_no_grant_corrects_does_not_soften_a_prompt_purge() {
    for (rate, seconds) in [(1.08, 17), (1.1, 4), (3.0, 3)] {
        let (mut net, _, south) = network();
        net.drop_if(move |packet| packet.to == south && packet.kind() == kind::LEASE_GRANTS);
        net[south].set_clock_rate(rate);
        net.run(secs(seconds));
        let (issued, purge) = (net[south].now(), net.acknowledged_purge(0));
        net.run(secs(1));
        net[south].set_clock_rate(1.0);
        net.heal();
        net.run_until(secs(1), |net| !net.lacks(south, purge));
        assert_eq!(softened(&net, south, purge, issued), Duration::ZERO, "at rate {rate}");
    }
}

#[test]
fn an_edge_with_a_true_clock_takes_prompt_purges_without_any_grant() {
    let (mut net, _, south) = network();
    net.drop_if(move |packet| packet.to == south && packet.kind() == kind::LEASE_GRANTS);
    net.run(secs(17));
    let purge = net.acknowledged_purge(0);
    net.run_until(ms(100), |net| !net.lacks(south, purge));
}

/// Cuts an edge off for 12 s, with a purge in the middle. One clock has the first rate before it, and the second after.
fn softened_in_a_split(is_intakes: bool, rates: [f64; 2], is_busy: bool) -> Duration {
    let (mut net, _, south) = network();
    let culprit = if is_intakes { 0 } else { south };
    net.excused.push(south);
    net.isolate(&[south]);
    net[culprit].set_clock_rate(rates[0]);
    net.run(secs(5));
    net[culprit].set_clock_rate(1.0);
    net.run(secs(1));
    let (issued, purge) = (net[south].now(), net.acknowledged_purge(0));
    net.run(secs(1));
    net[culprit].set_clock_rate(rates[1]);
    // The frames of a busy stream are read in chunks.
    net.run_with_purges(secs(5), 0, if is_busy { ms(3) } else { secs(5) });
    net[culprit].set_clock_rate(1.0);
    net.heal();
    net.run_until(secs(5), |net| !net.lacks(south, purge));
    softened(&net, south, purge, issued)
}

#[test]
fn a_clock_that_errs_one_way_in_a_split_softens_no_purge() {
    for rate in SLEWED.into_iter().chain(WILD) {
        for (is_intakes, rates) in
            [true, false].into_iter().flat_map(|it| [(it, [rate, 1.0]), (it, [1.0, rate])])
        {
            let by = softened_in_a_split(is_intakes, rates, false);
            assert_eq!(by, Duration::ZERO, "{rates:?}, on the intake: {is_intakes}");
        }
    }
    assert_eq!(softened_in_a_split(false, [1.0, 0.3], true), Duration::ZERO);
}

/// The edge hears just what it would if its clock were true and the purge earlier, and must then spare those bodies.
/// So the guarantees assume that no clock does this. The copies are still checked with the origin, as every script verifies.
#[test]
fn a_clock_that_gains_and_then_loses_in_one_split_softens_a_purge_by_no_more_than_it_gained() {
    let by = softened_in_a_split(false, [1.1, 0.9], false);
    assert!(!by.is_zero() && by <= secs(1), "{by:?}");
}

#[test]
#[should_panic(expected = "a hard purge acts as a soft one")]
fn known_issue_a_clock_that_gains_and_then_loses_softens_a_purge() {
    assert!(softened_in_a_split(false, [1.1, 0.9], false).is_zero(), "a hard purge acts as a soft one");
}

/// The stream's own intake gives no reading after the purge.
#[test]
fn a_clock_that_errs_in_a_split_in_which_the_intake_stops_softens_no_purge() {
    for (is_intakes, rate) in [(false, 1.0), (false, 1.1), (false, 3.0), (true, 0.9), (true, 0.3)] {
        let (mut net, _, south) = network();
        let culprit = if is_intakes { 0 } else { south };
        net.excused.push(south);
        net.isolate(&[south]);
        net[culprit].set_clock_rate(rate);
        net.run(secs(5));
        net[culprit].set_clock_rate(1.0);
        let (issued, purge) = (net[south].now(), net.acknowledged_purge(0));
        net.run(secs(1));
        net.crash(0);
        net.run(secs(5));
        net.heal();
        net.run_until(secs(10), |net| !net.lacks(south, purge));
        let by = softened(&net, south, purge, issued);
        assert_eq!(by, Duration::ZERO, "at rate {rate}, on the intake: {is_intakes}");
    }
}

/// The only reading from before the purge is of an earlier epoch.
#[test]
fn a_clock_that_loses_in_a_split_in_which_the_intake_restarts_softens_no_purge() {
    let (mut net, _, south) = network();
    net.excused.push(south);
    net.isolate(&[south]);
    net.restart(0);
    net.run(secs(3));
    let (issued, purge) = (net[south].now(), net.acknowledged_purge(0));
    net[south].set_clock_rate(0.9);
    net.run(secs(10));
    net[south].set_clock_rate(1.0);
    net.heal();
    net.run_until(secs(5), |net| !net.lacks(south, purge));
    assert_eq!(softened(&net, south, purge, issued), Duration::ZERO);
}

/// A new process has no reading from before the purge, and the stream's clock has crossed a restart by wall clocks.
#[test]
fn a_step_of_every_intakes_wall_clock_softens_no_purge_that_a_stopped_edge_has_missed() {
    for returning in [0..3, 1..3] {
        let (mut net, _, south) = network();
        let bookmark = net[south].edge().unwrap().bookmark();
        net.excused.push(south);
        net.isolate(&[south]);
        let (issued, purge) = (net[south].now(), net.acknowledged_purge(0));
        net.run(secs(1));
        for intake in 0..3 {
            net.crash(intake);
            net[intake].host.disk.wall_clock_step = secs(60);
        }
        returning.for_each(|intake| net.restart_process(intake));
        net.run(secs(5));
        net.resume(south, bookmark);
        net.heal();
        net.run_until(secs(10), |net| net.has_applied(south, purge));
        assert_eq!(softened(&net, south, purge, issued), Duration::ZERO);
    }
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

/// The stopped intake passes on old readings as new, so the edge takes the other streams' clocks to be 3 s behind.
/// A frame that is just so old then passes for prompt, if it comes before the first true reading.
#[test]
#[should_panic(expected = "a copy from after the purge is dropped")]
fn known_issue_a_split_beside_a_stopped_clock_drops_copies_from_after_their_purges() {
    for age in (2400..3800).step_by(100) {
        let mut net = Net::new(3);
        let [edge] = net.add_city("north");
        net.run(secs(2));
        net.isolate(&[edge]);
        net.run(ms(400));
        net.isolate(&[0]);
        net[0].set_clock_rate(0.0);
        net.run(secs(3));
        net.heal();
        net.isolate(&[0, edge]);
        net.run(secs(1));
        net.isolate(&[edge]);
        net[0].set_clock_rate(1.0);
        let purge = net.acknowledged_purge(1);
        net.run(ms(age));
        net.heal();
        net.drop_if(|packet| packet.kind() == kind::LEASE_GRANTS);
        net.run(secs(1));
        net.heal();
        net.run_until(secs(5), |net| !net.lacks(edge, purge));
        assert!(lateness(&net, edge) > secs(2), "a copy from after the purge is dropped");
    }
}

#[test]
fn grants_that_come_again_after_the_intakes_have_restarted_end_no_lease() {
    let mut net = Net::new(3);
    let [edge] = net.add_city("north");
    let packets = net.record(|net| net.run(ms(300)));
    for intake in 0..3 {
        net.restart(intake);
        net.settle();
    }
    net.run(secs(5));
    packets.iter().filter(|packet| packet.to == edge).for_each(|packet| net.inject(edge, &packet.bytes));
    net.run_while(secs(2), |net| net.is_serving(edge));
}

/// Only wall clocks may have timed the restart. It still spares what was fetched after the edge heard of it.
#[test]
fn a_purge_whose_intake_restarted_while_it_was_kept_away_drops_every_copy_until_it_is_heard_of() {
    let (mut net, _, south) = network();
    net.isolate(&[south]);
    let purge = net.acknowledged_purge(0);
    net.restart(0);
    net.run(secs(12));
    net.heal();
    net.drop_if(move |packet| packet.to == south && (packet.carries_frames() || packet.is_catch_up()));
    let healed = net[south].now();
    net.run(secs(3));
    net.heal();
    net.run_until(secs(10), |net| net.has_applied(south, purge));
    assert_eq!(softened(&net, south, purge, healed), Duration::ZERO);
    assert!(lateness(&net, south) > secs(1));
}

/// Stops every intake and sets its wall clock ahead. Once these are back, the edge must date the purge no earlier than
/// `issued`.
#[track_caller]
fn assert_step_softens_nothing(
    mut net: Net,
    edge: NodeId,
    (issued, purge): (Time, u64),
    back: Range<NodeId>,
) {
    net.run(secs(1));
    for intake in 0..3 {
        net.crash(intake);
        net[intake].host.disk.wall_clock_step = secs(20);
    }
    back.for_each(|intake| net.restart_process(intake));
    net.run(secs(5));
    net.heal();
    net.run_until(secs(30), |net| net.has_applied(edge, purge));
    assert_eq!(softened(&net, edge, purge, issued), Duration::ZERO);
}

/// Seed 9500589 of `chaos`: a grant reads the stream's clock after the frame is sealed, and before it is saved.
#[test]
fn a_step_of_wall_clocks_softens_no_purge_that_was_slow_to_be_saved() {
    let (mut net, _, south) = network();
    net.excused.push(south);
    net.run(secs(3));
    net.drop_if(move |packet| packet.involves(south) && (packet.carries_frames() || packet.is_catch_up()));
    (0..3).for_each(|intake| net[intake].host.disk.is_held = true);
    let (issued, purge) = (net[south].now(), net.submit(0, 1));
    net.run(ms(600));
    net.isolate(&[south]);
    (0..3).for_each(|intake| net[intake].host.disk.is_held = false);
    net.run_until(secs(2), |net| net.outcome(purge).is_some_and(|it| it.is_ok()));
    assert_step_softens_nothing(net, south, (issued, purge), 0..3);
}

#[test]
fn a_step_of_wall_clocks_softens_no_purge_after_an_ask_that_was_slow_on_its_way() {
    let (mut net, _, south) = network();
    net.excused.push(south);
    for node in net.ids().filter(|&it| it != south) {
        net.set_delay(south, node, ms(1000));
    }
    net.run(secs(15));
    net.isolate(&[south]);
    net.run(secs(3));
    let purge = (net[south].now(), net.acknowledged_purge(0));
    assert_step_softens_nothing(net, south, purge, 0..3);
}

/// The wall clocks are wrong at one restart, and right again at the next.
fn assert_two_steps_soften_nothing(back: Range<NodeId>) {
    let (mut net, _, south) = network();
    net.excused.push(south);
    net.run(secs(3));
    net.isolate(&[south]);
    (0..3).for_each(|intake| net.crash(intake));
    net.run(secs(20));
    // With no date on the marks, the outage counts as nothing, as it does if the wall clocks have gone back.
    (0..3).for_each(|intake| net[intake].host.disk.marks_written = None);
    (0..3).for_each(|intake| net.restart_process(intake));
    net.run(secs(5));
    let purge = (net[south].now(), net.acknowledged_purge(0));
    assert_step_softens_nothing(net, south, purge, back);
}

#[test]
fn wall_clocks_that_lose_and_then_gain_soften_no_purge() {
    assert_two_steps_soften_nothing(0..3);
}

/// No new epoch then shows that the purge's own has ended.
#[test]
fn nor_do_they_if_its_own_intake_stays_down() {
    assert_two_steps_soften_nothing(1..3);
}
