//! The purge gate: decides whether a cached copy, or a reply from an origin, may be given to a reader.
//!
//! It has no clock, threads or IO, and holds no content. A cache keeps a [`Stamp`] beside each copy.
//!
//! ```
//! use larkspur_gate::{Delivery, Gate, Verdict};
//! use larkspur_types::{Fingerprint, Purge, Time};
//!
//! let (url, tag) = (Fingerprint::from_hash(2), Fingerprint::from_hash(4));
//! let gate = Gate::new();
//! gate.confirm(Time::from_nanos(0));
//!
//! let mut reader = gate.reader(Time::from_nanos(10));
//! let fetch = gate.begin_fetch(Time::from_nanos(10), [url]);
//! // The origin is asked only now, and its reply names the tags.
//! let stamp = fetch.finish([tag], None);
//! assert!(stamp.may_store());
//! assert_eq!(reader.offer(&stamp), Delivery::Deliver);
//! assert_eq!(stamp.check(Time::from_nanos(20)), Verdict::Serve);
//!
//! gate.apply([Purge::new(tag, false)], Time::from_nanos(30));
//! assert_eq!(stamp.check(Time::from_nanos(40)), Verdict::Refetch);
//! ```

mod arena;
mod bounds;
mod epochs;
mod fetch;
mod gate;
mod grace;
mod index;
mod ledger;
mod reader;
mod recent;
pub mod rule;
mod slot;
mod stamp;
mod tables;
pub mod validators;

pub use fetch::{Fetch, GATHER};
pub use gate::{Gate, GateUsage};
pub use grace::Grace;
pub use reader::{Delivery, FetchState, ReaderStep, WaitingReader};
pub use recent::MAX_RECENT_BYTES;
pub use rule::{Doubt, Verdict};
pub use stamp::Stamp;
pub use tables::{Occupancy, Quota};

/// What lies under a gate, for sharing it with other processes and for saving it.
pub mod raw {
    pub use crate::arena::{Arena, PARTS};
    pub use crate::epochs::{GateEpochs, random};
    pub use crate::grace::{GraceCap, Lapses};
    pub use crate::index::BATCH;
    pub use crate::ledger::{Ledger, Volume};
    pub use crate::slot::PinReason;
    pub use crate::tables::{KeyEditor, Tables, in_batches};
}
