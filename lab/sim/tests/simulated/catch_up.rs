//! Europe misses more than the history holds, and then catches up at 10% loss.

use rayon::iter::{IntoParallelIterator, ParallelIterator};

use crate::trial::Trial;

/// The heal is at 70 s. Europe's links are slow enough for the catch-up to take some seconds.
fn long_split() -> Trial {
    let trial = Trial::lasting(85).args(|args| args.servers = Some(20)).burst(10_000);
    trial.cut_off(1.0..70.0, &["eu"]).lossy(70.0..85.0).fault(
        "bandwidth",
        70.0..85.0,
        "where = 'eu', mbit_s = 25",
    )
}

#[test]
fn it_is_exact() {
    let run = long_split().run();
    run.recovers().passes(&["catch-up"]).hits(0.0..85.0, &["na", "as"]);
    assert!(run.outcome.summary.counters["frames_caught_up"] > 0);
    assert_eq!(run.report.bystanders_kept_ratio.0, 1.0);
    assert_eq!(run.report.role_changes, 0);
}

#[test]
fn it_resumes_after_a_second_cut() {
    long_split().cut_off(71.5..83.0, &["eu"]).run().recovers().passes(&["catch-up"]);
}

#[test]
fn it_outlives_its_sources() {
    let trial = long_split().fault("kill", 71.0..110.0, "where = 'washington'");
    trial.fault("kill", 72.0..110.0, "where = 'chicago'").run().recovers().passes(&["catch-up"]);
}

#[test]
fn it_goes_on_when_servers_and_intakes_restart_midway() {
    let trial = long_split().fault("kill", 71.0..72.0, "where = 'eu', role = 'edge', percent = 50");
    trial.intakes("kill", 71.5..73.0, &["eu"]).run().recovers().passes(&["catch-up"]);
}

#[test]
fn past_retention_the_last_resort_is_counted_and_nothing_stale_is_served() {
    let run = Trial::lasting(110).retention_s(8).cut_off(1.0..100.0, &["eu"]).run();
    run.is_safe()
        .hits(0.0..110.0, &["na", "as"])
        .hits(108.0..110.0, &["eu"])
        .acknowledges(106.0..110.0, &["all"]);
    let europe = run.plan.world.select("eu").unwrap();
    for cost in &run.outcome.record.nodes[run.plan.world.intakes().len()..] {
        assert_eq!(cost.last_resorts > 0, europe.contains(&cost.node), "{cost:?}");
    }
}

#[test]
fn on_a_link_too_thin_the_caches_are_kept_until_it_is_mended() {
    let trial =
        Trial::lasting(135).args(|args| args.servers = Some(12)).burst(4000).cut_off(1.0..80.0, &["oc"]);
    let run = trial.fault("bandwidth", 80.0..125.0, "where = 'oc', mbit_s = 0.9").run();
    run.is_safe().hits(0.0..135.0, &["na", "eu"]).hits(130.0..135.0, &["oc"]);
    assert_eq!(run.report.last_resorts, 0);
}

/// Europe lacks several caches' worth, and its servers drift apart as they read it. The backlog gathers quickly, while
/// the other continents' servers are down, since their part in that is most of the cost of simulating it.
#[test]
fn slow_servers_do_not_drag_the_rest_down() {
    let mut trial = Trial::lasting(48).args(|args| args.servers = Some(120)).burst(100_000);
    trial = trial.and_load(
        "purges_per_s = 320000, batch = 140, from = 'washington', distinct = true, publishers = 20, from_s = 2, to_s = 23",
    );
    trial = trial.cut_off(1.0..28.0, &["eu"]).lossy(28.0..48.0);
    for continent in ["na", "as", "sa", "oc", "af"] {
        trial = trial.fault("kill", 1.0..24.0, &format!("where = '{continent}', role = 'edge'"));
    }
    for (percent, mbit_s) in [(50, 170), (30, 120), (15, 90)] {
        let fields = format!("where = 'eu', role = 'edge', percent = {percent}, mbit_s = {mbit_s}");
        trial = trial.fault("slow_cpu", 28.0..58.0, &fields);
    }
    let run = trial.run();
    let missed =
        run.outcome.record.attempts.iter().filter(|it| it.saved().is_some() && it.sent_us < 28_000_000);
    assert!(missed.map(|it| u64::from(it.purges)).sum::<u64>() > 8_900_000);
    assert!(run.recovers().passes(&["catch-up"]).report.catch_up_s.0 < 15.0, "{}", run.report);
}

