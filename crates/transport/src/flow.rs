//! A reader's dealings with one source.
//!
//! Loss is detected as in QUIC (RFC 9002). A source answers requests in order, so a piece shows that all earlier ones
//! have been sent. When nothing comes, the reader probes with a small request, whose answer shows the same.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use larkspur_types::Time;

use crate::controller::{Controller, Sample};
use crate::messages::{Blob, Indexes, MOST_COPIES, Piece, PieceRequest, RequestNumbers, TransferLimits};
use crate::timing::{
    BULK_BURST, FAR_ROUND_TRIP, LONGEST_ROUND_TRIP_ALLOWANCE, LONGEST_SOURCE_QUEUE, MOST_MADE_UP,
    SOURCE_SILENT_AFTER,
};
use crate::transfer::{Transfer, TransferStatus};

/// A source that ignores so many is given up, after about half a second and as many round trips. They are counted and
/// not timed, so that a reader that was paused does not blame its source.
pub const MOST_PROBES: u8 = 8;
const PIECES_IN_A_PROBE: usize = 2;

/// How long to wait for a source that has ignored so many `probes`. Each end may rest for a burst's time.
pub fn patience(round_trip: Duration, probes: u8) -> Duration {
    // The first word after a split or a freeze shows a round trip as long as that, and later ones correct it.
    round_trip.min(LONGEST_ROUND_TRIP_ALLOWANCE) * 5 / 4
        + (BULK_BURST * (2 << probes)).min(SOURCE_SILENT_AFTER / 4)
}

struct OpenRequest {
    ticket: RequestNumbers,
    indexes: Indexes,
    copies: usize,
    tries: u8,
    asked: Time,
    load: f32,
    answer: Option<ReceivedAnswer>,
    /// When its last piece came, or a piece that was sent later.
    answered: Time,
}

/// Its counts include copies.
struct ReceivedAnswer {
    sent: usize,
    come: usize,
    /// From the first piece to the latest.
    came: Range<Time>,
}

pub(crate) struct Flow<Name> {
    /// By number, which is the order of beginning.
    transfers: BTreeMap<u32, Transfer<Name>>,
    /// In the order of sending, with consecutive numbers. The first few have been answered.
    requests: VecDeque<OpenRequest>,
    answered: usize,
    next_request: u32,
    /// The pieces of the requests that have not been answered.
    on_order: usize,
    limits: TransferLimits,
    pub controller: Controller,
    /// Smoothed, and with the wait at the source.
    round_trip: Duration,
    /// How far single ones have lately exceeded it. On a busy host that is several times its length.
    excess: Duration,
    /// When a piece last came, or the present wait began.
    pub last_active: Time,
    last_piece: Time,
    probes: u8,
    /// When the oldest request was sent that it has given up.
    abandoned: Option<Time>,
}

impl<Name: Clone> Flow<Name> {
    pub fn new(now: Time, controller: Controller, limits: TransferLimits) -> Self {
        Self {
            transfers: BTreeMap::new(),
            requests: VecDeque::new(),
            answered: 0,
            next_request: 0,
            on_order: 0,
            limits,
            round_trip: controller.least_round_trip().min(LONGEST_ROUND_TRIP_ALLOWANCE),
            excess: Duration::ZERO,
            controller,
            last_active: now,
            last_piece: Time::NEVER,
            probes: 0,
            abandoned: None,
        }
    }

    pub fn transfers(&self) -> impl Iterator<Item = &Transfer<Name>> {
        self.transfers.values()
    }

    pub fn is_in_use(&self) -> bool {
        !self.transfers.is_empty()
    }

    pub fn is_far(&self) -> bool {
        self.controller.least_round_trip() > FAR_ROUND_TRIP
    }

    pub fn begin(&mut self, number: u32, transfer: Transfer<Name>) {
        self.transfers.insert(number, transfer);
    }

    pub fn hurry(&mut self) {
        self.controller.hurry();
        if let Some(mut latest) = self.transfers.last_entry() {
            latest.get_mut().is_urgent = true;
        }
    }

    /// Ends these transfers here.
    pub fn take(&mut self, mut is_taken: impl FnMut(&Name) -> bool) -> impl Iterator<Item = Transfer<Name>> {
        self.transfers
            .extract_if(.., move |_, transfer| is_taken(&transfer.name))
            .map(|(_, transfer)| transfer)
    }

