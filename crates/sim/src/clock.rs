use larkspur_purge::Time;

/// A healthy clock's error. A `clock_rate` fault goes up to the documented bound.
const NATURAL_DRIFT_PPB: i64 = 100_000;
/// A machine has been up for anything from no time to about four months.
const MAX_UPTIME_BITS: u32 = 53;

/// One machine's monotonic clock, as a function of true time.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    /// The true time of the last change of rate, and the reading then.
    anchor: (u64, u64),
    natural_drift_ppb: i64,
    rate: f64,
}

impl Clock {
    pub fn new(now_ns: u64, random: &mut fastrand::Rng) -> Self {
        let natural_drift_ppb = random.i64(-NATURAL_DRIFT_PPB..=NATURAL_DRIFT_PPB);
        let mut clock = Self { anchor: (now_ns, 0), natural_drift_ppb, rate: 1.0 };
        clock.set_drift(now_ns, None);
        clock.reboot(now_ns, random);
        clock
    }

    /// Readings from before a boot have nothing to do with those after it.
    pub fn reboot(&mut self, now_ns: u64, random: &mut fastrand::Rng) {
        let bits = random.u32(20..=MAX_UPTIME_BITS);
        self.anchor = (now_ns, random.u64(..1 << bits));
    }

    /// `None` returns to the clock's own drift.
    pub fn set_drift(&mut self, now_ns: u64, ppm: Option<f64>) {
        self.anchor = (now_ns, self.read(now_ns).as_nanos());
        self.rate = 1.0 + ppm.map_or(self.natural_drift_ppb as f64 / 1e9, |ppm| ppm / 1e6);
    }

    #[inline]
    pub fn read(&self, now_ns: u64) -> Time {
        Time::from_nanos(self.anchor.1 + ((now_ns - self.anchor.0) as f64 * self.rate) as u64)
    }

    /// A true time at which the clock has reached `reading`, and not much later than the first.
    #[inline]
    pub fn reaches(&self, reading: Time) -> u64 {
        let elapsed_ns = (reading.as_nanos().saturating_sub(self.anchor.1) as f64 / self.rate) as u64;
        self.anchor.0.saturating_add(elapsed_ns).saturating_add(2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_of_rate_does_not_move_the_reading() {
        let mut clock = Clock::new(5, &mut fastrand::Rng::with_seed(1));
        let before = clock.read(1_000_000_000);
        clock.set_drift(1_000_000_000, Some(-500.0));
        assert_eq!(clock.read(1_000_000_000), before);
        assert!((clock.read(2_000_000_000) - before).as_nanos().abs_diff(999_500_000) <= 1);
    }

    #[test]
    fn a_timer_never_fires_early() {
        let mut random = fastrand::Rng::with_seed(2);
        for _ in 0..10_000 {
            let clock = Clock::new(random.u64(..1 << 30), &mut random);
            let deadline = clock.read(random.u64(1 << 30..1 << 42));
            assert!(clock.read(clock.reaches(deadline)) >= deadline);
            assert_eq!(clock.reaches(Time::NEVER) >> 62, 3);
        }
    }
}
