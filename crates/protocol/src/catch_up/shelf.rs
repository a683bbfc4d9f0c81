//! The chunks that a node can send: the latest in memory, and the rest in an edge's spool or an intake's log.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use bytes::Bytes;
use larkspur_types::Time;

use super::brief::View;
use super::chunk::Chunk;
use crate::bulk::{Blob, Label, Stock};
use crate::disk::SpoolJob;
use crate::frame::Frame;
use crate::position::Position;
use crate::timing::CHUNKS_KEPT_FOR;
use crate::wire::ChunkName;

/// About a sixth of a second at full speed. Most chunks are passed on within that.
pub(super) const MEMORY_BYTES: usize = 12 << 20;
/// A spool takes no more. That is about an hour of 40,000 purges a second.
const SPOOL_BYTES: u64 = 1 << 30;
/// No further read of a disk begins while so many are under way.
const MOST_READS: usize = 16;

struct Entry {
    after: Position,
    label: Label,
    in_memory: Option<Bytes>,
    /// The write may have failed, which the label shows when it is read.
    spooled_at: Option<u64>,
    /// Readers that have been offered it, and have yet to fetch it.
    owed: Vec<SocketAddr>,
}

#[derive(Default)]
pub(super) struct Shelf {
    /// By the last name of each. None lies within another.
    entries: BTreeMap<ChunkName, Entry>,
    /// The last name and the size of each chunk in memory, from the one that has been unused for longest.
    in_memory: VecDeque<(ChunkName, usize)>,
    memory_bytes: usize,
    /// The names that are being read, and where from, if that is the spool.
    reading: Vec<(ChunkName, Option<u64>)>,
    /// When the node last failed to supply each.
    unreadable: BTreeMap<ChunkName, Time>,
    /// The same for earlier failures, after which it may be tried again.
    suspect: BTreeMap<ChunkName, Time>,
    has_spool: bool,
    /// A feeder is where latecomers turn, so it keeps every chunk. A member keeps those that it owes.
    pub spools_all: bool,
    spool_end: u64,
    pub spool_jobs: VecDeque<SpoolJob>,
    /// What to ask the node for.
    pub reads: Vec<ChunkName>,
}

impl Shelf {
    pub fn new(has_spool: bool) -> Self {
        Self { has_spool, ..Self::default() }
    }

    pub fn bytes(&self) -> usize {
        self.memory_bytes + self.entries.len() * size_of::<(ChunkName, Entry)>()
    }

    fn entry(&self, name: ChunkName) -> Option<(ChunkName, &Entry)> {
        let (&last, entry) = self.entries.range(name..).next()?;
        (last.stream == name.stream && entry.after < name.position).then_some((last, entry))
    }

    /// Whether [`Self::find`] is likely to succeed.
    pub fn has(&self, name: ChunkName, view: &View) -> bool {
        self.entry(name).is_some() || view.keeps(name) && !self.unreadable.contains_key(&name)
    }

    /// Begins to read the chunk if it is not in memory.
    pub fn find(&mut self, name: ChunkName, view: &View) -> Stock {
        match self.entry(name) {
            Some((last, Entry { label, in_memory: Some(bytes), .. })) => {
                let blob = Blob { label: *label, bytes: bytes.clone() };
                // Its reader will be back for the pieces that are lost.
                let place = self.in_memory.iter().rposition(|&(it, _)| it == last);
                let used = place.and_then(|place| self.in_memory.remove(place));
                self.in_memory.extend(used);
                return Stock::Ready(blob.into());
            }
            Some((last, &Entry { label, spooled_at: Some(offset), .. })) => {
                if self.begin_read(last, Some(offset)) {
                    self.spool_jobs.push_back(SpoolJob::Read { offset, length: label.length as usize });
                }
            }
            _ if !self.has(name, view) => return Stock::Missing,
            _ => {
                if self.begin_read(name, None) {
                    self.reads.push(name);
                }
            }
        }
        Stock::Coming
    }

    fn begin_read(&mut self, name: ChunkName, offset: Option<u64>) -> bool {
        let is_new =
            self.reading.len() < MOST_READS && self.reading.iter().all(|&(it, _)| it.first() != name.first());
        self.reading.extend(is_new.then_some((name, offset)));
        is_new
    }

