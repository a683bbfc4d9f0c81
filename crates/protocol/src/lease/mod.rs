//! Leases: why no edge serves a copy that is too stale, and how an intake knows that a purge is done.
//!
//! A confirmation starts at an intake and passes from grantor to leaseholder. Progress passes back up.

mod city_counts;
mod grantors;
mod grants;
mod peer_clocks;
mod receipts;
mod tokens;

use std::collections::VecDeque;
use std::net::SocketAddr;

use larkspur_types::{STALENESS_BOUND, Time, lease_wait};

pub(crate) use city_counts::CityCounts;
pub(crate) use grantors::{GOODBYES, Grantors};
pub(crate) use receipts::Receipts;
pub use receipts::Terms;
pub(crate) use tokens::TokenLease;

use crate::context::Context;
use crate::event::{Event, Events};
use crate::position::Progress;
use crate::replication::Quorum;
use crate::streams::Streams;
use crate::wire::{Grant, HolderReport, Nonce};
use grants::{Confirmation, Lease, LeaseTable};
use peer_clocks::PeerClocks;

const KEPT_LEAVERS: usize = 64;

/// The lease that a node holds, and those that it has granted.
pub(crate) struct Leases {
    own: Lease,
    granted: LeaseTable,
    clocks: PeerClocks,
    /// The latest to say goodbye, the newest first.
    leavers: VecDeque<u64>,
    announced_as_valid: bool,
}

impl Leases {
    pub fn new(incarnation: u64, intakes: usize, is_intake: bool) -> Self {
        Self {
            own: Lease::default(),
            granted: LeaseTable::new(incarnation, intakes),
            clocks: PeerClocks::new(is_intake && intakes == 1),
            leavers: VecDeque::new(),
            announced_as_valid: false,
        }
    }

    pub fn own(&self) -> &Lease {
        &self.own
    }

    pub fn forget_own(&mut self) {
        self.own.forget();
    }

    pub fn clocks(&self) -> &PeerClocks {
        &self.clocks
    }

    /// Takes a reading that a peer made of its own clock, after this node asked.
    pub fn hear_clock(
        &mut self,
        now: Time,
        asked: Time,
        (peer, clock): (SocketAddr, Nonce),
        cx: &mut Context,
    ) {
        if self.clocks.hear(now, asked, peer, clock) {
            cx.counters.clock_disagreements += 1;
            if let Some(found) = self.clocks.disagreements(now).iter().rfind(|found| found.peer == peer) {
                cx.events.emit(now, Event::ClocksDisagree { peer, gained_ms: found.gained_ms });
            }
        }
    }

    /// For an intake, whose confirmations come from the quorum.
    pub fn start_confirmation(&mut self, now: Time, demand: Progress, as_of: Time) {
        self.own.offer(now, Confirmation { demand, as_of, depth: 0, grantor: None });
    }

    /// Dates a grant by the last ask that the grantor answered before the grantor's confirmation began. So
    /// neither delay nor the grantor's clock can make a confirmation look newer than it is.
    pub fn handle_grant(
        &mut self,
        now: Time,
        asked: Time,
        (address, grantor): (SocketAddr, Nonce),
        grant: Grant,
    ) {
        if let Some(as_of) = self.clocks.before(Nonce { sent: grant.as_of, ..grantor })
            && self.own.counts_answer_to(asked)
        {
            self.own.offer(
                now,
                Confirmation {
                    demand: grant.demand,
                    as_of,
                    depth: grant.depth.saturating_add(1),
                    grantor: Some(address),
                },
            );
        }
    }

    /// Adopts the newest confirmation whose demand is met, and returns its time.
    pub fn adopt(&mut self, streams: &Streams, table: u64) -> Option<Time> {
        self.own.adopt(streams, table)
    }

    /// Records a leaseholder's progress, and renews its lease if it wants that.
    pub fn grant(&mut self, now: Time, holder: (SocketAddr, Nonce), report: &HolderReport) -> Option<Grant> {
        if self.has_left(holder.1.incarnation) {
            return None;
        }
        self.own.grant(now, holder, report, &mut self.granted)
    }

    /// The same for a report that gets no answer.
    pub fn record(&mut self, now: Time, holder: (SocketAddr, Nonce), report: &HolderReport) {
        if !report.wants_grant {
            self.grant(now, holder, report);
        }
    }

    /// Whether no lease rests on another grantor any longer.
    pub fn release_all_but(&mut self, now: Time, grantor: SocketAddr) -> bool {
        self.own.release_all_but(now, grantor, &self.granted)
    }

    /// A leaver's entry stays if it has leaseholders of its own, since they may still be serving.
    pub fn handle_leave(&mut self, incarnation: u64, has_holders: bool) {
        if !has_holders && !self.has_left(incarnation) {
            self.granted.release(incarnation);
            self.leavers.truncate(KEPT_LEAVERS - 1);
            self.leavers.push_front(incarnation);
        }
    }

    /// A goodbye can overtake the leaver's last ask, which must not start a lease that nobody will end.
    pub fn has_left(&self, incarnation: u64) -> bool {
        self.leavers.contains(&incarnation)
    }

    pub fn has_holders(&self) -> bool {
        self.granted.has_holders()
    }

    /// What this node, which has come as far as `own`, and all its leaseholders have applied.
    pub fn progress(&mut self, own: Progress) -> Progress {
        self.granted.progress(own)
    }

    /// The same, to be sent to a grantor.
    pub fn report(&mut self, own: Progress, grantor: SocketAddr, wants_grant: bool) -> HolderReport {
        self.granted.report(own, grantor, wants_grant)
    }

    /// Stops waiting for the leaseholders whose leases have surely run out.
    pub fn expire(&mut self, now: Time) {
        self.granted.expire(self.clocks.horizon(now, lease_wait(STALENESS_BOUND)));
    }

    pub fn announce(&mut self, now: Time, events: &mut Events) {
        let is_valid = self.own.is_valid(now);
        if std::mem::replace(&mut self.announced_as_valid, is_valid) != is_valid {
            events.emit(now, if is_valid { Event::LeaseGained } else { Event::LeaseLost });
        }
    }
}
