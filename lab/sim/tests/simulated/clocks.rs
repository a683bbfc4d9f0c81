//! One clock that is slewed, wild or stopped. None of it may need the checker's excuses.

use std::ops::Range;

use larkspur_scenario::{Args, Plan};

use crate::trial::{Run, Trial};

const SLEW: i32 = 83_333;
const STOPPED: i32 = -1_000_000;

fn bent(trial: Trial, node: &str, during: Range<f64>, ppm: i32) -> Trial {
    trial.fault("clock_rate", during, &format!("where = '{node}', ppm = {ppm}"))
}

fn frozen(trial: Trial, node: &str, during: Range<f64>) -> Trial {
    bent(trial, node, during.clone(), STOPPED).fault("pause", during, &format!("where = '{node}'"))
}

fn small(seconds: u32) -> Trial {
    Trial::lasting(seconds).args(|args| args.servers = Some(16))
}

#[track_caller]
fn assert_never_stale(run: &Run) {
    run.recovers();
    let mut checks = run.report.checks.iter().filter(|(name, _)| **name != "no-over-purge");
    assert!(checks.all(|(_, verdict)| verdict.excused == 0), "{}", run.report);
}

#[test]
fn a_server_that_chrony_slews_harms_nobody() {
    assert_never_stale(&bent(small(18), "frankfurt-0", 1.0..13.0, SLEW).run());
}

#[test]
fn nor_does_a_slow_intake_or_a_long_gentle_slew() {
    assert_never_stale(&bent(small(18), "washington-intake", 1.0..13.0, -SLEW).run());
    assert_never_stale(&bent(small(56), "frankfurt-0", 1.0..51.0, 10_000).run());
}

#[test]
fn an_intake_that_was_frozen_with_its_clock_stopped_harms_nobody() {
    assert_never_stale(&frozen(small(8), "washington-intake", 2.0..2.8).run());
}

#[test]
fn late_purges_and_confirmations_survive_a_clock_that_errs_during_a_split() {
    let split = || small(22).cut_off(2.0..18.0, &["eu"]);
    for (node, ppm) in [
        ("frankfurt-0", SLEW),
        ("frankfurt-0", -SLEW),
        ("washington-intake", SLEW),
        ("washington-intake", -SLEW),
        ("washington-intake", 4_000_000),
    ] {
        assert_never_stale(&bent(split(), node, 1.0..16.0, ppm).run());
    }
    assert_never_stale(&frozen(split(), "washington-intake", 8.0..11.0).run());
}

#[test]
fn a_restart_does_not_hide_what_an_intakes_clock_had_lost() {
    let split = small(22).args(|args| args.intakes = vec!["washington".into()]).cut_off(2.0..21.0, &["eu"]);
    let run = bent(split, "washington-intake", 5.0..15.0, -990_000)
        .intakes("kill", 15.0..17.0, &["washington"])
        .run();
    assert_eq!(run.report.safety_violations, 0, "{}", run.report);
    assert_eq!(run.report.checks["audit"].excused, 0, "{}", run.report);
}

/// A server that was frozen may overrun its lease, but must give no old copy once it has applied the purge.
#[track_caller]
fn assert_never_misdated(run: &Run) {
    assert_eq!(run.report.safety_violations, 0, "{}", run.report);
    for verdict in ["never-lost", "no-going-back"].map(|check| &run.report.checks[check]) {
        assert!(verdict.examined > 0 && verdict.excused == 0, "{}", run.report);
    }
}

#[test]
fn late_purges_survive_a_freeze_of_the_intake_and_then_of_the_server() {
    let intakes = ["washington", "chicago", "sao-paulo"].map(String::from).into();
    let split = small(20).args(|args| args.intakes = intakes).cut_off(2.0..20.0, &["eu"]);
    assert_never_misdated(
        &frozen(frozen(split, "washington-intake", 4.0..5.0), "frankfurt-0", 16.0..17.0).run(),
    );
}

#[test]
fn late_purges_survive_a_restart_behind_a_slow_link_and_a_freeze_of_the_server() {
    let restart = small(24)
        .cut_off(2.0..24.0, &["eu"])
        .fault("delay", 3.0..9.0, "where = 'washington-intake', ms = 700")
        .intakes("kill", 5.0..6.0, &["washington"]);
    assert_never_misdated(&frozen(restart, "frankfurt-0", 20.0..22.0).run());
}

#[test]
fn late_purges_survive_damaged_logs_and_intakes_whose_clocks_then_gain() {
    let cities = ["washington", "chicago", "frankfurt", "osaka", "sao-paulo", "sydney", "johannesburg"];
    let trial = Trial::lasting(20)
        .args(|args| {
            (args.servers, args.seed, args.intakes) = (Some(24), 18, cities.map(String::from).into())
        })
        .fault("corrupt", 0.482..6.457, "where = 'all', role = 'intake', count = 3")
        .cut_off(6.486..26.02, &["as"])
        .fault("clock_rate", 11.678..25.0, &format!("where = 'all', role = 'intake', ppm = {SLEW}"));
    assert_never_misdated(&trial.run());
}

#[test]
fn a_wall_clock_that_is_stepped_while_the_only_intake_is_down_costs_no_right_answer() {
    for step_ms in [-3_600_000, 0, 3_600_000] {
        let run = small(30)
            .args(|args| args.intakes = vec!["washington".into()])
            .cut_off(2.0..29.0, &["eu"])
            .intakes("kill", 18.0..24.0, &["washington"])
            .fault("clock_step", 20.0..30.0, &format!("where = 'washington-intake', ms = {step_ms}"))
            .run();
        assert_never_misdated(&run);
        run.passes(&["no-over-purge"]);
    }
}

#[test]
fn a_frozen_server_gives_no_old_copy_if_its_wall_clock_is_put_right_before_it_wakes() {
    let excused = |step_ms: u32| {
        let run = frozen(small(22), "frankfurt-0", 3.0..15.0)
            .cut_off(3.0..22.0, &["frankfurt-0"])
            .fault("clock_step", 14.9..30.0, &format!("where = 'frankfurt-0', ms = {step_ms}"))
            .run();
        assert_never_misdated(&run);
        ["receipt", "bounded-staleness"].map(|check| run.report.checks[check].excused)
    };
    assert_ne!(excused(0), [0, 0], "the trial has missed its aim");
    assert_eq!(excused(12_000), [0, 0]);
}

/// The wiped intakes' stream clocks go on from their peers' estimates.
#[test]
fn a_third_intakes_slow_clock_dates_no_purge_of_a_wiped_one_late() {
    for seed in 5500130..5500160 {
        let args = Args { seed, ..Args::scenario("tests/simulated/slow-third-clock.toml") };
        let checks = Run::of(Plan::new(&args).unwrap(), 1).report.checks;
        assert_eq!(checks["bounded-staleness"].violations, 0);
        assert_eq!(
            checks["no-over-purge"].violations, 0,
            "a body that was fetched after its purge is dropped"
        );
    }
}
