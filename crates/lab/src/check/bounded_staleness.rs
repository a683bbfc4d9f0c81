//! Under any fault, no read that starts over 10 s after an acknowledgement gets the old version.

use larkspur_purge::STALENESS_BOUND;

use super::{Evidence, Verdict};
use crate::Micros;

pub(super) const BOUND_US: Micros = STALENESS_BOUND.as_micros() as Micros;

pub(super) fn check(evidence: &Evidence) -> Verdict {
    evidence.demand_fresh_after(|attempt| Some(attempt.ended_us + BOUND_US))
}
