use std::time::Duration;

use crate::Time;

/// A rate limit that may run ahead of its rate by `burst`. One spend may overdraw it, and later ones wait for that.
#[derive(Clone, Copy, Default)]
pub struct TokenBucket {
    per_s: u64,
    burst: Duration,
    /// When all that was spent will have been paid for.
    paid_at: Time,
}

impl TokenBucket {
    pub fn new(per_s: u64, burst: Duration) -> Self {
        Self { per_s, burst, paid_at: Time::ZERO }
    }

    /// A bucket whose tokens are bytes.
    pub fn with_mbit_s(mbit_s: u32, burst: Duration) -> Self {
        Self::new(u64::from(mbit_s) * 125_000, burst)
    }

    /// What has been spent stays charged at the old rate.
    pub fn set_rate(&mut self, per_s: u64, burst: Duration) {
        (self.per_s, self.burst) = (per_s, burst);
    }

    /// What is still owed is paid at the new rate. A rate that follows an estimate needs this, or one spend at a
    /// mistaken rate would hold up all others long after the mistake.
    pub fn reprice(&mut self, now: Time, per_s: u64, burst: Duration) {
        if self.paid_at > now {
            let owed = (self.paid_at - now).as_nanos() * u128::from(self.per_s.max(1));
            let left_ns = u64::try_from(owed / u128::from(per_s.max(1))).unwrap_or(u64::MAX);
            self.paid_at = now + Duration::from_nanos(left_ns);
        }
        self.set_rate(per_s, burst);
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
            self.paid_at.max(now) + Duration::from_nanos(amount as u64 * 1_000_000_000 / self.per_s.max(1));
    }
}
