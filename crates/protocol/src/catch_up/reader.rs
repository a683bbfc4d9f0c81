//! One node that reads from this one: what it lacks, and the chunks on their way to it.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::{Time, TokenBucket};

use super::cache::{CACHE_BYTES, ChunkCache};
use super::chunk::Chunk;
use super::ranges::{Point, Ranges};
use super::sieve::Label;
use super::transport::{Receiver, Sender};
use crate::contact::Source;
use crate::position::Position;
use crate::span::Span;
use crate::streams::{LONG_GAP_FRAMES, Streams};
use crate::wire::{ChunkKey, ChunkWants};

/// More is fetched for a reader only while it is less than this far behind in the cache. Otherwise that would push
/// out chunks that it has yet to take.
const CREDIT_BYTES: u64 = CACHE_BYTES / 3;
/// A reader with more than this waiting for it is not keeping up.
const BACKLOG_BYTES: u64 = CREDIT_BYTES / 4;

pub(super) enum Sifting {
    /// It takes whole chunks.
    Off,
    /// This and `On` hold the reader's lane in the source's bank of filters.
    Uploading(u8),
    On(u8, Label),
}

pub(super) struct Reader {
    pub address: SocketAddr,
    pub heard: Time,
    pub hops: u8,
    /// Who keeps its place when there are too many: readers in this city, and then those that came first.
    pub rank: (bool, Time, SocketAddr),
    pub is_far_behind: bool,
    /// Less what is on its way.
    wanted: Ranges,
    /// The parts of that which are not at hand: those that the log has yet to supply, and the rest.
    pub from_log: Ranges,
    pub from_source: Ranges,
    /// The offset in the cache before which it wants nothing, or has skipped.
    cursor: u64,
    pub log_cursor: Point,
    pub sifting: Sifting,
    pub sender: Sender<Chunk>,
    /// For its sieve.
    pub receiver: Receiver,
    pub share: TokenBucket,
}

impl Reader {
    pub fn new(now: Time, address: SocketAddr, wants: &ChunkWants, channel: u32, share: TokenBucket) -> Self {
        let round_trip = Duration::from_millis(wants.round_trip_ms.into());
        let (wanted, from_log, from_source, log_cursor, receiver) = Default::default();
        Self {
            address,
            heard: now,
            hops: wants.hops,
            rank: (!wants.is_in_city, now, address),
            is_far_behind: false,
            wanted,
            from_log,
            from_source,
            cursor: u64::MAX,
            log_cursor,
            sifting: Sifting::Off,
            sender: Sender::new(now, Source { address, round_trip }, channel),
            receiver,
            share,
        }
    }

    /// Leaves all that is not at hand in `from_source`.
    pub fn want(&mut self, mut wanted: Ranges, cache: &ChunkCache, streams: &Streams) {
        self.is_far_behind = wanted.iter().any(|(_, span)| span.len() > LONG_GAP_FRAMES);
        self.sender.unfinished().for_each(|chunk| wanted.remove(chunk.stream, chunk.span));
        self.from_source = wanted.clone();
        self.wanted = wanted;
        cache.chunks().for_each(|chunk| self.from_source.remove(chunk.stream, chunk.span));
        in_history(streams).for_each(|(stream, span)| self.from_source.remove(stream, span));
        if self.cursor >= cache.end() {
            self.cursor = cache.start();
        }
        self.advance(cache);
    }

