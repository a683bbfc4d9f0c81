//! No read that starts after a receipt said `done` gets the old version, on any server. A former origin has only
//! old versions.

use rustc_hash::FxHashMap;

use super::bounded_staleness::BOUND_US;
use super::{Evidence, Verdict};
use crate::{Micros, SECOND, seconds};

pub(super) fn check(evidence: &Evidence) -> Verdict {
    let mut done_us: FxHashMap<u64, Micros> = FxHashMap::default();
    for receipt in &evidence.record.receipts {
        if let Some(at_us) = receipt.done_us {
            done_us.entry(receipt.request).and_modify(|first| *first = at_us.min(*first)).or_insert(at_us);
        }
    }
    evidence
        .demand_fresh_or_hasty(
            |attempt| done_us.get(&attempt.request).copied(),
            |server, attempt, done_us| {
                evidence
                    .plan
                    .schedule
                    .haste_us(attempt.sent_us - BOUND_US..done_us, Some(server))
                    .min(BOUND_US)
            },
        )
        .and(no_former_origin(evidence, &done_us))
}

/// Once a change of origin is done, or a purge that followed it, no server answers by a table from before that change. An
/// agent's cache has origins of its own.
fn no_former_origin(evidence: &Evidence, done_us: &FxHashMap<u64, Micros>) -> Verdict {
    let (Evidence { plan, record, ownerships, .. }, mut verdict) = (evidence, Verdict::default());
    // It is more than a lease with its time for renewal, or the wait for one.
    let longest_us = 2 * (plan.origin_lease_us() + 10 * SECOND);
    for change in &record.changes {
        let site = plan.table.changes[change.change].wish.publisher;
        let Some(save) = change.saved.filter(|_| plan.table.reroutes(site).any(|it| it == change.change))
        else {
            continue;
        };
        let later = record.attempts.iter().filter(|it| it.publisher == site && it.sent_us > save.at_us);
        let owners = later
            .filter(|it| it.saved().is_some() && ownerships.has_one_owner(site, it.sent_us, it.ended_us));
        let said_us = owners.filter_map(|it| done_us.get(&it.request)).chain(&change.routes_done_us);
        let Some(&due_us) = said_us.min() else { continue };
        let reads = evidence.reads.iter().filter(|read| {
            read.reply.is_some()
                && read.started_us > due_us
                && plan.readers.objects[read.object].publisher == site
                && !record.agents.contains(&read.server)
        });
        for read in reads {
            let is_excused = || {
                let overrun_us = plan.schedule.lease_overrun_us(read.server, read.started_us, longest_us);
                let haste_us = plan.schedule.haste_us(due_us - longest_us..due_us, Some(read.server));
                read.started_us <= due_us + overrun_us + haste_us
            };
            verdict.judge(
                ownerships.version_at(read.server, read.ended_us) >= save.version,
                is_excused,
                || {
                    let due_s = seconds(due_us);
                    format!(
                        "{}, by a former origin, though the change or a later purge was done at {due_s:.3} s",
                        evidence.describe(read)
                    )
                },
            );
        }
    }
    verdict
}
