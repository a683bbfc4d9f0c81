//! Meets readers' wants: from the cache, from an intake's log, or by passing them on to this node's own source.

use std::net::SocketAddr;

use larkspur_types::Time;

use super::cache::ChunkCache;
use super::chunk::Chunk;
use super::log_reads::LogReads;
use super::ranges::Ranges;
use super::reader::Sifting;
use super::readers::Readers;
use super::sieve::Sieve;
use crate::config::Tuning;
use crate::context::Context;
use crate::datagram::Network;
use crate::disk::Read;
use crate::frame::Frame;
use crate::position::{Position, Positions};
use crate::span::Span;
use crate::streams::Streams;
use crate::wire::{Body, ChunkAck, ChunkKey, ChunkPiece, ChunkWants};

/// Two nodes can be each other's source, and would keep a want alive between them for ever.
const MAX_HOPS: u8 = 64;

pub(super) struct Supply {
    cache: ChunkCache,
    readers: Readers,
    log_reads: Option<LogReads>,
    /// This node's own log has dropped the frames up to here.
    discarded: Positions,
    /// Every log has dropped the frames up to here.
    gone: Positions,
}

impl Supply {
    pub fn new(intakes: usize, has_log: bool, tuning: &Tuning) -> Self {
        Self {
            cache: ChunkCache::default(),
            readers: Readers::new(has_log, tuning),
            log_reads: has_log.then(LogReads::default),
            discarded: Positions::zero(intakes),
            gone: Positions::zero(intakes),
        }
    }

    pub fn has_log(&self) -> bool {
        self.log_reads.is_some()
    }

    pub fn bytes(&self) -> usize {
        self.cache.chunks().map(Chunk::shared_bytes).sum::<usize>() + self.readers.bytes()
    }

    pub fn has_readers(&self) -> bool {
        !self.readers.is_empty()
    }

    pub fn discarded(&self) -> &Positions {
        &self.discarded
    }

    pub fn notice_discarded(&mut self, through: &Positions) {
        self.discarded.raise_to(through);
    }

    pub fn gone(&self) -> &Positions {
        &self.gone
    }

    pub fn notice_gone(&mut self, through: Positions) {
        self.gone = through;
    }

    /// A chunk that starts where `key` does, or where retention does within it.
    pub fn cached(&self, key: ChunkKey) -> Option<&Chunk> {
        let start = key.whole().after.max(self.discarded[usize::from(key.stream)]);
        let covers = |span: Span| (span.after..span.through).contains(&start);
        self.cache.chunks().find(|chunk| chunk.stream == key.stream && covers(chunk.span))
    }

    pub fn store(&mut self, chunk: Chunk) {
        self.cache.push(chunk.clone());
        self.readers.notice(&chunk, &self.cache);
    }

    /// Returns whether some of them must be fetched.
    pub fn handle_wants(
        &mut self,
        now: Time,
        (from, wants): (SocketAddr, &ChunkWants),
        streams: &Streams,
        cx: &mut Context,
        network: &mut impl Network,
    ) -> bool {
        let mut wanted: Ranges = wants.spans.iter().copied().collect();
        for (stream, span) in up_to(&self.gone) {
            if wanted.overlaps(stream, span) {
                wanted.remove(stream, span);
                cx.outbox.send(from, &Body::ChunkGone { stream, through: span.through }, network);
            }
        }
        let Some(reader) = self.readers.hear(now, from, wants, cx) else { return false };
        if matches!(reader.sifting, Sifting::Uploading(_)) {
            cx.outbox.send(from, &Body::SieveWanted, network);
        }
        reader.want(wanted, &self.cache, streams);
        if let Some(log_reads) = &self.log_reads {
            let dropped = reader.from_source.take(up_to(&self.discarded));
            reader.from_log = log_reads.claim(&mut reader.from_source, streams);
            reader.from_source.extend(dropped.iter());
        }
        !reader.from_source.is_empty()
    }

