//! An intake that is not in touch with a majority refuses, so that its publisher can try another at once.

use super::{Evidence, Verdict};
use crate::{ATTEMPT_TIMEOUT_US, Micros, Outcome, SECOND, seconds};

/// An intake may take this long to find that it is out of touch. Until then it may keep a request for as long
/// as the lab's publishers wait, so only `tests/promises` sees those answers.
const NOTICE_US: Micros = 3 * SECOND;

/// That it acknowledges nothing while it is cut off is for `saved` to judge.
pub(super) fn check(Evidence { plan, record, .. }: &Evidence) -> Verdict {
    let (schedule, mut verdict) = (&plan.schedule, Verdict::default());
    for attempt in &record.attempts {
        let span_us = attempt.sent_us..attempt.sent_us + ATTEMPT_TIMEOUT_US;
        let noticing_us = span_us.start - NOTICE_US..span_us.end;
        if schedule.lacks_majority_throughout(attempt.intake, &noticing_us)
            && schedule.runs_throughout(attempt.intake, &noticing_us)
            && schedule.publisher_stays_in_reach(attempt.city, attempt.intake, &span_us)
        {
            verdict.examine(1, !matches!(attempt.outcome, Outcome::TimedOut | Outcome::Unsent), || {
                let (name, sent_s) = (plan.node_name(attempt.intake), seconds(attempt.sent_us));
                let is_unsent = attempt.outcome == Outcome::Unsent;
                let fate =
                    if is_unsent { "was not sent: the load generator failed" } else { "got no answer" };
                format!("a request to {name} at {sent_s:.3} s {fate}")
            });
        }
    }
    verdict
}
