use std::time::Duration;

use larkspur_types::{HARMLESS_FREEZE, Time};
use larkspur_world::clock_rate;

/// A healthy clock's error.
const NATURAL_DRIFT_PPM: f64 = 100.0;
/// A machine has been up for anything from no time to about four months.
const MAX_UPTIME_BITS: u32 = 53;

/// The wall time as a run begins, which leaves room to step back.
const FIRST_WALL_TIME: Duration = Duration::from_secs(1 << 30);

/// One machine's clocks, as a function of true time.
#[derive(Clone, Debug)]
pub struct Clock {
    natural_drift_ppm: f64,
    present: Segment,
    /// Since the last boot, oldest first.
    earlier: Vec<Segment>,
    wall_step_ns: i64,
}

/// A time in which the rate does not change.
#[derive(Clone, Copy, Debug)]
struct Segment {
    from_ns: u64,
    first_reading: Time,
    rate: f64,
}

impl Clock {
    pub fn new(now_ns: u64, random: &mut fastrand::Rng) -> Self {
        let natural_drift_ppm = NATURAL_DRIFT_PPM * (2.0 * random.f64() - 1.0);
        let present =
            Segment { from_ns: now_ns, first_reading: Time::ZERO, rate: clock_rate(natural_drift_ppm) };
        let mut clock = Self { natural_drift_ppm, present, earlier: Vec::new(), wall_step_ns: 0 };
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

    /// `None` returns to the clock's own drift. Tells whether the rate has changed.
    pub fn set_rate(&mut self, now_ns: u64, rate: Option<f64>) -> bool {
        let rate = rate.unwrap_or(clock_rate(self.natural_drift_ppm));
        let is_new = rate != self.present.rate;
        if is_new {
            let next = Segment { from_ns: now_ns, first_reading: self.read(now_ns), rate };
            self.earlier.push(std::mem::replace(&mut self.present, next));
        }
        is_new
    }

    pub fn set_wall_step(&mut self, ms: f64) {
        self.wall_step_ns = (ms * 1e6) as i64;
    }

    /// As a daemon's `FreezeWatch` does: whether the wall clock has been stepped forward since the look that set
    /// `offset_ns`. The simulated hypervisor gives no other sign.
    #[inline]
    pub fn shows_freeze(&self, offset_ns: &mut Option<i64>) -> bool {
        let step_ns =
            offset_ns.replace(self.wall_step_ns).map_or(0, |before_ns| self.wall_step_ns - before_ns);
        step_ns > HARMLESS_FREEZE.as_nanos() as i64
    }

    /// Since 1970. A time daemon keeps it true, apart from steps.
    pub fn wall(&self, now_ns: u64) -> Duration {
        let true_ns = FIRST_WALL_TIME.as_nanos() as u64 + now_ns;
        Duration::from_nanos(true_ns.saturating_add_signed(self.wall_step_ns))
    }

    /// The latest segment that fits, or else the first.
    #[inline]
    fn segment(&self, fits: impl Fn(&Segment) -> bool) -> Segment {
        let mut latest_first = std::iter::once(&self.present).chain(self.earlier.iter().rev());
        *latest_first.find(|segment| fits(segment)).or(self.earlier.first()).unwrap_or(&self.present)
    }

    /// What it showed at a true time, or will at its present rate.
    #[inline]
    pub fn read(&self, at_ns: u64) -> Time {
        let Segment { from_ns, first_reading, rate } = self.segment(|segment| segment.from_ns <= at_ns);
        first_reading + Duration::from_nanos((at_ns.saturating_sub(from_ns) as f64 * rate) as u64)
    }

    /// The true time at which the clock first showed `reading`, or will at its present rate. It rounds up.
    #[inline]
    pub fn reaches(&self, reading: Time) -> u64 {
        let Segment { from_ns, first_reading, rate } =
            self.segment(|segment| segment.first_reading < reading);
        // For a stopped clock this is infinite, and the cast saturates.
        (from_ns + 2).saturating_add(((reading - first_reading).as_nanos() as f64 / rate) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_of_rate_does_not_move_the_reading() {
        let mut clock = Clock::new(5, &mut fastrand::Rng::with_seed(1));
        let before = clock.read(1_000_000_000);
        clock.set_rate(1_000_000_000, Some(0.9995));
        assert_eq!(clock.read(1_000_000_000), before);
        assert!((clock.read(2_000_000_000) - before).as_nanos().abs_diff(999_500_000) <= 1);
        assert!(clock.reaches(before - Duration::from_millis(1)).abs_diff(999_000_000) <= 110);
    }

    #[test]
    fn a_stopped_clock_fires_no_timer_and_keeps_its_loss() {
        let mut clock = Clock::new(0, &mut fastrand::Rng::with_seed(1));
        let stopped_at = clock.read(1000);
        clock.set_rate(1000, Some(0.0));
        assert_eq!(clock.reaches(stopped_at + Duration::from_nanos(1)), u64::MAX);
        clock.set_rate(9000, Some(1.0));
        assert_eq!([clock.read(5000), clock.read(9500) - Duration::from_nanos(500)], [stopped_at; 2]);
        assert!(clock.reaches(stopped_at) <= 1002);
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
