//! An intake's side: it gathers records into batches, and sends each until a witness has synced it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use larkspur_types::position::PerIntake;
use larkspur_types::{Time, TokenBucket};

use super::{BatchName, Pieces, Series, WitnessMessage};
use crate::record::{RecordedRequest, Spot};

const WITNESSES: usize = 2;
/// As for frames, it is doubled after a busy batch. Longer batches need a smaller share of spare pieces.
const SPACING: Duration = Duration::from_millis(1);
/// Where the nearest witness answers well before a majority does, a quarter of that lead goes on gathering, up to this.
const LONGEST_SPACING: Duration = Duration::from_millis(8);
const BUSY_BYTES: usize = 2 << 10;
/// While a short batch has failed twice, the next one gathers this much longer, unless it is busy. Each is retried to
/// every intake, so a batch each millisecond would fill their protocol threads.
const FAILING_SPACING: Duration = Duration::from_millis(32);
/// A request with more text has a batch of its own, which smaller ones overtake.
const LARGE_BYTES: usize = 16 << 10;
const FULL_BATCH_BYTES: usize = 256 << 10;
/// A little longer than a save may take, so that the lack of a majority is reported as such.
const TIMEOUT: Duration = Duration::from_millis(2250);
/// For a witness's sync and its threads, on top of the usual time of an answer.
const RETRY_MARGIN: Duration = Duration::from_millis(25);
const LONGEST_RETRY_WAIT: Duration = Duration::from_millis(400);
/// An intake that has left a batch unanswered for a time in this range is chosen last. After that it gets another try.
const SHUNNED: std::ops::Range<Duration> = Duration::from_millis(500)..Duration::from_secs(3);

/// A listener asks again four times as often.
const LISTENING: Duration = Duration::from_secs(1);

/// To each witness. The most is about 350 Mbit/s, or over a million URLs a second, and the least 4 Mbit/s.
const MOST_PIECES_PER_S: u64 = 40_000;
const LEAST_PIECES_PER_S: u64 = 500;
/// What each piece that gets through adds to the pace.
const PACE_GAIN: u64 = 2;
const PACE_BURST: Duration = Duration::from_millis(2);
const TRAIN_PIECES: usize = 32;
/// Shorter batches get through a full link too, so they show nothing of it.
const TELLING_PIECES: usize = 8;
/// The pace is halved each time that long batches have only failed for this long. Random loss does not do that.
const CONGESTED_AFTER: Duration = Duration::from_millis(100);
/// A large request is refused at once while the unanswered batches would take longer to send.
const LONGEST_BACKLOG: Duration = Duration::from_millis(600);

#[derive(Clone, Copy)]
struct WitnessPeer {
    index: u8,
    round_trip: Duration,
}

/// Records end to end, which have yet to be compressed, encrypted and cut into [`Pieces`].
pub struct RecordBatch {
    pub name: BatchName,
    records: Vec<u8>,
}

impl RecordBatch {
    /// In the form of a row's data.
    pub fn compressed(&self) -> Vec<u8> {
        lz4_flex::compress_prepend_size(&self.records)
    }
}

/// Keeps a record's batch from being released. It is dropped once the intake's own history has the record.
#[derive(Clone, Default)]
pub struct BatchGuard(Arc<()>);

#[derive(Default)]
struct GatheredRecords {
    records: Vec<u8>,
    tickets: Vec<u64>,
    guard: BatchGuard,
}

#[derive(Default)]
struct BatchInFlight {
    tickets: Vec<u64>,
    began: Time,
    /// Empty until the batch has been cut.
    pieces: Vec<Vec<u8>>,
    attempts: u32,
    /// Of the present attempt: its witnesses, how many pieces have yet to go, and when the last one went.
    witnesses: Vec<WitnessPeer>,
    unsent: usize,
    sent_at: Time,
    retry_at: Time,
    tried: BTreeSet<u8>,
    unable: BTreeSet<u8>,
}

