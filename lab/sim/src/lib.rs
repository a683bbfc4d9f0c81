//! A deterministic simulator that drives the production protocol, log and gate.
//!
//! [`run`] carries out a [`larkspur_scenario::Plan`], and the lab judges the record that it leaves. The same
//! plan gives the same record on any number of threads.

mod admission;
mod audit;
mod backlog;
mod bug;
mod bulk;
mod cache;
mod city;
mod clock;
mod cores;
mod costs;
mod cpu;
mod disk;
mod environment;
mod event;
mod hops;
mod intake;
mod keys;
mod machine;
mod network;
mod operators;
mod payloads;
mod probe;
mod process;
mod publishers;
mod receipts;
mod round;
mod run;
mod sampler;
mod shards;
mod shared;
mod simulation;
mod sweep;
mod table;
mod watch;
mod witnesses;

pub use bug::Bug;
pub use costs::Costs;
pub use probe::{Cause, Probe};
pub use run::{AUDIT, Options, Outcome, run};
pub use sampler::Summary;
pub use sweep::{Sweep, Total};
