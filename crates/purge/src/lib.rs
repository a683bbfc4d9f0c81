//! What a purge is, for every other crate: the one spelling of each key, its fingerprint, and the
//! clock that orders it against fetches.

mod fingerprinter;
mod host;
mod key;
mod purge;
pub mod sabotage;
mod spelling;
mod time;

pub use fingerprinter::{Fingerprinter, PublisherKeys};
pub use host::Host;
pub use key::{KeyError, MAX_PREFIX_DEPTH, MAX_URL_BYTES, Prefix, Tag, Url};
pub use purge::{Fingerprint, Purge};
pub use time::{LEAST_STALENESS_BOUND, STALENESS_BOUND, Time, lease_term, lease_wait};
