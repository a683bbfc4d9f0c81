//! The protocol as a state machine without sockets, clocks, threads or disks.
//!
//! A driver gives an [`Edge`] or an [`Intake`] each message as it arrives, and calls `poll` after
//! each batch of input and at the deadline that the last `poll` returned.
//!
//! Those two only compose the parts, and each part keeps one guarantee: `replication` loses no acknowledged
//! purge, `lease` bounds staleness and makes receipts true, `multicast` is fast, `catch_up` spares caches after a
//! split, and `table` agrees on the publishers. docs/developers/protocol.md argues each, and docs/glossary.md has the words.

mod backpressure;
mod catch_up;
mod config;
mod contact;
mod context;
mod courier;
mod datagram;
mod disk;
mod edge;
mod event;
mod fence;
mod fleet;
mod frame;
mod home;
mod host;
mod intake;
mod lease;
#[cfg(feature = "liar")]
mod liar;
mod multicast;
mod network_id;
mod node;
mod origins;
mod replication;
mod roster;
mod seats;
mod start;
mod status;
mod streams;
mod symptom;
mod table;
mod timing;
mod wire;
mod witness;

use larkspur_frame::trailer;
use larkspur_types::{position, span};

pub use catch_up::{Brief, ChunkWorker, Note};
pub use config::{City, Config, IntakeConfig, MAX_CITY_NAME_BYTES, Tuning};
pub use datagram::{BULK_MARKS, MAX_DATAGRAM_BYTES, Network, PATIENT_MARK, TAG_BYTES, is_bulk, is_patient};
pub use disk::{Batch, ClockReading, Marks, NetworkMarks, Read, Stored};
pub use edge::Edge;
pub use event::{Event, EventCursor, Events, HeadCause, RouteCause};
pub use fence::{Branch, Fence};
pub use fleet::SilentServer;
pub use frame::{
    CHUNK_FRAMES, Frame, FrameRef, MAX_FRAME_PURGES, MAX_STORED_FRAME_PURGES, Payload, PayloadPool, PurgeId,
};
pub use home::{Home, Homes, Sender};
pub use host::{EdgeHost, IntakeHost, MAX_REQUEST_PURGES, Refusal, Skip, TableHost};
pub use intake::Intake;
pub use larkspur_catch_up::{Account, SpoolJob};
pub use larkspur_credentials::{Credentials, EdgeId, EdgeKeys, IntakeKeys, Mac, MacKey};
pub use larkspur_transport as bulk;
pub use lease::{Succession, Terms};
#[cfg(feature = "liar")]
pub use liar::Liar;
pub use network_id::{InNetwork, NetworkId};
pub use origins::StoredOriginLeases;
pub use position::{MAX_INTAKES, PerIntake, Position, Positions, Progress};
pub use replication::{Mileages, VoteRecord};
pub use roster::{Member, Roster, RosterChange, RosterRefusal, SignedRoster, Standing, Voters};
pub use span::{Span, SpanSet};
pub use start::Bookmark;
pub use status::{
    CityStatus, ClockDisagreement, Counters, IntakeState, IntakeStatus, NodeStatus, PeerStatus, Receipt,
    Role, ServerState, ServerStatus,
};
pub use streams::{Dates, Holding, LinkedRun, MAX_LINKED_RUNS};
pub use symptom::Symptom;
pub use table::{
    MAX_OFFER_BYTES, MAX_TABLE_BYTES, StoredTable, TableBatch, TableContent, TableEntry, TableRefusal,
    TableUpdate,
};
pub use timing::{BEAT, BULK_BURST, next_beat};
pub use trailer::{Link, Tip};
pub use wire::{FormerTable, message_kind};
