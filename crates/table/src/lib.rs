//! The table of publishers: one line of versions, whose content is the host's own business.
//!
//! Intakes agree on each change by the [`rules`], and every node keeps a [`Replica`] of the result.

mod disk;
mod entry;
mod fetcher;
mod history;
mod offers;
mod parcel;
mod proof;
mod proposer;
mod replica;
mod rules;
mod server;
mod slices;
mod voter;

pub use disk::{StoredTable, TableBatch};
pub use entry::{Base, MAX_TABLE_BYTES, TableContent, TableEntry};
pub use offers::{MAX_OFFER_BYTES, Offers};
pub use parcel::{Parcel, TableMessage, TableParcel, TablePiece, TableRequest};
pub use proof::is_vouched_for;
pub use proposer::TableRefusal;
pub use replica::{Replica, TableUpdate};
pub use rules::{Ballot, Proposal, Registers, Revision, saved_version};
pub use voter::{Voter, Voting};
