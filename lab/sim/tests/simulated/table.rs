//! Hosts that move, tokens that are revoked and bounds that change, while nodes miss the news.

use crate::known_issues::UNTIL_ONE_MISSES;
use crate::trial::Trial;

fn small(seconds: u32) -> Trial {
    Trial::lasting(seconds).args(|args| args.servers = Some(16))
}

#[test]
fn a_host_moves_and_moves_back_while_servers_are_frozen_or_cut_off() {
    let trial = small(16).fault("pause", 2.0..9.0, "where = 'as', role = 'edge'").cut_off(2.0..14.0, &["eu"]);
    let trial = trial.change("move_host", 3.0, "publisher = 0").change("move_host", 6.0, "publisher = 0");
    trial
        .change("move_host", 3.0, "publisher = 1, from = 'tokyo'")
        .run()
        .recovers()
        .passes(&["table", "in-force"]);
}

#[test]
fn a_revoked_token_works_at_no_intake_that_missed_it_or_has_an_old_disk() {
    let trial = small(20).cut_off(2.0..18.0, &["eu"]).intakes("pause", 2.0..16.0, &["osaka"]);
    let trial =
        trial.change("revoke_token", 3.0, "publisher = 0").intakes("rollback", 19.0..20.0, &["chicago"]);
    trial.run().is_safe().passes(&["table", "revocation"]);
}

#[test]
fn a_revocation_outlasts_a_bad_disk_while_its_other_holder_is_cut_off_with_every_server() {
    for kind in ["wipe", "rollback", "replace"] {
        let intakes = ["washington", "oslo", "dakar"].map(String::from).into();
        let trial = Trial::lasting(60).args(|args| (args.servers, args.intakes) = (Some(1), intakes));
        let trial = trial.intakes("kill", 4.0..17.0, &["oslo"]).change("revoke_token", 6.0, "publisher = 0");
        let trial = trial.cut_off(15.0..50.0, &["oslo", "dakar"]).intakes(kind, 16.0..17.0, &["dakar"]);
        trial
            .change("move_host", 40.0, "publisher = 1, from = 'oslo'")
            .run()
            .passes(&["table", "revocation"]);
    }
}

#[test]
fn changes_made_at_once_survive_a_power_cut_to_every_intake() {
    let revoke =
        |trial: Trial, city| trial.change("revoke_token", 2.0, &format!("publisher = 0, from = '{city}'"));
    let trial = ["washington", "frankfurt", "tokyo", "san-jose"].into_iter().fold(small(8), revoke);
    let trial =
        trial.intakes("kill", 2.5..3.5, &["all"]).intakes("wipe", 2.5..3.0, &["washington", "chicago"]);
    trial.lossy(0.0..8.0).run().is_safe().passes(&["table", "revocation"]);
}

#[test]
fn five_changes_made_at_once_are_all_in_force_within_a_second() {
    for cities in [["washington", "frankfurt", "tokyo", "san-jose", "chicago"], ["frankfurt"; 5]] {
        let revoke = |trial: Trial, (at_s, city)| {
            trial.change("revoke_token", at_s, &format!("publisher = 0, from = '{city}'"))
        };
        let together = cities.map(|city| (2.0, city));
        let overlapping = [5.0, 5.1, 5.2, 5.3, 5.4].into_iter().zip(cities);
        let trial = together.into_iter().chain(overlapping).fold(small(8), revoke);
        trial.lossy(0.0..8.0).run().is_safe().passes(&["table", "revocation", "in-force"]);
    }
}

#[test]
fn ten_changes_a_second_are_each_in_force_within_a_second() {
    let cities = ["washington", "frankfurt", "tokyo", "san-jose", "chicago", "london"];
    let mut random = fastrand::Rng::with_seed(1);
    let trial = (0..200).fold(small(23), |trial, number| {
        let fields = format!("publisher = {number}, from = '{}'", random.choice(cities).unwrap());
        trial.change("revoke_token", 2.0 + f64::from(number) / 10.0, &fields)
    });
    trial.run().is_safe().passes(&["table", "revocation", "in-force"]);
}

