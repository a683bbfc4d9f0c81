//! Decides when a purge is done: no server, present or future, can serve the old copy.
//!
//! Every lease rests on answers from a majority of intakes. So once a majority says that all who lean on
//! its answers have applied a purge, nobody is left. Failing that, leases from before the save run out.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_purge::{STALENESS_BOUND, Time, at_most};

use super::quorum::Quorum;
use crate::Positions;
use crate::lease::Ledger;
use crate::wire::Report;

pub(super) struct Receipts {
    /// The intakes whose asks this one has answered.
    askers: Ledger,
    /// Before this, leases may rest on answers that an earlier process gave.
    vouches_from: Time,
    settled: Positions,
    /// What was saved at each tick of the last ten seconds.
    timeline: VecDeque<(Time, Positions)>,
    done: Positions,
}

impl Receipts {
    pub fn new(incarnation: u64, intakes: usize) -> Self {
        let zero = Positions::zero(intakes);
        Self {
            askers: Ledger::new(incarnation, intakes),
            vouches_from: Time::NEVER,
            settled: zero.clone(),
            timeline: VecDeque::new(),
            done: zero,
        }
    }

    pub fn recovered(&mut self, now: Time, epoch: u32) {
        self.vouches_from = if epoch == 1 { now } else { now + at_most(STALENESS_BOUND) };
    }

    /// `answered` says whether this intake will answer the report's ask.
    pub fn hear(&mut self, now: Time, from: SocketAddr, report: &Report, answered: bool) {
        if answered {
            self.askers.enrol(now, from, report.nonce.incarnation);
        }
        self.askers.record(report.nonce.incarnation, &report.progress);
    }

    pub fn settled(&self) -> &Positions {
        &self.settled
    }

    pub fn done(&self) -> &Positions {
        &self.done
    }

    /// `progress` is what this intake's own wards have applied.
    pub fn tick(&mut self, now: Time, mut progress: Positions, quorum: &Quorum) {
        // Its answers demand what it has synced, and must demand all that it calls settled.
        progress.lower_to(quorum.synced());
        if now >= self.vouches_from {
            self.settled = self.askers.progress(now, progress);
        }
        self.done.raise_to(&quorum.agreed(&self.settled, |report| &report.settled));
        self.timeline.push_back((now, quorum.saved()));
        while let Some((_, saved)) =
            self.timeline.pop_front_if(|(at, _)| now - *at >= at_most(STALENESS_BOUND))
        {
            self.done.raise_to(&saved);
        }
    }

    /// How long before `then` the oldest frame beyond `applied` was saved, up to about ten seconds.
    pub fn lag(&self, then: Time, applied: &Positions) -> Duration {
        let first_missed = self.timeline.iter().find(|(_, saved)| !applied.covers(saved));
        first_missed.map_or(Duration::ZERO, |&(at, _)| then - at)
    }
}
