//! A reader's dealings with one source.
//!
//! Loss is detected as in QUIC (RFC 9002). A source answers requests in order, so a piece shows that all earlier ones
//! have been sent. When nothing comes, the reader probes with a small request, whose answer shows the same.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use larkspur_types::Time;

use crate::messages::{Blob, Fetch, Indexes, Limits, MOST_COPIES, Piece, Ticket, stamp_us};
use crate::pace::{Answer, Delay, Pace};
use crate::timing::{
    BULK_BURST, LONGEST_ROUND_TRIP_ALLOWANCE, ROUND_TRIPS_KEPT_FOR, SOURCE_SILENT_AFTER, TARGET_QUEUEING,
};
use crate::transfer::{Progress, Transfer};
use crate::window::{Sample, Window};

/// A source that ignores so many is given up, after about half a second and as many round trips. They are counted and
/// not timed, so that a reader that was paused does not blame its source.
pub const MOST_PROBES: u8 = 8;

/// How long to wait for a source that has ignored so many `probes`. Each end may rest for a burst's time.
pub fn patience(round_trip: Duration, probes: u8) -> Duration {
    // The first word after a split or a freeze shows a round trip as long as that, and later ones correct it.
    round_trip.min(LONGEST_ROUND_TRIP_ALLOWANCE) * 5 / 4
        + (BULK_BURST * (2 << probes)).min(SOURCE_SILENT_AFTER / 4)
}

struct Request {
    ticket: Ticket,
    indexes: Indexes,
    tries: u8,
    /// It counts one copy of each piece, since the request may end before the rest have come.
    answer: Answer,
    /// When its last piece came, or a piece that was sent later.
    answered: Time,
}

pub(crate) struct Link<Name> {
    /// By number, which is the order of beginning.
    transfers: BTreeMap<u32, Transfer<Name>>,
    /// In the order of sending, with consecutive numbers. The first few have been answered.
    requests: VecDeque<Request>,
    answered: usize,
    next_request: u32,
    /// The pieces of the requests that have not been answered.
    on_order: usize,
    window: Window,
    limits: Limits,
    pace: Pace,
    /// Of the path alone.
    least_round_trip: Duration,
    /// The least time that a piece has lately taken, plus the offset between the two clocks, and when that was.
    least_way_back: Option<(u32, Time)>,
    /// Smoothed, and with the wait at the source.
    round_trip: Duration,
    /// When a piece last came, or the present wait began.
    pub last_active: Time,
    probes: u8,
}

impl<Name: Clone> Link<Name> {
    pub fn new(now: Time, round_trip: Duration, limits: Limits, most_bytes_per_s: f32) -> Self {
        Self {
            transfers: BTreeMap::new(),
            requests: VecDeque::new(),
            answered: 0,
            next_request: 0,
            on_order: 0,
            window: Window::new(),
            limits,
            // The reader's pace for all its sources holds it back at first.
            pace: Pace::new(now, most_bytes_per_s, most_bytes_per_s),
            least_round_trip: round_trip,
            least_way_back: None,
            round_trip: round_trip.min(LONGEST_ROUND_TRIP_ALLOWANCE),
            last_active: now,
            probes: 0,
        }
    }

    pub fn transfers(&self) -> impl Iterator<Item = &Transfer<Name>> {
        self.transfers.values()
    }

    pub fn begin(&mut self, number: u32, transfer: Transfer<Name>) {
        self.transfers.insert(number, transfer);
    }

    /// Until pieces show better. Otherwise a source behind a queue would be given up before its first could come.
    pub fn expect(&mut self, round_trip: Duration) {
        if self.least_way_back.is_none() {
            self.round_trip = self.round_trip.max(round_trip.min(LONGEST_ROUND_TRIP_ALLOWANCE));
        }
    }

    pub fn hurry(&mut self) {
        self.window.skip_slow_start();
    }

    pub fn retain(&mut self, is_wanted: impl Fn(&Name) -> bool) {
        self.transfers.retain(|_, transfer| is_wanted(&transfer.name));
    }

    pub fn into_transfers(self) -> impl Iterator<Item = Transfer<Name>> {
        self.transfers.into_values()
    }

    pub fn has_met_queue(&self) -> bool {
        self.window.has_met_queue() || self.pace.has_overflowed()
    }

