use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use larkspur_purge::Time;

use super::chunk::{Chunk, ChunkId, ChunkKey, PIECE_BYTES, Pieces};
use super::window::{Sample, Window, stamp_us};
use crate::repair::Source;
use crate::wire::{Body, ChunkPiece, ChunkRequest, Outbox};
use crate::{Network, Position};

const REQUEST_PIECES: usize = 32;
const MAX_OPEN_CHUNKS: usize = 512;
const MAX_OPEN_BYTES: usize = 8 << 20;
/// Once the source is still fetching this much, asking for more would only be polling.
const MAX_PENDING_BYTES: usize = 768 << 10;
const LATELY: Duration = Duration::from_millis(400);
const LEAST_RETRY: Duration = Duration::from_millis(8);

/// A chunk that this node or one behind it needs.
#[derive(Clone, Copy)]
pub(super) struct Need {
    pub goal: Position,
    pub hops: u8,
}

struct Assembly {
    need: Need,
    /// Unknown until the first piece.
    id: Option<ChunkId>,
    bytes: Vec<u8>,
    received: Pieces,
    on_order: Pieces,
    /// When to ask again, if the source said that it is still fetching.
    pending_until: Option<Time>,
}

struct Order {
    id: u32,
    key: ChunkKey,
    pieces: Pieces,
    expected: usize,
    sent: Time,
    begun: bool,
}

/// Pulls chunks from one source, piece by piece.
pub(super) struct Fetcher {
    pub source: Source,
    window: Window,
    open: BTreeMap<ChunkKey, Assembly>,
    /// The source answers in order, so a piece of one order ends all those before it.
    orders: VecDeque<Order>,
    next_order: u32,
    /// The size of the last chunk, as a guess at the next.
    typical_bytes: usize,
    last_heard: Time,
    /// When the latest chunks were completed.
    completed: VecDeque<Time>,
}

impl Fetcher {
    pub fn new(now: Time, source: Source) -> Self {
        Self {
            source,
            window: Window::new(source.round_trip),
            open: BTreeMap::new(),
            orders: VecDeque::new(),
            next_order: 0,
            typical_bytes: REQUEST_PIECES * PIECE_BYTES,
            last_heard: now,
            completed: VecDeque::new(),
        }
    }

    /// Half-built chunks are kept, since the new source most likely cuts them the same way.
    pub fn switch_to(&mut self, now: Time, source: Source) {
        self.end_orders(self.orders.len());
        (self.source, self.window, self.last_heard) = (source, Window::new(source.round_trip), now);
    }

