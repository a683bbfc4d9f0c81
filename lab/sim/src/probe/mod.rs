//! The probe says where the late purges of each server that misses lost their time, and what wide-area bytes were spent
//! on. It only looks, so a run is the same with it and without.

mod delays;
mod traffic;

use std::fmt;

pub use delays::{Cause, Lateness};
use larkspur_scenario::{Plan, Record, SECOND};
use serde::Serialize;
pub use traffic::{LinkLog, PhaseTraffic};

use crate::hops::Hop;

/// As many of the frames are followed as give about this many hops, which take a GiB.
const HOPS_KEPT: u64 = 15_000_000;
const USUAL_FRAMES_PER_S: u64 = 3_000;
/// The text shows no more servers or links. JSON has all.
const MOST_LINES: usize = 20;

#[derive(Clone, Debug, Serialize)]
pub struct Probe {
    pub frames_one_in: u64,
    /// Of all the servers that miss, together.
    pub late: Lateness,
    /// Of each of them, those with the most late purges first.
    pub servers: Vec<Lateness>,
    pub phases: Vec<PhaseTraffic>,
}

impl Probe {
    pub(crate) fn frames_one_in(plan: &Plan) -> u64 {
        let frames = plan.purges.min(USUAL_FRAMES_PER_S * (plan.load_us / SECOND) as u64);
        (frames * plan.world.servers() as u64).div_ceil(HOPS_KEPT).max(1)
    }

    /// `hops` are sorted, and are those of one frame in so many.
    pub(crate) fn new(
        plan: &Plan,
        record: &Record,
        hops: &[Hop],
        frames_one_in: u64,
        links: &LinkLog,
    ) -> Self {
        let (late, servers) = delays::explain(plan, record, hops);
        Self { frames_one_in, late, servers, phases: links.by_phase(plan, record) }
    }
}

impl fmt::Display for Probe {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.servers.is_empty() {
            let (count, one_in) = (self.servers.len(), self.frames_one_in);
            writeln!(
                out,
                "{count} servers miss. Mean ms over the floor of their late purges, in 1 frame of {one_in}:"
            )?;
            [&self.late].into_iter().chain(&self.servers).take(MOST_LINES).try_for_each(|it| it.fmt(out))?;
        }
        self.phases.iter().try_for_each(|phase| phase.fmt(out))
    }
}

/// The figures that round to more than nothing, the largest first.
fn ranked<Name: fmt::Display>(figures: impl IntoIterator<Item = (Name, f64)>) -> String {
    let mut figures = Vec::from_iter(figures.into_iter().filter(|(_, figure)| *figure >= 0.05));
    figures.sort_by(|a, b| b.1.total_cmp(&a.1));
    Vec::from_iter(figures.iter().map(|(name, figure)| format!("{name} {figure:.1}"))).join(", ")
}
