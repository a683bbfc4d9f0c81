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
/// Purges stay on time while datagrams wait no longer for a feeder's processor, on average. A purge passes several
/// feeders and relays, and the waits that decide its p95 are several times their mean.
pub const PROCESSOR_WAIT_TARGET: Duration = Duration::from_micros(500);
/// Waking a thread takes about this long on an idle machine too, and so is no part of that wait.
pub const WAKING_TAKES: Duration = Duration::from_micros(100);
/// With a shorter wait, a server has room for nearly all that the intakes would admit.
pub const PROCESSOR_WAIT_NEGLIGIBLE: Duration = Duration::from_micros(25);
/// A longer wait counts as this much, or one stall would outweigh all other waits.
pub const PROCESSOR_WAIT_COUNTED: Duration = ms(8);
/// The present wait is an average over the first, and the usual one over the second.
pub const PROCESSOR_WAIT_AVERAGED_OVER: Duration = ms(250);
pub const USUAL_WAIT_AVERAGED_OVER: Duration = secs(2);
/// How often a head tells its capacity under a light load, and how long an intake goes by that.
pub const CAPACITY_INTERVAL: Duration = secs(1);
pub const CAPACITY_STANDS_FOR: Duration = ms(2500);

fits!(CAPACITY_INTERVAL, CAPACITY_INTERVAL, LOAD_INTERVAL => CAPACITY_STANDS_FOR);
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
