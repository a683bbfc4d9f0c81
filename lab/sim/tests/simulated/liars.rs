//! A server whose keys have been stolen lies in all that it relays. It may cost others time and fetches, and no more.

use larkspur_scenario::{Args, Plan};
use larkspur_sim::Sweep;

use crate::trial::{Run, Trial};

fn lying(trial: Trial, liars: &str) -> Trial {
    trial.fault("lie", 2.0..12.0, &format!("role = 'edge', {liars}"))
}

/// Each run has 30 s without faults at its end, by when all must be well again.
#[track_caller]
fn assert_harmless(run: &Run) {
    run.is_safe().passes(&["bounded-cost"]);
    assert_eq!((run.report.last_resorts, run.report.checks["catch-up"].violations), (0, 0), "{}", run.report);
    let checks = ["saved", "never-lost", "no-going-back", "receipt", "bounded-staleness", "audit"];
    assert!(checks.iter().all(|check| run.report.checks[check].excused == 0), "{}", run.report);
    assert!(run.outcome.summary.counters["false_frames"] > 0, "nobody was lied to");
}

/// Whichever roles a city has, each of its servers takes one.
#[test]
fn a_liar_in_any_role_makes_nobody_serve_an_old_copy() {
    for server in 0..4 {
        assert_harmless(&lying(Trial::lasting(14), &format!("where = 'frankfurt-{server}'")).run());
    }
}

#[test]
fn nor_do_half_of_all_servers() {
    assert_harmless(&lying(Trial::lasting(14).lossy(0.0..14.0), "where = 'all', percent = 50").run());
}

#[test]
fn nor_do_liars_from_whom_others_catch_up() {
    let split = Trial::lasting(14).burst(3000).cut_off(1.0..9.0, &["eu"]);
    assert_harmless(&lying(split, "where = 'eu', percent = 50").run());
}

#[test]
fn nor_do_liars_who_tell_a_server_that_starts_in_a_split_where_to_begin() {
    let split =
        Trial::lasting(24).cut_off(1.0..22.0, &["eu"]).fault("kill", 3.0..4.0, "where = 'frankfurt-0'");
    let liars = (1..4).map(|server| format!("where = 'frankfurt-{server}'"));
    assert_harmless(&liars.fold(split, |trial, liar| lying(trial, &liar)).run());
}

#[test]
fn nor_do_liars_among_other_faults() {
    let sweep = Sweep::run(&Args::scenario("tests/simulated/liars-in-chaos.toml"), 0..8, None).unwrap();
    assert!(sweep.is_safe() && sweep.checks["receipt"].examined > 0, "{sweep}");
}

/// Two intakes go on without the third, and so tag their frames for new branches.
#[test]
fn frames_of_a_new_branch_are_not_taken_for_lies() {
    let args = Args { seed: 124, ..Args::scenario("tests/simulated/liars-in-chaos.toml") };
    Run::of(Plan::new(&args).unwrap(), 1).is_safe().passes(&["catch-up"]);
}
