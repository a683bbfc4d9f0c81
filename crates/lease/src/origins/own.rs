//! A server's side of its origin lease.

use std::time::Duration;

use larkspur_base::timing::ORIGIN_ROUND_TIMEOUT;
use larkspur_types::{STALENESS_BOUND, Time};
use larkspur_wire::OriginGrant;

pub(super) fn renewal_interval(term: Duration) -> Duration {
    (term / 60).max(ORIGIN_ROUND_TIMEOUT)
}

/// How long a lease lasts from its date. A server that is cut off just before a renewal still has the whole term.
pub(super) fn length(term: Duration) -> Duration {
    term + renewal_interval(term)
}

/// How long after its date a server that stays confirmed has surely renewed a lease, or else has lost its confirmation.
pub(super) fn overdue_after(term: Duration) -> Duration {
    renewal_interval(term) + STALENESS_BOUND
}

#[derive(Default)]
pub struct OwnOriginLease {
    /// Whether its cache asks the origins in the table.
    pub asks_origins: bool,
    /// Only a later grant is adopted.
    date: Time,
    renewal: Time,
    end: Time,
}

impl OwnOriginLease {
    pub fn is_due(&self, now: Time) -> bool {
        self.renewal <= now
    }

    /// Whether it needs one, and has had none since it started, gave one up or got new keys.
    pub fn is_awaited(&self) -> bool {
        self.asks_origins && self.renewal == Time::ZERO
    }

    /// Returns when the lease is overdue and ends, if it is adopted. Call it only while the server is confirmed, and so has every version
    /// that an intake released before it noted the lease.
    pub fn adopt(&mut self, now: Time, grant: OriginGrant) -> Option<(Time, Time)> {
        let OriginGrant { date, term_s } = grant;
        let term = Duration::from_secs(term_s.into());
        (self.date < date && date <= now).then(|| {
            (self.date, self.renewal, self.end) = (date, date + renewal_interval(term), date + length(term));
            (date + overdue_after(term), self.end)
        })
    }

    pub fn renew_at_once(&mut self) {
        self.renewal = Time::ZERO;
    }

    /// Gives up the lease, and every grant that is dated up to now.
    pub fn void(&mut self, now: Time) {
        (self.date, self.renewal, self.end) = (self.date.max(now), Time::ZERO, Time::ZERO);
    }

    /// The same for the grants, since the clock has lost this much. Returns when the rest of the lease ends.
    pub fn shorten(&mut self, now: Time, lost: Duration) -> Option<Time> {
        let end = Some(self.end - lost).filter(|&end| end > now)?;
        self.void(now);
        self.end = end;
        Some(end)
    }
}
