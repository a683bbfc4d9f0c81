//! Under a publisher's own bound, its receipts finish within that bound, whichever servers are dead or cut off.

use super::bounded_staleness::BOUND_US;
use super::{Evidence, Verdict};
use crate::schedule::Standing;
use crate::{SECOND, seconds};

pub(super) fn check(evidence: &Evidence) -> Verdict {
    let (Evidence { plan, record, tenures, .. }, mut verdict) = (evidence, Verdict::default());
    for receipt in &record.receipts {
        let Some(attempt) = evidence.acknowledgement(receipt.request) else { continue };
        let (site, acknowledged_us) = (attempt.publisher, attempt.ended_us);
        let bound_us = tenures.bound_us(site, acknowledged_us, acknowledged_us);
        // Another intake may have confirmed the bound a moment before this one knew that.
        let (from_us, due_us) = (attempt.sent_us - SECOND, acknowledged_us + bound_us);
        let mut moments_us = (acknowledged_us..=due_us).step_by(SECOND as usize / 20);
        if bound_us < BOUND_US
            && tenures.steady_bound_us(site, from_us, due_us).is_some()
            && plan.schedule.standing(attempt.intake).worst(from_us, due_us) == Standing::Fair
            && moments_us.all(|at_us| plan.schedule.publisher_reaches(attempt.city, attempt.intake, at_us))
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
