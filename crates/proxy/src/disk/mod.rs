//! The copies on disk. Memory writes through to it, and reads from it what it lacks.
//!
//! Any write may be dropped, lost or undone, so none is relied on to replace an older record. A record carries a stamp
//! with one key, which stands for its name, and is revoked by a purge of that key in this edge's own gate.

mod inherited;
mod journal;
mod recall;
mod record;
mod ring;
mod witness;

use std::collections::HashMap;
use std::fs::remove_file;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use larkspur_gate::Gate;
use larkspur_keys::PublisherKeys;
use larkspur_runtime::Clock;
use larkspur_types::{Fingerprint, Purge};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SetOnce};
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::journal::{PATIENCE, PurgeJournal, SYNC_INTERVAL};
use self::record::DiskRecord;
use self::ring::{DiskRing, MayBlock};
use self::witness::JournalWitness;
use crate::EdgeSettings;
use crate::cache::{BodyLoan, CacheKey, MemoryBudget, Objects, Resource};
use crate::rules::partition::Partition;

/// How long the edge waits for the disk when it starts and stops.
const START_PATIENCE: Duration = Duration::from_secs(7);
/// Enough reads at once to keep a solid-state disk busy.
const READ_THREADS: usize = 64;
const MAX_READS: usize = 1024;
/// A longer record is read by another thread even if the kernel has it, so that it delays no hits.
const MAX_INLINE_BYTES: u32 = 256 << 10;

pub struct DiskCache {
    ring: Arc<DiskRing>,
    pub journal: PurgeJournal,
    gate: Gate,
    pub clock: Clock,
    /// What is on its way from or to the disk, by name. A write takes the place of a read, which is then out of date.
    transfers: Mutex<HashMap<CacheKey, DiskTransfer, ahash::RandomState>>,
    writes: mpsc::Sender<(CacheKey, Arc<DiskRecord>, OwnedSemaphorePermit)>,
    /// The most bytes that may wait to be written, and the most that may be being read.
    room: u32,
    write_room: Arc<Semaphore>,
    read_room: Semaphore,
    read_turns: Arc<Semaphore>,
    /// This runtime is never dropped, since dropping would wait for any read that hangs.
    read_threads: &'static Runtime,
    /// A reader has waited in vain, so no other does until a read from the disk itself ends.
    is_stalled: AtomicBool,
    pub counts: DiskCounts,
}

#[derive(Clone, Default)]
pub struct DiskCounts {
    pub reads: Counter,
    pub writes: Counter,
    pub written_bytes: Counter,
    pub skipped: Counter,
    pub errors: Counter,
}

#[derive(Default)]
struct DiskAnswer {
    record: Option<DiskRecord>,
    /// The ring will soon overwrite the record.
    is_near_its_end: bool,
    /// Keep it until the store counts the record.
    _loan: BodyLoan,
}

/// Set to `None` if the disk could not say what it has.
type Recalled = SetOnce<Option<Arc<Resource>>>;

#[derive(Clone)]
enum DiskTransfer {
    Reading(Arc<Recalled>),
    Writing(Arc<DiskRecord>),
}

/// A copy's name on disk. Unlike its key in memory, it is the same in every process: it has the host's owner and origin
/// in place of the table's generation epoch.
pub fn name(key: &[u8], publisher: &PublisherKeys, origin: &http::Uri) -> CacheKey {
    let mut source = publisher.digest();
    source.add(origin.scheme_str().unwrap_or_default().as_bytes());
    source.add(origin.authority().map_or("", |it| it.as_str()).as_bytes());
    [&source.finish().to_le_bytes(), &key[size_of::<u64>()..]].concat().into()
}

/// Runs what may hang on a thread of its own, and leaves it behind if it does.
fn unless_hung<T: Send + 'static>(work: impl FnOnce() -> io::Result<T> + Send + 'static) -> io::Result<T> {
    let (sender, outcome) = mpsc::channel();
    thread::spawn(move || sender.send(work()));
    outcome.recv_timeout(START_PATIENCE).unwrap_or(Err(ErrorKind::TimedOut.into()))
}

/// Keeps a later process from trusting the records, since nothing is noted while the edge runs without its disk.
fn forsake(journal: &Path, copies: &Path) -> Result<()> {
    let is_gone = |path| remove_file(path).is_ok() || matches!(Path::try_exists(path), Ok(false));
    if !is_gone(journal) && remove_file(copies).is_err() {
        let failure = || format!("cannot remove {}, or write to /dev/shm", journal.display());
        JournalWitness::create(journal).with_context(failure)?;
    }
    Ok(())
}