#[test]
fn a_server_that_is_reading_well_finishes_late_rather_than_empty_its_cache() {
    let trial = Trial::lasting(130).args(|args| args.servers = Some(12)).burst(60_000);
    let slow = "where = 'oc', role = 'edge', mbit_s = 22";
    let run = trial.cut_off(1.0..100.0, &["oc"]).fault("slow_cpu", 100.0..160.0, slow).run();
    assert_eq!(run.is_safe().report.last_resorts, 0);
    assert!((25.0..60.0).contains(&run.report.catch_up_s.0), "{}", run.report);
}

/// Such loss passes for a link of a few kilobits. Nothing that was charged at that rate may outlast it.
#[test]
fn servers_catch_up_promptly_after_their_links_lost_nearly_everything() {
    for seed in [0, 7] {
        let mut trial = Trial::lasting(13).args(|args| args.seed = seed);
        trial = trial.and_load(
            "purges_per_s = 40000, batch = 1000, from = 'washington', distinct = true, from_s = 6, to_s = 11",
        );
        for (place, percent) in [("sa", 94), ("oc", 95), ("af", 93), ("singapore", 96)] {
            trial = trial.fault("loss", 1.0..12.0, &format!("where = '{place}', percent = {percent}"));
        }
        let run = trial.run();
        assert!(run.passes(&["catch-up"]).report.catch_up_s.0 < 6.0, "{}", run.report);
    }
}

/// How many purges are not acknowledged within a second, after 17 s in which hardly a frame was saved.
pub fn late_after_heavy_loss(seed: u64) -> u64 {
    let trial = Trial::lasting(22).args(|it| (it.servers, it.settle, it.seed) = (Some(6), Some(0.0), seed));
    let trial = trial.and_load("purges_per_s = 3000, batch = 3");
    let run = trial.fault("loss", 1.0..18.0, "where = 'all', percent = 90, burst_ms = 200").run();
    assert!(run.report.is_safe(), "{}", run.report);
    run.report.checks["accepts"].violations
}

/// About one seed in ten has 1,000 late purges, and any change to the packets picks other seeds, so this bounds their share.
#[test]
fn intakes_copy_unsaved_frames_at_once_so_that_few_purges_are_late() {
    let late: Vec<u64> = (0..20).into_par_iter().map(late_after_heavy_loss).collect();
    assert!(late.iter().filter(|&&late| late >= 1000).count() <= 2, "late purges by seed: {late:?}");
    assert!(late.iter().all(|&late| late < 2000), "late purges by seed: {late:?}");
    assert!(late.iter().sum::<u64>() < 20 * 500, "late purges by seed: {late:?}");
}

/// Europe misses 12 MB, and is back at 10 s with 10% loss.
fn short_split() -> Trial {
    let trial = Trial::lasting(16).args(|args| args.servers = Some(60));
    let backlog = "purges_per_s = 250000, from = 'washington', batch = 250, distinct = true, publishers = 20";
    trial.and_load(&format!("{backlog}, from_s = 2, to_s = 8")).cut_off(1.0..10.0, &["eu"]).lossy(10.0..16.0)
}

#[test]
fn fresh_purges_are_on_time_while_a_backlog_fills_their_link() {
    let trial = short_split().fault("bandwidth", 9.0..22.0, "where = 'eu', mbit_s = 30");
    let run = trial.run();
    run.is_safe().passes(&["fast"]).hits(21.0..22.0, &["eu"]);
}

#[test]
fn fresh_purges_are_on_time_on_machines_whose_servers_share_a_deep_queue() {
    let shared =
        "where = 'eu', role = 'edge', percent = 0, group = 2, cores = 2, mbit_s = 60, queue_ms = 1000";
    let run = short_split().fault("stalls", 9.0..22.0, shared).run();
    run.is_safe().passes(&["fast"]).hits(21.0..22.0, &["eu"]);
}

/// It took a second of the burst before it missed its majority, and must have that copied first.
#[test]
fn a_far_intake_acknowledges_in_time_after_a_split_in_a_burst_under_loss() {
    let late = |seed| {
        let trial = Trial::lasting(9).args(|args| {
            (args.servers, args.settle, args.seed) = (Some(6), Some(0.0), seed);
            args.intakes = ["tokyo", "london", "frankfurt"].map(String::from).into();
        });
        let trial = trial.and_load("purges_per_s = 40000, batch = 800, from = 'tokyo', distinct = true");
        let run = trial.cut_off(2.0..6.0, &["as"]).lossy(0.0..9.0).run();
        assert!(run.report.is_safe(), "{}", run.report);
        run.report.checks["accepts"].violations
    };
    assert_eq!(Vec::from_iter((0..12).map(late)), [0; 12]);
}
