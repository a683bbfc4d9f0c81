//! A clock that errs as the schedule says.
//!
//! Whichever thread reads it brings it up to date. So a process that was frozen finds, on its very first
//! read, what its clock did meanwhile.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use arc_swap::ArcSwap;
use larkspur_runtime::{ClockSource, boot_time};
use larkspur_service::files::FileWatch;
use larkspur_types::Time;
use larkspur_world::{Rates, ms_to_ns};
use parking_lot::Mutex;

use crate::schedule::{FOLLOW_INTERVAL, Faults};

pub(crate) struct BentClock {
    present: ArcSwap<Stretch>,
    schedule: Mutex<Schedule>,
}

/// A time in which the error does not change. News of a fault never alters it, so the clock never goes back.
#[derive(Clone, Copy)]
struct Stretch {
    from: Time,
    until: Time,
    first_reading: Time,
    rate: f64,
    wall_step_ms: f64,
}

impl Stretch {
    #[inline]
    fn at(&self, real: Time) -> Time {
        self.first_reading + Duration::from_nanos(((real - self.from).as_nanos() as f64 * self.rate) as u64)
    }
}

struct Schedule {
    file: FileWatch,
    node: usize,
    rates: Rates,
    steps: Vec<(std::ops::Range<i64>, f64)>,
}

impl Schedule {
    fn load(&mut self) {
        // The emulator reads the same file, and reports a bad one.
        let Ok(Faults { zero, clocks, .. }) = Faults::read(&self.file.path) else { return };
        (self.rates, self.steps) = Default::default();
        for fault in clocks.iter().filter(|fault| fault.nodes.contains(&self.node)) {
            let real_ns = |ms| nanos(zero + Duration::from_nanos(ms_to_ns(ms)));
            let span = real_ns(fault.at_ms)..real_ns(fault.at_ms + fault.for_ms);
            self.rates.add(span.clone(), fault.ppm);
            self.steps.push((span, fault.step_ms));
        }
    }

    fn stretch_from(&self, from: Time, first_reading: Time) -> Stretch {
        let (rate, change_ns) = self.rates.at(nanos(from));
        let until = Time::from_nanos(change_ns as u64).min(from + FOLLOW_INTERVAL);
        let steps = self.steps.iter().filter(|(span, _)| span.contains(&nanos(from)));
        Stretch { from, until, first_reading, rate, wall_step_ms: steps.map(|(_, ms)| ms).sum() }
    }
}

fn nanos(time: Time) -> i64 {
    time.as_nanos().try_into().unwrap_or(i64::MAX)
}

impl BentClock {
    /// It shows the true time at `real`.
    pub fn new(faults: &Path, node: usize, real: Time) -> Self {
        let mut schedule =
            Schedule { file: FileWatch::new(faults), node, rates: Rates::default(), steps: Vec::new() };
        schedule.load();
        Self { present: ArcSwap::from_pointee(schedule.stretch_from(real, real)), schedule: schedule.into() }
    }

    #[inline]
    fn stretch(&self, real: Time) -> Stretch {
        let present = **self.present.load();
        if real < present.until { present } else { self.catch_up(real) }
    }

    #[cold]
    fn catch_up(&self, real: Time) -> Stretch {
        let mut schedule = self.schedule.lock();
        let last = **self.present.load();
        if real < last.until {
            return last;
        }
        if schedule.file.changed() {
            schedule.load();
        }
        let elapsed_ns = schedule.rates.elapsed(nanos(last.until)..nanos(real));
        let next = schedule.stretch_from(real, last.at(last.until) + Duration::from_nanos(elapsed_ns as u64));
        self.present.store(Arc::new(next));
        next
    }
}

impl ClockSource for BentClock {
    fn at(&self, real: Time) -> Time {
        self.stretch(real).at(real)
    }

    /// It ends early if the rate may change first.
    fn sleep_for(&self, real: Time, deadline: Time) -> Duration {
        let stretch = self.stretch(real);
        // For a stopped clock this is infinite, or NaN if the deadline has come, which casts to zero.
        let sleep_ns = (deadline - stretch.at(real)).as_nanos() as f64 / stretch.rate;
        Duration::from_nanos(sleep_ns.ceil() as u64).min(stretch.until - real)
    }

    fn wall(&self) -> SystemTime {
        let real = boot_time();
        let stretch = self.stretch(real);
        let gained_s = (nanos(stretch.at(real)) - nanos(real)) as f64 / 1e9;
        let date = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let date_s = date.as_secs_f64() + gained_s + stretch.wall_step_ms / 1e3;
        SystemTime::UNIX_EPOCH + Duration::from_secs_f64(date_s.max(0.0))
    }

    fn wall_offset_ns(&self) -> i64 {
        (self.stretch(boot_time()).wall_step_ms * 1e6) as i64
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::schedule::ClockFault;

    fn ms(count: u64) -> Time {
        Time::ZERO + Duration::from_millis(count)
    }

    fn schedule(path: &Path, faults: &[(f64, f64, f64)]) {
        let fault = |&(at_ms, for_ms, ppm)| ClockFault { nodes: vec![3], at_ms, for_ms, ppm, step_ms: 0.0 };
        Faults { clocks: faults.iter().map(fault).collect(), ..Faults::default() }.write(path).unwrap();
    }

    #[test]
    fn time_lost_or_gained_stays_even_if_nobody_looked_meanwhile() {
        let file = tempfile::NamedTempFile::new().unwrap();
        schedule(file.path(), &[]);
        let [struck, spared] = [3, 4].map(|node| BentClock::new(file.path(), node, ms(0)));
        schedule(file.path(), &[(1000.0, 800.0, -1e6), (3000.0, 1000.0, 2e6)]);
        assert_eq!([2000, 3500, 9000].map(|at| struck.at(ms(at))), [1200, 3700, 10_200].map(ms));
        assert_eq!(spared.at(ms(9000)), ms(9000));
    }

    #[test]
    fn late_news_of_a_fault_does_not_turn_it_back() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let clock = BentClock::new(file.path(), 3, ms(1000));
        assert_eq!(clock.at(ms(1040)), ms(1040));
        schedule(file.path(), &[(1010.0, 5000.0, -1e6)]);
        assert_eq!(clock.at(ms(1060)), ms(1050));
    }

    #[test]
    fn timers_follow_the_rate() {
        let file = tempfile::NamedTempFile::new().unwrap();
        schedule(file.path(), &[(0.0, 1000.0, 9e6), (1000.0, 1000.0, -1e6)]);
        let clock = BentClock::new(file.path(), 3, ms(0));
        assert_eq!(clock.sleep_for(ms(0), ms(100)), Duration::from_millis(10));
        assert_eq!(clock.sleep_for(ms(1500), ms(10_001)), FOLLOW_INTERVAL);
        assert_eq!(clock.sleep_for(ms(1500), ms(10_000)), Duration::ZERO);
    }
}
