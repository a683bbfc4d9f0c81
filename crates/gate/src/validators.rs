//! How far a copy's `ETag` and `Last-Modified` can be believed. Every kind of edge goes by these rules.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crate::Verdict;

/// 1990. Reproducible builds give every version of a file one fixed date, in 1970, 1980 or 1985.
const EARLIEST_REAL_DATE: Duration = Duration::from_secs(631_152_000);

/// What a 304 to a copy's validators would prove. It is decided when the body arrives, and a 304 never raises it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trust {
    None,
    /// Enough to renew an expired copy, but the page may have changed, so it answers no purge.
    Weak,
    /// The `ETag` changes whenever the page does.
    Strong,
}

/// Those of a copy's validators that may go to the origin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C)]
pub enum Usable {
    None,
    /// Origins say 304 to any date that is not before their page's, and so also after a rollback.
    EtagOnly,
    Any,
}

/// A reply's headers, as far as these rules read them.
#[derive(Clone, Copy)]
pub struct Validators<'a> {
    pub etag: Option<&'a [u8]>,
    pub last_modified: Option<SystemTime>,
    /// `Date`, or else when the reply came.
    pub date: Option<SystemTime>,
}

impl Validators<'_> {
    pub fn trust(&self) -> Trust {
        let Some(etag) = self.etag else {
            return if self.has_reliable_date() { Trust::Weak } else { Trust::None };
        };
        match self.last_modified.and_then(|date| date.duration_since(UNIX_EPOCH).ok()) {
            _ if matches!(etag, b"" | b"*") => Trust::None,
            Some(modified) if is_made_from(etag, modified) && !self.has_reliable_date() => Trust::None,
            Some(modified) if modified < EARLIEST_REAL_DATE => Trust::Weak,
            _ => Trust::Strong,
        }
    }

    /// A page sent in the second of its last change may change again under the same date.
    pub fn has_reliable_date(&self) -> bool {
        self.last_modified.zip(self.date).is_some_and(|(modified, sent)| modified < sent)
    }

    /// Whether a reader who sends this `If-Modified-Since` has the reply.
    pub fn is_unmodified_since(&self, since: SystemTime) -> bool {
        // A date between the page's change and its fetch may be that of a version which was rolled back.
        let is_after_fetch = self.date.is_some_and(|fetched| fetched < since);
        self.last_modified.is_some_and(|modified| modified == since || modified < since && is_after_fetch)
    }
}

/// Many file servers, nginx among them, make an `ETag` of a file's size and its time in whole seconds.
fn is_made_from(etag: &[u8], modified: Duration) -> bool {
    let seconds = modified.as_secs();
    let spellings = [format!("{seconds:x}"), format!("{seconds}")];
    let mut parts = etag.split(|byte| !byte.is_ascii_alphanumeric());
    parts.any(|part| spellings.iter().any(|time| part.eq_ignore_ascii_case(time.as_bytes())))
}

impl Trust {
    /// A cache that is not confirmed may lack a hard purge, which must work even if the page has kept its `ETag`.
    pub fn usable(self, verdict: Verdict, is_confirmed: bool) -> Usable {
        match (verdict, self) {
            (Verdict::Serve, Self::Weak | Self::Strong) => Usable::Any,
            (Verdict::Revalidate(_), Self::Strong) if is_confirmed => Usable::EtagOnly,
            _ => Usable::None,
        }
    }

    /// The inverse of `as u64`.
    pub fn from_number(number: u64) -> Self {
        match number {
            1 => Self::Weak,
            2 => Self::Strong,
            _ => Self::None,
        }
    }
}
