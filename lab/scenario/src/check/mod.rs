//! The checker, with one part for each promise. It believes the record and the schedule, and nothing else.

mod accepts;
mod bounded_cost;
mod bounded_staleness;
mod catch_up;
#[cfg(test)]
mod clock_tests;
mod copies;
mod evidence;
mod fast;
#[cfg(test)]
mod fast_tests;
mod in_force;
mod kept;
mod never_lost;
mod no_going_back;
mod no_over_purge;
mod not_hiding;
mod ownerships;
mod receipt;
mod receipt_time;
mod refuses;
mod revocation;
mod saved;
#[cfg(test)]
mod stall_tests;
mod table;
#[cfg(test)]
mod table_tests;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

pub(crate) use bounded_staleness::BOUND_US;
pub(crate) use evidence::Evidence;
use serde::Serialize;
pub(crate) use {
    fast::{lead as lead_to_miss, misses as misses_fast},
    in_force::times_to_be_in_force,
    kept::bystanders_kept_ratio,
    not_hiding::bystander_hit_ratio,
};

/// Every run is judged by these, and fails if one has a violation.
pub const SAFETY_CHECKS: [&str; 6] =
    ["saved", "never-lost", "no-going-back", "no-over-purge", "receipt", "bounded-staleness"];

const MAX_EXAMPLES: usize = 3;

type Check = fn(&Evidence) -> Verdict;

pub(crate) const CHECKS: [(&str, Check); 12] = [
    ("saved", saved::check),
    ("never-lost", never_lost::check),
    ("no-going-back", no_going_back::check),
    ("no-over-purge", no_over_purge::check),
    ("receipt", receipt::check),
    ("bounded-staleness", bounded_staleness::check),
    ("fast", fast::check),
    ("catch-up", catch_up::check),
    ("not-hiding", not_hiding::check),
    ("accepts", accepts::check),
    ("kept", kept::check),
    ("bounded-cost", bounded_cost::check),
];

/// Not every run gives these something to examine, and each is reported only if it did.
const OCCASIONAL_CHECKS: [(&str, Check); 6] = [
    ("accepts-in-split", accepts::check_in_split),
    ("refuses", refuses::check),
    ("table", table::check),
    ("revocation", revocation::check),
    ("in-force", in_force::check),
    ("receipt-time", receipt_time::check),
];

/// These promise speed or thrift. A run that misses them is still safe.
const OTHER_PROMISES: [&str; 10] = [
    "fast",
    "catch-up",
    "not-hiding",
    "accepts",
    "accepts-in-split",
    "refuses",
    "kept",
    "bounded-cost",
    "in-force",
    "receipt-time",
];

/// A check that a harness adds to a report counts as one.
pub fn is_safety_check(name: &str) -> bool {
    !OTHER_PROMISES.contains(&name)
}

pub(crate) fn check_all(evidence: &Evidence) -> BTreeMap<&'static str, Verdict> {
    let judge = |(name, check): (&'static str, Check)| (name, check(evidence));
    let occasional = OCCASIONAL_CHECKS.into_iter().map(judge).filter(|(_, verdict)| verdict.examined > 0);
    CHECKS.into_iter().map(judge).chain(occasional).collect()
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Verdict {
    pub examined: u64,
    pub violations: u64,
    /// Failures that a clock's error or a machine's stall excuses. They count as neither examined nor violations.
    #[serde(skip_serializing_if = "is_zero")]
    pub excused: u64,
    /// The first few violations, in words.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub examples: Vec<String>,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

impl Verdict {
    /// A check that examined nothing has not passed.
    pub fn passed(&self) -> bool {
        self.examined > 0 && self.violations == 0
    }

    fn examine(&mut self, weight: u64, is_kept: bool, describe: impl FnOnce() -> String) {
        self.examined += weight;
        if !is_kept {
            self.violations += weight;
            if self.examples.len() < MAX_EXAMPLES {
                self.examples.push(describe());
            }
        }
    }

    /// Examines one thing. `is_excused` is asked only if it failed.
    pub fn judge(
        &mut self,
        is_kept: bool,
        is_excused: impl FnOnce() -> bool,
        describe: impl FnOnce() -> String,
    ) {
        if !is_kept && is_excused() {
            self.excused += 1;
        } else {
            self.examine(1, is_kept, describe);
        }
    }

    pub fn and(mut self, other: Self) -> Self {
        self.excused += other.excused;
        self.examined += other.examined;
        self.violations += other.violations;
        self.examples.extend(other.examples);
        self.examples.truncate(MAX_EXAMPLES);
        self
    }

    /// For a promise of 99.9%: within it no failure is a violation, and beyond it every one is.
    fn allowing_one_in_a_thousand(self) -> Self {
        if self.violations * 1000 <= self.examined {
            Self { examined: self.examined, ..Self::default() }
        } else {
            self
        }
    }
}
