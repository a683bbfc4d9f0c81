//! What a node asks a parent to push to it.

use std::time::Duration;

use larkspur_types::position::PerIntake;
use serde::{Deserialize, Serialize};

/// How long a stream's frames may wait for each other, in milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Spacing(u8);

impl Spacing {
    /// For frames that are bound for a far city.
    pub const NONE: Self = Self(0);

    pub fn new(spacing: Duration) -> Self {
        Self(spacing.as_millis().try_into().unwrap_or(u8::MAX))
    }

    pub fn duration(self) -> Duration {
        Duration::from_millis(self.0.into())
    }

    /// The windows of a stream's clock at which its runs are cut. The rest of the spacing is left for the frame that
    /// opens the next one to come.
    pub(crate) fn window_us(self) -> u64 {
        (u32::from(self.0) * 3 / 4).checked_ilog2().map_or(1, |log| 1000 << log)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feed {
    pub spacing: Spacing,
    /// The stream also comes by another way, so this one stops while there is no room for both.
    pub is_second: bool,
    /// The subscriber has time to pull what the other way fails to bring, so a long run need only be announced.
    pub may_announce: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscription {
    /// For each stream, whether it is wanted and how. With none, the subscription ends.
    pub feeds: PerIntake<Option<Feed>>,
    /// The room that the subscriber's site has for the push, from all its parents together, unless that is ample.
    pub link_bytes_per_s: Option<u32>,
    /// The capacity of its link, if that is thin beyond doubt. A stream that does not fit is left to its backlog.
    pub limit_bytes_per_s: Option<u32>,
    /// The subscriber is reading a backlog across a full link, so the push should leave it all the room that it can.
    pub has_backlog: bool,
    /// The share of this parent's datagrams that are lost, by
    /// [`Receiver::loss_percent`](crate::Receiver::loss_percent).
    pub loss_percent: u8,
}

impl Subscription {
    /// The loss is filled in as it is sent.
    pub fn new(feeds: PerIntake<Option<Feed>>, link_bytes_per_s: Option<u32>) -> Self {
        Self { feeds, link_bytes_per_s, limit_bytes_per_s: None, has_backlog: false, loss_percent: 0 }
    }

    pub fn feed(&self, stream: u8) -> Option<Feed> {
        self.feeds.get(usize::from(stream)).copied().flatten()
    }

    pub fn is_empty(&self) -> bool {
        self.feeds.iter().all(Option::is_none)
    }
}
