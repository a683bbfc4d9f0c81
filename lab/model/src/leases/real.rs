//! The protocol's own leases, peer clocks and receipts, driven in the model's terms.

#[path = "../../../../crates/protocol/src/lease/receipts.rs"]
#[allow(dead_code, reason = "the model has no table of publishers")]
mod receipts;

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::{STALENESS_BOUND, Time, lease_term, lease_wait};

use super::bounds::{Bounds, Node};
use super::leasing::{Confirmation, HolderReport, Leasing, Name, Standing, Tick, Vote, Votes};
use crate::grants::{self, Lease, LeaseTable};
use crate::peer_clocks::{self, PeerClocks};
use crate::position::Progress;
use crate::streams::Streams;
use crate::wire::{self, Nonce, Report};
use crate::{Position, Positions};
use quorum::Quorum;
use receipts::Receipts;
pub(super) use receipts::circle_of;

const START: Duration = Duration::from_secs(100);

/// The length of a tick.
#[derive(Clone, Copy)]
struct Scale(Duration);

impl Scale {
    /// The protocol's term and its wait must end in the same tick.
    fn new(term: Tick) -> Self {
        let tick = Duration::from_millis(9_000) / term.into();
        assert!(
            lease_term(STALENESS_BOUND) > tick * (term - 1).into()
                && lease_wait(STALENESS_BOUND) <= tick * term.into()
        );
        Self(tick)
    }

    fn time(self, tick: Tick) -> Time {
        Time::ZERO + START + self.0 * tick.into()
    }

    fn tick(self, time: Time) -> Tick {
        ((time - Time::ZERO - START).as_millis() / self.0.as_millis()) as Tick
    }

    fn nonce(self, name: Name, reading: Tick) -> Nonce {
        Nonce { incarnation: name.incarnation.into(), sent: self.time(reading) }
    }
}

fn positions(has_purge: bool) -> Positions {
    [Position(has_purge.into())].into_iter().collect()
}

fn progress(has_purge: bool) -> Progress {
    Progress { positions: positions(has_purge), table: 0 }
}

fn has_purge(progress: &Progress) -> bool {
    progress.positions[0] > Position(0)
}

fn address(node: Node) -> SocketAddr {
    ([127, 0, 0, 1], node.into()).into()
}

/// Stands in for the quorum, which has a model of its own.
mod quorum {
    use super::{Position, Positions, Report, Vote, Votes, positions, progress};
    use crate::table::Registers;

    pub struct Quorum(pub Votes, pub Positions);

    impl Quorum {
        pub fn synced(&self) -> &Positions {
            &self.1
        }

        pub fn saved(&self) -> Positions {
            positions(self.0.saved)
        }

        pub fn majority(&self) -> usize {
            self.0.majority
        }

        pub fn agreed(&self, settled: &Positions, theirs: impl Fn(&Report, usize) -> Position) -> Positions {
            let report = |Vote { synced, settled, circle }| Report {
                synced: positions(synced),
                settled: progress(settled),
                circle,
                ..Report::default()
            };
            let others = self.0.others.into_iter().filter(|&vote| theirs(&report(vote), 0) > Position(0));
            positions(others.count() + usize::from(settled[0] > Position(0)) >= self.0.majority)
        }

        pub fn synced_version(&self) -> u64 {
            0
        }

        pub fn agreed_version(&self, _: u64, _: impl Fn(&Report) -> u64) -> u64 {
            0
        }

        pub fn table_votes(&self) -> Vec<Registers> {
            Vec::new()
        }
    }
}

pub struct Real {
    scale: Scale,
    lease: Lease,
    lease_table: LeaseTable,
    clocks: PeerClocks,
    receipts: Receipts,
}

