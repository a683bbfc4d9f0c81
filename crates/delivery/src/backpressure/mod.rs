//! Back-pressure: how fast an intake may take purges, so that no queue builds in the push.
//!
//! Each node's [`Meter`] shows how much every stream brings and how long it has queued. Heads send the delays to
//! the intakes, with what their processors could carry, and each intake's [`PushCapacity`] follows both. No promise of safety rests on it.

mod capacity;
mod meter;
mod processor;
mod reports;

pub use capacity::{PushAllowance, PushCapacity};
pub use meter::Meter;

/// The network is never held below this many purges a second, so nothing is reported below it either. It is a
/// quarter above the burst that intakes promise to accept.
pub(crate) const LEAST_CAPACITY: u32 = 50_000;
