//! Readers that fetch without end from several sources, all through one bottleneck, in virtual time.
//!
//! `cargo run --release -p larkspur-transport-bench` prints the table in journal/congestion-control.md.

mod case;
mod network;
mod own;
mod quic;
mod run;

pub use case::Case;
pub use run::{Outcome, Transport, run};
