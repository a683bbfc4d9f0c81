use std::time::Duration;

use larkspur_types::Time;

/// A token bucket, mostly for bytes. It may be overdrawn by one spend, which later ones wait for.
#[derive(Clone, Copy)]
pub(crate) struct Budget {
    per_s: u64,
    burst: Duration,
    /// When all that was spent will have been paid for.
    paid_at: Time,
}

impl Budget {
    pub fn new(per_s: u64, burst: Duration) -> Self {
        Self { per_s: per_s.max(1), burst, paid_at: Time::ZERO }
    }

    pub fn ready_at(&self) -> Time {
        self.paid_at - self.burst
    }

    pub fn is_ready(&self, now: Time) -> bool {
        self.ready_at() <= now
    }

    pub fn is_unused(&self, now: Time) -> bool {
        self.paid_at <= now
    }

    pub fn spend(&mut self, now: Time, amount: usize) {
        self.paid_at =
            self.paid_at.max(now) + Duration::from_nanos(amount as u64 * 1_000_000_000 / self.per_s);
    }
}
