//! What the push can carry reaches admission.

use larkspur_scenario::{Attempt, PUBLISHERS, SECOND};

use crate::trial::{Run, Trial};

/// Eight publishers that are each within their own limit, and together within the intakes'.
fn flood(seconds: u32) -> Trial {
    let trial = Trial::lasting(seconds).args(|args| (args.servers, args.settle) = (Some(16), Some(2.0)));
    trial.and_load("purges_per_s = 320000, batch = 250, from = 'washington', publishers = 8, from_s = 1")
}

fn refusals(run: &Run) -> Vec<&Attempt> {
    run.outcome.record.attempts.iter().filter(|attempt| attempt.saved().is_none()).collect()
}

#[test]
fn a_fleet_with_thin_links_slows_only_its_heavy_publishers() {
    let run = flood(7).fault("bandwidth", 0.0..7.0, "where = 'all', mbit_s = 150").run();
    let refusals = refusals(&run);
    assert!(refusals.len() > 100 && refusals.iter().all(|attempt| attempt.publisher >= PUBLISHERS));
    let is_late = |attempt: &&Attempt| attempt.ended_us - attempt.sent_us > SECOND * 2 / 5;
    let light = |attempt: &&Attempt| attempt.publisher < PUBLISHERS && attempt.sent_us > 3 * SECOND;
    assert_eq!(run.outcome.record.attempts.iter().filter(light).filter(is_late).count(), 0, "{}", run.report);
    // The first second fills the queues, before any report is back, and that decides the p95.
    let latency = &run.report.latency;
    assert!(latency.latency_ms.p50.0 < latency.floor_ms.p50.0 + 20.0, "{}", run.report);
}

#[test]
fn large_requests_on_very_thin_links_leave_other_publishers_their_purges_and_hits() {
    let trial = Trial::lasting(14).args(|args| (args.servers, args.settle) = (Some(16), Some(0.0)));
    let flood = |trial: Trial, city| {
        trial.and_load(&format!(
            "purges_per_s = 70000, batch = 5000, from = '{city}', publishers = 1, from_s = 4"
        ))
    };
    let trial = ["washington", "frankfurt", "tokyo"].into_iter().fold(trial, flood);
    let run = trial.fault("bandwidth", 0.0..14.0, "where = 'all', mbit_s = 20").run();
    let light = run.outcome.record.attempts.iter().filter(|attempt| attempt.publisher < PUBLISHERS);
    let refused = light.clone().filter(|attempt| attempt.saved().is_none()).count();
    assert!(
        100 * refused < light.clone().count(),
        "{refused} of {} requests of others were refused",
        light.count()
    );
    assert!(run.passes(&["not-hiding"]).report.purges_acknowledged > 200_000, "{}", run.report);
}

fn assert_full_service_within_five_seconds_of(kind: &str, fields: &str) {
    let trial = Trial::lasting(12).args(|args| (args.servers, args.settle) = (Some(8), Some(0.0)));
    let run = trial.burst(40_000).fault(kind, 1.0..5.0, fields).run();
    let later = Vec::from_iter(run.outcome.record.attempts.iter().filter(|it| it.sent_us >= 10 * SECOND));
    let missed =
        Vec::from_iter(later.iter().filter(|it| it.saved().is_none() || it.ended_us - it.sent_us > SECOND));
    assert!(later.len() > 1000);
    let last_us = missed.last().map(|it| it.sent_us);
    assert!(missed.is_empty(), "{} requests lack full service, until {last_us:?} µs", missed.len());
}

#[test]
fn the_peak_gets_full_service_within_five_seconds_of_a_thin_link_at_its_intake() {
    assert_full_service_within_five_seconds_of("bandwidth", "where = 'washington', mbit_s = 10");
}

#[test]
#[should_panic(expected = "lack full service")]
fn known_issue_the_peak_lacks_full_service_five_seconds_after_thin_links_everywhere() {
    assert_full_service_within_five_seconds_of("bandwidth", "where = 'all', mbit_s = 10");
}

#[test]
fn the_peak_gets_full_service_within_five_seconds_of_heavy_loss() {
    assert_full_service_within_five_seconds_of("loss", "where = 'washington', percent = 60");
}

#[test]
fn the_peak_gets_full_service_within_five_seconds_of_slow_disks() {
    assert_full_service_within_five_seconds_of("slow_disk", "where = 'all', role = 'intake', ms = 1500");
}

#[test]
fn the_peak_gets_full_service_within_five_seconds_of_a_split() {
    assert_full_service_within_five_seconds_of("partition", "sides = [['washington'], ['rest']]");
}

#[test]
fn the_peak_gets_full_service_within_five_seconds_of_a_pause() {
    assert_full_service_within_five_seconds_of("pause", "where = 'washington', role = 'intake'");
}

#[test]
fn servers_that_all_run_short_of_processor_time_get_nobodys_usual_load_refused() {
    let trial = Trial::lasting(7).args(|args| (args.servers, args.settle) = (Some(24), Some(0.0)));
    let trial = trial.and_load("purges_per_s = 100000, batch = 50, from = 'washington', publishers = 40");
    let run =
        trial.fault("stalls", 3.0..7.0, "where = 'all', role = 'edge', percent = 0, cores = 0.03").run();
    assert_eq!(refusals(&run).len(), 0);
}

/// Twenty servers share each machine, which carries about half of what the intakes would admit. Release 0.6.0 fails it.
#[test]
fn a_flood_on_crowded_machines_makes_no_server_late_and_no_other_publisher_wait() {
    let world = concat!(env!("CARGO_MANIFEST_DIR"), "/../../benchmarks/catch-up/world");
    let run = Trial::lasting(7)
        .args(|args| (args.world, args.servers, args.settle) = (Some(world.into()), Some(45), Some(0.0)))
        .args(|args| (args.group, args.cores) = (Some(20), Some(2.0)))
        .and_load("purges_per_s = 3000")
        .and_load(
            "purges_per_s = 1000000, batch = 250, from = 'washington', publishers = 3, from_s = 2, to_s = 5",
        )
        .lossy(0.0..7.0)
        .run();
    assert!(refusals(&run).iter().all(|attempt| attempt.publisher >= PUBLISHERS));
    assert!(run.passes(&["fast", "accepts"]).report.purges_acknowledged > 3 * 120_000, "{}", run.report);
}

#[test]
fn one_city_that_is_short_of_processors_slows_nobody() {
    let run =
        flood(4).fault("stalls", 0.0..4.0, "where = 'tokyo', role = 'edge', percent = 0, cores = 0.15").run();
    assert_eq!(refusals(run.passes(&["accepts"])).len(), 0);
}

#[test]
fn one_bad_region_slows_nobody() {
    let trial = flood(4).fault("bandwidth", 0.0..4.0, "where = 'sa', mbit_s = 5");
    let run = trial.fault("delay", 2.0..4.0, "where = 'as', ms = 20, jitter_ms = 30").lossy(0.0..4.0).run();
    assert_eq!(refusals(run.passes(&["accepts"])).len(), 0);
}

/// With no loss little else wakes a feeder, so each city on the way adds a steady wait for its beat.
#[test]
fn a_flood_on_idle_links_is_not_slowed() {
    let trial = Trial::lasting(4).args(|args| (args.servers, args.settle) = (Some(120), Some(1.0)));
    let run = trial.and_load("purges_per_s = 100000, batch = 50, from = 'washington', publishers = 40").run();
    assert_eq!(refusals(run.passes(&["accepts"])).len(), 0);
}
