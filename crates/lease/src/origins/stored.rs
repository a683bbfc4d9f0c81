use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

use larkspur_base::{NetworkId, Voters};
use larkspur_credentials::EdgeId;
use larkspur_wire::{Knowledge, OriginHolder, Recall};
use serde::{Deserialize, Serialize};

/// In place of the address of an edge that an earlier release waited for. It is over once that edge runs this one.
pub const EARLIER_RELEASE: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0));

/// What an intake keeps on disk. A process that starts without it copies the others'.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoredOriginLeases {
    pub(super) network: NetworkId,
    pub(super) voters: Voters,
    pub(super) is_restored: bool,
    pub(super) knowledge: Knowledge,
    pub(super) done: u64,
    pub(super) holders: Vec<OriginHolder>,
    /// How many writes there had been with this one.
    pub(super) writes: u64,
    #[serde(skip)]
    pub(super) predates_leases: bool,
}

impl StoredOriginLeases {
    /// For a data folder that a release without origin leases has left. Its changes of origin were `done` up to a version.
    /// If it knew which `edges` may be running, and with which versions, each is waited for as if it had a new lease.
    pub fn of_earlier_release(network: NetworkId, done: u64, edges: Option<Vec<(EdgeId, u64)>>) -> Self {
        let recall = if edges.is_some() { Recall::Stored } else { Recall::Partial };
        let knowledge = Knowledge { recall, ..Knowledge::default() };
        let holder =
            |(edge, table)| OriginHolder { id: (edge, 0), address: EARLIER_RELEASE, table, steps: 0 };
        let holders = edges.into_iter().flatten().map(holder).collect();
        Self { network, knowledge, done, holders, predates_leases: true, ..Self::default() }
    }

    /// How many processes it lists.
    pub fn holders(&self) -> usize {
        self.holders.len()
    }
}
