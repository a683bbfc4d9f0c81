//! What clients sent and got back, on the harness's clock.

use std::ops::Range;

use larkspur_protocol::{PurgeId, Role};
use serde::{Deserialize, Serialize};

use crate::{Content, Micros, Request, Tally};

/// Entries may be in any order. Each shard or machine keeps a record of its own, and they are merged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Record {
    pub attempts: Vec<Attempt>,
    pub reads: Vec<Read>,
    pub receipts: Vec<Receipt>,
    pub changes: Vec<ChangeRecord>,
    pub sightings: Vec<Sighting>,
    pub token_tries: Vec<TokenTry>,
    pub nodes: Vec<NodeCost>,
    pub traffic: Vec<Traffic>,
    pub tally: Tally,
    /// The servers whose caches outlive a `kill` or a `leave`.
    pub agents: Vec<usize>,
    /// The servers that fetch through shields.
    pub children: Vec<usize>,
    /// Of real machines only.
    pub stalls: Vec<MachineStalls>,
    /// The most by which two times in this record can be out with respect to each other.
    pub clock_error_us: Micros,
}

impl Record {
    pub fn merge(&mut self, other: Self) {
        self.attempts.extend(other.attempts);
        self.reads.extend(other.reads);
        self.receipts.extend(other.receipts);
        self.changes.extend(other.changes);
        self.sightings.extend(other.sightings);
        self.token_tries.extend(other.token_tries);
        self.nodes.extend(other.nodes);
        self.traffic.extend(other.traffic);
        self.agents.extend(other.agents);
        self.children.extend(other.children);
        self.stalls.extend(other.stalls);
        self.tally.merge(other.tally);
        self.clock_error_us = self.clock_error_us.max(other.clock_error_us);
    }
}

/// When some core of a machine ran nothing of the lab's, by no fault of the plan. The spans may overlap.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MachineStalls {
    pub nodes: Vec<usize>,
    pub spans_us: Vec<Range<Micros>>,
}

/// One request sent to one intake. A request has an attempt for each retry.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attempt {
    pub request: u64,
    pub city: usize,
    pub publisher: u32,
    pub purges: u32,
    /// When the plan wanted the request first sent.
    pub due_us: Micros,
    pub intake: usize,
    pub sent_us: Micros,
    /// When the reply reached the publisher, or it gave up.
    pub ended_us: Micros,
    pub outcome: Outcome,
}

impl Attempt {
    pub fn new(
        request: &Request,
        intake: usize,
        sent_us: Micros,
        ended_us: Micros,
        outcome: Outcome,
    ) -> Self {
        let Request { id, city, publisher, at_us, .. } = *request;
        let purges = request.purges() as u32;
        Self { request: id, city, publisher, purges, due_us: at_us, intake, sent_us, ended_us, outcome }
    }

    pub fn may_have_arrived(&self) -> bool {
        !matches!(self.outcome, Outcome::Unreachable | Outcome::Unsent)
    }

    /// Where it was saved and when it reached the intake, if it was acknowledged.
    pub fn saved(&self) -> Option<(SavedId, Micros)> {
        match self.outcome {
            Outcome::Saved { id, arrived_us, .. } => Some((id, arrived_us)),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Saved {
        id: SavedId,
        /// When its first byte reached the intake, before any queue.
        arrived_us: Micros,
        /// If the harness can see the intakes' disks.
        synced_copies: Option<Copies>,
    },
    Refused,
    /// No connection was made, so the intake never saw it.
    Unreachable,
    TimedOut,
    /// The harness itself could have no connection. A check that needed an answer still fails, but names the harness.
    Unsent,
}

/// How many of the voters had synced all of a request by the reply. They are the voters that the answering intake's
/// own disk named meanwhile.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Copies {
    pub synced: u8,
    pub voters: u8,
}

/// A [`PurgeId`] that can be written down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SavedId {
    pub stream: u8,
    pub position: u64,
    pub frames: u8,
    pub index: u8,
}

impl From<PurgeId> for SavedId {
    fn from(PurgeId { stream, position, frames, index, .. }: PurgeId) -> Self {
        Self { stream, position: position.0, frames, index }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Read {
    pub server: usize,
    /// A place in [`crate::Readers::objects`].
    pub object: usize,
    pub started_us: Micros,
    pub ended_us: Micros,
    /// `None` if the server was down, refused or did not answer.
    pub reply: Option<Reply>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reply {
    /// Of the body.
    pub version: u32,
    /// When the origin got the request that last fetched or revalidated this copy.
    pub stamp_us: Micros,
    pub served: Served,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Served {
    Hit,
    /// It had a copy and asked the origin, although it was confirmed.
    Revalidated,
    /// It fetched the object, or joined another reader's fetch.
    Fetched,
    /// It asked the origin because its confirmation was too old.
    Unconfirmed,
}

/// The asking after one watched request's receipt.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    pub request: u64,
    /// When the first reply that said `done` arrived, if one did.
    pub done_us: Option<Micros>,
}

/// One change to the table, which its operator sends again and again until it is acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChangeRecord {
    /// A place in [`crate::Table::changes`].
    pub change: usize,
    /// When it was due. No try is sent earlier.
    pub sent_us: Micros,
    pub saved: Option<Save>,
    /// When an intake first said that it was in force everywhere.
    pub done_us: Option<Micros>,
    /// When one first said that no edge asks an origin by an earlier table. Only the simulator records it.
    pub routes_done_us: Option<Micros>,
}

/// The try that was acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Save {
    pub intake: usize,
    pub sent_us: Micros,
    pub at_us: Micros,
    /// The version that the change made. A harness that sees only the last version's content may give a later one.
    pub version: u64,
}

/// A node had this version of the table in force.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sighting {
    pub node: usize,
    pub at_us: Micros,
    pub version: u64,
    /// If the harness can see it.
    pub content: Option<Content>,
}

/// One use, at one intake, of the token that a change revokes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TokenTry {
    pub change: usize,
    pub intake: usize,
    pub started_us: Micros,
    pub ended_us: Micros,
    pub was_taken: bool,
}

/// One process's worst figures. A node that was restarted may have several entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeCost {
    pub node: usize,
    pub largest_digest_bytes: usize,
    pub peak_state_bytes: usize,
    pub last_resorts: u64,
    /// Of UDP payload, in its busiest second of the load.
    pub peak_sent_mbit_s: f64,
    /// Of its busiest thread in its busiest second of the load, as a share of a core.
    pub peak_thread_cpu: f64,
    /// Whether its confirmation ever grew too old, after it had first been confirmed.
    pub lapsed: bool,
    /// From one look at it to the next, a second later. Starting and joining do not count.
    pub role_changes: u32,
}

impl NodeCost {
    /// Takes the roles that two successive looks at one process found.
    pub fn note_roles(&mut self, before: Role, now: Role) {
        self.role_changes += u32::from(before != Role::Joining && before != now);
    }

    /// Takes what it sent between two samples under load. A short span would give a wild rate, and is ignored.
    pub fn note_sent(&mut self, bytes: u64, seconds: f64) {
        if seconds >= 0.5 {
            self.peak_sent_mbit_s = self.peak_sent_mbit_s.max(bytes as f64 * 8.0 / 1e6 / seconds);
        }
    }
}

/// What one city's servers received in one second. Entries for the same city and second add up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    pub city: usize,
    /// Counted from the start of the load.
    pub second: u32,
    pub datagrams: u64,
    /// Of UDP payload, authentication tags included.
    pub bytes: u64,
    /// What all its nodes sent to other cities, with UDP and IP headers, if the harness can tell.
    pub wide_area_bytes: Option<u64>,
}
