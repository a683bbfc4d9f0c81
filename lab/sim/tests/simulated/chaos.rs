//! A quick set of chaos seeds, and the faults of seeds that once failed.

use larkspur_scenario::{Args, Plan, SAFETY_CHECKS, Scenario};
use larkspur_sim::{AUDIT, Sweep};
use rayon::iter::{ParallelBridge, ParallelIterator};

use crate::trial::Run;

#[test]
fn a_quick_set_of_seeds_is_safe() {
    for scenario in ["chaos", "tests/simulated/intakes-under-fire.toml"] {
        let sweep = Sweep::run(&Args::scenario(scenario), 0..16, None).unwrap();
        assert!(sweep.is_safe(), "{scenario}: {sweep}");
        let mut checks = SAFETY_CHECKS.iter().chain(&[AUDIT, "table", "revocation"]);
        assert!(checks.all(|check| sweep.checks[check].examined > 0), "{scenario}: {sweep}");
    }
}

/// A seed draws other faults whenever chaos changes, so they are written out, as `--reduce` does. Each file's name
/// ends with the seed, which chooses the victims. `edit` gives the text to run, or `None` to pass a file over.
#[track_caller]
fn replay_pinned(edit: fn(String) -> Option<String>) {
    let replay = |file: std::io::Result<std::fs::DirEntry>| {
        let path = file.unwrap().path().display().to_string();
        let seed = path.trim_end_matches(".toml").rsplit('-').next().unwrap().parse().unwrap();
        let scenario = Scenario::parse(&path, &edit(std::fs::read_to_string(&path).unwrap())?).unwrap();
        let report =
            Run::of(Plan::of_scenario(scenario, &Args { seed, ..Args::default() }).unwrap(), 1).report;
        let recovers = ["not-hiding", "catch-up"].iter().all(|check| report.checks[check].violations == 0);
        Some(if report.is_safe() && recovers { String::new() } else { report.to_string() })
    };
    let failures: Vec<String> =
        std::fs::read_dir("tests/pinned").unwrap().par_bridge().filter_map(replay).collect();
    assert!(!failures.is_empty() && failures.concat().is_empty(), "{}", failures.concat());
}

#[test]
fn faults_that_once_broke_a_promise_no_longer_do() {
    replay_pinned(Some);
}

/// An intake that leaves keeps its clock and the record of its votes, and some of the faults need it to lose them.
#[test]
fn nor_do_they_with_a_reboot_in_place_of_each_clean_stop() {
    replay_pinned(|text| text.contains(r#""leave""#).then(|| text.replace(r#""leave""#, r#""kill""#)));
}
