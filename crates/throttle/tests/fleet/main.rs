//! The goals, on simulated fleets that run the product's controller. Each run has a new seed.

mod model;

use std::ops::Range;

use larkspur_throttle::Throttle;
use model::{CAPACITY, Fleet, Origin, Run};

fn run(edges: usize, origin: Origin, trouble_s: usize) -> Run {
    run_fleet(Fleet { edges, demand: 6.0 * CAPACITY, addresses: u64::MAX, origin, trouble_s })
}

fn run_fleet(fleet: Fleet) -> Run {
    let seed = fastrand::u64(..);
    println!("{fleet:?}, seed {seed}");
    fleet.run::<Throttle<()>>(seed)
}

#[track_caller]
fn assert_spared_and_busy(run: &Run, seconds: Range<usize>) {
    let rates = run.mean(seconds);
    assert!(rates.offered <= 1.5 * rates.served && rates.served >= 0.9 * CAPACITY, "{rates:?}");
}

#[track_caller]
fn assert_recovers(run: &Run, healed: usize, within_s: usize) {
    let time = run.recovery_s(healed);
    assert!(time.is_some_and(|time| time <= within_s), "{time:?}");
}

#[test]
fn busy_edges_spare_an_origin_after_two_seconds() {
    for origin in [Origin::Refuses, Origin::Limits, Origin::Queues] {
        for edges in [1, 5, 100] {
            assert_spared_and_busy(&run(edges, origin, 30), 2..30);
        }
    }
}

#[test]
fn four_thousand_edges_settle_at_one_request_in_six_seconds_each() {
    for origin in [Origin::Refuses, Origin::Limits, Origin::Queues] {
        let run = run(4000, origin, 120);
        assert_spared_and_busy(&run, 40..120);
        assert_recovers(&run, 120, 30);
    }
}

#[test]
fn an_origin_that_is_down_gets_only_probes_and_is_soon_found_again() {
    for (edges, origin, within_s) in [(5, Origin::Down, 3), (5, Origin::Silent, 8), (4000, Origin::Down, 12)]
    {
        let run = run(edges, origin, 60);
        assert!(run.mean(40..60).offered < 20.0 + edges as f64 / 8.0);
        assert_recovers(&run, 60, within_s);
    }
}

#[test]
fn an_origin_that_is_slow_or_fails_now_and_then_is_not_throttled() {
    for origin in [Origin::Slow, Origin::Uneven, Origin::Flaky] {
        for edges in [5, 100, 4000] {
            let rates = run(edges, origin, 40).mean(5..40);
            assert!(rates.offered >= 0.96 * rates.wanted, "{rates:?}");
        }
    }
}
