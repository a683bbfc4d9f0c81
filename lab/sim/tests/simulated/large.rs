//! The large world at small sizes, and what lets the simulator hold it.

use std::sync::LazyLock;

use larkspur_scenario::{Args, Plan};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use crate::known_issues::UNTIL_ONE_MISSES;
use crate::trial::Run;

/// One city has nearly all the servers, and the table is large enough to be handed out.
fn one_large_city(group: Option<usize>, threads: usize) -> Run {
    let (servers, cities, seconds, rate, settle) = (Some(260), Some(4), Some(1.0), Some(2000.0), Some(0.0));
    let args = Args { servers, cities, seconds, rate, settle, group, ..Args::scenario("large") };
    Run::of(Plan::new(&args).unwrap(), threads)
}

/// With no stalls, all that a `group` does is to keep each city in one shard.
#[test]
fn a_city_in_several_shards_replays_exactly_and_fares_as_a_whole_one_does() {
    let [cut, again, whole] =
        [(None, 1), (None, 3), (Some(2), 1)].map(|(group, threads)| one_large_city(group, threads));
    assert!(cut.plan.world.cities().iter().any(|city| city.servers > 200));
    assert!(cut.report.to_json() == again.report.to_json() && cut.outcome.summary == again.outcome.summary);
    let [cut, whole] = [cut.report, whole.report];
    assert!(cut.is_safe() && cut.harness.warnings.is_empty(), "{cut}");
    assert!((cut.latency.latency_ms.p50.0 - whole.latency.latency_ms.p50.0).abs() < 2.0, "{cut}{whole}");
    let bytes = cut.wide_area_bytes_per_purge_per_city.0 / whole.wide_area_bytes_per_purge_per_city.0;
    assert!((0.85..1.15).contains(&bytes), "{cut}{whole}");
}

/// A cable cut in the burst makes two round trips' purges late, which in Montevideo is over a twentieth of so short a run.
#[test]
#[should_panic(expected = "servers of the large world miss")]
fn known_issue_some_servers_of_the_large_world_miss_the_speed_promise() {
    for seed in UNTIL_ONE_MISSES.skip(1) {
        let (servers, seconds, settle) = (Some(100), Some(8.0), Some(0.0));
        let report = Run::of(
            Plan::new(&Args { seed, servers, seconds, settle, ..Args::scenario("large") }).unwrap(),
            2,
        )
        .report;
        assert!(report.is_safe(), "{report}");
        assert_eq!(report.servers_missing_promise, 0, "servers of the large world miss:\n{report}");
    }
}

static THIN_SITES: LazyLock<Run> = LazyLock::new(|| thin_sites(1));

fn thin_sites(seed: u64) -> Run {
    let world = Some("tests/simulated/thin-sites".into());
    let args = Args { seed, world, ..Args::scenario("tests/simulated/thin-sites/burst.toml") };
    Run::of(Plan::new(&args).unwrap(), 2)
}

/// Seattle and Jakarta cannot carry the burst, and Oslo can just carry it twice.
#[test]
fn thin_sites_stay_fast_and_confirmed_through_a_burst() {
    let (run, sites) = (&*THIN_SITES, ["seattle", "jakarta", "oslo"]);
    run.is_safe().hits(0.0..12.0, &sites).hits(0.0..12.0, &["helsinki"]);
    assert!(sites.iter().all(|&site| !run.report.missing_by_city.contains_key(site)), "{}", run.report);
}

/// Helsinki misses in about one seed of 15, and any change to the packets picks other seeds, so this bounds their share.
#[test]
fn a_site_with_room_for_one_way_is_fast_in_spells_of_loss() {
    let misses = |&seed: &u64| thin_sites(seed).report.missing_by_city.contains_key("helsinki");
    let missed: Vec<u64> = (1..25).into_par_iter().filter(misses).collect();
    assert!(missed.len() <= 2, "Helsinki misses the promise of speed with seeds {missed:?}");
}

/// Under about 30 Mbit/s the backlog outlasts a lease. Helsinki and Taipei have room for one way only, and lose it in spells.
#[test]
#[should_panic(expected = "did not pass")]
fn known_issue_the_poorest_sites_lose_their_lease_or_are_slow_in_a_burst_of_half_a_million() {
    THIN_SITES.passes(&["not-hiding", "fast"]);
}
