//! The protocol as a state machine without sockets, clocks, threads or disks.
//!
//! A driver gives an [`Edge`] or an [`Intake`] each message as it arrives, and calls `poll` after
//! each batch of input and at the deadline that the last `poll` returned.
//!
//! Those two only compose the parts, and each part keeps one guarantee: `replication` loses no acknowledged
//! purge, `lease` bounds staleness and makes receipts true, `multicast` is fast, `catch_up` spares caches after a
//! split, and `table` agrees on the publishers. docs/developers/protocol.md argues each, and docs/glossary.md has the words.

mod catch_up;
mod edge;
mod fleet;
mod host;
mod intake;
#[cfg(feature = "liar")]
mod liar;
mod node;
mod status;

pub use larkspur_base::timing::{BEAT, BULK_BURST, next_beat};
pub use larkspur_base::{
    BULK_MARKS, City, Config, Counters, Event, EventCursor, Events, HeadCause, InNetwork, IntakeConfig,
    IntakeState, MAX_CITY_NAME_BYTES, MAX_DATAGRAM_BYTES, Member, Network, NetworkId, PATIENT_MARK, Roster,
    RosterChange, RosterRefusal, RouteCause, SignedRoster, Skip, Standing, TAG_BYTES, Tuning, Voters,
    is_bulk, is_patient,
};
pub use larkspur_catch_up::{CatchUpReport, SpoolJob};
pub use larkspur_credentials::{Credentials, EdgeId, EdgeKeys, IntakeKeys, Mac, MacKey};
pub use larkspur_delivery::Role;
pub use larkspur_frame::trailer::{Link, Tip};
pub use larkspur_frame::{Frame, FrameRef, MAX_FRAME_PURGES, MAX_STORED_FRAME_PURGES, Payload};
pub use larkspur_lease::{ClockDisagreement, StoredOriginLeases, Succession, Terms};
pub use larkspur_replication::{
    Batch, MAX_REQUEST_PURGES, Marks, Mileages, NetworkMarks, PeerStatus, PurgeId, Read, Refusal, Stored,
    VoteRecord,
};
pub use larkspur_streams::{Bookmark, Dates, Holding, LinkedRun, MAX_LINKED_RUNS, PayloadPool};
pub use larkspur_table::{
    MAX_OFFER_BYTES, MAX_TABLE_BYTES, StoredTable, TableBatch, TableContent, TableEntry, TableRefusal,
    TableUpdate,
};
pub use larkspur_transport as bulk;
pub use larkspur_types::position::{MAX_INTAKES, PerIntake, Position, Positions, Progress};
pub use larkspur_types::span::{Span, SpanSet};
pub use larkspur_wire::{
    Branch, CHUNK_FRAMES, ClockReading, Fence, FormerTable, Home, Homes, ReportSource, Symptom, message_kind,
};

pub use catch_up::{Brief, ChunkWorker, Note};
pub use edge::Edge;
pub use fleet::SilentServers;
pub use host::{EdgeHost, IntakeHost, TableHost};
pub use intake::Intake;
pub use status::{CityStatus, IntakeStatus, NodeStatus, Receipt, ServerState, ServerStatus};

#[cfg(feature = "liar")]
pub use liar::Liar;
