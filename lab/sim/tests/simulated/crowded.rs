//! Servers that share their machines' cores, as they did in the runs on many real machines.

use larkspur_scenario::{Args, Plan};

use crate::known_issues::UNTIL_ONE_MISSES;
use crate::trial::{Run, Trial};

/// On 45 servers, most of them in Europe.
fn in_europe(seconds: u32) -> Trial {
    let world = concat!(env!("CARGO_MANIFEST_DIR"), "/../../benchmarks/catch-up/world");
    Trial::lasting(seconds)
        .args(|args| (args.world, args.servers, args.settle) = (Some(world.into()), Some(45), Some(0.0)))
}

/// A few cities are enough to fill some machines. The seed chooses which are slow, and which stall. The late purges
/// wait for pulls, on a thin link or after a cable cut, and not for a core (journal/a-crowded-catch-up.md).
#[test]
#[should_panic(expected = "servers on sound machines miss")]
fn known_issue_crowded_machines_are_late_in_a_burst_of_half_a_million() {
    for seed in UNTIL_ONE_MISSES {
        let (servers, cities, seconds, settle) = (Some(60), Some(8), Some(5.0), Some(0.0));
        let args = Args { seed, servers, cities, seconds, settle, ..Args::scenario("crowded-large") };
        let report = Run::of(Plan::new(&args).unwrap(), 2).report;
        assert!(report.is_safe(), "{report}");
        let on_sound_machines = report.servers_missing_promise - report.missing_on_starved_machines as u64;
        assert_eq!(on_sound_machines, 0, "servers on sound machines miss:\n{report}");
    }
}

/// The cores suffice for the push, but not for a push, pulls and a catch-up of the same frames. Release 0.5.1 fails it.
#[test]
fn crowded_machines_catch_up_and_keep_fresh_purges_on_time() {
    let run = in_europe(13)
        .and_load("purges_per_s = 3000, distinct = true")
        .and_load("purges_per_s = 38000, batch = 10, from = 'washington', distinct = true")
        .cut_off(0.0..8.0, &["eu"])
        .lossy(7.0..13.0)
        .fault(
            "stalls",
            7.0..13.0,
            "where = 'all', role = 'edge', group = 20, cores = 2, mbit_s = 1000, percent = 0",
        )
        .run();
    let report = &run.report;
    assert!(report.is_safe() && report.catch_up_s.0 < 5.0, "{report}");
    assert_eq!(report.servers_missing_promise, 0, "{report}");
}

/// A burst of 40,000 purges a second fits only if servers pay for runs and not for frames. Release 0.5.1 fails it.
#[test]
fn twenty_servers_on_one_core_keep_a_burst_on_time() {
    let world = concat!(env!("CARGO_MANIFEST_DIR"), "/../../benchmarks/catch-up/world");
    for seed in 0..2 {
        let (world, servers, seconds, settle) = (Some(world.into()), Some(45), Some(3.0), Some(0.0));
        let (group, cores) = (Some(20), Some(1.0));
        let args = Args { seed, world, servers, seconds, settle, group, cores, ..Args::scenario("burst") };
        let report = Run::of(Plan::new(&args).unwrap(), 2).report;
        assert!(report.is_safe(), "{report}");
        assert_eq!(report.servers_missing_promise, 0, "{report}");
    }
}

/// The checker is not told of the stalls, as it is not of a hypervisor's.
#[test]
#[should_panic(expected = "servers on sound machines miss")]
fn known_issue_an_intake_that_stalls_makes_a_flood_late_everywhere() {
    for seed in UNTIL_ONE_MISSES {
        let run = in_europe(4)
            .args(|args| (args.seed, args.group, args.cores) = (seed, Some(20), Some(2.0)))
            .and_load("purges_per_s = 3000")
            .and_load("purges_per_s = 1000000, batch = 250, from = 'washington', publishers = 3, from_s = 1")
            .lossy(0.0..4.0)
            .fault("stalls", 0.0..4.0, "where = 'washington', role = 'intake', percent = 50, excused = false")
            .run();
        assert!(run.report.is_safe(), "{}", run.report);
        assert_eq!(run.report.servers_missing_promise, 0, "servers on sound machines miss:\n{}", run.report);
    }
}

#[test]
#[should_panic(expected = "the last server takes over 10 s")]
fn known_issue_a_starved_machine_is_slow_to_catch_up() {
    let run = in_europe(22)
        .and_load("purges_per_s = 40000, batch = 50, from = 'washington', distinct = true, to_s = 9")
        .cut_off(0.0..9.0, &["eu"])
        .fault("stalls", 0.0..22.0, "where = 'paris', role = 'edge', percent = 60, group = 20, cores = 0.05")
        .run();
    assert!(run.report.is_safe(), "{}", run.report);
    assert!(run.report.catch_up_s.0 < 10.0, "the last server takes over 10 s:\n{}", run.report);
}
