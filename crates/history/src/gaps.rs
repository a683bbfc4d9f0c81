//! Keeps the gaps in an answer to another intake within what a call carries. A file has one for each publisher.

use crate::row::{Gap, owner};

/// Under a megabyte, with the longest IDs.
const MOST_GAPS: usize = 10_000;

/// Beyond the limit, those that ended first become one gap of every publisher's. So no loss goes untold.
pub(crate) fn for_answer(mut gaps: Vec<Gap>) -> Vec<Gap> {
    if gaps.len() > MOST_GAPS {
        let order = |gap: &Gap| std::cmp::Reverse((gap.owner.starts_with('/'), gap.times_ms.last));
        gaps.select_nth_unstable_by_key(MOST_GAPS, order);
        let rest = gaps.drain(MOST_GAPS..).map(|gap| gap.times_ms);
        let times_ms = rest.reduce(|all, times| all.including(times.first).including(times.last));
        gaps.extend(times_ms.map(|times_ms| Gap { owner: owner::TAIL.into(), times_ms }));
    }
    gaps
}
