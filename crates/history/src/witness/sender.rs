//! An intake's side: it gathers records into batches, and sends each until a witness has synced it.
//!
//! The pace is a share of the link's estimate. No slow disk at a minority lowers it, and no fault for longer than it lasts
//! and [`RETURN_TIME`].
//! The sender refuses nothing. It shows its [backlog](WitnessSender::backlog), and admission keeps that short.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use larkspur_types::position::PerIntake;
use larkspur_types::{Time, TokenBucket};

use super::choice::{WitnessChoice, WitnessPeer};
use super::pieces::PIECE_BYTES;
use super::{BatchName, Pieces, Series, WitnessMessage};
use crate::record::{RecordedRequest, Spot};

const WITNESSES: usize = 2;
/// As for frames, it is doubled after a busy batch. Longer batches need a smaller share of spare pieces.
const SPACING: Duration = Duration::from_millis(1);
/// Where the nearest witness answers well before a majority does, a quarter of that lead goes on gathering, up to this.
const LONGEST_SPACING: Duration = Duration::from_millis(8);
const BUSY_BYTES: usize = 2 << 10;
/// On a thin link, batches are as far apart as this takes to send, or their headers and spares would fill it.
const SPACING_BYTES: u64 = 8 << 10;
/// While a short batch has failed twice, the next one gathers this much longer, unless it is busy. Each is retried to
/// every intake, so a batch each millisecond would fill their protocol threads.
const FAILING_SPACING: Duration = Duration::from_millis(32);
/// A request with more text has a batch of its own, which smaller ones overtake.
const LARGE_BYTES: usize = 16 << 10;
const FULL_BATCH_BYTES: usize = 256 << 10;
/// A little longer than a save may take, so that the lack of a majority is reported as such. The time that the
/// link needs for the batch, and for those before it, comes on top.
const TIMEOUT: Duration = Duration::from_millis(2250);
/// For a witness's sync and its threads, on top of the usual time of an answer.
const RETRY_MARGIN: Duration = Duration::from_millis(25);
const LONGEST_RETRY_WAIT: Duration = Duration::from_millis(400);

/// A listener asks again four times as often.
const LISTENING: Duration = Duration::from_secs(1);

/// To all witnesses together. That is about 375 Mbit/s to each of two, or over a million URLs a second.
const MOST_BYTES_PER_S: u64 = 94_000_000;
/// Heavy loss can pass for a link of a few kilobits.
const LEAST_BYTES_PER_S: u64 = 400_000;
/// The least that batches which fail can lower the pace to.
const OVERFLOW_BYTES_PER_S: u64 = 1_200_000;
/// The pace is whole again this long after the last of them, and doubles so many times on the way.
const RETURN_TIME: Duration = Duration::from_secs(2);
const RETURN_DOUBLINGS: f32 = 6.0;
/// If every batch is lost, no answer shows that. So one that has been retried counts as lost at this age.
const LOST_AFTER: Duration = Duration::from_millis(900);
/// The part of a thin link that records may take, in hundredths. Reports and frames need the rest.
const LINK_SHARE: u64 = 75;
/// The proofs and headers round a piece.
const DATAGRAM_BYTES: usize = 90;
const PACE_BURST: Duration = Duration::from_millis(2);
/// A thread that wakes late makes up for this much of the pace, or a busy machine would send a fraction of it.
const MOST_MADE_UP: (Duration, u64) = (Duration::from_millis(25), 512 << 10);
const TRAIN_PIECES: usize = 32;
/// A batch with fewer pieces is *short*. It gets through a full link too, and so shows nothing of it.
const LONG_PIECES: usize = 8;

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
    deadline: Time,
    /// Empty until the batch has been cut.
    pieces: Vec<Vec<u8>>,
    attempts: u32,
    /// How often a witness that was sent it has answered a later batch instead.
    lost_copies: usize,
    /// No peer was in touch at some time of its flight, so it shows nothing of the path.
    was_cut_off: bool,
    /// Of the present attempt: its witnesses, how many pieces have yet to go, and when the last one went.
    witnesses: PerIntake<WitnessPeer>,
    unsent: usize,
    sent_at: Time,
    retry_at: Time,
    tried: BTreeSet<u8>,
    unable: BTreeSet<u8>,
}

impl BatchInFlight {
    fn is_long(&self) -> bool {
        self.pieces.len() >= LONG_PIECES
    }

    /// What so many of its pieces take of the link.
    fn bytes(&self, pieces: usize) -> u64 {
        let piece_bytes = self.pieces.first().map_or(0, Vec::len) + DATAGRAM_BYTES;
        (pieces * piece_bytes * self.witnesses.len().max(1)) as u64
    }
}

#[derive(Default)]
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
    choice: WitnessChoice,
    /// When each last asked.
    listeners: BTreeMap<u8, Time>,
    answer_time: Duration,
    link_bytes_per_s: Option<u32>,
    pace: TokenBucket,
    /// The bytes of the batches that have been synced, each fading over a second, and when that was counted.
    delivered: (f32, Time),
    /// When long batches were last failing, if that was lately.
    overflowed: Option<Time>,
    backlog: Duration,
}