pub struct WitnessSender {
    process: u64,
    open: GatheredRecords,
    closed: Vec<GatheredRecords>,
    next_close: Time,
    /// Whether a short batch had failed twice at the last look.
    is_failing: bool,
    last_number: u64,
    flights: BTreeMap<u64, BatchInFlight>,
    /// When the flights next need a look.
    due: Time,
    /// The batches that may have a record which the intake's own history lacks.
    unrecorded: VecDeque<(u64, BatchGuard)>,
    outcomes: Vec<(u64, bool)>,
    /// The candidates at the last look, and since when each intake has owed an answer.
    in_touch: Vec<WitnessPeer>,
    owes_since: BTreeMap<u8, Time>,
    /// When each last asked.
    listeners: BTreeMap<u8, Time>,
    answer_time: Duration,
    pace: TokenBucket,
    pieces_per_s: u64,
    pace_stands_until: Time,
    /// The pieces of the batches that have been synced, each fading over a second, and when that was counted.
    delivered: (f32, Time),
    backlog: usize,
}

fn decayed((count, counted): (f32, Time), now: Time) -> f32 {
    count * (-(now - counted).as_secs_f32()).exp()
}

impl WitnessSender {
    pub fn new(process: u64) -> Self {
        let (open, closed, next_close, last_number, flights, due, unrecorded) = Default::default();
        let (outcomes, in_touch, owes_since, answer_time, pace_stands_until, backlog) = Default::default();
        Self {
            process,
            open,
            closed,
            next_close,
            is_failing: false,
            last_number,
            flights,
            due,
            unrecorded,
            outcomes,
            in_touch,
            owes_since,
            listeners: BTreeMap::new(),
            answer_time,
            pace: TokenBucket::new(MOST_PIECES_PER_S, PACE_BURST),
            pieces_per_s: MOST_PIECES_PER_S,
            pace_stands_until,
            delivered: (0.0, Time::ZERO),
            backlog,
        }
    }

    /// Whether the links can be expected to carry this request's record in time.
    pub fn has_room_for(&self, request: &RecordedRequest) -> bool {
        request.keys.bytes() <= LARGE_BYTES
            || self.backlog as f32 <= self.pieces_per_s as f32 * LONGEST_BACKLOG.as_secs_f32()
    }

    /// The ticket will come back from [`Self::take_outcomes`].
    pub fn add(&mut self, ticket: u64, spot: Spot, request: &RecordedRequest) -> BatchGuard {
        if self.open.records.len() >= FULL_BATCH_BYTES {
            self.closed.push(std::mem::take(&mut self.open));
        }
        let batch = match request.keys.bytes() > LARGE_BYTES {
            true => self.closed.push_mut(GatheredRecords::default()),
            false => &mut self.open,
        };
        // A tuple is encoded as a struct is.
        postcard::to_io(&(spot, request), &mut batch.records).expect("a Vec takes any write");
        batch.tickets.push(ticket);
        batch.guard.clone()
    }

    /// Each must come back through [`Self::handle_pieces`].
    pub fn take_batches(&mut self, now: Time, series: Series, epoch: u32) -> Vec<RecordBatch> {
        if self.closes_at() <= now {
            let least = if self.open.records.len() > BUSY_BYTES { 2 * SPACING } else { SPACING };
            self.next_close = now + (self.lead_on_majority() / 4).clamp(least, LONGEST_SPACING);
            // The next batch is likely to be as long, and growing would copy it several times.
            let records = Vec::with_capacity(self.open.records.len() * 3 / 2);
            let next = GatheredRecords { records, ..GatheredRecords::default() };
            self.closed.insert(0, std::mem::replace(&mut self.open, next));
        }
        let launch = |GatheredRecords { records, tickets, guard }| {
            self.last_number += 1;
            self.flights
                .insert(self.last_number, BatchInFlight { tickets, began: now, ..BatchInFlight::default() });
            self.unrecorded.push_back((self.last_number, guard));
            self.due = self.due.min(now + TIMEOUT);
            RecordBatch { name: BatchName { series, epoch, number: self.last_number }, records }
        };
        self.closed.drain(..).map(launch).collect()
    }

