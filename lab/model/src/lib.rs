//! Models of how intakes save, open epochs, recover and confirm, of [`leases`], of [`rosters`], of the table of
//! [`publishers`], of [`shields`], and of what power cuts and restores do to [`networks`]. README.md says what they cover.

mod bounds;
pub mod graces;
#[path = "../../../crates/protocol/src/lease/holders.rs"]
mod holders;
mod invariants;
pub mod leases;
mod lockstep;
pub mod networks;
pub mod origins;
#[path = "../../../crates/protocol/src/lease/peer_clocks.rs"]
#[allow(dead_code, reason = "the model shows no disagreements")]
mod peer_clocks;
mod process;
pub mod publishers;
#[path = "../../../crates/protocol/src/replication/quorum/mod.rs"]
#[allow(dead_code, reason = "the model has no use for its timeouts")]
mod quorum;
pub mod repeats;
pub mod rosters;
mod sampler;
pub mod shields;
mod state;
mod stream;
#[path = "../../../crates/protocol/src/table/rules.rs"]
#[allow(dead_code, reason = "the quorum needs only the registers")]
mod table;
#[path = "../../../crates/protocol/src/timing/mod.rs"]
#[allow(dead_code, unused_imports, reason = "the model needs only a few of the timeouts")]
mod timing;
mod wire;

// The files that are compiled in from the protocol name its public types by these paths.
use {
    larkspur_protocol as disk, larkspur_protocol as frame, larkspur_protocol as home,
    larkspur_protocol as position, larkspur_protocol as roster, larkspur_protocol as status,
};

mod streams {
    /// All that a lease asks of a node's streams: their prefixes.
    pub struct Streams(pub crate::Positions);

    impl Streams {
        pub fn covers(&self, positions: &crate::Positions) -> bool {
            self.0.covers(positions)
        }
    }
}

pub use bounds::{Bounds, Disk, Rule};
pub use invariants::*;
use larkspur_protocol::{Fence, Home, Homes, PerIntake, Position, Positions, Sender};
pub use sampler::{Violation, replay, sample};
pub use state::{Action, State};
