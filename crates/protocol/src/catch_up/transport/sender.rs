use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;
use rustc_hash::FxHashMap;

use crate::contact::Source;
use crate::datagram::Network;
use crate::timing::{ACK_DELAY, PROBE_AFTER};
use crate::window::{Sample, Window};
use crate::wire::{Body, CHUNK_PIECE_BYTES, ChunkAck, ChunkPiece, Outbox};

/// Across an ocean at 10% loss a bundle takes three round trips, and this much is unfinished at full speed.
pub(super) const MAX_UNFINISHED_BYTES: usize = 10 << 20;

const PROBE_PIECES: usize = 8;

struct Unfinished<B> {
    bundle: B,
    pieces_left: usize,
}

pub struct Sender<B> {
    /// Its user has much more waiting, which each piece says.
    pub is_backlogged: bool,
    to: SocketAddr,
    channel: u32,
    window: Window,
    /// By the number of each one's first piece.
    bundles: BTreeMap<u64, Unfinished<B>>,
    unfinished_bytes: usize,
    unsent: std::ops::Range<u64>,
    /// When each unacknowledged piece was last sent.
    unacked: FxHashMap<u64, u64>,
    /// The same the other way round, without those that are taken for lost.
    in_flight: BTreeMap<u64, u64>,
    lost: VecDeque<u64>,
    /// To be resent whatever the window says.
    probes: Vec<u64>,
    last_sent_us: u64,
    newest_acked_us: u64,
}

impl<B: AsRef<[u8]>> Sender<B> {
    pub fn new(now: Time, to: Source, channel: u32) -> Self {
        let (bundles, unacked, in_flight, lost, probes) = Default::default();
        Self {
            is_backlogged: false,
            to: to.address,
            channel,
            window: Window::new(now, to.round_trip),
            bundles,
            unfinished_bytes: 0,
            unsent: 0..0,
            unacked,
            in_flight,
            lost,
            probes,
            last_sent_us: 0,
            newest_acked_us: 0,
        }
    }

    pub fn unfinished(&self) -> impl Iterator<Item = &B> {
        self.bundles.values().map(|unfinished| &unfinished.bundle)
    }

    pub fn unfinished_bytes(&self) -> usize {
        self.unfinished_bytes
    }

    /// Whether another bundle would start at once.
    pub fn is_starved(&self) -> bool {
        self.unsent.is_empty()
            && self.lost.is_empty()
            && self.has_room()
            && self.unfinished_bytes < MAX_UNFINISHED_BYTES
    }

    fn has_room(&self) -> bool {
        self.in_flight.len() < self.window.pieces()
    }

    pub fn push(&mut self, bundle: B) {
        let bytes = bundle.as_ref().len();
        let pieces_left = bytes.div_ceil(CHUNK_PIECE_BYTES);
        self.bundles.insert(self.unsent.end, Unfinished { bundle, pieces_left });
        self.unsent.end += pieces_left as u64;
        self.unfinished_bytes += bytes;
    }

    pub fn handle_ack(&mut self, now: Time, ack: &ChunkAck) {
        if ack.channel != self.channel {
            return;
        }
        if (self.newest_acked_us + 1..=self.last_sent_us).contains(&ack.sent_us) {
            self.newest_acked_us = ack.sent_us;
            let (round_trip, way_back_us) =
                (now - at(ack.sent_us), ack.read_us.wrapping_sub(ack.sent_us as u32));
            self.window.measure(now, Sample { round_trip, way_back_us }, self.in_flight.len());
        }
        for piece in &ack.pieces {
            let Some(sent_us) = self.unacked.remove(piece) else { continue };
            self.in_flight.remove(&sent_us);
            self.window.count_piece(false);
            let Some((&first, unfinished)) = self.bundles.range_mut(..=piece).next_back() else { continue };
            unfinished.pieces_left -= 1;
            if unfinished.pieces_left == 0 {
                self.unfinished_bytes -= unfinished.bundle.as_ref().len();
                self.bundles.remove(&first);
            }
        }
    }

    /// When the oldest piece in flight counts as lost, and whether that is known from a later one's arrival.
    /// If not, the receiver may only be slow, so only a few are resent, as probes.
    fn next_loss(&self) -> Option<(Time, bool)> {
        let (&sent_us, _) = self.in_flight.first_key_value()?;
        let round_trip = self.window.round_trip();
        Some(match sent_us < self.newest_acked_us {
            true => (at(sent_us) + round_trip * 9 / 8 + ACK_DELAY, true),
            false => (at(self.last_sent_us) + round_trip * 5 / 4 + PROBE_AFTER, false),
        })
    }

    /// When there will be a piece to send, if no ack comes and no bundle is pushed.
    pub fn due(&self) -> Time {
        match !self.probes.is_empty() || self.has_room() && !(self.lost.is_empty() && self.unsent.is_empty())
        {
            true => Time::ZERO,
            false => self.next_loss().map_or(Time::NEVER, |(due, _)| due),
        }
    }

    fn take_piece(&mut self, now: Time) -> Option<u64> {
        while let Some((_, is_overtaken)) = self.next_loss().filter(|&(due, _)| due <= now) {
            let pieces = std::iter::from_fn(|| self.in_flight.pop_first()).map(|(_, piece)| piece);
            if !is_overtaken {
                // The last few go several times, or under heavy loss each would take many round trips.
                let oldest: Vec<_> = pieces.take(PROBE_PIECES).collect();
                self.probes.extend(oldest.iter().cycle().take(PROBE_PIECES));
                break;
            }
            self.lost.extend(pieces.take(1));
            self.window.count_piece(true);
        }
        self.probes.retain(|piece| self.unacked.contains_key(piece));
        if !self.probes.is_empty() || !self.has_room() {
            return self.probes.pop();
        }
        let mut lost = std::iter::from_fn(|| self.lost.pop_front());
        lost.find(|piece| self.unacked.contains_key(piece)).or_else(|| self.unsent.next())
    }

    /// Sends one piece if one is due, and returns the size of its message.
    pub fn send_piece(
        &mut self,
        now: Time,
        outbox: &mut Outbox,
        network: &mut impl Network,
    ) -> Option<usize> {
        let piece = self.take_piece(now)?;
        let (&first, Unfinished { bundle, .. }) = self.bundles.range(..=piece).next_back()?;
        let sent_us = (now.as_nanos() / 1000).max(self.last_sent_us + 1);
        self.last_sent_us = sent_us;
        if let Some(earlier_us) = self.unacked.insert(piece, sent_us) {
            self.in_flight.remove(&earlier_us);
        }
        self.in_flight.insert(sent_us, piece);

        let (bytes, index) = (bundle.as_ref(), (piece - first) as u16);
        let header = ChunkPiece {
            channel: self.channel,
            first,
            index,
            bundle_bytes: bytes.len() as u32,
            sent_us,
            is_backlogged: self.is_backlogged,
        };
        let tail = bytes.chunks(CHUNK_PIECE_BYTES).nth(index.into())?;
        Some(outbox.send_with_tail(self.to, &Body::ChunkPiece(header), tail, network))
    }
}

fn at(micros: u64) -> Time {
    Time::ZERO + Duration::from_micros(micros)
}
