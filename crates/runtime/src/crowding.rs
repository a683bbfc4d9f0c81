//! Notices a download on a machine that is short of cores.
//!
//! Most of what a server spends on the push is paid for each turn, and not for each purge. So while the download waits
//! for cores, both threads take fewer and longer turns, and leave it what they save (journal/a-crowded-catch-up.md).

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use larkspur_types::Time;

/// A thread that wakes this late has waited for a core.
const LATE_AFTER: Duration = Duration::from_millis(2);
/// Only a download brings so much in one turn. A source gets requests, which are far smaller.
const DOWNLOAD_BYTES: u64 = 20_000;
/// The machine counts as crowded for this long after such a turn.
const CROWDED_FOR: Duration = Duration::from_millis(500);

/// The bulk thread writes it, and both read it. The times are the machine's.
#[derive(Default)]
pub(crate) struct Crowding {
    until_ns: AtomicU64,
}

impl Crowding {
    /// A turn of the bulk thread began this much later than it was due, and found so many bytes.
    pub fn notice_turn(&self, real: Time, lateness: Duration, bytes: u64) {
        if lateness > LATE_AFTER && bytes > DOWNLOAD_BYTES {
            self.until_ns.store((real + CROWDED_FOR).as_nanos(), Relaxed);
        }
    }

    pub fn is_crowded(&self, real: Time) -> bool {
        real.as_nanos() < self.until_ns.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_download_that_waits_for_a_core_slows_the_turns_and_only_for_a_while() {
        let (crowding, ms) = (Crowding::default(), Duration::from_millis);
        let now = Time::ZERO + ms(1000);
        crowding.notice_turn(now, Duration::from_micros(100), 1_000_000);
        crowding.notice_turn(now, ms(50), 2_000);
        assert!(!crowding.is_crowded(now));
        crowding.notice_turn(now, ms(5), 100_000);
        assert_eq!([400, 600].map(|later| crowding.is_crowded(now + ms(later))), [true, false]);
    }
}
