//! 30 s after the faults end, no server returns a version older than an acknowledged purge.

use super::bounded_staleness::BOUND_US;
use super::{Evidence, Verdict};
use crate::schedule::CATCH_UP_US;

pub(super) fn check(evidence: &Evidence) -> Verdict {
    let calm_us = evidence.plan.schedule.faults_end_us() + CATCH_UP_US;
    // A purge that is still on its way is late, perhaps, but not lost.
    evidence.demand_fresh_after(|attempt| Some(calm_us.max(attempt.ended_us + BOUND_US)))
}
