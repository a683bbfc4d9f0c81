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
    pub name: u64,
    /// The name of the branch that it left. One that ends a fork has its own name here.
    pub parent: u64,
}

impl Branch {
    /// The branch that this process begins by a skip to `since`.
    pub fn skip(self, since: u32, incarnation: u64) -> Self {
        Self { since, name: name(since, incarnation), parent: self.name }
    }

    /// A branch's name as IDs and memos give it. Releases up to 0.5.1 drew 32 bits, and wrote 16 of them there.
    pub fn name_in_ids(name: u64) -> u64 {
        if name < LEAST_NAME { name & u64::from(u16::MAX) } else { name }
    }
}

const LEAST_NAME: u64 = 1 << u32::BITS;

fn name(since: u32, seed: u64) -> u64 {
    let hash = larkspur_credentials::digest(&[&since.to_le_bytes(), &seed.to_le_bytes()]);
    u64::from_le_bytes(*hash.first_chunk().expect("a name is shorter than a hash")).max(LEAST_NAME)
}

impl Fence {
    /// One name for the branches of all streams. Under one name, a position stands for one frame.
    pub fn branches(fences: &[Self]) -> u32 {
        fences.iter().fold(0, |all, fence| all.wrapping_add(fence.branch.name as u32))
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
            let name = name(since, low.branch.name ^ high.branch.name);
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

    /// No process knows of another's skip.
    #[test]
    fn no_two_skips_from_one_branch_share_a_name_in_ids_or_have_an_earlier_releases() {
        let name = |incarnation| Branch::name_in_ids(Branch::default().skip(20, incarnation).name);
        let names = std::collections::BTreeSet::from_iter((0..500_000).map(name));
        assert_eq!(names.len(), 500_000, "two branches give the same IDs");
        assert!(names.first() > Some(&u16::MAX.into()));
    }

    #[test]
    fn a_branch_that_an_earlier_release_stored_keeps_its_name_in_ids() {
        let stored = postcard::to_extend(&(20u32, 0xabcd_1234u32, 0u32), Vec::new()).unwrap();
        let branch: Branch = postcard::from_bytes(&stored).unwrap();
        assert_eq!((branch.name, Branch::name_in_ids(branch.name)), (0xabcd_1234, 0x1234));
    }
}