    fn closes_at(&self) -> Time {
        if self.open.tickets.is_empty() {
            return Time::NEVER;
        }
        self.next_close
            + FAILING_SPACING * u32::from(self.is_failing && self.open.records.len() <= BUSY_BYTES)
    }

    fn lead_on_majority(&self) -> Duration {
        let mut round_trips = Vec::from_iter(self.in_touch.iter().map(|other| other.round_trip));
        round_trips.sort_unstable();
        let lead =
            |first: &WitnessPeer| round_trips[(round_trips.len() - 1) / 2].saturating_sub(first.round_trip);
        self.in_touch.first().map_or(Duration::ZERO, lead)
    }

    pub fn handle_pieces(&mut self, Pieces { number, messages }: Pieces) {
        self.flights.entry(number).and_modify(|flight| flight.pieces = messages);
        self.due = Time::ZERO;
    }

    pub fn handle_answer(&mut self, now: Time, answer: &WitnessMessage) {
        if let &WitnessMessage::Listen { listener } = answer {
            self.listeners.insert(listener, now);
        }
        let &WitnessMessage::Answer { witness, process, number, is_synced } = answer else { return };
        if is_synced {
            self.owes_since.remove(&witness);
        }
        let Some(flight) = self.flights.get_mut(&number).filter(|_| process == self.process) else { return };
        if is_synced && flight.unsent == 0 {
            // After a retry it may answer an earlier attempt, so the whole time counts.
            let since = if flight.attempts == 1 { flight.sent_at } else { flight.began };
            self.answer_time = (7 * self.answer_time + (now - since)) / 8;
        }
        if is_synced {
            let pieces = flight.pieces.len();
            self.pieces_per_s = MOST_PIECES_PER_S.min(self.pieces_per_s + PACE_GAIN * pieces as u64);
            self.delivered = (decayed(self.delivered, now) + pieces as f32, now);
            if flight.attempts == 1 && pieces >= TELLING_PIECES {
                self.pace_stands_until = now + CONGESTED_AFTER;
            }
        }
        flight.unable.extend((!is_synced).then_some(witness));
        // Purges go on if no other history can be written. Each of those disks has then failed already.
        if is_synced || self.in_touch.iter().all(|other| flight.unable.contains(&other.index)) {
            self.outcomes.extend(flight.tickets.iter().map(|&ticket| (ticket, true)));
            self.flights.remove(&number);
        }
    }

    /// Each ticket once, with whether its request may be acknowledged.
    pub fn take_outcomes(&mut self) -> Vec<(u64, bool)> {
        std::mem::take(&mut self.outcomes)
    }

    /// The intake's own history has been given every record of the batches up to this one.
    pub fn recorded_through(&mut self) -> u64 {
        while self.unrecorded.pop_front_if(|(_, guard)| Arc::get_mut(&mut guard.0).is_some()).is_some() {}
        self.unrecorded.front().map_or(self.last_number, |(number, _)| number - 1)
    }

    /// When to call [`Self::take_batches`] and [`Self::poll`] next.
    pub fn due(&self) -> Time {
        self.due.min(self.closes_at())
    }

    /// `in_touch` has the index of each other voter that is, and the round trip to it. `send` takes messages with all their
    /// receivers, so that each is proven once.
    pub fn poll(&mut self, now: Time, in_touch: Vec<(u8, Duration)>, send: impl FnMut(&[u8], &[Vec<u8>])) {
        self.recorded_through();
        for (_, flight) in self.flights.extract_if(.., |_, flight| now - flight.began >= TIMEOUT) {
            self.outcomes.extend(flight.tickets.iter().map(|&ticket| (ticket, false)));
        }
        self.rank(
            now,
            in_touch.into_iter().map(|(index, round_trip)| WitnessPeer { index, round_trip }).collect(),
        );
        self.listeners.retain(|_, asked| now - *asked < LISTENING);
        self.begin_attempts(now);
        self.send_pieces(now, send);
        self.is_failing = self.flights.values().any(|it| it.attempts > 2 && it.pieces.len() < TELLING_PIECES);
        let due = |flight: &BatchInFlight| match flight.unsent {
            _ if flight.pieces.is_empty() => flight.began + TIMEOUT,
            0 => flight.retry_at.min(flight.began + TIMEOUT),
            _ => self.pace.ready_at(),
        };
        self.due = self.flights.values().map(due).min().unwrap_or(Time::NEVER);
    }

