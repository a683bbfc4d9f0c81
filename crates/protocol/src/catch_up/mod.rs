//! Catch-up beyond the history. Nodes form a tree of caches with the intakes' logs at its root.
//!
//! Purges can be applied in any order, so a reader says what it lacks and takes whatever of that its source
//! has at hand. One that is slow or late skips ahead with the rest, and what it missed comes round again.
//! So each link carries one stream, however far apart the readers behind it drift.

mod backlog;
mod cache;
mod chunk;
mod fetcher;
mod log_reads;
mod offer;
mod ranges;
mod readers;
mod sender;
mod window;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use larkspur_purge::Time;

pub(crate) use backlog::Backlog;
pub(crate) use chunk::{Chunk, ChunkId, ChunkKey, Pieces};
pub(crate) use offer::Offered;
pub(crate) use window::{Sample, Window, stamp_us};

use crate::repair::Source;
use crate::streams::Streams;
use crate::wire::{Body, ChunkPiece, ChunkRequest, ChunkWants, Outbox};
use crate::{Counters, Frame, Network, Position, Positions, Read, Span, Tuning};
use cache::ChunkCache;
use fetcher::Fetcher;
use log_reads::LogReads;
use offer::Offer;
use ranges::Ranges;
use readers::{Reader, Readers};
use sender::Sender;

/// The cache is kept this long after a reader last asked.
const SHARED_FOR: Duration = Duration::from_secs(3);
/// An idle fetcher is kept for a moment, with the window that it has learned.
const FETCHER_KEPT_FOR: Duration = Duration::from_secs(1);
const MAX_HOPS: u8 = 48;

pub(crate) struct CatchUp {
    has_log: bool,
    cache: ChunkCache,
    readers: Readers,
    sender: Sender,
    fetcher: Option<Fetcher>,
    log_reads: LogReads,
    /// Frames up to here are past every log's retention.
    pub gone: Positions,
    shared_until: Time,
    last_progress: Time,
    due: Time,
}

impl CatchUp {
    pub fn new(intakes: usize, has_log: bool, tuning: &Tuning) -> Self {
        // The root sets the pace, and everyone behind it has speed in hand, so that few need a second lap.
        let per_reader = if has_log { tuning.catch_up_root_mbit_s } else { tuning.catch_up_mbit_s };
        Self {
            has_log,
            cache: ChunkCache::default(),
            readers: Readers::default(),
            sender: Sender::new(tuning.catch_up_mbit_s, per_reader),
            fetcher: None,
            log_reads: LogReads::default(),
            gone: Positions::zero(intakes),
            shared_until: Time::ZERO,
            last_progress: Time::ZERO,
            due: Time::NEVER,
        }
    }

    pub fn has_log(&self) -> bool {
        self.has_log
    }

    pub fn bytes(&self) -> usize {
        self.cache.bytes() + self.fetcher.as_ref().map_or(0, Fetcher::bytes)
    }

    pub fn cached(&self, key: ChunkKey) -> Option<&Arc<Chunk>> {
        self.cache.get(key, Position(0))
    }

    /// How long the present source has been asked without completing a chunk.
    pub fn stalled_for(&self, now: Time) -> Duration {
        self.fetcher.as_ref().map_or(Duration::ZERO, |_| now - self.last_progress)
    }

    /// Whether chunks come fast enough that a change of source could only cost time.
    pub fn is_flowing(&self, now: Time) -> bool {
        self.fetcher.as_ref().is_some_and(|fetcher| fetcher.is_flowing(now))
    }

    /// Offers a reader what is at hand of all that it wants, and notes the rest.
    pub fn handle_wants(
        &mut self,
        now: Time,
        (address, ChunkWants { spans, begun, hops }): (SocketAddr, ChunkWants),
        streams: &Streams,
        outbox: &mut Outbox,
        network: &mut impl Network,
    ) {
        self.shared_until = now + SHARED_FOR;
        let mut unmet: Ranges = spans.into_iter().collect();
        for (stream, &through) in (0..).zip(self.gone.iter()) {
            if !unmet.take([(stream, Span { after: Position(0), through })].into_iter()).is_empty() {
                outbox.send(address, &Body::ChunkGone { stream, through }, network);
            }
        }
        let Offer { runs, bytes: waiting_bytes } = Offer::gather(&mut unmet, &self.cache, streams);
        if !runs.is_empty() {
            outbox.send(address, &Body::ChunkOffer(runs), network);
        }
        let mut from_source = unmet.clone();
        let from_log =
            if self.has_log { self.log_reads.claim(&mut from_source, streams) } else { Ranges::default() };
        if !from_source.is_empty() {
            self.wake(now);
        }
        let log_cursor = Default::default();
        self.readers.update(Reader {
            address,
            heard: now,
            hops,
            begun: begun.into_iter().collect(),
            unmet,
            from_log,
            from_source,
            waiting_bytes,
            log_cursor,
        });
    }

    pub fn handle_request(
        &mut self,
        now: Time,
        (reader, ChunkRequest { id, key, goal, pieces }): (SocketAddr, ChunkRequest),
        streams: &Streams,
        outbox: &mut Outbox,
        network: &mut impl Network,
    ) {
        self.shared_until = now + SHARED_FOR;
        let chunk = self.cache.get(key, goal).cloned().or_else(|| {
            let recent = streams.get(key.stream).history.overlapping(key.whole());
            Chunk::cut(key, self.gone[usize::from(key.stream)], goal, recent).map(|cut| self.store(now, cut))
        });
        match chunk {
            Some(chunk) => self.sender.enqueue(now, reader, id, chunk, pieces),
            None => outbox.send(reader, &Body::ChunkMissing { request: id }, network),
        }
    }

