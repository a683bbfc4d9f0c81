//! What feeders and intakes tell the intake that plans a stream's tree, and what it advises them.

use std::time::Duration;

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};

use super::city::CityId;

/// So many fit a message that is small enough for any path.
pub(crate) const LINKS_IN_A_MESSAGE: usize = 50;
/// The most sites that one node plans for, feeds, or takes reports of queues from.
pub(crate) const MAX_SITES: usize = 1024;

/// A place in the overlay: a city's feeders or its intake, whichever processes those are at present.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Site {
    pub city: CityId,
    pub is_intake: bool,
}

/// Half a round trip, in steps of [`Self::STEP_US`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Distance(#[serde(with = "postcard::fixint::le")] u16);

impl Distance {
    const STEP_US: u32 = 20;
    pub const UNREACHABLE: Self = Self(u16::MAX);

    pub fn new(round_trip: Duration) -> Self {
        u16::try_from(round_trip.as_micros() / u128::from(2 * Self::STEP_US)).map_or(Self::UNREACHABLE, Self)
    }

    pub fn one_way_us(self) -> Option<u32> {
        (self != Self::UNREACHABLE).then(|| u32::from(self.0) * Self::STEP_US)
    }
}

/// Some of the sender's links. Each message goes on from where the last one ended.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Links {
    pub site: Site,
    pub distances: Vec<(Site, Distance)>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Advice {
    pub stream: u8,
    /// The first parent first.
    pub parents: ArrayVec<Site, 2>,
}
