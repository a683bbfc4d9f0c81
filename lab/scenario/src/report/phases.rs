//! Figures for a part of the run and a part of the world.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use larkspur_world::Continent;
use serde::Serialize;

use super::{Figure, Quantiles};
use crate::latency::Zone;
use crate::readers::SWEEP_US;
use crate::{Micros, Plan, Record, SECOND, Served};

#[derive(Clone, Debug, Serialize)]
pub struct Slice {
    /// In milliseconds.
    #[serde(flatten)]
    pub latency: Quantiles,
    pub datagrams_per_server_s: Figure,
    pub bytes_per_server_s: Figure,
}

impl Slice {
    pub(super) fn new(
        plan: &Plan,
        record: &Record,
        seconds: Range<usize>,
        wanted: impl Fn(Zone) -> bool,
    ) -> Self {
        let is_wanted = |city: usize| wanted(Zone::of(plan, city));
        let cities = plan.world.cities().iter().enumerate().filter(|&(city, _)| is_wanted(city));
        let server_seconds = (cities.map(|(_, city)| city.servers).sum::<usize>() * seconds.len()) as f64;
        let traffic =
            record.traffic.iter().filter(|it| seconds.contains(&(it.second as usize)) && is_wanted(it.city));
        let totals = traffic.map(|it| (it.datagrams, it.bytes)).reduce(|a, b| (a.0 + b.0, a.1 + b.1));
        let (datagrams, bytes) =
            totals.map_or((f64::NAN, f64::NAN), |(count, bytes)| (count as f64, bytes as f64));
        Self {
            latency: (&record.tally.slice(seconds, &wanted)).into(),
            datagrams_per_server_s: Figure(datagrams / server_seconds),
            bytes_per_server_s: Figure(bytes / server_seconds),
        }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Phase {
    pub from_s: u32,
    pub to_s: u32,
    pub all: Slice,
    /// The scenario's `@region`.
    pub region: Slice,
    pub elsewhere: Slice,
    pub continents: BTreeMap<Continent, Slice>,
    pub wide_area_bytes_per_purge_per_city: Figure,
    /// Latency without the purges of the heavy publishers, if the scenario has any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub other_publishers: Option<Quantiles>,
}

impl Phase {
    /// In the order of a table's columns.
    pub(super) fn slices(&self) -> impl Iterator<Item = &Slice> {
        [&self.region, &self.elsewhere].into_iter().chain(self.continents.values())
    }
}

/// All that left any city in these seconds, for each city with nodes and each purge that arrived and was acknowledged.
pub(super) fn wide_area_bytes(plan: &Plan, record: &Record, seconds: Range<usize>) -> Figure {
    let traffic = record.traffic.iter().filter(|it| seconds.contains(&(it.second as usize)));
    let bytes: Option<u64> = traffic.map(|it| it.wide_area_bytes).sum();
    let is_within = |(_, arrived_us): (_, Micros)| seconds.contains(&((arrived_us / SECOND) as usize));
    let saved = record.attempts.iter().filter(|attempt| attempt.saved().is_some_and(is_within));
    let purges: u64 = saved.map(|attempt| u64::from(attempt.purges)).sum();
    let cities = plan.world.cities().iter().filter(|city| city.has_nodes()).count();
    Figure(bytes.map_or(f64::NAN, |bytes| bytes as f64 / purges as f64 / cities as f64))
}

pub(super) fn phases(plan: &Plan, record: &Record) -> BTreeMap<String, Phase> {
    let served = plan.world.cities().iter().filter(|city| city.servers > 0);
    let continents: BTreeSet<Continent> = served.map(|city| city.continent).collect();
    let measure = |&crate::scenario::Phase { ref name, from_s, to_s }| {
        let slice =
            |wanted: &dyn Fn(Zone) -> bool| Slice::new(plan, record, from_s as usize..to_s as usize, wanted);
        let phase = Phase {
            from_s,
            to_s,
            all: slice(&|_| true),
            region: slice(&|zone| zone.in_region),
            elsewhere: slice(&|zone| !zone.in_region),
            wide_area_bytes_per_purge_per_city: wide_area_bytes(plan, record, from_s as usize..to_s as usize),
            other_publishers: (plan.scenario.has_heavy_publishers())
                .then(|| (&record.tally.other_publishers(from_s as usize..to_s as usize)).into()),
            continents: continents.iter().map(|&it| (it, slice(&|zone| zone.continent == it))).collect(),
        };
        (name.clone(), phase)
    };
    plan.scenario.phases.iter().map(measure).collect()
}

/// One step of the timeline. Latency goes by when the purge arrived.
#[derive(Clone, Debug, Serialize)]
pub struct Step {
    pub at_s: usize,
    #[serde(flatten)]
    pub slice: Slice,
    pub offered_per_s: f64,
    pub acknowledged_per_s: f64,
    /// Of all reads of bystanders, on servers that are cut off or down too.
    pub bystander_hit_ratio: Figure,
}

/// It ends before the last sweep, whose reads include copies that a restart has long since lost.
fn timeline_seconds(plan: &Plan) -> Micros {
    ((plan.end_us - SWEEP_US) / SECOND - 1).max(1)
}

/// Steps are a second long, or longer in a run of over ten minutes.
pub(super) fn timeline(plan: &Plan, record: &Record, offered: &[(Micros, u32)]) -> Vec<Step> {
    let seconds = timeline_seconds(plan) as usize;
    let step_s = seconds.div_ceil(600);
    let mut steps: Vec<Step> = ((0..seconds).step_by(step_s))
        .map(|at_s| Step {
            at_s,
            slice: Slice::new(plan, record, at_s..at_s + step_s, |_| true),
            offered_per_s: 0.0,
            acknowledged_per_s: 0.0,
            bystander_hit_ratio: Figure(f64::NAN),
        })
        .collect();
    let count = steps.len();
    let place = |at_us: Micros| {
        usize::try_from(at_us.div_euclid(SECOND)).ok().map(|it| it / step_s).filter(|&it| it < count)
    };
    for (step, purges) in offered.iter().filter_map(|&(due_us, purges)| Some((place(due_us)?, purges))) {
        steps[step].offered_per_s += f64::from(purges) / step_s as f64;
    }
    for attempt in record.attempts.iter().filter(|attempt| attempt.saved().is_some()) {
        if let Some(step) = place(attempt.ended_us) {
            steps[step].acknowledged_per_s += f64::from(attempt.purges) / step_s as f64;
        }
    }
    let mut reads = vec![(0.0, 0.0); count];
    for (started_us, is_hit) in bystander_reads(plan, record) {
        if let Some(step) = place(started_us) {
            reads[step].0 += f64::from(is_hit);
            reads[step].1 += 1.0;
        }
    }
    steps.iter_mut().zip(reads).for_each(|(step, (hits, all))| step.bystander_hit_ratio = Figure(hits / all));
    steps
}

/// When each began, and whether it was a hit.
fn bystander_reads(plan: &Plan, record: &Record) -> impl Iterator<Item = (Micros, bool)> {
    let reads = record.reads.iter().filter(|read| plan.readers.objects[read.object].is_bystander);
    reads.map(|read| (read.started_us, read.reply.is_some_and(|reply| reply.served == Served::Hit)))
}

/// Of all that the timeline shows.
pub(super) fn bystander_hit_ratio(plan: &Plan, record: &Record) -> Figure {
    let reads = || {
        bystander_reads(plan, record).filter(|read| (0..timeline_seconds(plan) * SECOND).contains(&read.0))
    };
    Figure(reads().filter(|read| read.1).count() as f64 / reads().count() as f64)
}
