//! The chunks that a node can send: the latest in memory, and the rest in a server's spool, its frame buffer or an intake's log.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use larkspur_transport::{Availability, Blob, BlobLabel};
use larkspur_types::Time;
use larkspur_types::position::Position;
use larkspur_types::span::Span;

use crate::chunk::{Chunk, ChunkName};
use crate::spans::StreamSets;
use crate::timing::{FAILURE_COUNTS_FOR, SPOOL_HANGS_AFTER, SPREADS_WITHIN, UNREADABLE_FOR, VIEW_INTERVAL};
use crate::view::NodeView;

/// Most chunks are passed on before so many more have come.
pub(crate) const MEMORY_BYTES: usize = 16 << 20;
/// A spool keeps the latest chunks, within these limits. That is about an hour of 40,000 purges a second.
const SPOOL_BYTES: u64 = 1 << 30;
const SPOOL_CHUNKS: usize = 8192;
/// No further read of a disk begins while so many are under way. A turn comes every 4 ms, and so many small chunks
/// fill an intake's rate for that long.
pub(crate) const MOST_READS: usize = 48;

/// What a server asks of its spool: a scratch file for the chunks that it passes on. Jobs are done in order. Any write
/// may fail or be left out, since what is read back is checked.
#[derive(Clone, Debug)]
pub enum SpoolJob {
    Write {
        offset: u64,
        bytes: Bytes,
    },
    /// Ends with a call of [`crate::Swarm::handle_spool_read`], with no bytes if it has failed.
    Read {
        offset: u64,
        length: usize,
    },
    /// Frees all the space.
    Clear,
}

struct ShelvedChunk {
    after: Position,
    label: BlobLabel,
    in_memory: Option<Bytes>,
    /// The write may have failed, which the label shows when it is read.
    spooled_at: Option<u64>,
    /// If it leaves memory before this, it goes to the spool.
    needed_until: Time,
}

#[derive(Default)]
pub(crate) struct ChunkShelf {
    /// By the last name of each. None lies within another.
    entries: BTreeMap<ChunkName, ShelvedChunk>,
    /// What the node offers. A fetch of it may still fail.
    pub offered: StreamSets,
    /// The last name and the size of each chunk in memory, from the one that has been unused for longest.
    in_memory: VecDeque<(ChunkName, usize)>,
    memory_bytes: usize,
    /// The names that are being read, and where from, if that is the spool.
    reading: Vec<(ChunkName, Option<u64>)>,
    /// When the node last failed to supply each.
    unreadable: BTreeMap<ChunkName, Time>,
    has_spool: bool,
    /// For how many reviews the spool has owed a read and ended none. They are counted, since the node may be paused.
    spool_silence: u32,
    /// Offsets count all that was ever written, and wrap round in the file.
    spool_end: u64,
    /// The offset and the last name of each chunk in the spool, oldest first.
    spooled: VecDeque<(u64, ChunkName)>,
    pub spool_jobs: VecDeque<SpoolJob>,
    /// What to ask the node for.
    pub reads: VecDeque<ChunkName>,
}

impl ChunkShelf {
    pub fn new(has_spool: bool) -> Self {
        Self { has_spool, ..Self::default() }
    }

    pub fn bytes(&self) -> usize {
        self.memory_bytes + self.entries.len() * size_of::<(ChunkName, ShelvedChunk)>()
    }

    pub fn review(&mut self, now: Time, view: &NodeView) {
        self.unreadable.retain(|_, failed| now - *failed < UNREADABLE_FOR);
        self.spool_silence += u32::from(self.reading.iter().any(|(_, offset)| offset.is_some()));
        if VIEW_INTERVAL * self.spool_silence > SPOOL_HANGS_AFTER {
            // Neighbours would wait for each read, and turn elsewhere only when it failed.
            self.entries.retain(|_, entry| entry.in_memory.is_some());
            self.reading.retain(|(_, offset)| offset.is_none());
        }
        self.offered = view.offered().collect();
        self.unreadable.keys().for_each(|name| self.offered.get_mut(name.stream).remove(name.span()));
        for (last, entry) in &self.entries {
            self.offered.get_mut(last.stream).insert(Span { after: entry.after, through: last.position });
        }
    }

