//! Until when a cache may ask the origins in its table while it is not confirmed.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Release};
use std::time::Duration;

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

    /// The clock has lost at most this much, or else an unknown time. The protocol may take it off once more.
    pub fn shorten(&self, now: Time, lost: Option<Duration>) {
        let rest = |end| Some(Time::from_nanos(end) - lost?).filter(|&end| end > now).map(Time::as_nanos);
        if self.end.fetch_update(AcqRel, Acquire, rest).is_err() {
            self.give_up();
        }
    }

    pub fn give_up(&self) {
        self.readers_wait_until.store((boot_time() + RECONFIRMATION_WAIT).as_nanos(), Release);
        self.end.store(0, Release);
    }
}
