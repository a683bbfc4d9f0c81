//! Until when a cache may ask the origins in its table while it is not confirmed.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use larkspur_runtime::boot_time;
use larkspur_types::{RECONFIRMATION_WAIT, Time};

/// Clones share one lease. A new one has run out.
#[derive(Clone, Default)]
pub struct OriginLease {
    end: Arc<AtomicU64>,
    readers_wait_until: Arc<AtomicU64>,
}

impl OriginLease {
    /// Ask before reading the table, which is then no older than the lease.
    #[inline]
    pub fn is_valid(&self, now: Time) -> bool {
        now.as_nanos() < self.end.load(Acquire)
    }

    #[inline]
    pub fn was_just_given_up(&self) -> bool {
        self.end.load(Acquire) == 0 && boot_time().as_nanos() < self.readers_wait_until.load(Acquire)
    }

    pub fn set_end(&self, end: Time) {
        if end != Time::ZERO {
            self.end.store(end.as_nanos(), Release);
        } else if self.end.load(Acquire) != 0 {
            self.give_up();
        }
    }

    pub fn give_up(&self) {
        self.readers_wait_until.store((boot_time() + RECONFIRMATION_WAIT).as_nanos(), Release);
        self.end.store(0, Release);
    }
}
