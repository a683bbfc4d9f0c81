//! The clock that every guarantee rests on. No time daemon can steer it.

mod freeze;
mod rtc;

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use larkspur_types::Time;
use rustix::time::{ClockId, clock_gettime};

pub use freeze::FreezeWatch;
pub use rtc::watch_rtc;

/// A measure of suspended time is taken again if the thread was held up for longer than this in it.
const LONGEST_MEASURE_NS: u64 = 1_000_000;

/// The hardware's count of time since boot, suspension included. Every process on a machine reads the same.
///
/// `CLOCK_BOOTTIME` alone will not do, because NTP slews it by up to 10%. `CLOCK_MONOTONIC_RAW` is never
/// slewed, but stops while the machine sleeps, and a sleep must age every confirmation.
#[inline]
pub fn boot_time() -> Time {
    static SUSPENDED: Suspended = Suspended::new();
    // In this order, a sleep between the two reads is counted.
    let awake_ns = read_nanos(ClockId::MonotonicRaw);
    Time::from_nanos(awake_ns + SUSPENDED.nanos(read_nanos))
}

pub fn thread_cpu_ns() -> u64 {
    read_nanos(ClockId::ThreadCPUTime)
}

pub fn process_cpu_ns() -> u64 {
    read_nanos(ClockId::ProcessCPUTime)
}

#[inline]
fn read_nanos(clock: ClockId) -> u64 {
    let reading = clock_gettime(clock);
    (reading.tv_sec as u64).wrapping_mul(1_000_000_000).wrapping_add(reading.tv_nsec as u64)
}

/// How long the machine has slept: `CLOCK_BOOTTIME` less `CLOCK_MONOTONIC`, which NTP slews alike.
struct Suspended {
    /// It never falls, so no thread sees time go back.
    nanos: AtomicU64,
    /// The coarse wall clock at the last measure. It is cheap to read, and the kernel moves it at each
    /// tick and whenever it accounts for a sleep. So while it stands, the measure holds.
    measured_at: AtomicU64,
    /// A container's time namespace can put `CLOCK_BOOTTIME` behind `CLOCK_MONOTONIC` by a fixed amount.
    behind_ns: OnceLock<u64>,
}

impl Suspended {
    const fn new() -> Self {
        Self { nanos: AtomicU64::new(0), measured_at: AtomicU64::new(u64::MAX), behind_ns: OnceLock::new() }
    }

    #[inline]
    fn nanos(&self, read: impl Fn(ClockId) -> u64) -> u64 {
        let tick = read(ClockId::RealtimeCoarse);
        if tick != self.measured_at.load(Acquire) {
            self.measure(read);
            self.measured_at.store(tick, Release);
        }
        self.nanos.load(Relaxed)
    }

    #[cold]
    fn measure(&self, read: impl Fn(ClockId) -> u64) {
        loop {
            let [before, boot, after] =
                [ClockId::Monotonic, ClockId::Boottime, ClockId::Monotonic].map(&read);
            if after - before <= LONGEST_MEASURE_NS {
                let behind_ns = self.behind_ns.get_or_init(|| before.saturating_sub(boot));
                // Each measure falls a little short, so the greatest is the best.
                self.nanos.fetch_max((boot + behind_ns).saturating_sub(after), Relaxed);
                return;
            }
        }
    }
}

/// Stands in for the machine's clocks. Each `real` is a recent reading of [`boot_time`].
pub trait ClockSource: Send + Sync {
    /// What the clock showed at `real`.
    fn at(&self, real: Time) -> Time;

    /// How long to sleep, from `real`, for the clock to reach `deadline`. It may fall short.
    fn sleep_for(&self, real: Time, deadline: Time) -> Duration;

    fn wall(&self) -> SystemTime;

    /// Changes by as much as the wall clock is stepped, and not otherwise.
    fn wall_offset_ns(&self) -> i64;
}

/// A node's clocks. The default is the machine's.
#[derive(Clone, Default)]
pub struct Clock(Option<Arc<dyn ClockSource>>);

impl Clock {
    pub fn new(source: impl ClockSource + 'static) -> Self {
        Self(Some(Arc::new(source)))
    }

    #[inline]
    pub fn now(&self) -> Time {
        self.at(boot_time())
    }

    #[inline]
    pub fn at(&self, real: Time) -> Time {
        self.0.as_ref().map_or(real, |source| source.at(real))
    }

    #[inline]
    pub fn sleep_for(&self, real: Time, deadline: Time) -> Duration {
        self.0.as_ref().map_or(deadline - real, |source| source.sleep_for(real, deadline))
    }

    /// The date, for HTTP headers. No guarantee depends on it.
    pub fn wall(&self) -> SystemTime {
        self.0.as_ref().map_or_else(SystemTime::now, |source| source.wall())
    }

    /// NTP slews both of these alike, and both count a sleep.
    pub fn wall_offset_ns(&self) -> i64 {
        let real = || read_nanos(ClockId::Realtime).wrapping_sub(read_nanos(ClockId::Boottime)) as i64;
        self.0.as_ref().map_or_else(real, |source| source.wall_offset_ns())
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const SECOND_NS: u64 = 1_000_000_000;

    /// A kernel on which each read takes 20 ns, and NTP slews by 10%.
    #[derive(Default)]
    struct Kernel {
        awake_ns: Cell<u64>,
        slept_ns: Cell<u64>,
        boot_behind_ns: u64,
        /// The thread loses its core for this long after its next read of `CLOCK_BOOTTIME`.
        stall_ns: Cell<u64>,
    }

    impl Kernel {
        fn read(&self, clock: ClockId) -> u64 {
            self.awake_ns.update(|ns| ns + 20);
            let monotonic = 100 * SECOND_NS + self.awake_ns.get() * 11 / 10;
            match clock {
                ClockId::Monotonic => monotonic,
                ClockId::Boottime => {
                    self.awake_ns.update(|ns| ns + self.stall_ns.take());
                    monotonic + self.slept_ns.get() - self.boot_behind_ns
                }
                _ => monotonic / 4_000_000 * 4_000_000 + self.slept_ns.get(),
            }
        }
    }

    #[test]
    fn the_first_read_after_a_sleep_counts_it_and_slewing_counts_for_nothing() {
        for (boot_behind_ns, stall_ns) in [(0, 0), (0, 2_000_000), (90 * SECOND_NS, 0)] {
            let (kernel, suspended) = (Kernel { boot_behind_ns, ..Kernel::default() }, Suspended::new());
            let read = || suspended.nanos(|clock| kernel.read(clock));
            assert_eq!(read(), 0);
            kernel.awake_ns.set(60 * SECOND_NS);
            assert_eq!(read(), 0);
            kernel.slept_ns.set(20 * SECOND_NS);
            kernel.stall_ns.set(stall_ns);
            assert!((20 * SECOND_NS - 100..=20 * SECOND_NS).contains(&read()));
        }
    }

    #[test]
    fn no_thread_sees_it_go_back() {
        let latest = AtomicU64::new(0);
        let race = || {
            for _ in 0..200_000 {
                let (seen, now) = (latest.load(Acquire), boot_time().as_nanos());
                assert!(now >= seen);
                latest.fetch_max(now, Release);
            }
        };
        std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(race))));
    }
}
