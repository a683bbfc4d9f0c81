//! Shares the processor among publishers when it runs out before any rate limit does.
//!
//! The runtime serves tasks in order, so a publisher with thousands of busy connections would put thousands of them
//! ahead of everyone else. A busy publisher's request must instead take one of a few passes, and keep it for one *lap*:
//! a round trip through the protocol thread's queue. The publisher's other requests wait here meanwhile. While laps are
//! short nothing waits, so an intake with time to spare slows nobody.

use std::sync::Arc;

use tokio::sync::{Semaphore, SemaphorePermit};

/// Enough for 40,000 requests a second while a lap takes 3 ms.
const PASSES: usize = 128;

#[derive(Clone, Debug)]
pub struct Turnstile(Arc<Semaphore>);

impl Default for Turnstile {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(PASSES)))
    }
}

impl Turnstile {
    pub fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    pub async fn enter(&self) -> SemaphorePermit<'_> {
        self.0.acquire().await.expect("a turnstile is never closed")
    }
}
