//! A deterministic simulator that drives the production protocol, log and gate.
//!
//! [`run`] carries out a [`larkspur_scenario::Plan`], and the lab judges the record that it leaves. The same
//! plan gives the same record on any number of threads.

mod audit;
mod cache;
mod census;
mod city;
mod clock;
mod disk;
mod event;
mod intake;
mod machine;
mod network;
mod operators;
mod process;
mod publishers;
mod receipts;
mod round;
mod run;
mod simulation;
mod stage;
mod surroundings;
mod sweep;
mod table;
mod watch;

pub use census::Summary;
pub use run::{AUDIT, Options, Outcome, run};
pub use sweep::{Sweep, Total};
