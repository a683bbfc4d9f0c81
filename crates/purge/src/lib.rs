//! What a purge is, for every other crate: its fingerprint, and the clock that orders it against fetches.

mod purge;
pub mod sabotage;
mod time;

pub use purge::{Fingerprint, Purge};
pub use time::{MAX_DRIFT_PPM, STALENESS_BOUND, Time, at_least, at_most};
