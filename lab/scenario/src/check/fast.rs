//! Each server that is connected to a majority applies 95% of purges within 150 ms and 99.9% within 1 s,
//! at up to 10% loss. A purge is left out of a limit only if no system could have met it.

use larkspur_world::PROMISE_MS;

use super::{Evidence, Verdict};
use crate::MILLISECOND;
use crate::schedule::TAIL_PROMISE_US;

const TAIL_PROMISE_MS: f64 = (TAIL_PROMISE_US / MILLISECOND) as f64;

pub(super) fn check(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::default();
    for server in evidence.plan.servers() {
        let name = evidence.plan.node_name(server);
        let Some(tally) = evidence.record.tally.servers.get(&server) else {
            verdict.examine(1, false, || format!("{name} was not measured"));
            continue;
        };
        let promised = tally.promised();
        if promised.total() > 0 {
            let (p95, p99_9) = (tally.fair.quantile_ms(0.95), promised.quantile_ms(0.999));
            verdict.examine(1, (p95.is_nan() || p95 <= PROMISE_MS) && p99_9 <= TAIL_PROMISE_MS, || {
                let p95 = if p95.is_nan() { String::new() } else { format!("p95 {p95:.1} ms and ") };
                format!("{name} has {p95}p99.9 {p99_9:.1} ms")
            });
        }
    }
    verdict
}
