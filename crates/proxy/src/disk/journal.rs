//! The purges that this edge makes for itself. No intake can repeat them after a crash, and the gate's checkpoint may be
//! seconds old, so they are synced to a file of their own.
//!
//! The file is a row with the ring's head, and then a circle of rows: a purge's number, its key, and its time in the gate.
//! The invariant is that the file has every purge that the checkpoint lacks, or else it or the ring shows that it may not.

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
use larkspur_runtime::boot_time;
use larkspur_types::{Fingerprint, Purge, Time};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

use super::ring::{DiskRing, SEALED_BYTES, open_locked, seal, unseal};

/// How long a reader waits for the disk.
pub const PATIENCE: Duration = Duration::from_secs(2);
pub const SYNC_INTERVAL: Duration = Duration::from_secs(5);
const ROWS: usize = 1 << 18;

pub struct PurgeJournal {
    gate: Gate,
    backlog: watch::Sender<Unsynced>,
    file: Arc<Mutex<JournalFile>>,
    writer: Thread,
}

#[derive(Clone, Default)]
struct Unsynced {
    purges: HashMap<Fingerprint, Time>,
    /// How many purges were left out for lack of room.
    dropped: usize,
    /// A reader has waited in vain, so no other does until a write ends.
    is_stalled: bool,
}

/// The keys that a restored gate lacks, the next purge's number, and the ring's head. `None` if a purge may be missing.
fn replay(bytes: &[u8], id: u64, gate: &Gate) -> Option<(Vec<Fingerprint>, u64, u64)> {
    let checkpoint = gate.tables().lineage().bequest(Time::ZERO).get(1)?.1.as_nanos();
    let rows = bytes.chunks(SEALED_BYTES).map(|row| unseal(row, id)).collect::<Option<Vec<_>>>()?;
    let (&[head, ..], rows) = rows.split_first().filter(|(_, rows)| rows.len() == ROWS)?;
    let lacking = rows.iter().filter(|&&[.., time]| time >= checkpoint);
    let keys = lacking.map(|&[_, key, _]| Fingerprint::from_hash(key)).collect();
    // If the checkpoint has the oldest purge here, it has those that were overwritten.
    (rows.iter().min()?[2] < checkpoint).then_some((keys, rows.iter().max()?[0] + 1, head))
}

fn append(file: &File, ring: &DiskRing, next: &mut u64, batch: &Unsynced) -> io::Result<()> {
    if batch.dropped > 0 {
        return Err(io::Error::other("it has fallen too far behind"));
    }
    let write = |row: u64, words| file.write_all_at(&seal(words, ring.id), row * SEALED_BYTES as u64);
    write(0, [ring.head.load(Relaxed), 0, 0])?;
    let mut purges = Vec::from_iter(&batch.purges);
    purges.sort_unstable_by_key(|&(_, time)| time);
    for (key, time) in purges {
        write(1 + *next % ROWS as u64, [*next, key.to_bits(), time.as_nanos()])?;
        *next += 1;
    }
    file.sync_data()
}

/// Keeps the next process from trusting the ring. The two files may be on different disks, and either will do.
fn void(file: &File, ring: &DiskRing) -> io::Result<()> {
    file.set_len(0).and_then(|()| file.sync_data()).or_else(|_| ring.disown())
}

struct JournalFile {
    file: File,
    next: u64,
    health: JournalHealth,
}

#[derive(PartialEq)]
enum JournalHealth {
    Whole,
    /// It lacks a purge, and neither file shows that yet.
    Incomplete,
    Void,
}

impl JournalFile {
    fn save(&mut self, ring: &DiskRing, batch: &Unsynced) {
        if self.health == JournalHealth::Whole
            && let Err(error) = append(&self.file, ring, &mut self.next, batch)
        {
            tracing::warn!(%error, "cannot write the disk's journal, so a restart will lose the copies");
            self.health = JournalHealth::Incomplete;
        }
        // If this fails, the next call tries again.
        if self.health == JournalHealth::Incomplete && void(&self.file, ring).is_ok() {
            self.health = JournalHealth::Void;
        }
    }
}

impl PurgeJournal {
    /// Applies what the gate lacks. It empties the ring if it cannot tell what that is.
    pub fn open(path: &Path, mut ring: DiskRing, gate: Gate, now: Time) -> io::Result<(Self, Arc<DiskRing>)> {
        let (mut file, mut bytes, mut next) = (open_locked(path)?, Vec::new(), 1);
        file.read_to_end(&mut bytes)?;
        if let Some((keys, number, head)) = replay(&bytes, ring.id, &gate) {
            gate.apply(keys.into_iter().map(|key| Purge::new(key, false)), now);
            // An old copy of the ring must not bring back what has been overwritten since.
            if ring.head.load(Relaxed) < head {
                ring.head.store(head + ring.stride(), Relaxed);
            }
            next = number;
        } else {
            tracing::info!("the disk starts empty, since it has no journal and checkpoint that go with it");
            ring = ring.emptied()?;
            file.set_len(0)?;
            file.write_all_at(&seal([0; 3], ring.id).repeat(1 + ROWS), 0)?;
        }
        let (ring, backlog) = (Arc::new(ring), watch::Sender::<Unsynced>::default());
        let file = Arc::new(Mutex::new(JournalFile { file, next, health: JournalHealth::Whole }));
        let (held, unsynced, written) = (Arc::downgrade(&ring), backlog.clone(), Arc::clone(&file));
        let writer = thread::Builder::new().name("disk-journal".into()).spawn(move || {
            while let Some(ring) = held.upgrade() {
                let batch = unsynced.borrow().clone();
                written.lock().save(&ring, &batch);
                unsynced.send_modify(|left| {
                    left.purges.retain(|key, time| batch.purges.get(key) != Some(time));
                    left.dropped -= batch.dropped;
                    left.is_stalled = false;
                });
                drop(ring);
                thread::park_timeout(SYNC_INTERVAL);
            }
        })?;
        Ok((Self { gate, backlog, file, writer: writer.thread().clone() }, ring))
    }

    /// Makes a last try, since the disk may have been repaired a moment ago. It blocks.
    pub fn close(&self, ring: &DiskRing) {
        let mut file = self.file.lock();
        let batch = self.backlog.borrow().clone();
        file.save(ring, &batch);
        if file.health == JournalHealth::Incomplete {
            tracing::error!("no disk can be written, so delete disk-journal before this edge starts again");
        }
    }

    /// Call it once the gate has a hard purge of the key.
    pub fn note(&self, key: Fingerprint) {
        // Checkpoints go by the machine's clock.
        let time = self.gate.tables().lineage().time(boot_time());
        self.backlog.send_if_modified(|Unsynced { purges, dropped, .. }| {
            if purges.len() < ROWS {
                purges.insert(key, time);
            } else {
                *dropped += 1;
            }
            false
        });
        self.writer.unpark();
    }

    /// Call it after each of the ring's strides.
    pub fn note_head(&self) {
        self.writer.unpark();
    }

    /// Waits until the purges of these keys are on the disk, unless that has stalled.
    pub async fn synced(&self, keys: impl FnOnce() -> Vec<Fingerprint>) {
        if self.backlog.borrow().purges.is_empty() {
            return;
        }
        let keys = keys();
        let is_done = |it: &Unsynced| it.is_stalled || !keys.iter().any(|key| it.purges.contains_key(key));
        if timeout(PATIENCE, self.backlog.subscribe().wait_for(is_done)).await.is_err() {
            self.backlog.send_modify(|it| it.is_stalled = !it.purges.is_empty());
        }
    }
}
