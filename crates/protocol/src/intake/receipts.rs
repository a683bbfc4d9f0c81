//! Decides when a purge is done: no server, present or future, can serve the old copy.
//!
//! Every lease rests on answers from a majority of intakes. So once a majority says that all who lean on
//! its answers have applied a purge, nobody is left. Failing that, leases from before the save run out.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_purge::{STALENESS_BOUND, Time, lease_wait};

use super::quorum::Quorum;
use crate::Positions;
use crate::lease::Ledger;
use crate::peer_clocks::PeerClocks;
use crate::wire::Report;

pub(super) struct Receipts {
    /// The intakes whose asks this one has answered.
    askers: Ledger,
    /// When this process took over from an earlier one, on whose answers leases may still rest.
    took_over: Option<Time>,
    settled: Positions,
    /// What was saved when, as far back as a lease could reach.
    timeline: VecDeque<(Time, Positions)>,
    done: Positions,
}

impl Receipts {
    pub fn new(incarnation: u64, intakes: usize) -> Self {
        let zero = Positions::zero(intakes);
        Self {
            askers: Ledger::new(incarnation, intakes),
            took_over: Some(Time::NEVER),
            settled: zero.clone(),
            timeline: VecDeque::new(),
            done: zero,
        }
    }

    pub fn recovered(&mut self, now: Time, epoch: u32) {
        self.took_over = (epoch > 1).then_some(now);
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
    pub fn tick(&mut self, now: Time, mut progress: Positions, quorum: &Quorum, clocks: &PeerClocks) {
        let horizon = clocks.horizon(now, lease_wait(STALENESS_BOUND));
        self.askers.expire(horizon);
        // A new lease that rests on this intake's answer requires only what the intake has synced. So a
        // frame that is not synced here cannot be called settled, however many edges have applied it.
        progress.lower_to(quorum.synced());
        if self.took_over.is_none_or(|at| at < clocks.horizon(now, STALENESS_BOUND)) {
            self.settled = self.askers.progress(progress);
        }
        self.done.raise_to(&quorum.agreed(&self.settled, |report| &report.settled));
        let saved = quorum.saved();
        if self.timeline.back().is_none_or(|(_, last)| !last.covers(&saved)) {
            self.timeline.push_back((now, saved));
        }
        while let Some((_, saved)) = self.timeline.pop_front_if(|(at, _)| *at < horizon) {
            self.done.raise_to(&saved);
        }
    }

    /// How long before `then` the oldest frame beyond `applied` was saved, up to about ten seconds.
    pub fn lag(&self, then: Time, applied: &Positions) -> Duration {
        let first_missed = self.timeline.iter().find(|(_, saved)| !applied.covers(saved));
        first_missed.map_or(Duration::ZERO, |&(at, _)| then - at)
    }
}
