//! Applies the protocol's own `rules.rs`. A rule is removed by falsifying what that code is shown.

use larkspur_table::{Registers, RevisionId, saved_version};

use super::bounds::{Bounds, Rule};

pub struct Voter<'a> {
    pub member: usize,
    pub epoch: u32,
    pub votes: &'a [Registers],
    pub bounds: &'a Bounds,
}

impl Voter<'_> {
    fn owner(&self) -> (u8, u32) {
        (self.member as u8, if self.bounds.has(Rule::EpochInBallot) { self.epoch } else { 1 })
    }

    fn leads(&self, registers: &Registers) -> bool {
        let (member, epoch) = self.owner();
        registers.is_led_by(member, epoch)
    }

    /// The registers after a bid, unless the intake leads already.
    pub fn bid(&self, mut registers: Registers) -> Option<Registers> {
        let ((member, epoch), leads) = (self.owner(), self.leads(&registers));
        registers.bid(member, epoch);
        (!leads).then_some(registers)
    }

    /// The registers after a proposal, if it may make one.
    pub fn propose(&self, mut registers: Registers) -> Option<Registers> {
        let shown = |vote: &Registers| match self.bounds.without {
            Some(Rule::FetchFirst) => Registers { accepted: None, ..*vote },
            Some(Rule::MajorityPromises) => Registers { promised: registers.promised, ..*vote },
            _ => *vote,
        };
        if !self.leads(&registers) || !registers.may_propose(&self.show(shown), self.bounds.majority()) {
            return None;
        }
        if !self.bounds.has(Rule::FinishFirst) {
            registers.accepted = None;
        }
        // Each new change differs from all others. Later rounds get lower numbers, so that no luck with
        // their order can hide a fault.
        let id = (!registers.promised.round << 16) + (self.member as u64 * 256) + u64::from(self.epoch);
        registers.propose(Some(RevisionId { version: registers.committed.version + 1, id }));
        Some(registers)
    }

    /// Commits any change that the votes show to be chosen, and returns the version that may be acknowledged.
    pub fn count(&self, registers: &mut Registers) -> u64 {
        let shown = |vote: &Registers| match vote.accepted {
            Some(accepted) if !self.bounds.has(Rule::PromiseKept) => {
                Registers { promised: accepted.ballot, ..*vote }
            }
            _ => *vote,
        };
        if let Some(chosen) = registers.chosen(&self.show(shown), self.bounds.majority()) {
            registers.commit(chosen);
        }
        match self.bounds.has(Rule::MajorityCommits) {
            true => saved_version(self.votes, self.bounds.majority()).min(registers.committed.version),
            false => registers.committed.version,
        }
    }

    fn show(&self, shown: impl Fn(&Registers) -> Registers) -> crate::PerIntake<Registers> {
        self.votes.iter().map(shown).collect()
    }
}