    fn entry(&self, name: ChunkName) -> Option<(ChunkName, &ShelvedChunk)> {
        let (&last, entry) = self.entries.range(name..).next()?;
        (last.stream == name.stream && entry.after < name.position).then_some((last, entry))
    }

    /// Whether [`Self::find`] is likely to succeed.
    pub fn has(&self, name: ChunkName, view: &NodeView) -> bool {
        self.entry(name).is_some() || view.keeps(name) && !self.unreadable.contains_key(&name)
    }

    /// Begins to read the chunk if it is not in memory.
    pub fn find(&mut self, name: ChunkName, view: &NodeView) -> Availability {
        match self.entry(name) {
            Some((last, ShelvedChunk { label, in_memory: Some(bytes), .. })) => {
                let blob = Blob { label: *label, bytes: bytes.clone() };
                // Its reader will be back for the pieces that are lost.
                let place = self.in_memory.iter().rposition(|&(it, _)| it == last);
                let used = place.and_then(|place| self.in_memory.remove(place));
                self.in_memory.extend(used);
                return Availability::Ready(blob.into());
            }
            Some((last, &ShelvedChunk { label, spooled_at: Some(offset), .. })) => {
                if self.begin_read(last, Some(offset)) {
                    self.spool_jobs.push_back(SpoolJob::Read { offset, length: label.length as usize });
                }
            }
            _ if !self.has(name, view) => return Availability::Missing,
            _ => {
                if self.begin_read(name, None) {
                    self.reads.push_back(name);
                }
            }
        }
        Availability::Coming
    }

    fn begin_read(&mut self, name: ChunkName, offset: Option<u64>) -> bool {
        let is_new =
            self.reading.len() < MOST_READS && self.reading.iter().all(|&(it, _)| it.first() != name.first());
        self.reading.extend(is_new.then_some((name, offset)));
        is_new
    }

    /// Keeps a chunk that has come. Its *keeper* is where slower readers nearby will turn for it.
    pub fn keep(&mut self, now: Time, chunk: &Chunk, is_keeper: bool) {
        self.add(now, chunk, if is_keeper { Time::NEVER } else { now + SPREADS_WITHIN });
    }

    fn add(&mut self, now: Time, chunk: &Chunk, needed_until: Time) {
        let (after, last) = (chunk.span.after, *chunk.names().end());
        if self.entry(last).is_some_and(|(other, entry)| other > last && entry.after <= after) {
            return;
        }
        self.entries.extract_if(chunk.names(), |it, entry| *it == last || entry.after >= after).count();
        let label = chunk.blob.label;
        self.entries
            .insert(last, ShelvedChunk { after, label, in_memory: None, spooled_at: None, needed_until });
        self.offered.get_mut(chunk.stream).insert(chunk.span);
        self.hold_in_memory(now, last, chunk.blob.bytes.clone());
    }

    fn hold_in_memory(&mut self, now: Time, last: ChunkName, bytes: Bytes) {
        while self.memory_bytes + bytes.len() > MEMORY_BYTES
            && let Some((oldest, size)) = self.in_memory.pop_front()
        {
            self.memory_bytes -= size;
            if oldest != last {
                self.evict(now, oldest);
            }
        }
        self.memory_bytes += bytes.len();
        self.in_memory.push_back((last, bytes.len()));
        if let Some(entry) = self.entries.get_mut(&last) {
            entry.in_memory = Some(bytes);
        }
    }

    fn evict(&mut self, now: Time, last: ChunkName) {
        let Some(entry) = self.entries.get_mut(&last) else { return };
        if let Some(bytes) = entry.in_memory.take()
            && self.has_spool
            && now < entry.needed_until
            && entry.spooled_at.is_none()
        {
            let offset = *entry.spooled_at.insert(self.spool_end % SPOOL_BYTES);
            self.spool_jobs.push_back(SpoolJob::Write { offset, bytes });
            self.spooled.push_back((self.spool_end, last));
            self.spool_end += u64::from(entry.label.length);
        }
        if entry.spooled_at.is_none() {
            self.remove(last);
        }
        while let Some(&(offset, oldest)) = self.spooled.front()
            && (self.spool_end - offset > SPOOL_BYTES || self.spooled.len() > SPOOL_CHUNKS)
        {
            self.spooled.pop_front();
            self.remove(oldest);
        }
    }

