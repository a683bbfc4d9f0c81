//! A quick set of chaos seeds. `larkspur sim SCENARIO --seed S` replays any of them.

use larkspur_scenario::{Args, SAFETY_CHECKS};
use larkspur_sim::{AUDIT, Sweep};

const FIRST_CHAOS: &str = "tests/simulated/first-chaos.toml";

#[test]
fn a_quick_set_of_seeds_is_safe() {
    for scenario in ["chaos", "tests/simulated/intakes-under-fire.toml"] {
        let sweep = Sweep::run(&Args::scenario(scenario), 0..16, None).unwrap();
        assert!(sweep.is_safe(), "{scenario}: {sweep}");
        let mut checks = SAFETY_CHECKS.iter().chain(&[AUDIT, "table", "revocation"]);
        assert!(checks.all(|check| sweep.checks[check].examined > 0), "{scenario}: {sweep}");
    }
}

#[test]
fn seeds_that_once_failed_pass() {
    // Edges chased frames that their intake had only heard of, and then took the last resort.
    let unreachable_goal = [124, 440, 474, 605, 684, 796, 801, 2517];
    // The checker called an intake cut off, though its frames had got out between two partitions.
    // And the simulator took a new edge's first skip, not its last, for its start.
    let false_alarms = [463, 1331, 1494, 1767, 1793];
    // Heavy loss made a city forget every route but the direct one, which a partition then cut.
    let forgotten_routes = [3459];
    // Readings that had waited out a pause made purges look late.
    let late_dates = [310_748];
    let seeds = [&unreachable_goal[..], &false_alarms, &forgotten_routes, &late_dates].concat();
    let sweep = Sweep::run(&Args::scenario(FIRST_CHAOS), seeds.into_iter(), None).unwrap();
    assert!(
        sweep.is_safe() && ["not-hiding", "catch-up"].iter().all(|check| sweep.checks[check].violations == 0),
        "{sweep}"
    );
}

#[test]
fn the_seed_in_which_a_racing_intake_overstated_the_age_of_a_slow_ones_last_reading() {
    let args = Args { rate: Some(100.0), ..Args::scenario(FIRST_CHAOS) };
    let sweep = Sweep::run(&args, [202_061].into_iter(), None).unwrap();
    assert!(sweep.is_safe(), "{sweep}");
}
