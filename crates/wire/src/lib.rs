//! The protocol's messages, and the [`Context`] through which each part of a node sends them.
//!
//! [`Body`] lists every kind. `envelope.rs` has their layout and the rule by which later releases may add to them, and
//! `golden.txt` has the bytes of each. There are four main conversations:
//!
//! | Between | Messages | Purpose |
//! |---|---|---|
//! | A parent and its child | [`Body::Push`], [`Pull`], [`Body::Repair`] | Moving frames |
//! | Any two nodes | [`GossipAsk`], [`GossipAnswer`] | Finding gaps, routes and dead peers |
//! | Two intakes | [`Report`] | Voting on frames and on the table of publishers |
//! | A server and an intake | [`LeaseAsk`], [`Confirmation`], [`Grant`] | Leases and receipts |
//!
//! Invariant: whatever [`Message::decode`] returns fits the receiver's number of intakes, so a handler may index by the
//! streams that it names. Decoding does not show who sent a message.

mod addresses;
mod ask_batch;
mod city;
#[cfg(test)]
mod compatibility;
mod context;
mod departures;
mod digest;
mod endings;
mod envelope;
mod exchange;
mod fence;
mod frames;
mod handoff;
mod heartbeats;
mod intakes_only;
mod last_address;
mod lease;
mod message;
mod network;
mod origins;
mod outbox;
mod overlay;
mod packer;
mod pieces;
mod report;
mod short_lease;
mod subscription;
mod symptom;
mod vouch;

pub use addresses::{AddressProof, IntakeAddresses};
pub use ask_batch::{AskBatch, AskTally, PackedAsks};
pub use city::{CityId, CityView, Join, LINE, MemberReport, NEIGHBOURS, NearestSites, Placement};
pub use context::Context;
pub use departures::{
    Departure, DepartureMessage, DepartureTopic, Goodbye, IDS_IN_A_MESSAGE, OperatorsWord, ServerName,
};
pub use digest::{Digest, StreamDigest};
pub use endings::{
    ENDINGS_IN_A_MESSAGE, Endings, EndingsAnswer, EndingsMessage, EndingsPart, MAX_STREAM_ENDINGS,
    StreamEndings,
};
pub use envelope::{Undecodable, append};
pub use exchange::{GossipAnswer, GossipAsk, Nonce, Pulse};
pub use fence::{Branch, Fence};
pub use frames::{CHUNK_FRAMES, ChunkName, chunk_frames};
pub use handoff::{HandedOffFrame, HandoffMessage};
pub use heartbeats::{BareHeartbeat, FleetNews, Heartbeat, Heartbeats};
pub use intakes_only::proven_tail;
pub use last_address::{LastAddress, LastAddresses, ReportSource};
pub use lease::{
    About, CarriedAsk, CarriedGrant, Confirmation, CourierProbe, CourierReply, CourierRequest, Grant,
    GrantBatch, LeaseAsk, Poll, RollCall, SignedAsk, SignedGrant, Trail, Wants, in_datagrams,
};
pub use message::{Body, Message, Pull, RepeatInquiry, message_kind};
pub use network::{BEGAN_BLANK, Blank, FormerTable, HAS_COPIES, Introduction};
pub use origins::{
    ANY_TABLE, BUCKETS_S, Buckets, GraceReport, HOLDERS_IN_A_MESSAGE, Knowledge, LeaseholderId, OriginGrant,
    OriginLeaseholder, OriginMessage, OriginTopic, Recall,
};
pub use outbox::Outbox;
pub use overlay::{
    CityCapacity, Following, MAX_SITES, MAX_TRANSIT_CITIES, OverlayMessage, OverlayRole, OverlaySite,
    Profile, Queueing, Rank, Route,
};
pub use pieces::PieceDecoder;
pub use report::{AppliedReport, DiskStanding, RecoveryReport, Report};
pub use short_lease::{Alias, ShortAsk, ShortGrant};
pub use subscription::{WAYS, Way};
pub use symptom::{PURGES_LATE, Symptom};
pub use vouch::{AppliedMark, ClockReading, StreamTime, StreamVouch, Vouch};
