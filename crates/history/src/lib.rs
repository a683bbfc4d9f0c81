//! The history of purges: who purged what, and when. It is apart from the log, which holds only fingerprints.
//!
//! A [`Recorder`] packs each acknowledged request into rows of an SQLite file. Rows never change, so another intake
//! keeps a copy by asking for those that it lacks. A [`Query`] goes to every intake, and their [`Findings`] are
//! merged into a [`MergedResults`]. Until a record has that copy, a [`witness`] holds it. This crate has no network: the intake
//! carries those messages.

mod audit;
mod clock;
mod doubt;
mod eviction;
mod expiry;
pub mod feed;
mod gaps;
mod inventory;
mod keys;
mod ledger;
mod marks;
mod merge;
mod packer;
mod parcel;
mod recent;
mod record;
mod recorder;
mod records;
mod relation;
mod room;
mod row;
mod scope;
mod search;
mod store;
pub mod witness;
mod writer;

pub use clock::{TOKENS_TOLERANCE_MS, agreed_ms, time_bounds_ms};
pub use doubt::Incompleteness;
pub use eviction::HistoryReach;
pub use inventory::HistoryInventory;
pub use keys::{BRIEF_KEY_BYTES, KeyKind, KeyList, MAX_LIST_BYTES, Understood};
pub use ledger::Claim;
pub use marks::Exceptions;
pub use merge::MergedResults;
pub use parcel::RowParcel;
pub use record::{Api, PurgeRecord, RecordedRequest, Spot, wall_ms};
pub use recorder::Recorder;
pub use relation::{Match, Relation, SearchSubject};
pub use row::{CopyLane, Rows, Wanted};
pub use scope::ReadScope;
pub use search::{Findings, FoundRecord, Query};
pub use writer::HistoryOptions;
