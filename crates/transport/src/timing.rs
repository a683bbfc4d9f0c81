use std::time::Duration;

/// A peer that has said nothing for this long is passed over. Shorter stalls are waited out.
pub const SOURCE_SILENT_AFTER: Duration = Duration::from_millis(500);
/// No more than this much of a bulk transfer goes out in one go, so fresh frames never queue long behind it.
pub const BULK_BURST: Duration = Duration::from_millis(2);
/// Queueing beyond this slows a reader.
pub const TARGET_QUEUEING: Duration = Duration::from_millis(8);
/// Queueing beyond this is a link's and no busy host's, and a reader puts no more on order.
pub(crate) const DEEP_QUEUEING: Duration = Duration::from_millis(80);
/// A deep queue that lasts this long halves what a reader has on order.
pub const QUEUE_STANDS_AFTER: Duration = Duration::from_secs(1);
/// Queueing beyond this halves it at once, since twice as much nearly makes a source seem silent.
pub const HARMFUL_QUEUEING: Duration = Duration::from_millis(240);
/// A request that has waited this long at its source is in a long line.
pub(crate) const LONG_WAIT: Duration = Duration::from_millis(50);
/// What is known of a source counts for this long.
pub(crate) const ROUND_TRIPS_KEPT_FOR: Duration = Duration::from_millis(1500);
/// The most that a round trip adds to a timeout. The first answer after a freeze shows one as long as the freeze.
pub(crate) const LONGEST_ROUND_TRIP_ALLOWANCE: Duration = Duration::from_millis(500);
