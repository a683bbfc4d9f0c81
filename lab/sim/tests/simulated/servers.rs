//! Servers that pause, restart, come and go, or keep bad time.

use crate::trial::Trial;

#[test]
fn a_paused_server_wakes_to_queued_reads_and_old_confirmations() {
    let run =
        Trial::lasting(30).fault("pause", 3.0..21.0, "where = 'all', role = 'edge', percent = 50").run();
    run.recovers().passes(&["catch-up"]).hits(26.0..30.0, &["all"]);
}

#[test]
fn servers_restart_leave_and_are_replaced() {
    for kind in ["kill", "leave", "replace"] {
        let trial = Trial::lasting(20).lossy(0.0..20.0);
        let trial = trial.fault(kind, 2.0..5.0, "where = 'all', role = 'edge', percent = 40");
        trial
            .fault(kind, 6.0..6.25, "where = 'eu', role = 'edge'")
            .run()
            .recovers()
            .hits(12.0..20.0, &["all"]);
    }
}

#[test]
fn clocks_at_opposite_ends_of_the_drift_bound() {
    for (slow, fast) in [("edge", "intake"), ("intake", "edge")] {
        let trial = Trial::lasting(80).args(|args| args.servers = Some(16)).cut_off(3.0..75.0, &["eu"]);
        let trial =
            trial.fault("clock_rate", 0.0..80.0, &format!("where = 'all', role = '{slow}', ppm = -500"));
        let trial =
            trial.fault("clock_rate", 0.0..80.0, &format!("where = 'all', role = '{fast}', ppm = 500"));
        trial.run().recovers().revalidates(13.0..75.0, &["eu"]);
    }
}

#[test]
fn gossip_alone_delivers_everything() {
    let trial =
        Trial::lasting(10).args(|args| (args.servers, args.tune) = (Some(80), vec!["push=false".to_owned()]));
    let run = trial.lossy(0.0..12.0).run();
    run.recovers().hits(0.0..10.0, &["all"]);
    assert!(run.report.latency.to_last_server_ms.p99_9.0 < 10_000.0, "{}", run.report);
    assert_eq!(run.report.purges_acknowledged, run.report.purges_offered);
}
