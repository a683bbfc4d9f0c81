//! Catch-up beyond the history. Nodes form a tree of caches with the intakes' logs at its root.
//!
//! Purges can be applied in any order, so a reader says what it lacks and is sent whatever of that its source
//! has at hand. One that is slow or late skips ahead with the rest, and what it missed comes round again.
//! So each link carries one stream, however far apart the readers behind it drift.
//!
//! Most edges are leaves of that tree. A leaf gives its source a [`Sieve`], and is sent only the purges that pass it.

mod backlog;
mod cache;
mod chunk;
mod log_reads;
mod ranges;
mod reader;
mod readers;
mod sieve;
mod strain;
mod transport;
mod upstream;

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::{HeldKeys, Time};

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
use crate::timing::{WANTS_INTERVAL, WANTS_KEPT_FOR};
use crate::wire::{Body, Bundle, ChunkKey, ChunkPiece, ChunkWants, Message};
use backlog::Backlog;
use cache::ChunkCache;
use chunk::Chunk;
use log_reads::LogReads;
use ranges::Ranges;
use reader::Sifting;
use readers::Readers;
use sieve::Sieve;
use upstream::Upstream;

const MAX_HOPS: u8 = 48;

/// A shorter gap weighs little more than a full cache's sieve, and making one can cost the fetches in flight.
const LEAST_SIFTED_FRAMES: u64 = 3072;

pub(crate) enum Received {
    Whole(Chunk),
    /// Its frames are good for this node's cache and no other.
    Sifted(Chunk),
}

pub(crate) struct CatchUp {
    has_log: bool,
    backlog: Backlog,
    /// Where chunks should come from, and whether that is in this node's city.
    source: Option<(Source, bool)>,
    upstream: Option<Upstream>,
    /// Sources that have said that they are busy, since this node began to ask.
    busy: Vec<SocketAddr>,
    /// It has held its readers back, since it began to ask.
    is_slow: bool,
    next_ask: Time,
    /// Made at most once in each catch-up. The inner `None` is for a cache with too many keys.
    sieve: Option<Option<Sieve>>,
    cache: ChunkCache,
    readers: Readers,
    log_reads: LogReads,
    /// Frames up to here are past every log's retention.
    gone: Positions,
}

impl CatchUp {
    pub fn new(intakes: usize, has_log: bool, tuning: &Tuning) -> Self {
        Self {
            has_log,
            backlog: Backlog::default(),
            source: None,
            upstream: None,
            busy: Vec::new(),
            is_slow: false,
            next_ask: Time::NEVER,
            sieve: None,
            cache: ChunkCache::default(),
            readers: Readers::new(has_log, tuning),
            log_reads: LogReads::default(),
            gone: Positions::zero(intakes),
        }
    }

    pub fn has_log(&self) -> bool {
        self.has_log
    }

    pub fn bytes(&self) -> usize {
        self.cache.chunks().map(Chunk::shared_bytes).sum::<usize>()
            + self.readers.bytes()
            + self.upstream.as_ref().map_or(0, Upstream::bytes)
            + self.sieve().map_or(0, Sieve::bytes)
    }

    /// A chunk that starts where `key` does, or where retention does within it.
    pub fn cached(&self, key: ChunkKey) -> Option<&Chunk> {
        let start = key.whole().after.max(self.gone[usize::from(key.stream)]);
        let covers = |span: Span| (span.after..span.through).contains(&start);
        self.cache.chunks().find(|chunk| chunk.stream == key.stream && covers(chunk.span))
    }

    /// How long the present source has been asked without sending anything.
    pub fn stalled_for(&self, now: Time) -> Duration {
        self.upstream.as_ref().map_or(Duration::ZERO, |upstream| now - upstream.last_heard)
    }

    pub fn backlog(&self) -> &Backlog {
        &self.backlog
    }

    /// Some intake's log held these positions after `asked`.
    pub fn set_goal(&mut self, now: Time, asked: Time, goal: Positions) {
        self.backlog.set_goal(now, asked, goal);
    }

