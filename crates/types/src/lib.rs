//! What every other crate shares: a purge, its fingerprint, its position, and the time that orders it against fetches.

mod autoscaled;
mod drain;
mod fair_share;
pub mod position;
mod prefetch;
mod purge;
pub mod span;
mod time;
mod token_bucket;
mod version;
pub mod work;

pub use autoscaled::{autoscaler_of, joined_name};
pub use drain::{Drain, DrainKind, Drains};
pub use fair_share::water_level;
pub use prefetch::prefetch;
pub use purge::{Fingerprint, Purge};
pub use time::{
    HARMLESS_FREEZE, LEASE_BORROWED_WITHIN, LEAST_STALENESS_BOUND, RECONFIRMATION_WAIT, STALENESS_BOUND,
    Time, grace_term, grace_wait, lease_term, lease_wait, least_by_another_clock, most_by_another_clock,
};
pub use token_bucket::TokenBucket;
pub use version::{
    VERSIONS_IN_A_JUMP, ends_jump, is_last_before_jump, last_before_jump, next_version, reports_loss,
    reports_own_loss, version_past_replaced,
};
