//! Each server that is connected to a majority applies 95% of purges within 150 ms and 99.9% within 1 s,
//! at up to 10% loss.

use larkspur_world::PROMISE_MS;

use super::{Evidence, Verdict};

const TAIL_PROMISE_MS: f64 = 1000.0;

pub(super) fn check(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::default();
    for server in evidence.plan.servers() {
        let name = evidence.plan.node_name(server);
        match evidence.record.tally.servers.get(&server).map(|tally| &tally.fair) {
            None => verdict.examine(1, false, || format!("{name} was not measured")),
            Some(latency) if latency.total() > 0 => {
                let (p95, p99_9) = (latency.quantile_ms(0.95), latency.quantile_ms(0.999));
                verdict.examine(1, p95 <= PROMISE_MS && p99_9 <= TAIL_PROMISE_MS, || {
                    format!("{name} has p95 {p95:.1} ms and p99.9 {p99_9:.1} ms")
                });
            }
            Some(_) => {}
        }
    }
    verdict
}
