//! How an origin lease ends before it has run out: by its holder's word, its successor's, or an operator's.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_base::Voters;
use larkspur_credentials::{EdgeKeys, Mac, MacKey, ServerId};
use larkspur_types::Time;
use serde::{Deserialize, Serialize};

use crate::origins::LeaseholderId;

/// So many fit a datagram.
pub const IDS_IN_A_MESSAGE: usize = 40;

/// No cache goes by the origin leases of these processes, or ever will. So a late copy is as true as the first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Goodbye {
    pub server: ServerId,
    pub incarnations: Vec<u64>,
    /// Also names it in the answer.
    pub mac: Mac,
}

impl Goodbye {
    const PURPOSE: &str = "goodbye";

    pub fn new(incarnations: Vec<u64>, keys: &EdgeKeys) -> Self {
        Self { server: keys.id, mac: keys.key.mac(Self::PURPOSE, &incarnations), incarnations }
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
    /// An operator said that it was off after its ask of this date, on its own clock. Any later ask undoes that.
    OffAfter(Time),
    /// Its origin lease has ended for good.
    Ended,
    /// Its server was retired so long ago. That is only for lists, since no wait may rest on two clocks.
    Retired(Duration),
}

/// What no node can find out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum OperatorsWord {
    /// These processes are off, and so are their caches.
    AreOff(Vec<LeaseholderId>),
    /// So is every server that the intakes do not list.
    UnlistedAreOff,
    /// The files of the intakes that are left are no old copies.
    FilesAreCurrent,
}

/// Names a server as the status does.
#[derive(Clone, Copy, Debug)]
pub enum ServerName {
    Enrolled(ServerId),
    Address(SocketAddr),
}

impl ServerName {
    pub fn matches(self, server: ServerId, address: SocketAddr) -> bool {
        match self {
            Self::Enrolled(named) => named == server,
            Self::Address(named) => named == address,
        }
    }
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
    Silent(Vec<LeaseholderId>),
    Departed(Vec<(LeaseholderId, Departure)>),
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