fn decayed((count, counted): (f32, Time), now: Time) -> f32 {
    count * (-(now - counted).as_secs_f32()).exp()
}

fn time_for(bytes: u64, bytes_per_s: u64) -> Duration {
    Duration::from_secs(bytes) / bytes_per_s.max(1) as u32
}

impl WitnessSender {
    pub fn new(process: u64) -> Self {
        Self { process, ..Self::default() }
    }

    /// Takes the capacity of the link that the records cross, unless it is too wide to measure.
    pub fn set_link(&mut self, bytes_per_s: Option<u32>) {
        self.link_bytes_per_s = bytes_per_s;
    }

    /// How long the pieces that wait will take to leave.
    pub fn backlog(&self) -> Duration {
        self.backlog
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
            let spacing = (self.choice.lead_on_majority() / 4).clamp(least, LONGEST_SPACING);
            self.next_close = now + spacing.max(time_for(SPACING_BYTES, self.link_share()));
            // The next batch is likely to be as long, and growing would copy it several times.
            let records = Vec::with_capacity(self.open.records.len() * 3 / 2);
            let next = GatheredRecords { records, ..GatheredRecords::default() };
            self.closed.insert(0, std::mem::replace(&mut self.open, next));
        }
        let launch = |GatheredRecords { records, tickets, guard }| {
            self.last_number += 1;
            let flight = BatchInFlight { tickets, began: now, deadline: now + TIMEOUT, ..Default::default() };
            self.flights.insert(self.last_number, flight);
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

    pub fn handle_pieces(&mut self, Pieces { number, messages }: Pieces) {
        self.flights.entry(number).and_modify(|flight| flight.pieces = messages);
        self.due = Time::ZERO;
    }

    pub fn handle_answer(&mut self, now: Time, answer: &WitnessMessage) {
        if let &WitnessMessage::Listen { listener } = answer {
            self.listeners.insert(listener, now);
        }
        let &WitnessMessage::Answer { witness, process, number, is_synced } = answer else { return };
        if process != self.process {
            return;
        }
        for lost in self.choice.note_answer(now, witness, number, is_synced) {
            self.flights.entry(lost).and_modify(|flight| flight.lost_copies += 1);
        }
        let Some(flight) = self.flights.get_mut(&number) else { return };
        if is_synced {
            self.delivered = (decayed(self.delivered, now) + flight.bytes(flight.pieces.len()) as f32, now);
            if flight.unsent == 0 {
                // After a retry it may answer an earlier attempt, so the whole time counts.
                let since = if flight.attempts == 1 { flight.sent_at } else { flight.began };
                self.answer_time = (7 * self.answer_time + (now - since)) / 8;
            }
        } else if flight.unable.insert(witness)
            && flight.witnesses.iter().all(|it| flight.unable.contains(&it.index))
        {
            (flight.retry_at, self.due) = (now, now);
        }
        // Purges go on if no other history can be written. Each of those disks has then failed already.
        if is_synced || self.choice.ranked().iter().all(|other| flight.unable.contains(&other.index)) {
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
        for (_, flight) in self.flights.extract_if(.., |_, flight| flight.deadline <= now) {
            self.outcomes.extend(flight.tickets.iter().map(|&ticket| (ticket, false)));
        }
        self.choice.rank(now, &in_touch);
        self.listeners.retain(|_, asked| now - *asked < LISTENING);
        let bytes_per_s = self.choose_pace(now);
        self.begin_attempts(now, bytes_per_s);
        self.pace.reprice(now, bytes_per_s, PACE_BURST);
        self.send_pieces(now, bytes_per_s, send);
        self.backlog = time_for(self.unsent_bytes(), bytes_per_s);
        self.is_failing = self.flights.values().any(|it| it.attempts > 2 && !it.is_long());
        let due = |flight: &BatchInFlight| match flight.unsent {
            _ if flight.pieces.is_empty() => flight.deadline,
            0 => flight.retry_at.min(flight.deadline),
            _ => self.pace.ready_at(),
        };
        self.due = self.flights.values().map(due).min().unwrap_or(Time::NEVER);
    }

    fn unsent_bytes(&self) -> u64 {
        self.flights.values().map(|flight| flight.bytes(flight.unsent)).sum()
    }

    fn link_share(&self) -> u64 {
        let link = u64::from(self.link_bytes_per_s.unwrap_or(u32::MAX));
        (link * LINK_SHARE / 100).clamp(LEAST_BYTES_PER_S, MOST_BYTES_PER_S)
    }

    /// A slow disk or a stall delays batches, but loses none. So if long ones are lost again and again, the way to the witnesses
    /// is narrower than the link's estimate. The pace then follows what gets through, and returns with time alone once no retry is in flight.
    fn choose_pace(&mut self, now: Time) -> u64 {
        self.overflowed.take_if(|overflowed| now - *overflowed >= RETURN_TIME);
        if self.choice.ranked().is_empty() {
            self.overflowed = None;
            self.flights.values_mut().for_each(|flight| flight.was_cut_off = true);
        }
        let is_lost = |flight: &BatchInFlight| {
            let is_suspect = self.overflowed.is_some() || now - flight.began > LOST_AFTER;
            flight.lost_copies > WITNESSES || flight.attempts > 1 && is_suspect
        };
        let failing =
            self.flights.values().filter(|flight| flight.is_long() && !flight.was_cut_off && is_lost(flight));
        let failing: u64 = failing.map(|flight| flight.bytes(flight.pieces.len())).sum();
        let delivered = decayed(self.delivered, now) as u64;
        // Random loss fails far fewer.
        if failing > delivered / 16 {
            self.overflowed = Some(now);
        }
        let Some(overflowed) = self.overflowed else { return self.link_share() };
        let doublings = (now - overflowed).div_duration_f32(RETURN_TIME) * RETURN_DOUBLINGS;
        let slowed = OVERFLOW_BYTES_PER_S.max(delivered * 3 / 2) as f32 * doublings.exp2();
        self.link_share().min(slowed as u64)
    }

    /// A retry reaches enough new witnesses that a minority of bad disks cannot have them all. That of a short batch goes to all.
    fn begin_attempts(&mut self, now: Time, bytes_per_s: u64) {
        let (ranked, link_share, mut ahead) = (self.choice.ranked(), self.link_share(), self.unsent_bytes());
        let is_due = |it: &&mut BatchInFlight| !it.pieces.is_empty() && it.unsent == 0 && it.retry_at <= now;
        for flight in self.flights.values_mut().filter(is_due) {
            let first = flight.witnesses.first().map(|it| it.index);
            flight.witnesses = ranked.iter().copied().collect();
            if flight.attempts == 0 {
                flight.witnesses.truncate(WITNESSES);
                let bytes = flight.bytes(flight.pieces.len());
                flight.deadline =
                    flight.deadline + time_for(ahead, link_share) + time_for(bytes, bytes_per_s);
                ahead += bytes;
            } else if flight.is_long() {
                // The first stays, since it may have most of the pieces.
                flight.witnesses.sort_by_key(|WitnessPeer { index, .. }| {
                    (flight.unable.contains(index), Some(*index) != first, flight.tried.contains(index))
                });
                flight.witnesses.truncate(WITNESSES.max(ranked.len() / 2));
            }
            flight.tried.extend(flight.witnesses.iter().map(|witness| witness.index));
            flight.attempts += 1;
            flight.unsent = flight.pieces.len();
        }
    }

    /// Short batches go first. The others go by when they would have left on an idle link, so a large one is overtaken, but
    /// not for ever.
    fn send_pieces(&mut self, now: Time, bytes_per_s: u64, mut send: impl FnMut(&[u8], &[Vec<u8>])) {
        let mut waiting = Vec::from_iter(self.flights.iter_mut().filter(|(_, flight)| flight.unsent > 0));
        waiting.sort_by_cached_key(|(_, it)| {
            (it.is_long(), it.began + time_for(it.bytes(it.pieces.len()), bytes_per_s))
        });
        let made_up = MOST_MADE_UP.0.min(time_for(MOST_MADE_UP.1, bytes_per_s));
        let paid_from = if self.backlog.is_zero() { now } else { now - made_up };
        // A thin link's queue is short.
        let longest_train =
            (bytes_per_s / 100 / (WITNESSES * PIECE_BYTES) as u64).clamp(1, TRAIN_PIECES as u64);
        for (&number, flight) in waiting {
            let witnesses = PerIntake::from_iter(flight.witnesses.iter().map(|witness| witness.index));
            let listeners =
                self.listeners.keys().filter(|it| flight.attempts == 1 && !witnesses.contains(it));
            let listeners = PerIntake::from_iter(listeners.copied());
            while flight.unsent > 0 {
                if !self.pace.is_ready(now) {
                    return;
                }
                let unsent = &flight.pieces[flight.pieces.len() - flight.unsent..];
                let train = &unsent[..unsent.len().min(longest_train as usize)];
                send(&witnesses, train);
                if !listeners.is_empty() {
                    let copies = train.iter().map(|piece| WitnessMessage::ForListener(piece).encode());
                    send(&listeners, &Vec::from_iter(copies));
                }
                self.pace.spend(paid_from, flight.bytes(train.len()) as usize);
                flight.unsent -= train.len();
            }
            witnesses.iter().for_each(|&witness| self.choice.note_sent(now, witness, number));
            let farthest = flight.witnesses.iter().map(|it| it.round_trip).max().unwrap_or_default();
            let soonest = flight.witnesses.iter().map(|it| it.hoped).min().unwrap_or_default();
            let wait = (farthest.max(self.answer_time) * 5 / 4 + RETRY_MARGIN) * flight.attempts;
            let longest = LONGEST_RETRY_WAIT.max(farthest.max(soonest) * 5 / 4);
            (flight.sent_at, flight.retry_at) = (now, now + wait.min(longest));
        }
    }
}
