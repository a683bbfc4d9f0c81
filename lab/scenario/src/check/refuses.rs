//! An intake that is not in touch with a majority refuses, so that its publisher can try another at once.

use super::{Evidence, Verdict};
use crate::schedule::Standing;
use crate::{ATTEMPT_TIMEOUT_US, Outcome, seconds};

/// That it acknowledges nothing while it is cut off is for `saved` to judge.
pub(super) fn check(Evidence { plan, record, .. }: &Evidence) -> Verdict {
    let (schedule, mut verdict) = (&plan.schedule, Verdict::default());
    for attempt in &record.attempts {
        let span_us = attempt.sent_us..attempt.sent_us + ATTEMPT_TIMEOUT_US;
        if schedule.standing(attempt.intake).worst(span_us.start, span_us.end) == Standing::Absent
            && schedule.runs_throughout(attempt.intake, &span_us)
            && schedule.publisher_stays_in_reach(attempt.city, attempt.intake, &span_us)
        {
            verdict.examine(1, attempt.outcome != Outcome::TimedOut, || {
                let (name, sent_s) = (plan.node_name(attempt.intake), seconds(attempt.sent_us));
                format!("a request to {name} at {sent_s:.3} s got no answer")
            });
        }
    }
    verdict
}
