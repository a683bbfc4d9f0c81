//! A model of how intakes save, open epochs, recover and confirm. README.md says what it covers.

mod bounds;
mod invariants;
mod lockstep;
mod process;
#[path = "../../../crates/protocol/src/replication/quorum.rs"]
#[allow(dead_code, reason = "the model has no use for its timeouts")]
mod quorum;
mod sampler;
mod state;
mod stream;
#[path = "../../../crates/protocol/src/table/rules.rs"]
#[allow(dead_code, reason = "the quorum needs only the registers")]
mod table;
#[path = "../../../crates/protocol/src/timing.rs"]
#[allow(dead_code, reason = "the model needs only a few of the timeouts")]
mod timing;
mod wire;

// The files that are compiled in from the protocol name its public types by these paths.
use {larkspur_protocol as disk, larkspur_protocol as position};

pub use bounds::{Bounds, Disk, Rule};
pub use invariants::*;
use larkspur_protocol::{Fence, PerIntake, Position, Positions};
pub use sampler::{Violation, replay, sample};
pub use state::{Action, State};
