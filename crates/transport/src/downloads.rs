use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::{Time, TokenBucket};

use crate::controller::Controller;
use crate::flow::Flow;
use crate::messages::{Blob, Piece, PieceRequest, Received, TransferLimits};
use crate::timing::{BULK_BURST, FLOWS_KEPT_FOR};
use crate::transfer::Transfer;

/// No further transfer begins while those under way take more. It lets an ocean be crossed at about 500 Mbit/s.
const MOST_OPEN_BYTES: usize = 16 << 20;
/// The pieces of one request come back to back, and a fresh purge may have to wait for them all.
const PIECES_ON_A_THIN_LINK: usize = 4;

/// The blobs that a node is fetching. Each name is under way at one source at most.
pub struct Downloads<Name> {
    limits: TransferLimits,
    flows: BTreeMap<SocketAddr, Flow<Name>>,
    /// How many of them were in use behind a queue, at the last poll.
    queued_sources: usize,
    /// The operator's limit for all sources together.
    most_pieces_per_s: f32,
    limit: TokenBucket,
    is_at_limit: bool,
    /// In bytes, for the sources in other cities.
    far_limit: TokenBucket,
    is_far_limited: bool,
    /// The source that was asked last, so that they take turns.
    last_asked: Option<SocketAddr>,
    next_transfer: u32,
    given_up: Vec<Name>,
    /// The last that was given up. If its name is begun again, another source can finish it.
    set_aside: Option<Transfer<Name>>,
}

impl<Name: Clone + PartialEq> Downloads<Name> {
    /// `seed` is random, so that pieces for an earlier process are not mistaken.
    pub fn new(limits: TransferLimits, mbit_s: u32, seed: u64) -> Self {
        let most_pieces_per_s = mbit_s as f32 * 125_000.0 / limits.piece_bytes as f32;
        Self {
            limits,
            flows: BTreeMap::new(),
            queued_sources: 0,
            most_pieces_per_s,
            limit: TokenBucket::new(most_pieces_per_s as u64, 2 * BULK_BURST),
            is_at_limit: false,
            is_far_limited: false,
            far_limit: TokenBucket::new(u64::MAX, BULK_BURST),
            last_asked: None,
            next_transfer: seed as u32,
            given_up: Vec::new(),
            set_aside: None,
        }
    }

    /// Takes no more than this from other cities.
    pub fn limit_far(&mut self, now: Time, bytes_per_s: Option<u32>) {
        self.is_far_limited = bytes_per_s.is_some();
        self.far_limit.reprice(now, bytes_per_s.map_or(u64::MAX, u64::from), BULK_BURST);
    }

    pub fn bytes(&self) -> usize {
        let transfers = self.flows.values().flat_map(Flow::transfers).chain(&self.set_aside);
        transfers.map(Transfer::pieces).sum::<usize>() * self.limits.piece_bytes
    }

    /// Of the transfers that are under way.
    pub fn pieces_come(&self, counts: impl Fn(&Name) -> bool) -> usize {
        let transfers = self.flows.values().flat_map(Flow::transfers);
        transfers.filter(|transfer| counts(&transfer.name)).map(Transfer::pieces_come).sum()
    }

    /// How fast it would ask this source, if that has lately answered.
    pub fn bytes_per_s(&self, source: SocketAddr) -> Option<u64> {
        self.flows.get(&source)?.controller.rate().map(|rate| self.in_bytes(rate))
    }

    /// The capacity of this node's way in from other cities, if it has lately been measured. That is at least the
    /// capacity of any path through it.
    pub fn link_bytes_per_s(&self) -> Option<u64> {
        let far = self.flows.values().filter(|flow| flow.is_far());
        far.filter_map(|flow| flow.controller.capacity()).map(|rate| self.in_bytes(rate)).max()
    }

    fn in_bytes(&self, pieces: f32) -> u64 {
        (pieces * self.limits.piece_bytes as f32) as u64
    }

    /// How many more bytes of blobs it may begin.
    pub fn spare_bytes(&self) -> usize {
        MOST_OPEN_BYTES.saturating_sub(self.bytes())
    }

    /// Whether all that is under way from this source has been asked for, and there is room for more.
    pub fn is_idle(&self, source: SocketAddr) -> bool {
        !self.is_at_limit && self.flows.get(&source).is_none_or(Flow::is_idle)
    }

    /// `round_trip` is the least that is known, or the most there is. A wrong guess of the size only costs time.
    /// If the name is under way already it moves to this source, with the pieces that have come.
    pub fn begin(
        &mut self,
        now: Time,
        name: Name,
        source: SocketAddr,
        round_trip: Duration,
        likely_bytes: usize,
    ) {
        let earlier = self.flows.values_mut().find_map(|flow| flow.take(|it| *it == name).next());
        let earlier = earlier.or_else(|| self.set_aside.take_if(|transfer| transfer.name == name));
        let pieces = likely_bytes.div_ceil(self.limits.piece_bytes).max(1) as u32;
        let sources = self.flows.values().filter(|flow| flow.is_in_use()).count() + 1;
        let flow = self.flows.entry(source).or_insert_with(|| {
            Flow::new(now, Controller::new(now, round_trip, self.most_pieces_per_s, sources), self.limits)
        });
        self.next_transfer = self.next_transfer.wrapping_add(1);
        flow.begin(
            self.next_transfer,
            earlier.map_or_else(|| Transfer::new(name, pieces), Transfer::resumed),
        );
    }

