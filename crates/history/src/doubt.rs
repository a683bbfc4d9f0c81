//! What a page of the history cannot vouch for.

/// Why a page may lack purges. Times are in milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Incompleteness {
    /// An intake did not answer. If nor did the one with its copy, all that it took is missing.
    Silent { stream: u8, has_copy: bool },
    /// An intake ended without warning, and its last records may not have been written or copied.
    Crashed { stream: u8, restarted: u64 },
    /// An intake was removed before all its records had been copied.
    Removed { stream: u8, removed: u64 },
    /// An intake ran in this time, and no intake has any record of that.
    Missing { stream: u8, first: u64, last: u64 },
    /// The network was restored from a backup, and its history goes back no further than this.
    Restored { began: u64 },
    /// Records were evicted, or could not be written.
    Dropped { first: u64, last: u64 },
    /// The intakes' wall clocks disagreed, so purges of this time may have earlier dates.
    Misdated { first: u64, last: u64 },
    /// Some requests were too long to keep whole.
    Abridged { first: u64, last: u64 },
}
