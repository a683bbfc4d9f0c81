//! What the nodes behind this one lack, and which of them it is worth fetching more for.

use std::net::SocketAddr;

use larkspur_types::Time;

use super::chunk::Chunk;
use super::ranges::{Point, Ranges};
use crate::timing::WANTS_KEPT_FOR;
use crate::wire::ChunkKey;

const MAX_READERS: usize = 256;
/// Enough for a reader across an ocean to go on at full speed.
const MOST_WAITING_BYTES: usize = 6 << 20;
/// Well under what the cache offers, or fetching for one reader would push out what waits for another.
const ALL_WAITING_BYTES: usize = 8 << 20;

pub(super) struct Reader {
    pub address: SocketAddr,
    pub heard: Time,
    pub hops: u8,
    pub begun: Ranges,
    /// What it wants and was not offered.
    pub unmet: Ranges,
    /// The parts of that which have yet to be read from the log, and which the log lacks.
    pub from_log: Ranges,
    pub from_source: Ranges,
    /// How much of what it wants is in the cache.
    pub waiting_bytes: usize,
    pub log_cursor: Point,
}

impl Reader {
    fn next_log_chunk(&self) -> Option<ChunkKey> {
        self.from_log
            .carousel(self.log_cursor)
            .next()
            .map(|(stream, span)| ChunkKey::after(stream, span.after))
    }
}

#[derive(Default)]
pub(super) struct Readers(Vec<Reader>);

impl Readers {
    /// A reader that finds no room is still offered what is here, but nothing is fetched for it.
    pub fn update(&mut self, reader: Reader) {
        if let Some(known) = self.0.iter_mut().find(|known| known.address == reader.address) {
            *known = Reader { log_cursor: known.log_cursor, ..reader };
        } else if self.0.len() < MAX_READERS {
            self.0.push(reader);
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|reader| now - reader.heard < WANTS_KEPT_FOR);
    }

    pub fn have_begun(&self, key: ChunkKey) -> bool {
        self.0.iter().any(|reader| reader.begun.within(key.stream, key.whole()).next().is_some())
    }

    /// A reader has credit while little waits for it in the cache. Fetching for one without would only push out
    /// chunks that it has yet to take.
    pub fn with_credit(&self) -> impl Iterator<Item = &Reader> {
        let enough_bytes = MOST_WAITING_BYTES.min(ALL_WAITING_BYTES / self.0.len().max(1));
        self.0.iter().filter(move |reader| reader.waiting_bytes < enough_bytes)
    }

    /// The log is read as a carousel, round and round. This is the next chunk for the reader with the most credit.
    /// Chunks that a reader skips wait for the next turn, so one pass serves all who missed the same ones.
    pub fn take_log_chunk(&mut self) -> Option<ChunkKey> {
        let waiting = self.with_credit().filter(|reader| !reader.from_log.is_empty());
        let neediest = waiting.min_by_key(|reader| reader.waiting_bytes)?;
        let key = neediest.next_log_chunk()?;
        for reader in &mut self.0 {
            if reader.next_log_chunk() == Some(key) {
                reader.log_cursor = (key.stream, key.whole().through);
            }
            reader.from_log.remove(key.stream, key.whole());
        }
        Some(key)
    }

    pub fn notice(&mut self, chunk: &Chunk) {
        let (stream, span) = (chunk.id.key.stream, chunk.id.span());
        for reader in self.0.iter_mut().filter(|reader| chunk.serves(&reader.unmet).next().is_some()) {
            reader.waiting_bytes += chunk.bytes.len();
            for ranges in [&mut reader.unmet, &mut reader.from_log, &mut reader.from_source] {
                ranges.remove(stream, span);
            }
        }
    }
}
