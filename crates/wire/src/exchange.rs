//! The gossip exchange. Both its messages carry a digest of the frames that the sender holds, and whatever else the
//! pair has to say. It has nothing to do with asks for leases.

use std::time::Duration;

use larkspur_push::Subscription;
use larkspur_types::Time;
use serde::{Deserialize, Serialize};

use crate::city::{MemberReport, Placement};
use crate::digest::Digest;
use crate::overlay::Profile;

/// Ties a reply to a request without the asker keeping any state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nonce {
    #[serde(with = "postcard::fixint::le")]
    pub incarnation: u64,
    /// On the asker's clock. Others use it only to order events, and to check their own waits.
    pub sent: Time,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GossipAsk {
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
pub struct Pulse(u16);

impl Pulse {
    pub fn at(now: Time) -> Self {
        Self((now.as_nanos() / 1_000_000) as u16)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GossipAnswer {
    pub nonce: Nonce,
    pub pulse: Pulse,
    /// How long the ask lay in the sender's socket. The receiver adds how long the answer lay in its own.
    pub waited_us: u32,
    pub digest: Digest,
    pub table: u64,
    pub profile: Option<Profile>,
    pub placement: Option<Placement>,
}

impl GossipAsk {
    pub(super) fn fits(&self, intakes: usize) -> bool {
        self.digest.len() == intakes && self.profile.as_ref().is_none_or(|profile| profile.fits(intakes))
    }
}

impl GossipAnswer {
    pub fn waited(&self) -> Duration {
        Duration::from_micros(self.waited_us.into())
    }

    pub(super) fn fits(&self, intakes: usize) -> bool {
        self.digest.len() == intakes
            && self.profile.as_ref().is_none_or(|profile| profile.fits(intakes))
            && !matches!(&self.placement, Some(Placement::View(view)) if !view.fits(intakes))
    }
}
