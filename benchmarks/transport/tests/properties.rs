//! What the congestion controller must do on any seed.

use std::time::Duration;

use larkspur_transport_bench::{Case, Outcome, Transport, run};

#[track_caller]
fn assert_always(case: Case, holds: impl Fn(&Outcome) -> bool) {
    for seed in 1..=3 {
        let outcome = run(Transport::Larkspur, &Case { seed, ..case.clone() });
        assert!(holds(&outcome), "seed {seed}: {outcome:?}");
    }
}

fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// A fifth of a gigabit, so that nothing but the controller limits a reader.
fn ocean() -> Case {
    Case { mbit_s: 200.0, ..Case::default() }
}

#[test]
fn readers_fill_a_shared_link_evenly_and_keep_its_deep_queue_short() {
    let cases = [
        (Case::shared_machine(), ms(12)),
        (Case { readers: 20, ..Case::shared_machine() }, ms(40)),
        (Case::thin_city(20.0, 2000.0), ms(12)),
        (Case { readers: 12, ..Case::thin_city(20.0, 2000.0) }, ms(40)),
        // One piece alone takes 11 ms.
        (Case { seconds: 40, ..Case::thin_city(1.0, 1000.0) }, ms(100)),
    ];
    for (case, longest) in cases {
        assert_always(case, |it| it.used > 0.75 && it.slowest > 0.75 && it.queue_p95 < longest);
    }
}

#[test]
fn a_rate_that_has_fallen_is_back_within_a_second_of_its_queue_draining() {
    let machine = |queue_ms| Case { queue_ms, ..Case::shared_machine() };
    for case in [ocean(), machine(60.0), machine(1000.0), Case::thin_city(20.0, 50.0)] {
        let flooded = Case { flood_s: 1.0..4.0, seconds: 7, ..case };
        assert_always(flooded, |it| it.recovery.is_some_and(|time| time < ms(1000)));
    }
}

#[test]
fn random_loss_is_not_taken_for_congestion() {
    for loss_percent in [0.0, 10.0, 20.0] {
        assert_always(Case { loss_percent, ..ocean() }, |it| it.used > 0.75);
    }
}

#[test]
fn busy_hosts_are_not_taken_for_a_thin_link() {
    for case in [ocean(), Case::shared_machine()] {
        assert_always(Case { stalls_percent: 30.0, ..case }, |it| it.used > 0.5);
    }
}

#[test]
fn jitter_and_a_longer_path_are_not_taken_for_a_queue() {
    assert_always(Case { jitter_ms: 20.0, ..ocean() }, |it| it.used > 0.4);
    assert_always(Case { detour_ms: 150.0, seconds: 16, ..ocean() }, |it| it.used > 0.4);
}
