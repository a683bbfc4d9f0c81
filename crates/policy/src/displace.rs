//! Which replies may replace or remove a stored copy. Every kind of cache goes by this rule.

use crate::status::is_failure;

/// What a cache knows of a copy when the origin answers a request for its page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyStanding {
    /// No purge has matched it. It is fresh, or is served only if the origin renews it or fails.
    Unpurged,
    /// It has expired, and readers still get it without waiting for the origin, as by `stale-while-revalidate`.
    ServedStale,
    /// By a soft purge or a hard one.
    Purged,
}

/// Whether a reply with this status ends the copy, even if that reply is not stored. It is not for a 304.
///
/// A denial may be for one reader, such as a crawler, or the page may have been withdrawn from all. One reply cannot
/// show which. So it counts if the publisher has said that the page has changed, or if the next reader would
/// otherwise get the copy from a cache whose origin is well.
pub fn displaces(status: u16, copy: CopyStanding) -> bool {
    match status {
        401..=403 | 451 => copy != CopyStanding::Unpurged,
        404 | 410 => true,
        // The rest find fault with one request's method, form, conditions or rate.
        400..500 => false,
        _ => !is_failure(status),
    }
}

#[cfg(test)]
mod tests {
    use super::CopyStanding::*;
    use super::displaces;

    fn effects(status: u16) -> [bool; 3] {
        [Unpurged, ServedStale, Purged].map(|copy| displaces(status, copy))
    }

    #[test]
    fn a_page_or_its_removal_ends_any_copy() {
        for status in [200, 204, 206, 301, 302, 404, 410] {
            assert_eq!(effects(status), [true; 3], "{status}");
        }
    }

    #[test]
    fn an_error_ends_none() {
        for status in [400, 405, 406, 408, 412, 416, 421, 429, 431, 500, 503] {
            assert_eq!(effects(status), [false; 3], "{status}");
        }
    }

    #[test]
    fn a_denial_ends_a_copy_that_is_purged_or_would_be_served_unasked() {
        for status in [401, 402, 403, 451] {
            assert_eq!(effects(status), [false, true, true], "{status}");
        }
    }
}
