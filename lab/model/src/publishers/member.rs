use std::fmt::Debug;
use std::time::Duration;

use larkspur_replication::Phase;
use larkspur_table::Registers;
use larkspur_types::Time;

use super::bounds::Bounds;
use crate::PerIntake;

/// How a process holds its member ID, and whose votes it counts. A search needs a sketch of this that it can
/// copy and compare. All other runs use the protocol's own code.
pub trait Member: Sized {
    type Report: Clone;
    /// What is on disk of the epochs.
    type Fences: Clone + Debug + PartialEq;
    /// How long an action takes.
    const STEP: Duration;

    fn no_fences(bounds: &Bounds) -> Self::Fences;

    /// Processes in one member ID are numbered from 1.
    fn start(member: usize, number: u8, disk: (Self::Fences, Registers), bounds: &Bounds) -> Self;

    fn phase(&self) -> Phase;

    fn epoch(&self) -> u32;

    fn claim(&mut self);

    fn report(&self, now: Time, to: usize, bounds: &Bounds) -> Self::Report;

    /// Returns the sender's registers, unless the report is out of date.
    fn hear(&mut self, now: Time, report: &Self::Report, bounds: &Bounds) -> Option<Registers>;

    /// From now on it votes with these registers.
    fn vote(&mut self, registers: Registers);

    fn sync_fences(&mut self) -> Self::Fences;

    /// Recovers if it can, and renews its leases. Returns whether recovery has just ended.
    fn poll(&mut self, now: Time, installed: u64, bounds: &Bounds) -> bool;

    fn votes(&self) -> PerIntake<Registers>;

    /// A time, and a version that is meant to include every one acknowledged before then.
    fn demand(&self, now: Time, bounds: &Bounds) -> Option<(Time, u64)>;

    fn takes_tokens(&self, now: Time) -> bool;

    /// The version that it says is in force everywhere.
    fn done(&self) -> u64;
}
