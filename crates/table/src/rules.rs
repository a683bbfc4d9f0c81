//! Every rule by which intakes agree on the table's next change. It is Paxos, with one instance for each
//! version, on registers that only ever rise.
//!
//! A vote is a recovered intake's registers as of one sync, in its newest epoch. The quorum's rules see to
//! that, and keep a starting intake from voting until its registers cover those of a majority.

use serde::{Deserialize, Serialize};

/// Names one state of the table. The default is the empty table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RevisionId {
    pub version: u64,
    /// Drawn at random by the proposer, to tell rival changes for one version apart.
    #[serde(with = "postcard::fixint::le")]
    pub id: u64,
}

/// At most one process recovers in an epoch of an index, so a ballot has one owner for all time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub round: u64,
    pub intake: u8,
    pub epoch: u32,
}

/// The owner of `ballot` has proposed the change that leads to `revision`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Proposal {
    pub ballot: Ballot,
    pub revision: RevisionId,
}

/// The durable state of a Paxos acceptor. An intake holds the content of every revision that its registers name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Registers {
    /// The highest ballot heard of. It binds the intake for all later versions too.
    pub promised: Ballot,
    /// The newest revision known to be chosen.
    pub committed: RevisionId,
    /// The highest proposal heard of for the change after `committed`.
    pub accepted: Option<Proposal>,
}

impl Registers {
    pub(crate) fn holds_all_of(&self, other: &Self) -> bool {
        (self.committed, self.accepted) >= (other.committed, other.accepted)
    }

    pub fn covers(&self, other: &Self) -> bool {
        self.promised >= other.promised && self.holds_all_of(other)
    }

    /// Takes from any intake's registers all that needs no further content.
    pub fn merge(&mut self, theirs: &Self) {
        self.promised = self.promised.max(theirs.promised);
        let Some(held) = self.accepted.map(|accepted| accepted.revision) else { return };
        if theirs.committed == held {
            self.commit(held);
        } else if let Some(proposal) = theirs.accepted.filter(|proposal| proposal.revision == held) {
            self.accept(theirs.committed, proposal);
        }
    }

    /// Returns whether the proposal was taken. One below the promise is taken too, but makes no vote.
    pub fn accept(&mut self, base: RevisionId, proposal: Proposal) -> bool {
        let is_higher = base == self.committed && Some(proposal) > self.accepted;
        if is_higher {
            (self.promised, self.accepted) = (self.promised.max(proposal.ballot), Some(proposal));
        }
        is_higher
    }

    pub fn commit(&mut self, chosen: RevisionId) {
        if chosen > self.committed {
            (self.committed, self.accepted) = (chosen, None);
        }
    }

    pub fn is_led_by(&self, intake: u8, epoch: u32) -> bool {
        (self.promised.intake, self.promised.epoch) == (intake, epoch)
    }

    /// Begins Paxos's first phase with a ballot above all that this intake has heard of. Only a recovered intake bids.
    pub fn bid(&mut self, intake: u8, epoch: u32) {
        self.bid_in(self.promised.round.saturating_add(1), intake, epoch);
    }

    /// It does nothing if a higher ballot has been heard of.
    pub(crate) fn bid_in(&mut self, round: u64, intake: u8, epoch: u32) {
        self.promised = self.promised.max(Ballot { round, intake, epoch });
    }

    /// For the owner of `promised`: whether a majority has promised it too, and holds nothing that it lacks.
    pub fn may_propose(&self, votes: &[Self], majority: usize) -> bool {
        let backers = votes.iter().filter(|vote| vote.promised == self.promised && self.holds_all_of(vote));
        self.accepted.is_none_or(|accepted| accepted.ballot < self.promised) && backers.count() >= majority
    }

    /// An earlier proposal may have been chosen, so it goes first, and `own` only if there is none.
    pub fn propose(&mut self, own: Option<RevisionId>) {
        let revision = self.accepted.map(|accepted| accepted.revision).or(own);
        self.accepted = revision.map(|revision| Proposal { ballot: self.promised, revision });
    }

    /// The accepted change, if a majority has accepted it without having promised a higher ballot.
    pub fn chosen(&self, votes: &[Self], majority: usize) -> Option<RevisionId> {
        let accepted = self.accepted?;
        let vote = Self { promised: accepted.ballot, ..*self };
        (votes.iter().filter(|&other| *other == vote).count() >= majority).then_some(accepted.revision)
    }
}

/// The newest version that a majority has committed, which every later majority's answers will demand.
pub fn saved_version(votes: &[Registers], majority: usize) -> u64 {
    let versions = || votes.iter().map(|vote| vote.committed.version);
    let is_saved = |&version: &u64| versions().filter(|&other| other >= version).count() >= majority;
    versions().filter(is_saved).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: RevisionId = RevisionId { version: 1, id: 7 };
    const RIVAL: RevisionId = RevisionId { version: 1, id: 8 };

    /// Intake 0 has proposed `FIRST`, and nobody else has heard of it.
    fn proposed() -> Registers {
        let mut leader = Registers::default();
        leader.bid(0, 1);
        assert!(!leader.may_propose(&[leader, Registers::default()], 2));
        assert!(leader.may_propose(&[leader, leader], 2));
        leader.propose(Some(FIRST));
        leader
    }

    #[test]
    fn a_ballot_proposes_once_for_each_version() {
        let mut leader = proposed();
        assert!(!leader.may_propose(&[leader; 3], 2));
        assert_eq!(leader.chosen(&[leader], 2), None);
        assert_eq!(leader.chosen(&[leader; 2], 2), Some(FIRST));
        leader.commit(FIRST);
        assert!(leader.may_propose(&[leader, proposed()], 2));
    }

    #[test]
    fn an_intake_that_promised_a_higher_ballot_keeps_a_proposal_but_does_not_vote_for_it() {
        let (leader, mut other) = (proposed(), Registers::default());
        other.bid(1, 1);
        assert!(other.accept(leader.committed, leader.accepted.unwrap()));
        assert_eq!(leader.chosen(&[leader, other], 2), None);
    }

    #[test]
    fn a_new_leader_must_fetch_and_finish_what_its_backers_hold() {
        let (mut old, mut new) = (proposed(), Registers::default());
        new.bid(1, 1);
        old.merge(&new);
        assert!(!new.may_propose(&[old, new], 2));
        new.accept(old.committed, old.accepted.unwrap());
        assert!(new.may_propose(&[old, new], 2));
        new.propose(Some(RIVAL));
        old.merge(&new);
        assert_eq!(old.chosen(&[old, new], 2), Some(FIRST));
    }

    #[test]
    fn a_version_is_saved_once_a_majority_has_committed_it() {
        let at = |version| Registers { committed: RevisionId { version, id: 0 }, ..Registers::default() };
        assert_eq!(saved_version(&[at(9), at(4), at(6), at(1)], 3), 4);
        assert_eq!(saved_version(&[at(9), at(9)], 3), 0);
    }
}
