//! Times each acknowledged request until its receipt is done, whether or not anyone asks for that.

use std::collections::VecDeque;

use larkspur_protocol::{Positions, PurgeId};
use larkspur_types::Time;
use prometheus_client::metrics::histogram::Histogram;

/// Over ten seconds of the largest burst. Past it, the oldest is counted with the time that it has waited so far.
const MAX_OPEN: usize = 500_000;

pub struct ReceiptTimes {
    /// With when each was submitted, in the order of the stream.
    open: VecDeque<(PurgeId, Time)>,
    seconds: Histogram,
}

impl ReceiptTimes {
    pub fn new(seconds: Histogram) -> Self {
        Self { open: VecDeque::new(), seconds }
    }

    pub fn begin(&mut self, id: PurgeId, submitted: Time) {
        self.open.push_back((id, submitted));
    }

    pub fn end(&mut self, now: Time, done: &Positions) {
        while let Some(&(id, submitted)) = self.open.front()
            && (id.is_within(done) || self.open.len() > MAX_OPEN)
        {
            self.seconds.observe((now - submitted).as_secs_f64());
            self.open.pop_front();
        }
    }
}
