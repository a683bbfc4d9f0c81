//! The thread that writes the file. Purges never wait for it, and go on if it fails.

use std::fs;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use larkspur_protocol::{Position, PurgeId};
use parking_lot::Mutex;
use rusqlite::ErrorCode;
use tokio::sync::{oneshot, watch};
use tokio::task::spawn_blocking;

use crate::eviction::Eviction;
use crate::packer::Packer;
use crate::record::{Record, Request, Spot, wall_ms};
use crate::row::{Cursor, Gap, Lane, Range, Row, Rows, Source, Wanted, owner};
use crate::search::{Findings, Found, Query};
use crate::store::{FILE_NAME, Store};

/// The longest that a record waits to be written. The first after a pause does not wait.
const WRITE_INTERVAL: Duration = Duration::from_millis(20);
const UPKEEP_INTERVAL: Duration = Duration::from_secs(1);
/// For records that wait for a slow disk, and again for those that wait to be filed.
const MEMORY_BYTES: usize = 64 << 20;
/// Of the room that the disk would have without the history, it leaves all but one part in this many.
const DISK_SHARE: u64 = 8;
const LEAST_CAP_BYTES: u64 = 1 << 20;

pub struct Options {
    pub folder: PathBuf,
    /// The intake's index.
    pub stream: u8,
    /// Tells this run from any other.
    pub random: u64,
    pub retention: Duration,
    pub max_disk_bytes: u64,
}

/// Clones share the thread.
#[derive(Clone)]
pub struct Recorder(Arc<Shared>);

struct Shared {
    options: Options,
    /// The present [`Source::run`].
    run: AtomicU64,
    queue: Mutex<Queue>,
    thread: OnceLock<Thread>,
    /// How far the file has come in each source.
    written: watch::Sender<Vec<Cursor>>,
    expired_ms: AtomicU64,
    disk_bytes: AtomicU64,
    failures: AtomicU64,
}

#[derive(Default)]
struct Queue {
    records: Vec<Record>,
    bytes: usize,
    /// When records were lost.
    lost_ms: Option<Range>,
    copied: Vec<Rows>,
    /// Each is told when all before it has been written, or is dropped if that failed.
    waiters: Vec<oneshot::Sender<()>>,
    saw_damage: bool,
    is_idle: bool,
    is_ending: bool,
}

impl Queue {
    fn lose(&mut self, times_ms: Range) {
        self.lost_ms =
            Some(self.lost_ms.unwrap_or(times_ms).including(times_ms.first).including(times_ms.last));
    }
}

impl Recorder {
    /// `done` tells how far the intake's own stream is done.
    pub fn start(options: Options, done: impl Fn() -> Position + Send + 'static) -> Result<Self> {
        let packer = Packer::new(wall_ms(), options.random, options.stream);
        let (queue, thread, written, expired_ms, disk_bytes, failures) = Default::default();
        let run = packer.run().0.into();
        let shared =
            Arc::new(Shared { options, run, queue, thread, written, expired_ms, disk_bytes, failures });
        let writer = Writer {
            shared: Arc::clone(&shared),
            packer,
            store: None,
            eviction: Eviction::default(),
            cap: shared.options.max_disk_bytes,
            started: (Instant::now(), wall_ms()),
            next_upkeep: Instant::now(),
            is_evicting: false,
            is_failing: false,
        };
        let handle = thread::Builder::new().name("history".into()).spawn(move || writer.run(done))?;
        shared.thread.get_or_init(|| handle.thread().clone());
        Ok(Self(shared))
    }

    /// It never blocks for longer than it takes to swap two lists.
    pub fn record(&self, id: PurgeId, request: Request) {
        let record = Record { spot: Spot::new(wall_ms(), id), request };
        let mut queue = self.0.queue.lock();
        if queue.bytes > MEMORY_BYTES {
            return queue.lose(Range::at(record.spot.at_ms));
        }
        queue.bytes += size_of::<Record>() + record.request.keys.bytes();
        queue.records.push(record);
        if std::mem::take(&mut queue.is_idle) {
            drop(queue);
            self.0.thread.wait().unpark();
        }
    }

    /// The file's size, and how many writes have failed.
    pub fn usage(&self) -> (u64, u64) {
        (self.0.disk_bytes.load(Relaxed), self.0.failures.load(Relaxed))
    }

