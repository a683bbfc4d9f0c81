use larkspur_base::{NetworkId, Voters};
use larkspur_wire::{Knowledge, OriginLeaseholder};
use serde::{Deserialize, Serialize};

/// What an intake keeps on disk. A process that starts without it copies the others'.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoredOriginLeases {
    pub(super) network: NetworkId,
    pub(super) voters: Voters,
    pub(super) is_restored: bool,
    pub(super) knowledge: Knowledge,
    pub(super) done: u64,
    pub(super) holders: Vec<OriginLeaseholder>,
    /// How many writes there had been with this one.
    pub(super) writes: u64,
}

impl StoredOriginLeases {
    /// How many processes it lists.
    pub fn holders(&self) -> usize {
        self.holders.len()
    }
}
