//! Notices that a virtual machine has been stopped together with its clocks, as far as the machine itself can tell.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::LazyLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::Duration;

use larkspur_types::HARMLESS_FREEZE;
use memmap2::{MmapOptions, MmapRaw};
use rustix::time::ClockId;

use crate::{Clock, read_nanos, rtc};

/// Most machines have none, and a process may not be allowed to read it.
static VMCLOCK: LazyLock<Option<VmClock>> = LazyLock::new(|| VmClock::open(Path::new("/dev/vmclock0")).ok());

/// The page in which a hypervisor tells its guest of disruptions, laid out as in `linux/vmclock-abi.h`.
struct VmClock(MmapRaw);

impl VmClock {
    const PAGE_BYTES: usize = 4096;
    const MARKER_OFFSET: usize = 16;

    fn open(path: &Path) -> io::Result<Self> {
        MmapOptions::new().len(Self::PAGE_BYTES).map_raw_read_only(&File::open(path)?).map(Self)
    }

    /// The hypervisor changes this before it lets a guest run that it has migrated or restored.
    fn marker(&self) -> u64 {
        // SAFETY: the word is aligned and lies within the mapping. Only the hypervisor writes it.
        unsafe { self.0.as_ptr().add(Self::MARKER_OFFSET).cast::<u64>().read_volatile() }
    }
}

/// Looks for three signs: the hypervisor's marker has changed, the real-time clock has leapt, or the wall clock has been
/// stepped forward, which is how a guest agent or a time daemon makes up for a freeze.
pub struct FreezeWatch {
    clock: Clock,
    vmclock: Option<&'static VmClock>,
    leaps: &'static AtomicU64,
    marker: AtomicU64,
    leapt_ns: AtomicU64,
    wall_offset_ns: AtomicI64,
    /// The coarse wall clock at the last look. While it stands, nobody has stepped the wall clock.
    looked_at: AtomicU64,
}

impl FreezeWatch {
    pub fn new(clock: Clock) -> Self {
        Self::with(clock, VMCLOCK.as_ref(), &rtc::LEAPS)
    }

    fn with(clock: Clock, vmclock: Option<&'static VmClock>, leaps: &'static AtomicU64) -> Self {
        Self {
            marker: vmclock.map_or(0, VmClock::marker).into(),
            leapt_ns: leaps.load(Acquire).into(),
            wall_offset_ns: clock.wall_offset_ns().into(),
            looked_at: 0.into(),
            vmclock,
            leaps,
            clock,
        }
    }

    /// Calls `withdraw` if there has been a sign since the last check. No thread gets past a sign until one has.
    #[inline]
    pub fn check(&self, withdraw: impl FnOnce()) {
        self.measure(|_| withdraw());
    }

    /// The same, with the most time that the sign shows to be lost. The marker sets no limit.
    #[inline]
    pub fn measure(&self, withdraw: impl FnOnce(Option<Duration>)) {
        let (tick, marker) = (read_nanos(ClockId::RealtimeCoarse), self.vmclock.map_or(0, VmClock::marker));
        let (known_ns, leapt_ns) = (self.leapt_ns.load(Acquire), self.leaps.load(Acquire));
        let leap = Duration::from_nanos(leapt_ns.wrapping_sub(known_ns));
        let is_disrupted = marker != self.marker.load(Acquire);
        if tick == self.looked_at.load(Acquire) && !is_disrupted && leap.is_zero() {
            return;
        }
        let offset_ns = self.clock.wall_offset_ns();
        let step_ns = offset_ns.saturating_sub(self.wall_offset_ns.load(Relaxed));
        let step = Duration::from_nanos(step_ns.max(0) as u64);
        if is_disrupted || !leap.is_zero() || step > HARMLESS_FREEZE {
            withdraw((!is_disrupted).then_some(step.max(leap)));
        }
        self.wall_offset_ns.store(offset_ns, Release);
        self.marker.store(marker, Release);
        self.leapt_ns.store(leapt_ns, Release);
        self.looked_at.store(tick, Release);
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;
    use std::sync::Arc;
    use std::time::SystemTime;

    use larkspur_types::Time;

    use super::*;
    use crate::ClockSource;

    struct Stepped(Arc<AtomicI64>);

    impl ClockSource for Stepped {
        fn at(&self, real: Time) -> Time {
            real
        }

        fn sleep_for(&self, real: Time, deadline: Time) -> Duration {
            deadline - real
        }

        fn wall(&self) -> SystemTime {
            SystemTime::now()
        }

        fn wall_offset_ns(&self) -> i64 {
            self.0.load(Relaxed)
        }
    }

    fn withdraws(watch: &FreezeWatch) -> bool {
        let mut has_withdrawn = false;
        watch.check(|| has_withdrawn = true);
        has_withdrawn
    }

    #[test]
    fn only_a_forward_step_of_the_wall_clock_counts_and_only_once() {
        let offset_ns = Arc::new(AtomicI64::new(0));
        let watch = FreezeWatch::with(Clock::new(Stepped(Arc::clone(&offset_ns))), None, &rtc::LEAPS);
        for (step_ms, counts) in
            [(0, false), (250, false), (251, true), (-5000, false), (5000, true), (0, false)]
        {
            offset_ns.fetch_add(step_ms * 1_000_000, Relaxed);
            // A real step moves the coarse clock too.
            watch.looked_at.store(0, Relaxed);
            assert_eq!(withdraws(&watch), counts, "{step_ms}");
        }
    }

    #[test]
    fn the_very_next_check_sees_a_leap_of_the_real_time_clock() {
        static LEAPS: AtomicU64 = AtomicU64::new(0);
        let watch = FreezeWatch::with(Clock::new(Stepped(Arc::default())), None, &LEAPS);
        assert!(!withdraws(&watch));
        LEAPS.fetch_add(1, Relaxed);
        assert_eq!([withdraws(&watch), withdraws(&watch)], [true, false]);
        LEAPS.fetch_add(7, Relaxed);
        let mut lost = None;
        watch.measure(|most| lost = most);
        assert_eq!(lost, Some(Duration::from_nanos(7)));
    }

    #[test]
    fn the_very_next_check_sees_the_hypervisors_marker_change() {
        let page = tempfile::NamedTempFile::new().unwrap();
        page.as_file().set_len(VmClock::PAGE_BYTES as u64).unwrap();
        let vmclock = Box::leak(Box::new(VmClock::open(page.path()).unwrap()));
        let watch = FreezeWatch::with(Clock::new(Stepped(Arc::default())), Some(vmclock), &rtc::LEAPS);
        // The sequence count before the marker moves with each routine update.
        for (offset, counts) in [(12, false), (16, true), (23, true), (24, false)] {
            page.as_file().write_at(&[1], offset).unwrap();
            assert_eq!([withdraws(&watch), withdraws(&watch)], [counts, false], "byte {offset}");
        }
    }
}
