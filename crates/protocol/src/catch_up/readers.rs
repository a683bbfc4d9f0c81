//! All the nodes that read from this one, and what they share: its link, its memory for sieves, and its log.

use std::collections::VecDeque;
use std::net::SocketAddr;

use larkspur_types::{KeyFilter, Time, TokenBucket};

use super::cache::ChunkCache;
use super::chunk::Chunk;
use super::reader::{Reader, Sifting};
use crate::config::Tuning;
use crate::context::Context;
use crate::datagram::Network;
use crate::streams::Streams;
use crate::timing::{
    CHUNK_BURST, CHUNK_BURST_PER_READER, SOURCE_SILENT_AFTER, WANTS_INTERVAL, WANTS_KEPT_FOR,
};
use crate::wire::{ChunkKey, ChunkWants};

const MAX_READERS: usize = 256;
/// With fewer the tree would be a chain.
const LEAST_STREAMS: usize = 2;
const MAX_SIEVES_BYTES: usize = 10 * KeyFilter::MAX_BYTES;
/// Pieces for one reader go out in runs, which the host can send as one train.
const RUN_PIECES: usize = 8;
/// About half a millisecond's work, after which the push has its turn.
const PURGES_SIFTED_AT_ONCE: u64 = 100_000;

pub(super) struct Readers {
    /// In the order of their next turns.
    all: VecDeque<Reader>,
    total: TokenBucket,
    share: TokenBucket,
    /// How many readers of whole chunks the link can feed as fast as an intake does.
    most_streams: usize,
    due: Time,
}

