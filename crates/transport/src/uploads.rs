use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::ControlFlow::{self, Break, Continue};

use larkspur_types::{Time, TokenBucket};

use crate::messages::{BlobParts, MOST_COPIES, Piece, PieceRequest, RequestNumbers};
use crate::timing::{BULK_BURST, MOST_MADE_UP, RATE_REVIEWED_EVERY, SOURCE_SILENT_AFTER};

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

/// What a source has done since it last reviewed its rate.
#[derive(Default)]
struct UploadTally {
    since: Time,
    bytes: usize,
    requests: usize,
    /// Those whose readers had met a queue.
    queued: usize,
}

/// The requests that a node has yet to answer.
pub struct Uploads<Name> {
    piece_bytes: usize,
    /// In the order of their next turns.
    readers: VecDeque<(SocketAddr, Requests<Name>)>,
    waiting: usize,
    /// The latest requests, each of which may come again.
    latest: VecDeque<(SocketAddr, RequestNumbers)>,
    most_bytes_per_s: u64,
    /// What the push leaves of that, and what the queue on the way out allows.
    left_bytes_per_s: u64,
    allowed_bytes_per_s: u64,
    tally: UploadTally,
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
            left_bytes_per_s: most_bytes_per_s,
            allowed_bytes_per_s: most_bytes_per_s,
            tally: UploadTally::default(),
            pace,
            last_held_up: Time::ZERO,
        }
    }

    pub fn handle_fetch(&mut self, came: Time, from: SocketAddr, fetch: PieceRequest<Name>) {
        if self.waiting == MOST_WAITING || self.latest.contains(&(from, fetch.ticket)) {
            return;
        }
        self.review_rate(came);
        self.tally.requests += 1;
        self.tally.queued += usize::from(fetch.met_queue);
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
        self.left_bytes_per_s = self.most_bytes_per_s.saturating_sub(pushed_bytes_per_s);
        self.set_pace();
    }

    /// Each reader adds its share to the queue of a link that it fills. A whole region's readers would so delay the
    /// source's push to the rest of the world by tens of milliseconds, unless they wait in line here.
    fn review_rate(&mut self, now: Time) {
        let elapsed = now - self.tally.since;
        if elapsed < RATE_REVIEWED_EVERY {
            return;
        }
        let UploadTally { bytes, requests, queued, .. } =
            std::mem::replace(&mut self.tally, UploadTally { since: now, ..UploadTally::default() });
        let (sent, most) = ((bytes as f64 / elapsed.as_secs_f64()) as u64, self.most_bytes_per_s);
        self.allowed_bytes_per_s = match 4 * queued > 3 * requests {
            _ if elapsed > SOURCE_SILENT_AFTER => most,
            // A lone reader behind a thin link takes less than the least rate, and is no reason to slow the next.
            true if sent < most / 10 => self.allowed_bytes_per_s,
            true => (sent.min(self.allowed_bytes_per_s) * 3 / 4).max(most / 8),
            false => (self.allowed_bytes_per_s * 33 / 32).min(most),
        };
        self.set_pace();
    }

    fn set_pace(&mut self) {
        let rate = self.left_bytes_per_s.min(self.allowed_bytes_per_s);
        self.pace.set_rate(rate.max(self.most_bytes_per_s / 8), BULK_BURST);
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
                let (indexes, piece_bytes) = ((0..copies).flat_map(|_| &fetch.indexes), self.piece_bytes);
                let mut places =
                    indexes.filter_map(|&it| Some((it, label.place(it, piece_bytes)?))).peekable();
                while let Some((index, place)) = places.next() {
                    self.tally.bytes += place.len();
                    self.pace.spend(came.max(now - MOST_MADE_UP), place.len());
                    let bytes = content.piece(place);
                    places.peek().inspect(|(_, next)| content.prefetch(next.clone()));
                    send(Piece { label: Some(label), index, ..piece }, &bytes);
                }
            }
        }
        true
    }
}
