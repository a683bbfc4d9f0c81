//! A hard purge that is dated too early acts as a soft one on the copies fetched in between. No bad clock may cause that.

use std::ops::Range;
use std::time::Duration;

use larkspur_types::Time;

use crate::clocks::{SLEWED, WILD, lateness, network};
use crate::network::{Net, NodeId, Told, kind, ms, secs};

/// For how long before `issued`, a time on the server's clock, the purge has bodies checked that it should drop.
fn softened(net: &Net, server: NodeId, purge: u64, issued: Time) -> Duration {
    let dates = net[server].host.told.iter().filter_map(|(_, told)| match told {
        Told::Apply { frame, dates } if frame.purges().any(|it| it.to_bytes() == purge.to_le_bytes()) => {
            Some(dates.drop_by)
        }
        _ => None,
    });
    issued - dates.max().expect("the purge was applied")
}

/// Until a grant comes, the server cannot tell this from a frame that was a second on its way.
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

/// Cuts a server off for 12 s, with a purge in the middle. One clock has the first rate before it, and the second after.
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

/// The server hears just what it would if its clock were true and the purge earlier, and must then spare those bodies.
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
fn a_step_of_every_intakes_wall_clock_softens_no_purge_that_a_stopped_server_has_missed() {
    for returning in [0..3, 1..3] {
        let (mut net, _, south) = network();
        let bookmark = net[south].server().unwrap().bookmark();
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

/// Stops every intake and sets its wall clock ahead. Once these are back, the server must date the purge no earlier than
/// `issued`.
#[track_caller]
fn assert_step_softens_nothing(
    mut net: Net,
    server: NodeId,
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
    net.run_until(secs(30), |net| net.has_applied(server, purge));
    assert_eq!(softened(&net, server, purge, issued), Duration::ZERO);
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

/// Only wall clocks may have timed the restart. It still spares what was fetched after the server heard of it.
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
