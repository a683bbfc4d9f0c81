//! Which voters came before a roster's own.
//!
//! Versions cannot tell that. Snapshots of removed intakes can go on to choose voters of their own, with any version.

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};

/// So many sets of voters are named, because the largest roster must still fit a datagram.
pub const NAMED_GENERATIONS: usize = 16;

/// A hash of the roster that chose a set of voters.
pub(super) type VotersName = [u8; 4];

/// It is empty for a network's first voters, and for those that a release up to 0.5.1 chose.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Ancestry {
    /// Voters without a name are ancestors if they were chosen by this version or earlier.
    unnamed_through: u64,
    /// It is higher than any ancestor's.
    generation: u32,
    /// The present voters, and then their ancestors, newest first.
    names: ArrayVec<VotersName, NAMED_GENERATIONS>,
}

/// A set of voters, by the version that chose it and by what came before.
#[derive(Clone, Copy)]
pub(super) struct Generation<'a> {
    pub since: u64,
    pub ancestry: &'a Ancestry,
}

impl Generation<'_> {
    pub fn name(self) -> Option<VotersName> {
        self.ancestry.names.first().copied()
    }

    pub fn is(self, other: Self) -> bool {
        (self.since, self.name()) == (other.since, other.name())
    }

    /// Voters that are too many generations back to be named count as ancestors, so that a server can return from any
    /// absence.
    pub fn descends_from(self, other: Self) -> bool {
        let Ancestry { unnamed_through, generation, names } = self.ancestry;
        match other.name() {
            None if names.is_empty() => other.since < self.since,
            None => other.since <= *unnamed_through,
            Some(name) => {
                *generation > other.ancestry.generation && names.contains(&name) || self.has_outrun(other)
            }
        }
    }

    /// Whether `other` is too many generations back to be named, and so may or may not be an ancestor.
    pub fn has_outrun(self, other: Self) -> bool {
        let apart = self.ancestry.generation.saturating_sub(other.ancestry.generation) as usize;
        apart >= NAMED_GENERATIONS && other.name().is_some_and(|name| !self.ancestry.names.contains(&name))
    }
}

impl Ancestry {
    /// Counts `other` and its ancestors among the ancestors of the next voters.
    pub fn include(&mut self, other: Generation) {
        let unnamed = if other.name().is_some() { other.ancestry.unnamed_through } else { other.since };
        self.unnamed_through = self.unnamed_through.max(unnamed);
        self.generation = self.generation.max(other.ancestry.generation);
        let own = std::mem::take(&mut self.names);
        let in_turn = (0..NAMED_GENERATIONS).flat_map(|age| [own.get(age), other.ancestry.names.get(age)]);
        for &name in in_turn.flatten() {
            if !self.names.contains(&name) && !self.names.is_full() {
                self.names.push(name);
            }
        }
    }

    /// Has the next voters be of the same generation as `other`, which must be a later one.
    pub fn skip_to(&mut self, other: Generation) {
        self.generation = other.ancestry.generation - 1;
    }

    pub fn begin_generation(&mut self, previous: Generation, name: VotersName) {
        self.include(previous);
        self.generation += 1;
        self.names.truncate(NAMED_GENERATIONS - 1);
        self.names.insert(0, name);
    }
}
