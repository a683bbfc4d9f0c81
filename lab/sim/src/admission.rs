//! An intake's HTTP side: the production rate limits at their defaults, and the time that a request takes there.

use larkspur_intake::{Backlog, BacklogShares, IntakeLimits, REFUSAL_PAUSE, RateLimiter};
use larkspur_protocol::{Intake, PurgeId};
use larkspur_types::Time;
use rustc_hash::FxHashMap;

use crate::environment::{Host, Notice};
use crate::event::{Input, Submission};
use crate::witnesses::KEY_LETTERS;

/// Reading, authenticating and fingerprinting. HTTP has threads enough, so requests do not queue for them.
const REQUEST_NS: u64 = 27_000;
const PURGE_NS: u64 = 3_000;

pub struct Admission {
    limits: IntakeLimits,
    rates: RateLimiter,
    shares: BacklogShares,
    /// Until when the replies to slowed requests are held back, by ticket.
    held: FxHashMap<u64, Time>,
    /// Requests that have yet to be answered.
    open: usize,
}

impl Admission {
    pub fn new() -> Self {
        let limits = IntakeLimits::default();
        Self {
            rates: RateLimiter::within(&limits),
            limits,
            shares: BacklogShares::default(),
            held: FxHashMap::default(),
            open: 0,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.open == 0
    }

    pub fn admit(
        &mut self,
        now: Time,
        submission: Box<Submission>,
        intake: &Intake,
        backlog: Backlog,
        host: &mut Host,
    ) {
        let (ticket, publisher, purges) =
            (submission.ticket, submission.sender.id(), submission.purges.len());
        self.open += 1;
        let allowance = intake.allowance(self.limits.total_purges_per_s);
        self.rates.set_capacity(allowance.per_s, allowance.spare_per_s);
        let verdict = self.rates.charge(now, &publisher, self.limits.publisher_purges_per_s, purges);
        if !verdict.admitted || !self.shares.admit(now, backlog, &publisher, purges, purges * KEY_LETTERS) {
            return host.complete(REFUSAL_PAUSE.as_nanos() as u64, Input::Reply { ticket, id: None });
        }
        if !verdict.delay.is_zero() {
            self.held.insert(ticket, now + verdict.delay);
        }
        host.complete(REQUEST_NS + purges as u64 * PURGE_NS, Input::Admitted(submission));
    }

    pub fn reply(&mut self, now: Time, ticket: u64, id: Option<PurgeId>, host: &mut Host) {
        match self.held.remove(&ticket).filter(|&until| until > now) {
            Some(until) => host.complete((until - now).as_nanos() as u64, Input::Reply { ticket, id }),
            None => {
                self.open -= 1;
                host.notify(Notice::Settled { ticket, id })
            }
        }
    }
}