    /// The next read that an intake should start.
    pub fn take_log_read(&mut self) -> Option<Read> {
        let key = self.log_reads.has_room().then(|| self.readers.take_log_chunk())??;
        self.log_reads.begin(key);
        Some(Read { stream: key.stream, span: key.whole() })
    }

    /// Returns whether the log had all that this node holds of the chunk.
    pub fn handle_log_read(&mut self, now: Time, read: Read, frames: &[Frame], streams: &Streams) -> bool {
        let (key, stream) = (ChunkKey::after(read.stream, read.span.after), streams.get(read.stream));
        let held = stream.held.gaps(read.span).next().map_or(read.span.through, |gap| gap.after);
        let gone = self.gone[usize::from(key.stream)];
        let chunk = Chunk::cut(key, gone, held, frames.iter().chain(stream.history.overlapping(read.span)));
        let succeeded = chunk.map(|chunk| self.store(now, chunk)).is_some() || gone >= held;
        self.log_reads.end(now, key, succeeded);
        succeeded
    }

    pub fn handle_offer(&mut self, now: Time, from: SocketAddr, runs: Vec<Offered>) {
        if let Some(fetcher) = self.fetcher.as_mut().filter(|fetcher| fetcher.source.address == from) {
            fetcher.handle_offer(runs);
            self.wake(now);
        }
    }

    pub fn handle_piece(&mut self, now: Time, piece: ChunkPiece, bytes: &[u8]) -> Option<Arc<Chunk>> {
        let chunk = self.fetcher.as_mut()?.handle_piece(now, piece, bytes)?;
        self.last_progress = now;
        Some(self.store(now, chunk))
    }

    /// An intake takes nobody's word for it, since another's log may reach further back.
    pub fn handle_gone(&mut self, stream: u8, through: Position) {
        if !self.has_log {
            let gone = &mut self.gone[usize::from(stream)];
            *gone = through.max(*gone);
        }
    }

    pub fn handle_missing(&mut self, now: Time, order: u32) {
        if let Some(fetcher) = &mut self.fetcher {
            fetcher.handle_missing(now, order);
        }
    }

    fn store(&mut self, now: Time, chunk: Chunk) -> Arc<Chunk> {
        let chunk = Arc::new(chunk);
        if now < self.shared_until {
            self.readers.notice(&chunk);
            self.cache.insert(chunk.clone(), |key| self.readers.have_begun(key));
        }
        chunk
    }

    pub fn wake(&mut self, now: Time) {
        self.due = self.due.min(now);
    }

    pub fn expire(&mut self, now: Time) {
        self.readers.expire(now);
        self.log_reads.expire(now);
        if now >= self.shared_until {
            self.cache = ChunkCache::default();
        }
    }

    pub fn send(
        &mut self,
        now: Time,
        pushed_bytes: usize,
        outbox: &mut Outbox,
        counters: &mut Counters,
        network: &mut impl Network,
    ) -> Time {
        self.sender.make_way(now, pushed_bytes);
        if self.sender.due() <= now {
            counters.catch_up_bytes_sent += self.sender.send(now, outbox, network) as u64;
        }
        self.sender.due()
    }

    /// Fetches this node's own gaps up to `goal`, and what its hungry readers want.
    pub fn fetch(
        &mut self,
        now: Time,
        source: Option<Source>,
        goal: Option<&Positions>,
        streams: &Streams,
        outbox: &mut Outbox,
        network: &mut impl Network,
    ) -> Time {
        if self.due > now {
            return self.due;
        }
        self.due = Time::NEVER;
        let Some(source) = source else {
            // Half-built chunks outlast a change of head.
            self.fetcher.take_if(|_| goal.is_none() && now - self.last_progress > FETCHER_KEPT_FOR);
            return self.due;
        };
        if self.fetcher.as_ref().is_none_or(|fetcher| fetcher.next_ask <= now) {
            let (wanted, hops) = self.wanted(goal, streams);
            if wanted.is_empty() && now - self.last_progress > FETCHER_KEPT_FOR {
                self.fetcher = None;
                return self.due;
            }
            if self.fetcher.as_ref().is_none_or(|fetcher| fetcher.source.address != source.address) {
                self.last_progress = now;
            }
            let fetcher = self.fetcher.get_or_insert_with(|| Fetcher::new(now, source));
            fetcher.ask(now, source, (wanted, hops), outbox, network);
        }
        if let Some(fetcher) = &mut self.fetcher {
            self.due = fetcher.order(now, outbox, network);
        }
        self.due
    }

    /// What to ask the source for, and how many caches those wants have passed through.
    fn wanted(&self, goal: Option<&Positions>, streams: &Streams) -> (Ranges, u8) {
        let own = streams.iter().zip(goal.into_iter().flat_map(|goal| goal.iter()));
        let mut wanted: Ranges = own
            .flat_map(|((index, stream), &through)| {
                stream.held.gaps(Span { after: Position(0), through }).map(move |gap| (index, gap))
            })
            .collect();
        let mut hops = 0;
        for reader in self.readers.hungry().filter(|it| it.hops < MAX_HOPS && !it.from_source.is_empty()) {
            wanted.extend(reader.from_source.iter());
            hops = hops.max(reader.hops + 1);
        }
        (wanted, hops)
    }
}
