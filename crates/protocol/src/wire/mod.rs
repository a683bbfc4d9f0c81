//! Messages as they travel. [`envelope`] has their layout, and the rule by which later releases add to them.

mod ask_batch;
mod city;
#[cfg(test)]
mod compatibility;
mod digest;
mod envelope;
mod exchange;
mod frames;
mod intakes_only;
mod lease;
mod message;
mod network;
mod outbox;
mod overlay;
mod packer;
mod short_lease;
mod sightings;
mod subscription;
mod vouch;

pub(crate) use ask_batch::{AskBatch, AskTally, PackedAsks};
pub(crate) use city::{CityId, CityView, Join, LINE, MemberReport, NEIGHBOURS, Neighbours, Placement};
pub(crate) use digest::{Digest, StreamDigest};
pub(crate) use envelope::{Undecodable, append};
pub(crate) use exchange::{Answer, Ask, Nonce, Pulse};
pub(crate) use frames::chunk_frames;
pub(crate) use intakes_only::proven_tail;
pub(crate) use lease::{
    About, CarriedAsk, CarriedGrant, Confirmation, Consignment, Grant, GrantBatch, Handout, LeaseAsk, Poll,
    Probe, RollCall, SignedAsk, SignedGrant, Trail, Wants, in_datagrams,
};
pub use message::message_kind;
pub(crate) use message::{Body, DiskStanding, Message, Pull, Report};
pub use network::FormerTable;
pub(crate) use network::{Blank, Introduction};
pub(crate) use outbox::Outbox;
pub(crate) use overlay::{
    MAX_SITES, MAX_TRANSIT_CITIES, OverlayMessage, OverlayRole, Profile, Rank, Route, Site,
};
pub(crate) use short_lease::{Alias, ShortAsk, ShortGrant};
pub(crate) use sightings::{FleetNews, Glimpse, Sighting, Sightings};
pub(crate) use subscription::{Feed, Spacing, Subscription, WAYS, Way};
pub(crate) use vouch::{Mark, StreamTime, StreamVouch, Vouch};
