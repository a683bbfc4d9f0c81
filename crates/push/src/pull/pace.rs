//! Sets the rate at which a thin link is counted to bring the push and pulls, by the queue that they meet on it.

use std::time::Duration;

use crate::stock::FrameStock;
use crate::timing::LATE_AFTER;

/// The least and the most of a thin link that the push and pulls are counted for. In spells of loss much of it never comes.
const LINK_SHARES: [f32; 2] = [0.6, 1.05];
/// A queue this long halves a thin link's pace. With less the pace would swing, since a change shows only after a round trip.
const HALVING_QUEUE: Duration = Duration::from_millis(96);
/// A longer queue slowly lowers the share, and a shorter one raises it. That corrects whatever the pacer does not see.
const AIMED_QUEUE: Duration = Duration::from_millis(5);
/// A pull is counted as this share of what it asks for, since some asks and answers are lost on the way.
const ANSWERED_SHARE: f32 = 0.85;
/// What a repair takes on the link beside its frame: the headers and a signature.
const REPAIR_HEADER_BYTES: usize = 100;

#[derive(Default)]
pub(super) struct LinkPace {
    /// What is taken off the link's greatest share.
    withheld: f32,
}

impl LinkPace {
    /// The share of the link to count on until the next tick.
    pub fn share(&mut self, queue: Duration) -> f32 {
        let excess = queue.min(2 * LATE_AFTER).as_secs_f32() - AIMED_QUEUE.as_secs_f32();
        self.withheld = (self.withheld + excess / 3.0).clamp(0.0, LINK_SHARES[1] - LINK_SHARES[0]);
        (LINK_SHARES[1] - self.withheld) / (1.0 + queue.div_duration_f32(HALVING_QUEUE))
    }
}

/// What a frame on order is expected to take of a thin link. Small frames share their headers.
pub(super) fn repair_bytes(stream: u8, stock: &impl FrameStock) -> usize {
    let bytes = stock.mean_frame_bytes(stream);
    ((bytes + REPAIR_HEADER_BYTES.min(bytes / 4)) as f32 * ANSWERED_SHARE) as usize
}
