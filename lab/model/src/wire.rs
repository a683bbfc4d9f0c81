//! The parts of the protocol's messages that the files compiled into the model read.

use larkspur_types::Time;

use crate::position::Progress;
use crate::roster::Voters;
use crate::table::Registers;
use crate::{Fence, Home, PerIntake, Positions};

/// A network's first voters. Only the model of rosters has any others.
pub fn first_voters(intakes: usize) -> Voters {
    Voters::new(0, 0, 0..intakes as u8)
}

#[derive(Clone, Copy, Default)]
pub struct Nonce {
    pub incarnation: u64,
    pub sent: Time,
}

#[derive(Clone, Default)]
pub struct Report {
    pub index: u8,
    pub epoch: u32,
    pub recovered: bool,
    pub voters: Voters,
    pub is_caught_up: bool,
    pub nonce: Nonce,
    pub echo: Option<Nonce>,
    pub disk: DiskStanding,
    pub homes: PerIntake<Home>,
    pub lacks_frames: bool,
    pub fences: PerIntake<Fence>,
    pub synced: Positions,
    pub table: Registers,
    pub progress: Progress,
    pub settled: Progress,
    pub circle: Option<u64>,
    pub is_stuck: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct DiskStanding {
    pub is_outdated: bool,
    pub is_proven: bool,
    pub is_verified: bool,
    pub trusts_receiver: bool,
}
