//! The push, its repair, and back-pressure.

use std::time::Duration;

use super::units::{fits, ms, secs};

// ---- Back-pressure ----

/// How often the streams' rates and delays are measured, and an intake's allowance follows them.
pub(crate) const LOAD_INTERVAL: Duration = ms(100);
/// A stream that queues for longer than this on its way to a city is too fast for it.
pub(crate) const QUEUEING_TARGET: Duration = ms(4);
/// With this much queueing an intake halves its rate, which is the deepest cut.
pub(crate) const QUEUEING_SEVERE: Duration = ms(50);
/// A path's own delay is the least in one or two of these.
pub(crate) const BASE_DELAY_WINDOW: Duration = secs(5);
/// Until this long after an intake has slowed down, heads still report the old queue.
pub(crate) const BACKPRESSURE_LAG: Duration = ms(300);

fits!(QUEUEING_TARGET => QUEUEING_SEVERE);
fits!(LOAD_INTERVAL, LOAD_INTERVAL => BACKPRESSURE_LAG);

// ---- Slack ----

/// Nineteen purges in twenty should arrive by then, which is four fifths of the 150 ms that are promised.
pub(crate) const AIM: Duration = ms(120);
/// The longest wait in a city that is too far for that.
pub(crate) const LATE_WAIT: Duration = ms(3);
/// A frame that arrives this late needs all that is left of the promise for real machines' delays.
pub(crate) const NO_WAIT_AFTER: Duration = ms(137);
/// A frame that may wait no longer in its city is urgent: it waits nowhere else, and has more copies.
pub(crate) const URGENT_WAIT: Duration = ms(7);

fits!(AIM, LATE_WAIT => NO_WAIT_AFTER);
fits!(LATE_WAIT => URGENT_WAIT);

// ---- The push and repair ----

pub(crate) const SUBSCRIPTION_LASTS_FOR: Duration = ms(1500);
/// Another city that falls silent may only be cut off. Its subscription lasts this long, so that the first
/// frames after a heal wait for no probe and no round trip.
pub(crate) const TREE_OUTLASTS_SPLIT_FOR: Duration = secs(60);
/// A parity that is still short of frames after this long goes as it is.
pub(crate) const PARITY_WAIT: Duration = ms(6);
/// A stream that was pushed this lately is flowing, so newer frames in a digest are merely on their way.
pub(crate) const PUSH_FLOWING_FOR: Duration = ms(30);
/// How far ahead of their rate repairs may run.
pub(crate) const REPAIR_BURST: Duration = ms(20);
