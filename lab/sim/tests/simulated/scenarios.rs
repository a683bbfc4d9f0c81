//! Small versions of the built-in scenarios, and the simulator's own promises.

use larkspur_scenario::{Args, Attempt, PUBLISHERS, Plan, SECOND};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use crate::known_issues::UNTIL_ONE_MISSES;
use crate::trial::{Run, Trial};

fn small(scenario: &str, servers: usize, seconds: f64, rate: f64) -> Run {
    small_with_seed(Args::scenario(scenario).seed, scenario, servers, seconds, rate)
}

fn small_with_seed(seed: u64, scenario: &str, servers: usize, seconds: f64, rate: f64) -> Run {
    let (servers, seconds, rate) = (Some(servers), Some(seconds), Some(rate));
    let args = Args { seed, servers, seconds, rate, ..Args::scenario(scenario) };
    let run = Run::of(Plan::new(&args).unwrap(), 1);
    run.recovers();
    run
}

#[test]
fn steady() {
    let run = small("steady", 100, 5.0, 1000.0);
    run.passes(&["fast", "accepts"]);
    let latency = &run.report.latency;
    assert!(latency.latency_ms.p50.0 >= latency.floor_ms.p50.0, "nothing beats the floor:\n{}", run.report);
}

#[test]
fn lossy() {
    small("lossy", 100, 5.0, 1000.0).passes(&["fast", "accepts"]);
}

fn lossy_in_all_cities(seed: u64, threads: usize) -> Run {
    let (servers, seconds, settle) = (Some(900), Some(2.0), Some(1.0));
    Run::of(Plan::new(&Args { seed, servers, seconds, settle, ..Args::scenario("lossy") }).unwrap(), threads)
}

/// South America is 143 ms from the intakes in Japan, so frames cannot wait for company there.
#[test]
fn the_farthest_cities_keep_the_promise() {
    lossy_in_all_cities(0, 4).passes(&["fast"]);
}

/// Montevideo has 5 ms to spare, so it must win its fastest routes however the others have settled.
#[test]
fn the_farthest_city_is_on_time_under_loss_in_every_seed() {
    (3..15).into_par_iter().for_each(|seed| _ = lossy_in_all_cities(seed, 1).passes(&["fast"]));
}

/// Without the direct push about a third of all seeds miss, most of them on a single server.
#[test]
fn far_servers_are_on_time_when_purges_are_few_and_loss_comes_in_spells() {
    let misses = |&seed: &u64| {
        let world = Some("tests/simulated/five-cities".into());
        let intakes = ["tokyo", "san-jose", "washington"].map(String::from).into();
        let (servers, seconds, settle) = (Some(400), Some(8.0), Some(1.0));
        let args = Args { seed, world, intakes, servers, seconds, settle, ..Args::scenario("sparse") };
        !Run::of(Plan::new(&args).unwrap(), 1).report.checks["fast"].passed()
    };
    let missed: Vec<u64> = (5..45).into_par_iter().filter(misses).collect();
    assert!(missed.is_empty(), "a far server is late in seeds {missed:?}");
}

#[test]
fn burst() {
    small("burst", 60, 4.0, 40_000.0).passes(&["fast", "accepts"]);
}

/// Gossip alone is too slow for the promise, and no stall that a server suffers hides that.
#[test]
fn without_the_push_every_server_misses_however_often_it_pauses() {
    let gossip = Trial::lasting(5).args(|args| args.tune = vec!["push=false".to_owned()]);
    let blink = |trial: Trial, turn| trial.fault("pause", turn * 0.9..turn * 0.9 + 0.001, "where = 'all'");
    let trial = (0..7).map(f64::from).fold(gossip, blink);
    let report = trial.fault("stalls", 0.0..7.0, "where = 'all', role = 'edge', percent = 2").run().report;
    assert_eq!(report.servers_missing_promise, 32, "{report}");
}

#[test]
fn servers_that_share_too_little_of_a_core_are_late() {
    let p50_ms = |cores| {
        let crowd = format!("where = 'all', role = 'edge', percent = 0, group = 8, cores = {cores}");
        let trial = Trial::lasting(2).args(|args| args.settle = Some(0.0)).fault("stalls", 0.0..4.0, &crowd);
        trial.run().report.latency.latency_ms.p50.0
    };
    assert!(p50_ms(0.02) > p50_ms(8.0) + 10.0);
}

#[test]
fn flood() {
    small("flood", 24, 2.0, 100_000.0).passes(&["accepts"]);
}

#[test]
fn overload() {
    let run = small("overload", 12, 6.0, 450_000.0);
    let is_slowed =
        |attempt: &&Attempt| attempt.saved().is_none() || attempt.ended_us - attempt.sent_us > SECOND / 2;
    let slowed = Vec::from_iter(run.outcome.record.attempts.iter().filter(is_slowed));
    assert!(slowed.iter().all(|attempt| attempt.publisher >= PUBLISHERS), "only heavy publishers are slowed");
    let held = slowed.iter().filter(|attempt| attempt.saved().is_some()).count();
    assert!(0 < held && held < slowed.len(), "some are held back, and the rest refused");
}

