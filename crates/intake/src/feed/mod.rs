//! `GET /v1/feed`: every purge with its text, for whatever has no agent.
//!
//! A `reader` matches the log's frames with records from the `sources`, and `lines` writes them out. `live` does that
//! once for the end of the log, and each `follower` takes its part. All of it runs on one thread of low priority.

mod follower;
mod lines;
mod live;
mod reader;
mod sources;

use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use http::StatusCode;
use larkspur_history::feed::FeedCursor;
use larkspur_protocol::{LogProgress, Refusal};
use larkspur_service::pool::FairPool;
use larkspur_service::{CancellationToken, workers};
use tokio::runtime::Handle;
use tokio::sync::{Mutex, Semaphore, mpsc};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

pub use self::follower::FeedRequest;
use self::follower::Follower;
pub use self::lines::{FeedAudience, HeartbeatLine};
use self::live::LiveFeed;
pub use self::sources::FeedParts;
use self::sources::FeedSources;
use crate::failure::ApiError;
use crate::history::Turns;

const MAX_FOLLOWERS: usize = 256;
const QUEUED_BATCHES: usize = 2;
/// The last seconds of lines are kept for so long after the last follower has left, since it may be restarting.
const LINGER: Duration = Duration::from_secs(10);
const CONFIRMATION_PATIENCE: Duration = Duration::from_secs(2);
const NICENESS: i32 = 5;

pub struct PurgeFeed {
    parts: Arc<FeedParts>,
    thread: Handle,
    shutdown: CancellationToken,
    live: Mutex<Weak<LiveFeed>>,
    /// By publisher.
    places: FairPool<Option<String>>,
    /// For followers of everything, and for the rest.
    turns: [Semaphore; 2],
    /// A publisher's followers first wait for each other, and so have one place in the queue for a turn.
    queues: Turns,
}

impl PurgeFeed {
    pub fn start(parts: FeedParts, shutdown: CancellationToken) -> Result<Arc<Self>> {
        let runtime = workers::runtime()?;
        let (thread, stopped) = (runtime.handle().clone(), parts.peers.protocol.stopped());
        std::thread::Builder::new().name("feed".into()).spawn(move || {
            // Linux keeps this for each thread.
            _ = rustix::process::nice(NICENESS);
            runtime.block_on(stopped.cancelled());
        })?;
        let (places, turns) = (FairPool::new(MAX_FOLLOWERS), [2, 2].map(Semaphore::new));
        let (live, queues) = Default::default();
        Ok(Arc::new(Self { parts: parts.into(), thread, shutdown, live, places, turns, queues }))
    }

    /// The reply's body.
    pub async fn open(self: &Arc<Self>, request: FeedRequest) -> Result<mpsc::Receiver<Bytes>, ApiError> {
        let opening = self.thread.spawn(Arc::clone(self).open_here(request));
        opening.await.map_err(|_| ApiError::ShuttingDown)?
    }

    async fn open_here(self: Arc<Self>, request: FeedRequest) -> Result<mpsc::Receiver<Bytes>, ApiError> {
        let publisher = request.audience.publisher.as_ref().map(|(id, _)| id.clone());
        let queue = publisher.as_ref().map_or_else(Arc::default, |id| self.queues.queue(id));
        let (turns, place) = (usize::from(publisher.is_some()), self.places.lease(publisher, 1));
        let message = "this intake has no room for another of your followers";
        let place =
            place.ok_or(ApiError::Other(StatusCode::TOO_MANY_REQUESTS, "rate_limited", message.into()))?;
        let (live, now) = self.live().await?;
        let start = match &request.after {
            Some(cursor) => self.check(&live.sources, cursor, &request).await.map(|()| cursor.clone())?,
            None => now,
        };
        if live.sources.is_cut_off() {
            return Err(Refusal::NoMajority.into());
        }
        let (reply, body) = mpsc::channel(QUEUED_BATCHES);
        tokio::spawn(async move {
            let follower = Follower {
                live: &live,
                request,
                queue,
                turns: &self.turns[turns],
                reply,
                sent: start.into(),
            };
            self.shutdown.run_until_cancelled(follower.run()).await;
            drop(place);
            sleep(LINGER).await;
        });
        Ok(body)
    }

    /// With the cursor of the present.
    async fn live(&self) -> Result<(Arc<LiveFeed>, FeedCursor), ApiError> {
        let mut shared = self.live.lock().await;
        let look = self.parts.peers.protocol.call(|machine, now| machine.core().log_progress(now));
        let progress = look.await.ok_or(ApiError::BUSY)?;
        progress.confirmed_as_of.ok_or(Refusal::Recovering)?;
        let (parts, seen) = (Arc::clone(&self.parts), progress.clone());
        let now = spawn_blocking(move || parts.end_of(&seen)).await.map_err(|_| ApiError::ShuttingDown)?;
        let live = shared.upgrade().filter(|live| !live.ended.is_cancelled()).unwrap_or_else(|| {
            Arc::new(LiveFeed::start(FeedSources::new(Arc::clone(&self.parts), progress), now.clone()))
        });
        *shared = Arc::downgrade(&live);
        Ok((live, now))
    }

    /// Refuses a cursor from which this intake cannot go on.
    async fn check(
        &self,
        sources: &Arc<FeedSources>,
        cursor: &FeedCursor,
        request: &FeedRequest,
    ) -> Result<(), ApiError> {
        let (positions, mut progress) = (cursor.positions(), sources.progress.subscribe());
        // A majority had saved all that the cursor names. So a log that lacks any, once it is confirmed, is of another branch.
        let is_known =
            |it: &LogProgress| it.synced.covers(&positions) || it.confirmed_as_of > Some(request.arrived);
        let is_here = match timeout(CONFIRMATION_PATIENCE, progress.wait_for(is_known)).await {
            Ok(Ok(it)) => it.network == cursor.network && it.synced.covers(&positions),
            _ => return Err(Refusal::NoMajority.into()),
        };
        let is_kept = cursor.issued_s >= self.parts.recorder.expired_ms() / 1000;
        let (sources, cursor) = (Arc::clone(sources), cursor.clone());
        if is_here && is_kept && spawn_blocking(move || sources.continues(&cursor)).await.unwrap_or(false) {
            return Ok(());
        }
        let message = "this intake no longer has the purges after that cursor. If no other does, follow from now, and then flush";
        Err(ApiError::Other(StatusCode::GONE, "cursor_too_old", message.into()))
    }
}
