//! Servers that can reach a majority of recovered intakes, by any route, keep serving 99.9% of warm
//! bystander reads from cache.

use super::{Evidence, Verdict};
use crate::{Read, Served};

pub(super) fn check(evidence: &Evidence) -> Verdict {
    bystander_hits(evidence, |_| true).allowing_one_in_a_thousand()
}

pub(crate) fn bystander_hit_ratio(evidence: &Evidence) -> f64 {
    bystander_hits(evidence, |_| true).kept_ratio()
}

/// A read that fails is no hit either.
pub(super) fn bystander_hits(evidence: &Evidence, counts: impl Fn(&Read) -> bool) -> Verdict {
    let mut verdict = Verdict::default();
    for reread in &evidence.rereads {
        let read = reread.read;
        if evidence.plan.readers.objects[read.object].is_bystander
            && evidence.plan.schedule.standing(read.server).is_settled(read.started_us, read.ended_us)
            && counts(read)
        {
            verdict.examine(1, reread.served() == Some(Served::Hit), || evidence.describe(read));
        }
    }
    verdict
}
