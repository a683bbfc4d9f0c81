//! Catch-up.

use std::time::Duration;

pub use larkspur_transport::BULK_BURST;
pub use larkspur_transport::SOURCE_SILENT_AFTER;

use super::units::{ms, secs};

/// A short gap is left to pull repair, until that has brought none of it for this long.
pub const GAP_NEEDS_CATCH_UP_AFTER: Duration = ms(300);
/// That wait doubles, up to this, after each download that the push and repair have overtaken.
pub const LONGEST_WAIT_FOR_REPAIR: Duration = ms(2400);
/// It is short again when this long has passed without another.
pub const NEEDLESS_DOWNLOAD_COUNTS_FOR: Duration = secs(10);
/// A peer's word that frames can be had is relied on for this long. A goal may then be out of reach, as in a second
/// split.
pub const WORD_TRUSTED_FOR: Duration = secs(3);
/// How often a node that is still catching up says how it is going.
pub const ACCOUNT_INTERVAL: Duration = secs(2);
/// An intake that hears from another again hurries for this long to copy what that could not save.
pub const URGENT_FOR: Duration = secs(3);
/// A node that reads a backlog pushes on only what is dated within this. Pushing more would delay the fresh frames, and
/// its subscribers fetch the rest as they have time.
pub const BACKLOG_PUSHED_FOR: Duration = ms(250);
/// The frames of a chunk that were sealed within this share the last one's date.
pub const BACKLOG_DATED_WITHIN: Duration = ms(100);
