//! Within 30 s of a heal, every server has applied all that it missed, and bystanders are hits again.

use super::not_hiding::bystander_hits;
use super::{Evidence, Verdict};
use crate::Read;

pub(super) fn check(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::default();
    for (&server, tally) in &evidence.record.tally.servers {
        // A run that ends before the 30 s do, with purges outstanding, shows nothing either way.
        if tally.overdue > 0 || (tally.missed_in_all() > 0 && tally.outstanding == 0) {
            verdict.examine(1, tally.overdue == 0, || {
                let (name, overdue, missed) =
                    (evidence.plan.node_name(server), tally.overdue, tally.missed_in_all());
                format!(
                    "30 s after its heal, {name} lacked {overdue} of the {missed} purges that it had missed"
                )
            });
        }
    }
    let has_healed = |read: &Read| {
        let first_absence = evidence.plan.schedule.standing(read.server).absences().next();
        first_absence.is_some_and(|absence| absence.end < read.started_us)
    };
    verdict.and(bystander_hits(evidence, has_healed).allowing_one_in_a_thousand())
}
