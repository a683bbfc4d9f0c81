use std::sync::Arc;
use std::time::{Duration, SystemTime};

use arc_swap::ArcSwap;
use larkspur_purge::Time;
use rustix::time::{ClockId, clock_gettime};

/// This machine's monotonic clock. It runs through suspension, so a sleep ages every confirmation.
#[inline]
pub fn boot_time() -> Time {
    Time::from_nanos(read_nanos(ClockId::Boottime))
}

#[inline]
pub(crate) fn read_nanos(clock: ClockId) -> u64 {
    let reading = clock_gettime(clock);
    reading.tv_sec as u64 * 1_000_000_000 + reading.tv_nsec as u64
}

/// A node's clocks: the machine's, unless the lab makes them err.
#[derive(Clone, Default)]
pub struct Clock(Option<Arc<ArcSwap<Skew>>>);

#[derive(Clone, Copy, Default)]
struct Skew {
    since: Time,
    /// What earlier rates had added by `since`.
    gained_ns: i64,
    ppm: i64,
    wall_step_ms: i64,
}

impl Skew {
    fn gained_ns(&self, real: Time) -> i64 {
        self.gained_ns + (real - self.since).as_micros() as i64 * self.ppm / 1000
    }
}

impl Clock {
    pub(crate) fn adjustable() -> Self {
        Self(Some(Arc::default()))
    }

    #[inline]
    pub fn now(&self) -> Time {
        self.at(boot_time())
    }

    /// What this clock showed at a reading of [`boot_time`].
    #[inline]
    pub(crate) fn at(&self, real: Time) -> Time {
        match &self.0 {
            None => real,
            Some(skew) => {
                Time::from_nanos(real.as_nanos().saturating_add_signed(skew.load().gained_ns(real)))
            }
        }
    }

    /// The date, for HTTP headers. No guarantee depends on it.
    pub fn wall(&self) -> SystemTime {
        let Some(skew) = &self.0 else { return SystemTime::now() };
        let skew = skew.load();
        let error_ms = skew.wall_step_ms.saturating_add(skew.gained_ns(boot_time()) / 1_000_000);
        let error = Duration::from_millis(error_ms.unsigned_abs());
        if error_ms < 0 { SystemTime::now() - error } else { SystemTime::now() + error }
    }

    /// Changes the rate from `real` on, without a jump, and sets the wall clock's error.
    pub(crate) fn adjust(&self, real: Time, ppm: i64, wall_step_ms: i64) {
        if let Some(skew) = &self.0 {
            let gained_ns = skew.load().gained_ns(real);
            skew.store(Arc::new(Skew { since: real, gained_ns, ppm, wall_step_ms }));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_of_rate_keeps_what_was_gained() {
        let second = |count| Time::ZERO + Duration::from_secs(count);
        let clock = Clock::adjustable();
        clock.adjust(second(10), 500, 0);
        assert_eq!(clock.at(second(10)), second(10));
        clock.adjust(second(12), -250, 0);
        assert_eq!(clock.at(second(12)), second(12) + Duration::from_millis(1));
        assert_eq!(clock.at(second(16)), second(16));
    }

    #[test]
    fn a_step_moves_only_the_wall_clock() {
        let clock = Clock::adjustable();
        let real = boot_time();
        clock.adjust(real, 0, -3_600_000);
        assert_eq!(clock.at(real), real);
        assert!(clock.wall() + Duration::from_secs(3599) < SystemTime::now());
    }
}
