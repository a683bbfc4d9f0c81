//! The protocol as a state machine without sockets, clocks, threads or disks.
//!
//! A driver gives an [`Edge`] or an [`Intake`] each message as it arrives, and calls `poll` after
//! each batch of input and at the deadline that the last `poll` returned.

mod budget;
mod catch_up;
mod config;
mod contact;
mod disk;
mod edge;
mod feed;
mod frame;
mod host;
mod intake;
mod lease;
mod node;
mod overlay;
mod peer_clocks;
mod position;
mod repair;
mod seal;
mod span;
mod status;
mod streams;
mod table;
mod wire;

pub use config::{City, Config, MAX_CITY_NAME_BYTES, Tuning};
pub use disk::{Batch, CHUNK_FRAMES, ClockReading, Fence, Marks, Read, Stored};
pub use edge::Edge;
pub use frame::{Frame, FrameRef, MAX_FRAME_PURGES, MAX_STORED_FRAME_PURGES, Payload, PurgeId};
pub use host::{EdgeHost, IntakeHost, Network, Refusal, Skip, TableHost};
pub use intake::{Intake, MAX_REQUEST_PURGES, Seat, Terms};
pub use position::{MAX_INTAKES, PerIntake, Position, Positions};
pub use seal::{MAX_DATAGRAM_BYTES, PacketKey, TAG_BYTES};
pub use span::{Span, SpanSet};
pub use status::{
    CityStatus, ClockDisagreement, Counters, IntakeState, IntakeStatus, NodeStatus, PeerStatus, Receipt, Role,
};
pub use table::{
    MAX_TABLE_BYTES, StoredTable, TableBatch, TableContent, TableEntry, TableRefusal, TableUpdate,
};
