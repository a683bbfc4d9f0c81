//! Between cities.

use std::time::Duration;

use super::units::{Cadence, fits, ms, secs};

/// A peer that matters at this moment is asked in every gossip round, and this soon again if it does not answer.
pub(crate) const WIDE_RETRY: Duration = ms(40);
/// For an intake, an advised parent, a parent whose pushes show that it is alive, or a peer that is being measured.
/// Any other is asked when its turn comes, one in each gossip round, so the cost does not grow with the fleet.
pub(crate) const ASK_CALMLY: Cadence = Cadence { interval: secs(1), retry: ms(200) };
/// No route is taken from a peer that has not been heard for this long.
pub(crate) const PEER_STALE_AFTER: Duration = secs(3);
/// A node stays subscribed to a parent that it has dropped, so that the change leaves no gap.
pub(crate) const PARENT_LINGERS_FOR: Duration = ms(400);
/// How often each feeder and intake tells the intakes some of its round trips, and each intake plans its tree.
pub(crate) const PLAN_INTERVAL: Duration = secs(1);
/// An answer or a frame that takes this much longer than the quickest has met a queue, jitter or a stall.
pub(crate) const LATE_AFTER: Duration = ms(20);
/// No queue on a link between cities is this long, and no common stall.
pub(crate) const LONGEST_QUEUE: Duration = ms(250);
/// A link is full when frames have queued and been lost for this long. A stall's backlog is read far sooner.
pub(crate) const FULL_AFTER: Duration = ms(60);
/// A feeder whose link has filled sheds its copies for this long, unless the load falls.
pub(crate) const THIN_FOR: Duration = secs(20);
/// The more sites there are, the longer the direct push waits, so that it takes as many datagrams in any fleet.
pub(crate) const DIRECT_SPACING_FOR_A_SITE: Duration = ms(1);

fits!(ASK_CALMLY.interval, ASK_CALMLY.retry.saturating_mul(9) => PEER_STALE_AFTER);
