//! What feeders and intakes tell each other of themselves and their routes.

use std::net::SocketAddr;

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};

use super::city::CityId;
use super::exchange::MAX_TRANSIT_CITIES;
use super::plan::Site;
use super::subscription::Way;
use crate::position::PerIntake;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum OverlayMessage {
    /// Feeders and intakes that the sender can reach.
    Peers(Vec<SocketAddr>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Profile {
    pub city: CityId,
    pub role: OverlayRole,
    pub routes: PerIntake<Option<Route>>,
    pub link: LinkState,
    /// One stalled machine would stop all that passes through its site.
    pub is_one_machine: bool,
}

/// What a feeder or an intake makes of its own link to other cities, from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkState {
    #[default]
    Sound,
    /// Many answers are lost or late, so other cities route round it.
    Impaired,
    /// It has room for each frame only once. An intake's is never called so, since acknowledgements wait for it.
    Thin,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum OverlayRole {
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
pub(crate) struct Rank {
    /// An edge that has made itself head for want of an answer deposes nobody.
    pub has_members: bool,
    pub term: u32,
    pub incarnation: u64,
}

/// How a stream reaches the sender.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Route {
    pub cost_us: u32,
    pub transit: ArrayVec<[u8; 2], MAX_TRANSIT_CITIES>,
}

impl Profile {
    pub(super) fn fits(&self, intakes: usize) -> bool {
        self.routes.len() == intakes
            && self.way().is_sound()
            && self.intake().is_none_or(|index| usize::from(index) < intakes)
    }

    pub fn site(&self) -> Site {
        Site { city: self.city, is_intake: self.intake().is_some() }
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
