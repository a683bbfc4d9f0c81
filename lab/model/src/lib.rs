//! Models of how intakes save, open epochs, recover and confirm, of [`leases`], of [`rosters`], of the table of
//! [`publishers`], of [`shields`], and of what power cuts and restores do to [`networks`]. README.md says what they cover.

mod bounds;
pub mod departures;
pub mod disks;
pub mod graces;
pub mod handoffs;
mod invariants;
pub mod leases;
mod lockstep;
pub mod networks;
pub mod observing;
pub mod origins;
mod process;
pub mod publishers;
pub mod repeats;
pub mod retirements;
pub mod rival_rosters;
pub mod rosters;
mod sampler;
pub mod shields;
pub mod signatures;
mod state;
mod stream;

use larkspur_protocol::{
    Fence, LastAddress, LastAddresses, PerIntake, Position, Positions, ReportSource, Voters,
};

pub use bounds::{Bounds, Disk, Rule};
pub use invariants::*;
pub use sampler::{Violation, replay, sample};
pub use state::{Action, State};

/// A network's first voters. Only the model of rosters has any others.
fn first_voters(intakes: usize) -> Voters {
    Voters::new(0, 0, 0..intakes as u8)
}
