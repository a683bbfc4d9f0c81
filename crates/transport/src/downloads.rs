use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;

use crate::link::Link;
use crate::messages::{Blob, Fetch, Limits, Piece, Received};
use crate::pace::Pace;
use crate::timing::{BULK_BURST, ROUND_TRIPS_KEPT_FOR};
use crate::transfer::Transfer;

/// No further transfer begins while those under way take more. It lets an ocean be crossed at about 500 Mbit/s.
const MOST_OPEN_BYTES: usize = 16 << 20;

/// The blobs that a node is fetching.
pub struct Downloads<Name> {
    limits: Limits,
    links: BTreeMap<SocketAddr, Link<Name>>,
    most_bytes_per_s: f32,
    /// For all sources together, which could otherwise swamp this node's link.
    pace: Pace,
    /// The source that was asked last, so that they take turns.
    last_asked: Option<SocketAddr>,
    next_transfer: u32,
    given_up: Vec<Name>,
    /// The last that was given up. If its name is begun again, another source can finish it.
    set_aside: Option<Transfer<Name>>,
}

impl<Name: Clone + PartialEq> Downloads<Name> {
    /// `seed` is random, so that pieces for an earlier process are not mistaken.
    pub fn new(limits: Limits, mbit_s: u32, seed: u64) -> Self {
        let most_bytes_per_s = mbit_s as f32 * 125_000.0;
        Self {
            limits,
            most_bytes_per_s,
            links: BTreeMap::new(),
            pace: Pace::new(Time::ZERO, most_bytes_per_s, most_bytes_per_s),
            last_asked: None,
            next_transfer: seed as u32,
            given_up: Vec::new(),
            set_aside: None,
        }
    }

    pub fn bytes(&self) -> usize {
        let transfers = self.links.values().flat_map(Link::transfers).chain(&self.set_aside);
        transfers.map(Transfer::pieces).sum::<usize>() * self.limits.piece_bytes
    }

    /// Of the transfers that are under way.
    pub fn pieces_come(&self, counts: impl Fn(&Name) -> bool) -> usize {
        let transfers = self.links.values().flat_map(Link::transfers);
        transfers.filter(|transfer| counts(&transfer.name)).map(Transfer::pieces_come).sum()
    }

    /// Whether the way from some source has had a queue that was deep, or that overflowed.
    pub fn has_met_queue(&self) -> bool {
        self.links.values().any(Link::has_met_queue)
    }

    /// How many more bytes of blobs it may begin.
    pub fn spare_bytes(&self) -> usize {
        MOST_OPEN_BYTES.saturating_sub(self.bytes())
    }

    /// Whether all that is under way from this source has been asked for, and it has room for more.
    pub fn is_idle(&self, source: SocketAddr) -> bool {
        self.links.get(&source).is_none_or(Link::is_idle)
    }

    /// `round_trip` is the least that is known, or the most there is. A wrong guess of the size only costs time.
    pub fn begin(
        &mut self,
        now: Time,
        name: Name,
        source: SocketAddr,
        round_trip: Duration,
        likely_bytes: usize,
    ) {
        let pieces = likely_bytes.div_ceil(self.limits.piece_bytes).max(1) as u32;
        self.next_transfer = self.next_transfer.wrapping_add(1);
        if self.links.is_empty() {
            // The link may have changed since it was last used.
            self.pace = Pace::cautious(now, self.most_bytes_per_s);
        }
        let link = self
            .links
            .entry(source)
            .or_insert_with(|| Link::new(now, round_trip, self.limits, self.most_bytes_per_s));
        let resumed = self.set_aside.take_if(|transfer| transfer.name == name).map(Transfer::resumed);
        link.begin(self.next_transfer, resumed.unwrap_or_else(|| Transfer::new(name, pieces)));
    }

    /// Takes how long a source has just taken to answer something else, queues included.
    pub fn expect(&mut self, source: SocketAddr, round_trip: Duration) {
        if let Some(link) = self.links.get_mut(&source) {
            link.expect(round_trip);
        }
    }

    /// Somebody is waiting for what this source sends, so it is worth the risk of a queue.
    pub fn hurry(&mut self, source: SocketAddr) {
        if let Some(link) = self.links.get_mut(&source) {
            link.hurry();
        }
    }

    /// Gives up the other transfers.
    pub fn retain(&mut self, is_wanted: impl Fn(&Name) -> bool) {
        self.set_aside.take_if(|transfer| !is_wanted(&transfer.name));
        for link in self.links.values_mut() {
            link.retain(&is_wanted);
        }
    }

    /// Returns the transfer that this piece ends, with its blob unless the source lacks that.
    pub fn handle_piece(&mut self, piece: Received<Piece>) -> Option<(Name, Option<Blob>)> {
        self.links.get_mut(&piece.from)?.handle_piece(piece.came, &piece.header, piece.bytes)
    }

    /// A transfer whose source has fallen silent.
    pub fn take_given_up(&mut self) -> Option<Name> {
        self.given_up.pop()
    }

    /// Sends the requests that are due, and returns when to call again.
    pub fn poll(&mut self, now: Time, mut send: impl FnMut(SocketAddr, &Fetch<Name>)) -> Time {
        if self.links.is_empty() {
            return Time::NEVER;
        }
        let is_silent = |&source: &SocketAddr, link: &mut Link<Name>| {
            !link.review(now, &mut self.pace, &mut |fetch| send(source, fetch))
        };
        for transfer in self.links.extract_if(.., is_silent).flat_map(|(_, link)| link.into_transfers()) {
            self.given_up.push(transfer.name.clone());
            self.set_aside = Some(transfer);
        }
        self.links
            .retain(|_, it| it.transfers().next().is_some() || now - it.last_active < ROUND_TRIPS_KEPT_FOR);
        while self.pace.ready_at() <= now
            && let Some((source, link)) = next_turn(now, &mut self.links, self.last_asked)
        {
            link.ask_next(now, &mut self.pace, &mut |fetch| send(source, fetch));
            self.last_asked = Some(source);
        }
        // Waiting a little beyond the time lets several requests share a turn of the loop.
        let next_ask = self.links.values().map(Link::next_ask).min().unwrap_or(Time::NEVER);
        let next_ask = next_ask.max(self.pace.ready_at()) + BULK_BURST / 2;
        self.links.values().map(Link::due).fold(next_ask, Time::min).max(now)
    }
}

fn next_turn<Name: Clone>(
    now: Time,
    links: &mut BTreeMap<SocketAddr, Link<Name>>,
    last: Option<SocketAddr>,
) -> Option<(SocketAddr, &mut Link<Name>)> {
    let able = links.iter_mut().filter(|(_, link)| link.next_ask() <= now);
    able.min_by_key(|&(&source, _)| Some(source) <= last).map(|(&source, link)| (source, link))
}