impl Leasing for Real {
    fn start(name: Name, took_over: Option<Tick>, bounds: &Bounds) -> Self {
        let scale = Scale::new(bounds.term);
        let mut receipts = Receipts::new(name.incarnation.into(), 1, false);
        receipts.recovered(scale.time(took_over.unwrap_or(0)), 1 + u32::from(took_over.is_some()));
        Self {
            scale,
            lease: Lease::default(),
            lease_table: LeaseTable::new(name.incarnation.into(), 1),
            clocks: PeerClocks::new(bounds.intakes == 1 && name.node == 0),
            receipts,
        }
    }

    fn hear_clock(&mut self, now: Tick, asked: Tick, peer: Name, reading: Tick) {
        self.clocks.hear(
            self.scale.time(now),
            self.scale.time(asked),
            address(peer.node),
            self.scale.nonce(peer, reading),
        );
    }

    fn before(&self, peer: Name, reading: Tick) -> Option<Tick> {
        self.clocks.before(self.scale.nonce(peer, reading)).map(|time| self.scale.tick(time))
    }

    fn offer(&mut self, now: Tick, Confirmation { as_of, demand, grantor }: Confirmation) {
        self.lease.offer(
            self.scale.time(now),
            grants::Confirmation {
                demand: progress(demand),
                as_of: self.scale.time(as_of),
                depth: 0,
                grantor: grantor.map(address),
            },
        );
    }

    fn keep_house(&mut self, now: Tick, has_purge: bool) -> bool {
        self.lease.adopt(&Streams(positions(has_purge)), 0);
        self.lease_table.expire(self.clocks.horizon(self.scale.time(now), lease_wait(STALENESS_BOUND)));
        self.lease.is_valid(self.scale.time(now))
    }

    fn report(&mut self, own: bool, grantor: Node, wants_grant: bool) -> HolderReport {
        let report = self.lease_table.report(progress(own), address(grantor), wants_grant);
        let leaves_out = report.leaves_out.map(|incarnation| incarnation as u8);
        HolderReport {
            progress: has_purge(&report.progress),
            leaves_out,
            wants_grant: report.wants_grant,
            released_at: None,
        }
    }

    fn grant(
        &mut self,
        now: Tick,
        (holder, asked): (Name, Tick),
        report: HolderReport,
    ) -> Option<Confirmation> {
        let report = wire::HolderReport {
            progress: progress(report.progress),
            leaves_out: report.leaves_out.map(u64::from),
            wants_grant: report.wants_grant,
            released_at: report.released_at.map(|at| self.scale.time(at)),
        };
        let holder = (address(holder.node), self.scale.nonce(holder, asked));
        let grant = self.lease.grant(self.scale.time(now), holder, &report, &mut self.lease_table)?;
        Some(Confirmation {
            as_of: self.scale.tick(grant.as_of),
            demand: has_purge(&grant.demand),
            grantor: None,
        })
    }

    fn release_all_but(&mut self, now: Tick, grantor: Node) -> bool {
        self.lease.release_all_but(self.scale.time(now), address(grantor), &self.lease_table)
    }

    fn counts_answer_to(&self, asked: Tick) -> bool {
        self.lease.counts_answer_to(self.scale.time(asked))
    }

    fn has_holders(&self) -> bool {
        self.lease_table.has_holders()
    }

    fn release(&mut self, holder: Name) {
        self.lease_table.release(holder.incarnation.into());
    }

    fn hear_intake(&mut self, now: Tick, intake: Name, theirs: bool, answered: bool) {
        let report =
            Report { nonce: self.scale.nonce(intake, 0), progress: progress(theirs), ..Report::default() };
        self.receipts.hear(self.scale.time(now), address(intake.node), &report, answered);
    }

    fn tick_receipts(&mut self, now: Tick, own: bool, votes: Votes) -> Standing {
        let (progress, quorum) =
            (self.lease_table.progress(progress(own)), Quorum(votes, positions(votes.synced)));
        self.receipts.tick(self.scale.time(now), progress.clone(), &quorum, &self.clocks);
        let (settled, done) = (has_purge(self.receipts.settled()), has_purge(self.receipts.done()));
        Standing { progress: has_purge(&progress), settled, done, circle: self.receipts.circle() }
    }
}
