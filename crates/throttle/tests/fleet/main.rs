//! The goals, on simulated fleets that run the product's controller.
//!
//! Each is judged on a fixed list of seeds, so that no verdict is left to chance. `SEED` begins the list elsewhere.

mod model;

use std::ops::Range;

use larkspur_throttle::Throttle;
use model::{CAPACITY, Fleet, Origin, Rates, Run};

fn runs(edges: usize, origin: Origin, trouble_s: usize) -> impl Iterator<Item = Run> {
    runs_of(
        Fleet { edges, demand: 6.0 * CAPACITY, addresses: u64::MAX, is_zipf: false, origin, trouble_s },
        5,
    )
}

fn popular(origin: Origin, addresses: u64, trouble_s: usize) -> Fleet {
    Fleet { edges: 5, demand: 6.0 * CAPACITY, addresses, is_zipf: true, origin, trouble_s }
}

fn runs_of(fleet: Fleet, count: usize) -> impl Iterator<Item = Run> {
    let first = std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap());
    (first..).take(count).map(move |seed| {
        println!("{fleet:?}, seed {seed}");
        fleet.run::<Throttle<()>>(seed)
    })
}

fn is_spared_and_busy(rates: Rates) -> bool {
    rates.offered <= 1.5 * rates.served && rates.served >= 0.9 * CAPACITY
}

#[track_caller]
fn assert_spared_and_busy(run: &Run, seconds: Range<usize>) {
    let rates = run.mean(seconds);
    assert!(is_spared_and_busy(rates), "{rates:?}");
}

#[track_caller]
fn assert_recovers(run: &Run, healed: usize, within_s: usize) {
    let time = run.recovery_s(healed);
    assert!(time.is_some_and(|time| time <= within_s), "{time:?}");
}

#[test]
fn busy_edges_spare_an_origin_after_two_seconds() {
    for origin in [Origin::Refuses, Origin::Limits] {
        for edges in [1, 5, 100] {
            runs(edges, origin, 30).for_each(|run| assert_spared_and_busy(&run, 2..30));
        }
    }
}

#[test]
fn they_do_with_popular_pages_and_returning_readers_too_and_soon_recover() {
    for origin in [Origin::Refuses, Origin::Limits] {
        for addresses in [1, 50, 3000] {
            let run = popular(origin, addresses, 20).run::<Throttle<()>>(1);
            assert_spared_and_busy(&run, 2..20);
            assert_recovers(&run, 20, 5);
        }
    }
}

#[test]
fn they_go_on_sparing_it_in_a_long_overload() {
    for seed in 1..=5 {
        assert_spared_and_busy(&popular(Origin::Refuses, 1, 300).run::<Throttle<()>>(seed), 130..300);
    }
}

#[test]
#[should_panic(expected = "offered")]
fn known_issue_four_thousand_quiet_edges_do_not_spare_an_origin() {
    runs(4000, Origin::Refuses, 120).for_each(|run| assert_spared_and_busy(&run, 40..120));
}

/// To a quiet edge, overload looks like an origin that fails at random. See `journal/origin-limits.md`.
#[test]
fn the_more_edges_share_a_demand_the_less_they_spare_an_origin_but_it_stays_busy() {
    for (edges, times) in [(100, 1.0..1.5), (200, 1.0..2.2), (4000, 1.0..6.0)] {
        let fleet = Fleet { edges, is_zipf: false, ..popular(Origin::Refuses, u64::MAX, 120) };
        let rates = fleet.run::<Throttle<()>>(1).mean(40..120);
        assert!(times.contains(&(rates.offered / CAPACITY)) && rates.served >= 0.98 * CAPACITY, "{rates:?}");
    }
}

#[test]
fn an_origin_that_queues_without_bound_is_spared_before_requests_time_out() {
    runs(5, Origin::Queues, 30).for_each(|run| assert_spared_and_busy(&run, 2..30));
    for edges in [1, 100] {
        runs(edges, Origin::Queues, 120).for_each(|run| assert_queue_stays_short(&run));
    }
}

#[track_caller]
fn assert_queue_stays_short(run: &Run) {
    assert_spared_and_busy(run, 30..120);
    assert_recovers(run, 120, 3);
}

/// One edge's pause or flood changes what the others see, and none may take that for the end of the queue.
#[test]
fn a_few_edges_keep_it_short_and_soon_recover() {
    runs_of(Fleet { is_zipf: false, ..popular(Origin::Queues, u64::MAX, 120) }, 16)
        .for_each(|run| assert_queue_stays_short(&run));
}

#[test]
fn an_origin_that_is_down_gets_only_probes_and_is_soon_found_again() {
    for (origin, within_s) in [(Origin::Down, 5), (Origin::Silent, 8)] {
        for run in runs(5, origin, 60) {
            assert!(run.mean(40..60).offered < 20.0);
            assert_recovers(&run, 60, within_s);
        }
    }
}

#[test]
fn an_origin_that_is_slow_or_fails_now_and_then_is_not_throttled() {
    for origin in [Origin::Slow, Origin::Uneven, Origin::Flaky] {
        for edges in [5, 100, 4000] {
            for rates in runs(edges, origin, 40).map(|run| run.mean(5..40)) {
                assert!(rates.offered >= 0.96 * rates.wanted, "{rates:?}");
            }
        }
    }
}

#[test]
fn an_origin_that_was_down_is_found_within_three_seconds() {
    for seed in 1..=10 {
        let fleet = Fleet { is_zipf: false, ..popular(Origin::Down, u64::MAX, 60) };
        let time = fleet.run::<Throttle<()>>(seed).recovery_s(60);
        assert!(time.is_some_and(|time| time <= 3), "it is found late: {time:?}");
    }
}

#[test]
fn four_thousand_quiet_edges_send_an_origin_that_is_down_only_probes() {
    assert!(runs(4000, Origin::Down, 60).all(|run| run.mean(40..60).offered < 520.0));
}

#[test]
fn four_thousand_edges_soon_find_an_origin_again() {
    for (origin, trouble_s, within_s) in
        [(Origin::Down, 60, 12), (Origin::Refuses, 120, 30), (Origin::Limits, 120, 30)]
    {
        runs(4000, origin, trouble_s).for_each(|run| assert_recovers(&run, trouble_s, within_s));
    }
}
