use std::time::Duration;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// How often a busy swarm needs a new [`crate::NodeView`].
pub const VIEW_INTERVAL: Duration = ms(50);
/// How often a reader asks the next few peers of each tier. On a slow link it asks less often.
pub(crate) const ASK_INTERVAL: Duration = ms(40);
/// How often it asks any one feeder or log, which many ask. It asks nobody more often while it has plenty to fetch.
pub(crate) const SPARING_ASK_INTERVAL: Duration = ms(120);
/// How often it asks a peer that is unlikely to have news, and a member asks for its neighbours.
pub(crate) const RARE_ASK_INTERVAL: Duration = ms(400);
/// Offers that come this close together are weighed at once.
pub(crate) const PLAN_INTERVAL: Duration = ms(16);
/// The least head start that a reader has over the next in turn. A chunk reaches a neighbour well within it.
pub(crate) const LEAST_HEAD_START: Duration = ms(200);
/// A source is slow while its chunks take longer than this, beyond their round trips. That is under 2 MB/s.
pub(crate) const SLOW_AFTER: Duration = ms(150);
/// The servers of a city learn that they are behind within this time of each other.
pub(crate) const ALL_READ_WITHIN: Duration = ms(600);
/// A member that has had no chunk from its city for this long reads the logs, whatever its feeders say.
pub(crate) const CITY_STALLED_AFTER: Duration = ms(3000);
/// A reader to whom no log answers asks the same relay for this long, unless chunks come.
pub(crate) const RELAY_TRIED_FOR: Duration = ms(2000);
/// A feeder lists a member as a reader, and a relay fetches for another, for this long after its last ask.
pub(crate) const ASK_STANDS_FOR: Duration = ms(1500);
/// A source that has failed to supply a chunk is not asked for it again for this long.
pub(crate) const FAILURE_COUNTS_FOR: Duration = ms(1000);
/// A node does not offer what it has failed to read for this long. It is well above [`FAILURE_COUNTS_FOR`], for which
/// an intake seeks that chunk itself, so logs that all lack one do not keep each other looking for it.
pub(crate) const UNREADABLE_FOR: Duration = ms(2500);
/// Readers in cities this near to each other fetch one copy between them.
pub(crate) const REGION_ROUND_TRIP: Duration = ms(60);
/// What a round trip is taken to be until it is measured, and the most that it adds to any wait.
pub(crate) const LONGEST_ROUND_TRIP: Duration = ms(500);
/// A node keeps its chunks for this long after it last fetched or sent one.
pub const CHUNKS_KEPT_FOR: Duration = ms(5000);
/// A chunk that leaves memory younger than this goes to the spool, since not all neighbours have seen it yet.
pub(crate) const SPREADS_WITHIN: Duration = ms(400);
/// A spool that has ended no read for this long is done without, until it does.
pub(crate) const SPOOL_HANGS_AFTER: Duration = ms(1000);

const _: () = assert!(3 * RARE_ASK_INTERVAL.as_millis() < ASK_STANDS_FOR.as_millis());
const _: () = assert!(2 * FAILURE_COUNTS_FOR.as_millis() < UNREADABLE_FOR.as_millis());
