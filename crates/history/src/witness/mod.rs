//! Puts each record on a second disk before its purge is acknowledged.
//!
//! As soon as a request has its place in the stream, its intake sends the record to the two quickest others, its
//! *witnesses*. It acknowledges the request once either has synced it. That happens while a majority saves the purge, and
//! a majority is no nearer, so it adds no round trip.
//!
//! A witness keeps records in its [`RecordSpool`] until their intake *releases* them, which it does once two histories hold
//! them. If that intake fails first, the witness *adopts* them into its own history.

mod choice;
mod pieces;
mod sender;
mod spool;

use serde::{Deserialize, Serialize};

pub use self::pieces::{Assembler, Pieces};
pub use self::sender::{BatchGuard, RecordBatch, WitnessSender};
pub use self::spool::{RecordSpool, SpooledBatch};

/// The batches that one process sends, until its history next loses records. A release speaks for one series only.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Series {
    pub stream: u8,
    pub process: u64,
    pub losses: u64,
}

/// Names a batch of records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BatchName {
    pub series: Series,
    /// The epoch in which its intake took them.
    pub epoch: u32,
    pub number: u64,
}

#[derive(Serialize, Deserialize)]
pub enum WitnessMessage<'a> {
    /// Part of an encrypted batch that is so many bytes long.
    Piece {
        batch: BatchName,
        length: u32,
        block: u8,
        index: u8,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    /// The witness has synced that process's batch, or cannot write to its disk.
    Answer { witness: u8, process: u64, number: u64, is_synced: bool },
    /// That intake has followers of its feed, and wants each batch for a moment more. It saves none, and gives no answer.
    Listen { listener: u8 },
    /// A [`Self::Piece`] for a listener.
    ForListener(#[serde(with = "serde_bytes")] &'a [u8]),
}

impl<'a> WitnessMessage<'a> {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a Vec takes any write")
    }

    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}
