//! A token works at no intake once its revocation is confirmed, or has been acknowledged for 10 s.

use super::bounded_staleness::BOUND_US;
use super::ownerships::settled_us;
use super::{Evidence, Verdict};
use crate::seconds;

pub(super) fn check(Evidence { plan, record, .. }: &Evidence) -> Verdict {
    let mut verdict = Verdict::default();
    for change in &record.changes {
        let tries = || record.token_tries.iter().filter(|it| it.change == change.change);
        // Refusals show nothing about a token that never worked.
        if !tries().any(|it| it.was_taken) {
            continue;
        }
        let due_us = settled_us(plan, change).saturating_add(record.clock_error_us);
        for it in tries().filter(|it| it.started_us > due_us) {
            verdict.judge(
                !it.was_taken,
                || it.started_us <= due_us + plan.schedule.lease_overrun_us(it.intake, it.ended_us, BOUND_US),
                || {
                    let (name, at_s) = (plan.node_name(it.intake), seconds(it.started_us));
                    format!(
                        "at {at_s:.3} s, {name} took a token that was revoked from {:.3} s",
                        seconds(due_us)
                    )
                },
            );
        }
    }
    verdict
}
