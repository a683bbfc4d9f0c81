//! Runs one scenario with many seeds, a seed to a core.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use anyhow::{Result, anyhow};
use larkspur_lab::{Args, Plan, Report, SAFETY_CHECKS};
use rayon::ThreadPoolBuilder;
use rayon::iter::{ParallelBridge, ParallelIterator};
use serde::Serialize;

use crate::{Options, run};

#[derive(Debug, Default, Serialize)]
pub struct Sweep {
    pub seeds: u64,
    pub checks: BTreeMap<&'static str, Total>,
}

#[derive(Debug, Default, Serialize)]
pub struct Total {
    pub examined: u64,
    pub violations: u64,
    pub failed_seeds: Vec<u64>,
}

impl Sweep {
    /// Prints a line on standard error for each check that a seed fails, as soon as it does.
    pub fn run(args: &Args, seeds: Range<u64>, threads: Option<usize>) -> Result<Self> {
        let pool = ThreadPoolBuilder::new().num_threads(threads.unwrap_or(0)).build()?;
        let parts = seeds.par_bridge().map(|seed| run_alone(&Args { seed, ..args.clone() }).map(Self::of));
        pool.install(|| parts.try_reduce(Self::default, |a, b| Ok(a.and(b))))
    }

    pub fn is_safe(&self) -> bool {
        self.checks.iter().all(|(name, total)| total.violations == 0 || !SAFETY_CHECKS.contains(name))
    }

    fn of(report: Report) -> Self {
        let mut checks = BTreeMap::new();
        for (name, verdict) in report.checks {
            let (examined, violations) = (verdict.examined, verdict.violations);
            let failed_seeds = Vec::from_iter((violations > 0).then_some(report.seed));
            if violations > 0 {
                let kind = if SAFETY_CHECKS.contains(&name) { "UNSAFE" } else { "missed" };
                let example = verdict.examples.first().map_or("", String::as_str);
                eprintln!("seed {}: {kind} {name}, {violations} of {examined}: {example}", report.seed);
            }
            checks.insert(name, Total { examined, violations, failed_seeds });
        }
        Self { seeds: 1, checks }
    }

    fn and(mut self, other: Self) -> Self {
        self.seeds += other.seeds;
        for (name, part) in other.checks {
            let total = self.checks.entry(name).or_default();
            total.examined += part.examined;
            total.violations += part.violations;
            total.failed_seeds.extend(part.failed_seeds);
            total.failed_seeds.sort_unstable();
        }
        self
    }
}

/// On a thread named after the seed, so that a panic says which one it was.
fn run_alone(args: &Args) -> Result<Report> {
    let name = format!("seed {}", args.seed);
    let simulate = || {
        let plan = Plan::new(args)?;
        Ok(run(&plan, &Options { threads: Some(1), ..Options::default() })?.report(&plan))
    };
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().name(name.clone()).spawn_scoped(scope, simulate)?;
        thread.join().map_err(|_| anyhow!("{name} panicked"))?
    })
}

impl fmt::Display for Sweep {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seeds = format!("{} seeds", self.seeds);
        writeln!(out, "{seeds:<20}{:>16}{:>14}{:>14}", "examined", "violations", "failed seeds")?;
        for (name, Total { examined, violations, failed_seeds }) in &self.checks {
            writeln!(out, "  {name:<18}{examined:>16}{violations:>14}{:>14}", failed_seeds.len())?;
        }
        writeln!(out, "{}", if self.is_safe() { "No safety check failed." } else { "A SAFETY CHECK FAILED." })
    }
}
