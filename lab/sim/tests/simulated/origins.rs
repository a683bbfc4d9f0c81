//! Origins that change while servers miss the news. The check of receipts fails any read by a former origin after `done`.

use std::ops::Range;

use larkspur_scenario::Args;
use larkspur_sim::Sweep;

use crate::trial::{Run, Trial};

fn small(seconds: u32) -> Trial {
    Trial::lasting(seconds).args(|args| args.servers = Some(16))
}

/// When the first and the last receipt was done, in seconds, of the publisher's purges that were sent in this time.
#[track_caller]
fn done_s(run: &Run, publisher: u32, sent_s: Range<f64>) -> (f64, f64) {
    let record = &run.outcome.record;
    let is_meant = |request| {
        let mut attempts = record.attempts.iter().filter(|it| it.request == request && it.saved().is_some());
        attempts.any(|it| it.publisher == publisher && sent_s.contains(&(it.sent_us as f64 / 1e6)))
    };
    let receipts = record.receipts.iter().filter(|it| is_meant(it.request));
    let times = receipts.map(|it| it.done_us.map_or(f64::INFINITY, |done_us| done_us as f64 / 1e6));
    times.map(|it| (it, it)).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))).expect("some receipt was asked for")
}

#[test]
fn a_step_of_the_wall_clock_fails_no_read() {
    let run = small(8).fault("clock_step", 3.0..8.0, "where = 'all', role = 'edge', ms = 3000").run();
    run.is_safe().passes(&["not-hiding"]);
}

#[test]
fn with_no_fault_but_loss_a_change_of_origin_holds_receipts_for_a_moment() {
    let run = small(12).lossy(0.0..12.0).change("set_origin", 3.0, "publisher = 0").run();
    assert!(done_s(run.recovers(), 0, 3.0..5.0).1 < 6.0, "{}", run.report);
}

#[test]
fn a_region_that_is_cut_off_holds_only_that_publishers_receipts_until_the_heal() {
    let run = small(40).cut_off(2.0..30.0, &["eu"]).change("set_origin", 3.0, "publisher = 0").run();
    run.recovers().revalidates(12.0..29.0, &["eu"]).passes(&["receipt-time"]);
    let (first, last) = done_s(&run, 0, 4.0..25.0);
    assert!(first > 30.0 && last < 35.0, "{first} to {last}");
    assert!(done_s(&run, 1, 14.0..20.0).1 < 22.0);
}

/// The lease lasts 15 s with its time for renewal, and the wait is four steps of 8 s.
#[test]
fn or_until_its_leases_have_run_out() {
    let trial = small(60).origin_lease_s(10).cut_off(2.0..58.0, &["eu"]);
    let run = trial.change("set_origin", 3.0, "publisher = 0").run();
    let (first, last) = done_s(run.is_safe(), 0, 4.0..20.0);
    assert!(first > 17.0 && last < 37.0, "{first} to {last}");
}

#[test]
fn no_restart_of_the_intakes_ends_the_wait_or_outlasts_the_heal() {
    let one_by_one = |trial: Trial, kind| {
        let cities = ["washington", "chicago", "san-jose", "tokyo", "osaka"];
        (0..).zip(cities).fold(trial, |trial, (turn, city)| {
            let at_s = 5.0 + 12.0 * f64::from(turn);
            trial.intakes(kind, at_s..at_s + 1.0, &[city])
        })
    };
    let trial = || small(100).cut_off(2.0..80.0, &["oc"]).change("set_origin", 66.0, "publisher = 0");
    let power_cut =
        trial().intakes("kill", 5.0..6.0, &["all"]).intakes("wipe", 5.0..6.0, &["tokyo", "osaka"]);
    for trial in [one_by_one(trial(), "wipe"), one_by_one(trial(), "rollback"), power_cut] {
        let run = trial.run();
        let (first, last) = done_s(run.is_safe(), 0, 67.0..78.0);
        assert!(first > 80.0 && last < 85.0, "{first} to {last}");
    }
}

#[test]
fn servers_that_crash_and_return_hold_up_no_later_change() {
    let trial = small(30).fault("kill", 2.0..4.0, "where = 'all', role = 'edge', percent = 50");
    let trial = trial.fault("leave", 8.0..29.0, "where = 'all', role = 'edge', percent = 50");
    let run = trial.change("set_origin", 15.0, "publisher = 0").run();
    assert!(done_s(run.is_safe(), 0, 15.0..18.0).1 < 20.0);
}

#[test]
fn agents_are_not_waited_for() {
    let run = small(30).agents().cut_off(2.0..29.0, &["oc"]).change("set_origin", 3.0, "publisher = 0").run();
    assert!(done_s(run.is_safe(), 0, 4.0..10.0).1 < 14.0);
}

#[test]
fn a_quick_set_of_seeds_is_safe() {
    let sweep = Sweep::run(&Args::scenario("tests/simulated/origins-in-chaos.toml"), 0..24, None).unwrap();
    assert!(sweep.is_safe() && sweep.checks["receipt"].examined > 0, "{sweep}");
}
