//! How many sums a link's loss calls for.

/// The least loss that is planned for, since a clean link may begin to lose at any moment.
const LEAST_LOSS: f32 = 0.02;
/// The margin for bad luck, in standard deviations. The other way or a pull mends what is left.
const DEVIATIONS: f32 = 2.0;
/// Sums reach back only so far, so luck evens out among no more batches than this.
const MOST_POOLED: f32 = 8.0;

/// The share of a link's packets that are lost.
#[derive(Clone, Copy)]
pub(crate) struct Loss(f32);

impl Loss {
    pub fn from_percent(percent: u8) -> Self {
        Self((f32::from(percent) / 100.0).clamp(LEAST_LOSS, 1.0 - LEAST_LOSS))
    }

    /// The sums that each batch should have, if so many `batches` leave within the time that one can wait to be mended.
    /// Among few batches, luck counts for more.
    pub fn sums(self, batches: f32) -> f32 {
        let (lost, kept) = (self.0, 1.0 - self.0);
        ((lost + DEVIATIONS * (lost * kept / batches.min(MOST_POOLED)).sqrt()) / kept).min(1.0)
    }
}
