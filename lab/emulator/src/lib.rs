//! A config's `[lab]` section: emulated links, erring clocks and a trace, for tests and benchmarks.
//!
//! Each stands behind one of a node's seams, so the product knows nothing of them. Every node of a cluster
//! has the section, or none has.

mod bent_clock;
mod city_link;
mod config;
mod delay_line;
mod gauges;
mod header;
mod links;
mod schedule;
mod shared_words;
mod trace;

pub use config::{LabConfig, seams};
pub use gauges::{Count, Gauges, Lag, Readings};
pub use schedule::{ClockFault, Faults, Map};
pub use trace::{TraceEvent, TraceRecord, read_trace};