    fn rank(&mut self, now: Time, mut in_touch: Vec<WitnessPeer>) {
        self.owes_since.retain(|_, since| now - *since < SHUNNED.end);
        let is_shunned =
            |index| self.owes_since.get(&index).is_some_and(|&since| now - since >= SHUNNED.start);
        in_touch.sort_by_key(|other| (is_shunned(other.index), other.round_trip));
        self.in_touch = in_touch;
    }

    /// Both witnesses may have just failed, so a retry goes to another too. That of a short batch goes to all.
    fn begin_attempts(&mut self, now: Time) {
        let is_due = |it: &&mut BatchInFlight| !it.pieces.is_empty() && it.unsent == 0 && it.retry_at <= now;
        for flight in self.flights.values_mut().filter(is_due) {
            if flight.attempts > 0 && flight.pieces.len() >= TELLING_PIECES && self.pace_stands_until <= now {
                // A stalled machine fails batches too, so the pace stays above what the link has just carried.
                let least = LEAST_PIECES_PER_S.max(decayed(self.delivered, now) as u64);
                self.pieces_per_s = least.clamp(self.pieces_per_s / 2, self.pieces_per_s);
                self.pace_stands_until = now + CONGESTED_AFTER;
            }
            flight.witnesses.clone_from(&self.in_touch);
            if flight.attempts == 0 || flight.pieces.len() >= TELLING_PIECES {
                // The first stays, since it may have most of the pieces. The next is a new one, if any is left.
                let others = flight.witnesses.get_mut(1..).unwrap_or_default();
                others.sort_by_key(|other| flight.tried.contains(&other.index));
                flight.witnesses.truncate(WITNESSES);
            }
            flight.tried.extend(flight.witnesses.iter().map(|witness| witness.index));
            flight.attempts += 1;
            flight.unsent = flight.pieces.len();
        }
        self.pace.reprice(now, self.pieces_per_s, PACE_BURST);
    }

    /// The shortest batch goes first, so that a flood of large requests delays no small one.
    fn send_pieces(&mut self, now: Time, mut send: impl FnMut(&[u8], &[Vec<u8>])) {
        let mut waiting = Vec::from_iter(self.flights.values_mut().filter(|flight| flight.unsent > 0));
        waiting.sort_by_key(|flight| flight.unsent);
        for flight in waiting {
            let witnesses = PerIntake::from_iter(flight.witnesses.iter().map(|witness| witness.index));
            let listeners =
                self.listeners.keys().filter(|it| flight.attempts == 1 && !witnesses.contains(it));
            let listeners = Vec::from_iter(listeners.copied());
            while flight.unsent > 0 && self.pace.is_ready(now) {
                let unsent = &flight.pieces[flight.pieces.len() - flight.unsent..];
                let train = &unsent[..unsent.len().min(TRAIN_PIECES)];
                send(&witnesses, train);
                for &witness in &witnesses {
                    self.owes_since.entry(witness).or_insert(now);
                }
                if !listeners.is_empty() {
                    let copies = train.iter().map(|piece| WitnessMessage::ForListener(piece).encode());
                    send(&listeners, &Vec::from_iter(copies));
                }
                self.pace.spend(now, train.len());
                flight.unsent -= train.len();
            }
            let farthest =
                flight.witnesses.iter().map(|witness| witness.round_trip).max().unwrap_or_default();
            let wait = (farthest.max(self.answer_time) * 5 / 4 + RETRY_MARGIN) * flight.attempts;
            (flight.sent_at, flight.retry_at) =
                (now, now + wait.min(LONGEST_RETRY_WAIT.max(farthest * 5 / 4)));
        }
        self.backlog = self.flights.values().map(|flight| flight.pieces.len()).sum();
    }
}
