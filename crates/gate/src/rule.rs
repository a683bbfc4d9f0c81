//! The rule by which purges and leases decide a copy's fate. This module holds no state.
//!
//! A copy is purged if one of its keys has a purge dated at or after the start of its fetch. Dates only rise, so purges
//! may come twice or out of order.

use std::time::Duration;

use larkspur_types::{Fingerprint, LEAST_STALENESS_BOUND, Purge, STALENESS_BOUND, Time, lease_term};

/// What a read may do with a copy. HTTP's own rules of freshness come on top.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The copy may be sent unchecked, fresh or as a stale fallback.
    Serve,
    /// Ask the origin, with those of the copy's validators that are [usable](crate::validators::Trust::usable). If the
    /// origin fails, refuse, unless there is a [`crate::Grace`].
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
    /// Combines the purges' verdict with the lease. Read the lease before the purges, since it vouches only for those
    /// that were recorded before it.
    #[inline]
    pub fn given(self, is_confirmed: bool) -> Self {
        match self {
            Self::Serve if !is_confirmed => Self::Revalidate(Doubt::Unconfirmed),
            verdict => verdict,
        }
    }

    /// The stricter of the verdicts on two keys of one copy.
    #[inline]
    pub(crate) fn or_worse(self, other: Self) -> Self {
        if self == Self::Serve || other == Self::Refetch { other } else { self }
    }
}

/// When one key was last purged, at the latest. The default is never.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Purged {
    /// Fetches begun before these times are purged. Kept apart, so that soft never weakens hard.
    pub hard_before: Time,
    pub soft_before: Time,
    /// A hard purge has been recorded at its own date, which for a late one is before it was heard of.
    pub(crate) is_dated: bool,
}

impl Purged {
    /// One purge, with the dates of [`crate::Gate::apply_late`]. A late one is also soft at its arrival.
    #[inline]
    pub fn by(purge: Purge, drop_by: Time, heard_by: Time) -> Self {
        let [before, heard_before] = [drop_by, heard_by].map(|date| date + Duration::from_nanos(1));
        let arrival = if drop_by < heard_by { heard_before } else { Time::ZERO };
        if purge.is_soft() {
            Self { soft_before: before.max(arrival), ..Self::default() }
        } else {
            Self { hard_before: before, soft_before: arrival, is_dated: true }
        }
    }

    /// The later of each pair of dates.
    pub fn and(self, other: Self) -> Self {
        Self {
            hard_before: self.hard_before.max(other.hard_before),
            soft_before: self.soft_before.max(other.soft_before),
            is_dated: self.is_dated || other.is_dated,
        }
    }

    /// The date of the last purge, hard or soft.
    #[inline]
    pub fn last(self) -> Time {
        self.hard_before.max(self.soft_before)
    }

    /// Sharpens the ledger's rounded dates for a fetch begun at `began`. `later` gives the key's exact purges from that
    /// time on, if all are known.
    #[inline]
    pub fn refined(self, began: Time, later: impl FnOnce() -> Option<Self>) -> Self {
        let Some(later) = (began < self.last()).then(later).flatten() else { return self };
        later.and(Self {
            hard_before: self.hard_before.min(began),
            soft_before: self.soft_before.min(began),
            ..self
        })
    }

    /// Hard purges go by the request that brought the copy's body, and soft ones by the last request that vouched for it.
    ///
    /// A late purge is hard at its own date and soft at its arrival, and `late_until` is the last such arrival. A copy from
    /// between the two dates is only checked, unless a shield may have had its body since before the first.
    #[inline]
    pub(crate) fn judge(self, copy: Fetched, late_until: impl FnOnce() -> Time) -> Verdict {
        let Fetched { at_origin, body_began, validated } = copy;
        let is_between = body_began < self.soft_before && at_origin < self.hard_before && self.is_dated;
        if body_began < self.hard_before || is_between && body_began <= late_until() {
            Verdict::Refetch
        } else if validated < self.soft_before {
            Verdict::Revalidate(Doubt::SoftPurged)
        } else {
            Verdict::Serve
        }
    }
}

/// Spreads every bit of a key over the result. Some keys have had their low bits cut off.
#[inline]
pub(crate) fn scatter(key: Fingerprint) -> u64 {
    let product = u128::from(key.to_bits()) * 0x9e37_79b9_7f4a_7c15;
    product as u64 ^ (product >> 64) as u64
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

impl Fetched {
    /// For a body that came from the origin.
    pub fn at(began: Time) -> Self {
        Self { at_origin: began, body_began: began, validated: began }
    }

    pub fn no_later_than(self, end: Time) -> Self {
        let [at_origin, body_began, validated] =
            [self.at_origin, self.body_began, self.validated].map(|time| time.min(end));
        Self { at_origin, body_began, validated }
    }
}

/// When a confirmation lapses, under the default staleness bound.
pub fn confirmed_until(as_of: Time) -> Time {
    as_of + lease_term(STALENESS_BOUND)
}

/// How much sooner a confirmation lapses under `bound` than under the default bound.
pub fn shortening(bound: Duration) -> Duration {
    lease_term(STALENESS_BOUND) - lease_term(bound.clamp(LEAST_STALENESS_BOUND, STALENESS_BOUND))
}

/// Whether a confirmation with `left` to run covers a copy whose bounds have these shortenings.
#[inline]
pub fn covers(left: Duration, shortenings: impl IntoIterator<Item = Duration>) -> bool {
    // Nearly always the confirmation is new enough for any bound.
    left > shortening(LEAST_STALENESS_BOUND) || !left.is_zero() && shortenings.into_iter().all(|by| left > by)
}
