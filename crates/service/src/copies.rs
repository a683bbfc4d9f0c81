//! What an intake asks a server about the copies of the table that it has set aside. It is JSON, in [`crate::Questions`].

use larkspur_protocol::CopyLabel;
use serde::{Deserialize, Serialize};

/// A server that sets aside one more drops the earliest.
pub const MAX_COPIES: usize = 4;
pub const PART_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
pub enum CopyQuestion {
    /// The answer lists their labels.
    List,
    /// The answer is [`PART_BYTES`] of the copy, or fewer at its end.
    Read { label: CopyLabel, offset: u64 },
    /// This version of the table has all that the copy can give. The server drops it once it has kept that version.
    Release { label: CopyLabel, version: u64 },
}
