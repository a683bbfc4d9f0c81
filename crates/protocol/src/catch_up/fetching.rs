//! Whom a node reads chunks from, and when it asks.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;

use super::ranges::Ranges;
use super::sieve::Sieve;
use super::upstream::Upstream;
use crate::contact::Source;
use crate::context::Context;
use crate::datagram::Network;
use crate::timing::{WANTS_INTERVAL, WANTS_KEPT_FOR};
use crate::wire::ChunkPiece;

#[derive(Default)]
pub(super) struct Fetching {
    /// Where chunks should come from, and whether that is in this node's city.
    source: Option<(Source, bool)>,
    upstream: Option<Upstream>,
    /// Sources that have said that they are busy, since this node began to ask.
    busy: Vec<SocketAddr>,
    is_slow: bool,
    next_ask: Option<Time>,
}

impl Fetching {
    pub fn bytes(&self) -> usize {
        self.upstream.as_ref().map_or(0, Upstream::bytes)
    }

    pub fn source(&self) -> Option<SocketAddr> {
        self.source.map(|(source, _)| source.address)
    }

    pub fn upstream(&mut self, address: SocketAddr) -> Option<&mut Upstream> {
        self.upstream.as_mut().filter(|upstream| upstream.source.address == address)
    }

    pub fn stalled_for(&self, now: Time) -> Duration {
        self.upstream.as_ref().map_or(Duration::ZERO, |upstream| now - upstream.last_heard)
    }

    pub fn is_slow(&self) -> bool {
        self.is_slow
    }

    pub fn is_busy(&self, address: SocketAddr) -> bool {
        self.busy.contains(&address)
    }

    pub fn hear_busy(&mut self, from: SocketAddr) {
        if self.upstream(from).is_some() && !self.is_busy(from) {
            self.busy.push(from);
        }
    }

    /// A change stalls everyone behind this node, so a source that sends is kept. One that is shunned is left, but only
    /// for one that is not. A slow node turns to whoever will sift for it in its city.
    pub fn keeps_source(
        &self,
        now: Time,
        (best, is_in_city): (Option<Source>, bool),
        is_shunned: impl Fn(SocketAddr) -> bool,
    ) -> bool {
        self.upstream.as_ref().is_some_and(|it| match is_shunned(it.source.address) {
            true => best.is_none_or(|best| is_shunned(best.address)) && !it.is_silent(now),
            false if is_in_city => !self.is_slow && it.is_settled(now),
            false => {
                it.is_settled(now)
                    || it.is_sending(now) && best.is_none_or(|best| best.round_trip >= it.source.round_trip)
            }
        })
    }

    pub fn turn_to(&mut self, now: Time, best: Option<Source>, is_in_city: bool) {
        self.source = best.map(|source| (source, is_in_city));
        if let Some((upstream, best)) = self.upstream.as_mut().zip(best)
            && upstream.source.address != best.address
        {
            *upstream = Upstream::new(now, best);
        }
    }

    /// Returns the bundle that this piece from the source completes.
    pub fn handle_piece(
        &mut self,
        now: Time,
        (piece, bytes): (ChunkPiece, &[u8]),
        has_readers: bool,
        cx: &mut Context,
        network: &mut impl Network,
    ) -> Option<Vec<u8>> {
        let upstream = self.upstream.as_mut()?;
        let full_mbit_s = cx.tuning().catch_up_root_mbit_s;
        let is_strained = upstream.strain.notice_piece(now, &piece, bytes.len(), full_mbit_s);
        self.is_slow |= is_strained && has_readers;
        upstream.handle_piece(now, (piece, bytes), cx, network)
    }

    pub fn start(&mut self, now: Time) {
        self.next_ask.get_or_insert(now);
    }

    pub fn is_due(&self, now: Time) -> bool {
        self.next_ask.is_some_and(|due| due <= now)
    }

    /// It stops asking when there is nothing to ask for, or nobody to ask.
    pub fn ask(
        &mut self,
        now: Time,
        wants: (Ranges, u8),
        sieve: Option<&Sieve>,
        cx: &mut Context,
        network: &mut impl Network,
    ) {
        // A source that is still sending must hear that nothing more is wanted.
        let is_sending = self.upstream.as_ref().is_some_and(|it| now - it.last_heard < WANTS_INTERVAL * 4);
        let is_done = !is_sending && wants.0.is_empty();
        self.next_ask = self.source.filter(|_| !is_done).map(|(source, is_in_city)| {
            // Between cities nearly every node has readers, or soon will.
            let sieve = sieve.filter(|_| is_in_city);
            let upstream = self.upstream.get_or_insert_with(|| Upstream::new(now, source));
            upstream.ask(now, wants, (sieve, is_in_city), cx, network);
            now + WANTS_INTERVAL
        });
    }

    /// Returns when to call again.
    pub fn poll(&mut self, now: Time, cx: &mut Context, network: &mut impl Network) -> Time {
        let upstream_due = self.upstream.as_mut().map_or(Time::NEVER, |it| it.poll(now, cx, network));
        upstream_due.min(self.next_ask.unwrap_or(Time::NEVER))
    }

    /// Returns whether it has asked lately.
    pub fn expire(&mut self, now: Time) -> bool {
        if self.upstream.take_if(|upstream| now - upstream.last_asked > WANTS_KEPT_FOR).is_some() {
            (self.busy, self.is_slow) = (Vec::new(), false);
        }
        self.upstream.is_some()
    }
}
