//! Goes through the log from a cursor on. Each stream has its own task, so one that waits for a record delays no other.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::{Fuse, FusedFuture};
use futures_util::{FutureExt, StreamExt};
use larkspur_history::PurgeRecord;
use larkspur_history::feed::{
    FeedCursor, FeedItem, FlushCause, FrameAccount, LoggedFrame, RecordSet, StreamPlace, account_for,
};
use larkspur_protocol::{MAX_INTAKES, Position, Read, Span};
use larkspur_types::Time;
use tokio::sync::mpsc;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep;

use super::lines::{FeedBatch, StreamRun};
use super::sources::{FeedSources, FramesGone, Turnout};

/// These are sizes of runs of frames, as [`weight`] counts them. The first is of those that are read and not yet sent.
const WINDOW: usize = 128 << 10;
/// No request is longer, so a purge's record ends within this of it.
const LOOK_AHEAD: usize = 96 << 10;
/// Of a run that is fetched or sent at once.
const RUN: usize = 16 << 10;
const FRAMES_IN_A_READ: u64 = 1024;
const FETCHES_AT_ONCE: usize = 8;
/// With more than this at hand, a stream fetches no further ahead. Long URLs would otherwise take gigabytes.
const FETCHED_BYTES: usize = 8 << 20;
/// For an intake that is in touch and gives no answer.
const TRIES_FOR_THE_SILENT: u32 = 3;
/// Spans that lie closer are fetched as one.
const NEAR_FRAMES: u64 = 128;
/// A record is pushed with its frame, and so nearly always comes before that is saved.
const FETCH_AFTER: Duration = Duration::from_millis(100);
const FETCH_PAUSE: Duration = Duration::from_millis(100);
/// The streams advance together, and their lines then share a write.
const GATHERING: Duration = Duration::from_millis(2);

/// How long after a frame was saved its records are taken to be lost. A refusal is recorded within the first.
fn patience(turnout: Turnout) -> Duration {
    Duration::from_secs(match turnout {
        Turnout::Everyone => 3,
        Turnout::AllInTouch => 6,
        Turnout::Fewer => 30,
    })
}

fn weight(logged: &LoggedFrame) -> usize {
    16 + logged.frame.words().len()
}

/// For each stream, the fetches since it last advanced. They outlast a reader, whose turn may be too short to give up in.
pub type FetchTries = [Arc<AtomicU32>; MAX_INTAKES];

/// Dropping it ends its tasks.
pub struct FeedReader {
    sources: Arc<FeedSources>,
    cursor: FeedCursor,
    runs: mpsc::Receiver<StreamRun>,
    streams: JoinSet<FramesGone>,
}

impl FeedReader {
    pub fn start(sources: &Arc<FeedSources>, cursor: FeedCursor, tries: &FetchTries) -> Self {
        let ((sender, runs), mut streams) = (mpsc::channel(MAX_INTAKES), JoinSet::new());
        for stream in 0..MAX_INTAKES as u8 {
            let reader = StreamReader {
                sources: Arc::clone(sources),
                stream,
                sent: cursor.place(stream),
                window: Vec::new(),
                fetched: RecordSet::new(usize::MAX),
                lost_through: Position(0),
                tries: Arc::clone(&tries[usize::from(stream)]),
            };
            streams.spawn(reader.run(sender.clone()));
        }
        Self { sources: Arc::clone(sources), cursor, runs, streams }
    }

    /// It loses nothing if it is cancelled.
    pub async fn next(&mut self) -> Result<FeedBatch, FramesGone> {
        if self.runs.is_empty() {
            sleep(GATHERING).await;
        }
        let mut runs = Vec::new();
        tokio::select! {
            biased;
            1.. = self.runs.recv_many(&mut runs, MAX_INTAKES) => {}
            _ = self.streams.join_next() => return Err(FramesGone),
        }
        Ok(FeedBatch::render(&self.sources.parts, &mut self.cursor, runs))
    }
}

struct StreamReader {
    sources: Arc<FeedSources>,
    stream: u8,
    sent: StreamPlace,
    /// The frames that follow that.
    window: Vec<LoggedFrame>,
    /// The shared set might forget these before they are used.
    fetched: RecordSet,
    /// What these frames still lack will not be found.
    lost_through: Position,
    tries: Arc<AtomicU32>,
}

impl StreamReader {
    async fn run(mut self, runs: mpsc::Sender<StreamRun>) -> FramesGone {
        let (mut progress, mut fetch) = (self.sources.progress.subscribe(), Fuse::terminated());
        loop {
            let read_at = self.sources.parts.clock.now();
            let is_full = match self.fill_window().await {
                Ok(is_full) => is_full,
                Err(gone) => return gone,
            };
            let accounts = self.account();
            let is_ready = |(account, logged): &(&FrameAccount, &LoggedFrame)| {
                account.is_whole() || logged.frame.position <= self.lost_through
            };
            let ready = accounts.iter().zip(&self.window).take_while(is_ready).count();
            let is_late = |first: &LoggedFrame| read_at - self.saved_by(first) >= FETCH_AFTER;
            if ready > 0 {
                self.send(accounts.into_iter().take(ready), &runs).await;
                self.tries.store(0, Relaxed);
                fetch = Fuse::terminated();
                continue;
            }
            if fetch.is_terminated() && self.window.first().is_some_and(is_late) {
                let (mut reads, tries) = (self.lacking(&accounts), self.tries.fetch_add(1, Relaxed));
                reads.truncate(if tries == 0 && self.fetched.bytes() > FETCHED_BYTES {
                    1
                } else {
                    usize::MAX
                });
                let fetched = fetch_all(Arc::clone(&self.sources), reads, tries);
                fetch = fetched.map(move |fetched| (fetched, read_at)).boxed().fuse();
            }
            // What is being fetched may yet be pushed. A full window is too far behind for that, and costs much to match.
            tokio::select! {
                ((records, turnout), read_at) = &mut fetch => {
                    records.into_iter().for_each(|record| self.fetched.insert(record));
                    if self.tries.load(Relaxed) > if turnout == Turnout::Fewer { TRIES_FOR_THE_SILENT } else { 1 } {
                        self.give_up(read_at - patience(turnout), is_full);
                    }
                }
                _ = progress.changed(), if !is_full || fetch.is_terminated() => {}
            }
        }
    }

