//! What intakes tell each other of origin leases, and what they store.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

use larkspur_credentials::EdgeId;
use serde::{Deserialize, Serialize};

use super::knowledge::{Knowledge, Recall};
use crate::lease::GraceReport;
use crate::network_id::NetworkId;
use crate::roster::Voters;

/// So many fit a datagram.
pub(super) const HOLDERS_IN_A_MESSAGE: usize = 20;

/// In place of the address of an edge that an earlier release waited for. It is over once that edge runs this one.
pub(crate) const EARLIER_RELEASE: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0));

/// An agent's version, since its cache has origins of its own.
pub(super) const ANY_TABLE: u64 = u64::MAX - 1;

/// An edge, and the incarnation of one of its processes.
pub(crate) type HolderId = (EdgeId, u64);

/// A process that may hold an origin lease.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct OriginHolder {
    pub id: HolderId,
    pub address: SocketAddr,
    /// It asks no origin by an earlier version of the table. It is `u64::MAX` once the process has said goodbye.
    pub table: u64,
    /// Its lease has run out once so many steps have ended. The first may end at any moment.
    pub steps: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OriginMessage {
    pub index: u8,
    pub incarnation: u64,
    /// It counts only at an intake that has the same.
    pub voters: Voters,
    pub knowledge: Knowledge,
    pub topic: Topic,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Topic {
    /// These processes are about to get leases.
    Note {
        round: u64,
        holders: Vec<OriginHolder>,
    },
    /// The sender's disk has them.
    Noted {
        round: u64,
    },
    Fetch {
        pass: u64,
        first: HolderId,
    },
    /// The holders from `first` up to `next`, or to the end of their lane.
    Page {
        pass: u64,
        first: HolderId,
        holders: Vec<OriginHolder>,
        next: Option<HolderId>,
    },
    /// Versions of the table: the one that the sender has released, and the one that a majority has.
    Progress {
        released: u64,
        done: u64,
        /// Whether it has yet to read the leases of a voter, or to store its voters.
        is_copying: bool,
    },
    Graces(Box<GraceReport>),
}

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

#[cfg(test)]
impl OriginMessage {
    /// For the golden bytes.
    pub fn example(address: SocketAddr) -> Self {
        let holders = vec![OriginHolder { id: (EdgeId(5), 6), address, table: 21, steps: 560 }];
        let topic = Topic::Page { pass: 7, first: (EdgeId(4), 0), holders, next: Some((EdgeId(8), 9)) };
        let voters = Voters::new(3, 4, 0..3);
        Self { index: 1, incarnation: 2, voters, knowledge: Knowledge::default().whole(voters), topic }
    }
}
