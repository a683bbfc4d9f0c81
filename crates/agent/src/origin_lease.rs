//! Until when a cache may ask the origins in its table while it is not confirmed.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use larkspur_types::Time;

/// Clones share one lease. A new one has run out.
#[derive(Clone, Default)]
pub struct OriginLease(Arc<AtomicU64>);

impl OriginLease {
    /// Ask before reading the table, which is then no older than the lease.
    #[inline]
    pub fn is_valid(&self, now: Time) -> bool {
        now.as_nanos() < self.0.load(Acquire)
    }

    pub fn set_end(&self, end: Time) {
        self.0.store(end.as_nanos(), Release);
    }

    pub fn give_up(&self) {
        self.set_end(Time::ZERO);
    }
}
