//! How intakes agree on each change to the *table* of publishers, and how every node gets it.
//!
//! The table is a replicated log of changes, each with a higher *version*. Their content means nothing here. The daemon
//! or simulator that runs the protocol, its *host*, encodes and applies them.
//!
//! - Each intake has a [`Voter`], which runs Paxos on its [`Registers`]. Paxos needs no messages of its own, since the
//!   registers ride in the reports that intakes send each other anyway.
//! - Every node has a [`Replica`], which fetches the chosen changes, serves them to others, and hands them to the host.
//!
//! Invariants:
//!
//! 1. An intake's registers never fall, and it holds the content of each change that they name.
//! 2. A change is chosen only when a majority has synced it under one ballot.
//! 3. No host or server sees a version until a majority has committed it. The version is then *released*.
//! 4. A host's version only rises.
//! 5. A server takes only what an intake has signed, and is sent the secret part, which has the tokens' hashes, only sealed.

mod copy;
mod disk;
mod entry;
mod fetcher;
mod log;
mod offers;
mod parcel;
mod proof;
mod proposer;
mod replica;
mod rules;
mod server;
mod slices;
mod voter;

pub use copy::{CopyEnd, CopyLabel, CopyWrite, open_copy};
pub use disk::{StoredTable, TableBatch};
pub use entry::{Base, MAX_TABLE_BYTES, TableContent, TableEntry};
pub use offers::{MAX_OFFER_BYTES, Offers};
pub use parcel::{MAX_COPY_BYTES, Parcel, TableMessage, TableParcel, TablePiece, TableRequest};
pub use proof::is_vouched_for;
pub use proposer::TableRefusal;
pub use replica::{Replica, TableUpdate};
pub use rules::{Ballot, Proposal, Registers, RevisionId, saved_version};
pub use voter::{Voter, Voting};
