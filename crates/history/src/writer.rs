//! The thread that writes the file. Purges never wait for it, and go on if it fails.

use std::fs;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rusqlite::ErrorCode;
use tokio::sync::{oneshot, watch};

use crate::clock::{AgreedClock, Moment};
use crate::eviction::{Eviction, HistoryReach};
use crate::expiry::ExpiryClock;
use crate::ledger::{Claim, RunLedger};
use crate::marks::Mark;
use crate::packer::Packer;
use crate::record::wall_ms;
use crate::records::Records;
use crate::room::DiskRoom;
use crate::row::{CopyLane, Gap, Range, Row, RowSource, Rows, SourceCursor, owner};
use crate::store::{FILE_NAME, HistoryStore, WrongChecksum};

/// The longest that a record waits to be written. The first after a pause does not wait.
/// Each commit is copied too, and both cost far more than the records in them.
const WRITE_INTERVAL: Duration = Duration::from_millis(100);
/// So many bytes of records are written at once, while they are still in the processor's cache.
pub(crate) const BATCH_BYTES: usize = 1 << 20;
const EVICTION_INTERVAL: Duration = Duration::from_millis(20);
const UPKEEP_INTERVAL: Duration = Duration::from_secs(1);
/// How often the disk is measured. The log waits this long for the reserve.
const LOOK_INTERVAL: Duration = Duration::from_millis(200);
/// For records that wait for a slow or full disk.
pub(crate) const MEMORY_BYTES: usize = 64 << 20;
/// For those that wait to be filed. Less would write a row for each publisher more often.
const UNFILED_BYTES: usize = 8 << 20;

pub struct HistoryOptions {
    pub folder: PathBuf,
    /// The intake's index.
    pub stream: u8,
    pub city: String,
    /// Tells this run from any other.
    pub random: u64,
    pub retention: Duration,
    pub max_disk_bytes: u64,
}

/// What the thread shares with the [`crate::Recorder`].
pub(crate) struct WriterShared {
    pub options: HistoryOptions,
    /// The present run.
    pub run: AtomicU64,
    pub clock: Mutex<AgreedClock>,
    pub queue: Mutex<WriteQueue>,
    /// It is kept and passed on even if the file cannot be written.
    pub ledger: Mutex<RunLedger>,
    pub claim: Mutex<Claim>,
    pub done: Mutex<Vec<Mark>>,
    /// Idle connections to this run's file. Opening one costs more than most reads do.
    pub readers: Mutex<Vec<HistoryStore>>,
    /// How far the file has come in each source.
    pub written: watch::Sender<Vec<SourceCursor>>,
    /// The lanes of streams of which another intake has held every row, since this run ended.
    pub copied: watch::Sender<Vec<(u8, CopyLane)>>,
    pub expired_ms: AtomicU64,
    pub disk_bytes: AtomicU64,
    /// The most that the file may take, for the room on its disk.
    pub cap: AtomicU64,
    pub reach: Mutex<HistoryReach>,
    pub failures: AtomicU64,
    /// How often records of its own have been dropped, or left to wait for room, before they had a copy. Witnesses then
    /// adopt them.
    pub losses: AtomicU64,
    pub is_failing: AtomicBool,
    /// See [`DiskRoom::must_wait`].
    pub awaits_room: AtomicBool,
}

impl WriterShared {
    pub fn now_ms(&self) -> u64 {
        self.clock.lock().date_ms(Moment::now())
    }

    pub fn note_claim(&self, claim: Claim) {
        let mut latest = self.claim.lock();
        if std::mem::replace(&mut *latest, claim) != claim {
            self.ledger.lock().note_claim(RowSource(self.run.load(Relaxed)), claim);
        }
    }

    fn begin(&self, run: RowSource) {
        let (claim, mut ledger) = (self.claim.lock(), self.ledger.lock());
        ledger.begin(run, &self.options.city);
        ledger.note_claim(run, *claim);
        self.run.store(run.0, Relaxed);
    }
}

