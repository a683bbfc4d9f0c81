//! A node's monotonic time, and the lengths of leases and graces that follow from the staleness bound.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// No read that starts this long after an acknowledgement gets the old version.
pub const STALENESS_BOUND: Duration = Duration::from_secs(10);

/// When a built-in edge gives up its origin lease, as on a step of its wall clock, readers wait up to this long for the
/// next confirmation before they get 503.
pub const RECONFIRMATION_WAIT: Duration = Duration::from_secs(2);
/// A server goes on with its last process's origin lease only if it was off for less than this.
pub const LEASE_BORROWED_WITHIN: Duration = Duration::from_secs(8);
/// The lowest bound that a publisher may choose instead.
pub const LEAST_STALENESS_BOUND: Duration = Duration::from_secs(2);

/// How long a lease lets a server serve from cache, on its own clock, under a staleness bound: 7.13 s under 10 s.
///
/// The term falls short of the bound so that [`lease_wait`] fits inside the bound too, with time to hear from a peer.
/// The bound is also a deadline for receipts, so the wait must fit even on a slow clock.
pub const fn lease_term(bound: Duration) -> Duration {
    Duration::from_millis((bound.as_millis() as u64 * 73 / 100).saturating_sub(170))
}

/// How long another node waits to be sure that such a lease has run out. Linux lets a time daemon slew a
/// clock by a tenth, so the holder's may be that slow and the waiter's that fast. It is 8.7 s under a bound of 10 s.
pub const fn lease_wait(bound: Duration) -> Duration {
    Duration::from_millis((lease_term(bound).as_millis() as u64 * 11).div_ceil(9))
}

/// For how long a cache serves a copy that is in doubt, under a publisher's `serve_stale_s`. That is no longer than the
/// setting, even on a clock that is a tenth slow.
pub const fn grace_term(serve_stale_s: u32) -> Duration {
    Duration::from_millis(serve_stale_s as u64 * 900)
}

/// The most that one clock counts while another counts `time`, if the one is a tenth fast and the other a tenth slow.
pub fn most_by_another_clock(time: Duration) -> Duration {
    time * 11 / 9
}

/// The inverse of [`most_by_another_clock`].
pub fn least_by_another_clock(time: Duration) -> Duration {
    time * 9 / 11
}

/// How long an intake waits to be sure that a [`grace_term`] is over, on a clock that may be a tenth fast.
pub const fn grace_wait(serve_stale_s: u32) -> Duration {
    Duration::from_millis(serve_stale_s as u64 * 1100).saturating_add(HARMLESS_FREEZE)
}

/// Under any bound, a server's clock may stand still for this long and its lease will still end before the wait does.
pub const HARMLESS_FREEZE: Duration = Duration::from_millis(250);

const _: () = assert!(
    lease_term(LEAST_STALENESS_BOUND).as_millis() + HARMLESS_FREEZE.as_millis()
        < lease_wait(LEAST_STALENESS_BOUND).as_millis()
);
const _: () = assert!(lease_wait(STALENESS_BOUND).as_millis() < STALENESS_BOUND.as_millis());

fn nanos(duration: Duration) -> u64 {
    u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)
}

/// A reading of one node's monotonic clock, which runs through suspension. It means nothing to
/// any other node. Arithmetic saturates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Time(u64);

impl Time {
    pub const ZERO: Self = Self(0);
    pub const NEVER: Self = Self(u64::MAX);

    pub const fn from_nanos(nanos: u64) -> Self {
        Self(nanos)
    }

    pub const fn as_nanos(self) -> u64 {
        self.0
    }
}

impl Add<Duration> for Time {
    type Output = Self;

    #[inline]
    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(nanos(duration)))
    }
}

impl Sub<Duration> for Time {
    type Output = Self;

    #[inline]
    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(nanos(duration)))
    }
}

impl Sub for Time {
    type Output = Duration;

    #[inline]
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}
