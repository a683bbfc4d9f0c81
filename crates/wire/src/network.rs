//! What passes between nodes that are not in one network. The envelope names the sender's.

use larkspur_base::{NetworkId, RosterProof, Voters};
use serde::{Deserialize, Serialize};

/// A bit beside those of a server's symptoms: it has set aside copies of the table, which no intake has released.
pub const HAS_COPIES: u16 = 1 << 15;
/// Another: its process started with no memory of the network, so it cannot show a table from before that.
pub const BEGAN_BLANK: u16 = 1 << 14;

/// Answers any message from another network.
#[derive(Debug, Serialize, Deserialize)]
pub struct Introduction {
    /// Its signature covers the network.
    pub roster: RosterProof,
    /// Whether the sender has a lease, which shows that its network is at work.
    pub is_confirmed: bool,
    pub is_intake: bool,
    /// It answers another introduction, and gets no answer itself.
    pub is_reply: bool,
}

/// In place of a report, from an intake that has a blank log and has yet to join a network.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Blank {
    pub index: u8,
    pub receiver: u8,
    pub voters: Voters,
    /// The network of its table, if it has one.
    pub table: Option<NetworkId>,
    /// The latest network that it has heard of.
    pub latest: NetworkId,
    /// For the greeting that lets it in.
    pub nonce: super::Nonce,
}

/// From a server: the version of the table that it had in an earlier network or process, with the proof of that.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FormerTable {
    pub version: u64,
    pub voucher: larkspur_credentials::Mac,
}
