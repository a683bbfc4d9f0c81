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

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use larkspur_types::Time;

use crate::config::Tuning;
use crate::contact::Source;
use crate::context::Context;
use crate::datagram::Network;
use crate::disk::Read;
use crate::event::Events;
use crate::frame::Frame;
use crate::host::Skip;
use crate::position::{Position, Positions};
use crate::span::Span;
use crate::streams::Streams;
use crate::timing::{CHUNKS_CACHED_FOR, FETCHER_KEPT_FOR};
use crate::wire::{Body, ChunkKey, ChunkPiece, ChunkRequest, ChunkWants, Message, Offered, Outbox};
use backlog::Backlog;
use cache::ChunkCache;
use chunk::Chunk;
use fetcher::Fetcher;
use log_reads::LogReads;
use offer::Offer;
use ranges::Ranges;
use readers::{Reader, Readers};
use sender::Sender;

const MAX_HOPS: u8 = 48;

pub(crate) struct CatchUp {
    has_log: bool,
    backlog: Backlog,
    /// Where chunks come from.
    source: Option<Source>,
    cache: ChunkCache,
    readers: Readers,
    sender: Sender,
    fetcher: Option<Fetcher>,
    log_reads: LogReads,
    /// Frames up to here are past every log's retention.
    gone: Positions,
    shared_until: Time,
    last_progress: Time,
    due: Time,
}

