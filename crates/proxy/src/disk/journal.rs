//! The purges that this edge makes for itself. No intake can repeat them after a crash, and the gate's checkpoint may be
//! seconds old, so they are written to a file of their own.
//!
//! The file is a [`JournalHeader`], and then a circle of rows: a purge's number, its key, and its time in the gate.
//! No reader waits for a sync. So the next process believes that the file is complete only if its [`JournalWitness`] says
//! so. Without that, as after any reboot, each earlier record is revalidated.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, Thread};
use std::time::Duration;

use larkspur_gate::Gate;
use larkspur_gate::raw::random;
use larkspur_runtime::boot_time;
use larkspur_types::{Fingerprint, Purge, Time};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

use super::ring::{DiskRing, SEALED_BYTES, open_locked, seal, unseal};
use super::witness::JournalWitness;

/// How long a reader waits for the disk.
pub const PATIENCE: Duration = Duration::from_secs(2);
pub const SYNC_INTERVAL: Duration = Duration::from_secs(5);
const ROWS: usize = 1 << 18;

pub struct PurgeJournal {
    gate: Gate,
    file: Arc<JournalFile>,
    writer: Thread,
}

#[derive(Clone, Copy, Default)]
struct JournalHeader {
    ring_head: u64,
    /// A number that each process draws.
    writer: u64,
    /// In the gate's time. A record that is no later may have been revoked by a purge that is lost.
    doubted_until: Time,
}

impl JournalHeader {
    fn from_words([ring_head, writer, doubted_until]: [u64; 3]) -> Self {
        Self { ring_head, writer, doubted_until: Time::from_nanos(doubted_until) }
    }

    fn write(self, file: &File, ring: &DiskRing) -> io::Result<()> {
        let words = [ring.head.load(Relaxed), self.writer, self.doubted_until.as_nanos()];
        file.write_all_at(&seal(words, ring.id), 0)
    }
}

#[derive(Default)]
struct JournalBacklog {
    purges: HashMap<Fingerprint, Time>,
    /// A reader has waited in vain, so no other does until the backlog is empty.
    is_stalled: bool,
    /// The file may lack a purge for good.
    is_incomplete: bool,
}

struct SavedJournal {
    header: JournalHeader,
    /// When the gate's checkpoint began, and the keys that were purged since.
    checkpoint: Time,
    lacking: Vec<Fingerprint>,
    next: u64,
}

impl SavedJournal {
    /// `None` if it is damaged, or does not go with this ring and checkpoint.
    fn read(bytes: &[u8], id: u64, gate: &Gate) -> Option<Self> {
        let checkpoint = gate.tables().epochs().to_inherit(Time::ZERO).get(1)?.1;
        let rows = bytes.chunks(SEALED_BYTES).map(|row| unseal(row, id)).collect::<Option<Vec<_>>>()?;
        let (&header, rows) = rows.split_first().filter(|(_, rows)| rows.len() == ROWS)?;
        let lacking = rows.iter().filter(|&&[.., time]| time >= checkpoint.as_nanos());
        let lacking = lacking.map(|&[_, key, _]| Fingerprint::from_hash(key)).collect();
        let (header, next) = (JournalHeader::from_words(header), rows.iter().max()?[0] + 1);
        // If the checkpoint has the oldest purge here, it has those that were overwritten.
        (rows.iter().min()?[2] < checkpoint.as_nanos()).then_some(Self { header, checkpoint, lacking, next })
    }
}

struct JournalFile {
    file: File,
    header: JournalHeader,
    witness: Option<JournalWitness>,
    /// The witness changes only under this lock, and is withdrawn before a reader passes a purge that is not written.
    backlog: watch::Sender<JournalBacklog>,
    /// The next purge's number, or `None` once the file is closed. It is locked during writes.
    next: Mutex<Option<u64>>,
}

impl JournalFile {
    fn write_backlog(&self, ring: &DiskRing, next: &mut u64) {
        let batch = self.backlog.borrow().purges.clone();
        let mut purges = Vec::from_iter(&batch);
        purges.sort_unstable_by_key(|&(_, time)| time);
        let written = purges.into_iter().try_for_each(|(key, time)| {
            let number = std::mem::replace(next, *next + 1);
            let row = seal([number, key.to_bits(), time.as_nanos()], ring.id);
            self.file.write_all_at(&row, (1 + number % ROWS as u64) * SEALED_BYTES as u64)
        });
        self.note_any_failure(written.and_then(|()| self.header.write(&self.file, ring)));
        self.backlog.send_modify(|left| {
            left.purges.retain(|key, time| batch.get(key) != Some(time));
            if left.purges.is_empty() && std::mem::take(&mut left.is_stalled) && !left.is_incomplete {
                self.witness.iter().for_each(|witness| witness.vouch(self.header.writer));
            }
        });
    }

