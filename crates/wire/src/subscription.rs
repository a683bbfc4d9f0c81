//! What a node asks a parent to push to it.

use serde::{Deserialize, Serialize};

/// How many feeders a city has, and so how many parents each server. A third way overloaded real machines: see
/// journal/two-ways.md.
pub const WAYS: usize = 2;

/// One of the parallel ways by which frames travel. Each carries every frame, unless there is room for only one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Way {
    pub index: u8,
    /// How many there are.
    pub of: u8,
}

impl Way {
    pub const ONLY: Self = Self { index: 0, of: 1 };

    pub fn new(index: usize, of: usize) -> Self {
        debug_assert!(index < of && of <= WAYS);
        Self { index: index as u8, of: of as u8 }
    }

    pub fn is_sound(self) -> bool {
        self.index < self.of && usize::from(self.of) <= WAYS
    }

    /// Whether this is the stream's first way. It is the same in every city, so frames need not change feeders on their route.
    pub fn leads(self, stream: u8) -> bool {
        stream % self.of == self.index
    }

    /// Whether this way, in one city, is the one that follows on from `upstream` in another.
    pub fn continues(self, upstream: Self) -> bool {
        self.index % upstream.of == upstream.index
    }
}
