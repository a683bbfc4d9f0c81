//! When a copy may be served stale, for a publisher that prefers an old page to an error. A copy is *in doubt* from
//! when it is soft purged or the cache's lease ends, and the *grace* counts from then.
//!
//! Receipts count on two invariants:
//!
//! 1. A doubt is dated no later than this cache applied the purge, nor than the end of its last lease before that.
//! 2. A setting covers only the doubts that begin after a confirmation which was asked for under it. An earlier purge
//!    may have been called done under a lower setting.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use larkspur_types::{LEAST_STALENESS_BOUND, Time, grace_term};

use crate::rule::shortening;

/// The gate's permission to serve a copy that is in doubt. The caller must also check that the copy's age is under its
/// lifetime plus the `window` that it passes to [`Self::allows`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grace {
    pub soft_purged_for: Option<Duration>,
    /// The cache may lack a purge, and that may be a hard one.
    pub is_unconfirmed: bool,
}

impl Grace {
    /// The detail for `Cache-Status`, if the copy may be served after an error, or else while it is revalidated. `window`
    /// is the page's `stale-if-error` or `stale-while-revalidate`. A copy that no known purge matches needs none.
    pub fn allows(self, window: Duration, on_error: bool) -> Option<&'static str> {
        match self.soft_purged_for {
            None => on_error.then_some("unconfirmed-stale-if-error"),
            Some(time) if time >= window => None,
            Some(_) if on_error => Some("soft-purged-stale-if-error"),
            Some(_) => (!self.is_unconfirmed).then_some("soft-purged-stale-while-revalidate"),
        }
    }
}

/// A publisher's `serve_stale_s` as one cache applies it: the present value, and the one before the last rise. Each word
/// has the seconds, and above them the first millisecond at which a doubt that it covers may have begun.
#[derive(Default)]
#[repr(C)]
pub struct GraceCap([AtomicU64; 2]);

const SECONDS_BITS: u32 = 20;
const SECONDS: u64 = (1 << SECONDS_BITS) - 1;
const AWAITS_CONFIRMATION: u64 = !SECONDS;

impl GraceCap {
    /// Changes the setting. If it `follows` the last with none missed, doubts that have begun keep the lower of the
    /// two. Otherwise they get no grace.
    pub fn set(&self, seconds: u32, follows: bool) {
        let ([present, earlier], seconds) = (&self.0, u64::from(seconds).min(SECONDS));
        let kept = if follows { seconds } else { 0 };
        for word in &self.0 {
            word.fetch_min(word.load(SeqCst) & !SECONDS | kept, SeqCst);
        }
        let last = present.load(SeqCst);
        if last & SECONDS < seconds {
            if last < AWAITS_CONFIRMATION {
                earlier.store(last, SeqCst);
            }
            present.store(AWAITS_CONFIRMATION | seconds, SeqCst);
        }
    }

    /// Call it on a confirmation that was asked for after [`Self::set`]. No purge so far is dated `now` or later.
    pub fn confirm(&self, now: Time) {
        let ms = now.as_nanos().div_ceil(1_000_000);
        self.0[0].fetch_min(ms << SECONDS_BITS | self.0[0].load(SeqCst) & SECONDS, SeqCst);
    }

    pub fn is_off(&self) -> bool {
        self.0[0].load(SeqCst) & SECONDS == 0
    }

    pub fn covers(&self, since: Time, now: Time) -> bool {
        self.0.iter().map(|word| word.load(SeqCst)).any(|word| {
            word >> SECONDS_BITS <= since.as_nanos() / 1_000_000
                && now - since < grace_term((word & SECONDS) as u32)
        })
    }
}

#[repr(transparent)]
struct SharedTime(AtomicU64);

impl SharedTime {
    fn get(&self) -> Time {
        Time::from_nanos(self.0.load(SeqCst))
    }

    fn set(&self, time: Time) {
        self.0.store(time.as_nanos(), SeqCst);
    }
}

/// The times at which the cache's lease has lapsed, from which doubts are dated. All are on the machine's clock, and a
/// lease's end is that under the default staleness bound.
#[repr(C)]
pub struct Lapses {
    /// The last lease that may have run out before some purges came, and the date of the last of those.
    lease_end: SharedTime,
    last_purge: SharedTime,
    /// The same date for the lapse before that.
    earlier_purge: SharedTime,
    /// Before this the clock may have stood still.
    timed_since: SharedTime,
    /// See [`Self::set_origin_lease`].
    overdue: SharedTime,
    origin_lease_end: SharedTime,
}

impl Lapses {
    /// Whether the lease may have run out by then, under some publisher's bound.
    #[inline]
    pub(crate) fn is_lapse(lease_end: Time, date: Time) -> bool {
        lease_end - shortening(LEAST_STALENESS_BOUND) < date
    }

    /// Notes that purges of this date came after the lease ended. One thread at a time calls it, before recording them.
    pub(crate) fn note(&self, lease_end: Time, date: Time) {
        if self.lease_end.get() != lease_end {
            self.earlier_purge.set(self.last_purge.get());
            self.lease_end.set(lease_end);
        }
        self.last_purge.set(date.max(self.last_purge.get()));
    }

    /// Call it before a confirmation replaces the one that ends at `lease_end`, which is zero if that was withdrawn.
    pub fn confirm(&self, lease_end: Time, as_of: Time) {
        if lease_end == Time::ZERO {
            self.timed_since.set(as_of);
        }
    }

    /// Intakes know of this cache only through its origin lease. So an unconfirmed cache serves stale copies only until
    /// that lease `ends`, and its doubt counts from when the renewal was `overdue` at the latest.
    pub fn set_origin_lease(&self, overdue: Time, ends: Time) {
        self.overdue.set(overdue);
        self.origin_lease_end.set(ends);
    }

    /// When the doubt began that a purge of this date caused, or zero if unknown. The caller must load `date` first.
    pub(crate) fn date_purge(&self, date: Time, shortening: Duration) -> Time {
        let is_lapse = date <= self.last_purge.get();
        let since = if is_lapse { date.min(self.lease_end.get() - shortening) } else { date };
        if date <= self.earlier_purge.get() { Time::ZERO } else { since }
    }

    /// When the doubt began that the end of the lease caused, or zero once the origin lease has run out.
    pub(crate) fn date_silence(&self, now: Time, lease_end: Time) -> Time {
        if now < self.origin_lease_end.get() { lease_end.min(self.overdue.get()) } else { Time::ZERO }
    }

    pub(crate) fn has_timed(&self, since: Time) -> bool {
        self.timed_since.get() < since
    }
}