impl DiskCache {
    /// `None` if there is to be no disk, or it has failed. A wrong setting is an error.
    pub fn open(
        settings: &EdgeSettings,
        room: usize,
        gate: &Gate,
        clock: &Clock,
        counts: &DiskCounts,
    ) -> Result<Option<Arc<Self>>> {
        let Some(data) = &settings.data else { return Ok(None) };
        let (path, journal_path) =
            (settings.disk.as_ref().unwrap_or(data).join("larkspur-copies"), data.join("disk-journal"));
        let without = || forsake(&journal_path, &path).map(|()| None);
        if settings.disk_mib == 0 {
            return without();
        }
        let (paths, bytes, restored, now) =
            ([path.clone(), journal_path.clone()], settings.disk_mib << 20, gate.clone(), clock.now());
        let (journal, ring) = match unless_hung(move || {
            PurgeJournal::open(&paths[1], DiskRing::open(&paths[0], bytes)?, restored, now)
        }) {
            Ok(opened) => opened,
            Err(error) => match error.kind() {
                ErrorKind::WouldBlock => {
                    bail!("another edge is using {} or {}", path.display(), data.display())
                }
                ErrorKind::PermissionDenied | ErrorKind::NotADirectory | ErrorKind::AlreadyExists => {
                    bail!("cannot write {} or {}: {error}", path.display(), journal_path.display())
                }
                _ => {
                    tracing::error!(%error, ?path, "cannot open the disk, so copies are kept in memory alone");
                    counts.errors.inc();
                    return without();
                }
            },
        };
        let ((writes, queue), room) = (mpsc::channel(), room.min(u32::MAX as usize));
        let read_threads = Builder::new_current_thread()
            .max_blocking_threads(READ_THREADS)
            .thread_name("disk-read")
            .build()?;
        let disk = Arc::new(Self {
            ring,
            journal,
            gate: gate.clone(),
            clock: clock.clone(),
            transfers: Mutex::default(),
            writes,
            room: room as u32,
            write_room: Semaphore::new(room).into(),
            read_room: Semaphore::new(room),
            read_turns: Semaphore::new(MAX_READS).into(),
            read_threads: Box::leak(read_threads.into()),
            is_stalled: false.into(),
            counts: counts.clone(),
        });
        let (writer, syncer) = (Arc::clone(&disk), Arc::clone(&disk));
        let write = move || queue.into_iter().for_each(|(name, record, _room)| writer.write(&name, &record));
        let sync = move || {
            loop {
                thread::sleep(SYNC_INTERVAL);
                syncer.journal.sync();
                syncer.counted(syncer.ring.sync());
            }
        };
        thread::Builder::new().name("disk-write".into()).spawn(write)?;
        thread::Builder::new().name("disk-sync".into()).spawn::<_, ()>(sync)?;
        Ok(Some(disk))
    }

    /// Finishes the writes that are queued.
    pub fn close(self: Arc<Self>) {
        let closed = unless_hung(move || {
            self.journal.close(&self.ring);
            drop(self.read_threads.block_on(self.write_room.acquire_many(self.room)));
            self.ring.sync()
        });
        if let Err(error) = closed {
            tracing::warn!(%error, "cannot close the disk, which may cost fetches after the next start");
        }
    }

    fn counted<T>(&self, outcome: io::Result<T>) -> Option<T> {
        if let Err(error) = &outcome
            && (self.counts.errors.inc() + 1).is_power_of_two()
        {
            tracing::warn!(%error, errors = self.counts.errors.get(), "the disk has failed, which costs fetches");
        }
        outcome.ok()
    }

    pub fn key_of(&self, name: &[u8]) -> Fingerprint {
        Fingerprint::from_hash(xxh3_64_with_seed(name, self.ring.id))
    }

    /// Kills every record of this name so far, wherever it is.
    pub fn revoke(&self, name: &[u8]) {
        let key = self.key_of(name);
        self.gate.apply([Purge::new(key, false)], self.clock.now());
        self.journal.note(key);
    }

