//! Inside a city.

use std::time::Duration;

use super::units::{Cadence, fits, ms, secs};

/// A joiner that was told to be head is named to later joiners for this long, until it is heard as one.
pub(crate) const HEAD_DESIGNATED_FOR: Duration = secs(2);
/// An edge that has no head asks for one as often.
pub(crate) const ASK_HEAD: Cadence = Cadence { interval: ms(100), retry: ms(25) };
pub(crate) const ASK_RELAY: Cadence = Cadence { interval: ms(300), retry: ms(40) };
/// A head that has not answered for this long is suspect, and the member probes the standbys.
pub(crate) const SUSPECT_AFTER: Duration = ms(60);
/// A suspect head that no standby vouches for is dead after this, as is a standby that answers no probe.
/// At 30% loss, all the tries in that time fail less than once in a million.
pub(crate) const DEAD_AFTER: Duration = ms(160);
/// A head takes a member out of the tree, and a member that hears neither head nor standby joins afresh.
pub(crate) const MEMBER_SILENT_AFTER: Duration = ms(400);
/// A head that hears no other city for this long lets a standby try, in case the fault is its own. A successor that
/// its members blame gets as long.
pub(crate) const HEAD_TRIED_FOR: Duration = secs(4);
/// When two heads in a row are blamed, the load is probably too much for any, and each change adds to it.
pub(crate) const BLAMED_HEADS_SUCCESSOR_KEPT_FOR: Duration = secs(60);
/// An answer from inside the city that takes longer counts against the health of both ends.
pub(crate) const PROMPT_ANSWER: Duration = ms(10);
/// A node that is stopping waits no longer for others to do without it.
pub(crate) const HAND_OVER_TIMEOUT: Duration = secs(2);
/// What is assumed of a member whose round trip is not measured.
pub(crate) const MEMBER_ROUND_TRIP: Duration = ms(1);

fits!(ASK_HEAD.interval, SUSPECT_AFTER, DEAD_AFTER => MEMBER_SILENT_AFTER);
fits!(PROMPT_ANSWER => ASK_HEAD.retry);
