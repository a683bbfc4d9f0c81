//! Lets a publisher's large requests leave only as fast as its earlier ones are saved.
//!
//! A rate cannot do that, since an intake learns what its links carry only after it has filled them. Several large
//! requests at once then take seconds to save, and every other publisher's purges wait behind them in the stream.

use std::sync::{Arc, Weak};
use std::time::Duration;

use larkspur_protocol::MAX_REQUEST_PURGES;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout};

use crate::failure::ApiError;

/// Smaller requests are spread out enough by their rate.
const LARGE_PURGES: usize = 2_000;
/// A publisher's window holds this much of its rate, so the farthest intake can still take the whole of that.
const ROUND_TRIP: Duration = Duration::from_millis(200);
/// With the time that a save may take, this keeps an answer within 3 s.
const LONGEST_WAIT: Duration = Duration::from_millis(700);
/// A pause or a cut slows a save too, and must not cost its publisher as long again.
const LONGEST_REST: Duration = Duration::from_secs(1);

/// One for each publisher that has a large request in progress.
#[derive(Default)]
pub struct Windows(Mutex<FxHashMap<String, Weak<Semaphore>>>);

/// A request's part of its publisher's window. It is dropped when the request has been saved or refused.
pub struct WindowPlace {
    permit: Option<OwnedSemaphorePermit>,
    taken: Instant,
}

impl Windows {
    pub async fn enter(
        &self,
        account: &str,
        limit_per_s: u32,
        purges: usize,
    ) -> Result<Option<WindowPlace>, ApiError> {
        if purges < LARGE_PURGES {
            return Ok(None);
        }
        let size = MAX_REQUEST_PURGES.max((f64::from(limit_per_s) * ROUND_TRIP.as_secs_f64()) as usize);
        let permit = self.window(account, size).acquire_many_owned(purges.min(MAX_REQUEST_PURGES) as u32);
        let permit = timeout(LONGEST_WAIT, permit).await.map_err(|_| ApiError::TooManyUploads)?;
        Ok(Some(WindowPlace { permit: permit.ok(), taken: Instant::now() }))
    }

    fn window(&self, account: &str, size: usize) -> Arc<Semaphore> {
        let mut windows = self.0.lock();
        windows.get(account).and_then(Weak::upgrade).unwrap_or_else(|| {
            let window = Arc::new(Semaphore::new(size));
            windows.retain(|_, window| window.strong_count() > 0);
            windows.insert(account.into(), Arc::downgrade(&window));
            window
        })
    }
}

impl Drop for WindowPlace {
    /// A slow save shows full links. They get as long again to carry it to the servers, which no save waits for.
    fn drop(&mut self) {
        let (took, permit) = (self.taken.elapsed(), self.permit.take());
        if took > 2 * ROUND_TRIP {
            tokio::spawn(async move {
                sleep(took.min(LONGEST_REST)).await;
                drop(permit);
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_large_request_waits_for_the_last_and_longer_if_that_was_slow() {
        let windows = Windows::default();
        let enter = |account, purges| windows.enter(account, 50_000, purges);
        let first = enter("flood", 10_000).await;
        assert!(enter("flood", 1_999).await.is_ok() && enter("other", 10_000).await.is_ok());
        assert!(enter("flood", 2_000).await.is_err());
        sleep(Duration::from_millis(100)).await;
        drop(first);
        assert!(enter("flood", 2_000).await.is_err());
        assert!(enter("flood", 10_000).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_during_a_save_costs_its_publisher_only_a_second_more() {
        let windows = Windows::default();
        let place = windows.enter("site", 50_000, 10_000).await;
        sleep(Duration::from_secs(30)).await;
        drop(place);
        sleep(Duration::from_secs(1)).await;
        assert!(windows.enter("site", 50_000, 10_000).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn prompt_saves_leave_a_publisher_its_whole_rate() {
        let (windows, began) = (Windows::default(), Instant::now());
        for _ in 0..5 {
            let four = (0..4).map(|_| windows.enter("site", 200_000, 10_000));
            let _places = futures_util::future::try_join_all(four).await.unwrap();
            sleep(ROUND_TRIP).await;
        }
        assert_eq!(began.elapsed(), Duration::from_secs(1));
    }
}
