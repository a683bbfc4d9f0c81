//! The quorum, cut down for searching. It takes from the model of saving that each start wins a new epoch,
//! and that a peer syncs an epoch before it answers in it. It has no clock, and so no leases.

use std::time::Duration;

use arrayvec::ArrayVec;
use larkspur_replication::Phase;
use larkspur_table::Registers;
use larkspur_types::Time;

use super::bounds::{Bounds, Rule};
use super::member::Member;
use crate::PerIntake;
use crate::bounds::MAX_MEMBERS;

/// A process, and when it asked.
type Nonce = (u8, Time);

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Report {
    member: usize,
    recovered: bool,
    nonce: Nonce,
    echo: Option<Nonce>,
    fences: [u8; MAX_MEMBERS],
    table: Registers,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Peer {
    nonce: Option<Nonce>,
    recovered: bool,
    table: Option<Registers>,
    /// When this process made the ask that `table` answers.
    asked: Option<Time>,
    /// Whether it has copied an answer, and whether that came from a recovered intake.
    met: Option<bool>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Sketch {
    member: usize,
    epoch: u8,
    recovered: bool,
    fences: [u8; MAX_MEMBERS],
    table: Registers,
    peers: ArrayVec<Peer, MAX_MEMBERS>,
}

impl Sketch {
    fn voters(&self) -> impl Iterator<Item = (&Peer, Registers)> {
        self.peers.iter().filter_map(|peer| Some((peer, peer.table.filter(|_| peer.recovered)?)))
    }

    fn try_recover(&mut self, bounds: &Bounds) {
        for peer in self.peers.iter_mut().filter(|peer| peer.asked.is_some()) {
            if peer.table.is_some_and(|theirs| self.table.covers(&theirs))
                || !bounds.has(Rule::CopyBeforeVoting)
            {
                peer.met = Some(peer.recovered);
            }
        }
        let answers = || self.peers.iter().filter_map(|peer| peer.met);
        self.recovered = answers().filter(|&recovered| recovered).count() >= bounds.majority()
            || answers().count() + 1 == bounds.members;
    }

    /// What can affect no checked decision is not remembered, which merges many states.
    fn forget(&mut self, bounds: &Bounds) {
        let confirms = bounds.confirmers.contains(&self.member);
        for peer in &mut self.peers {
            peer.met = None;
            peer.asked.take_if(|_| !confirms);
            peer.table.take_if(|_| !confirms && !bounds.proposers.contains(&self.member));
        }
    }
}

impl Member for Sketch {
    type Report = Report;
    type Fences = [u8; MAX_MEMBERS];
    const STEP: Duration = Duration::ZERO;

    fn no_fences(_: &Bounds) -> Self::Fences {
        [0; MAX_MEMBERS]
    }

    fn start(
        member: usize,
        epoch: u8,
        (mut fences, table): (Self::Fences, Registers),
        bounds: &Bounds,
    ) -> Self {
        fences[member] = epoch;
        let peers = (0..bounds.members).map(|_| Peer::default()).collect();
        Self { member, epoch, recovered: false, fences, table, peers }
    }

    fn phase(&self) -> Phase {
        match self.recovered {
            _ if self.fences[self.member] > self.epoch => Phase::Superseded,
            true => Phase::Recovered,
            false => Phase::Recovering,
        }
    }

    fn epoch(&self) -> u32 {
        self.epoch.into()
    }

    fn claim(&mut self) {
        unreachable!("only a timed run claims again");
    }

    fn report(&self, now: Time, to: usize, bounds: &Bounds) -> Report {
        Report {
            member: self.member,
            recovered: self.phase() == Phase::Recovered,
            nonce: (self.epoch, if bounds.confirmers.contains(&self.member) { now } else { Time::ZERO }),
            echo: self.peers[to].nonce,
            fences: self.fences,
            table: self.table,
        }
    }

    fn hear(&mut self, _: Time, report: &Report, _: &Bounds) -> Option<Registers> {
        for ((mine, theirs), peer) in self.fences.iter_mut().zip(report.fences).zip(&mut self.peers) {
            if theirs > *mine {
                (*mine, *peer) = (theirs, Peer::default());
            }
        }
        if report.nonce.0 < self.fences[report.member] {
            return None;
        }
        // Unlike the protocol, it lets a late report take the place of a newer one.
        let peer = &mut self.peers[report.member];
        (peer.nonce, peer.recovered, peer.table) = (Some(report.nonce), report.recovered, Some(report.table));
        peer.asked = report.echo.filter(|&(epoch, _)| epoch == self.epoch).map(|(_, asked)| asked);
        peer.table
    }

    fn vote(&mut self, registers: Registers) {
        self.table = registers;
    }

    fn sync_fences(&mut self) -> Self::Fences {
        self.fences
    }

    fn poll(&mut self, _: Time, _: u64, bounds: &Bounds) -> bool {
        let was_recovering = self.phase() == Phase::Recovering;
        if was_recovering {
            self.try_recover(bounds);
        }
        if self.phase() != Phase::Recovering {
            self.forget(bounds);
        }
        was_recovering && self.recovered
    }

    fn votes(&self) -> PerIntake<Registers> {
        let votes = self.voters().map(|(_, table)| table).chain([self.table]);
        votes.filter(|_| self.phase() == Phase::Recovered).collect()
    }

    fn demand(&self, now: Time, bounds: &Bounds) -> Option<(Time, u64)> {
        let answers = self.voters().filter_map(|(peer, table)| Some((peer.asked?, table.committed.version)));
        let mut answers: PerIntake<_> = answers.chain([(now, self.table.committed.version)]).collect();
        answers.sort_unstable_by(|a, b| b.cmp(a));
        let &(as_of, _) = answers.get(bounds.majority() - 1).filter(|_| self.phase() == Phase::Recovered)?;
        Some((
            as_of,
            answers.iter().filter(|&&(asked, _)| asked >= as_of).map(|&(_, version)| version).max()?,
        ))
    }

    fn takes_tokens(&self, _: Time) -> bool {
        false
    }

    fn done(&self) -> u64 {
        0
    }
}
