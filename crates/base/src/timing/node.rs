//! What every node keeps time by.

use std::time::Duration;

pub use larkspur_push::timing::{BEAT, FEEDER_RESTS_FOR, next_beat};
pub use larkspur_push::timing::{LEAST_SPACING, nearest_beat};

use super::units::ms;

/// How often a node looks at its contacts, routes and deadlines. The push has finer timers, which fall on a [`BEAT`].
pub const TICK: Duration = ms(20);
/// A tick this late means that the process was frozen or starved, so its peers are not to blame for the silence.
pub const FROZEN_AFTER: Duration = ms(100);
/// How often expired state is dropped, and routes are weighed while all is well.
pub const HOUSEKEEPING_INTERVAL: Duration = ms(250);
/// Round trips this much older than the newest no longer count, so a slower link shows within a second or two.
pub const ROUND_TRIPS_KEPT_FOR: Duration = ms(1500);
/// The most that a measured round trip adds to a timeout. An answer that lay in a frozen process's queue shows a
/// round trip as long as the freeze, and allowing that long for the next would keep a dead node alive.
pub const LONGEST_ROUND_TRIP_ALLOWANCE: Duration = ms(500);