#[derive(Default)]
pub(crate) struct WriteQueue {
    pub records: Records,
    pub adopted: Vec<Records>,
    /// When records were lost.
    pub lost_ms: Option<Range>,
    /// Each with the run that asked for it.
    pub copied: Vec<(u64, Rows)>,
    /// Each is told when all before it has been written, or is dropped if that failed.
    pub waiters: Vec<oneshot::Sender<()>>,
    /// Whether they wait for every record, and not only for their copied rows.
    pub is_urgent: bool,
    pub saw_damage: bool,
    pub is_idle: bool,
    pub is_ending: bool,
}

impl WriteQueue {
    pub fn lose(&mut self, times_ms: Range) {
        self.lost_ms =
            Some(self.lost_ms.unwrap_or(times_ms).including(times_ms.first).including(times_ms.last));
    }
}

struct HistoryWriter {
    shared: Arc<WriterShared>,
    packer: Packer,
    store: Option<HistoryStore>,
    saved_ledger: RunLedger,
    eviction: Eviction,
    room: DiskRoom,
    next_look: Instant,
    /// With the last time that it was advanced.
    expiry: (ExpiryClock, Instant),
    next_upkeep: Instant,
    is_evicting: bool,
    /// How many rows with records of its own the last commit has put back.
    waiting_rows: usize,
}

pub(crate) fn start(options: HistoryOptions) -> Result<(Arc<WriterShared>, Thread)> {
    let packer = Packer::new(wall_ms(), options.random, options.stream);
    let (queue, done, readers, written, copied, expired_ms, disk_bytes, failures) = Default::default();
    let (run, clock, ledger, claim, is_failing, awaits_room, losses, reach) = Default::default();
    let shared = Arc::new(WriterShared {
        cap: options.max_disk_bytes.into(),
        losses,
        reach,
        options,
        run,
        clock,
        queue,
        ledger,
        claim,
        done,
        readers,
        written,
        copied,
        expired_ms,
        disk_bytes,
        failures,
        is_failing,
        awaits_room,
    });
    shared.begin(packer.run());
    let writer = HistoryWriter {
        shared: Arc::clone(&shared),
        packer,
        store: None,
        saved_ledger: RunLedger::default(),
        eviction: Eviction::default(),
        room: DiskRoom::new(shared.options.max_disk_bytes),
        next_look: Instant::now(),
        expiry: (ExpiryClock::at(u64::MAX), Instant::now()),
        next_upkeep: Instant::now(),
        is_evicting: false,
        waiting_rows: 0,
    };
    let handle = thread::Builder::new().name("history".into()).spawn(move || writer.run())?;
    Ok((shared, handle.thread().clone()))
}

impl HistoryWriter {
    fn run(mut self) {
        let mut spare = Records::default();
        loop {
            let WriteQueue {
                mut records,
                adopted,
                lost_ms,
                copied,
                waiters,
                is_urgent,
                saw_damage,
                is_ending,
                ..
            } = {
                let mut queue = self.shared.queue.lock();
                let (is_idle, is_ending) = (queue.records.is_empty(), queue.is_ending);
                std::mem::replace(
                    &mut *queue,
                    WriteQueue { records: spare, is_idle, is_ending, ..WriteQueue::default() },
                )
            };
            if saw_damage {
                self.begin_again("is damaged");
            }
            records.iter().for_each(|(spot, publisher, encoded)| self.packer.add(spot, publisher, encoded));
            records.clear(4 * BATCH_BYTES);
            spare = records;
            adopted.iter().for_each(|records| self.packer.adopt(records));
            let done = std::mem::take(&mut *self.shared.done.lock());
            done.into_iter().for_each(|mark| self.packer.add_done(mark));
            let now_ms = self.shared.now_ms();
            let cap = self.shared.cap.load(Relaxed) as usize;
            let rows = match is_ending {
                true => self.packer.end(now_ms),
                false => self.packer.take_rows(now_ms, UNFILED_BYTES.min(cap / 8), is_urgent),
            };
            let copied = copied.into_iter().filter(|(run, _)| *run == self.packer.run().0);
            let copied = copied.map(|(_, rows)| rows).collect();
            if self.commit(rows, lost_ms, copied) {
                waiters.into_iter().for_each(|waiter| _ = waiter.send(()));
            }
            if is_ending {
                return;
            }
            thread::park_timeout(if self.is_evicting { EVICTION_INTERVAL } else { WRITE_INTERVAL });
        }
    }

