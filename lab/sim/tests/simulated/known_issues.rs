//! Misses of the promises of time that are known. Each `known_issue_` fails once its case passes.

use std::ops::Range;

use larkspur_scenario::{Args, Plan, SAFETY_CHECKS};

use crate::catch_up::late_after_heavy_loss;
use crate::trial::{Run, Trial};

/// For a miss that only some seeds show. A test ends at its first miss, so the rest cost nothing. They are there so that
/// a change which shifts every run cannot hide a miss of one seed in ten.
pub const UNTIL_ONE_MISSES: Range<u64> = 0..150;

#[track_caller]
fn assert_fast(run: Run) {
    assert_eq!(run.report.checks["fast"].violations, 0, "some servers miss the promise of speed");
}

/// Reports, gossip and leases alone fill it. It is the commonest cause of a miss in `chaos`.
#[test]
#[should_panic(expected = "some servers miss the promise of speed")]
fn known_issue_a_city_with_an_intake_is_slow_on_two_megabits_however_few_the_purges() {
    let trial = Trial::lasting(4).args(|args| args.settle = Some(0.0));
    assert_fast(trial.fault("bandwidth", 1.0..4.0, "where = 'frankfurt', mbit_s = 2").run());
}

/// The purges alone take 2.6 Mbit/s. About one seed in three misses, by the backlog from before the link is found thin.
#[test]
#[should_panic(expected = "some servers miss the promise of speed")]
fn known_issue_a_city_whose_link_shrinks_to_twice_the_purges_is_late_once() {
    for seed in UNTIL_ONE_MISSES {
        let trial = Trial::lasting(3)
            .args(|args| (args.seed, args.servers, args.settle) = (seed, Some(60), Some(0.0)));
        let trial = trial.and_load("purges_per_s = 40000, from = 'washington', batch = 10").lossy(0.0..3.0);
        assert_fast(trial.fault("bandwidth", 1.0..3.0, "where = 'new-york', mbit_s = 5.3").run());
    }
}

/// It takes a quarter of a second or more to find the links thin, so about half of all seeds miss.
#[test]
#[should_panic(expected = "some servers miss the promise of speed")]
fn known_issue_a_burst_is_slow_over_city_links_that_could_carry_it_several_times() {
    for seed in UNTIL_ONE_MISSES {
        let trial = Trial::lasting(3)
            .args(|args| (args.seed, args.servers, args.settle) = (seed, Some(120), Some(0.0)));
        let trial = trial.and_load("purges_per_s = 40000, from = 'chicago', batch = 20").lossy(0.0..3.0);
        assert_fast(trial.fault("bandwidth", 1.0..3.0, "where = 'eu', mbit_s = 16").run());
    }
}

/// The seed chooses the starved servers, and they slow others only if one has a role.
#[test]
#[should_panic(expected = "some servers miss the promise of speed")]
fn known_issue_sound_servers_are_slow_until_starved_ones_have_lost_their_roles() {
    for seed in UNTIL_ONE_MISSES {
        let trial = Trial::lasting(3)
            .args(|args| (args.seed, args.servers, args.settle) = (seed, Some(120), Some(0.0)));
        let starved = "where = 'all', role = 'edge', percent = 30, group = 2, one_in = 3, cores = 0.05";
        assert_fast(trial.burst(40_000).lossy(0.0..3.0).fault("stalls", 0.0..3.0, starved).run());
    }
}

/// An intake goes on taking purges that it cannot save, and must copy them all before it acknowledges the next.
/// That takes about the second that is allowed, so only some seeds miss.
#[test]
#[should_panic(expected = "some purges are not acknowledged in time")]
fn known_issue_intakes_are_slow_to_acknowledge_after_heavy_loss() {
    for seed in UNTIL_ONE_MISSES {
        assert_eq!(late_after_heavy_loss(seed), 0, "some purges are not acknowledged in time");
    }
}

/// The wait of 1.58 s then takes 1.72 s, which leaves too little for the asks that show it on a second clock.
#[test]
#[should_panic(expected = "a receipt outlasts its bound")]
fn known_issue_a_slow_intake_clock_makes_receipts_outlast_the_lowest_bound() {
    for seed in UNTIL_ONE_MISSES {
        let trial = Trial::lasting(20).bounds_s(&[2]).lossy(0.0..20.0).cut_off(10.0..20.0, &["washington"]);
        let trial = trial.args(|args| {
            (args.seed, args.servers, args.intakes) = (seed, Some(6), vec!["washington".into()])
        });
        let run = trial.fault("clock_rate", 0.0..20.0, "where = 'washington-intake', ppm = -83333").run();
        assert_eq!(run.is_safe().report.checks["receipt-time"].violations, 0, "a receipt outlasts its bound");
    }
}

