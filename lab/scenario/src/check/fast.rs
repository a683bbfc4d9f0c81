//! Each server that is connected to a majority applies 95% of purges within 150 ms and 99.9% within 1 s,
//! at up to 10% loss. A purge is left out of a limit only if no system could have met it.
//!
//! With `over_floor_ms`, no purge is left out of p95 for its distance. The limit follows the server's own floor instead.

use larkspur_world::PROMISE_MS;

use super::{Evidence, Verdict};
use crate::latency::ServerTally;
use crate::schedule::TAIL_PROMISE_US;
use crate::{Figure, MILLISECOND, Plan, ms_to_us, seconds};

const TAIL_PROMISE_MS: f64 = (TAIL_PROMISE_US / MILLISECOND) as f64;

pub(super) fn check(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::default();
    for server in evidence.plan.servers() {
        let name = evidence.plan.node_name(server);
        let Some(tally) = evidence.record.tally.servers.get(&server) else {
            verdict.examine(1, false, || format!("{name} was not measured"));
            continue;
        };
        if tally.promised().total() + tally.before_fault.total() > 0 {
            verdict.examine(1, !misses(evidence.plan, tally), || {
                let [p95, p99_9] = figures_ms(tally).map(Figure);
                let (at_s, lead) = (seconds(tally.slowest_promised_us.start), lead(evidence.plan, tally));
                format!("{name} has p95 {p95:.1} ms and p99.9 {p99_9:.1} ms, and was slowest at {at_s:.3} s, after {lead}")
            });
        }
    }
    verdict
}

/// What last changed before the server's slowest purge was due.
pub(crate) fn lead(plan: &Plan, tally: &ServerTally) -> String {
    plan.schedule.last_change(tally.slowest_promised_us.start + ms_to_us(PROMISE_MS))
}

/// A limit that binds no purge gives NaN, which is within it.
pub(crate) fn misses(plan: &Plan, tally: &ServerTally) -> bool {
    let [p95, p99_9] = figures_ms(tally);
    let own_limit_ms = plan.scenario.over_floor_ms.map_or(0.0, |over_ms| tally.floor_ms() + over_ms);
    p95 > PROMISE_MS.max(own_limit_ms) || p99_9 > TAIL_PROMISE_MS
}

fn figures_ms(tally: &ServerTally) -> [f64; 2] {
    [tally.due_promptly().quantile_ms(0.95), tally.promised().quantile_ms(0.999)]
}
