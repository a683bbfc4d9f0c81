//! An intake's HTTP side: the production rate limits at their defaults, and the time that a request takes there.

use larkspur_intake::{Limits, REFUSAL_PAUSE, Rates};
use larkspur_types::Time;

use crate::environment::Host;
use crate::event::{Input, Submission};

/// Reading, authenticating and fingerprinting. HTTP has threads enough, so requests do not queue for them.
const REQUEST_NS: u64 = 27_000;
const PURGE_NS: u64 = 3_000;

pub struct Admission {
    rates: Rates,
    publisher_purges_per_s: u32,
}

impl Admission {
    pub fn new() -> Self {
        let limits = Limits::default();
        Self { rates: Rates::within(&limits), publisher_purges_per_s: limits.publisher_purges_per_s }
    }

    /// Passes the request on once it has been held back for long enough, or refuses it.
    pub fn admit(&mut self, now: Time, submission: Box<Submission>, host: &mut Host) {
        let (publisher, purges) = (submission.sender.id(), submission.purges.len());
        let verdict = self.rates.charge(now, &publisher, self.publisher_purges_per_s, purges);
        if verdict.admitted {
            let work_ns = REQUEST_NS + purges as u64 * PURGE_NS;
            host.complete(work_ns + verdict.delay.as_nanos() as u64, Input::Admitted(submission));
        } else {
            host.complete(REFUSAL_PAUSE.as_nanos() as u64, Input::Refuse { ticket: submission.ticket });
        }
    }
}