    /// Returns whether it succeeded. If not, its own rows wait for room, or else their loss is noted by the next commit that does.
    fn commit(&mut self, rows: Vec<Row>, lost_ms: Option<Range>, copied: Vec<Rows>) -> bool {
        let gaps = lost_ms.map(|times_ms| Gap { owner: owner::TAIL.into(), times_ms });
        let own = Rows { rows, gaps: gaps.into_iter().collect() };
        let (outcome, had_waiting) = (self.write(&own, &copied), std::mem::take(&mut self.waiting_rows));
        if let Err(error) = &outcome {
            let bytes: usize = own.rows.iter().map(|row| row.data.len() + size_of::<Row>()).sum();
            let may_wait = lacks_room(error) && bytes <= MEMORY_BYTES;
            // Adopted records are still in the spool.
            let waits =
                |row: &Row| row.owner == owner::START || may_wait && row.stream == self.shared.options.stream;
            let mut queue = self.shared.queue.lock();
            let lost = own.rows.iter().filter(|row| row.has_own_records() && !waits(row));
            self.waiting_rows = own.rows.iter().filter(|row| row.has_own_records() && waits(row)).count();
            let has_more = lost.clone().next().is_some() || self.waiting_rows > had_waiting;
            self.shared.losses.fetch_add(has_more.into(), Relaxed);
            lost.map(|row| row.times_ms).chain(lost_ms).for_each(|times_ms| queue.lose(times_ms));
            drop(queue);
            self.packer.put_back(own.rows.into_iter().filter(waits));
            self.shared.failures.fetch_add(1, Relaxed);
            self.recover(error);
        }
        self.shared.is_failing.store(outcome.is_err(), Relaxed);
        outcome.is_ok()
    }

    fn write(&mut self, own: &Rows, copied: &[Rows]) -> Result<()> {
        let HistoryOptions { folder, stream, retention, .. } = &self.shared.options;
        if self.store.is_none() {
            // URLs can hold secrets.
            fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        }
        if Instant::now() >= self.next_look {
            self.next_look = Instant::now() + LOOK_INTERVAL;
            self.room.look(folder)?;
            self.shared.cap.store(self.room.cap(), Relaxed);
            self.shared.awaits_room.store(self.room.must_wait(), Relaxed);
        }
        ensure!(!self.room.must_wait(), NoRoom);
        let store = match &mut self.store {
            Some(store) => store,
            none => {
                let store = HistoryStore::open(folder)?;
                self.saved_ledger = store.ledger()?;
                self.shared.ledger.lock().learn(&self.saved_ledger);
                let copies = store.cursors()?.into_iter().filter(|cursor| cursor.source.stream() != *stream);
                self.shared.clock.lock().copied_ms = copies.map(|cursor| cursor.last_ms).max();
                (self.expiry.0, self.next_upkeep) = (ExpiryClock::load(&store)?, Instant::now());
                none.insert(store)
            }
        };
        save_dispute(store, &self.shared.clock)?;
        let is_upkeep_due = Instant::now() >= self.next_upkeep;
        let (shown_ms, retention_ms) =
            (self.shared.clock.lock().passed_ms(Moment::now()), retention.as_millis() as u64);
        let (expiry, advanced) = &mut self.expiry;
        let ran_ms = advanced.elapsed().as_millis() as u64;
        *advanced += Duration::from_millis(ran_ms);
        expiry.advance(shown_ms, ran_ms, retention_ms);
        let records = own.rows.iter().filter(|row| row.has_own_records());
        records.for_each(|row| expiry.note_record(row.times_ms.first));
        expiry.save_if_due(store)?;
        self.shared.expired_ms.store(expiry.passed_ms.saturating_sub(retention_ms), Relaxed);
        if is_upkeep_due {
            self.next_upkeep = Instant::now() + UPKEEP_INTERVAL;
            self.shared.disk_bytes.store(store.size()?.1, Relaxed);
            store.expire(self.shared.expired_ms.load(Relaxed))?;
            let reach = store.reach(self.shared.now_ms(), retention_ms, self.shared.cap.load(Relaxed))?;
            *self.shared.reach.lock() = reach;
        }
        let changed = {
            let mut ledger = self.shared.ledger.lock();
            ledger.expire(self.shared.expired_ms.load(Relaxed));
            (*ledger != self.saved_ledger).then(|| ledger.clone())
        };
        if let Some(ledger) = changed {
            store.save_ledger(&ledger)?;
            self.saved_ledger = ledger;
        }
        let mut batches = [own]
            .into_iter()
            .chain(copied)
            .filter(|batch| !batch.is_empty() || !batch.gaps.is_empty())
            .peekable();
        if is_upkeep_due || self.is_evicting || batches.peek().is_some() {
            self.is_evicting = self.eviction.step(store, self.shared.cap.load(Relaxed))?;
        }
        if batches.peek().is_some() {
            store.commit(batches)?;
            self.shared.written.send_replace(store.cursors()?);
        }
        Ok(())
    }

