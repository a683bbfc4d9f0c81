//! A model of leases and receipts, for one purge. README.md says what it covers.

mod bounds;
mod leasing;
mod miniature;
mod real;
mod runs;
mod world;

pub use bounds::{Action, Bounds, Clock, Rule};
pub use runs::{BOUNDED_STALENESS, DONE_IS_TRUE, Outcome, replay, sample};
