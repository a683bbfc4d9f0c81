//! Whether a copy that is in doubt may stand in for the origin's reply, because its publisher has chosen that.

use std::time::Duration;

use larkspur_shm::{CacheRequest, SharedGate};

use crate::directives::Directives;
use crate::head;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C)]
pub enum Occasion {
    /// Another fetch replaces the copy meanwhile.
    Revalidating,
    Failed,
}

impl Occasion {
    /// The member of `Cache-Status` for a stale copy.
    pub fn cache_status(self, detail: &str) -> String {
        format!("larkspur; {}; detail={detail}", if self == Self::Failed { "fwd=stale" } else { "hit" })
    }

    /// The detail for that, if the copy may be served. See [`crate::Visit::stands_in`].
    pub(crate) fn allows(
        self,
        gate: &SharedGate,
        request: &CacheRequest<'_>,
        stamp: &[u8],
        head: &[u8],
        ttl_left_s: f64,
    ) -> Option<&'static str> {
        let (grace, on_error) = (gate.grace(request, stamp)?, self == Self::Failed);
        let window =
            Duration::from_secs(Directives::of(|| head::whole_lines(head))?.stale_window_s(on_error));
        grace.allows(window, on_error).filter(|_| ttl_left_s + window.as_secs_f64() > 0.0)
    }
}
