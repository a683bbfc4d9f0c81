//! Catch-up.

use std::time::Duration;

pub use larkspur_transport::BULK_BURST;
pub(crate) use larkspur_transport::SOURCE_SILENT_AFTER;

use super::units::{fits, ms, secs};

/// A short gap is left to pull repair, until that has brought none of it for this long.
pub(crate) const GAP_NEEDS_CATCH_UP_AFTER: Duration = ms(300);
/// A peer's word that frames can be had is relied on for this long. A goal may then be out of reach, as in a second
/// split, and a source may never get its chunk. On a slow link one takes a second or two.
pub(crate) const WORD_TRUSTED_FOR: Duration = secs(3);
/// An edge that has come no nearer to its goal for this long takes the last resort.
pub(crate) const LAST_RESORT_AFTER: Duration = secs(25);
/// How often a reader repeats its orders, and chooses their sources anew.
pub(crate) const ORDER_INTERVAL: Duration = ms(50);
/// Readers in cities this near to each other fetch one copy between them.
pub(crate) const NEIGHBOURHOOD: Duration = ms(60);
/// A node keeps its chunks for this long after it last fetched or sent one, and its neighbours may count on it.
pub(crate) const CHUNKS_KEPT_FOR: Duration = secs(5);

fits!(ORDER_INTERVAL.saturating_mul(8) => SOURCE_SILENT_AFTER);
