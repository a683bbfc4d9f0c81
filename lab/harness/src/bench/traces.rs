//! Counts the edges' traces of applied frames against the ledger of acknowledged purges, and
//! notes when each edge had each version of the table.

use anyhow::{Context, Result};
use larkspur_emulator::{TraceEvent, TraceRecord, read_trace};
use larkspur_protocol::Skip;
use larkspur_scenario::{Ledger, Meter, Micros, Plan, Record, SECOND, Sighting};

use crate::blueprint::Blueprint;
use crate::machine_time::to_us;

/// `to_plan` turns this machine's time into the plan's.
pub fn tally(
    plan: &Plan,
    blueprint: &Blueprint,
    ledger: &Ledger,
    threads: usize,
    to_plan: &(impl Fn(i64) -> Micros + Sync),
) -> Result<Record> {
    let edges =
        &blueprint.local[blueprint.local.partition_point(|&node| node < plan.world.intakes().len())..];
    let count = |edges: &[usize]| {
        let mut meter = Meter::new(plan, edges.iter().copied());
        let mut sightings = Vec::new();
        for &edge in edges {
            let (path, mut fresh_starts_us) = (blueprint.files(edge).trace, Vec::new());
            for record in read_trace(&path).with_context(|| format!("cannot read {}", path.display()))? {
                let TraceRecord { at, event } = record?;
                match (event, to_plan(to_us(at))) {
                    (_, at_us) if at_us > plan.end_us => break,
                    (TraceEvent::Applied { stream, position }, at_us) => {
                        meter.applied(edge, stream, position.0, at_us)
                    }
                    (TraceEvent::Resumed { stream, position }, at_us) => {
                        meter.resumed(ledger, edge, stream, position, at_us)
                    }
                    (TraceEvent::Skipped(Skip::FreshStart), at_us) => fresh_starts_us.push(at_us),
                    (TraceEvent::Skipped(_), _) => {}
                    (TraceEvent::Installed(version), at_us) => {
                        sightings.push(Sighting { node: edge, at_us, version, content: None })
                    }
                }
            }
            // A new process skips ahead again and again until it is first confirmed. Its last skip counts.
            for skips_us in fresh_starts_us.chunk_by(|earlier, later| later - earlier < SECOND) {
                meter.fresh_start(edge, skips_us[skips_us.len() - 1]);
            }
            meter.settle(ledger, Micros::MAX);
        }
        anyhow::Ok(Record { tally: meter.finish(ledger), sightings, ..Record::default() })
    };
    std::thread::scope(|scope| {
        let shares = edges.chunks(edges.len().div_ceil(threads).max(1));
        let counters: Vec<_> = shares.map(|edges| scope.spawn(|| count(edges))).collect();
        counters.into_iter().try_fold(Record::default(), |mut record, counter| {
            record.merge(counter.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?);
            Ok(record)
        })
    })
}
