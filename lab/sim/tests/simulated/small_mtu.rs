//! Paths drop large packets in silence.

use std::sync::LazyLock;

use crate::trial::{Run, Trial};

/// Frames are full.
fn busy(seconds: u32) -> Trial {
    Trial::lasting(seconds).args(|args| args.servers = Some(16)).burst(80_000)
}

#[test]
fn a_path_that_shrinks_to_1280_bytes_loses_nothing() {
    let run = busy(3).fault("mtu", 1.0..3.0, "where = 'all', bytes = 1280").run();
    run.recovers().passes(&["fast"]);
    assert_eq!(
        run.report.latency.latency_ms.p99_9.0.round(),
        busy(3).run().report.latency.latency_ms.p99_9.0.round()
    );
}

#[test]
fn the_least_mtu_and_loss_together_keep_every_promise() {
    let run = busy(4).fault("mtu", 0.0..4.0, "where = 'all', bytes = 576").lossy(0.0..4.0).run();
    run.recovers().passes(&["fast", "accepts"]);
}

/// What is sent before the probes have had their round trips is lost, and has to be repaired.
static SHRUNK: LazyLock<Run> =
    LazyLock::new(|| busy(6).fault("mtu", 2.0..5.0, "where = 'all', bytes = 1000").run());

#[test]
fn paths_that_shrink_under_load_cost_no_hit() {
    SHRUNK.recovers().passes(&["accepts"]).hits(0.0..6.0, &["all"]);
}

#[test]
fn paths_that_shrink_under_load_delay_purges_by_under_half_a_second() {
    assert!(SHRUNK.report.latency.worst_server_ms.p95.0 < 500.0, "{}", SHRUNK.report);
}

#[test]
fn catch_up_is_exact_at_the_least_mtu() {
    let trial = Trial::lasting(75).args(|args| args.servers = Some(12)).burst(10_000);
    let trial = trial.fault("mtu", 60.0..75.0, "where = 'eu', bytes = 576");
    let run = trial.cut_off(1.0..70.0, &["eu"]).lossy(70.0..75.0).run();
    run.recovers().passes(&["catch-up"]);
    assert!(run.outcome.summary.counters["frames_caught_up"] > 0);
    assert_eq!(run.report.bystanders_kept_ratio.0, 1.0);
}

/// Their reports are all too large for the path.
#[test]
fn thirteen_intakes_go_on_saving_and_confirming() {
    let trial =
        || Trial::lasting(12).args(|args| (args.servers, args.intakes) = (Some(16), vec!["13".into()]));
    let run = trial().fault("mtu", 2.0..12.0, "where = 'all', bytes = 576").run();
    let [cut_up, whole] = [&run, &trial().run()].map(|run| run.outcome.summary.datagrams_sent());
    assert!(cut_up > whole * 5 / 4, "few messages went in fragments: {cut_up} datagrams against {whole}");
    run.recovers().acknowledges(4.0..12.0, &["all"]).hits(0.0..12.0, &["all"]);
}
