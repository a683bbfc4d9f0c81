//! Between cities.

use std::time::Duration;

use super::units::{Cadence, fits, ms, secs};

/// A peer that matters at this moment is asked in every gossip round, and this soon again if it does not answer.
pub const WIDE_RETRY: Duration = ms(40);
/// For a parent whose pushes show that it is alive, and an intake to which there is no route.
/// Any other is asked when its turn comes, one in each gossip round, so the cost does not grow with the fleet.
pub const ASK_CALMLY: Cadence = Cadence { interval: secs(1), retry: ms(200) };
/// Nothing is pulled from a peer that has not been heard for this long.
pub const PEER_STALE_AFTER: Duration = secs(3);
/// A server stays subscribed to a parent in its city that it has dropped, so that the change leaves no gap.
pub const PARENT_LINGERS_FOR: Duration = ms(400);
/// A parent is taken only on an answer that came within this time.
pub const OFFER_STANDS_FOR: Duration = ms(300);
/// In a split, routes that rest on old news are all withdrawn within this time.
pub const ROUTE_PROVEN_AFTER: Duration = secs(2);
/// A new feeder meets a stranger on every tick for this long.
pub const EXPLORES_FOR: Duration = secs(3);
/// Joiners are sent to a head for this long after it was heard. It asks each intake thrice in that time.
pub const HEAD_KNOWN_FOR: Duration = secs(60);
/// The load that places are counted for falls to about a third in this time.
pub const PEAK_LOAD_FADES_OVER: Duration = secs(20);
/// A load that has been carried with no queue for this long is known to fit.
pub const HEALTHY_AFTER: Duration = secs(1);
/// A site's weight follows its children's over about these times, upwards and downwards.
pub const WEIGHT_FOLLOWS_OVER: [Duration; 2] = [ms(300), ms(700)];
/// How far ahead of their rates asks and trains may run.
pub const GOSSIP_BURST: Duration = ms(500);
/// How often a node measures its link while nothing queues.
pub const TRAIN_INTERVAL: Duration = secs(5);
/// A train is made short enough to take about this long on a thin link.
pub const TRAIN_TIME: Duration = ms(4);
/// A sound path's jitter and the sender's own work can spread a train by this much.
pub const LEAST_TRAIN_SPREAD: Duration = Duration::from_micros(400);
/// A network card gathers datagrams for up to about this long before their arrival is noted.
pub const ARRIVAL_ERROR: Duration = Duration::from_micros(64);
/// An answer or a frame that takes this much longer than the quickest has met a queue, jitter or a stall.
pub const LATE_AFTER: Duration = ms(20);
/// No queue on a link between cities is this long, and no common stall.
pub const LONGEST_QUEUE: Duration = ms(250);

fits!(ASK_CALMLY.interval, ASK_CALMLY.retry.saturating_mul(9) => PEER_STALE_AFTER);
