//! What every other crate shares: a purge, its fingerprint, and the time that orders it against fetches.

mod purge;
mod time;
mod token_bucket;

pub use purge::{Fingerprint, Purge};
pub use time::{LEAST_STALENESS_BOUND, STALENESS_BOUND, Time, lease_term, lease_wait};
pub use token_bucket::TokenBucket;
