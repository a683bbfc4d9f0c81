//! What a node asks a parent to push to it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::position::{PerIntake, Position};

/// How many feeders a city has, and so how many parents each edge. A third way overloaded real machines: see
/// journal/two-ways.md.
pub(crate) const WAYS: usize = 2;

/// One of the parallel ways by which frames travel. Each carries every frame, unless there is no room for that.
/// Then they take turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Way {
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

    /// Whether it is this way's turn to carry the frame.
    pub fn has_turn(self, position: Position) -> bool {
        position.0 % u64::from(self.of) == u64::from(self.index)
    }

    /// Whether this way, in one city, is the one that follows on from `upstream` in another.
    pub fn continues(self, upstream: Self) -> bool {
        self.index % upstream.of == upstream.index
    }
}

/// The least time between datagrams, in milliseconds. Frames that come sooner wait, and share the next one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Spacing(u8);

impl Spacing {
    /// For frames that are bound for a far city.
    pub const NONE: Self = Self(0);

    pub fn new(spacing: Duration) -> Self {
        Self(spacing.as_millis().try_into().unwrap_or(u8::MAX))
    }

    pub fn duration(self) -> Duration {
        Duration::from_millis(self.0.into())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Feed {
    pub spacing: Spacing,
    /// Large frames are followed by parity, since a pull would take too long.
    pub has_parity: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Subscription {
    /// For each stream, whether it is wanted and how. With none, the subscription ends.
    pub feeds: PerIntake<Option<Feed>>,
    pub way: Way,
    /// The subscriber's link has room for each frame only once.
    pub is_thin: bool,
}

impl Default for Subscription {
    fn default() -> Self {
        Self { feeds: PerIntake::new(), way: Way::ONLY, is_thin: false }
    }
}

impl Subscription {
    pub fn feed(&self, stream: u8) -> Option<Feed> {
        self.feeds.get(usize::from(stream)).copied().flatten()
    }

    pub fn is_empty(&self) -> bool {
        self.feeds.iter().all(Option::is_none)
    }
}
