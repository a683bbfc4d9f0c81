//! The push, its repair, and back-pressure.

use std::time::Duration;

use super::node::BEAT;
use super::units::{fits, ms, secs};

// ---- Back-pressure ----

/// How often the streams' rates and delays are measured, and an intake's allowance follows them.
pub const LOAD_INTERVAL: Duration = ms(100);
/// A stream that queues for longer than this on its way to a city is too fast for it. Less is no queue: each of
/// the few cities on the way may add a steady wait for its beat.
pub const QUEUEING_TARGET: Duration = BEAT.saturating_mul(3);
/// With this much queueing an intake halves its rate, which is the deepest cut.
pub const QUEUEING_SEVERE: Duration = ms(50);
/// A path's own delay is the least in one or two of these.
pub const BASE_DELAY_WINDOW: Duration = secs(5);
/// Until this long after an intake has slowed down, cities still report the old queue.
pub const BACKPRESSURE_LAG: Duration = ms(300);

fits!(QUEUEING_TARGET => QUEUEING_SEVERE);
fits!(LOAD_INTERVAL, LOAD_INTERVAL => BACKPRESSURE_LAG);

// ---- The push and repair ----

/// The plan counts a city as far if a stream takes longer to reach it. That is four fifths of the promise.
pub const AIM: Duration = ms(120);
/// By then a frame should have reached every server. The rest of the 150 ms is for real machines' delays.
pub const DEADLINE: Duration = ms(142);
/// The least spacing of a spare, and the most that a second way inside a city is slowed to.
pub const BACKUP_SPACING: Duration = ms(12);
/// Another city that falls silent may only be cut off. Its subscription lasts this long, so that the first
/// frames after a heal wait for no probe and no round trip.
pub const TREE_OUTLASTS_SPLIT_FOR: Duration = secs(60);
/// How far ahead of their rate repairs may run.
pub const REPAIR_BURST: Duration = ms(20);
