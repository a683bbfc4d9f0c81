//! What intakes tell each other and servers about origin leases. The rules are in `larkspur_lease`.

mod buckets;
mod knowledge;

use std::net::SocketAddr;

use larkspur_base::Voters;
use larkspur_credentials::ServerId;
use larkspur_types::Time;
use serde::{Deserialize, Serialize};

pub use buckets::{BUCKETS_S, Buckets, GraceReport};
pub use knowledge::{Knowledge, Recall};

/// So many fit a datagram.
pub const HOLDERS_IN_A_MESSAGE: usize = 17;

/// An agent's version, since its cache has origins of its own.
pub const ANY_TABLE: u64 = u64::MAX - 1;

/// A server, and the incarnation of one of its processes.
pub type LeaseholderId = (ServerId, u64);

/// A process that may hold an origin lease.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OriginLeaseholder {
    pub id: LeaseholderId,
    pub address: SocketAddr,
    /// It asks no origin by an earlier version of the table. It is `u64::MAX` once the process has said goodbye.
    pub table: u64,
    /// Its lease has run out once so many steps have ended. The first may end at any moment.
    pub steps: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OriginMessage {
    pub index: u8,
    pub incarnation: u64,
    /// It counts only at an intake that has the same.
    pub voters: Voters,
    pub knowledge: Knowledge,
    pub topic: OriginTopic,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OriginTopic {
    /// These processes are about to get leases, which have these dates on their own clocks.
    Note {
        round: u64,
        holders: Vec<(OriginLeaseholder, Time)>,
    },
    /// The sender's disk has them.
    Noted {
        round: u64,
    },
    Fetch {
        pass: u64,
        first: LeaseholderId,
    },
    /// The holders from `first` up to `next`, or to the end of their lane.
    Page {
        pass: u64,
        first: LeaseholderId,
        holders: Vec<OriginLeaseholder>,
        next: Option<LeaseholderId>,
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

/// A majority of intakes has noted the lease on disk.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OriginGrant {
    /// When the server sent the ask for it.
    pub date: Time,
    pub term_s: u32,
}

#[cfg(test)]
impl OriginMessage {
    /// For the golden bytes.
    pub(crate) fn example(address: SocketAddr) -> Self {
        let holders = vec![OriginLeaseholder { id: (ServerId(5), 6), address, table: 21, steps: 560 }];
        let topic =
            OriginTopic::Page { pass: 7, first: (ServerId(4), 0), holders, next: Some((ServerId(8), 9)) };
        let voters = Voters::new(3, 4, 0..3);
        Self { index: 1, incarnation: 2, voters, knowledge: Knowledge::default().whole(voters), topic }
    }
}
