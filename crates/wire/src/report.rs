//! What intakes tell each other.

use std::net::SocketAddr;

use larkspur_base::Voters;
use larkspur_table::Registers;
use larkspur_types::position::{PerIntake, Position, Positions, Progress};
use serde::{Deserialize, Serialize};

use crate::exchange::Nonce;
use crate::fence::Fence;
use crate::last_address::LastAddress;
use crate::vouch::StreamTime;

/// All that one intake tells another. `synced` is its vote. `nonce` asks a question, which the next report in the
/// other direction answers by its `echo`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub index: u8,
    pub receiver: u8,
    pub epoch: u32,
    pub recovered: bool,
    /// As of the same sync as `synced`. Its votes and answers count only with those who have the same.
    pub voters: Voters,
    /// Whether it holds all that was acknowledged under earlier voters.
    pub is_caught_up: bool,
    pub nonce: Nonce,
    /// The newest nonce heard from the receiver.
    pub echo: Option<Nonce>,
    /// The sender will rest no lease on the answer to `nonce`, so no receipt need wait for one.
    pub abstains: bool,
    /// Whether the sender is recovered, and in touch with a majority that is and has synced the receiver's claim.
    pub has_majority: bool,
    pub recovery: RecoveryReport,
    /// `fences` and `synced` are both as of one completed sync.
    pub fences: PerIntake<Fence>,
    pub synced: Positions,
    pub discarded: Positions,
    /// As of one completed sync of the table's own store.
    pub table: Registers,
    pub clocks: PerIntake<StreamTime>,
    pub applied: AppliedReport,
    /// Since the last time that every intake rebooted, enough servers have had the chance to show a later table.
    pub has_heard_servers: bool,
    /// The version of the sender's roster.
    pub roster: u64,
    /// Whether its disk takes no writes, so that it will cast no new vote.
    pub is_stuck: bool,
    /// The receiver's last nonce, if it has just spoken from outside the sender's network.
    pub greeting: Option<Nonce>,
    /// The sender's wall clock, in milliseconds since 1970. No rule of the protocol rests on it.
    pub wall_ms: u64,
}

/// What lets intakes notice a lost, old or twice-used disk.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecoveryReport {
    pub disk: DiskStanding,
    /// How often operators have given up missing intakes. Each time the table's versions jump ahead.
    pub jumps: u32,
    /// The highest version of the table that any node has shown the sender.
    pub shown_version: u64,
    /// How many writes the sender's disk has synced, and how many it has heard of the receiver's. A disk that shows
    /// fewer than a peer has heard of is an old copy.
    pub write_count: Position,
    pub receivers_write_count: Position,
    /// For each index, where the sender last heard that intake at work.
    pub last_addresses: PerIntake<LastAddress>,
    /// The address of the process that holds the receiver's index, if that is in touch.
    pub holder: Option<SocketAddr>,
    /// Whether the sender has yet to recover, and `synced` lacks frames that it may have voted for.
    pub lacks_frames: bool,
}

/// What the servers have applied, from which receipts are made.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AppliedReport {
    /// Applied by every server that holds a lease from the sender.
    pub progress: Progress,
    /// Applied by every server whose lease rests on an answer of the sender's.
    pub settled: Progress,
    /// What those of the sender's leaseholders that are in touch have applied, if there are any.
    pub in_touch: Option<Progress>,
    /// A hash of the sender's process and of those that it has answered, unless it may have forgotten some. Intakes
    /// with the same hash wait for the same processes, so each can work out the other's `settled`.
    pub circle: Option<u64>,
}

/// How far the sender's disk can be counted on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash, Serialize, Deserialize)]
pub struct DiskStanding {
    /// It is empty, or known to be an old copy.
    pub is_outdated: bool,
    /// The sender has yet to recover, and the disk holds all that its last process voted for.
    pub is_proven: bool,
    /// The sender's votes on the table count.
    pub is_verified: bool,
    /// The sender was verified on an operator's word, together with the receiver's present claim.
    pub trusts_receiver: bool,
}