    fn saved_by(&self, logged: &LoggedFrame) -> Time {
        self.sources.saved_by(self.stream, logged.frame.position)
    }

    /// Returns whether there may be more saved frames.
    async fn fill_window(&mut self) -> Result<bool, FramesGone> {
        let saved = self.sources.progress.borrow().saved[usize::from(self.stream)];
        while self.window.iter().map(weight).sum::<usize>() < WINDOW {
            let last = self.window.last().map_or(self.sent, |last| StreamPlace::of(&last.frame));
            if last.position() >= saved {
                return Ok(false);
            }
            let (sources, stream) = (Arc::clone(&self.sources), self.stream);
            let read = spawn_blocking(move || sources.read_after(stream, last, FRAMES_IN_A_READ));
            match read.await.unwrap_or(Err(FramesGone)) {
                Ok(frames) if !frames.is_empty() => self.window.extend(frames),
                Err(gone) if self.window.is_empty() => return Err(gone),
                _ => return Ok(false),
            }
        }
        Ok(true)
    }

    fn account(&self) -> Vec<FrameAccount> {
        if self.window.is_empty() {
            return Vec::new();
        }
        let progress = self.sources.progress.borrow().clone();
        account_for(&self.window, &[&self.sources.records.lock(), &self.fetched], &progress)
    }

    async fn send(
        &mut self,
        accounts: impl ExactSizeIterator<Item = FrameAccount>,
        runs: &mpsc::Sender<StreamRun>,
    ) {
        let (count, mut items, mut size) = (accounts.len(), Vec::new(), 0);
        for (index, (account, logged)) in accounts.zip(self.window.drain(..count)).enumerate() {
            let flush = (!account.is_whole()).then_some(FeedItem::Flush(FlushCause::RecordsMissing));
            let before = std::mem::replace(&mut self.sent, StreamPlace::of(&logged.frame));
            items.extend(
                account.items.into_iter().chain(flush).map(|item| (before, logged.frame.position, item)),
            );
            size += weight(&logged);
            if size >= RUN || index + 1 == count {
                size = 0;
                _ = runs
                    .send(StreamRun {
                        stream: self.stream,
                        items: std::mem::take(&mut items),
                        end: self.sent,
                    })
                    .await;
            }
        }
        self.fetched.keep_beyond(self.stream, self.sent.position());
    }

    /// The spans in which the lacking records end.
    fn lacking(&self, accounts: &[FrameAccount]) -> Vec<Read> {
        // Each is a stream, a frame in which a lacking record may end, and the weight that it stands for.
        let mut wanted = Vec::new();
        for (account, logged) in accounts.iter().zip(&self.window) {
            wanted.extend(account.has_strays.then(|| (self.stream, logged.frame.position, weight(logged))));
            for part in &account.lacked {
                wanted.extend([0, NEAR_FRAMES].map(|on| (part.stream, Position(part.position.0 + on), 1)));
            }
        }
        wanted.sort_unstable();
        let (mut reads, mut size) = (Vec::<Read>::new(), 0);
        for (stream, position, weight) in wanted {
            match reads.last_mut() {
                Some(Read { stream: same, span })
                    if *same == stream && position.0 - span.through.0 <= NEAR_FRAMES =>
                {
                    let after = span.through;
                    if size < RUN {
                        span.through = position;
                    } else {
                        reads.push(Read { stream, span: Span { after, through: position } });
                        size = 0;
                    }
                }
                _ => reads.push(Read { stream, span: Span::at(position) }),
            }
            size += weight;
        }
        reads
    }

    /// Call it after a fetch, for the frames that were saved by then. Near the end of a full window, a record may just
    /// lie beyond it.
    fn give_up(&mut self, saved_by: Time, is_full: bool) {
        let mut following = if is_full { self.window.iter().map(weight).sum() } else { usize::MAX };
        let is_settled = |logged: &&LoggedFrame| {
            following -= weight(logged);
            following >= LOOK_AHEAD && self.saved_by(logged) <= saved_by && !self.sources.is_cut_off()
        };
        if let Some(last) = self.window.iter().take_while(is_settled).last() {
            self.lost_through = last.frame.position;
        }
    }
}

async fn fetch_all(
    sources: Arc<FeedSources>,
    reads: Vec<Read>,
    tries: u32,
) -> (Vec<Arc<PurgeRecord>>, Turnout) {
    sleep(FETCH_PAUSE * u32::from(tries > 1)).await;
    let fetches = futures_util::stream::iter(reads).map(|read| sources.fetch(read, tries > 0));
    let (records, turnouts): (Vec<_>, Vec<_>) = fetches.buffered(FETCHES_AT_ONCE).unzip().await;
    (records.concat(), turnouts.into_iter().max().unwrap_or(Turnout::Everyone))
}