    /// Somebody is waiting for the transfer that was last begun at this source, so it is worth the risk of a queue
    /// and a second copy of each piece.
    pub fn hurry(&mut self, source: SocketAddr) {
        if let Some(flow) = self.flows.get_mut(&source) {
            flow.hurry();
        }
    }

    /// Gives up the other transfers.
    pub fn retain(&mut self, is_wanted: impl Fn(&Name) -> bool) {
        self.set_aside.take_if(|transfer| !is_wanted(&transfer.name));
        for flow in self.flows.values_mut() {
            flow.take(|name| !is_wanted(name)).for_each(drop);
        }
    }

    /// Returns the transfer that this piece ends, with its blob unless the source lacks that.
    pub fn handle_piece(&mut self, piece: Received<Piece>) -> Option<(Name, Option<Blob>)> {
        let flow = self.flows.get_mut(&piece.from)?;
        let sources = (self.queued_sources + usize::from(!flow.controller.is_queued())).max(1);
        flow.handle_piece(piece.came, &piece.header, piece.bytes, sources)
    }

    /// A transfer whose source has fallen silent.
    pub fn take_given_up(&mut self) -> Option<Name> {
        self.given_up.pop()
    }

    /// Sends the requests that are due, and returns when to call again.
    pub fn poll(&mut self, now: Time, mut send: impl FnMut(SocketAddr, &PieceRequest<Name>)) -> Time {
        // A node polls its table's downloads each time it wakes, and nearly always has none.
        if self.flows.is_empty() && !self.is_at_limit {
            return Time::NEVER;
        }
        self.review(now, &mut send);
        self.ask(now, send)
    }

    /// The first half of [`Self::poll`]: finds what is lost. All pieces that came before `now` must have been handled.
    pub fn review(&mut self, now: Time, mut send: impl FnMut(SocketAddr, &PieceRequest<Name>)) {
        self.flows.retain(|&source, flow| {
            if !flow.review(now, &mut |fetch| send(source, fetch)) {
                for transfer in flow.take(|_| true) {
                    self.given_up.push(transfer.name.clone());
                    self.set_aside = Some(transfer);
                }
            }
            flow.is_in_use() || now - flow.last_active < FLOWS_KEPT_FOR
        });
        self.queued_sources =
            self.flows.values().filter(|it| it.is_in_use() && it.controller.is_queued()).count();
    }

    /// The second half. Any time between `now` and a request's leaving will look like a queue.
    pub fn ask(&mut self, now: Time, mut send: impl FnMut(SocketAddr, &PieceRequest<Name>)) -> Time {
        let burst = ((self.most_pieces_per_s * 2.0 * BULK_BURST.as_secs_f32()) as usize).max(1);
        while self.limit.is_ready(now)
            && let Some((source, flow)) = next_turn(now, &mut self.flows, self.last_asked, self.far_limit)
        {
            let (since, is_limited) = (flow.waiting_since(now), flow.is_far() && self.is_far_limited);
            let pieces =
                flow.ask_next(now, if is_limited { PIECES_ON_A_THIN_LINK } else { burst }, &mut |fetch| {
                    send(source, fetch)
                });
            self.limit.spend(since, pieces);
            self.far_limit.spend(now, usize::from(is_limited) * pieces * self.limits.piece_bytes);
            self.last_asked = Some(source);
        }
        self.is_at_limit = !self.limit.is_ready(now);
        let next_ask =
            self.flows.values().map(|flow| next_ask(flow, &self.far_limit)).min().unwrap_or(Time::NEVER);
        let next_ask = if self.is_at_limit { self.limit.ready_at() } else { next_ask };
        // Waiting a little beyond the time lets several requests share a turn of the loop.
        self.flows.values().map(Flow::due).fold(next_ask + BULK_BURST / 2, Time::min).max(now)
    }
}

fn next_ask<Name: Clone>(flow: &Flow<Name>, far_limit: &TokenBucket) -> Time {
    if flow.is_far() { flow.next_ask().max(far_limit.ready_at()) } else { flow.next_ask() }
}

fn next_turn<Name: Clone>(
    now: Time,
    flows: &mut BTreeMap<SocketAddr, Flow<Name>>,
    last: Option<SocketAddr>,
    far_limit: TokenBucket,
) -> Option<(SocketAddr, &mut Flow<Name>)> {
    let able = flows.iter_mut().filter(|(_, flow)| next_ask(flow, &far_limit) <= now);
    able.min_by_key(|&(&source, _)| Some(source) <= last).map(|(&source, flow)| (source, flow))
}
