//! The requests that the protocol thread has taken and not yet answered.
//!
//! Invariant: a request is acknowledged only once a majority has saved its purges and a witness has synced its record.

use std::sync::mpsc;

use bytes::Bytes;
use larkspur_history::witness::{RecordBatch, WitnessMessage, WitnessSender};
use larkspur_history::{Recorder, Spot};
use larkspur_protocol::{Intake, Network, PurgeId, Refusal};
use larkspur_types::Time;
use rustc_hash::FxHashMap;
use tokio::sync::broadcast;

use crate::outcomes::SaveTicket;
use crate::receipt_times::ReceiptTimes;

/// In a ticket's number, it marks each part of a request but the last. A stream is saved and applied in order, so the
/// last part's ID speaks for all.
pub const EARLIER_PART: u64 = 1 << 63;

/// To the threads that send and spool records, which end when this is dropped.
pub struct WitnessQueues {
    /// The requests that wait for them bound its length.
    pub batches: mpsc::Sender<RecordBatch>,
    pub pieces: mpsc::SyncSender<Vec<u8>>,
    pub overheard: broadcast::Sender<Overheard>,
}

/// Records on their way to witnesses. They go to the feed too, if that has followers.
#[derive(Clone)]
pub enum Overheard {
    Piece(Bytes),
    /// In the form of a row's data.
    Batch(Bytes),
}

struct Request {
    ticket: SaveTicket,
    submitted: Time,
    saved: Option<PurgeId>,
    is_witnessed: bool,
}

pub struct Unsettled {
    requests: FxHashMap<u64, Request>,
    recorder: Recorder,
    queues: WitnessQueues,
    pub sender: WitnessSender,
    pub receipt_times: ReceiptTimes,
}

impl Unsettled {
    pub fn new(recorder: Recorder, queues: WitnessQueues, receipt_times: ReceiptTimes) -> Self {
        let sender = WitnessSender::new(recorder.series().process);
        Self { requests: FxHashMap::default(), recorder, queues, sender, receipt_times }
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn contains(&self, number: u64) -> bool {
        self.requests.contains_key(&number)
    }

    pub fn add(&mut self, now: Time, number: u64, ticket: SaveTicket) {
        self.requests.insert(number, Request { ticket, submitted: now, saved: None, is_witnessed: false });
    }

    /// Takes the protocol's outcome for a request, or for a part of one.
    pub fn settle(&mut self, number: u64, outcome: Result<PurgeId, Refusal>) {
        match outcome {
            Ok(id) => self.advance(number, |request| request.saved = Some(id)),
            Err(refusal) => {
                if let Some(request) = self.requests.remove(&(number & !EARLIER_PART)) {
                    request.ticket.settle(Err(refusal));
                }
            }
        }
    }

    fn advance(&mut self, number: u64, note: impl FnOnce(&mut Request)) {
        let Some(request) = self.requests.get_mut(&number) else { return };
        note(request);
        if let Some(id) = request.saved.filter(|_| request.is_witnessed)
            && let Some(Request { ticket, submitted, .. }) = self.requests.remove(&number)
        {
            self.receipt_times.begin(id, submitted);
            ticket.settle(Ok(id));
        }
    }

    pub fn hear(&mut self, now: Time, message: &[u8]) {
        match WitnessMessage::decode(message) {
            Some(WitnessMessage::Piece { .. }) => {
                _ = self.queues.pieces.try_send(message.into());
                // The feed puts it together too, since the spool's thread may be waiting for its disk.
                self.overhear(message);
            }
            Some(WitnessMessage::ForListener(piece)) => self.overhear(piece),
            Some(answer) => self.sender.handle_answer(now, &answer),
            None => {}
        }
    }

    fn overhear(&self, piece: &[u8]) {
        if self.queues.overheard.receiver_count() > 0 {
            _ = self.queues.overheard.send(Overheard::Piece(Bytes::copy_from_slice(piece)));
        }
    }

    /// Call it after each of the intake's polls. Returns when to call again.
    pub fn poll(&mut self, now: Time, intake: &mut Intake, network: &mut impl Network) -> Time {
        let (is_alone, mut now_ms) = (intake.is_only_voter(), None);
        for (number, id) in intake.take_placed() {
            let Some(Request { ticket, is_witnessed, .. }) = self.requests.get_mut(&number) else { continue };
            let at_ms = *now_ms.get_or_insert_with(|| self.recorder.date_purge_ms());
            let spot = Spot::new(at_ms, id).within(self.recorder.network());
            ticket.place(spot, (!is_alone).then(|| self.sender.add(number, spot, ticket.request())));
            *is_witnessed = is_alone;
        }
        for batch in self.sender.take_batches(now, self.recorder.series(), intake.epoch()) {
            // The thread ends only when the queue is dropped.
            _ = self.queues.batches.send(batch);
        }
        let mut due = self.sender.due();
        if due <= now {
            let in_touch = intake.voters_in_touch(now);
            self.sender.set_link(intake.witnesses_link_bytes_per_s());
            self.sender.poll(now, in_touch, |to, train| intake.send_to_witnesses(now, to, train, network));
            due = self.sender.due();
        }
        for (number, is_witnessed) in self.sender.take_outcomes() {
            match is_witnessed {
                true => self.advance(number, |request| request.is_witnessed = true),
                false => self.settle(number, Err(Refusal::NoWitness)),
            }
        }
        due
    }
}