    pub fn streams_to(&self, now: Time, address: SocketAddr) -> bool {
        self.readers.streams(now).any(|reader| reader.address == address)
    }

    pub fn is_one_too_many(&self, now: Time, address: SocketAddr) -> bool {
        self.readers.is_one_too_many(now, address)
    }

    /// Adds what readers with credit want to this node's own gaps, and says how many caches that has passed through.
    pub fn add_wants(&self, mut wanted: Ranges) -> (Ranges, u8) {
        let mut hops = 0;
        for (_, reader) in self.readers.with_credit(&self.cache) {
            if reader.hops < MAX_HOPS && !reader.from_source.is_empty() {
                wanted.extend(reader.from_source.iter());
                hops = hops.max(reader.hops + 1);
            }
        }
        (wanted, hops)
    }

    pub fn is_asked_below(&self, positions: &Positions) -> bool {
        let mut readers = self.readers.with_credit(&self.cache);
        readers.any(|(_, it)| up_to(positions).any(|(stream, span)| it.from_source.overlaps(stream, span)))
    }

    pub fn handle_sieve_piece(
        &mut self,
        now: Time,
        (from, piece, bytes): (SocketAddr, ChunkPiece, &[u8]),
        cx: &mut Context,
        network: &mut impl Network,
    ) -> Option<()> {
        let reader = self.readers.uploader(from)?;
        let bundle = reader.receiver.handle_piece(now, piece, bytes);
        reader.receiver.acknowledge(now, from, &mut cx.outbox, network);
        self.readers.install(from, Sieve::received(&bundle?)?)
    }

    pub fn handle_ack(&mut self, now: Time, from: SocketAddr, ack: &ChunkAck) {
        self.readers.wake(from).into_iter().for_each(|reader| reader.sender.handle_ack(now, ack));
    }

    /// The next read that an intake should start.
    pub fn take_log_read(&mut self) -> Option<Read> {
        let log_reads = self.log_reads.as_mut().filter(|it| it.has_room())?;
        let key = self.readers.take_log_chunk(&self.cache)?;
        log_reads.begin(key);
        Some(Read { stream: key.stream, span: key.whole() })
    }

    /// Returns whether the log had all that this node holds of the chunk.
    pub fn handle_log_read(&mut self, now: Time, read: Read, frames: &[Frame], streams: &Streams) -> bool {
        let stream = streams.get(read.stream);
        let mut frames: Vec<_> = frames.iter().chain(stream.history.overlapping(read.span)).collect();
        frames.sort_by_key(|frame| frame.position);
        let kept = Span { after: read.span.after.max(self.discarded[usize::from(read.stream)]), ..read.span };
        let cuts = stream.held.within(kept).map(|span| Chunk::cut(read.stream, span, frames.iter().copied()));
        let chunks: Option<Vec<_>> = cuts.collect();
        let (key, succeeded) = (ChunkKey::after(read.stream, read.span.after), chunks.is_some());
        self.log_reads.iter_mut().for_each(|log_reads| log_reads.end(now, key, succeeded));
        chunks.into_iter().flatten().for_each(|chunk| self.store(chunk));
        succeeded
    }

    /// Sends what is due, after a push of `pushed_bytes`. Returns when to call again.
    pub fn send(
        &mut self,
        now: Time,
        pushed_bytes: usize,
        streams: &Streams,
        cx: &mut Context,
        network: &mut impl Network,
    ) -> Time {
        self.readers.make_way(now, pushed_bytes);
        self.readers.send(now, (&self.cache, streams), cx, network)
    }

    pub fn expire(&mut self, now: Time, is_fetching: bool) {
        self.readers.expire(now);
        self.log_reads.iter_mut().for_each(|log_reads| log_reads.expire(now));
        if !is_fetching && self.readers.is_empty() {
            self.cache.clear();
        }
    }
}

fn up_to(positions: &Positions) -> impl Iterator<Item = (u8, Span)> {
    (0..).zip(positions.iter()).map(|(stream, &through)| (stream, Span { after: Position(0), through }))
}
