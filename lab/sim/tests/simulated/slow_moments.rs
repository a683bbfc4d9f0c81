//! The moments just after a heal or a death. Times are simulated, so a busy machine does not move them.

use crate::trial::{Run, Trial};

/// Over the purges for which a server was connected.
#[track_caller]
fn assert_tail_within(run: &Run, limit_ms: f64) {
    let tail_ms = run.is_safe().report.latency.worst_promised_ms.p99_9.0;
    assert!(tail_ms <= limit_ms, "a server's p99.9 is {tail_ms} ms:\n{}", run.report);
}

#[test]
fn the_first_purges_after_a_heal_keep_the_promise() {
    let run = Trial::lasting(12).burst(5000).cut_off(2.0..9.0, &["as", "oc"]).run();
    assert_tail_within(&run, 150.0);
}

#[test]
fn a_city_that_loses_all_but_one_server_is_soon_fed_again() {
    // Each place in the line of succession is the survivor once.
    for survivor in 0..5 {
        let trial = Trial::lasting(5).args(|args| args.servers = Some(40)).burst(5000);
        let kill =
            |trial: Trial, server| trial.fault("kill", 2.0..5.0, &format!("where = 'washington-{server}'"));
        assert_tail_within(&(0..5).filter(|&server| server != survivor).fold(trial, kill).run(), 500.0);
    }
}

/// Every city wants a place at Sydney, and Johannesburg's way round takes 161 ms in place of 85.
#[test]
fn no_toll_keeps_a_city_on_a_detour_that_breaks_the_promise() {
    for seed in 0..4 {
        let trial = Trial::lasting(4).args(|args| {
            (args.seed, args.servers, args.settle, args.rate) = (seed, Some(24), Some(0.0), Some(3000.0));
            args.intakes = ["sydney", "tokyo", "osaka"].map(String::from).into();
        });
        trial.run().passes(&["fast"]);
    }
}
