//! Catch-up beyond the history. Nodes form a tree of read-through caches with the intakes' logs at its
//! root, so a chunk crosses each link about once, and a latecomer is only a cache miss.

mod backlog;
mod cache;
mod chunk;
mod fetcher;
mod sender;
mod window;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use larkspur_purge::Time;

pub(crate) use backlog::Backlog;
pub(crate) use chunk::{Chunk, ChunkId, ChunkKey, Pieces};

use crate::repair::Source;
use crate::streams::Streams;
use crate::wire::{Body, ChunkPiece, ChunkRequest, Outbox};
use crate::{Counters, Frame, Network, Position, Positions, Read, Tuning};
use cache::ChunkCache;
use fetcher::{Fetcher, Need};
use sender::Sender;

const CACHE_BYTES: usize = 20 << 20;
/// For a node that nobody has asked lately.
const IDLE_CACHE_BYTES: usize = 2 << 20;
const READ_AHEAD_BYTES: usize = 6 << 20;
const LEAST_READ_AHEAD_CHUNKS: usize = 4;
const MAX_DEMANDS: usize = 4096;
const DEMAND_LIFETIME: Duration = Duration::from_secs(1);
const MAX_HOPS: u8 = 48;
const MAX_LOG_READS: usize = 32;
const TICK: Duration = Duration::from_millis(2);

/// A chunk that a reader wants and the cache lacks.
struct Demand {
    need: Need,
    expires: Time,
    supply: Supply,
}

#[derive(Clone, Copy, PartialEq)]
enum Supply {
    Log,
    Reading,
    Upstream,
}

pub(crate) struct CatchUp {
    has_log: bool,
    cache: ChunkCache,
    sender: Sender,
    fetcher: Option<Fetcher>,
    demands: BTreeMap<ChunkKey, Demand>,
    log_reads: usize,
    /// Frames up to here are past every log's retention.
    pub gone: Positions,
    shared_until: Time,
    last_progress: Time,
    due: Time,
}

