//! The protocol's own leases, peer clocks and receipts, driven in the model's terms.

// Receipts are compiled again here, against the stand-in for the quorum below.
#[path = "../../../../crates/lease/src/holders.rs"]
#[allow(dead_code, reason = "receipts use only a part of it")]
mod holders;
#[path = "../../../../crates/lease/src/receipts.rs"]
#[allow(dead_code, reason = "the model has no table of publishers")]
mod receipts;

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_credentials::ServerId;
use larkspur_lease::{Granter, Lease, PeerClocks, ServerProcess};
use larkspur_protocol::Progress;
use larkspur_types::{STALENESS_BOUND, Time, lease_term, lease_wait};
use larkspur_wire::{Nonce, Report};

use super::bounds::{Bounds, Node, TERM};
use super::leasing::{Ask, Leasing, NEVER, Name, Offer, PurgeStatus, Tick, Vote, Votes};
use crate::{Position, Positions};
use quorum::Quorum;
use receipts::Receipts;
pub(super) use receipts::circle_of;

const START: Duration = Duration::from_secs(100);

const TICK: Duration = Duration::from_secs(3);

// The protocol's term and its wait end in the same tick, and it forgets a silent server in the next.
const _: () = {
    let (tick, term) = (TICK.as_millis(), TERM as u128);
    assert!(lease_term(STALENESS_BOUND).as_millis() > tick * (term - 1));
    assert!(lease_wait(STALENESS_BOUND).as_millis() <= tick * term);
    assert!(STALENESS_BOUND.as_millis().div_ceil(tick) == term + 1);
};

fn time(tick: Tick) -> Time {
    if tick == NEVER { Time::NEVER } else { Time::ZERO + START + TICK * tick.into() }
}

fn tick(time: Time) -> Tick {
    ((time - Time::ZERO - START).as_millis() / TICK.as_millis()) as Tick
}

fn nonce(name: Name, reading: Tick) -> Nonce {
    Nonce { incarnation: name.incarnation.into(), sent: time(reading) }
}

fn asker(name: Name) -> ServerProcess {
    ServerProcess { server: ServerId(name.node.into()), incarnation: name.incarnation.into() }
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
    use larkspur_table::Registers;

    pub struct Quorum(pub Votes, pub Positions);

    impl Quorum {
        pub fn synced(&self) -> &Positions {
            &self.1
        }

        pub fn saved(&self) -> Positions {
            positions(self.0.saved)
        }

        pub fn voters(&self) -> larkspur_protocol::Voters {
            crate::first_voters(2 * self.0.majority - 1)
        }

        pub fn agreed(&self, settled: &Positions, theirs: impl Fn(&Report, usize) -> Position) -> Positions {
            let report = |Vote { synced, settled, circle }| Report {
                synced: positions(synced),
                applied: larkspur_wire::AppliedReport {
                    settled: progress(settled),
                    circle,
                    ..Default::default()
                },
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
    lease: Lease,
    granter: Granter,
    clocks: PeerClocks,
    receipts: Receipts,
}

impl Leasing for Real {
    fn start(name: Name, took_over: Option<Tick>, _: &Bounds) -> Self {
        let mut receipts = Receipts::new(name.incarnation.into(), 1);
        receipts.recovered(time(took_over.unwrap_or(0)), took_over.is_none());
        Self { lease: Lease::default(), granter: Granter::new(1), clocks: PeerClocks::default(), receipts }
    }

    fn hear_clock(&mut self, now: Tick, asked: Tick, peer: Name, reading: Tick) {
        self.clocks.hear(time(now), time(asked), address(peer.node), nonce(peer, reading));
    }

    fn offer(&mut self, now: Tick, offer: Offer) {
        self.lease.offer(time(now), time(offer.as_of), progress(offer.demand), 0);
    }

    fn keep_house(&mut self, now: Tick, has_purge: bool) -> bool {
        self.lease.adopt(|demand| positions(has_purge).covers(demand), 0);
        self.granter.expire(time(now), self.clocks.horizon(time(now), lease_wait(STALENESS_BOUND)));
        self.lease.is_valid(time(now))
    }

    fn dated(&self) -> Option<Tick> {
        Some(self.lease.dated()).filter(|&dated| dated > Time::ZERO).map(tick)
    }

    fn hear_ask(&mut self, now: Tick, ask: Ask) {
        let dated = ask.dated.map_or(Time::ZERO, time);
        self.granter.hear(time(now), asker(ask.name), time(ask.sent), &progress(ask.progress), dated);
    }

    fn grant(&mut self, now: Tick, ask: Ask) -> Option<Offer> {
        let own = self.lease.valid(time(now))?;
        let demand = has_purge(&self.granter.demand(&own.demand));
        Some(Offer {
            as_of: tick(self.granter.grant(asker(ask.name), &progress(ask.progress), own.as_of)?),
            demand,
        })
    }

    fn has_holders(&self) -> bool {
        self.granter.holders() > 0
    }

    fn hear_leave(&mut self, intake: Name) {
        self.receipts.handle_leave(intake.incarnation.into());
    }

    fn hear_intake(&mut self, now: Tick, intake: Name, theirs: bool, answered: bool, abstains: bool) {
        let report = Report {
            nonce: nonce(intake, 0),
            applied: larkspur_wire::AppliedReport { progress: progress(theirs), ..Default::default() },
            abstains,
            ..Report::default()
        };
        self.receipts.hear(time(now), &report, answered);
    }

    fn tick_receipts(&mut self, now: Tick, own: bool, votes: Votes) -> PurgeStatus {
        let (progress, quorum) =
            (self.granter.progress(progress(own), Time::ZERO).0, Quorum(votes, positions(votes.synced)));
        self.receipts.tick(time(now), progress.clone(), &quorum, &self.clocks);
        let (settled, done) = (has_purge(self.receipts.settled()), has_purge(self.receipts.done()));
        PurgeStatus { progress: has_purge(&progress), settled, done, circle: self.receipts.circle() }
    }
}