    pub fn source(&self) -> Option<SocketAddr> {
        self.source.map(|(source, _)| source.address)
    }

    pub fn is_slow(&self) -> bool {
        self.is_slow
    }

    /// Whether that node has said that it is busy, or reads from this one. Two nodes can each take the other to be
    /// nearer to a log.
    pub fn shuns(&self, now: Time, address: SocketAddr) -> bool {
        self.busy.contains(&address) || self.readers.streams(now).any(|reader| reader.address == address)
    }

    /// A source that is flowing is kept. One that is shunned is left, but only for one that is not.
    pub fn suggest_source(&mut self, now: Time, best: Option<Source>, is_in_city: bool) {
        let is_shunned = |source: Source| self.shuns(now, source.address);
        let is_kept = |it: &Upstream| match is_shunned(it.source) {
            true => best.is_none_or(is_shunned) && !it.is_silent(now),
            false => it.is_flowing(now),
        };
        if !self.upstream.as_ref().is_some_and(is_kept) {
            self.source = best.map(|source| (source, is_in_city));
            if let Some((upstream, best)) = self.upstream.as_mut().zip(best)
                && upstream.source.address != best.address
            {
                *upstream = Upstream::new(now, best);
            }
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
        match self.backlog.target() {
            Some(_) => self.start_asking(now),
            None => self.sieve = None,
        }
    }

    /// For an edge whose lease has run out. One that still has its lease has missed less than a sieve would cost.
    pub fn make_sieve(
        &mut self,
        streams: &Streams,
        cx: &mut Context,
        held_keys: impl FnOnce() -> Option<HeldKeys>,
    ) {
        let pays = |target: &Positions| {
            streams.iter().zip(target.iter()).any(|((_, stream), goal)| {
                goal.0.saturating_sub(stream.held.prefix().0) > LEAST_SIFTED_FRAMES
            })
        };
        if self.backlog.target().is_some_and(pays) {
            self.sieve
                .get_or_insert_with(|| held_keys().map(|keys| Sieve::new(cx.rng.u64(..), keys, streams)));
        }
    }

    pub fn has_sieve(&self) -> bool {
        self.sieve().is_some()
    }

    fn sieve(&self) -> Option<&Sieve> {
        self.sieve.as_ref()?.as_ref()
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

    /// Handles catch-up's own messages and ignores the rest. Returns a chunk that has new frames for this node.
    pub fn handle_message(
        &mut self,
        now: Time,
        Message { from, body, tail }: Message,
        streams: &Streams,
        cx: &mut Context,
        network: &mut impl Network,
    ) -> Option<Received> {
        let upstream = self.upstream.as_mut().filter(|upstream| upstream.source.address == from);
        match body {
            Body::ChunkWants(wants) => self.handle_wants(now, (from, &wants), streams, cx, network),
            Body::SieveWanted => upstream?.upload(now, self.sieve.as_ref()?.as_ref()?, cx),
            Body::ChunkPiece(piece) => {
                let bundle = match upstream {
                    Some(upstream) => {
                        let full_mbit_s = cx.tuning().catch_up_root_mbit_s;
                        let is_strained = upstream.strain.notice_piece(now, &piece, tail.len(), full_mbit_s);
                        self.is_slow |= is_strained && !self.readers.is_empty();
                        upstream.handle_piece(now, (piece, tail), cx, network)
                    }
                    None => self.handle_sieve_piece(now, (from, piece, tail), cx, network),
                };
                return self.handle_bundle(from, bundle?, streams, cx);
            }
            Body::ChunkAck(ack) => {
                upstream.into_iter().for_each(|upstream| upstream.handle_ack(now, &ack));
                self.readers.wake(from)?.sender.handle_ack(now, &ack);
            }
            Body::ChunkBusy if upstream.is_some() && !self.busy.contains(&from) => self.busy.push(from),
            // An intake ignores it, since a third intake's log may reach further back.
            Body::ChunkGone { stream, through } if !self.has_log => {
                let gone = &mut self.gone[usize::from(stream)];
                *gone = through.max(*gone);
            }
            _ => {}
        }
        None
    }

    fn handle_wants(
        &mut self,
        now: Time,
        (from, wants): (SocketAddr, &ChunkWants),
        streams: &Streams,
        cx: &mut Context,
        network: &mut impl Network,
    ) {
        let mut wanted: Ranges = wants.spans.iter().copied().collect();
        for (stream, &through) in (0..).zip(self.gone.iter()) {
            if !wanted.take([(stream, Span { after: Position(0), through })].into_iter()).is_empty() {
                cx.outbox.send(from, &Body::ChunkGone { stream, through }, network);
            }
        }
        let Some(reader) = self.readers.hear(now, from, wants, cx) else { return };
        if matches!(reader.sifting, Sifting::Uploading) {
            cx.outbox.send(from, &Body::SieveWanted, network);
        }
        reader.want(wanted, &self.cache, streams);
        if self.has_log {
            reader.from_log = self.log_reads.claim(&mut reader.from_source, streams);
        }
        if !reader.from_source.is_empty() {
            self.start_asking(now);
        }
        if self.is_slow || self.readers.is_one_too_many(now, from, &self.cache) {
            cx.outbox.send(from, &Body::ChunkBusy, network);
        }
    }

    fn handle_sieve_piece(
        &mut self,
        now: Time,
        (from, piece, bytes): (SocketAddr, ChunkPiece, &[u8]),
        cx: &mut Context,
        network: &mut impl Network,
    ) -> Option<Vec<u8>> {
        let reader =
            self.readers.wake(from).filter(|it| matches!(it.sifting, Sifting::Uploading | Sifting::On(_)))?;
        let bundle = reader.receiver.handle_piece(now, piece, bytes);
        reader.receiver.acknowledge(now, from, &mut cx.outbox, network);
        bundle
    }

    fn handle_bundle(
        &mut self,
        from: SocketAddr,
        bundle: Vec<u8>,
        streams: &Streams,
        cx: &mut Context,
    ) -> Option<Received> {
        let (header, rest) = postcard::take_from_bytes(&bundle).ok()?;
        let header_bytes = bundle.len() - rest.len();
        let sifted_from_bytes = match header {
            Bundle::Chunk => None,
            Bundle::Sifted { id, whole_bytes } if self.sieve().is_some_and(|sieve| sieve.id == id) => {
                Some(whole_bytes)
            }
            Bundle::Sifted { .. } => return None,
            Bundle::Sieve { id, cutoffs } => {
                self.readers.wake(from)?.sifting = Sifting::On(Sieve::received(id, cutoffs, rest)?);
                return None;
            }
        };
        let chunk = Chunk::received(bundle, header_bytes, streams.count());
        cx.counters.malformed_messages += u64::from(chunk.is_none());
        let chunk = chunk?;
        if sifted_from_bytes.is_none() {
            self.store(chunk.clone());
        }
        if streams.get(chunk.stream).held.contains(chunk.span) {
            return None;
        }
        self.backlog.notice_chunk(sifted_from_bytes.map_or(chunk.bytes(), |bytes| bytes as usize));
        if sifted_from_bytes.is_some() {
            return Some(Received::Sifted(chunk));
        }
        // A look in the sieve costs a small part of a look in a full cache's gate.
        let sifted = self.sieve().and_then(|sieve| sieve.sift(&chunk, &mut cx.counters));
        Some(sifted.map_or(Received::Whole(chunk), Received::Sifted))
    }

    /// The next read that an intake should start.
    pub fn take_log_read(&mut self) -> Option<Read> {
        let key = self.log_reads.has_room().then(|| self.readers.take_log_chunk(&self.cache))??;
        self.log_reads.begin(key);
        Some(Read { stream: key.stream, span: key.whole() })
    }

    /// Returns whether the log had all that this node holds of the chunk.
    pub fn handle_log_read(&mut self, now: Time, read: Read, frames: &[Frame], streams: &Streams) -> bool {
        let stream = streams.get(read.stream);
        let mut frames: Vec<_> = frames.iter().chain(stream.history.overlapping(read.span)).collect();
        frames.sort_by_key(|frame| frame.position);
        let kept = Span { after: read.span.after.max(self.gone[usize::from(read.stream)]), ..read.span };
        let cuts = stream.held.within(kept).map(|span| Chunk::cut(read.stream, span, frames.iter().copied()));
        let chunks: Option<Vec<_>> = cuts.collect();
        let succeeded = chunks.is_some();
        self.log_reads.end(now, ChunkKey::after(read.stream, read.span.after), succeeded);
        chunks.into_iter().flatten().for_each(|chunk| self.store(chunk));
        succeeded
    }

    fn store(&mut self, chunk: Chunk) {
        self.cache.push(chunk.clone());
        self.readers.notice(&chunk, &self.cache);
    }

    fn start_asking(&mut self, now: Time) {
        if self.next_ask == Time::NEVER {
            self.next_ask = now;
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.readers.expire(now);
        self.log_reads.expire(now);
        if self.upstream.take_if(|upstream| now - upstream.last_asked > WANTS_KEPT_FOR).is_some() {
            (self.busy, self.is_slow) = (Vec::new(), false);
        }
        if self.upstream.is_none() && self.readers.is_empty() {
            self.cache.clear();
        }
    }

    /// Asks and sends what is due, after a push of `pushed_bytes`. Returns when to call again.
    pub fn poll(
        &mut self,
        now: Time,
        pushed_bytes: usize,
        streams: &Streams,
        cx: &mut Context,
        network: &mut impl Network,
    ) -> Time {
        if self.next_ask <= now {
            self.next_ask =
                self.ask(now, streams, cx, network).map_or(Time::NEVER, |()| now + WANTS_INTERVAL);
        }
        let upstream_due = self.upstream.as_mut().map_or(Time::NEVER, |it| it.poll(now, cx, network));
        self.readers.make_way(now, pushed_bytes);
        self.readers.send(now, (&self.cache, streams), cx, network).min(upstream_due).min(self.next_ask)
    }

    /// `None` if there is nothing to ask for, or nobody to ask.
    fn ask(
        &mut self,
        now: Time,
        streams: &Streams,
        cx: &mut Context,
        network: &mut impl Network,
    ) -> Option<()> {
        let (source, is_in_city) = self.source?;
        // A source that is still sending must hear that nothing more is wanted.
        let is_sending = self.upstream.as_ref().is_some_and(|it| now - it.last_heard < WANTS_INTERVAL * 4);
        let wants = match self.readers.are_all_behind(now, &self.cache) {
            true => Default::default(),
            false => Some(self.wanted(streams)).filter(|(wanted, _)| is_sending || !wanted.is_empty())?,
        };
        // A node with readers needs whole chunks for them. Between cities nearly every node has some.
        let sieve = self.sieve.iter().flatten().find(|_| is_in_city && self.readers.is_empty());
        self.upstream.get_or_insert_with(|| Upstream::new(now, source)).ask(
            now,
            wants,
            (sieve, is_in_city),
            cx,
            network,
        );
        Some(())
    }

    /// This node's own gaps and what its readers with credit want, and how many caches that has passed through.
    fn wanted(&self, streams: &Streams) -> (Ranges, u8) {
        let own = streams.iter().zip(self.backlog.chunk_goal().into_iter().flat_map(|goal| goal.iter()));
        let mut wanted: Ranges = own
            .flat_map(|((index, stream), &through)| {
                stream.held.gaps(Span { after: Position(0), through }).map(move |gap| (index, gap))
            })
            .collect();
        let mut hops = 0;
        for (_, reader) in self.readers.with_credit(&self.cache) {
            if reader.hops < MAX_HOPS && !reader.from_source.is_empty() {
                wanted.extend(reader.from_source.iter());
                hops = hops.max(reader.hops + 1);
            }
        }
        (wanted, hops)
    }
}
