//! What intakes tell each other of origin leases, and what they store.

use std::net::SocketAddr;

use larkspur_credentials::EdgeId;
use serde::{Deserialize, Serialize};

use crate::network_id::NetworkId;
use crate::roster::Voters;

/// So many fit a datagram.
pub(super) const HOLDERS_IN_A_MESSAGE: usize = 20;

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

/// Which of the leases that it must wait for an intake knows of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Knowledge {
    /// It may lack any that is older than its process.
    #[default]
    Partial,
    /// It has read a file that had them all, but the file may be an old copy.
    Stored,
    /// It knew them all under the voters just before the present ones.
    Earlier,
    /// It knows every lease that its index has noted, and every one that earlier voters granted.
    Whole,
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
    },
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
    #[serde(skip)]
    pub(super) predates_leases: bool,
}

impl StoredOriginLeases {
    /// For a data folder that was last used by a release without origin leases. That counts as a file that lists none.
    pub fn of_earlier_release() -> Self {
        Self { predates_leases: true, ..Self::default() }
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
        Self { index: 1, incarnation: 2, voters: Voters::new(3, 4, 0..3), knowledge: Knowledge::Whole, topic }
    }
}
