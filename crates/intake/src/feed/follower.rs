//! Writes one follower's reply. It holds a few batches at most, and nothing else waits for it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use larkspur_history::feed::FeedCursor;
use larkspur_protocol::Positions;
use larkspur_types::Time;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{sleep, timeout};

use super::lines::{FeedAudience, FeedBatch, HeartbeatLine};
use super::live::{LiveFeed, TooFarBehind};
use super::reader::{FeedReader, FetchTries};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// Followers that are far behind take turns to read the log, since each reader takes much memory.
const TURN: Duration = Duration::from_secs(10);

pub struct FeedRequest {
    pub after: Option<FeedCursor>,
    pub audience: FeedAudience,
    pub arrived: Time,
    /// Whether its token would still get the same audience.
    pub is_allowed: Box<dyn Fn() -> bool + Send + Sync>,
}

pub struct Follower<'a> {
    pub live: &'a LiveFeed,
    pub request: FeedRequest,
    pub queue: Arc<tokio::sync::Mutex<()>>,
    pub turns: &'a Semaphore,
    pub reply: mpsc::Sender<Bytes>,
    /// Every line up to here is in the reply.
    pub sent: Mutex<FeedCursor>,
}

impl Follower<'_> {
    /// Whatever ends the reply, the follower's next request gets the reason.
    pub async fn run(self) {
        tokio::select! {
            biased;
            _ = self.send_heartbeats() => {}
            _ = self.send_lines() => {}
            () = self.live.ended.cancelled() => {}
            () = self.reply.closed() => {}
        }
    }

    async fn send_heartbeats(&self) -> Option<()> {
        let sources = &self.live.sources;
        loop {
            let room = self.reply.reserve().await.ok()?;
            if sources.is_cut_off() || !(self.request.is_allowed)() {
                return None;
            }
            let (sent, now) = (self.sent.lock().clone(), sources.parts.clock.now());
            let complete = sources.complete_as_of(&sent.positions());
            let ages_ms =
                complete.map(|it| [self.request.arrived, it].map(|at| (now - at).as_millis() as u64));
            room.send(HeartbeatLine::render(&sent, sources.parts.recorder.now_ms(), ages_ms));
            sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    async fn send_lines(&self) -> Option<()> {
        let (mut recent, mut flushed) = (self.live.recent.clone(), Positions::default());
        let tries = FetchTries::default();
        loop {
            let next = recent.borrow_and_update().after(&self.sent.lock().positions());
            match next {
                Ok(Some(batch)) => self.send(&batch, &mut flushed).await?,
                Ok(None) => recent.changed().await.ok()?,
                Err(TooFarBehind) => {
                    // One that takes nothing does not get a turn.
                    drop(self.reply.reserve().await.ok()?);
                    let _turn = (self.queue.lock().await, self.turns.acquire().await.ok()?);
                    timeout(TURN, self.catch_up(&mut flushed, &tries)).await.unwrap_or(Some(()))?;
                }
            }
        }
    }

    async fn catch_up(&self, flushed: &mut Positions, tries: &FetchTries) -> Option<()> {
        let mut reader = FeedReader::start(&self.live.sources, self.sent.lock().clone(), tries);
        while self.live.recent.borrow().after(&self.sent.lock().positions()).is_err() {
            self.send(&reader.next().await.ok()?, flushed).await?;
        }
        Some(())
    }

    async fn send(&self, batch: &FeedBatch, flushed: &mut Positions) -> Option<()> {
        let room = self.reply.reserve().await.ok()?;
        (self.request.is_allowed)().then_some(())?;
        let (mut sent, progress) = (self.sent.lock(), self.live.sources.progress.borrow());
        let text = batch.text_for(&self.request.audience, &sent.positions(), flushed, &progress.saved);
        if !text.is_empty() {
            room.send(text);
        }
        sent.advance_to(&batch.to);
        Some(())
    }
}