    /// Sees all that was recorded before the call.
    pub async fn search(&self, mut query: Query) -> Result<Findings> {
        // A file that cannot be written lacks records, so it gives no answer.
        self.write(|_| ()).await?;
        let (run, expired_ms) = (Source(self.0.run.load(Relaxed)), self.0.expired_ms.load(Relaxed));
        query.since_ms = query.since_ms.max(expired_ms);
        self.read(move |store| store.search(&query, run, expired_ms)).await
    }

    /// One purge, with so many bytes of its keys.
    pub async fn find(&self, publisher: String, id: PurgeId, key_bytes: usize) -> Result<Option<Found>> {
        self.write(|_| ()).await?;
        self.read(move |store| store.find(&publisher, id, key_bytes)).await
    }

    /// What to ask of another intake that holds the stream.
    pub async fn wanted(&self, stream: u8, lane: Lane) -> Result<Wanted> {
        let mut held = self.0.written.subscribe().wait_for(|held| !held.is_empty()).await?.clone();
        held.retain(|cursor| (cursor.source.stream(), cursor.source.lane()) == (stream, lane));
        Ok(Wanted { stream, lane, held })
    }

    /// Waits until there are some.
    pub async fn rows_for(&self, wanted: Wanted) -> Result<Rows> {
        let (wanted, mut written) = (Arc::new(wanted), self.0.written.subscribe());
        loop {
            written.wait_for(|cursors| cursors.iter().any(|cursor| wanted.after(cursor).is_some())).await?;
            let asked = Arc::clone(&wanted);
            let rows = self.read(move |store| store.rows_for(&asked)).await?;
            if !rows.is_empty() {
                return Ok(rows);
            }
            written.changed().await?;
        }
    }

    /// Keeps another intake's reply to [`Self::wanted`].
    pub async fn keep(&self, rows: Rows) -> Result<()> {
        self.write(|queue| queue.copied.push(rows)).await
    }

    /// Writes the rest, and marks this run as whole.
    pub async fn end(&self) -> Result<()> {
        self.write(|queue| queue.is_ending = true).await
    }

    async fn write(&self, add: impl FnOnce(&mut Queue)) -> Result<()> {
        let (waiter, written) = oneshot::channel();
        {
            let mut queue = self.0.queue.lock();
            anyhow::ensure!(!queue.is_ending, "the history is closed");
            add(&mut queue);
            queue.waiters.push(waiter);
        }
        self.0.thread.wait().unpark();
        written.await.context("the history cannot be written")
    }

    async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Store) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let shared = Arc::clone(&self.0);
        let outcome = spawn_blocking(move || read(&Store::snapshot(&shared.options.folder)?)).await?;
        outcome.inspect_err(|error| self.0.queue.lock().saw_damage |= is_damage(error))
    }
}

struct Writer {
    shared: Arc<Shared>,
    packer: Packer,
    store: Option<Store>,
    eviction: Eviction,
    cap: u64,
    /// By both clocks.
    started: (Instant, u64),
    next_upkeep: Instant,
    is_evicting: bool,
    is_failing: bool,
}

impl Writer {
    fn run(mut self, done: impl Fn() -> Position) {
        let mut spare = Vec::new();
        loop {
            let Queue { mut records, lost_ms, copied, waiters, saw_damage, is_ending, .. } = {
                let mut queue = self.shared.queue.lock();
                let (is_idle, is_ending) = (queue.records.is_empty(), queue.is_ending);
                std::mem::replace(
                    &mut *queue,
                    Queue { records: spare, is_idle, is_ending, ..Queue::default() },
                )
            };
            if saw_damage {
                self.begin_again("is damaged");
            }
            records.drain(..).for_each(|record| self.packer.add(&record));
            spare = records;
            let now_ms = wall_ms();
            self.packer.add_done(now_ms, done().0);
            let rows = match is_ending {
                true => self.packer.end(now_ms),
                false => self.packer.take_rows(
                    now_ms,
                    MEMORY_BYTES.min(self.cap as usize / 8),
                    !waiters.is_empty(),
                ),
            };
            if self.commit(rows, lost_ms, copied) {
                waiters.into_iter().for_each(|waiter| _ = waiter.send(()));
            }
            if is_ending {
                return;
            }
            thread::park_timeout(WRITE_INTERVAL);
        }
    }

