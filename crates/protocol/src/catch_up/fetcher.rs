use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use larkspur_types::Time;

use super::chunk::Chunk;
use super::ranges::Ranges;
use crate::contact::Source;
use crate::datagram::Network;
use crate::position::Position;
use crate::span::Span;
use crate::timing::{
    CHUNK_LEAST_RETRY, CHUNK_ORDER_INTERVAL, SOURCE_JUDGED_OVER, SOURCE_KEPT_AFTER, WANTS_INTERVAL,
};
use crate::window::{Sample, Window, stamp_us};
use crate::wire::{
    Body, CHUNK_PIECE_BYTES, ChunkId, ChunkKey, ChunkPiece, ChunkRequest, ChunkWants, MAX_LISTED_SPANS,
    Offered, Outbox, Pieces,
};

const REQUEST_PIECES: usize = 32;
const MAX_OPEN_CHUNKS: usize = 512;
const MAX_OPEN_BYTES: usize = 8 << 20;
/// Enough for five minutes of a burst within the promised time.
const FLOWING_BYTES_PER_S: u32 = 4 << 20;

struct Assembly {
    goal: Position,
    /// As the offer had it, until the first piece.
    pieces: usize,
    /// Unknown until the first piece.
    id: Option<ChunkId>,
    bytes: Vec<u8>,
    received: Pieces,
    on_order: Pieces,
}

struct Order {
    id: u32,
    key: ChunkKey,
    pieces: Pieces,
    sent: Time,
    begun: bool,
}

/// Pulls chunks from one source, piece by piece.
pub(super) struct Fetcher {
    pub source: Source,
    pub next_ask: Time,
    /// What was last asked for, less the chunks opened since.
    wanted: Ranges,
    offered: VecDeque<Offered>,
    window: Window,
    open: BTreeMap<ChunkKey, Assembly>,
    /// The source answers in order, so a piece of one order ends all those before it.
    orders: VecDeque<Order>,
    next_order: u32,
    last_heard: Time,
    began: Time,
    flowing_until: Time,
}

impl Fetcher {
    pub fn new(now: Time, source: Source) -> Self {
        Self {
            source,
            next_ask: now,
            wanted: Ranges::default(),
            offered: VecDeque::new(),
            window: Window::new(now, source.round_trip),
            open: BTreeMap::new(),
            orders: VecDeque::new(),
            next_order: 0,
            last_heard: now,
            began: now,
            flowing_until: Time::ZERO,
        }
    }

    /// Half-built chunks are kept, since the new source most likely cuts them the same way.
    fn switch_to(&mut self, now: Time, source: Source) {
        self.offered.clear();
        self.end_orders(self.orders.len());
        (self.source, self.window, self.last_heard) = (source, Window::new(now, source.round_trip), now);
    }

    pub fn is_flowing(&self, now: Time) -> bool {
        now - self.began > SOURCE_KEPT_AFTER && self.flowing_until > now + SOURCE_JUDGED_OVER / 4
    }

    pub fn bytes(&self) -> usize {
        self.open.values().map(|assembly| assembly.bytes.len()).sum()
    }

    /// Tells the source what is wanted. If that is too much for a datagram, the longest gaps go first.
    pub fn ask(
        &mut self,
        now: Time,
        source: Source,
        (mut wanted, hops): (Ranges, u8),
        outbox: &mut Outbox,
        network: &mut impl Network,
    ) {
        if self.source.address != source.address {
            self.switch_to(now, source);
        }
        let open: Ranges = self.open.keys().map(|key| (key.stream, key.whole())).collect();
        open.iter().for_each(|(stream, span)| wanted.remove(stream, span));
        let begun: Vec<_> = open.iter().take(MAX_LISTED_SPANS / 2).collect();
        let mut spans: Vec<_> = wanted.bridged().iter().collect();
        spans.sort_by_key(|(_, span)| Reverse(span.len()));
        spans.truncate(MAX_LISTED_SPANS - begun.len());
        if !spans.is_empty() || !begun.is_empty() {
            outbox.send(source.address, &Body::ChunkWants(ChunkWants { spans, begun, hops }), network);
        }
        (self.wanted, self.next_ask) = (wanted, now + WANTS_INTERVAL);
    }

    pub fn handle_offer(&mut self, runs: Vec<Offered>) {
        self.offered = runs.into();
    }

    /// The next chunk that is both offered and wanted, ready to be ordered.
    fn take_offered(&mut self) -> Option<(ChunkKey, Assembly)> {
        loop {
            let &Offered { stream, span, pieces } = self.offered.front()?;
            let first = self.wanted.within(stream, span).next();
            if let Some(Span { after, through }) = first {
                let key = ChunkKey::after(stream, after);
                self.wanted.remove(stream, key.whole());
                return Some((key, Assembly::new(through, usize::from(pieces.max(1)))));
            }
            self.offered.pop_front();
        }
    }

