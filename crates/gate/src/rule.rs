//! The rules themselves, apart from where their state is kept. [`crate::Gate`] keeps it on the heap, and
//! `larkspur-shm` in memory that processes share.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use larkspur_types::{LEAST_STALENESS_BOUND, Purge, STALENESS_BOUND, Time, lease_term};

/// What a read may do with a copy. HTTP's own rules of freshness come on top.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The only verdict under which a copy may be sent unchecked, fresh or as a stale fallback.
    Serve,
    /// Ask the origin, with the copy's validators. If the origin fails, refuse.
    Revalidate(Doubt),
    /// The copy is dead, and so are its validators.
    Refetch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    SoftPurged,
    /// The cache cannot show that it holds every purge.
    Unconfirmed,
}

impl Verdict {
    /// Adds the confirmation to what the purges say. Read it before them: it vouches only for earlier writes.
    #[inline]
    pub fn given(self, is_confirmed: bool) -> Self {
        match self {
            Self::Serve if !is_confirmed => Self::Revalidate(Doubt::Unconfirmed),
            verdict => verdict,
        }
    }
}

/// When one key was last purged. All zeros means never.
#[derive(Default)]
#[repr(C)]
pub struct Purged {
    /// Fetches begun before these times are purged. Kept apart, so that soft never weakens hard.
    hard_before: AtomicU64,
    soft_before: AtomicU64,
}

impl Purged {
    pub fn record(&self, purge: Purge, issued_by: Time) {
        let before = if purge.is_soft() { &self.soft_before } else { &self.hard_before };
        // Purges arrive in any order, and an old one must not undo a newer.
        before.fetch_max(issued_by.as_nanos().saturating_add(1), Ordering::Release);
    }

    /// The purge as it is at the first date, and as a soft one at the second.
    pub fn record_late(&self, purge: Purge, drop_by: Time, heard_by: Time) {
        self.record(purge, drop_by);
        if drop_by < heard_by {
            self.record(Purge::new(purge.fingerprint(), true), heard_by);
        }
    }

    /// For a checkpoint.
    pub fn words(&self) -> [&AtomicU64; 2] {
        [&self.hard_before, &self.soft_before]
    }

    /// Hard or soft.
    pub fn last(&self) -> Option<Time> {
        Some(self.hard_before().max(self.soft_before())).filter(|&at| at > Time::ZERO)
    }

    #[inline]
    pub(crate) fn hard_before(&self) -> Time {
        Time::from_nanos(self.hard_before.load(Ordering::Acquire))
    }

    #[inline]
    pub(crate) fn soft_before(&self) -> Time {
        Time::from_nanos(self.soft_before.load(Ordering::Acquire))
    }
}

/// When a copy's requests began. The invariant is `at_origin <= body_began <= validated`.
#[derive(Clone, Copy)]
pub struct Fetched {
    /// No later than the origin was asked for the body. It differs from the next only if a shield had the body first.
    pub at_origin: Time,
    /// The request that brought the body. A 304 does not change it.
    pub body_began: Time,
    /// The last request that could answer a soft purge.
    pub validated: Time,
}

/// What the purges of a copy's keys say of it. Hard ones go by the request that brought its body, and soft
/// ones by the last request that vouched for it.
///
/// A late purge is hard at its own date and soft at its arrival, and `late_until` is the last such arrival. A copy from
/// between the two dates is only checked, unless a shield may have had its body since before the first.
#[inline]
pub fn judge<'a>(copy: Fetched, late_until: Time, keys: impl IntoIterator<Item = &'a Purged>) -> Verdict {
    let oldest = if copy.body_began <= late_until { copy.at_origin } else { copy.body_began };
    let mut verdict = Verdict::Serve;
    for purged in keys {
        let (hard_before, soft_before) = (purged.hard_before(), purged.soft_before());
        if copy.body_began < hard_before || oldest < hard_before && copy.body_began < soft_before {
            return Verdict::Refetch;
        }
        if copy.validated < soft_before {
            verdict = Verdict::Revalidate(Doubt::SoftPurged);
        }
    }
    verdict
}

/// When a confirmation lapses, under everyone's bound.
pub fn confirmed_until(as_of: Time) -> Time {
    as_of + lease_term(STALENESS_BOUND)
}

/// How much sooner a confirmation lapses under `bound` than under everyone's.
pub fn shortening(bound: Duration) -> Duration {
    lease_term(STALENESS_BOUND) - lease_term(bound.clamp(LEAST_STALENESS_BOUND, STALENESS_BOUND))
}

/// Whether a confirmation with `left` to run covers a copy whose bounds have these shortenings.
#[inline]
pub fn covers(left: Duration, shortenings: impl IntoIterator<Item = Duration>) -> bool {
    // Nearly always it is new enough for any bound.
    left > shortening(LEAST_STALENESS_BOUND) || !left.is_zero() && shortenings.into_iter().all(|by| left > by)
}