#[test]
fn a_bound_of_2_s_holds_and_ends_receipts_while_a_region_is_cut_off() {
    let trial = small(20).bounds_s(&[2, 2, 2]).lossy(0.0..20.0).cut_off(3.0..18.0, &["eu"]);
    trial.run().recovers().passes(&["receipt-time"]);
}

#[test]
fn a_bound_is_lowered_and_another_raised_during_a_split() {
    let trial = small(20).bounds_s(&[10, 2]).cut_off(3.0..19.0, &["eu"]);
    let trial = trial.change("set_bound", 3.5, "publisher = 0, seconds = 2");
    trial
        .change("set_bound", 7.0, "publisher = 1, seconds = 10")
        .run()
        .recovers()
        .passes(&["table", "receipt-time"]);
}

/// `at_s` says when each command is given. They go to every intake in turn.
#[track_caller]
fn rival_changes_are_in_force_in_time(trial: Trial, at_s: impl Fn(u32) -> f64) {
    let cities = ["washington", "frankfurt", "san-jose", "tokyo", "london", "chicago", "osaka"];
    let mut trial = trial.args(|args| args.servers = Some(20)).bounds_s(&[10; 32]);
    for (publisher, city) in (0..32).zip(cities.iter().cycle()) {
        let fields = format!("publisher = {publisher}, seconds = 5, from = '{city}'");
        trial = trial.change("set_bound", at_s(publisher), &fields);
    }
    let run = trial.run();
    let p95_ms = run.is_safe().report.latency.change_in_force_ms.p95.0;
    // No expected failure excuses this.
    assert!(p95_ms < 4000.0, "changes are far slower than is known: {p95_ms} ms at p95");
    assert!(p95_ms < 1000.0, "changes took {p95_ms} ms at p95\n{}", run.report);
}

/// It is over the limit in some seeds and under it in others.
#[test]
#[should_panic(expected = "changes took")]
fn known_issue_proposers_behind_choked_links_can_hold_others_up() {
    for seed in UNTIL_ONE_MISSES {
        let trial = Trial::lasting(11).burst(40_000).args(|args| args.seed = seed);
        let trial = trial.fault("bandwidth", 1.0..11.0, "where = 'eu', mbit_s = 1.5");
        rival_changes_are_in_force_in_time(trial, |number| 2.0 + f64::from(number) / 4.0);
    }
}

#[test]
fn proposers_that_reach_each_other_only_through_a_third_do_not_duel() {
    let trial = Trial::lasting(11).fault("partition", 1.0..11.0, "sides = [['eu'], ['na']]");
    rival_changes_are_in_force_in_time(trial, |number| 2.0 + f64::from(number) / 8.0);
}

#[test]
#[should_panic(expected = "a change took over a second")]
fn known_issue_rival_changes_at_far_intakes_are_in_force_within_a_second_under_loss_and_a_partial_split() {
    let cities = ["sydney", "johannesburg", "sao-paulo", "frankfurt", "washington"];
    for seed in UNTIL_ONE_MISSES {
        let trial = Trial::lasting(12)
            .args(|args| (args.servers, args.intakes) = (Some(20), cities.map(String::from).into()));
        let mut trial = trial.args(|args| args.seed = seed).bounds_s(&[10; 64]).lossy(1.0..12.0).fault(
            "partition",
            1.0..12.0,
            "sides = [['eu'], ['na']]",
        );
        for (publisher, city) in (0..64).zip(cities.iter().cycle()) {
            let fields = format!("publisher = {publisher}, seconds = 5, from = '{city}'");
            trial = trial.change("set_bound", 2.0 + f64::from(publisher) / 8.0, &fields);
        }
        let slowest_ms = trial.run().is_safe().report.latency.change_in_force_ms.p99_9.0;
        assert!(slowest_ms < 1000.0, "a change took over a second: {slowest_ms} ms in seed {seed}");
    }
}
