//! Catch-up.

use std::time::Duration;

pub use larkspur_transport::BULK_BURST;
pub use larkspur_transport::SOURCE_SILENT_AFTER;

use super::units::{ms, secs};

/// A short gap is left to pull repair, until that has brought none of it for this long.
pub const GAP_NEEDS_CATCH_UP_AFTER: Duration = ms(300);
/// A peer's word that frames can be had is relied on for this long. A goal may then be out of reach, as in a second
/// split.
pub const WORD_TRUSTED_FOR: Duration = secs(3);
/// How often a node that is still catching up says how it is going.
pub const ACCOUNT_INTERVAL: Duration = secs(2);
/// An intake that hears from another again hurries for this long to copy what that could not save.
pub const URGENT_FOR: Duration = secs(3);
