//! Which origin leases an intake knows of, as facts that stay true when the voters change.
//!
//! A lease was noted by a majority of some voters. Any majority of those, or of the very next, has one of them. Leases
//! that are older still must come from an intake that once knew them all.

use larkspur_base::Voters;
use serde::{Deserialize, Serialize};

/// How much an intake has of the leases that its own index has noted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Recall {
    #[default]
    Partial,
    /// It has read a file that had them all, but the file may be an old copy.
    Stored,
    Intact,
}

/// Voters are named here by their `since`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Knowledge {
    pub recall: Recall,
    /// It has every lease that was granted before these voters.
    pub complete_to: Option<u64>,
    /// The voters that it had before the present ones.
    pub former: u64,
}

impl Knowledge {
    /// Whether it knows every lease that it must wait for.
    pub fn is_whole(self, voters: Voters) -> bool {
        self.recall == Recall::Intact && self.complete_to == Some(voters.since)
    }

    pub fn whole(self, voters: Voters) -> Self {
        Self { recall: Recall::Intact, complete_to: Some(voters.since), ..self }
    }

    /// For a process that cannot prove its file.
    pub fn unproven(self) -> Self {
        Self { recall: self.recall.min(Recall::Stored), ..self }
    }

    /// On an operator's word that the file is no old copy.
    pub fn trusted(self) -> Self {
        Self { recall: if self.recall == Recall::Stored { Recall::Intact } else { self.recall }, ..self }
    }

    /// For the intake at `index`, once its voters have gone from `old` to `new`, which may be the same.
    pub fn under(mut self, index: u8, old: Voters, new: Voters) -> Self {
        if old != new {
            self.former = old.since;
        }
        if !new.contains(index) {
            self.recall = Recall::Intact;
        } else if self.recall == Recall::Stored && !new.includes(old) {
            // An old file and the voter that has left may have made a majority.
            self.recall = Recall::Partial;
        }
        self
    }

    /// Whether the intakes that have been `read` under these voters have, between them, every lease that a majority has noted.
    ///
    /// That takes a majority that has forgotten nothing. Failing that it takes every voter, since a minority of their
    /// files may be old. One of them had the voters just before, so their latest `former` names those.
    pub fn suffices(voters: Voters, read: &[(u8, Self)]) -> bool {
        let with = |least| voters.among(read.iter().filter(|it| it.1.recall >= least).map(|it| it.0));
        let has_recent = with(Recall::Intact) >= voters.majority()
            || with(Recall::Partial) == voters.count() && with(Recall::Stored) >= voters.majority();
        let all = || read.iter().map(|(_, knowledge)| knowledge);
        has_recent && all().filter_map(|it| it.complete_to).max() >= all().map(|it| it.former).max()
    }
}