    /// Returns the chunk if this piece completes it.
    pub fn handle_piece(&mut self, now: Time, piece: ChunkPiece, bytes: &[u8]) -> Option<Chunk> {
        let ChunkPiece { request: order, asked_us, chunk: id, piece, last } = piece;
        self.last_heard = now;
        if let Some(index) = self.orders.iter().position(|known| known.id == order) {
            if !std::mem::replace(&mut self.orders[index].begun, true) {
                let (round_trip, way_back_us) =
                    (now - self.orders[index].sent, stamp_us(now).wrapping_sub(asked_us));
                self.window.measure(now, Sample { round_trip, way_back_us }, self.on_order());
            }
            self.end_orders(index + usize::from(last));
        }
        let assembly = self.open.get_mut(&id.key)?;
        let range = id.piece_range(piece);
        if !id.is_plausible() || !id.reaches(assembly.goal) || range.is_empty() || range.len() != bytes.len()
        {
            return None;
        }
        if assembly.id.replace(id) != Some(id) {
            (assembly.bytes, assembly.received) = (vec![0; id.length()], Pieces::default());
            assembly.pieces = id.pieces();
        }
        assembly.bytes[range].copy_from_slice(bytes);
        assembly.received.insert(piece);
        if assembly.received.len() < id.pieces() {
            return None;
        }
        self.wanted.remove(id.key.stream, id.span());
        let lasts = Duration::from_secs(1) * id.length() as u32 / FLOWING_BYTES_PER_S;
        self.flowing_until = (self.flowing_until.max(now) + lasts).min(now + SOURCE_JUDGED_OVER);
        Chunk::assembled(id, self.open.remove(&id.key)?.bytes)
    }

    /// The chunk is given up, and so wanted again.
    pub fn handle_missing(&mut self, now: Time, order: u32) {
        self.last_heard = now;
        if let Some(key) = self.orders.iter().find(|known| known.id == order).map(|order| order.key) {
            self.orders.retain(|order| order.key != key);
            self.open.remove(&key);
        }
    }

    fn on_order(&self) -> usize {
        self.orders.iter().map(|order| order.pieces.len()).sum()
    }

    fn end_orders(&mut self, count: usize) {
        for order in self.orders.drain(..count) {
            if let Some(assembly) = self.open.get_mut(&order.key) {
                assembly.on_order = assembly.on_order.without(order.pieces);
            }
        }
    }

    /// Orders what the window allows: missing pieces first, then new chunks. Returns when to call again.
    pub fn order(&mut self, now: Time, outbox: &mut Outbox, network: &mut impl Network) -> Time {
        let patience = self.window.round_trip() * 3 / 2 + CHUNK_LEAST_RETRY;
        // While pieces still come, the order at the front may only be waiting its turn.
        let overdue =
            |order: &&Order| now - order.sent > patience && now - self.last_heard > CHUNK_LEAST_RETRY;
        let lost = self.orders.iter().take_while(overdue).count();
        if lost > 0 && now - self.last_heard > 3 * patience {
            self.window.back_off();
        }
        self.end_orders(lost);

        let mut room = self.window.pieces().saturating_sub(self.on_order());
        let mut open = std::mem::take(&mut self.open);
        let mut open_bytes = 0;
        for (&key, assembly) in &mut open {
            self.place(now, (key, assembly), &mut room, outbox, network);
            open_bytes += assembly.pieces * CHUNK_PIECE_BYTES;
        }
        while room > 0
            && open.len() < MAX_OPEN_CHUNKS
            && open_bytes < MAX_OPEN_BYTES
            && let Some((key, mut assembly)) = self.take_offered()
        {
            self.place(now, (key, &mut assembly), &mut room, outbox, network);
            open_bytes += assembly.pieces * CHUNK_PIECE_BYTES;
            open.insert(key, assembly);
        }
        self.open = open;
        if self.open.is_empty() { self.next_ask } else { now + CHUNK_ORDER_INTERVAL }
    }

    fn place(
        &mut self,
        now: Time,
        (key, assembly): (ChunkKey, &mut Assembly),
        room: &mut usize,
        outbox: &mut Outbox,
        network: &mut impl Network,
    ) {
        while *room > 0 {
            let pieces = assembly.unordered().lowest(REQUEST_PIECES.min(self.window.pieces()));
            if pieces.is_empty() {
                break;
            }
            let id = self.next_order;
            let request = ChunkRequest { id, key, goal: assembly.goal, pieces };
            outbox.send(self.source.address, &Body::ChunkRequest(request), network);
            self.orders.push_back(Order { id, key, pieces, sent: now, begun: false });
            self.next_order = id.wrapping_add(1);
            assembly.on_order = assembly.on_order.union(pieces);
            *room = room.saturating_sub(pieces.len());
        }
    }
}

impl Assembly {
    fn new(goal: Position, pieces: usize) -> Self {
        let (received, on_order) = Default::default();
        Self { goal, pieces, id: None, bytes: Vec::new(), received, on_order }
    }

    fn unordered(&self) -> Pieces {
        Pieces::first(self.pieces).without(self.received).without(self.on_order)
    }
}
