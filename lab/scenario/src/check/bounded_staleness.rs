//! Under any fault, no read that starts over 10 s after an acknowledgement gets the old version.
//! A publisher may have a lower bound.

use super::{Evidence, Verdict};
use crate::{Micros, SECOND};

/// The checker states the promises' limits itself, so that loosening the product's does not loosen them.
pub(crate) const BOUND_US: Micros = 10 * SECOND;

pub(super) fn check(evidence: &Evidence) -> Verdict {
    evidence.demand_fresh_after(|attempt| {
        Some(evidence.ownerships.deadline_us(attempt.publisher, attempt.ended_us))
    })
}
