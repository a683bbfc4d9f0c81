use std::cmp::Reverse;

use larkspur_types::Time;

use super::ranges::Ranges;
use super::sieve::Sieve;
use super::strain::Strain;
use super::transport::{Receiver, Sender};
use crate::contact::Source;
use crate::context::Context;
use crate::datagram::Network;
use crate::timing::{SOURCE_KEPT_AFTER, SOURCE_SILENT_AFTER};
use crate::wire::{Body, ChunkAck, ChunkPiece, ChunkWants, MAX_LISTED_SPANS};

/// This node's dealings with one source.
pub(super) struct Upstream {
    pub source: Source,
    began: Time,
    /// When the last piece came, or the first ask went.
    pub last_heard: Time,
    pub last_asked: Time,
    pub strain: Strain,
    receiver: Receiver,
    upload: Option<Sender<Vec<u8>>>,
}

impl Upstream {
    pub fn new(now: Time, source: Source) -> Self {
        Self {
            source,
            began: now,
            last_heard: now,
            last_asked: now,
            strain: Strain::default(),
            receiver: Receiver::default(),
            upload: None,
        }
    }

    /// Such a source is kept, since catch-up's own queues lengthen the round trips that rank sources.
    pub fn is_settled(&self, now: Time) -> bool {
        self.last_heard - self.began > SOURCE_KEPT_AFTER && !self.is_silent(now)
    }

    pub fn is_sending(&self, now: Time) -> bool {
        self.last_heard > self.began && !self.is_silent(now)
    }

    pub fn is_silent(&self, now: Time) -> bool {
        now - self.last_heard > SOURCE_SILENT_AFTER
    }

    pub fn bytes(&self) -> usize {
        self.receiver.bytes() + self.upload.iter().flat_map(Sender::unfinished).map(Vec::len).sum::<usize>()
    }

    /// If the wants are too many for a datagram, the longest gaps go first.
    pub fn ask(
        &mut self,
        now: Time,
        (wanted, hops): (Ranges, u8),
        (sieve, is_in_city): (Option<&Sieve>, bool),
        cx: &mut Context,
        network: &mut impl Network,
    ) {
        let mut spans: Vec<_> = wanted.iter().collect();
        spans.sort_by_key(|(_, span)| Reverse(span.len()));
        spans.truncate(MAX_LISTED_SPANS);
        self.upload.take_if(|_| sieve.is_none());
        self.last_asked = now;
        self.receiver.repeat_ack(now);
        let round_trip_ms = u16::try_from(self.source.round_trip.as_millis()).unwrap_or(u16::MAX);
        let wants =
            ChunkWants { spans, hops, sieve: sieve.map(|sieve| sieve.label.id), round_trip_ms, is_in_city };
        cx.outbox.send(self.source.address, &Body::ChunkWants(wants), network);
    }

    /// The source asks again and again until it has the sieve.
    pub fn upload(&mut self, now: Time, sieve: &Sieve, cx: &mut Context) {
        if self.upload.is_none() {
            self.upload.insert(Sender::new(now, self.source, cx.rng.u32(..))).push(sieve.bundle());
        }
    }

    pub fn handle_ack(&mut self, now: Time, ack: &ChunkAck) {
        self.upload.iter_mut().for_each(|upload| upload.handle_ack(now, ack));
        self.upload.take_if(|upload| upload.unfinished().next().is_none());
    }

    /// Returns the bundle that this piece completes.
    pub fn handle_piece(
        &mut self,
        now: Time,
        (piece, bytes): (ChunkPiece, &[u8]),
        cx: &mut Context,
        network: &mut impl Network,
    ) -> Option<Vec<u8>> {
        self.last_heard = now;
        let bundle = self.receiver.handle_piece(now, piece, bytes);
        self.receiver.acknowledge(now, self.source.address, &mut cx.outbox, network);
        bundle
    }

    /// Returns when to call again.
    pub fn poll(&mut self, now: Time, cx: &mut Context, network: &mut impl Network) -> Time {
        self.receiver.acknowledge(now, self.source.address, &mut cx.outbox, network);
        let Some(upload) = &mut self.upload else { return self.receiver.due() };
        while let Some(bytes) = upload.send_piece(now, &mut cx.outbox, network) {
            cx.counters.catch_up_bytes_sent += bytes as u64;
        }
        upload.due().min(self.receiver.due())
    }
}
