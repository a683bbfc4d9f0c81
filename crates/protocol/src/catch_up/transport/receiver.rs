use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use larkspur_types::{KeyFilter, Time};

use super::sender::MAX_UNFINISHED_BYTES;
use crate::datagram::Network;
use crate::position::Position;
use crate::span::{Span, SpanSet};
use crate::timing::ACK_DELAY;
use crate::window::stamp_us;
use crate::wire::{Body, CHUNK_PIECE_BYTES, ChunkAck, ChunkPiece, Outbox};

const PIECES_FOR_AN_ACK: usize = 32;
/// How many acks name each piece.
const ACK_COPIES: usize = 3;
/// Room for the largest sieve, and so for any chunk.
const MAX_BUNDLE_BYTES: usize = KeyFilter::MAX_BYTES + (4 << 10);
/// A sender that keeps to its limit stays below these.
const MAX_OPEN_BYTES: usize = MAX_UNFINISHED_BYTES + MAX_BUNDLE_BYTES;
const MAX_HOLES: usize = MAX_OPEN_BYTES / CHUNK_PIECE_BYTES;

/// Takes one sender's latest channel.
#[derive(Default)]
pub struct Receiver {
    channel: u32,
    received: SpanSet,
    /// By the number of each one's first piece.
    open: BTreeMap<u64, Vec<u8>>,
    open_bytes: usize,
    latest: VecDeque<u64>,
    /// How many of those no ack has named, and when the first of them came.
    unacked: Option<(usize, Time)>,
    newest_sent_us: u64,
    newest_read_us: u32,
}

impl Receiver {
    pub fn bytes(&self) -> usize {
        self.open_bytes
    }

    /// Returns the bundle that this piece completes.
    pub fn handle_piece(&mut self, now: Time, piece: ChunkPiece, bytes: &[u8]) -> Option<Vec<u8>> {
        let (length, offset) = (piece.bundle_bytes as usize, usize::from(piece.index) * CHUNK_PIECE_BYTES);
        let whole = pieces_of(piece.first, length);
        let fits = offset < length && bytes.len() == (length - offset).min(CHUNK_PIECE_BYTES);
        if !fits || whole.through == Position(u64::MAX) || length > MAX_BUNDLE_BYTES {
            return None;
        }
        if piece.channel != self.channel || self.received.above().len() > MAX_HOLES {
            *self = Self { channel: piece.channel, ..Self::default() };
        }
        // The oldest may have had pieces acknowledged before this receiver began, which will never come again.
        while self.open_bytes > MAX_OPEN_BYTES
            && let Some((first, bundle)) = self.open.pop_first()
        {
            self.open_bytes -= bundle.len();
            self.received.insert(pieces_of(first, bundle.len()));
        }
        let number = piece.first + u64::from(piece.index);
        self.note_for_ack(now, number, piece.sent_us);

        if self.received.contains(pieces_of(number, 1)) {
            return None;
        }
        let bundle = self.open.entry(piece.first).or_insert_with(|| {
            self.open_bytes += length;
            vec![0; length]
        });
        if bundle.len() != length {
            return None;
        }
        bundle[offset..offset + bytes.len()].copy_from_slice(bytes);
        self.received.insert(pieces_of(number, 1));
        if !self.received.contains(whole) {
            return None;
        }
        self.open_bytes -= length;
        self.open.remove(&piece.first)
    }

    fn note_for_ack(&mut self, now: Time, number: u64, sent_us: u64) {
        if sent_us > self.newest_sent_us {
            (self.newest_sent_us, self.newest_read_us) = (sent_us, stamp_us(now));
        }
        if self.latest.len() == ACK_COPIES * PIECES_FOR_AN_ACK {
            self.latest.pop_front();
        }
        self.latest.push_back(number);
        self.unacked.get_or_insert((0, now)).0 += 1;
    }

    /// Has the last ack sent again, since under heavy loss the sender may have had none of them.
    pub fn repeat_ack(&mut self, now: Time) {
        if !self.open.is_empty() {
            self.unacked.get_or_insert((0, now));
        }
    }

    pub fn due(&self) -> Time {
        match self.unacked {
            None => Time::NEVER,
            Some((PIECES_FOR_AN_ACK.., _)) => Time::ZERO,
            Some((_, since)) => since + ACK_DELAY,
        }
    }

    /// Call it after each piece, and when it is due.
    pub fn acknowledge(
        &mut self,
        now: Time,
        to: SocketAddr,
        outbox: &mut Outbox,
        network: &mut impl Network,
    ) {
        if self.due() <= now {
            self.unacked = None;
            let ack = ChunkAck {
                channel: self.channel,
                pieces: self.latest.iter().copied().collect(),
                sent_us: self.newest_sent_us,
                read_us: self.newest_read_us,
            };
            outbox.send(to, &Body::ChunkAck(ack), network);
        }
    }
}

/// The numbers of the pieces that hold so many bytes.
fn pieces_of(first: u64, bytes: usize) -> Span {
    Span {
        after: Position(first),
        through: Position(first.saturating_add(bytes.div_ceil(CHUNK_PIECE_BYTES) as u64)),
    }
}
