use larkspur_purge::Time;

/// A healthy clock's error. A `clock_rate` fault goes up to the documented bound.
const NATURAL_DRIFT_PPM: f64 = 100.0;
/// A machine has been up for anything from no time to about four months.
const MAX_UPTIME_BITS: u32 = 53;

/// One machine's monotonic clock, as a function of true time.
#[derive(Clone, Debug)]
pub struct Clock {
    natural_drift_ppm: f64,
    present: Stretch,
    /// Since the last boot, oldest first.
    earlier: Vec<Stretch>,
}

/// A time in which the rate does not change.
#[derive(Clone, Copy, Debug)]
struct Stretch {
    from_ns: u64,
    first_reading: Time,
    rate: f64,
}

impl Clock {
    pub fn new(now_ns: u64, random: &mut fastrand::Rng) -> Self {
        let natural_drift_ppm = NATURAL_DRIFT_PPM * (2.0 * random.f64() - 1.0);
        let present =
            Stretch { from_ns: now_ns, first_reading: Time::ZERO, rate: 1.0 + natural_drift_ppm / 1e6 };
        let mut clock = Self { natural_drift_ppm, present, earlier: Vec::new() };
        clock.reboot(now_ns, random);
        clock
    }

    /// Readings from before a boot have nothing to do with those after it.
    pub fn reboot(&mut self, now_ns: u64, random: &mut fastrand::Rng) {
        let bits = random.u32(20..=MAX_UPTIME_BITS);
        (self.present.from_ns, self.present.first_reading) =
            (now_ns, Time::from_nanos(random.u64(..1 << bits)));
        self.earlier.clear();
    }

    /// `None` returns to the clock's own drift.
    pub fn set_drift(&mut self, now_ns: u64, ppm: Option<f64>) {
        let rate = 1.0 + ppm.unwrap_or(self.natural_drift_ppm) / 1e6;
        if rate != self.present.rate {
            let next = Stretch { from_ns: now_ns, first_reading: self.read(now_ns), rate };
            self.earlier.push(std::mem::replace(&mut self.present, next));
        }
    }

    #[inline]
    pub fn read(&self, now_ns: u64) -> Time {
        let Stretch { from_ns, first_reading, rate } = self.present;
        Time::from_nanos(first_reading.as_nanos() + ((now_ns - from_ns) as f64 * rate) as u64)
    }

    /// The true time at which the clock reached `reading`, or will at its present rate. It rounds up.
    #[inline]
    pub fn reaches(&self, reading: Time) -> u64 {
        let mut stretch = &self.present;
        for earlier in self.earlier.iter().rev() {
            stretch = if reading < stretch.first_reading { earlier } else { break };
        }
        let ahead_ns =
            reading.as_nanos().min(i64::MAX as u64) as i64 - stretch.first_reading.as_nanos() as i64;
        (stretch.from_ns + 2).saturating_add_signed((ahead_ns as f64 / stretch.rate) as i64)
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
        assert!(clock.reaches(before - std::time::Duration::from_millis(1)).abs_diff(999_000_000) <= 110);
    }

    #[test]
    fn a_timer_never_fires_early() {
        let mut random = fastrand::Rng::with_seed(2);
        for _ in 0..10_000 {
            let clock = Clock::new(random.u64(..1 << 30), &mut random);
            let deadline = clock.read(random.u64(1 << 30..1 << 42));
            assert!(clock.read(clock.reaches(deadline)) >= deadline);
            assert!(clock.reaches(Time::NEVER) > 1 << 62);
        }
    }
}
