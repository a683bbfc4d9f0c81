//! What feeders and intakes tell each other of themselves and their routes.

use std::net::SocketAddr;

use arrayvec::ArrayVec;
use larkspur_types::position::PerIntake;
use serde::{Deserialize, Serialize};

use crate::city::CityId;
use crate::subscription::Way;

pub const MAX_TRANSIT_CITIES: usize = 10;
/// The most sites that one node feeds, knows the heads of, or takes reports of queues from.
pub const MAX_SITES: usize = 1024;

/// A place in the overlay: a city's feeders or its intake, whichever processes those are at present.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct OverlaySite {
    pub city: CityId,
    pub is_intake: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum OverlayMessage {
    /// Feeders and intakes that the sender can reach.
    Peers(Vec<SocketAddr>),
    /// From an intake to a head: this server was head of the same city when it was last heard.
    Rival(SocketAddr),
    /// Asks for so many cars, back to back.
    TrainWanted { cars: u8 },
    /// One datagram of a train. Padding follows.
    Car,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Profile {
    pub city: CityId,
    pub role: OverlayRole,
    pub routes: PerIntake<Option<Route>>,
    /// The capacity of its site's link, unless that is too wide to measure. It is zero for a node that is stopping.
    pub link_bytes_per_s: Option<u32>,
    /// Many of its asks go unanswered.
    pub is_lossy: bool,
    /// One stalled machine would stop all that passes through its site.
    pub is_one_machine: bool,
    /// How long input has lately had to wait for it, on average.
    pub lag_ms: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OverlayRole {
    Feeder {
        way: Way,
        /// Only the head has one.
        rank: Option<Rank>,
    },
    /// The epoch is zero until it has recovered.
    Intake { index: u8, epoch: u32 },
}

/// Of two heads in one city, the higher stays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank {
    pub following: Following,
    pub term: u32,
    pub incarnation: u64,
}

/// Who follows a head. A server or a machine that has made itself head for want of an answer deposes nobody.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Following {
    Nobody,
    ItsMachine,
    OtherMachines,
}

/// Under heavy load, a head tells the intakes how long frames queue on their way to it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Queueing {
    pub delay_us: u32,
    /// It lacks the processor time to keep up.
    pub is_behind: bool,
}

/// A head whose datagrams wait for its processor tells the intakes what it could carry.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CityCapacity {
    pub purges_per_s: u32,
    pub servers: u16,
}

/// How a stream reaches the sender.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Route {
    pub cost_us: u32,
    pub transit: ArrayVec<[u8; 2], MAX_TRANSIT_CITIES>,
    /// How many the sender feeds with the stream, and eight times how many it has places for.
    pub children: u16,
    pub places_x8: u16,
    /// What a delay on this route costs the sender and all that it feeds. A near city weighs one.
    pub weight: u16,
    /// It is the other feeder's, since the sender has none.
    pub is_borrowed: bool,
    /// The stream has stopped coming, and it is not yet known whether this route is to blame.
    pub is_dry: bool,
    /// A node on it lags, has stalled lately, or has a thin link.
    pub is_shaky: bool,
}

impl Route {
    /// The share of its places that would be taken with so many more children.
    pub fn fullness(&self, newcomers: u16) -> f32 {
        8.0 * f32::from(self.children.saturating_add(newcomers)) / f32::from(self.places_x8.max(1))
    }
}

impl Profile {
    pub(super) fn fits(&self, intakes: usize) -> bool {
        self.routes.len() == intakes
            && self.way().is_sound()
            && self.intake().is_none_or(|index| usize::from(index) < intakes)
    }

    pub fn site(&self) -> OverlaySite {
        OverlaySite { city: self.city, is_intake: self.intake().is_some() }
    }

    pub fn intake(&self) -> Option<u8> {
        match self.role {
            OverlayRole::Intake { index, .. } => Some(index),
            OverlayRole::Feeder { .. } => None,
        }
    }

    pub fn way(&self) -> Way {
        match self.role {
            OverlayRole::Feeder { way, .. } => way,
            OverlayRole::Intake { .. } => Way::ONLY,
        }
    }
}
