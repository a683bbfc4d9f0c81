//! Under any fault, no read that starts over 10 s after an acknowledgement gets the old version.
//! A publisher may have a lower bound.

use larkspur_types::STALENESS_BOUND;

use super::{Evidence, Verdict};
use crate::Micros;

pub(super) const BOUND_US: Micros = STALENESS_BOUND.as_micros() as Micros;

pub(super) fn check(evidence: &Evidence) -> Verdict {
    evidence
        .demand_fresh_after(|attempt| Some(evidence.tenures.deadline_us(attempt.publisher, attempt.ended_us)))
}
