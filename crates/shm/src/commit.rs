//! What a checkpoint's file holds.

use larkspur_clock::boot_time;
use larkspur_gate::raw::Tables;
use larkspur_types::Time;
use serde::{Deserialize, Serialize};

/// Changes with the meaning of anything in a checkpoint, or of a stamp. Releases up to 0.4.0 wrote 1.
pub const FORMAT: u32 = 2;

/// A block's number, and its rows.
pub type FormerBlock<const WORDS: usize> = (u32, [[u64; WORDS]; 4]);

#[derive(Serialize, Deserialize)]
pub enum CheckpointRecord {
    FormerHosts(Vec<FormerBlock<4>>),
    FormerSlots(Vec<FormerBlock<3>>),
    /// With a time after every purge in the blocks.
    FormerCommit(CheckpointCommit, Time),
    /// Each is its number in four bytes, and then its words.
    Blocks(Sheet, #[serde(with = "serde_bytes")] Vec<u8>),
    /// [`Sheet::OpenVolume`] is now so many zeros.
    NewVolume(usize),
    Commit(CheckpointCommit, Closing),
}

/// An array of words, of which a checkpoint appends the blocks that have changed.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Sheet {
    Hosts,
    Slots,
    /// See [`crate::inherited::FormerIndex`].
    FormerIndex,
    OpenVolume,
}

impl Sheet {
    pub const COUNT: usize = 4;

    /// Each block costs the agent eight bytes of memory, and is written whole if any of it changes.
    pub const fn block_words(self) -> usize {
        match self {
            Self::Hosts | Self::FormerIndex => 16,
            Self::Slots => 12,
            Self::OpenVolume => 8,
        }
    }
}

/// The gate's header as a checkpoint begins.
#[derive(Serialize, Deserialize)]
pub struct CheckpointCommit {
    pub(crate) format: u32,
    /// A shared gate's agreed rules of reading. Releases up to 0.6.0 wrote zero, and format 1 the size of its index.
    pub(crate) agreed_rules: u64,
    pub(crate) network: u64,
    pub(crate) nobody: [u64; 2],
    pub(crate) positions: Vec<u64>,
    pub(crate) table: u64,
    pub(crate) ancestors: Vec<(u64, Time)>,
}

impl CheckpointCommit {
    /// Begins a checkpoint of tables that have every purge up to these positions.
    pub fn new(tables: &Tables, network: u64, positions: Vec<u64>) -> Self {
        let ancestors = tables.epochs().to_inherit(boot_time());
        Self { format: FORMAT, agreed_rules: 0, network, nobody: [0; 2], positions, table: 0, ancestors }
    }
}

/// What is read as a checkpoint ends.
#[derive(Default, Serialize, Deserialize)]
pub struct Closing {
    pub sealed: Vec<SealedVolume>,
    pub floor: Time,
    pub swept_before: Time,
    pub skipped_until: Time,
    /// After every purge in the blocks.
    pub ended: Time,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SealedVolume {
    pub edition: u64,
    pub words: usize,
    pub date: Time,
}
