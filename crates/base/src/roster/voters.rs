use serde::{Deserialize, Serialize};

/// Whose votes count. Two intakes count each other's only while they have the same value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Voters {
    /// Tells apart intakes whose configs began the network with different lists.
    pub origin: u32,
    /// The version of the table that made them the voters, or zero for a network's first.
    pub since: u64,
    /// A bit for each index.
    indexes: u16,
}

impl Voters {
    pub fn new(origin: u32, since: u64, indexes: impl Iterator<Item = u8>) -> Self {
        Self { origin, since, indexes: indexes.fold(0, |bits, index| bits | 1 << index) }
    }

    pub fn contains(self, index: u8) -> bool {
        self.indexes >> index & 1 == 1
    }

    pub fn includes(self, others: Self) -> bool {
        others.indexes & !self.indexes == 0
    }

    pub fn count(self) -> usize {
        self.indexes.count_ones() as usize
    }

    pub fn majority(self) -> usize {
        self.count() / 2 + 1
    }

    /// How many of these distinct indexes are voters'.
    pub fn among(self, indexes: impl IntoIterator<Item = u8>) -> usize {
        indexes.into_iter().filter(|&index| self.contains(index)).count()
    }

    pub fn are_most(self, indexes: impl IntoIterator<Item = u8>) -> bool {
        self.among(indexes) >= self.majority()
    }

    pub(super) fn differences(self, other: Self) -> u32 {
        (self.indexes ^ other.indexes).count_ones()
    }
}