impl CatchUp {
    pub fn new(intakes: usize, has_log: bool, tuning: &Tuning) -> Self {
        // An intake sends more slowly than the nodes behind it can, so that few need a second turn of the carousel.
        let per_reader = if has_log { tuning.catch_up_root_mbit_s } else { tuning.catch_up_mbit_s };
        Self {
            has_log,
            backlog: Backlog::default(),
            source: None,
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

    pub fn backlog(&self) -> &Backlog {
        &self.backlog
    }

    /// Some intake's log held these positions after `asked`.
    pub fn set_goal(&mut self, now: Time, asked: Time, goal: Positions) {
        self.backlog.set_goal(now, asked, goal);
    }

    pub fn source(&self) -> Option<SocketAddr> {
        self.source.map(|source| source.address)
    }

    pub fn set_source(&mut self, source: Option<Source>) {
        self.source = source;
    }

    /// A source that is fast enough is kept, since catch-up's own queues lengthen the round trips that rank sources.
    pub fn suggest_source(&mut self, now: Time, best: Option<Source>) {
        if !self.fetcher.as_ref().is_some_and(|fetcher| fetcher.is_flowing(now)) {
            self.source = best;
        }
    }

    /// This intake's log has dropped everything up to here.
    pub fn notice_discarded(&mut self, through: &Positions) {
        self.gone.raise_to(through);
    }

    /// Begins or ends catching up.
    pub fn review(&mut self, now: Time, streams: &Streams, events: &mut Events) {
        if let Some(event) = self.backlog.review(now, streams) {
            events.emit(now, event);
        }
        if self.backlog.target().is_some() {
            self.wake(now);
        }
    }

    /// How far an edge should skip, and why, if it cannot read what it lacks or has tried for too long.
    pub fn last_resort(&self, now: Time, streams: &Streams, is_confirmed: bool) -> Option<(Positions, Skip)> {
        let mut target = self.backlog.target()?.clone();
        target.raise_to(&self.gone);
        match () {
            () if !streams.covers(&self.gone) => Some((target, Skip::PastRetention)),
            () if self.backlog.is_hopeless(now) && !is_confirmed => Some((target, Skip::TooSlow)),
            () => None,
        }
    }

    /// Handles catch-up's own messages and ignores the rest. Returns the chunk that a piece completes.
    pub fn handle_message(
        &mut self,
        now: Time,
        Message { from, body, tail }: Message,
        streams: &Streams,
        outbox: &mut Outbox,
        network: &mut impl Network,
    ) -> Option<Arc<Chunk>> {
        match body {
            Body::ChunkWants(wants) => self.handle_wants(now, (from, wants), streams, outbox, network),
            Body::ChunkOffer(runs) => self.handle_offer(now, from, runs),
            Body::ChunkRequest(request) => {
                self.handle_request(now, (from, request), streams, outbox, network)
            }
            Body::ChunkPiece(piece) => return self.handle_piece(now, piece, tail),
            Body::ChunkMissing { request } => self.fetcher.as_mut()?.handle_missing(now, request),
            Body::ChunkGone { stream, through } => self.handle_gone(stream, through),
            _ => {}
        }
        None
    }

    /// Offers a reader what is at hand of all that it wants, and notes the rest.
    fn handle_wants(
        &mut self,
        now: Time,
        (address, ChunkWants { spans, begun, hops }): (SocketAddr, ChunkWants),
        streams: &Streams,
        outbox: &mut Outbox,
        network: &mut impl Network,
    ) {
        self.shared_until = now + CHUNKS_CACHED_FOR;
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

    fn handle_request(
        &mut self,
        now: Time,
        (reader, ChunkRequest { id, key, goal, pieces }): (SocketAddr, ChunkRequest),
        streams: &Streams,
        outbox: &mut Outbox,
        network: &mut impl Network,
    ) {
        self.shared_until = now + CHUNKS_CACHED_FOR;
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

    fn handle_offer(&mut self, now: Time, from: SocketAddr, runs: Vec<Offered>) {
        if let Some(fetcher) = self.fetcher.as_mut().filter(|fetcher| fetcher.source.address == from) {
            fetcher.handle_offer(runs);
            self.wake(now);
        }
    }

    fn handle_piece(&mut self, now: Time, piece: ChunkPiece, bytes: &[u8]) -> Option<Arc<Chunk>> {
        let chunk = self.fetcher.as_mut()?.handle_piece(now, piece, bytes)?;
        self.last_progress = now;
        self.backlog.notice_chunk(chunk.bytes.len());
        Some(self.store(now, chunk))
    }

    /// An intake ignores this, since a third intake's log may reach further back.
    fn handle_gone(&mut self, stream: u8, through: Position) {
        if !self.has_log {
            let gone = &mut self.gone[usize::from(stream)];
            *gone = through.max(*gone);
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

    fn wake(&mut self, now: Time) {
        self.due = self.due.min(now);
    }

    pub fn expire(&mut self, now: Time) {
        self.readers.expire(now);
        self.log_reads.expire(now);
        if now >= self.shared_until {
            self.cache = ChunkCache::default();
        }
    }

    /// Fetches and sends what is due, after a push of `pushed_bytes`. Returns when to call again.
    pub fn poll(
        &mut self,
        now: Time,
        pushed_bytes: usize,
        streams: &Streams,
        cx: &mut Context,
        network: &mut impl Network,
    ) -> Time {
        let fetch_due = self.fetch(now, streams, &mut cx.outbox, network);
        self.sender.make_way(now, pushed_bytes);
        if self.sender.due() <= now {
            cx.counters.catch_up_bytes_sent += self.sender.send(now, &mut cx.outbox, network) as u64;
        }
        fetch_due.min(self.sender.due())
    }

    /// Fetches this node's own gaps, and what its readers with credit want.
    fn fetch(
        &mut self,
        now: Time,
        streams: &Streams,
        outbox: &mut Outbox,
        network: &mut impl Network,
    ) -> Time {
        if self.due > now {
            return self.due;
        }
        self.due = Time::NEVER;
        let goal = self.backlog.chunk_goal();
        let Some(source) = self.source else {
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
        for reader in self.readers.with_credit().filter(|it| it.hops < MAX_HOPS && !it.from_source.is_empty())
        {
            wanted.extend(reader.from_source.iter());
            hops = hops.max(reader.hops + 1);
        }
        (wanted, hops)
    }
}
