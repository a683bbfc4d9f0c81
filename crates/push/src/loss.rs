//! How many sums a link's loss calls for.

/// The least loss that is planned for, since a clean link may begin to lose at any moment.
const LEAST_LOSS: f32 = 0.02;

/// The share of a link's packets that are lost. Its methods give the sums that each batch should have.
#[derive(Clone, Copy)]
pub(crate) struct Loss(f32);

#[allow(dead_code)]
impl Loss {
    pub fn from_percent(percent: u8) -> Self {
        Self((f32::from(percent) / 100.0).max(LEAST_LOSS))
    }

    /// The sums for each of so many `batches`: enough for their mean loss, and a margin for bad luck. Among few batches
    /// luck counts for more.
    pub fn sums(self, batches: f32) -> f32 {
        let deviation = (self.0 * (1.0 - self.0).max(0.0) / batches).sqrt();
        ((self.0 + crate::knob!("Z", 2.0) * deviation) / (1.0 - self.0).max(LEAST_LOSS)).min(1.0)
    }

    /// The other way mends most losses sooner, so these only have to keep up while it stalls.
    pub fn sums_beside_another_way(self) -> f32 {
        (3.0 * self.0).min(0.5)
    }

    /// Small frames wait for a lost one before them, and their sums reach less far back.
    pub fn sums_for_small_frames(self) -> f32 {
        (5.0 * self.0).min(1.0)
    }

    /// With no second way, whatever the sums fail to rebuild must be pulled.
    pub fn sums_on_the_only_way(self) -> f32 {
        (6.0 * self.0).min(1.0)
    }

    /// For batches that cannot wait, and whose sums cost little.
    pub fn sums_in_a_hurry(self) -> f32 {
        (16.0 * self.0).min(1.0)
    }
}