    /// Moves the cursor to the next chunk that it wants. If the cache has overtaken it, it skips well ahead, and so
    /// is left with a few long gaps and not many short ones.
    pub fn advance<'a>(&mut self, cache: &'a ChunkCache) -> Option<&'a Chunk> {
        if self.cursor < cache.start() {
            self.cursor = cache.end().saturating_sub(CREDIT_BYTES);
        }
        let next = cache.from(self.cursor).find(|(_, chunk)| self.wanted.overlaps(chunk.stream, chunk.span));
        self.cursor = next.map_or(cache.end(), |&(offset, _)| offset);
        next.map(|(_, chunk)| chunk)
    }

    /// How far it is behind in the cache, if it has credit.
    pub fn credit_lag(&self, cache: &ChunkCache) -> Option<u64> {
        Some(cache.end().saturating_sub(self.cursor)).filter(|&lag| lag < CREDIT_BYTES && self.is_ready())
    }

    fn is_ready(&self) -> bool {
        !matches!(self.sifting, Sifting::Uploading(_))
    }

    /// A chunk that is at hand, if there is room for one. The history comes first, or it would wait for every turn of
    /// the carousel.
    pub fn next_chunk(&mut self, cache: &ChunkCache, streams: &Streams) -> Option<Chunk> {
        self.sender.is_backlogged = self.credit_lag(cache).is_none_or(|lag| lag > BACKLOG_BYTES);
        if !self.is_ready() || !self.sender.is_starved() {
            return None;
        }
        self.cut_from_history(streams).or_else(|| self.advance(cache).cloned())
    }

    /// Whether to sift this chunk for it too, in the same pass as for another reader.
    pub fn can_share(&self, chunk: &Chunk) -> bool {
        let has_room = self.sender.is_starved() || self.sender.unfinished_bytes() < BACKLOG_BYTES as usize;
        self.sieve().is_some() && has_room && self.wanted.overlaps(chunk.stream, chunk.span)
    }

    pub fn start(&mut self, chunk: Chunk, cache: &ChunkCache) {
        self.wanted.remove(chunk.stream, chunk.span);
        self.advance(cache);
        self.sender.push(chunk);
    }

    fn cut_from_history(&self, streams: &Streams) -> Option<Chunk> {
        let (stream, span) = in_history(streams)
            .find_map(|(stream, held)| Some((stream, self.wanted.within(stream, held).next()?)))?;
        // The frame that covers a position can lie any way beyond it.
        let frames = streams.get(stream).history.overlapping(Span { through: Position(u64::MAX), ..span });
        Chunk::cut(stream, span.intersection(ChunkKey::after(stream, span.after).whole())?, frames)
    }

    pub fn next_log_chunk(&self) -> Option<ChunkKey> {
        let (stream, span) = self.from_log.carousel(self.log_cursor).next()?;
        Some(ChunkKey::after(stream, span.after))
    }

    pub fn lane(&self) -> Option<u8> {
        match self.sifting {
            Sifting::Off => None,
            Sifting::Uploading(lane) | Sifting::On(lane, _) => Some(lane),
        }
    }

    pub fn sieve(&self) -> Option<(u8, &Label)> {
        if let Sifting::On(lane, label) = &self.sifting { Some((*lane, label)) } else { None }
    }
}

fn in_history(streams: &Streams) -> impl Iterator<Item = (u8, Span)> {
    streams.iter().flat_map(|(index, stream)| {
        let kept = Span { after: stream.history.floor(), through: Position(u64::MAX) };
        stream.held.within(kept).map(move |span| (index, span))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::Frame;
    use crate::wire::MAX_LISTED_SPANS;

    #[test]
    fn a_reader_at_half_speed_is_left_with_few_enough_gaps_to_list() {
        let wants =
            ChunkWants { spans: Vec::new(), hops: 0, sieve: None, round_trip_ms: 1, is_in_city: true };
        let mut reader =
            Reader::new(Time::ZERO, ([192, 0, 2, 1], 1).into(), &wants, 0, TokenBucket::default());
        reader.wanted.extend([(0, Span { after: Position(0), through: Position(640) })]);
        reader.cursor = 0;
        let mut cache = ChunkCache::default();
        for position in (1..=640).map(Position) {
            let frame =
                Frame { stream: 0, position, skipped: 0, stamp_us: 0, payload: vec![0; 160_000].into() };
            cache.push(Chunk::cut(0, frame.span(), [&frame]).unwrap());
            if let Some(chunk) = reader.advance(&cache).filter(|_| position.0 % 2 == 0) {
                reader.wanted.remove(0, chunk.span);
            }
        }
        assert!(reader.wanted.iter().count() < MAX_LISTED_SPANS / 6);
    }
}
