//! The one spelling of each URL, prefix, host and tag, and how it becomes a fingerprint.

mod fingerprinter;
mod host;
mod key;
mod spelling;

pub use fingerprinter::{Fingerprinter, PublisherKeys};
pub use host::Host;
pub use key::{KeyError, MAX_PREFIX_DEPTH, MAX_URL_BYTES, Prefix, Tag, Url};