    fn has_room(&self) -> bool {
        self.on_order + self.window.longest_request() <= self.window.pieces()
    }

    /// When it can send its next request, unless a piece must come first.
    pub fn next_ask(&self) -> Time {
        let can_ask = self.has_room() && self.transfers().any(Transfer::has_pieces_to_ask_for);
        if can_ask { self.pace.ready_at() } else { Time::NEVER }
    }

    /// Whether a new transfer would be next in line.
    pub fn is_idle(&self) -> bool {
        self.has_room() && self.next_ask() == Time::NEVER
    }

    /// Returns the transfer that this piece ends, with its blob unless it has failed.
    pub fn handle_piece(&mut self, came: Time, piece: &Piece, bytes: &[u8]) -> Option<(Name, Option<Blob>)> {
        self.notice_answer(came, piece);
        let number = piece.ticket.transfer;
        let blob = match self.transfers.get_mut(&number)?.add(piece.label, piece.index, bytes, self.limits) {
            Progress::Underway => return None,
            Progress::Complete(blob) => Some(blob),
            Progress::Failed => None,
        };
        Some((self.transfers.remove(&number)?.name, blob))
    }

    fn notice_answer(&mut self, came: Time, piece: &Piece) {
        let first = self.next_request.wrapping_sub(self.requests.len() as u32);
        let place = piece.ticket.request.wrapping_sub(first) as usize;
        let Some(request) = self.requests.get(place).filter(|it| it.ticket == piece.ticket) else { return };
        (self.last_active, self.probes) = (self.last_active.max(came), 0);
        let pieces = piece.label.map_or(0, |label| label.pieces(self.limits.piece_bytes));
        let sent = request.indexes.iter().filter(|&&index| index < pieces);
        let is_last = sent.clone().next_back().is_none_or(|&last| last == piece.index);
        // Later pieces have queued behind the first.
        if request.answer.delay.is_none() {
            let pieces_sent = sent.count();
            let (in_all, waited) =
                (came - request.answer.asked, Duration::from_micros(piece.waited_us.into()));
            self.round_trip = (self.round_trip * 3 + in_all.min(SOURCE_SILENT_AFTER)) / 4;
            let delay = self.delay(came, in_all.saturating_sub(waited), piece.sent_us);
            let answer = &mut self.requests[place].answer;
            (answer.delay, answer.pieces_sent) = (Some(delay), pieces_sent);
            let sample = Sample {
                asked: answer.asked,
                pieces: pieces_sent,
                waited_at_source: waited,
                delay: delay.standing,
            };
            self.window.measure(came, self.on_order, sample);
        }
        let answer = &mut self.requests[place].answer;
        answer.pieces_come = (answer.pieces_come + 1).min(answer.pieces_sent);
        self.count_answered(came, place + usize::from(is_last));
    }

    /// Only the way back counts as grown. Requests may queue behind this node's uploads, however little it asks.
    fn delay(&mut self, came: Time, round_trip: Duration, sent_us: u32) -> Delay {
        self.least_round_trip = self.least_round_trip.min(round_trip);
        let way_back_us = stamp_us(came).wrapping_sub(sent_us);
        self.least_way_back.take_if(|&mut (least_us, measured)| {
            way_back_us.wrapping_sub(least_us).cast_signed() <= 0 || came - measured > ROUND_TRIPS_KEPT_FOR
        });
        let &mut (least_us, _) = self.least_way_back.get_or_insert((way_back_us, came));
        let standing = round_trip - self.least_round_trip;
        // The round trip bounds the error from a clock that races.
        Delay {
            grown: Duration::from_micros(way_back_us.wrapping_sub(least_us).into()).min(standing),
            standing,
        }
    }

    /// The source has sent all that it will for so many of the requests.
    fn count_answered(&mut self, now: Time, requests: usize) {
        while self.answered < requests {
            let request = &mut self.requests[self.answered];
            request.answered = now;
            self.on_order -= request.indexes.len();
            self.answered += 1;
        }
    }

    /// Pieces can overtake each other on the way.
    fn next_loss(&self) -> Time {
        let allowance = self.round_trip / 16 + BULK_BURST / 8;
        self.requests.front().map_or(Time::NEVER, |request| request.answered + allowance)
    }

