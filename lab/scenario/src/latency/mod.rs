//! The latency measure, over every pair of an acknowledged purge and a server.
//!
//! Servers apply whole frames, usually before the acknowledgement. So a [`Meter`] holds each application
//! back until the [`Ledger`] knows all that was acknowledged in that frame, and then counts it once for
//! each time at which the frame's purges arrived.

mod histogram;
mod ledger;
mod meter;
mod tally;
#[cfg(test)]
mod tests;

pub use histogram::Histogram;
pub use ledger::Ledger;
pub(crate) use ledger::{FrameKey, frames_of};
pub use meter::Meter;
pub(crate) use tally::{LastTimes, ServerTally, Zone};
pub use tally::{Late, Tally};