    fn recover(&mut self, error: &anyhow::Error) {
        if is_damage(error) {
            self.begin_again("is damaged");
        } else if code(error) == Some(ErrorCode::DiskFull) && self.room.has_stayed_full() {
            // Even deleting rows needs room, and the log comes first.
            self.begin_again("is on a disk that has stayed full");
        } else if !self.shared.is_failing.load(Relaxed) {
            let (folder, error) = (self.shared.options.folder.display(), format!("{error:#}"));
            tracing::error!(%folder, error, "cannot write the history of purges; purges go on");
        }
    }

    fn begin_again(&mut self, cause: &str) {
        let folder = &self.shared.options.folder;
        tracing::error!(folder = %folder.display(), "the history of purges {cause}, so it is deleted and copied afresh");
        self.store = None;
        self.room = DiskRoom::new(self.shared.options.max_disk_bytes);
        self.shared.losses.fetch_add(1, Relaxed);
        self.shared.disk_bytes.store(0, Relaxed);
        self.shared.reach.lock().reach_s = 0;
        self.shared.written.send_replace(Vec::new());
        for suffix in ["", "-wal", "-shm"] {
            _ = fs::remove_file(folder.join(format!("{FILE_NAME}{suffix}")));
        }
        // Only the copy has what this run has written so far, so what follows must be a new run.
        let now_ms = self.shared.now_ms().max(self.packer.run().started_ms() + 1);
        self.packer = Packer::new(now_ms, self.shared.options.random, self.shared.options.stream);
        let mut readers = self.shared.readers.lock();
        readers.clear();
        self.shared.begin(self.packer.run());
    }
}

fn save_dispute(store: &HistoryStore, clock: &Mutex<AgreedClock>) -> Result<()> {
    let disputed_ms = clock.lock().disputed_ms;
    if let Some(times_ms) = disputed_ms {
        store.add_gap(&Gap { owner: owner::CLOCKS.into(), times_ms })?;
        clock.lock().disputed_ms.take_if(|it| *it == times_ms);
    }
    let latest_ms = clock.lock().latest_ms(Moment::now());
    latest_ms.map_or(Ok(()), |latest_ms| store.end_dispute_by(latest_ms))
}

#[derive(Debug, thiserror::Error)]
#[error("the disk is all but full, and what is left is for the log")]
struct NoRoom;

fn lacks_room(error: &anyhow::Error) -> bool {
    error.is::<NoRoom>() || code(error) == Some(ErrorCode::DiskFull)
}

fn code(error: &anyhow::Error) -> Option<ErrorCode> {
    error.downcast_ref().and_then(rusqlite::Error::sqlite_error_code)
}

pub(crate) fn is_damage(error: &anyhow::Error) -> bool {
    matches!(code(error), Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase))
        || error.is::<WrongChecksum>()
        || error.is::<lz4_flex::block::DecompressError>()
}
