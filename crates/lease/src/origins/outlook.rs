use std::collections::BTreeMap;

use larkspur_base::Voters;
use larkspur_types::Time;

/// What origin leases need to know from the rest of an intake.
pub struct QuorumView {
    pub voters: Voters,
    /// The incarnation of the recovered process at each index, this intake's included.
    pub processes: BTreeMap<u8, u64>,
    /// `processes` lacks no replacement that had recovered before this time.
    pub confirmed_as_of: Option<Time>,
    /// No server with an earlier version of the table is confirmed, or ever will be again.
    pub table_done: u64,
    /// Earlier times lie a whole step back, on this intake's clock and on a peer's.
    pub step_horizon: Time,
    /// Any ordinary lease that began before this time has run out, by the same two clocks.
    pub lease_horizon: Time,
}

impl QuorumView {
    pub(crate) fn is_present(&self, index: u8, incarnation: u64) -> bool {
        self.processes.get(&index) == Some(&incarnation)
    }
}
