//! What heads and intakes tell the intake that plans a stream's tree, and what it advises them.

use std::time::Duration;

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};

use super::city::CityId;
use crate::timing::{LATE_WAIT, URGENT_WAIT};

/// So many fit a message that is small enough for any path.
pub(crate) const LINKS_IN_A_MESSAGE: usize = 50;

/// A place in the overlay: a city's head or its intake, whichever process that is at present.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Site {
    pub city: CityId,
    pub is_intake: bool,
}

/// Half a round trip, in steps of [`Self::STEP_US`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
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

/// Where a stream's frames may wait to share a datagram, without delaying those that decide the slowest purges.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Slack {
    /// How long they may wait at the site's head, before they go down its city's tree.
    in_city_us: u16,
    /// Whether they may wait on their way there too, since the site is near and feeds no far one.
    pub on_the_way: bool,
}

impl Slack {
    pub fn new(in_city: Duration) -> Self {
        let in_city_us = in_city.as_micros().try_into().unwrap_or(u16::MAX);
        Self { in_city_us, on_the_way: in_city > URGENT_WAIT }
    }

    pub fn in_city(self) -> Duration {
        Duration::from_micros(self.in_city_us.into())
    }

    pub fn is_urgent(self) -> bool {
        self.in_city() <= URGENT_WAIT
    }
}

/// A site without advice may be a far one.
impl Default for Slack {
    fn default() -> Self {
        Self::new(LATE_WAIT)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Advice {
    pub stream: u8,
    /// The first parent first.
    pub parents: ArrayVec<Site, 3>,
    pub slack: Slack,
}
