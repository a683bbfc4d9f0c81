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
pub use entry::{MAX_TABLE_BYTES, TableContent, TableEntry};
pub use offers::MAX_OFFER_BYTES;
pub(crate) use offers::Offers;
pub(crate) use parcel::{Outgoing, Parcel, TableParcel, TablePiece, TableRequest};
pub(crate) use proof::is_vouched_for;
pub use proposer::TableRefusal;
pub(crate) use replica::Replica;
pub use replica::TableUpdate;
pub(crate) use rules::{Registers, saved_version};
pub(crate) use voter::{Voter, Voting};
#[cfg(test)]
pub(crate) use {entry::Base, rules::Ballot, rules::Proposal, rules::Revision};
