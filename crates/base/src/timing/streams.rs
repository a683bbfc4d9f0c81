//! How long frames are kept, and how they are dated.

use std::time::Duration;

use super::units::{fits, ms, secs};

/// A frame that arrives later than this is not pushed on. Only nodes that are catching up still need it.
pub const FRAME_FRESH_FOR: Duration = secs(2);
/// A frame reaches a majority of the intakes' disks within this, if they are in touch.
pub const FRAME_SHARED_WITHIN: Duration = ms(500);
/// Heads, standbys and intakes keep frames this long, and other servers read through them.
pub const FRAMES_KEPT_LONG: Duration = secs(60);
pub const FRAMES_KEPT_BRIEFLY: Duration = secs(3);
/// Allows for the error in an estimate of a stream's clock. A frame that is less late than this is dated on arrival.
pub const DATING_MARGIN: Duration = ms(250);
/// For this long after a grant, a server believes its own clock when that shows a frame to be late.
pub const CLOCK_TRUSTED_FOR: Duration = secs(2);
/// Clocks that gain this much on a server's between two confirmations have not merely run fast.
pub const CLOCK_LEAP: Duration = secs(1);
/// How long a server that has met a false frame distrusts its peers.
pub const WARY_FOR: Duration = secs(10);
/// A frame with no signature waits this long for a later frame or a vouch to name it.
pub const QUARANTINED_FOR: Duration = secs(5);
/// A server hands out a frame for this long, if the vouches that it hears fall short of it.
pub const UNVOUCHED_PASSED_ON_FOR: Duration = secs(10);

fits!(UNVOUCHED_PASSED_ON_FOR.saturating_mul(5) => FRAMES_KEPT_LONG);
// What a clock that is a tenth fast gains meanwhile is within the margin.
fits!(CLOCK_TRUSTED_FOR => DATING_MARGIN.saturating_mul(10));

/// A server gives up proving a frame for which vouches have had no link this long. An intake copies one much sooner.
pub const UNNAMED_AWAITED_FOR: Duration = secs(3);
