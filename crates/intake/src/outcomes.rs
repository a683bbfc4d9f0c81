//! Brings the outcome of each submission back to its HTTP thread, which records it in the history and wakes the request.
//!
//! One commit settles many requests, so they share one wake-up. A request's memory never leaves its thread.

use std::hash::BuildHasher;

use larkspur_history::witness::BatchGuard;
use larkspur_history::{RecordedRequest, Recorder, Spot};
use larkspur_protocol::{PurgeId, Refusal};
use tokio::sync::{mpsc, oneshot};

/// Few enough that a request's memory is still in the processor's cache when it is woken.
const BATCH: usize = 256;

type SaveOutcome = Result<PurgeId, Refusal>;
type Settled = (SaveOutcome, Box<SaveWaiter>);

struct SaveWaiter {
    request: RecordedRequest,
    /// Set once the request has its place in the stream.
    spot: Option<Spot>,
    batch: Option<BatchGuard>,
    reply: oneshot::Sender<(SaveOutcome, RecordedRequest)>,
}

impl SaveWaiter {
    /// What the history should say. A request that the protocol refuses may take effect, so it is there too.
    fn record(&mut self, outcome: SaveOutcome, recorder: &Recorder) -> (Spot, &RecordedRequest) {
        if outcome.is_err() {
            self.request.keys = self.request.keys.unacknowledged();
        }
        (self.spot.unwrap_or_else(|| recorder.spot(recorder.id_for_refusal())), &self.request)
    }
}

/// One HTTP thread's queue of outcomes. Admission bounds its length.
pub struct SaveOutcomes(mpsc::UnboundedSender<Settled>);

/// Goes to the protocol thread with a submission, and carries the outcome back.
pub struct SaveTicket(mpsc::UnboundedSender<Settled>, Box<SaveWaiter>);

impl SaveOutcomes {
    /// The returned future must run on the HTTP thread. It ends once the queue and every ticket have been dropped.
    pub fn new(recorder: Recorder) -> (Self, impl Future<Output = ()>) {
        let (sender, mut receiver) = mpsc::unbounded_channel::<Settled>();
        let deliver = async move {
            let mut batch = Vec::new();
            while receiver.recv_many(&mut batch, BATCH).await > 0 {
                // The history is written here, because a request's handler is dropped if its client hangs up.
                recorder.record(batch.iter_mut().map(|(outcome, waiter)| waiter.record(*outcome, &recorder)));
                for (outcome, waiter) in batch.drain(..) {
                    _ = waiter.reply.send((outcome, waiter.request));
                }
            }
        };
        (Self(sender), deliver)
    }

    /// The request comes back with the outcome.
    pub fn ticket(
        &self,
        request: RecordedRequest,
    ) -> (SaveTicket, oneshot::Receiver<(SaveOutcome, RecordedRequest)>) {
        let (reply, outcome) = oneshot::channel();
        (
            SaveTicket(self.0.clone(), Box::new(SaveWaiter { request, spot: None, batch: None, reply })),
            outcome,
        )
    }
}

impl SaveTicket {
    /// The same for all of a publisher's requests.
    pub fn account(&self) -> u64 {
        rustc_hash::FxBuildHasher.hash_one(&self.request().publisher)
    }

    pub fn request(&self) -> &RecordedRequest {
        &self.1.request
    }

    /// `batch` takes its record to the witnesses, unless there is no other voter.
    pub fn place(&mut self, spot: Spot, batch: Option<BatchGuard>) {
        (self.1.spot, self.1.batch) = (Some(spot), batch);
    }

    pub fn settle(self, outcome: SaveOutcome) {
        _ = self.0.send((outcome, self.1));
    }
}
