//! Small versions of the built-in scenarios, and the simulator's own promises.

use larkspur_scenario::{Args, Plan};

use crate::trial::Run;

fn small(scenario: &str, servers: usize, seconds: f64, rate: f64) -> Run {
    let (servers, seconds, rate) = (Some(servers), Some(seconds), Some(rate));
    let run = Run::of(Plan::new(&Args { servers, seconds, rate, ..Args::scenario(scenario) }).unwrap(), 1);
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
    small("lossy", 100, 5.0, 1000.0).passes(&["accepts"]);
}

#[test]
fn burst() {
    small("burst", 60, 4.0, 40_000.0).passes(&["accepts"]);
}

#[test]
fn sparse() {
    small("sparse", 60, 20.0, 20.0).passes(&["accepts"]);
}

#[test]
fn regional_loss() {
    small("regional-loss", 60, 12.0, 4000.0);
}

#[test]
fn peak_failure() {
    assert_eq!(small("peak-failure", 100, 15.0, 4000.0).report.servers_unconfirmed, 0);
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
