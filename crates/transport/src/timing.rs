use std::time::Duration;

/// A source that has said nothing for this long is passed over. Shorter stalls are waited out.
pub const SOURCE_SILENT_AFTER: Duration = Duration::from_millis(500);
/// No more than this much of a bulk transfer goes out in one go, so fresh frames never queue long behind it.
pub const BULK_BURST: Duration = Duration::from_millis(2);
/// On a full machine a thread's turns are far apart. It then makes up for this much of the time that it has waited.
pub(crate) const MOST_MADE_UP: Duration = Duration::from_millis(12);
/// What each reader adds to the queue of a link that it fills.
pub const QUEUE_SHARE: Duration = Duration::from_millis(2);
/// A source slows down while nearly all its readers meet a longer queue, since that lies on its own link.
pub(crate) const LONGEST_SOURCE_QUEUE: Duration = Duration::from_millis(8);
/// How often it reviews that. A reader across an ocean takes about this long to report a change.
pub(crate) const RATE_REVIEWED_EVERY: Duration = Duration::from_millis(100);
/// A request may wait this long at a source that is merely resting, busy or reading its disk.
pub(crate) const USUAL_WAIT: Duration = Duration::from_millis(30);
/// Readers keep no longer queue than this, unless dozens share a link. A longer delay that stands for
/// [`QUEUE_STANDS_AFTER`] is taken for a longer path, up to [`LONGEST_DETOUR`].
pub(crate) const LONGEST_STANDING_QUEUE: Duration = Duration::from_millis(50);
pub(crate) const QUEUE_STANDS_AFTER: Duration = Duration::from_secs(1);
pub(crate) const LONGEST_DETOUR: Duration = Duration::from_millis(300);
/// What has been learnt of a source that is not in use counts for this long.
pub(crate) const FLOWS_KEPT_FOR: Duration = Duration::from_secs(5);
/// The most that a round trip adds to a timeout. The first answer after a freeze shows one as long as the freeze.
pub(crate) const LONGEST_ROUND_TRIP_ALLOWANCE: Duration = Duration::from_millis(500);
/// A source that is further away than this is in another city.
pub(crate) const FAR_ROUND_TRIP: Duration = Duration::from_millis(1);
