//! Messages as they travel. [`envelope`] has their layout, and the rule by which later releases add to them.

mod ask_batch;
mod city;
#[cfg(test)]
mod compatibility;
mod context;
mod digest;
mod envelope;
mod exchange;
mod fence;
mod frames;
mod home;
mod intakes_only;
mod lease;
mod message;
mod network;
mod origins;
mod outbox;
mod overlay;
mod packer;
mod seats;
mod short_lease;
mod sightings;
mod subscription;
mod symptom;
mod vouch;

pub use ask_batch::{AskBatch, AskTally, PackedAsks};
pub use city::{CityId, CityView, Join, LINE, MemberReport, NEIGHBOURS, NearestSites, Placement};
pub use context::Context;
pub use digest::{Digest, StreamDigest};
pub use envelope::{Undecodable, append};
pub use exchange::{GossipAnswer, GossipAsk, Nonce, Pulse};
pub use fence::{Branch, Fence};
pub use frames::{CHUNK_FRAMES, ChunkName, chunk_frames};
pub use home::{Home, Homes, ReportSource};
pub use intakes_only::proven_tail;
pub use lease::{
    About, CarriedAsk, CarriedGrant, Confirmation, Consignment, Grant, GrantBatch, Handout, LeaseAsk, Poll,
    Probe, RollCall, SignedAsk, SignedGrant, Trail, Wants, in_datagrams,
};
pub use message::{Body, DiskStanding, Message, Pull, Report, message_kind};
pub use network::{Blank, FormerTable, Introduction};
pub use origins::{
    ANY_TABLE, GraceReport, HOLDERS_IN_A_MESSAGE, HolderId, Knowledge, OriginGrant, OriginHolder,
    OriginMessage, OriginTopic, RUNGS_S, Recall, Rungs,
};
pub use outbox::Outbox;
pub use overlay::{
    MAX_SITES, MAX_TRANSIT_CITIES, OverlayMessage, OverlayRole, OverlaySite, Profile, Rank, Route,
};
pub use seats::{Seat, Seats};
pub use short_lease::{Alias, ShortAsk, ShortGrant};
pub use sightings::{FleetNews, Glimpse, Sighting, Sightings};
pub use subscription::{WAYS, Way};
pub use symptom::Symptom;
pub use vouch::{AppliedMark, ClockReading, StreamTime, StreamVouch, Vouch};