    fn next_probe(&self) -> Time {
        let wait = patience(self.round_trip, self.probes);
        if self.answered < self.requests.len() { self.last_active + wait } else { Time::NEVER }
    }

    /// When it next needs [`Self::review`].
    pub fn due(&self) -> Time {
        self.next_loss().min(self.next_probe())
    }

    /// Finds the pieces that are lost, and probes a silent source. Returns false if that has been given up.
    pub fn review(&mut self, now: Time, whole: &mut Pace, send: &mut impl FnMut(&Fetch<Name>)) -> bool {
        while self.next_loss() <= now
            && let Some(request) = self.requests.pop_front()
        {
            self.answered -= 1;
            whole.measure(now, request.answer);
            self.pace.measure(now, request.answer);
            if let Some(transfer) = self.transfers.get_mut(&request.ticket.transfer) {
                transfer.end_request(request.indexes, request.tries);
            }
        }
        if self.next_probe() <= now {
            if self.probes == MOST_PROBES {
                return false;
            }
            self.probe(now, send);
        }
        true
    }

    /// Asks again for a few of the oldest pieces, whatever the pace says.
    fn probe(&mut self, now: Time, send: &mut impl FnMut(&Fetch<Name>)) {
        let lacking = self.requests.range(self.answered..).find_map(|request| {
            let transfer = self.transfers.get(&request.ticket.transfer)?;
            let indexes = request.indexes.iter().copied().filter(|&index| transfer.lacks(index));
            let indexes = Indexes::from_iter(indexes.take(4));
            (!indexes.is_empty()).then_some((request.ticket.transfer, indexes))
        });
        self.last_active = now;
        match lacking {
            Some((transfer, indexes)) => {
                self.probes += 1;
                self.ask(now, transfer, indexes, self.probes + 1, send);
            }
            None => self.count_answered(now, self.requests.len()),
        }
    }

    /// Sends the next request, and charges both paces for it.
    pub fn ask_next(&mut self, now: Time, whole: &mut Pace, send: &mut impl FnMut(&Fetch<Name>)) {
        let burst = self.pace.burst_bytes().min(whole.burst_bytes()) / self.limits.piece_bytes;
        let Some((&number, transfer)) = self.transfers.iter_mut().find(|(_, it)| it.has_pieces_to_ask_for())
        else {
            return;
        };
        let (indexes, tries) = transfer.take_request(burst.clamp(1, self.window.longest_request()));
        if indexes.is_empty() {
            return;
        }
        if self.on_order == 0 {
            self.last_active = now;
        }
        let bytes = self.ask(now, number, indexes, tries, send);
        self.pace.spend(now, bytes);
        whole.spend(now, bytes);
    }

    /// Pieces that have been lost again and again are sent several times at once. Otherwise the last of a blob
    /// would take many round trips. Returns how many bytes it has asked for.
    fn ask(
        &mut self,
        now: Time,
        transfer: u32,
        indexes: Indexes,
        tries: u8,
        send: &mut impl FnMut(&Fetch<Name>),
    ) -> usize {
        let ticket = Ticket { transfer, request: self.next_request };
        self.next_request = self.next_request.wrapping_add(1);
        let burst = self.pace.burst_bytes() / self.limits.piece_bytes;
        let room = burst.min(self.window.pieces() / 2) / indexes.len();
        let repeats = 1_usize << tries.saturating_sub(1).min(MOST_COPIES.ilog2() as u8);
        let copies = repeats.min(room).max(1);
        let fetch =
            Fetch { name: self.transfers[&transfer].name.clone(), ticket, copies: copies as u8, indexes };
        // A request is small and is answered once, so it needs no room. Between cities a lost one costs the most.
        for _ in 0..repeats + usize::from(self.least_round_trip > TARGET_QUEUEING / 2) {
            send(&fetch);
        }
        let Fetch { indexes, .. } = fetch;
        self.on_order += indexes.len();
        let (pieces_sent, piece_bytes) = (indexes.len(), self.limits.piece_bytes);
        self.requests.push_back(Request {
            ticket,
            indexes,
            tries,
            answer: Answer { asked: now, delay: None, pieces_sent, pieces_come: 0, piece_bytes },
            answered: Time::NEVER,
        });
        copies * pieces_sent * piece_bytes
    }
}
