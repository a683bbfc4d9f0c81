use std::time::Duration;

use larkspur_types::Time;

use crate::timing::{STRAIN_JUDGED_OVER, TARGET_QUEUEING};
use crate::window::{QueueGauge, stamp_us};
use crate::wire::ChunkPiece;

/// Tells whether this node's own link or processor holds its reading back: its source has plenty waiting, and pieces
/// nearly always stand in a queue, and yet they come slowly.
#[derive(Default)]
pub(super) struct Strain {
    gauge: QueueGauge,
    last_piece: Time,
    since: Option<Time>,
    queued_for: Duration,
    bytes: u64,
}

impl Strain {
    /// Returns true at the end of each period in which it fell well short of `full_mbit_s` for that reason.
    pub fn notice_piece(&mut self, now: Time, piece: &ChunkPiece, bytes: usize, full_mbit_s: u32) -> bool {
        let queueing = self.gauge.queueing(stamp_us(now).wrapping_sub(piece.sent_us as u32));
        let gap = now - std::mem::replace(&mut self.last_piece, now);
        if piece.is_backlogged && queueing > TARGET_QUEUEING / 3 {
            self.queued_for += gap.min(queueing);
        }
        self.bytes += bytes as u64;
        let period = now - *self.since.get_or_insert(now);
        if period < STRAIN_JUDGED_OVER {
            return false;
        }
        self.since = Some(now);
        let mbit_s = 8 * std::mem::take(&mut self.bytes) / period.as_micros() as u64;
        std::mem::take(&mut self.queued_for) > period * 3 / 4 && 3 * mbit_s < 2 * u64::from(full_mbit_s)
    }
}
