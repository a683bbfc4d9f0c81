//! Catch-up, and the bulk transport.

use std::time::Duration;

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
/// A peer that has said nothing for this long is passed over. Shorter stalls are waited out.
pub(crate) const SOURCE_SILENT_AFTER: Duration = ms(500);
/// No more than this much of a bulk transfer goes out in one go, so fresh frames never queue long behind it.
pub const BULK_BURST: Duration = ms(2);
/// Queueing beyond this slows a reader.
pub(crate) const TARGET_QUEUEING: Duration = ms(8);
/// Queueing beyond this is a link's and no busy host's, and a reader puts no more on order.
pub(crate) const DEEP_QUEUEING: Duration = ms(80);
/// A deep queue that lasts this long halves what a reader has on order.
pub(crate) const QUEUE_STANDS_AFTER: Duration = secs(1);
/// Queueing beyond this halves it at once, since twice as much nearly makes a source seem silent.
pub(crate) const HARMFUL_QUEUEING: Duration = ms(240);

fits!(ORDER_INTERVAL.saturating_mul(8) => SOURCE_SILENT_AFTER);
fits!(BULK_BURST => TARGET_QUEUEING);
fits!(DEEP_QUEUEING.saturating_mul(2) => HARMFUL_QUEUEING);
fits!(HARMFUL_QUEUEING.saturating_mul(2) => SOURCE_SILENT_AFTER);
