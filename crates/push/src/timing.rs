//! The push's intervals and timeouts.

use std::time::Duration;

use larkspur_types::Time;

/// A busy node does all that can wait together, at whole multiples of this on its clock, and sleeps in between.
pub const BEAT: Duration = Duration::from_millis(4);
/// The least spacing of datagrams inside a city. The farthest cities use it, and so does any city in a flood.
pub const LEAST_SPACING: Duration = Duration::from_millis(1);
/// The longest that a feeder leaves patient datagrams unread. Frames with less spacing wake it.
pub const FEEDER_RESTS_FOR: Duration = Duration::from_millis(6);
/// A node in whose socket datagrams keep waiting so long shares too few cores. It sends less until some time after that.
pub(crate) const CROWDED_AFTER: Duration = Duration::from_millis(6);
pub(crate) const CROWDED_FOR: Duration = Duration::from_secs(1);
/// Second ways that have overdrawn a link stop for this long. A shorter pause would cut most of their runs.
pub(crate) const SECOND_WAYS_PAUSE_FOR: Duration = Duration::from_millis(24);
/// The least lull after which a sum is sent alone. Further ones come at doubling intervals.
pub(crate) const LULL: Duration = Duration::from_millis(8);
/// The longest that a member waits for a parent's announced packet while it leaves other messages unread.
pub(crate) const LONGEST_REST: Duration = Duration::from_millis(28);
/// A stream's rate is an average over about this long. A burst is then noticed before it has filled a link's queue.
pub(crate) const RATE_AVERAGED_OVER: Duration = Duration::from_millis(25);
/// A stream that has brought nothing for this long has no rate.
pub(crate) const RATE_KEPT_FOR: Duration = Duration::from_millis(250);
/// A link overflows if it is full in two such periods in a row. A stall's backlog is read far sooner.
pub(crate) const OVERFLOW_PERIOD: Duration = Duration::from_millis(16);
/// Frames that stay late for about this long have a longer route, and meet no queue.
pub(crate) const DELAY_FORGIVEN_OVER: Duration = Duration::from_secs(12);
/// Frames wait so long for the one that they follow. That is time for a pull across the world.
pub(crate) const UNLINKED_KEPT_FOR: Duration = Duration::from_millis(500);
/// What is known of a silent link is dropped after this.
pub(crate) const LINK_KEPT_FOR: Duration = Duration::from_secs(10);
/// How long another city's word that it holds a frame is acted on.
pub(crate) const OFFER_KEPT_FOR: Duration = Duration::from_secs(1);
/// A gap is pulled when the other way has had its spacing to fill it, and this much more.
pub(crate) const REPAIR_GRACE: Duration = Duration::from_millis(2);
/// Of a longer spacing only a part is awaited, or a loss on both ways would cost two of them.
pub(crate) const OTHER_WAY_AWAITED_FOR: Duration = Duration::from_millis(8);
/// A stream that was pushed this lately is flowing, so newer frames in a digest are merely on their way.
pub(crate) const PUSH_FLOWING_FOR: Duration = Duration::from_millis(30);
/// An answer or a frame that takes this much longer than the quickest has met a queue, jitter or a stall.
pub const LATE_AFTER: Duration = Duration::from_millis(20);
/// No queue on a link between cities is this long, and no common stall.
pub const LONGEST_QUEUE: Duration = Duration::from_millis(250);

/// The first beat after `now`.
pub fn next_beat(now: Time) -> Time {
    now + (BEAT - Duration::from_nanos(now.as_nanos() % BEAT.as_nanos() as u64))
}

pub fn nearest_beat(time: Time) -> Time {
    next_beat(time - BEAT / 2)
}
