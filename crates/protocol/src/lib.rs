//! Larkspur's protocol, as state machines without sockets, clocks, threads or disks.
//!
//! A publisher sends a *purge* to one of a few [`Intake`]s, and every cache must then stop serving its old copy. Beside
//! each cache runs an [`Server`]. A *host*, which is a daemon or the simulator, gives either machine each message as it
//! arrives. It calls `poll` after each batch of input, and at the deadline that the last `poll` returned. The machine
//! acts through [`IntakeHost`] or [`ServerHost`].
//!
//! # The parts
//!
//! This crate joins the parts below. None of the first four can name the last, so safety cannot come to rest on speed.
//!
//! | Crate | Guarantee |
//! |---|---|
//! | [`larkspur_replication`] | An acknowledged purge is never lost |
//! | [`larkspur_lease`] | No server serves a copy that is too stale, and receipts are true |
//! | [`larkspur_streams`] | No relay can pass off a false frame as a true one |
//! | [`larkspur_table`] | Every node has the same table of publishers |
//! | [`larkspur_delivery`] | Purges arrive fast |
//!
//! [`larkspur_wire`] has their messages, and [`larkspur_base`] their config and timeouts.
//!
//! # The life of a purge
//!
//! Read these functions in order.
//!
//! 1. **Taken.** The daemon (`crates/intake`) checks the publisher's token, hashes each URL or tag to an 8-byte
//!    fingerprint, and calls [`Intake::submit`].
//! 2. **Sealed.** Within about 2 ms, [`Intake::poll`] calls [`Replication::seal`]. That packs the waiting purges into a
//!    [`Frame`], at the next [`Position`] of this intake's own *stream*.
//! 3. **Pushed.** `Node::publish` in `node/frames.rs` gives the frame to [`Multicast::pass_on`] before it is saved, since
//!    an early purge does no harm. Every node that gets it does the same: from city to city, and down a tree in each.
//! 4. **Acknowledged.** Meanwhile every intake writes the frame to its log, and reports how far it has synced. Once
//!    [`Quorum::saved`] shows a majority, [`Replication::settle`] gives the publisher a [`PurgeId`].
//! 5. **Applied.** On each server, [`Server::handle_message`] ends in [`ServerHost::apply`]. That tells the *gate*
//!    (`crates/gate`), which the cache asks before it serves any copy. Purges commute, so none waits behind a gap.
//! 6. **Repaired.** A later frame or a peer's gossip shows a gap, and [`Multicast::send`] pulls it. A server that is far
//!    behind has its [`ChunkWorker`] read the gap from the intakes' logs.
//! 7. **Enforced.** A server that is cut off gets none of that, so it may serve copies unchecked only on a *lease* of
//!    about 7 s. `Intake::confirm` in `intake/leases.rs` makes each lease demand all that was acknowledged before its
//!    date. [`Lease::adopt`] takes it only when the server holds that much, and [`ServerHost::confirm`] tells the gate.
//! 8. **Done.** Each ask for a lease says how far its server has come. [`Receipts`] calls the purge *done* when every
//!    leaseholder has applied it, or every lease from before it has run out. The daemon's `done.rs` also waits for any
//!    cache that skips the gate, change of origin, or grace for stale copies, and calls [`Intake::receipt_by`].
//!
//! A server with no lease keeps its copies, but revalidates every read. When it is back in touch, steps 6 and 7 let it
//! serve them again. If it cannot get the purges that it missed, `server/position.rs` empties its cache.
//!
//! `docs/developers/README.md` leads to the arguments for each guarantee.
//!
//! [`Replication::seal`]: larkspur_replication::Replication::seal
//! [`Replication::settle`]: larkspur_replication::Replication::settle
//! [`Quorum::saved`]: larkspur_replication::Quorum::saved
//! [`Multicast::pass_on`]: larkspur_delivery::Multicast::pass_on
//! [`Multicast::send`]: larkspur_delivery::Multicast::send
//! [`Lease::adopt`]: larkspur_lease::Lease::adopt
//! [`Receipts`]: larkspur_lease::Receipts

mod catch_up;
mod fleet;
mod host;
mod intake;
#[cfg(feature = "liar")]
mod liar;
mod node;
mod server;
mod status;

pub use larkspur_base::timing::{
    BEAT, BULK_BURST, GOODBYE_TIMEOUT, LEASE_BORROWED_WITHIN, RETIRE_WAIT, next_beat,
};
pub use larkspur_base::{
    BULK_MARKS, City, Config, Counters, Event, EventCursor, Events, HeadCause, InNetwork, IntakeConfig,
    IntakeState, MAX_CITY_NAME_BYTES, MAX_DATAGRAM_BYTES, Member, Network, NetworkId, PATIENT_MARK, Roster,
    RosterChange, RosterRefusal, RouteCause, SignedRoster, Skip, Standing, TAG_BYTES, Tuning, Voters,
    is_bulk, is_patient,
};
pub use larkspur_catch_up::{CatchUpReport, SpoolJob};
pub use larkspur_credentials::{Credentials, EdgeKeys, IntakeKeys, Mac, MacKey, ServerId};
pub use larkspur_delivery::{Detour, Role};
pub use larkspur_frame::signature::{Signature, Signer};
pub use larkspur_frame::trailer::{Link, Tip};
pub use larkspur_frame::{Frame, FrameRef, MAX_FRAME_PURGES, MAX_STORED_FRAME_PURGES, Payload};
pub use larkspur_lease::{ClockDisagreement, StoredOriginLeases, StoredReceiptBlocks, Succession, Terms};
pub use larkspur_replication::{
    Batch, LogProgress, MAX_REQUEST_PURGES, Marks, NetworkMarks, PeerStatus, PurgeId, Read, Refusal,
    RepeatMemo, Stored, VoteRecord, WriteCounts,
};
pub use larkspur_streams::{AppliedRuns, Bookmark, Dates, LinkedRun, MAX_LINKED_RUNS, PayloadPool};
pub use larkspur_table::{
    CopyEnd, CopyLabel, CopyWrite, MAX_COPY_BYTES, MAX_OFFER_BYTES, MAX_TABLE_BYTES, StoredTable, TableBatch,
    TableContent, TableEntry, TableRefusal, TableUpdate, open_copy,
};
pub use larkspur_transport as bulk;
pub use larkspur_types::position::{MAX_INTAKES, PerIntake, Position, Positions, Progress};
pub use larkspur_types::span::{Span, SpanSet};
pub use larkspur_wire::{
    Branch, CHUNK_FRAMES, ClockReading, Fence, FormerTable, IDS_IN_A_MESSAGE, LastAddress, LastAddresses,
    OperatorsWord, ReportSource, ServerName, StreamEndings, Symptom, message_kind,
};

pub use catch_up::{Brief, ChunkWorker, Note};
pub use fleet::{KeptRetirements, KeptServer, SilentServers};
pub use host::{IntakeHost, ServerHost, TableHost};
pub use intake::Intake;
pub use server::Server;
pub use status::{
    CityStatus, IntakeStatus, MissingServer, NodeStatus, Receipt, ServerState, ServerStatus, ServerTraces,
};

#[cfg(feature = "liar")]
pub use liar::Liar;
