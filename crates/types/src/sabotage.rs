//! Deliberate bugs, which prove that the checker catches them. A release build has no switch, and
//! the compiler removes them.

use std::sync::atomic::{AtomicU8, Ordering};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sabotage {
    AcknowledgeBeforeSync = 1,
    ReuseFrameNumbers,
    TrustDelayedConfirmation,
    IgnoreFetchInFlight,
    FlushOnHeal,
    AlwaysRevalidate,
}

static ACTIVE: AtomicU8 = AtomicU8::new(0);

impl Sabotage {
    #[inline]
    pub fn is_active(self) -> bool {
        cfg!(debug_assertions) && ACTIVE.load(Ordering::Relaxed) == self as u8
    }

    /// Breaks the whole process, or with `None` mends it.
    #[cfg(debug_assertions)]
    pub fn set(sabotage: Option<Self>) {
        ACTIVE.store(sabotage.map_or(0, |sabotage| sabotage as u8), Ordering::Relaxed);
    }
}
