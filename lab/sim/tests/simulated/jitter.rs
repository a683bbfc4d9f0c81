//! Links whose delay varies from one datagram to the next, which also reorders them.

use crate::trial::Trial;

fn burst_with_jitter(jitter_ms: u32) -> Trial {
    let trial = Trial::lasting(5).args(|args| (args.servers, args.settle) = (Some(40), Some(1.0)));
    let trial = trial.and_load("purges_per_s = 40000, from = 'washington', batch = 20");
    trial.fault("delay", 0.0..5.0, &format!("where = 'all', ms = 0, jitter_ms = {jitter_ms}"))
}

#[test]
fn a_burst_is_on_time_with_jitter_on_every_link() {
    burst_with_jitter(8).run().passes(&["fast", "not-hiding"]).acknowledges(0.0..5.0, &["washington"]);
}

#[test]
fn a_burst_is_on_time_with_jitter_and_loss_on_every_link() {
    for jitter_ms in [5, 10] {
        burst_with_jitter(jitter_ms)
            .lossy(0.0..5.0)
            .run()
            .passes(&["fast", "not-hiding"])
            .acknowledges(0.0..5.0, &["washington"]);
    }
}
