use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::ControlFlow::{self, Break, Continue};

use larkspur_types::{Time, TokenBucket};

use crate::messages::{BlobParts, MOST_COPIES, Piece, PieceRequest, RequestNumbers};
use crate::timing::{BULK_BURST, MOST_MADE_UP, SOURCE_SILENT_AFTER};

/// Further requests are ignored, like lost ones.
pub const MOST_WAITING: usize = 4096;

/// What a source has under a name.
pub enum Availability {
    Ready(BlobParts),
    /// It is being read from a disk. Poll again when that is done.
    Coming,
    Missing,
}

/// Those of one reader, each with when it came.
type Requests<Name> = VecDeque<(Time, PieceRequest<Name>)>;

/// The requests that a node has yet to answer.
pub struct Uploads<Name> {
    piece_bytes: usize,
    /// In the order of their next turns.
    readers: VecDeque<(SocketAddr, Requests<Name>)>,
    waiting: usize,
    /// The latest requests, each of which may come again.
    latest: VecDeque<(SocketAddr, RequestNumbers)>,
    most_bytes_per_s: u64,
    pace: TokenBucket,
    /// When the pace last left requests waiting.
    last_held_up: Time,
}

impl<Name> Uploads<Name> {
    pub fn new(piece_bytes: usize, mbit_s: u32) -> Self {
        let most_bytes_per_s = u64::from(mbit_s) * 125_000;
        let pace = TokenBucket::new(most_bytes_per_s, BULK_BURST);
        Self {
            piece_bytes,
            readers: VecDeque::new(),
            waiting: 0,
            latest: VecDeque::new(),
            most_bytes_per_s,
            pace,
            last_held_up: Time::ZERO,
        }
    }

    pub fn handle_fetch(&mut self, came: Time, from: SocketAddr, fetch: PieceRequest<Name>) {
        if self.waiting == MOST_WAITING || self.latest.contains(&(from, fetch.ticket)) {
            return;
        }
        self.latest.push_front((from, fetch.ticket));
        self.latest.truncate(4 * usize::from(MOST_COPIES));
        self.waiting += 1;
        match self.readers.iter_mut().find(|(reader, _)| *reader == from) {
            Some((_, requests)) => requests.push_back((came, fetch)),
            None => self.readers.push_back((from, [(came, fetch)].into())),
        }
    }

    /// The names of about so many requests, whose turns are next.
    pub fn next_names(&self, count: usize) -> impl Iterator<Item = &Name> {
        let each = count.div_ceil(self.readers.len().max(1));
        self.readers.iter().flat_map(move |(_, requests)| requests.iter().take(each)).map(|(_, it)| &it.name)
    }

    /// The push shares the link, and comes first. It can slow the uploads, but not stop them.
    pub fn make_way(&mut self, pushed_bytes_per_s: u64) {
        let left = self.most_bytes_per_s.saturating_sub(pushed_bytes_per_s);
        self.pace.set_rate(left.max(self.most_bytes_per_s / 8), BULK_BURST);
    }

    /// Answers one request of each reader in turn, while the rate allows. Returns when to call again.
    pub fn poll(
        &mut self,
        now: Time,
        mut find: impl FnMut(&Name) -> Availability,
        mut send: impl FnMut(SocketAddr, &Name, Piece, &[u8]),
    ) -> Time {
        loop {
            if let Break(due) = self.answer_next(now, &mut find, &mut send) {
                return due;
            }
        }
    }

    /// One step of [`Self::poll`], for a thread that may lose its core and so reads the clock before each answer.
    pub fn answer_next(
        &mut self,
        now: Time,
        mut find: impl FnMut(&Name) -> Availability,
        mut send: impl FnMut(SocketAddr, &Name, Piece, &[u8]),
    ) -> ControlFlow<Time> {
        for _ in 0..self.readers.len() {
            if !self.pace.is_ready(now) {
                self.last_held_up = now;
                return Break(self.pace.ready_at() + BULK_BURST / 2);
            }
            let Some((reader, mut requests)) = self.readers.pop_front() else { break };
            let (came, fetch) = &requests[0];
            let is_abandoned = now - *came > 2 * SOURCE_SILENT_AFTER;
            let is_done = is_abandoned
                || self.answer(now, *came, fetch, find(&fetch.name), |piece, bytes| {
                    send(reader, &fetch.name, piece, bytes)
                });
            if is_done {
                requests.pop_front();
                self.waiting -= 1;
            }
            if !requests.is_empty() {
                self.readers.push_back((reader, requests));
            }
            if is_done {
                return Continue(());
            }
        }
        Break(Time::NEVER)
    }

    /// Returns false if the request must wait.
    fn answer(
        &mut self,
        now: Time,
        came: Time,
        fetch: &PieceRequest<Name>,
        stock: Availability,
        mut send: impl FnMut(Piece, &[u8]),
    ) -> bool {
        let waited_us = (now - came).as_micros() as u32 & !1 | u32::from(came < self.last_held_up);
        let piece = Piece { ticket: fetch.ticket, label: None, index: 0, waited_us };
        let copies = fetch.copies.clamp(1, MOST_COPIES);
        match stock {
            Availability::Coming => return false,
            Availability::Missing => send(piece, &[]),
            Availability::Ready(content) => {
                let label = content.label;
                for &index in (0..copies).flat_map(|_| &fetch.indexes) {
                    if let Some(place) = label.place(index, self.piece_bytes) {
                        self.pace.spend(came.max(now - MOST_MADE_UP), place.len());
                        send(Piece { label: Some(label), index, ..piece }, &content.piece(place));
                    }
                }
            }
        }
        true
    }
}