    /// Queues a record, unless the disk is too far behind. Call it under the store's lock.
    pub fn save(&self, name: CacheKey, objects: &Objects) -> bool {
        let bytes = name.len() + objects.iter().map(|object| object.bytes()).sum::<usize>();
        let Ok(room) =
            Arc::clone(&self.write_room).try_acquire_many_owned(bytes.try_into().unwrap_or(u32::MAX))
        else {
            self.counts.skipped.inc();
            return false;
        };
        let stamp = self.gate.begin_fetch(self.clock.now(), [self.key_of(&name)]).finish([], None);
        let record = Arc::new(DiskRecord { stamp, objects: objects.clone(), has_own_rules: true });
        self.transfers.lock().insert(Arc::clone(&name), DiskTransfer::Writing(Arc::clone(&record)));
        self.writes.send((name, record, room)).is_ok()
    }

    fn write(&self, name: &CacheKey, record: &Arc<DiskRecord>) {
        // `explain` cannot guess a child's partition, so the latest is also found without it.
        let names = [Some(&name[..]), Partition::stem(name)].into_iter().flatten();
        let hashes = Vec::from_iter(names.map(|name| self.key_of(name).to_bits()));
        let strides = || self.ring.head.load(Relaxed) / self.ring.stride();
        let before = strides();
        record.encode(name, self.clock.now(), |parts| {
            if self.counted(self.ring.append(&hashes, parts)).is_some() {
                self.counts.written_bytes.inc_by(parts.iter().map(|part| part.len() as u64).sum());
                self.counts.writes.inc();
            }
        });
        if strides() > before {
            self.journal.note_head();
        }
        self.end_transfer(name, |it| matches!(it, DiskTransfer::Writing(it) if Arc::ptr_eq(it, record)));
    }

    /// Removes a finished transfer. Returns false if a later write has taken its place.
    fn end_transfer(&self, name: &[u8], is_own: impl Fn(&DiskTransfer) -> bool) -> bool {
        let mut transfers = self.transfers.lock();
        transfers.get(name).is_some_and(is_own) && transfers.remove(name).is_some()
    }

    async fn on_read_thread<T: Send + 'static>(
        &self,
        read: impl FnOnce(&DiskRing) -> io::Result<T> + Send + 'static,
    ) -> Option<T> {
        let ring = Arc::clone(&self.ring);
        let outcome = self.read_threads.spawn_blocking(move || read(&ring)).await.ok()?;
        self.is_stalled.store(false, Relaxed);
        self.counted(outcome)
    }

    /// Reads the live record under this name, if `is_wanted` accepts the name that it was written under. `None` if the
    /// disk could not tell.
    async fn read(
        &self,
        name: &[u8],
        is_wanted: impl Fn(&[u8]) -> bool,
        budget: &MemoryBudget,
        publisher: Fingerprint,
    ) -> Option<DiskAnswer> {
        let hash = self.key_of(name).to_bits();
        let entry = match self.ring.find(hash, MayBlock::No) {
            Ok(entry) => entry,
            Err(_) => self.on_read_thread(move |ring| ring.find(hash, MayBlock::Yes)).await?,
        };
        let Some(entry) = entry else { return Some(DiskAnswer::default()) };
        let loan = budget.lend(publisher, entry.length as usize).await?;
        let _room = (entry.length <= self.room).then(|| self.read_room.acquire_many(entry.length))?.await;
        // Readers may have taken the room while this read waited for its turn.
        loan.is_covered().then_some(())?;
        // This thread allocates it, since the allocator gives a thread's memory back only when that thread asks.
        let mut bytes = vec![0; entry.length as usize];
        if entry.length > MAX_INLINE_BYTES || self.ring.read(entry, &mut bytes, MayBlock::No).is_err() {
            bytes = self
                .on_read_thread(move |ring| ring.read(entry, &mut bytes, MayBlock::Yes).map(|()| bytes))
                .await?;
        }
        if !is_wanted(DiskRecord::name_in(&bytes)) {
            return Some(DiskAnswer::default());
        }
        let (now, adopt) = (self.clock.now(), |bytes| budget.adopt(publisher, bytes));
        let record = DiskRecord::decode(bytes, &self.gate, now, self.journal.doubted_until(), adopt)?;
        Some(DiskAnswer { record, is_near_its_end: self.ring.is_near_its_end(entry), _loan: loan })
    }

    async fn in_time<T>(&self, reading: impl Future<Output = T>) -> Option<T> {
        // What the kernel has in its cache comes at once.
        let patience = if self.is_stalled.load(Relaxed) { Duration::from_millis(1) } else { PATIENCE };
        let outcome = timeout(patience, reading).await.map_err(io::Error::from);
        self.counted(outcome.inspect_err(|_| _ = self.is_stalled.fetch_or(patience == PATIENCE, Relaxed)))
    }
}
