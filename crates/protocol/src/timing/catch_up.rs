//! Catch-up.

use std::time::Duration;

use super::units::{fits, ms, secs};

/// A gap that has lasted this long is beyond pull repair, however small it is.
pub(crate) const GAP_NEEDS_CATCH_UP_AFTER: Duration = ms(300);
/// A goal that nobody has repeated for this long is out of reach, as in a second split.
pub(crate) const GOAL_KEPT_FOR: Duration = secs(3);
/// An edge that is still behind takes the last resort. One that is reading fast gets up to the longer time.
pub(crate) const LAST_RESORT_AFTER: Duration = secs(25);
pub(crate) const LAST_RESORT_AT_LATEST: Duration = secs(60);
pub(crate) const WANTS_INTERVAL: Duration = ms(20);
/// Both ends forget each other after this long without wants, and then free their chunks.
pub(crate) const WANTS_KEPT_FOR: Duration = secs(1);
/// The longest that a piece waits to be acknowledged.
pub(crate) const ACK_DELAY: Duration = ms(2);
/// A sender that has had no ack for a round trip and this long resends a few pieces.
pub(crate) const PROBE_AFTER: Duration = ms(8);
/// A source is kept until it has sent nothing for this long.
pub(crate) const SOURCE_SILENT_AFTER: Duration = ms(500);
/// Until this long it may be left for a nearer one, since the first to be heard after a heal is seldom the
/// nearest.
pub(crate) const SOURCE_KEPT_AFTER: Duration = secs(1);
/// How long a node watches its own reading, before it may call itself too slow to feed others.
pub(crate) const STRAIN_JUDGED_OVER: Duration = ms(400);
/// A source that has said that it is busy counts as this much further away.
pub(crate) const BUSY_SOURCE_HANDICAP: Duration = ms(120);
/// A chunk that the log could not supply is sought from peers for this long, before the log is tried again.
pub(crate) const CHUNK_UNREADABLE_FOR: Duration = secs(2);
/// No more than this much sending goes out in one go, so fresh frames never queue long behind chunks.
pub(crate) const CHUNK_BURST: Duration = ms(2);
/// A reader's unused share keeps this long, or every late timer would slow it.
pub(crate) const CHUNK_BURST_PER_READER: Duration = ms(8);
/// Queueing beyond this shrinks a reader's window.
pub(crate) const TARGET_QUEUEING: Duration = ms(12);
/// A source this near is taken to be in the same city.
pub(crate) const SAME_CITY_ROUND_TRIP: Duration = ms(3);
pub(crate) const LONGEST_BACKED_OFF_ROUND_TRIP: Duration = secs(2);

fits!(WANTS_INTERVAL.saturating_mul(40) => WANTS_KEPT_FOR);
fits!(ACK_DELAY => PROBE_AFTER);
fits!(CHUNK_BURST => TARGET_QUEUEING);
