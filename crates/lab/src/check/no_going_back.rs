//! Once a server has applied a purge, no read that starts later gets a copy whose fetch began before
//! that purge reached an intake. This also shows that "applied" means what the latency measure takes it to.

use rustc_hash::FxHashMap;

use super::{Evidence, Verdict};
use crate::latency::frames_of;
use crate::{Attempt, Micros, seconds};

pub(super) fn check(evidence: &Evidence) -> Verdict {
    let (readers, error_us) = (&evidence.plan.readers, evidence.record.clock_error_us);
    let applied = evidence.record.tally.applied.iter();
    let applied: FxHashMap<_, _> = applied.map(|it| ((it.server, it.frame), it.at_us)).collect();
    // When a server had applied all of a request, and when the request reached its intake.
    let times = |server: usize, attempt: &Attempt| -> Option<(Micros, Micros)> {
        let (id, arrived_us) = attempt.saved()?;
        let mut frames = frames_of(id, attempt.purges).map(|(frame, _)| applied.get(&(server, frame)));
        Some((frames.try_fold(Micros::MIN, |last, at_us| Some(last.max(*at_us?)))?, arrived_us))
    };
    let watched = |object| {
        evidence.acknowledged_purges(object).filter(|(_, it)| readers.is_watched(it.request)).collect()
    };
    let watched: Vec<Vec<(u32, &Attempt)>> = (0..readers.objects.len()).map(watched).collect();

    let mut verdict = Verdict::default();
    for read in &evidence.reads {
        let purges =
            watched[read.object].iter().filter_map(|&(version, it)| Some((version, times(read.server, it)?)));
        let mut earlier = purges.filter(|(_, (applied_us, _))| applied_us + error_us < read.started_us);
        if let (Some(reply), Some((version, (applied_us, arrived_us)))) = (read.reply, earlier.next_back()) {
            // The origin stamps a copy after its fetch began, so an early stamp is proof.
            verdict.examine(1, reply.version >= version && reply.stamp_us + error_us >= arrived_us, || {
                format!(
                    "{}; at {:.3} s it had applied the purge for version {version}, issued at {:.3} s",
                    evidence.describe(read),
                    seconds(applied_us),
                    seconds(arrived_us),
                )
            });
        }
    }
    verdict
}