impl Readers {
    pub fn new(has_log: bool, tuning: &Tuning) -> Self {
        let (total_mbit_s, root_mbit_s) = (tuning.catch_up_mbit_s, tuning.catch_up_root_mbit_s);
        // An intake sends more slowly than the nodes behind it can, so that few need a second turn of the carousel.
        let share_mbit_s = if has_log { root_mbit_s } else { total_mbit_s };
        let budget = |mbit_s, burst| TokenBucket::new(u64::from(mbit_s) * 125_000, burst);
        Self {
            all: VecDeque::new(),
            total: budget(total_mbit_s, CHUNK_BURST),
            share: budget(share_mbit_s, CHUNK_BURST_PER_READER),
            most_streams: (total_mbit_s / root_mbit_s.max(1)).max(LEAST_STREAMS as u32) as usize,
            due: Time::NEVER,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn bytes(&self) -> usize {
        let chunks = self.all.iter().flat_map(|reader| reader.sender.unfinished());
        chunks.map(Chunk::shared_bytes).sum::<usize>() + self.sieves_bytes()
    }

    fn sieves_bytes(&self) -> usize {
        self.all.iter().map(Reader::sieve_bytes).sum()
    }

    /// For a change that may let it send.
    pub fn wake(&mut self, address: SocketAddr) -> Option<&mut Reader> {
        let reader = self.all.iter_mut().find(|reader| reader.address == address)?;
        self.due = Time::ZERO;
        Some(reader)
    }

    /// A reader that finds no room is ignored, and asks again.
    pub fn hear(
        &mut self,
        now: Time,
        from: SocketAddr,
        wants: &ChunkWants,
        cx: &mut Context,
    ) -> Option<&mut Reader> {
        if self.all.len() < MAX_READERS && self.all.iter().all(|reader| reader.address != from) {
            self.all.push_back(Reader::new(now, from, wants, cx.rng.u32(..), self.share));
        }
        let has_room = self.sieves_bytes() + KeyFilter::MAX_BYTES <= MAX_SIEVES_BYTES;
        let reader = self.wake(from)?;
        (reader.heard, reader.hops) = (now, wants.hops);
        match (wants.sieve, &reader.sifting) {
            (None, _) => (reader.sifting, reader.receiver) = (Sifting::Off, Default::default()),
            (Some(id), Sifting::On(sieve)) if sieve.id == id => {}
            (Some(_), Sifting::Uploading) => {}
            (Some(_), _) => reader.sifting = if has_room { Sifting::Uploading } else { Sifting::Queued },
        }
        Some(reader)
    }

    /// Those that are taking a long run of whole chunks. One that has moved on soon stops counting.
    pub fn streams(&self, now: Time) -> impl Iterator<Item = &Reader> + Clone {
        let is_present = move |reader: &&Reader| now - reader.heard < WANTS_INTERVAL * 4;
        self.all.iter().filter(is_present).filter(|it| it.is_far_behind && matches!(it.sifting, Sifting::Off))
    }

    /// The nearest are kept, since the others have more sources to choose from.
    pub fn is_one_too_many(&self, now: Time, address: SocketAddr, cache: &ChunkCache) -> bool {
        // The push or a slow processor may leave room for fewer than the link's rate suggests.
        let most = if self.are_all_behind(now, cache) { LEAST_STREAMS } else { self.most_streams };
        let ranks = self.streams(now).map(|reader| (reader.round_trip, reader.address));
        let own = ranks.clone().find(|&(_, other)| other == address);
        own.is_some_and(|own| ranks.filter(|&other| other < own).count() >= most)
    }

    pub fn expire(&mut self, now: Time) {
        self.all.retain(|reader| now - reader.heard < WANTS_KEPT_FOR);
    }

    /// Each with how far it is behind in the cache.
    pub fn with_credit<'a>(&'a self, cache: &'a ChunkCache) -> impl Iterator<Item = (u64, &'a Reader)> {
        self.all.iter().filter_map(|reader| Some((reader.credit_lag(cache)?, reader)))
    }

    /// Whether reading on would only push out chunks that every reader has yet to take. A node waits for its own
    /// city alone, where a slow relay is soon replaced.
    pub fn are_all_behind(&self, now: Time, cache: &ChunkCache) -> bool {
        let mut present = self.all.iter().filter(|it| it.sender.unanswered_for(now) < SOURCE_SILENT_AFTER);
        present.clone().any(|reader| reader.is_in_city) && present.all(|it| it.credit_lag(cache).is_none())
    }

    /// The log is read as a carousel, round and round. This is the next chunk for the reader that is least behind.
    /// Chunks that a reader skips wait for the next turn, so one pass serves all who missed the same ones.
    pub fn take_log_chunk(&mut self, cache: &ChunkCache) -> Option<ChunkKey> {
        let waiting = self.with_credit(cache).filter(|(_, reader)| !reader.from_log.is_empty());
        let key = waiting.min_by_key(|&(lag, _)| lag)?.1.next_log_chunk()?;
        for reader in &mut self.all {
            if reader.next_log_chunk() == Some(key) {
                reader.log_cursor = (key.stream, key.whole().through);
            }
            reader.from_log.remove(key.stream, key.whole());
        }
        Some(key)
    }

    /// The cache has just gained this chunk.
    pub fn notice(&mut self, chunk: &Chunk, cache: &ChunkCache) {
        for reader in &mut self.all {
            reader.from_log.remove(chunk.stream, chunk.span);
            reader.from_source.remove(chunk.stream, chunk.span);
            reader.advance(cache);
            self.due = Time::ZERO;
        }
    }

    /// The push shares the link, and comes first. It can slow catch-up, but not stop it.
    pub fn make_way(&mut self, now: Time, pushed_bytes: usize) {
        if !self.all.is_empty() && self.total.is_ready(now + CHUNK_BURST) {
            self.total.spend(now, pushed_bytes);
        }
    }

    /// Sends what is due, paced and in turn. Returns when to call again.
    pub fn send(
        &mut self,
        now: Time,
        (cache, streams): (&ChunkCache, &Streams),
        cx: &mut Context,
        network: &mut impl Network,
    ) -> Time {
        if self.due > now {
            return self.due;
        }
        let (most_sifted, mut idle_turns) = (cx.counters.purges_sifted + PURGES_SIFTED_AT_ONCE, 0);
        while idle_turns < self.all.len()
            && self.total.is_ready(now)
            && cx.counters.purges_sifted < most_sifted
        {
            let reader = &mut self.all[0];
            let mut bytes = 0;
            if reader.share.is_ready(now) {
                reader.start_chunk(cache, streams, &mut cx.counters);
                bytes = (0..RUN_PIECES)
                    .map_while(|_| reader.sender.send_piece(now, &mut cx.outbox, network))
                    .sum();
                reader.share.spend(now, bytes);
            }
            self.total.spend(now, bytes);
            cx.counters.catch_up_bytes_sent += bytes as u64;
            idle_turns = if bytes == 0 { idle_turns + 1 } else { 0 };
            self.all.rotate_left(1);
        }
        // Waiting a little beyond a budget's time lets several runs share a turn of the loop.
        let paced =
            |budget: &TokenBucket| (!budget.is_ready(now)).then(|| budget.ready_at() + CHUNK_BURST / 2);
        let was_cut_short = idle_turns < self.all.len();
        self.due = if was_cut_short { paced(&self.total).unwrap_or(now) } else { Time::NEVER };
        for reader in &mut self.all {
            reader.receiver.acknowledge(now, reader.address, &mut cx.outbox, network);
            let sends = paced(&reader.share).unwrap_or(reader.sender.due());
            self.due =
                self.due.min(reader.receiver.due()).min(if was_cut_short { Time::NEVER } else { sends });
        }
        self.due
    }
}
