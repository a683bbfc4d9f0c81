//! One question costs every intake some work, so each publisher has one in progress at a time.

use std::sync::{Arc, Weak};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::timeout;

use crate::failure::ApiError;

const PATIENCE: Duration = Duration::from_secs(10);

/// A queue for each publisher that is asking.
#[derive(Default)]
pub struct Turns(parking_lot::Mutex<FxHashMap<String, Weak<Mutex<()>>>>);

impl Turns {
    pub async fn take(&self, publisher: &str) -> Result<OwnedMutexGuard<()>, ApiError> {
        timeout(PATIENCE, self.queue(publisher).lock_owned()).await.map_err(|_| ApiError::TooManyQuestions)
    }

    pub fn queue(&self, publisher: &str) -> Arc<Mutex<()>> {
        let mut queues = self.0.lock();
        queues.get(publisher).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queue = Arc::default();
            queues.retain(|_, queue| queue.strong_count() > 0);
            queues.insert(publisher.into(), Arc::downgrade(&queue));
            queue
        })
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_publisher_waits_for_itself_and_for_no_other() {
        let turns = Turns::default();
        let is_free =
            |publisher: &str| tokio::task::unconstrained(turns.take(publisher)).now_or_never().is_some();
        let turn = turns.take("busy").await;
        assert!(!is_free("busy") && (0..12_000).all(|number| is_free(&format!("p{number}"))));
        drop(turn);
        assert!(is_free("busy"));
    }
}
