//! The part of the protocol's report that its `quorum.rs` reads.

use larkspur_types::Time;

use crate::table::Registers;
use crate::{Fence, PerIntake, Positions};

#[derive(Clone, Copy)]
pub struct Nonce {
    pub incarnation: u64,
    pub sent: Time,
}

#[derive(Clone)]
pub struct Report {
    pub index: u8,
    pub epoch: u32,
    pub recovered: bool,
    pub nonce: Nonce,
    pub echo: Option<Nonce>,
    pub index_taken: bool,
    pub lacks_frames: bool,
    pub fences: PerIntake<Fence>,
    pub synced: Positions,
    pub table: Registers,
}