    /// When it can send its next request, unless a piece must come first.
    pub fn next_ask(&self) -> Time {
        let can_ask =
            self.controller.has_room(self.on_order) && self.transfers().any(Transfer::has_pieces_to_ask_for);
        if can_ask { self.controller.ready_at() } else { Time::NEVER }
    }

    /// When it would have asked, had its thread run as soon as the last piece came. Paces are charged as of then.
    pub fn waiting_since(&self, now: Time) -> Time {
        self.last_piece.clamp(now - MOST_MADE_UP, now)
    }

    /// Whether a new transfer would be next in line.
    pub fn is_idle(&self) -> bool {
        self.controller.has_room(self.on_order) && self.next_ask() == Time::NEVER
    }

    /// Returns the transfer that this piece ends, with its blob unless it has failed. The reader is using so many
    /// `sources`.
    pub fn handle_piece(
        &mut self,
        came: Time,
        piece: &Piece,
        bytes: &[u8],
        sources: usize,
    ) -> Option<(Name, Option<Blob>)> {
        self.notice_answer(came, piece, sources);
        let number = piece.ticket.transfer;
        let blob = match self.transfers.get_mut(&number)?.add(piece.label, piece.index, bytes, self.limits) {
            TransferStatus::Underway => return None,
            TransferStatus::Complete(blob) => Some(blob),
            TransferStatus::Failed => None,
        };
        Some((self.transfers.remove(&number)?.name, blob))
    }

    fn notice_answer(&mut self, came: Time, piece: &Piece, sources: usize) {
        let first = self.next_request.wrapping_sub(self.requests.len() as u32);
        let (place, abandoned) = (piece.ticket.request.wrapping_sub(first) as usize, self.abandoned.take());
        let Some(request) = self.requests.get_mut(place).filter(|it| it.ticket == piece.ticket) else {
            // The source was alive after all, behind a queue or a stall, and is given that long next time.
            self.round_trip =
                abandoned.map_or(self.round_trip, |asked| (came - asked).min(SOURCE_SILENT_AFTER));
            return;
        };
        (self.last_active, self.last_piece, self.probes) = (self.last_active.max(came), came, 0);
        let waited_at_source = Duration::from_micros(piece.waited_us.into()).min(came - request.asked);
        self.controller.notice_order(request.asked + waited_at_source);
        let pieces = piece.label.map_or(0, |label| label.pieces(self.limits.piece_bytes));
        let sent = request.indexes.iter().filter(|&&index| index < pieces);
        let is_last = sent.clone().next_back().is_none_or(|&last| last == piece.index);
        // Later pieces have queued behind the first, so only that shows the path's queue.
        let answer = request.answer.get_or_insert_with(|| {
            let in_all = came - request.asked;
            let excess = in_all.min(SOURCE_SILENT_AFTER).saturating_sub(self.round_trip);
            self.excess = excess.max(self.excess * 15 / 16);
            self.round_trip = (self.round_trip * 3 + in_all.min(SOURCE_SILENT_AFTER)) / 4;
            let (load, pieces) = (request.load, request.indexes.len());
            let (round_trip, was_in_line) = (in_all - waited_at_source, piece.waited_us % 2 == 1);
            self.controller
                .measure(came, Sample { load, pieces, round_trip, waited_at_source, was_in_line, sources });
            ReceivedAnswer { sent: sent.count() * request.copies, come: 0, came: came..came }
        });
        (answer.come, answer.came.end) = (answer.come + 1, answer.came.end.max(came));
        self.count_answered(came, place + usize::from(is_last));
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
        let allowance = self.round_trip / 16 + BULK_BURST / 8 + self.controller.jitter();
        self.requests.front().map_or(Time::NEVER, |request| request.answered + allowance)
    }

    fn next_probe(&self) -> Time {
        let wait = patience(self.round_trip, self.probes) + self.excess;
        if self.answered < self.requests.len() { self.last_active + wait } else { Time::NEVER }
    }

    /// When it next needs [`Self::review`].
    pub fn due(&self) -> Time {
        self.next_loss().min(self.next_probe())
    }