    pub fn bytes(&self) -> usize {
        self.open.values().map(|assembly| assembly.bytes.len()).sum()
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    pub fn retain(&mut self, is_needed: impl Fn(ChunkKey, Position) -> bool) {
        self.open.retain(|&key, assembly| is_needed(key, assembly.need.goal));
    }

    /// Returns the chunk if this piece completes it.
    pub fn handle_piece(&mut self, now: Time, piece: ChunkPiece, bytes: &[u8]) -> Option<Chunk> {
        let ChunkPiece { request: order, asked_us, chunk: id, piece, last } = piece;
        self.last_heard = now;
        if let Some(index) = self.orders.iter().position(|known| known.id == order) {
            if !std::mem::replace(&mut self.orders[index].begun, true) {
                let Order { sent, expected, .. } = self.orders[index];
                let way_back_us = stamp_us(now).wrapping_sub(asked_us);
                let sample = Sample { round_trip: now - sent, way_back_us, pieces: expected };
                self.window.measure(now, sample, self.on_order());
            }
            self.end_orders(index + usize::from(last));
        }
        let assembly = self.open.get_mut(&id.key)?;
        let range = id.piece_range(piece);
        if !id.is_plausible()
            || !id.reaches(assembly.need.goal)
            || range.is_empty()
            || range.len() != bytes.len()
        {
            return None;
        }
        if assembly.id.replace(id) != Some(id) {
            (assembly.bytes, assembly.received) = (vec![0; id.length()], Pieces::default());
            self.typical_bytes = id.length();
        }
        assembly.pending_until = None;
        assembly.bytes[range].copy_from_slice(bytes);
        assembly.received.insert(piece);
        if assembly.received.len() < id.pieces() {
            return None;
        }
        self.completed.push_back(now);
        Chunk::assembled(id, self.open.remove(&id.key)?.bytes)
    }

    pub fn handle_pending(&mut self, now: Time, order: u32) {
        self.last_heard = now;
        let index = self.orders.iter().position(|known| known.id == order);
        if let Some(order) = index.and_then(|index| self.orders.remove(index))
            && let Some(assembly) = self.open.get_mut(&order.key)
        {
            assembly.on_order = assembly.on_order.without(order.pieces);
            assembly.pending_until = Some(now + LEAST_RETRY);
        }
    }

    fn on_order(&self) -> usize {
        self.orders.iter().map(|order| order.expected).sum()
    }

    fn end_orders(&mut self, count: usize) {
        for order in self.orders.drain(..count) {
            if let Some(assembly) = self.open.get_mut(&order.key) {
                assembly.on_order = assembly.on_order.without(order.pieces);
            }
        }
    }

    /// Orders what the window allows: missing pieces first, then new chunks from `needs`.
    pub fn order(
        &mut self,
        now: Time,
        needs: impl Iterator<Item = (ChunkKey, Need)>,
        outbox: &mut Outbox,
        network: &mut impl Network,
    ) {
        let patience = self.window.round_trip() * 3 / 2 + LEAST_RETRY;
        // While pieces still come, the order at the front may only be waiting its turn.
        let overdue = |order: &&Order| now - order.sent > patience && now - self.last_heard > LEAST_RETRY;
        let lost = self.orders.iter().take_while(overdue).count();
        if lost > 0 && now - self.last_heard > 3 * patience {
            self.window.back_off();
        }
        self.end_orders(lost);

        while self.completed.pop_front_if(|completed| now - *completed > LATELY).is_some() {}
        let pace = u16::try_from(self.completed.len()).unwrap_or(u16::MAX);
        let mut room = self.window.pieces().saturating_sub(self.on_order());
        let typical_pieces = self.typical_bytes.div_ceil(PIECE_BYTES).min(REQUEST_PIECES);
        let (mut open_bytes, mut pending) = (0, 0);
        let mut place = |key, assembly: &mut Assembly, room: &mut usize| {
            while *room > 0 && assembly.pending_until.is_none_or(|until| until <= now) {
                let pieces = assembly.unordered().lowest(REQUEST_PIECES.min(self.window.pieces()));
                if pieces.is_empty() {
                    break;
                }
                let expected = if assembly.id.is_some() { pieces.len() } else { typical_pieces };
                let (id, Need { goal, hops }) = (self.next_order, assembly.need);
                outbox.send(
                    self.source.address,
                    &Body::ChunkRequest(ChunkRequest { id, key, goal, pieces, pace, hops }),
                    network,
                );
                self.orders.push_back(Order { id, key, pieces, expected, sent: now, begun: false });
                self.next_order = id.wrapping_add(1);
                assembly.on_order = assembly.on_order.union(pieces);
                *room = room.saturating_sub(expected);
            }
        };
        for (&key, assembly) in &mut self.open {
            place(key, assembly, &mut room);
            open_bytes += assembly.id.map_or(self.typical_bytes, ChunkId::length);
            pending += usize::from(assembly.pending_until.is_some());
        }
        if pending >= (MAX_PENDING_BYTES / self.typical_bytes).clamp(4, 64) {
            return;
        }
        for (key, need) in needs {
            if room == 0 || self.open.len() >= MAX_OPEN_CHUNKS || open_bytes >= MAX_OPEN_BYTES {
                break;
            }
            if !self.open.contains_key(&key) {
                place(key, self.open.entry(key).or_insert(Assembly::new(need)), &mut room);
                open_bytes += self.typical_bytes;
            }
        }
    }
}

impl Assembly {
    fn new(need: Need) -> Self {
        let (received, on_order) = Default::default();
        Self { need, id: None, bytes: Vec::new(), received, on_order, pending_until: None }
    }

    fn unordered(&self) -> Pieces {
        match self.id {
            Some(id) => Pieces::first(id.pieces()).without(self.received).without(self.on_order),
            None if self.on_order.is_empty() => Pieces::first(REQUEST_PIECES),
            None => Pieces::default(),
        }
    }
}
