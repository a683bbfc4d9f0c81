//! Clusters of real processes: starting them, breaking them and measuring them.

mod bench;
mod blueprint;
mod cache;
mod cache_process;
mod client;
mod demo;
mod disks;
mod edges;
mod fleet;
mod intakes;
mod machine_time;
mod manifest;
mod origin;
mod outage;
mod ports;
mod process;
mod publishers;
mod supervisor;
mod testbed;
mod up;

pub use bench::{BenchArgs, Part, Stage, bench};
pub use demo::demo;
pub use edges::EdgeArgs;
pub use intakes::{IntakeStep, change_intake};
pub use machine_time::now_us;
pub use manifest::{Control, Manifest, NodeEntry, PublisherEntry};
pub use outage::{OutageArgs, outage};
pub use rustix::process::Signal;
pub use supervisor::Target;
pub use testbed::Testbed;
pub use up::{UpArgs, fault, heal, up};