#[test]
fn thin_hub() {
    let run = small("thin-hub", 40, 3.0, 4000.0);
    assert_eq!(run.report.checks["fast"].examined, 40, "a link with room for the purges excuses nobody");
}

#[test]
fn slow_servers() {
    assert_eq!(small("slow-servers", 60, 3.0, 4000.0).report.checks["fast"].examined, 58);
}

#[test]
fn processor_time_and_bytes_sent_follow_the_load() {
    let costs = |rate| {
        let report = small("steady", 24, 2.0, rate).report.to_json();
        let pointers = [
            "/roles/intake/protocol_cpu_percent",
            "/roles/leaf/protocol_cpu_percent",
            "/busiest_sender_mbit_s",
        ];
        pointers.map(|pointer| report.pointer(pointer).unwrap().as_f64().unwrap())
    };
    let all @ [light, heavy, burst] = [10.0, 20_000.0, 40_000.0].map(costs);
    let doubles = |cost: usize, more: [f64; 3]| 0.0 < light[cost] && 2.0 * light[cost] < more[cost];
    let [intake, leaf, bytes] = [0, 1, 2];
    assert!(doubles(intake, heavy) && doubles(bytes, heavy), "{all:?}");
    // Purges cost a leaf so little that only a burst doubles what it spends at rest.
    assert!(light[leaf] < heavy[leaf] && heavy[leaf] < burst[leaf], "{all:?}");
    assert!([intake, leaf, bytes].into_iter().all(|cost| doubles(cost, burst)), "{all:?}");
}

#[test]
fn sparse() {
    small("sparse", 60, 20.0, 20.0).passes(&["fast", "accepts"]);
}

#[test]
fn regional_loss() {
    small("regional-loss", 60, 12.0, 4000.0).passes(&["fast"]);
}

#[test]
fn peak_failure() {
    assert_eq!(small("peak-failure", 100, 15.0, 4000.0).report.servers_unconfirmed, 0);
}

#[test]
fn rolling_restart() {
    let run = small("rolling-restart", 100, 32.0, 500.0);
    run.passes(&["fast"]);
    let receipt_ms = run.report.latency.receipt_ms.p99_9.0;
    assert!(receipt_ms < 5000.0, "a receipt waited for a lease:\n{}", run.report);
}

#[test]
fn long_split() {
    small("long-split", 30, 85.0, 4000.0).passes(&["catch-up"]);
}

#[test]
fn stretch() {
    small("stretch", 60, 2.0, 200_000.0).passes(&["accepts"]);
}

#[test]
fn a_seed_replays_exactly_on_any_number_of_threads() {
    let replay = |seed, threads| {
        let args = Args {
            seed,
            servers: Some(24),
            seconds: Some(12.0),
            settle: Some(2.0),
            ..Args::scenario("chaos")
        };
        let Run { outcome, report, .. } = Run::of(Plan::new(&args).unwrap(), threads);
        assert!(report.purges_acknowledged > 0);
        (outcome.record.attempts, outcome.record.reads, outcome.summary, report.to_json())
    };
    let first = replay(1, 1);
    assert!(first == replay(1, 1));
    assert!(first == replay(1, 3));
    assert!(first != replay(2, 1));
}

/// Half the cities would take the stream straight from the intake, if they chose by speed alone.
#[test]
fn a_burst_fits_through_a_thin_link_at_its_intake() {
    let run = small("thin-hub", 200, 1.0, 40_000.0);
    let latency = &run.report.latency;
    assert!(latency.latency_ms.p95.0 <= latency.floor_ms.p95.0 + 8.0, "the burst is late:\n{}", run.report);
}

/// With the frames' signatures, the link has too little room to mend what was lost before it was found thin.
#[test]
#[should_panic(expected = "fast did not pass")]
fn known_issue_a_transit_city_whose_link_carries_twice_the_purges_is_late() {
    for seed in UNTIL_ONE_MISSES {
        thin_city(seed).passes(&["fast"]);
    }
}

fn thin_city(seed: u64) -> Run {
    small_with_seed(seed, "thin-city", 160, 5.0, 40_000.0)
}

/// A second city is late in about one seed of six, and any change to the packets picks other seeds, so this bounds their share.
#[test]
fn a_transit_city_whose_link_shrinks_keeps_its_leases_and_seldom_makes_another_city_late() {
    let late_cities =
        |seed| thin_city(seed).is_safe().passes(&["not-hiding", "accepts"]).report.missing_by_city.len();
    let late: Vec<usize> = (0..6).into_par_iter().map(late_cities).collect();
    let others: usize = late.iter().map(|cities| cities.saturating_sub(1)).sum();
    assert!(others <= 1, "late cities by seed: {late:?}");
}

#[test]
fn a_deployed_networks_first_receipts_keep_the_common_bound_though_a_server_is_cut_off() {
    Trial::lasting(14)
        .may_be_restored()
        .cut_off(0.0..14.0, &["oc"])
        .run()
        .is_safe()
        .passes(&["receipt-time"]);
}