/// Washington's intake reboots. It has a bare majority with Chicago, and Frankfurt's datagrams are this late each way.
fn reboot_among_slow_peers(delay_ms: u32) -> Run {
    let intakes = ["washington", "chicago", "frankfurt"].map(String::from).into();
    let trial = Trial::lasting(14).args(|args| (args.servers, args.intakes) = (Some(8), intakes));
    let trial = trial.fault("delay", 1.0..13.0, &format!("where = 'frankfurt', ms = {delay_ms}"));
    trial.intakes("kill", 2.0..3.0, &["washington"]).run()
}

/// A peer's answer takes 4 s, which is longer than the wait for one that is silent.
#[test]
fn an_intake_that_reboots_among_slow_peers_has_no_copy_revalidated() {
    reboot_among_slow_peers(2000).passes(&SAFETY_CHECKS);
}

#[test]
fn an_intake_that_reboots_among_peers_that_answer_in_two_seconds_has_no_copy_revalidated() {
    reboot_among_slow_peers(1000).is_safe();
}

/// The slow peer needs two syncs to answer, which is longer than the wait for one that is silent.
fn assert_no_sweep_beside_a_slow_disk(seeds: Range<u64>) {
    for seed in seeds {
        let intakes = ["san-jose", "chicago", "london"].map(String::from).into();
        let run = Trial::lasting(14)
            .args(|args| {
                (args.servers, args.intakes, args.seed, args.settle) = (Some(8), intakes, seed, Some(1.0))
            })
            .fault("slow_disk", 2.0..12.0, "where = 'chicago', role = 'intake', ms = 1900")
            .intakes("corrupt", 4.0..4.3, &["london"])
            .run();
        assert_eq!(run.report.checks["no-over-purge"].violations, 0, "seed {seed} drops unpurged copies");
    }
}

#[test]
fn an_intake_that_reboots_beside_a_slow_disk_makes_no_sweep() {
    assert_no_sweep_beside_a_slow_disk(0..8);
}

#[test]
#[ignore = "slow"]
fn an_intake_that_reboots_beside_a_slow_disk_makes_no_sweep_with_further_seeds() {
    assert_no_sweep_beside_a_slow_disk(8..150);
}

/// A bare majority reboots and sweeps. No fetch can be dated after that on a clock that stands still.
#[test]
#[should_panic(expected = "copies are fetched again and again")]
fn known_issue_a_sweep_on_a_stopped_clock_has_every_read_fetched() {
    let intakes = ["washington", "chicago", "frankfurt", "london", "tokyo"].map(String::from).into();
    let run = Trial::lasting(20)
        .args(|args| (args.servers, args.intakes, args.settle) = (Some(16), intakes, Some(0.0)))
        .intakes("kill", 1.0..20.0, &["frankfurt"])
        .intakes("wipe", 2.0..2.5, &["washington"])
        .intakes("kill", 2.0..2.5, &["chicago", "london", "tokyo"])
        .fault("clock_rate", 2.6..20.0, "where = 'na', role = 'edge', percent = 100, ppm = -1000000")
        .run();
    assert_eq!(run.report.checks["kept"].violations, 0, "copies are fetched again and again");
}

fn chaos(seed: u64) -> Run {
    Run::of(Plan::new(&Args { seed, ..Args::scenario("chaos") }).unwrap(), 1)
}

#[test]
#[should_panic(expected = "some servers miss the promise of speed")]
fn known_issue_random_faults_make_some_server_slow_in_one_seed_of_ten() {
    UNTIL_ONE_MISSES.map(chaos).for_each(assert_fast);
}

/// The file has the faults that `--reduce` left of this seed of `chaos`.
fn assert_reduced_passes(file: &str, first_seed: u64, check: &str) {
    for seed in UNTIL_ONE_MISSES.map(|later| first_seed + later) {
        let args = Args::scenario(&format!("tests/simulated/reduced/{file}.toml"));
        let run = Run::of(Plan::new(&Args { seed, settle: Some(1.0), ..args }).unwrap(), 1);
        assert_eq!(run.report.checks[check].violations, 0, "`{check}` is missed");
    }
}

#[test]
#[should_panic(expected = "`accepts` is missed")]
fn known_issue_a_shrinking_mtu_delays_acknowledgements() {
    assert_reduced_passes("shrinking-mtu", 9_300_012, "accepts");
}

#[test]
#[should_panic(expected = "`accepts` is missed")]
fn known_issue_a_lossy_pair_of_intakes_is_slow_to_copy_its_backlog() {
    assert_reduced_passes("lossy-pair", 9_300_363, "accepts");
}

#[test]
#[should_panic(expected = "`accepts` is missed")]
fn known_issue_a_disk_lost_as_a_split_ends_delays_acknowledgements() {
    assert_reduced_passes("wiped-after-split", 9_300_581, "accepts");
}

#[test]
#[should_panic(expected = "`not-hiding` is missed")]
fn known_issue_a_slow_majority_lets_short_bounds_lapse() {
    assert_reduced_passes("slow-majority", 9_300_295, "not-hiding");
}

#[test]
#[should_panic(expected = "`receipt-time` is missed")]
fn known_issue_a_change_in_a_split_makes_receipts_outlast_a_short_bound() {
    assert_reduced_passes("change-in-split", 9_300_385, "receipt-time");
}
