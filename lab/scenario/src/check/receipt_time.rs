//! A receipt finishes within its publisher's bound, whichever servers are dead or cut off. While the bound or
//! the host's owner changes, it may take the default one. Until a change of origin is done, it may wait for origin leases too.

use super::bounded_staleness::BOUND_US;
use super::{Evidence, Verdict};
use crate::{SECOND, seconds};

pub(super) fn check(evidence: &Evidence) -> Verdict {
    let (Evidence { plan, record, ownerships, .. }, mut verdict) = (evidence, Verdict::default());
    for receipt in &record.receipts {
        let Some(attempt) = evidence.acknowledgement(receipt.request) else { continue };
        let (site, acknowledged_us) = (attempt.publisher, attempt.ended_us);
        // Another intake may have confirmed the bound a moment before this one knew that.
        let from_us = attempt.sent_us - SECOND;
        let own_us = ownerships.bound_us(site, acknowledged_us, acknowledged_us);
        let own_due_us = plan.schedule.witnessed_by_us(acknowledged_us, own_us);
        let bound_us = ownerships.steady_bound_us(site, from_us, own_due_us).unwrap_or(BOUND_US);
        let due_us = plan.schedule.witnessed_by_us(acknowledged_us, bound_us);
        let may_be_awaited = |change: usize| {
            let done_us =
                record.changes.iter().find(|it| it.change == change).and_then(|it| it.routes_done_us);
            plan.table.changes[change].at_us < due_us && done_us.is_none_or(|done_us| from_us < done_us)
        };
        if !plan.schedule.faults.is_empty() && plan.table.reroutes(site).any(may_be_awaited) {
            continue;
        }
        if due_us < plan.end_us
            && plan.schedule.must_take_tokens(attempt.intake, from_us, due_us)
            && plan.schedule.publisher_stays_in_reach(
                attempt.city,
                attempt.intake,
                &(acknowledged_us..due_us),
            )
        {
            let is_prompt = receipt.done_us.is_some_and(|done_us| done_us <= due_us + record.clock_error_us);
            verdict.examine(1, is_prompt, || {
                let took =
                    receipt.done_us.map(|done_us| format!("{:.3} s", seconds(done_us - acknowledged_us)));
                format!(
                    "under a bound of {} s, the receipt for a purge that {} acknowledged at {:.3} s took {}",
                    seconds(bound_us),
                    plan.node_name(attempt.intake),
                    seconds(acknowledged_us),
                    took.as_deref().unwrap_or("for ever"),
                )
            });
        }
    }
    verdict
}