    /// The reader has been offered the chunk, or has begun to fetch it.
    pub fn set_owed(&mut self, name: ChunkName, reader: SocketAddr, is_owed: bool) {
        if let Some(entry) =
            self.entry(name).map(|(last, _)| last).and_then(|last| self.entries.get_mut(&last))
        {
            entry.owed.retain(|&other| other != reader);
            entry.owed.extend(Some(reader).filter(|_| is_owed && entry.spooled_at.is_none()));
        }
    }

    pub fn keep(&mut self, chunk: &Chunk) {
        let (after, last) = (chunk.span.after, *chunk.names().end());
        if self.entry(last).is_some_and(|(other, entry)| other > last && entry.after <= after) {
            return;
        }
        self.entries.extract_if(chunk.names(), |it, entry| *it == last || entry.after >= after).count();
        self.entries.insert(
            last,
            Entry { after, label: chunk.blob.label, in_memory: None, spooled_at: None, owed: Vec::new() },
        );
        self.hold_in_memory(last, chunk.blob.bytes.clone());
    }

    fn hold_in_memory(&mut self, last: ChunkName, bytes: Bytes) {
        while self.memory_bytes + bytes.len() > MEMORY_BYTES
            && let Some((oldest, size)) = self.in_memory.pop_front()
        {
            self.memory_bytes -= size;
            if oldest != last {
                self.evict(oldest);
            }
        }
        self.memory_bytes += bytes.len();
        self.in_memory.push_back((last, bytes.len()));
        if let Some(entry) = self.entries.get_mut(&last) {
            entry.in_memory = Some(bytes);
        }
    }

    fn evict(&mut self, last: ChunkName) {
        let Some(entry) = self.entries.get_mut(&last) else { return };
        let is_wanted = self.has_spool && (self.spools_all || !entry.owed.is_empty());
        if let Some(bytes) = entry.in_memory.take()
            && is_wanted
            && entry.spooled_at.is_none()
            && self.spool_end < SPOOL_BYTES
        {
            entry.spooled_at = Some(self.spool_end);
            self.spool_jobs.push_back(SpoolJob::Write { offset: self.spool_end, bytes });
            self.spool_end += u64::from(entry.label.length);
        }
        if entry.spooled_at.is_none() {
            self.entries.remove(&last);
        }
    }

    pub fn handle_spool_read(&mut self, offset: u64, bytes: Bytes) {
        let Some((last, _)) = self.reading.extract_if(.., |(_, at)| *at == Some(offset)).next() else {
            return;
        };
        let blob = Blob::new(bytes);
        match self.entries.get(&last).filter(|entry| entry.spooled_at == Some(offset)) {
            Some(entry) if entry.label == blob.label => self.hold_in_memory(last, blob.bytes),
            Some(_) => _ = self.entries.remove(&last),
            None => {}
        }
    }

    /// Returns whether the frames hold the name's position.
    pub fn handle_read(&mut self, now: Time, name: ChunkName, mut frames: Vec<Frame>, view: &View) -> bool {
        self.reading.retain(|&read| read != (name, None));
        frames.sort_by_key(|frame| frame.position);
        let chunk = Chunk::cut(name, &frames, view.key.as_ref());
        match &chunk {
            Some(chunk) => self.keep(chunk),
            None => _ = self.unreadable.insert(name, now),
        }
        chunk.is_some()
    }

    /// What the node has lately failed to supply. An intake fetches that from a peer.
    pub fn unreadable(&self) -> impl Iterator<Item = ChunkName> {
        self.unreadable.keys().copied()
    }

    pub fn is_suspect(&self, name: ChunkName) -> bool {
        self.suspect.contains_key(&name) && self.entry(name).is_none()
    }

    pub fn expire(&mut self, now: Time) {
        self.suspect.extend(self.unreadable.extract_if(.., |_, failed| now - *failed >= CHUNKS_KEPT_FOR / 2));
        self.suspect.retain(|_, failed| now - *failed < 2 * CHUNKS_KEPT_FOR);
    }

    pub fn clear(&mut self) {
        (self.entries, self.in_memory, self.memory_bytes) = Default::default();
        if std::mem::take(&mut self.spool_end) > 0 {
            self.spool_jobs.push_back(SpoolJob::Clear);
        }
    }
}
