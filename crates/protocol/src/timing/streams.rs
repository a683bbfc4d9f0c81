//! How long frames are kept, and how they are dated.

use std::time::Duration;

use super::units::{ms, secs};

/// A frame that arrives later than this is not pushed on. Only nodes that are catching up still need it.
pub(crate) const FRAME_FRESH_FOR: Duration = secs(2);
/// Heads, standbys and intakes keep frames this long, and other edges read through them.
pub(crate) const LONG_HISTORY: Duration = secs(60);
pub(crate) const SHORT_HISTORY: Duration = secs(3);
/// Added to a frame's date when that rests on clocks. A frame that is less late than this never depends on them.
pub(crate) const DATING_MARGIN: Duration = ms(250);
/// Readings of a stream's clock that are heard this close together are remembered as one.
pub(crate) const DATING_RESOLUTION: Duration = ms(100);
/// How long before its newest confirmation a node can still date frames exactly.
pub(crate) const DATES_KEPT_FOR: Duration = secs(3);