    /// Returns whether it succeeded. If not, the loss is noted by the next commit that does.
    fn commit(&mut self, rows: Vec<Row>, lost_ms: Option<Range>, copied: Vec<Rows>) -> bool {
        let gaps = lost_ms.map(|times_ms| Gap { owner: owner::TAIL.into(), times_ms });
        let own = Rows { rows, gaps: gaps.into_iter().collect() };
        let outcome = self.write([&own].into_iter().chain(&copied));
        if let Err(error) = &outcome {
            let mut queue = self.shared.queue.lock();
            let lost = own.rows.iter().filter(|row| owner::has_records(&row.owner));
            lost.map(|row| row.times_ms).chain(lost_ms).for_each(|times_ms| queue.lose(times_ms));
            drop(queue);
            self.packer.put_back(own.rows.into_iter().filter(|row| row.owner == owner::START));
            self.shared.failures.fetch_add(1, Relaxed);
            self.recover(error);
        }
        self.is_failing = outcome.is_err();
        outcome.is_ok()
    }

    fn write<'a>(&mut self, batches: impl Iterator<Item = &'a Rows>) -> Result<()> {
        let Options { folder, retention, max_disk_bytes, .. } = &self.shared.options;
        let store = match &mut self.store {
            Some(store) => store,
            none => {
                // URLs can hold secrets.
                fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
                none.insert(Store::open(folder)?)
            }
        };
        let is_upkeep_due = Instant::now() >= self.next_upkeep;
        if is_upkeep_due {
            self.next_upkeep = Instant::now() + UPKEEP_INTERVAL;
            // A wall clock that leaps ahead must not expire everything.
            let now_ms = wall_ms().min(self.started.1 + self.started.0.elapsed().as_millis() as u64);
            self.shared.expired_ms.store(now_ms.saturating_sub(retention.as_millis() as u64), Relaxed);
            let (disk, (_, file)) = (rustix::fs::statvfs(folder)?, store.size()?);
            let share = (disk.f_bavail * disk.f_frsize + file) / DISK_SHARE;
            self.cap = share.min(*max_disk_bytes).max(LEAST_CAP_BYTES);
            self.shared.disk_bytes.store(file, Relaxed);
            store.expire(self.shared.expired_ms.load(Relaxed))?;
        }
        let mut batches = batches.filter(|batch| !batch.is_empty() || !batch.gaps.is_empty()).peekable();
        if is_upkeep_due || self.is_evicting || batches.peek().is_some() {
            self.is_evicting = self.eviction.step(store, self.cap)?;
        }
        for batch in batches {
            store.add(batch)?;
            self.shared.written.send_replace(store.cursors()?);
        }
        Ok(())
    }

    fn recover(&mut self, error: &anyhow::Error) {
        if is_damage(error) {
            self.begin_again("is damaged");
        } else if code(error) == Some(ErrorCode::DiskFull)
            && self.shared.disk_bytes.load(Relaxed) > LEAST_CAP_BYTES
        {
            // Even deleting rows needs room, and the log comes first.
            self.begin_again("is on a full disk");
        } else if !self.is_failing {
            let (folder, error) = (self.shared.options.folder.display(), format!("{error:#}"));
            tracing::error!(%folder, error, "cannot write the history of purges; purges go on");
        }
    }

    fn begin_again(&mut self, cause: &str) {
        let folder = &self.shared.options.folder;
        tracing::error!(folder = %folder.display(), "the history of purges {cause}, so it is deleted and copied afresh");
        self.store = None;
        self.shared.disk_bytes.store(0, Relaxed);
        self.shared.written.send_replace(Vec::new());
        for suffix in ["", "-wal", "-shm"] {
            _ = fs::remove_file(folder.join(format!("{FILE_NAME}{suffix}")));
        }
        // Only the copy has what this run has written so far, so what follows must be a new run.
        self.packer = Packer::new(wall_ms(), self.shared.options.random, self.shared.options.stream);
        self.shared.run.store(self.packer.run().0, Relaxed);
    }
}

fn code(error: &anyhow::Error) -> Option<ErrorCode> {
    error.downcast_ref().and_then(rusqlite::Error::sqlite_error_code)
}

fn is_damage(error: &anyhow::Error) -> bool {
    matches!(code(error), Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase))
        || error.is::<lz4_flex::block::DecompressError>()
}
