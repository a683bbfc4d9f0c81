//! What the simulator and the benchmark on real processes share.
//!
//! A [`Plan`] says what clients will do and what will go wrong. A harness carries it out and keeps a
//! [`Record`], with a [`Meter`] for the servers that it watches. A [`Report`] judges the record.
//!
//! Cities and nodes are numbered as in [`larkspur_world::World`]. A server is an edge's node number, and
//! an intake's node number is its stream.

mod args;
mod check;
mod latency;
mod plan;
mod progress;
mod readers;
mod record;
mod report;
mod scenario;
mod schedule;
#[cfg(test)]
mod story;
mod table;
mod workload;

pub use args::{Args, tuning};
pub use check::{SAFETY_CHECKS, Verdict, is_safety_check};
pub use latency::{Histogram, Ledger, Meter, Tally};
pub use plan::{ATTEMPT_TIMEOUT_US, MAX_ATTEMPTS, Plan};
pub use progress::Progress;
pub use readers::{Object, PlannedRead, Readers};
pub use record::{
    Attempt, ChangeRecord, Copies, MachineStalls, NodeCost, Outcome, Read, Receipt, Record, Reply, Save,
    SavedId, Served, Sighting, TokenTry, Traffic,
};
pub use report::{Figure, Harness, Quantiles, Report};
pub use scenario::Scenario;
pub use schedule::{Freezes, Schedule, ScheduledFault};
pub use table::{Change, Content, Edit, OPERATOR_GAP_US, Owner, Ownership, Table, Tokens, Wish};
pub use workload::{PUBLISHERS, Recipe, Request, Requests};

/// A time on the harness's clock, or a length of time, in microseconds. The load starts at zero.
pub type Micros = i64;

pub const MILLISECOND: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;

fn ms_to_us(ms: f64) -> Micros {
    (ms * 1e3).round() as Micros
}

fn seconds(us: Micros) -> f64 {
    us as f64 / 1e6
}
