//! Watches the real-time clock. A hypervisor that stops a guest's other clocks commonly lets that one follow the host's.

use std::path::PathBuf;
use std::sync::Once;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Release;
use std::time::Duration;

use larkspur_types::{HARMLESS_FREEZE, Time};

use crate::boot_time;

/// A read traps to the hypervisor or waits for a chip, so it has a thread of its own, and no request waits for one.
const READ_INTERVAL: Duration = Duration::from_millis(100);
/// A sound real-time clock gains less than one part in this many.
const DRIFT_DIVISOR: i128 = 1000;
const SECOND_NS: i128 = 1_000_000_000;

/// The most nanoseconds by which the real-time clock has leapt ahead of the node's in all, if this process watches it.
pub(crate) static LEAPS: AtomicU64 = AtomicU64::new(0);

/// From now on, every [`crate::FreezeWatch`] of this process takes a leap of the real-time clock for a sign.
pub fn watch_rtc() {
    static STARTED: Once = Once::new();
    STARTED.call_once(|| watch("/sys/class/rtc/rtc0/since_epoch".into(), &LEAPS));
}

/// Many machines have no such clock.
fn watch(path: PathBuf, leaps: &'static AtomicU64) {
    let read = move || {
        let before = boot_time();
        let seconds = std::fs::read_to_string(&path).ok()?.trim().parse().ok()?;
        Some(Lead::between(before, boot_time(), seconds))
    };
    let Some(mut lead) = read() else { return };
    let work = move || {
        loop {
            std::thread::sleep(READ_INTERVAL);
            let least_ns = lead.least_ns;
            if read().is_some_and(|next| lead.follow(next)) {
                leaps.fetch_add((lead.most_ns - least_ns) as u64, Release);
            }
        }
    };
    std::thread::Builder::new()
        .name("rtc".into())
        .spawn(work)
        .expect("a starting node has room for a thread");
}

/// How far the real-time clock is ahead of the node's. It shows only whole seconds, so this is a range.
#[derive(Clone, Copy)]
struct Lead {
    least_ns: i128,
    most_ns: i128,
    as_of: Time,
}

impl Lead {
    fn between(before: Time, after: Time, seconds: u64) -> Self {
        let lead_ns = |at: Time| i128::from(seconds) * SECOND_NS - i128::from(at.as_nanos());
        Self { least_ns: lead_ns(after), most_ns: lead_ns(before) + SECOND_NS, as_of: after }
    }

    /// Returns whether the lead has grown by more than a harmless freeze.
    fn follow(&mut self, next: Self) -> bool {
        let most_ns = self.most_ns + (next.as_of - self.as_of).as_nanos() as i128 / DRIFT_DIVISOR;
        let has_leapt = next.least_ns > most_ns + HARMLESS_FREEZE.as_nanos() as i128;
        *self = if has_leapt { next } else { Self { most_ns: most_ns.min(next.most_ns), ..next } };
        has_leapt
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::Acquire;

    use super::*;

    /// The node's times, in ms, of the reads that show a leap. `rtc_ms` gives the real-time clock at each.
    fn leaps(until_ms: u64, rtc_ms: impl Fn(u64) -> u64) -> Vec<u64> {
        let at = |ms| Time::ZERO + Duration::from_millis(ms);
        let read = |ms| Lead::between(at(ms), at(ms + 2), rtc_ms(ms + 1) / 1000);
        let mut lead = read(0);
        (0..until_ms).step_by(100).filter(|&ms| lead.follow(read(ms))).collect()
    }

    #[test]
    fn a_freeze_that_a_lease_cannot_absorb_shows_at_the_next_read_and_only_once() {
        for (phase_ms, frozen_ms) in (0..1000).step_by(37).flat_map(|it| [(it, 1500), (it, 3_600_000)]) {
            let rtc_ms = |ms| phase_ms + ms + if ms > 5050 { frozen_ms } else { 0 };
            assert_eq!(leaps(20_000, rtc_ms), [5100], "{phase_ms}, {frozen_ms}");
        }
    }

    #[test]
    fn neither_whole_seconds_nor_drift_nor_a_step_back_is_a_leap() {
        assert_eq!(leaps(10_000_000, |ms| 999 + ms + ms / 2000), []);
        assert_eq!(leaps(10_000_000, |ms| ms - ms / 2000), []);
        assert_eq!(leaps(20_000, |ms| ms + if ms < 5000 { 60_000 } else { 0 }), []);
    }

    #[test]
    fn the_thread_counts_a_leap_in_the_kernels_file() {
        static COUNT: AtomicU64 = AtomicU64::new(0);
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "1700000000\n").unwrap();
        watch(file.path().into(), &COUNT);
        std::fs::write(&file, "1700003600\n").unwrap();
        let deadline = boot_time() + Duration::from_secs(60);
        while COUNT.load(Acquire) == 0 {
            assert!(boot_time() < deadline, "the leap was not counted");
            std::thread::sleep(READ_INTERVAL);
        }
        assert!(Duration::from_nanos(COUNT.load(Acquire)) > Duration::from_secs(3500));
    }
}
