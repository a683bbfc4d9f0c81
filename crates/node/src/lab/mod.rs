//! The `[lab]` section: emulated links, erring clocks and a trace, for tests and benchmarks.
//!
//! The protocol sees none of it. Every node of a cluster has the section, or none has.

mod bent_clock;
mod delay_line;
mod emulator;
mod schedule;
mod trace;

use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub(crate) use bent_clock::BentClock;
pub(crate) use emulator::Emulator;
pub use schedule::{ClockFault, Faults, Map};
pub use trace::{Trace, TraceEvent, TraceRecord, read_trace};

/// How often the file of faults is looked at.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LabConfig {
    /// A [`Map`], read at the start. Without one, links and clocks are the real ones.
    pub map: Option<PathBuf>,
    /// [`Faults`], read again within 50 ms of a change. No file means no faults.
    pub faults: PathBuf,
    /// Where to append a [`TraceRecord`] for each frame applied.
    pub trace: Option<PathBuf>,
    /// The same on every node, so that they agree on spells of loss.
    #[serde(default)]
    pub seed: u64,
}

impl LabConfig {
    pub(crate) fn resolve(&mut self, folder: &Path) {
        for path in [&mut self.faults].into_iter().chain(&mut self.map).chain(&mut self.trace) {
            *path = folder.join(&path);
        }
    }
}