    /// If the frame buffer or the log has it too, the next review offers it again.
    fn remove(&mut self, last: ChunkName) {
        if let Some(entry) = self.entries.remove(&last).filter(|_| self.has_spool) {
            self.offered.get_mut(last.stream).remove(Span { after: entry.after, through: last.position });
        }
    }

    pub fn handle_spool_read(&mut self, now: Time, offset: u64, bytes: Bytes) {
        self.spool_silence = 0;
        let Some((last, _)) = self.reading.extract_if(.., |(_, at)| *at == Some(offset)).next() else {
            return;
        };
        let blob = Blob::new(bytes);
        match self.entries.get(&last).filter(|entry| entry.spooled_at == Some(offset)) {
            Some(entry) if entry.label == blob.label => self.hold_in_memory(now, last, blob.bytes),
            Some(_) => self.remove(last),
            None => {}
        }
    }

    pub fn handle_read(&mut self, now: Time, name: ChunkName, chunk: Option<&Chunk>) {
        self.reading.retain(|&read| read != (name, None));
        match chunk {
            // It can be read again.
            Some(chunk) => self.add(now, chunk, Time::ZERO),
            None => {
                self.unreadable.insert(name, now);
                self.offered.get_mut(name.stream).remove(name.span());
            }
        }
    }

    /// What the node has failed to supply. An intake fetches that from a peer, for a while after each failure.
    pub fn unreadable(&self) -> impl Iterator<Item = ChunkName> {
        self.unreadable.keys().copied()
    }

    pub fn has_just_failed(&self, now: Time, name: ChunkName) -> bool {
        self.unreadable.get(&name).is_some_and(|&failed| now - failed < FAILURE_COUNTS_FOR)
    }

    pub fn clear(&mut self) {
        (self.entries, self.in_memory, self.memory_bytes, self.spooled) = Default::default();
        if std::mem::take(&mut self.spool_end) > 0 {
            self.spool_jobs.push_back(SpoolJob::Clear);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chunk::CHUNK_FRAMES;

    fn name(number: u64) -> ChunkName {
        ChunkName { stream: 0, position: Position(number * CHUNK_FRAMES) }
    }

    #[test]
    fn a_full_spool_keeps_the_latest_chunks() {
        let (mut shelf, blob) = (ChunkShelf::new(true), Blob::new(vec![7; MEMORY_BYTES].into()));
        for number in 1..=200 {
            shelf.keep(
                Time::ZERO,
                &Chunk { stream: 0, span: name(number).whole(), blob: blob.clone() },
                true,
            );
        }
        // The spool has room for 64, and memory for one.
        let latest = Span { after: name(135).position, through: name(200).position };
        assert_eq!(Vec::from_iter(shelf.offered.spans()), [(0, latest)]);
        assert!(
            shelf.spool_jobs.iter().all(|job| matches!(job, SpoolJob::Write { offset: ..SPOOL_BYTES, .. }))
        );
    }

    #[test]
    fn a_spool_that_hangs_is_not_offered_until_it_answers_again() {
        let (mut shelf, view, now) = (ChunkShelf::new(true), NodeView::default(), Time::ZERO);
        let blob = Blob::new(vec![7; MEMORY_BYTES].into());
        // Each chunk pushes the one before it out of memory.
        let keep = |shelf: &mut ChunkShelf, number| {
            shelf.keep(now, &Chunk { stream: 0, span: name(number).whole(), blob: blob.clone() }, true);
            (0..30).for_each(|_| shelf.review(now, &view));
            Vec::from_iter((1..=number).filter(|&it| shelf.offered.get(0).contains(name(it).span())))
        };
        keep(&mut shelf, 1);
        assert_eq!(keep(&mut shelf, 2), [1, 2]);
        assert!(matches!(shelf.find(name(1), &view), Availability::Coming));
        assert_eq!([3, 4].map(|number| keep(&mut shelf, number)), [[3], [4]]);
        assert!(matches!(shelf.find(name(1), &view), Availability::Missing));
        shelf.handle_spool_read(now, 0, blob.bytes.clone());
        assert_eq!(keep(&mut shelf, 5), [4, 5]);
    }
}
