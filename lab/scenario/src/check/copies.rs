//! Infers from the reads alone when a server must have been holding a copy.

use larkspur_world::NodeFault;
use rustc_hash::FxHashMap;

use crate::{MILLISECOND, Micros, Plan, Read, Record, ScheduledFault, Served};

/// A fetch that no recorded read began is taken to have reached the origin within this time.
const TO_ORIGIN_US: Micros = 50 * MILLISECOND;

/// A read of something that the same cache had served before, with no other read of it under way.
pub(super) struct Reread<'a> {
    pub read: &'a Read,
    /// The fetch of the copy that it held began no earlier than this.
    pub fetched_us: Micros,
    /// The same for its body, which a 304 leaves as it was. A hard purge goes by this.
    pub body_fetched_us: Micros,
}

impl Reread<'_> {
    pub fn served(&self) -> Option<Served> {
        self.read.reply.map(|reply| reply.served)
    }
}

struct Slot {
    fetched_us: Option<Micros>,
    /// The newest version served, and when the fetch of that body began.
    body: Option<(u32, Micros)>,
    busy_until_us: Micros,
}

/// `reads` are in the order of their start.
pub(super) fn rereads<'a>(plan: &Plan, reads: &[&'a Read], record: &Record) -> Vec<Reread<'a>> {
    let agents = &record.agents;
    let mut by_server: FxHashMap<usize, Vec<&Read>> = FxHashMap::default();
    reads.iter().for_each(|read| by_server.entry(read.server).or_default().push(read));
    let mut found = Vec::new();
    for (server, reads) in by_server {
        // An agent dates each purge that it had missed at its restart, so only bystanders are sure to outlive that.
        let is_kept = |outage: &ScheduledFault| {
            agents.contains(&server) && outage.action().is_some_and(NodeFault::spares_cache)
        };
        let (all_blanks, bystander_blanks) =
            (blanks(plan, server, &reads, |_| false), blanks(plan, server, &reads, is_kept));
        let mut slots: FxHashMap<usize, Slot> = FxHashMap::default();
        for read in reads {
            let blanks =
                if plan.readers.objects[read.object].is_bystander { &bystander_blanks } else { &all_blanks };
            let slot = slots.entry(read.object).or_insert(Slot {
                fetched_us: None,
                body: None,
                busy_until_us: Micros::MIN,
            });
            let is_alone = slot.busy_until_us < read.started_us;
            slot.busy_until_us = slot.busy_until_us.max(read.ended_us);
            let survives = |&fetched_us: &Micros| {
                blanks.iter().all(|&(from, to)| read.ended_us < from || to < fetched_us)
            };
            slot.fetched_us = slot.fetched_us.filter(survives);
            if let Some(fetched_us) = slot.fetched_us.filter(|_| is_alone) {
                let body_us = slot.body.map_or(fetched_us, |(_, body_us)| body_us.min(fetched_us));
                // A new process has fetched the body again, even if no read shows when.
                let stops_us = blanks.iter().filter(|&&(_, to)| to < fetched_us).map(|&(from, _)| from);
                let body_fetched_us = stops_us.fold(body_us, Micros::max);
                found.push(Reread { read, fetched_us, body_fetched_us });
            }
            let Some(reply) = read.reply else { continue };
            let began_us = read.started_us.min(reply.stamp_us - TO_ORIGIN_US);
            let is_new_body =
                |(version, _)| version < reply.version || is_alone && reply.served == Served::Fetched;
            if slot.body.is_none_or(is_new_body) {
                slot.body = Some((reply.version, began_us));
            }
            slot.fetched_us = match slot.fetched_us {
                Some(earlier_us) if reply.served == Served::Hit => Some(earlier_us),
                // Of fetches that overlap, either may be the one that is kept.
                Some(earlier_us) if !is_alone => Some(earlier_us.min(began_us)),
                _ => Some(began_us),
            };
        }
    }
    found.sort_by_key(|reread| (reread.read.started_us, reread.read.server));
    found
}

/// The spans that no copy outlives: from a stop until the new process has joined. It has, at the latest,
/// when it gives a hit or has had its time to catch up.
fn blanks(
    plan: &Plan,
    server: usize,
    reads: &[&Read],
    is_kept: impl Fn(&ScheduledFault) -> bool,
) -> Vec<(Micros, Micros)> {
    let has_joined = |read: &Read| {
        read.reply.is_some_and(|reply| reply.served == Served::Hit)
            || plan.schedule.standing(server).is_settled(read.started_us, read.ended_us)
    };
    let joined_us = |restart_us| {
        let proof = reads.iter().find(|read| read.started_us >= restart_us && has_joined(read));
        proof.map_or(Micros::MAX, |read| read.ended_us)
    };
    plan.schedule
        .outages(server)
        .filter(|outage| !is_kept(outage))
        .map(|outage| (outage.start_us, joined_us(outage.end_us)))
        .collect()
}
