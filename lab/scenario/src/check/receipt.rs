//! No read that starts after a receipt said `done` gets the old version, on any server.

use rustc_hash::FxHashMap;

use super::bounded_staleness::BOUND_US;
use super::{Evidence, Verdict};
use crate::Micros;

pub(super) fn check(evidence: &Evidence) -> Verdict {
    let mut done_us: FxHashMap<u64, Micros> = FxHashMap::default();
    for receipt in &evidence.record.receipts {
        if let Some(at_us) = receipt.done_us {
            done_us.entry(receipt.request).and_modify(|first| *first = at_us.min(*first)).or_insert(at_us);
        }
    }
    evidence.demand_fresh_or_hasty(
        |attempt| done_us.get(&attempt.request).copied(),
        |server, attempt, done_us| {
            evidence.plan.schedule.haste_us(attempt.sent_us - BOUND_US..done_us, Some(server)).min(BOUND_US)
        },
    )
}
