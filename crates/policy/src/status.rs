//! What an origin's status means, and what `Cache-Status` (RFC 9211) tells a reader. The built-in edge uses these too.

use std::fmt;

/// The origin is down or shedding load. That says nothing of the page, and so is no reason to drop a copy.
pub fn is_failure(status: u16) -> bool {
    matches!(status, 408 | 429 | 500..)
}

/// Why a request went to the origin.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reason {
    UriMiss,
    VaryMiss,
    Expired,
    Purged,
    SoftPurged,
    Unconfirmed,
    Bypass,
    /// It is neither `GET` nor `HEAD`. Metrics count it as a bypass.
    Method,
    /// One of the first three. A cache does not tell its module which.
    Miss,
}

impl Reason {
    /// The reasons that the built-in edge counts.
    pub const ALL: [Self; 7] = {
        use Reason::*;
        [UriMiss, VaryMiss, Expired, Purged, SoftPurged, Unconfirmed, Bypass]
    };

    /// Its name in metrics, and its parameters in `Cache-Status`.
    pub fn names(self) -> (&'static str, &'static str) {
        match self {
            Self::UriMiss => ("uri_miss", "fwd=uri-miss"),
            Self::VaryMiss => ("vary_miss", "fwd=vary-miss"),
            Self::Expired => ("expired", "fwd=stale"),
            Self::Purged => ("purged", "fwd=miss; detail=purged"),
            Self::SoftPurged => ("soft_purged", "fwd=stale; detail=soft-purged"),
            Self::Unconfirmed => ("unconfirmed", "fwd=stale; detail=unconfirmed"),
            Self::Bypass => ("bypass", "fwd=bypass"),
            Self::Method => ("bypass", "fwd=method"),
            Self::Miss => ("miss", "fwd=miss"),
        }
    }
}

/// How a forwarded request went. It displays as a member of `Cache-Status`.
#[derive(Clone, Copy)]
pub struct Forward {
    pub reason: Reason,
    pub origin_status: Option<u16>,
    pub stored: bool,
    pub collapsed: bool,
}

impl Forward {
    pub fn new(reason: Reason, origin_status: Option<u16>) -> Self {
        Self { reason, origin_status, stored: false, collapsed: false }
    }
}

impl fmt::Display for Forward {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "larkspur; {}", self.reason.names().1)?;
        if let Some(status) = self.origin_status {
            write!(formatter, "; fwd-status={status}")?;
        }
        formatter.write_str(if self.stored { "; stored" } else { "" })?;
        formatter.write_str(if self.collapsed { "; collapsed" } else { "" })
    }
}
