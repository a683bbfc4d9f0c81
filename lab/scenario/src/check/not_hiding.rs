//! Servers that can reach a majority of recovered intakes, by any route, keep serving 99.9% of warm
//! bystander reads from cache.

use super::no_over_purge::may_be_swept;
use super::{Evidence, Verdict};
use crate::schedule::NodeCondition;
use crate::{Micros, Read, SECOND, Served};

const TIGHT_RECOVERY_US: Micros = 2 * SECOND;

pub(super) fn check(evidence: &Evidence) -> Verdict {
    bystander_hits(evidence, |_| true).allowing_one_in_a_thousand()
}

/// Of all warm bystander reads, also those on servers that are promised no hits.
pub(crate) fn bystander_hit_ratio(evidence: &Evidence) -> f64 {
    let hits = evidence.bystander_rereads().filter(|reread| reread.served() == Some(Served::Hit));
    hits.count() as f64 / evidence.bystander_rereads().count() as f64
}

/// A read that fails is no hit either.
pub(super) fn bystander_hits(evidence: &Evidence, counts: impl Fn(&Read) -> bool) -> Verdict {
    let mut verdict = Verdict::default();
    for reread in &evidence.rereads {
        let read = reread.read;
        let (object, standing) =
            (&evidence.plan.readers.objects[read.object], evidence.plan.schedule.standing(read.server));
        // A tight bound is promised hits only on links as good as the speed promise assumes.
        let can_keep_up = || {
            !evidence.ownerships.may_be_tight(object.publisher, read.started_us, read.ended_us)
                || standing.worst(read.started_us - TIGHT_RECOVERY_US, read.ended_us) == NodeCondition::Fair
        };
        let suspects_freeze = || {
            matches!(reread.served(), Some(Served::Unconfirmed))
                && evidence.plan.schedule.may_suspect_freeze(read.server, read.started_us..read.ended_us)
        };
        if object.is_bystander
            && standing.is_settled(read.started_us, read.ended_us)
            && can_keep_up()
            && !suspects_freeze()
            && !may_be_swept(evidence, reread)
            && counts(read)
        {
            verdict.examine(1, reread.served() == Some(Served::Hit), || evidence.describe(read));
        }
    }
    verdict
}
