//! The gossip exchange. Every ask and answer carries a digest, and whatever else the pair has to say.

use arrayvec::ArrayVec;
use larkspur_types::Time;
use serde::{Deserialize, Serialize};

use super::city::{CityId, MemberReport, Placement};
use super::digest::Digest;
use super::plan::{Advice, Site};
use super::subscription::{Subscription, Way};
use crate::position::PerIntake;

pub(crate) const MAX_TRANSIT_CITIES: usize = 6;

/// Ties a reply to a request without the asker keeping any state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Nonce {
    #[serde(with = "postcard::fixint::le")]
    pub incarnation: u64,
    /// On the asker's clock. Others use it only to order events, and to check their own waits.
    pub sent: Time,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Ask {
    pub nonce: Nonce,
    pub digest: Digest,
    /// The version of the table that can be fetched from the sender.
    pub table: u64,
    /// From a feeder, the proof that there is such a version.
    pub table_voucher: Option<larkspur_credentials::Mac>,
    /// The rank of the roster that the asker can show.
    pub roster: u64,
    /// Begins, renews or ends the asker's subscription to the push.
    pub subscribe: Option<Subscription>,
    /// From heads and intakes.
    pub profile: Option<Profile>,
    pub wants_peers: bool,
    /// To the asker's head.
    pub member: Option<MemberReport>,
}

/// The milliseconds of a node's clock, modulo a minute or so. It shows only whether that clock runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pulse(u16);

impl Pulse {
    pub fn at(now: Time) -> Self {
        Self((now.as_nanos() / 1_000_000) as u16)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Answer {
    pub nonce: Nonce,
    pub pulse: Pulse,
    pub digest: Digest,
    pub table: u64,
    pub profile: Option<Profile>,
    pub placement: Option<Placement>,
    /// From an intake to a feeder or another intake.
    pub advice: Option<Advice>,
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

impl Ask {
    pub(super) fn fits(&self, intakes: usize) -> bool {
        self.digest.len() == intakes
            && self.profile.as_ref().is_none_or(|profile| profile.fits(intakes))
            && self.subscribe.as_ref().is_none_or(|subscription| subscription.way.is_sound())
    }
}

impl Answer {
    pub(super) fn fits(&self, intakes: usize) -> bool {
        self.digest.len() == intakes
            && self.profile.as_ref().is_none_or(|profile| profile.fits(intakes))
            && self.advice.as_ref().is_none_or(|advice| usize::from(advice.stream) < intakes)
            && !matches!(&self.placement, Some(Placement::View(view)) if !view.fits(intakes))
    }
}

impl Profile {
    fn fits(&self, intakes: usize) -> bool {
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
