#![allow(unused_variables)]
use larkspur_purge::{Purge, Time};

use crate::{Config, Frame, IntakeHost, IntakeStatus, Positions, PurgeId, Read, Receipt, Stored};

pub const MAX_REQUEST_PURGES: usize = 10_000;

/// Which intake a process is.
#[derive(Clone, Copy, Debug)]
pub struct Seat {
    /// Its place in [`Config::intakes`].
    pub index: u8,
    /// The operator's override: recover from any majority, vouching that none of its disks is old or empty.
    pub trust_disks: bool,
}

pub struct Intake {}

impl Intake {
    pub fn new(config: Config, seat: Seat, stored: Stored, now: Time) -> Self {
        todo!()
    }

    pub fn handle_message(&mut self, now: Time, message: &[u8], host: &mut impl IntakeHost) {
        todo!()
    }

    /// Takes one request whole. It is settled within about two seconds, perhaps before this returns.
    pub fn submit(&mut self, now: Time, ticket: u64, purges: &[Purge], host: &mut impl IntakeHost) {
        todo!()
    }

    /// The batch is on disk, and retention has dropped everything through `discarded`.
    pub fn handle_synced(&mut self, now: Time, discarded: &Positions) {
        todo!()
    }

    /// Ends voting for the life of this process.
    pub fn handle_disk_failure(&mut self) {
        todo!()
    }

    /// `frames` may be in any order, with duplicates. Damaged ones are left out, and fetched from peers.
    pub fn handle_read(&mut self, now: Time, read: Read, frames: Vec<Frame>) {
        todo!()
    }

    pub fn poll(&mut self, now: Time, host: &mut impl IntakeHost) -> Time {
        todo!()
    }

    /// Every acknowledged purge up to these positions has a receipt that says done. It only rises.
    pub fn done(&self) -> &Positions {
        todo!()
    }

    pub fn receipt(&self, now: Time, id: PurgeId) -> Receipt {
        todo!()
    }

    pub fn status(&self, now: Time) -> IntakeStatus {
        todo!()
    }
}
