//! No acknowledged change to the table is lost, all nodes agree on each version, and no server gives out
//! a copy from before a confirmed move.

use rustc_hash::FxHashMap;

use super::bounded_staleness::BOUND_US;
use super::ownerships::settled_us;
use super::{Evidence, Verdict};
use crate::schedule::CATCH_UP_US;
use crate::{Content, Edit, Sighting, seconds};

pub(super) fn check(evidence: &Evidence) -> Verdict {
    [holds_its_changes, reaches_every_node, moves_end_copies]
        .into_iter()
        .map(|part| part(evidence))
        .fold(Verdict::default(), Verdict::and)
}

/// A version holds exactly the changes that were acknowledged at or below it, wherever it is seen.
fn holds_its_changes(Evidence { plan, record, .. }: &Evidence) -> Verdict {
    let (table, mut verdict) = (&plan.table, Verdict::default());
    let changes: FxHashMap<_, _> = record.changes.iter().map(|change| (change.change, change)).collect();
    let mut first_seen: FxHashMap<u64, &Content> = FxHashMap::default();
    for Sighting { node, at_us, version, content } in &record.sightings {
        let Some(content) = content else { continue };
        // A change that was sent and never acknowledged may or may not be there.
        let can_be = |number: usize, is_there: bool| match changes.get(&number) {
            Some(change) => change.saved.is_none_or(|saved| (saved.version <= *version) == is_there),
            None => !is_there,
        };
        let has_sites = table.sites.iter().zip(&content.sites).all(|(&site, seen)| {
            let (numbers, ownerships): (Vec<_>, Vec<_>) = table.ownerships(site).unzip();
            [table.first_ownership(site)].into_iter().chain(ownerships).enumerate().any(
                |(made, ownership)| {
                    seen.is_some_and(|(seen, _)| seen == ownership)
                        && numbers.iter().enumerate().all(|(place, &number)| can_be(number, place < made))
                },
            )
        });
        let has_tokens = match *node < plan.world.intakes().len() {
            true => table.revocations().all(|number| can_be(number, !content.live_tokens.contains(&number))),
            false => content.live_tokens.is_empty(),
        };
        let agrees = first_seen.entry(*version).or_insert(content).sites == content.sites;
        verdict.examine(1, has_sites && has_tokens && agrees, || {
            let flaw = if agrees { "is not what was acknowledged" } else { "differs from another node's" };
            let name = plan.node_name(*node);
            format!("at {:.3} s, {name} had a version {version} that {flaw}: {content:?}", seconds(*at_us))
        });
    }
    verdict
}

/// Judged if the run goes on for 30 s after the faults, and for 10 s after the change.
fn reaches_every_node(Evidence { plan, record, .. }: &Evidence) -> Verdict {
    let saves = record.changes.iter().filter_map(|change| change.saved);
    let due = saves.filter(|saved| saved.at_us + BOUND_US <= plan.end_us).map(|saved| saved.version).max();
    let is_calm = plan.schedule.faults.is_empty() || plan.schedule.healed_us() + CATCH_UP_US <= plan.end_us;
    let mut verdict = Verdict::default();
    let Some(due) = due.filter(|_| is_calm) else { return verdict };
    let mut last: Vec<Option<&Sighting>> = vec![None; plan.world.nodes().len()];
    for sighting in &record.sightings {
        if last[sighting.node].is_none_or(|last| last.at_us <= sighting.at_us) {
            last[sighting.node] = Some(sighting);
        }
    }
    for (node, version) in last.iter().map(|last| last.map_or(0, |last| last.version)).enumerate() {
        verdict.examine(1, version >= due, || {
            format!("{} ended with version {version}, though {due} was acknowledged", plan.node_name(node))
        });
    }
    verdict
}

fn moves_end_copies(evidence: &Evidence) -> Verdict {
    let Evidence { plan, record, .. } = evidence;
    let (error_us, mut verdict) = (record.clock_error_us, Verdict::default());
    for change in &record.changes {
        let (wish, due_us) = (&plan.table.changes[change.change].wish, settled_us(plan, change));
        let reads = evidence.reads.iter().filter(|read| {
            wish.change == Edit::MoveHost
                && read.started_us - error_us > due_us
                && plan.readers.objects[read.object].publisher == wish.publisher
        });
        for (read, reply) in reads.filter_map(|read| Some((read, read.reply?))) {
            let overrun_us = || plan.schedule.lease_overrun_us(read.server, read.started_us, BOUND_US);
            verdict.judge(
                reply.stamp_us + error_us >= change.sent_us,
                || read.started_us - error_us <= due_us + overrun_us(),
                || {
                    let (sent_s, due_s) = (seconds(change.sent_us), seconds(due_us));
                    format!(
                        "{}; its host moved at {sent_s:.3} s, due from {due_s:.3} s",
                        evidence.describe(read)
                    )
                },
            );
        }
    }
    verdict
}