    /// Finds the pieces that are lost, and probes a silent source. Returns false if that has been given up.
    pub fn review(&mut self, now: Time, send: &mut impl FnMut(&PieceRequest<Name>)) -> bool {
        self.controller.begin_turn(now);
        while self.next_loss() <= now
            && let Some(request) = self.requests.pop_front()
        {
            self.answered -= 1;
            match request.answer {
                Some(ReceivedAnswer { sent, come, came }) => {
                    self.controller.end_answer(sent, come, came.end - came.start);
                    // Heavy loss has shrunk the window, and seems to be over.
                    if self.controller.is_lossy()
                        && 4 * come >= 3 * sent
                        && self.transfers().any(|transfer| transfer.is_urgent)
                    {
                        self.controller.hurry();
                    }
                }
                None => self.controller.end_answer(request.indexes.len(), 0, Duration::ZERO),
            }
            if let Some(transfer) = self.transfers.get_mut(&request.ticket.transfer) {
                transfer.end_request(request.indexes, request.tries);
            }
        }
        if self.next_probe() <= now {
            if self.probes == MOST_PROBES {
                self.abandoned = self.requests.get(self.answered).map(|request| request.asked);
                (self.requests, self.answered, self.on_order, self.probes) = Default::default();
                return false;
            }
            self.probe(now, send);
        }
        true
    }

    /// Asks again for a few of the oldest pieces, whatever the controller says.
    fn probe(&mut self, now: Time, send: &mut impl FnMut(&PieceRequest<Name>)) {
        let lacking = self.requests.range(self.answered..).find_map(|request| {
            let transfer = self.transfers.get(&request.ticket.transfer)?;
            let indexes = request.indexes.iter().copied().filter(|&index| transfer.lacks(index));
            let mut indexes = Indexes::from_iter(indexes.take(PIECES_IN_A_PROBE));
            // This source's content may end before the lacking pieces, and then only an earlier one gets an answer.
            if transfer.is_inherited && self.probes >= MOST_PROBES / 2 {
                *indexes.first_mut()? = 0;
            }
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

    /// Sends the next request, of at most so many pieces. Returns how many will come, with copies.
    pub fn ask_next(&mut self, now: Time, most: usize, send: &mut impl FnMut(&PieceRequest<Name>)) -> usize {
        let Some((&number, transfer)) = self.transfers.iter_mut().find(|(_, it)| it.has_pieces_to_ask_for())
        else {
            return 0;
        };
        let (indexes, tries) = transfer.take_request(most.min(self.controller.longest_request()));
        if indexes.is_empty() {
            return 0;
        }
        if self.on_order == 0 {
            self.last_active = now;
        }
        self.ask(now, number, indexes, tries, send)
    }

    /// Pieces that have been lost again and again are sent several times at once. Otherwise the last of a blob
    /// would take many round trips.
    fn ask(
        &mut self,
        now: Time,
        number: u32,
        indexes: Indexes,
        tries: u8,
        send: &mut impl FnMut(&PieceRequest<Name>),
    ) -> usize {
        let (ticket, transfer) =
            (RequestNumbers { transfer: number, request: self.next_request }, &self.transfers[&number]);
        self.next_request = self.next_request.wrapping_add(1);
        let doublings =
            tries.saturating_sub(1).max((transfer.is_urgent && self.controller.is_clear()).into());
        let repeats = 1_usize << doublings.min(MOST_COPIES.ilog2() as u8);
        let copies = repeats.min(self.controller.longest_answer() / indexes.len()).max(1);
        let (name, met_queue) = (transfer.name.clone(), self.controller.path_queueing > LONGEST_SOURCE_QUEUE);
        let fetch = PieceRequest { name, ticket, copies: copies as u8, met_queue, indexes };
        // A request is small and is answered once, so it needs no room. Between cities a lost one costs the most.
        for _ in 0..repeats + usize::from(self.is_far()) {
            send(&fetch);
        }
        let (PieceRequest { indexes, .. }, answered) = (fetch, Time::NEVER);
        let pieces = copies * indexes.len();
        self.on_order += indexes.len();
        let load = self.controller.ask(self.waiting_since(now), pieces, self.on_order);
        self.requests.push_back(OpenRequest {
            ticket,
            indexes,
            copies,
            tries,
            asked: now,
            load,
            answer: None,
            answered,
        });
        pieces
    }
}