impl CatchUp {
    pub fn new(intakes: usize, has_log: bool, tuning: &Tuning) -> Self {
        // The root sets the pace, and everyone behind it has speed in hand to keep within a cache's reach.
        let per_reader = if has_log { tuning.catch_up_root_mbit_s } else { tuning.catch_up_mbit_s };
        Self {
            has_log,
            cache: ChunkCache::default(),
            sender: Sender::new(tuning.catch_up_mbit_s, per_reader),
            fetcher: None,
            demands: BTreeMap::new(),
            log_reads: 0,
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

    pub fn handle_request(
        &mut self,
        now: Time,
        (reader, request): (SocketAddr, ChunkRequest),
        streams: &Streams,
        outbox: &mut Outbox,
        network: &mut impl Network,
    ) {
        let ChunkRequest { id, key, goal, pieces, pace, hops } = request;
        let gone = self.gone[usize::from(key.stream)];
        self.shared_until = now + 3 * DEMAND_LIFETIME;
        if self.cache.get(key, goal).is_none() {
            let recent = streams.get(key.stream).history.overlapping(key.span(Position(u64::MAX)));
            Chunk::cut(key, gone, goal, recent).map(|chunk| self.store(now, chunk));
        }
        let chunk = self.cache.get(key, goal).cloned();
        if chunk.is_none() && gone >= key.span(goal).through {
            outbox.send(reader, &Body::ChunkGone { stream: key.stream, through: gone }, network);
            return;
        }
        if hops < MAX_HOPS {
            let need = Need { goal, hops: hops + 1 };
            if chunk.is_none() {
                self.demand(now, key, need, streams);
            }
            if pieces.below(1) == Pieces::first(1) {
                // Read far ahead of slow readers, chunks would leave the cache before they were asked for.
                let most = chunk.as_ref().map_or(usize::MAX, |chunk| READ_AHEAD_BYTES / chunk.bytes.len());
                let chunks = (LEAST_READ_AHEAD_CHUNKS + usize::from(pace)).min(most).min(256);
                self.read_ahead(
                    now,
                    key,
                    need,
                    if chunk.is_some() { chunks } else { chunks.min(32) },
                    streams,
                );
            }
        }
        match chunk {
            Some(chunk) => self.sender.enqueue(now, reader, id, chunk, pieces),
            None => outbox.send(reader, &Body::ChunkPending { request: id }, network),
        }
    }

    fn read_ahead(&mut self, now: Time, mut key: ChunkKey, need: Need, chunks: usize, streams: &Streams) {
        let history_floor = streams.get(key.stream).history.floor();
        for _ in 0..chunks {
            key = key.next();
            let span = key.span(need.goal);
            if span.is_empty() || (span.after >= history_floor && streams.get(key.stream).held.contains(span))
            {
                break;
            }
            if self.cache.get(key, need.goal).is_none() {
                self.demand(now, key, need, streams);
            }
        }
    }

    fn demand(&mut self, now: Time, key: ChunkKey, need: Need, streams: &Streams) {
        let expires = now + DEMAND_LIFETIME;
        if let Some(demand) = self.demands.get_mut(&key) {
            // The newest goal wins even if it is lower: an earlier one may name frames that no log has.
            (demand.need, demand.expires) = (need, expires);
        } else if self.demands.len() < MAX_DEMANDS {
            let in_log = self.has_log && streams.get(key.stream).held.contains(key.span(need.goal));
            self.demands.insert(
                key,
                Demand { need, expires, supply: if in_log { Supply::Log } else { Supply::Upstream } },
            );
            self.wake(now);
        }
    }

    /// The next read that an intake should start.
    pub fn take_log_read(&mut self) -> Option<Read> {
        if self.log_reads >= MAX_LOG_READS {
            return None;
        }
        let (key, demand) = self.demands.iter_mut().find(|(_, demand)| demand.supply == Supply::Log)?;
        demand.supply = Supply::Reading;
        self.log_reads += 1;
        Some(Read { stream: key.stream, span: key.span(Position(u64::MAX)) })
    }

    /// Returns whether the log had all that was needed.
    pub fn handle_log_read(&mut self, now: Time, read: Read, frames: &[Frame], streams: &Streams) -> bool {
        self.log_reads = self.log_reads.saturating_sub(1);
        let key = ChunkKey::after(read.stream, read.span.after);
        let Some(demand) = self.demands.get_mut(&key) else { return true };
        let unwritten = streams.get(read.stream).history.overlapping(read.span);
        let chunk = Chunk::cut(
            key,
            self.gone[usize::from(key.stream)],
            demand.need.goal,
            frames.iter().chain(unwritten),
        );
        demand.supply = Supply::Upstream;
        chunk.map(|chunk| self.store(now, chunk)).is_some()
    }

    pub fn handle_piece(&mut self, now: Time, piece: ChunkPiece, bytes: &[u8]) -> Option<Arc<Chunk>> {
        let (id, chunk) = (piece.chunk, self.fetcher.as_mut()?.handle_piece(now, piece, bytes)?);
        self.last_progress = now;
        if let Some(gone) = id.gone() {
            self.handle_gone(id.key.stream, gone);
        }
        Some(self.store(now, chunk))
    }

    /// An intake takes nobody's word for it, since another's log may reach further back.
    pub fn handle_gone(&mut self, stream: u8, through: Position) {
        if !self.has_log {
            let gone = &mut self.gone[usize::from(stream)];
            *gone = through.max(*gone);
        }
    }

    pub fn handle_pending(&mut self, now: Time, order: u32) {
        if let Some(fetcher) = &mut self.fetcher {
            fetcher.handle_pending(now, order);
        }
    }

    fn store(&mut self, now: Time, chunk: Chunk) -> Arc<Chunk> {
        let chunk = Arc::new(chunk);
        self.demands.remove(&chunk.id.key);
        self.cache.insert(now, chunk.clone(), self.cache_capacity(now));
        chunk
    }

    fn cache_capacity(&self, now: Time) -> usize {
        if now < self.shared_until { CACHE_BYTES } else { IDLE_CACHE_BYTES }
    }

    pub fn wake(&mut self, now: Time) {
        self.due = self.due.min(now);
    }

    pub fn trim(&mut self, now: Time) {
        self.cache.trim(now, self.cache_capacity(now));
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

    /// Fetches what readers wait for, then this node's own gaps up to `goal`.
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
        let gone = &self.gone;
        self.demands.retain(|key, demand| {
            demand.expires > now && gone[usize::from(key.stream)] < key.span(demand.need.goal).through
        });
        let upstream = self.demands.iter().filter(|(_, demand)| demand.supply == Supply::Upstream);
        let own = goal.into_iter().flat_map(|goal| backlog::missing_chunks(streams, goal));
        let mut needs = upstream
            .map(|(&key, demand)| (key, demand.need))
            .chain(own.map(|(key, goal)| (key, Need { goal, hops: 0 })))
            .peekable();
        let is_needed = needs.peek().is_some();
        if let Some(source) = source.filter(|_| is_needed || self.fetcher.is_some()) {
            let fetcher = self.fetcher.get_or_insert_with(|| {
                self.last_progress = now;
                Fetcher::new(now, source)
            });
            if fetcher.source.address != source.address {
                fetcher.switch_to(now, source);
                self.last_progress = now;
            }
            fetcher.retain(|key, goal_then| {
                let still_stands = |goal: Position| goal >= key.span(goal_then).through;
                let own = goal.map(|goal| goal[usize::from(key.stream)]).filter(|&goal| still_stands(goal));
                self.demands.get(&key).is_some_and(|demand| still_stands(demand.need.goal))
                    || own.is_some_and(|goal| !streams.get(key.stream).held.contains(key.span(goal)))
            });
            fetcher.order(now, needs, outbox, network);
        }
        // An idle fetcher is kept for a moment, with the window that it has learned.
        self.fetcher.take_if(|fetcher| {
            (fetcher.is_idle() || !is_needed) && now - self.last_progress > DEMAND_LIFETIME
        });
        self.due = if is_needed || self.fetcher.is_some() || !self.demands.is_empty() {
            now + TICK
        } else {
            Time::NEVER
        };
        self.due
    }
}
