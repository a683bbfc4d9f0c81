//! Reads the end of the log once for all followers, and keeps the last seconds of lines for them to take.

use std::collections::VecDeque;
use std::sync::Arc;

use larkspur_history::feed::FeedCursor;
use larkspur_protocol::Positions;
use larkspur_service::CancellationToken;
use tokio::sync::watch;

use super::lines::FeedBatch;
use super::reader::{FeedReader, FetchTries};
use super::sources::FeedSources;

const KEPT_BYTES: usize = 96 << 20;
const KEPT_BATCHES: usize = 4096;

pub struct LiveFeed {
    pub sources: Arc<FeedSources>,
    pub recent: watch::Receiver<RecentBatches>,
    /// Fires when it is dropped, or cannot go on.
    pub ended: CancellationToken,
}

pub struct RecentBatches {
    batches: VecDeque<Arc<FeedBatch>>,
    bytes: usize,
    /// Where the first of them begins, or the first to come.
    start: Positions,
}

/// The follower is further behind than the batches go.
pub struct TooFarBehind;

impl RecentBatches {
    /// The first batch with anything beyond `sent`.
    pub fn after(&self, sent: &Positions) -> Result<Option<Arc<FeedBatch>>, TooFarBehind> {
        let next = self.batches.partition_point(|batch| sent.covers(&batch.to.positions()));
        sent.covers(&self.start).then(|| self.batches.get(next).cloned()).ok_or(TooFarBehind)
    }

    fn push(&mut self, batch: FeedBatch) {
        self.bytes += batch.memory_bytes;
        self.batches.push_back(batch.into());
        while self.batches.len() > if self.bytes > KEPT_BYTES { 1 } else { KEPT_BATCHES } {
            let oldest = self.batches.pop_front().expect("it has two");
            (self.bytes, self.start) = (self.bytes - oldest.memory_bytes, oldest.to.positions());
        }
    }
}

impl LiveFeed {
    pub fn start(sources: FeedSources, cursor: FeedCursor) -> Self {
        let (sources, ended) = (Arc::new(sources), CancellationToken::new());
        let start = cursor.positions();
        let mut reader = FeedReader::start(&sources, cursor, &FetchTries::default());
        let (batches, recent) = watch::channel(RecentBatches { batches: VecDeque::new(), bytes: 0, start });
        let (kept, guard) = (Arc::clone(&sources), ended.clone().drop_guard());
        tokio::spawn(ended.clone().run_until_cancelled_owned(async move {
            let read = async {
                while let Ok(batch) = reader.next().await {
                    batches.send_modify(|recent| recent.push(batch));
                }
            };
            tokio::select! {
                () = read => {}
                () = kept.keep_current() => {}
            }
            drop(guard);
        }));
        Self { sources, recent, ended }
    }
}

impl Drop for LiveFeed {
    fn drop(&mut self) {
        self.ended.cancel();
    }
}
