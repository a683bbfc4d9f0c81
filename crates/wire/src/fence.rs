//! Fencing: how intakes stop counting a process that another has replaced.
//!
//! Each intake has an *index* in the roster, and each process that runs as that intake claims a higher *epoch*.
//!
//! An intake that recovers while others are missing cannot know which epochs its disk has forgotten. It *skips* many,
//! but may still use one again. So each skip begins a *branch* with a random name, by which two intakes can tell
//! whether they have the same past. If they do not, the stream has *forked*: one position may stand for two frames.

use larkspur_types::position::Position;
use serde::{Deserialize, Serialize};

/// The newest epoch that an intake is known to have claimed. It doubles as that intake's crash count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fence {
    pub epoch: u32,
    /// The process that claimed it, or `None` if several did.
    pub claimant: Option<u64>,
    pub branch: Branch,
}

/// An index's epochs from its last skip on. It is all zeros until the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Branch {
    pub since: u32,
    pub name: u32,
    /// The name of the branch that it left. One that ends a fork has its own name here.
    pub parent: u32,
}

impl Branch {
    /// The branch that this process begins by a skip to `since`. A purge's ID has only 16 bits of the name, so those
    /// differ from each earlier name that it knows, under which forgotten epochs may have gone on.
    pub fn skip(self, since: u32, incarnation: u64) -> Self {
        let is_new =
            |name: &u32| [0, self.name, self.parent].iter().all(|&known| known as u16 != *name as u16);
        let mut names = (0..).map(|draw| name(since, incarnation.wrapping_add(draw)));
        Self { since, name: names.find(is_new).expect("the draws never end"), parent: self.name }
    }
}

fn name(since: u32, seed: u64) -> u32 {
    let hash = larkspur_credentials::digest(&[&since.to_le_bytes(), &seed.to_le_bytes()]);
    u32::from_le_bytes(*hash.first_chunk().expect("a name is shorter than a hash"))
}

impl Fence {
    /// One name for the branches of all streams. Under one name, a position stands for one frame.
    pub fn branches(fences: &[Self]) -> u32 {
        fences.iter().fold(0, |all, fence| all.wrapping_add(fence.branch.name))
    }

    /// Whether every position up to the `earlier` fence is sure to mean the same under this one.
    pub fn continues(self, earlier: Self) -> bool {
        let is_child = self.branch.parent == earlier.branch.name && self.branch.since > earlier.epoch;
        self.branch == earlier.branch || is_child || earlier.epoch == 0
    }

    /// Combines what two intakes know of one index. The result never has a lower epoch than either.
    pub fn merged(self, other: Self) -> Self {
        let (low, high) = if self.epoch <= other.epoch { (self, other) } else { (other, self) };
        if low.branch != high.branch && high.branch.since <= low.epoch {
            // Both may have used the same epochs, so neither goes on.
            let since = high.epoch.saturating_add(1).min(Position::LAST_EPOCH);
            let name = name(since, (low.branch.name ^ high.branch.name).into());
            Self { epoch: since, claimant: None, branch: Branch { since, name, parent: name } }
        } else if low.epoch == high.epoch && low.claimant != high.claimant {
            // Neither claimant gets the epoch, so no order of merging can let each win a majority.
            Self { claimant: None, ..high }
        } else {
            high
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn short_names(parent: Branch) -> impl Iterator<Item = u16> {
        (0..500_000).map(move |incarnation| parent.skip(20, incarnation).name as u16)
    }

    #[test]
    fn no_branch_shares_its_short_name_with_the_one_that_it_left() {
        let parent = Branch::default().skip(10, 1);
        assert!(short_names(parent).all(|name| name != 0 && name != parent.name as u16));
    }

    /// Neither process knows of the other's skip.
    #[test]
    #[should_panic(expected = "two branches give the same IDs")]
    fn known_issue_two_skips_from_one_branch_can_share_a_short_name() {
        let first = Branch::default().skip(20, 1 << 40).name as u16;
        assert!(short_names(Branch::default()).all(|name| name != first), "two branches give the same IDs");
    }
}
