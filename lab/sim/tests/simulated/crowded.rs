//! Servers that share their machines' cores, as they did in the runs on many real machines.

use larkspur_scenario::{Args, Plan};

use crate::known_issues::UNTIL_ONE_MISSES;
use crate::trial::Run;

/// A few cities are enough to fill some machines. The seed chooses which are slow, and which stall.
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