    fn note_any_failure(&self, outcome: io::Result<()>) {
        let Err(error) = outcome else { return };
        self.backlog.send_modify(|backlog| {
            if !std::mem::replace(&mut backlog.is_incomplete, true) {
                self.witness.iter().for_each(JournalWitness::withdraw);
                tracing::warn!(%error, "cannot write the disk's journal, so the next start will revalidate the copies");
            }
        });
    }
}

impl PurgeJournal {
    /// Applies what the gate lacks. It empties the ring if the journal does not go with it.
    pub fn open(path: &Path, mut ring: DiskRing, gate: Gate, now: Time) -> io::Result<(Self, Arc<DiskRing>)> {
        let (mut file, mut bytes, mut next) = (open_locked(path)?, Vec::new(), 1);
        let mut header = JournalHeader { writer: random(), ..JournalHeader::default() };
        file.read_to_end(&mut bytes)?;
        if let Some(saved) = SavedJournal::read(&bytes, ring.id, &gate) {
            gate.apply(saved.lacking.into_iter().map(|key| Purge::new(key, false)), now);
            // An old copy of the ring must not bring back what has been overwritten since.
            if ring.head.load(Relaxed) < saved.header.ring_head {
                ring.head.store(saved.header.ring_head + ring.stride(), Relaxed);
            }
            (next, header.doubted_until) = (saved.next, saved.header.doubted_until);
            if !JournalWitness::vouches_for(path, saved.header.writer) {
                tracing::info!(
                    "the machine has rebooted or the disk has lost writes, so each copy will be revalidated once"
                );
                header.doubted_until = header.doubted_until.max(saved.checkpoint);
            }
            header.write(&file, &ring)?;
        } else {
            tracing::info!("the disk starts empty, since it has no journal and checkpoint that go with it");
            ring = ring.emptied()?;
            file.set_len(0)?;
            header.write(&file, &ring)?;
            file.write_all_at(&seal([0; 3], ring.id).repeat(ROWS), SEALED_BYTES as u64)?;
        }
        let warn = |error: &_| tracing::warn!(%error, "cannot write to /dev/shm, so a restart will count as a reboot");
        let witness =
            JournalWitness::create(path).inspect(|it| it.vouch(header.writer)).inspect_err(warn).ok();
        let (backlog, next, ring) = (watch::Sender::default(), Some(next).into(), Arc::new(ring));
        let file = Arc::new(JournalFile { file, header, witness, backlog, next });
        let (held, written) = (Arc::downgrade(&ring), Arc::clone(&file));
        let writer = thread::Builder::new().name("disk-journal".into()).spawn(move || {
            while let Some(ring) = held.upgrade() {
                written.next.lock().iter_mut().for_each(|next| written.write_backlog(&ring, next));
                drop(ring);
                thread::park_timeout(SYNC_INTERVAL);
            }
        })?;
        Ok((Self { gate, file, writer: writer.thread().clone() }, ring))
    }

    /// See [`JournalHeader::doubted_until`].
    pub fn doubted_until(&self) -> Time {
        self.file.header.doubted_until
    }

    /// Only a sync tells of a write that the kernel has had to drop. It blocks.
    pub fn sync(&self) {
        self.file.note_any_failure(self.file.file.sync_data());
    }

    /// Call it once no reader can get another reply. It blocks.
    pub fn close(&self, ring: &DiskRing) {
        let Some(mut next) = self.file.next.lock().take() else { return };
        self.file.write_backlog(ring, &mut next);
        self.sync();
    }

    /// Call it once the gate has a hard purge of the key.
    pub fn note(&self, key: Fingerprint) {
        // Checkpoints go by the machine's clock.
        let (time, mut outcome) = (self.gate.tables().epochs().time(boot_time()), Ok(()));
        self.file.backlog.send_if_modified(|JournalBacklog { purges, .. }| {
            if purges.len() < ROWS {
                purges.insert(key, time);
            } else {
                outcome = Err(io::Error::other("it has fallen too far behind"));
            }
            false
        });
        self.file.note_any_failure(outcome);
        self.writer.unpark();
    }

    /// Call it after each of the ring's strides.
    pub fn note_head(&self) {
        self.writer.unpark();
    }

    /// Waits until no crash can lose the purges of these keys unnoticed.
    pub async fn recorded(&self, keys: impl FnOnce() -> Vec<Fingerprint>) {
        let JournalFile { backlog, witness, .. } = &*self.file;
        if backlog.borrow().purges.is_empty() {
            return;
        }
        let keys = keys();
        let is_done =
            |it: &JournalBacklog| it.is_stalled || !keys.iter().any(|key| it.purges.contains_key(key));
        if timeout(PATIENCE, backlog.subscribe().wait_for(is_done)).await.is_err() {
            backlog.send_modify(|it| {
                if !it.purges.is_empty() {
                    witness.iter().for_each(JournalWitness::withdraw);
                    it.is_stalled = true;
                }
            });
        }
    }
}
