//! Brings the outcome of each submission back to its HTTP thread, which records it in the history and wakes the request.
//!
//! One commit settles many requests, so they share one wake-up. A request's memory never leaves its thread.

use larkspur_history::{RecordedRequest, Recorder};
use larkspur_protocol::{PurgeId, Refusal};
use tokio::sync::{mpsc, oneshot};

/// Few enough that a request's memory is still in the processor's cache when it is woken.
const BATCH: usize = 256;

type SaveOutcome = Result<PurgeId, Refusal>;
type Settled = (SaveOutcome, Box<SaveWaiter>);

struct SaveWaiter {
    request: Option<RecordedRequest>,
    reply: oneshot::Sender<(SaveOutcome, Option<RecordedRequest>)>,
}

/// Each HTTP thread has one. Admission bounds how many wait.
pub struct SaveOutcomes(mpsc::UnboundedSender<Settled>);

/// Goes to the protocol thread with a submission.
pub struct SaveTicket(mpsc::UnboundedSender<Settled>, Box<SaveWaiter>);

impl SaveOutcomes {
    /// The future must run on the HTTP thread. It ends once this and every ticket have gone.
    pub fn new(recorder: Recorder) -> (Self, impl Future<Output = ()>) {
        let (sender, mut receiver) = mpsc::unbounded_channel::<Settled>();
        let deliver = async move {
            let mut batch = Vec::new();
            while receiver.recv_many(&mut batch, BATCH).await > 0 {
                // Here, and not in the request's handler, which is dropped if its sender hangs up.
                recorder.record(
                    batch.iter().filter_map(|(outcome, waiter)| outcome.ok().zip(waiter.request.as_ref())),
                );
                for (outcome, waiter) in batch.drain(..) {
                    _ = waiter.reply.send((outcome, waiter.request));
                }
            }
        };
        (Self(sender), deliver)
    }

    /// The request is recorded if it is saved, and comes back with the outcome.
    pub fn ticket(
        &self,
        request: Option<RecordedRequest>,
    ) -> (SaveTicket, oneshot::Receiver<(SaveOutcome, Option<RecordedRequest>)>) {
        let (reply, outcome) = oneshot::channel();
        (SaveTicket(self.0.clone(), Box::new(SaveWaiter { request, reply })), outcome)
    }
}

impl SaveTicket {
    pub fn settle(self, outcome: SaveOutcome) {
        _ = self.0.send((outcome, self.1));
    }
}
