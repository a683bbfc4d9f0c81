//! A change to the table is in force on every connected node within a second of being sent. While faults
//! can slow its save, the second starts at its acknowledgement.

use super::{Evidence, Verdict};
use crate::schedule::NodeCondition;
use crate::{Histogram, Micros, SECOND, Save, seconds};

pub(super) fn check(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::default();
    for (save, node, at_us) in arrivals(evidence) {
        let is_hindered = evidence.plan.schedule.hinders_intakes(save.sent_us, save.at_us);
        let due_us = if is_hindered { save.at_us } else { save.sent_us } + SECOND;
        let is_prompt = at_us.is_some_and(|at_us| at_us <= due_us + evidence.record.clock_error_us);
        verdict.examine(1, is_prompt, || {
            let (name, saved_s) = (evidence.plan.node_name(node), seconds(save.at_us));
            let when = at_us.map_or("never".to_owned(), |at_us| format!("at {:.3} s", seconds(at_us)));
            format!(
                "version {}, sent at {:.3} s and acknowledged at {saved_s:.3} s, reached {name} {when}",
                save.version,
                seconds(save.sent_us)
            )
        });
    }
    verdict
}

/// From a change's being sent to the intake that acknowledged it, to its being in force on a connected node.
pub(crate) fn times_to_be_in_force(evidence: &Evidence) -> Histogram {
    let mut times = Histogram::default();
    for (save, _, at_us) in arrivals(evidence) {
        match at_us {
            Some(at_us) => times.add((at_us - save.sent_us).max(0), 1),
            None => times.add_never(1),
        }
    }
    times
}

/// For each acknowledged change, and each node that it is promised to: when the node had it.
fn arrivals<'a>(Evidence { plan, record, .. }: &Evidence<'a>) -> Vec<(Save, usize, Option<Micros>)> {
    let mut arrivals = Vec::new();
    for save in record.changes.iter().filter_map(|change| change.saved) {
        let mut first_us: Vec<Option<Micros>> = vec![None; plan.world.nodes().len()];
        for sighting in record.sightings.iter().filter(|sighting| sighting.version >= save.version) {
            let first_us = &mut first_us[sighting.node];
            *first_us = Some(first_us.map_or(sighting.at_us, |first_us| first_us.min(sighting.at_us)));
        }
        let until_us = save.at_us + SECOND;
        let is_fair =
            |node| plan.schedule.standing(node).worst(save.sent_us, until_us) == NodeCondition::Fair;
        if is_fair(save.intake) && until_us < plan.end_us {
            let nodes = first_us.into_iter().enumerate().filter(|&(node, _)| is_fair(node));
            arrivals.extend(nodes.map(|(node, at_us)| (save, node, at_us)));
        }
    }
    arrivals
}
