//! How an origin lease ends before it has run out: by its holder's word, its successor's, or an operator's.

use std::net::SocketAddr;

use larkspur_base::Voters;
use larkspur_credentials::{EdgeId, EdgeKeys, Mac, MacKey};
use serde::{Deserialize, Serialize};

use crate::origins::HolderId;

/// So many fit a datagram.
pub const IDS_IN_A_MESSAGE: usize = 40;

/// No cache goes by the origin leases of these processes, or ever will. So a late copy is as true as the first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Goodbye {
    pub edge: EdgeId,
    pub incarnations: Vec<u64>,
    /// Also names it in the answer.
    pub mac: Mac,
}

impl Goodbye {
    const PURPOSE: &str = "goodbye";

    pub fn new(incarnations: Vec<u64>, keys: &EdgeKeys) -> Self {
        Self { edge: keys.id, mac: keys.key.mac(Self::PURPOSE, &incarnations), incarnations }
    }

    pub fn is_authentic(&self, key: &MacKey) -> bool {
        key.verify(Self::PURPOSE, &self.incarnations, &self.mac)
    }
}

/// What an intake knows of a process that another has stopped hearing.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Departure {
    /// It has stopped cleanly, but its cache may run on.
    Stopped,
    /// An operator says that it is off. That stands only until it is heard again.
    GivenUp,
    /// Its origin lease has ended for good.
    Ended,
}

/// What no node can find out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum OperatorsWord {
    /// These processes are off, and so are their caches.
    AreOff(Vec<HolderId>),
    /// So is every server that the intakes do not list.
    UnlistedAreOff,
    /// The files of the intakes that are left are no old copies.
    FilesAreCurrent,
}

/// Names a server as the status does.
#[derive(Clone, Copy, Debug)]
pub enum ServerName {
    Enrolled(EdgeId),
    Address(SocketAddr),
}

/// Between intakes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DepartureMessage {
    pub index: u8,
    /// It counts only at an intake that has the same.
    pub voters: Voters,
    pub topic: DepartureTopic,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DepartureTopic {
    /// The sender lists or awaits these processes, and does not hear them. Only news of them is answered.
    Silent(Vec<HolderId>),
    Departed(Vec<(HolderId, Departure)>),
    /// Only for the process with this `incarnation`, since the word may not be true of a later one's disk.
    Word {
        number: u64,
        incarnation: u64,
        word: OperatorsWord,
    },
    Heeded {
        number: u64,
    },
}
