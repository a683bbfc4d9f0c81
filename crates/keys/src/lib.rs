//! Brings each URL, prefix, host and tag to one spelling, and hashes that to a fingerprint.
//!
//! Intakes fingerprint what a purge names, and servers fingerprint what a copy carries. A purge matches a copy when the
//! two share a fingerprint, so both sides must use this crate. Prefixes need no search: a copy carries a fingerprint
//! for every prefix of its path.

mod escapes;
mod fingerprinter;
mod host;
mod key;
mod limits;
mod method;
mod sender;
mod spelling;
mod tag;
mod tag_header;

pub use escapes::Escape;
pub use fingerprinter::{Fingerprinter, PublisherKeys, TextDigest};
pub use host::Host;
pub use key::{Prefix, Url, refuse_controls};
pub use limits::{KeyError, MAX_PREFIX_DEPTH, MAX_URL_BYTES};
pub use method::{MAX_BLANK_BODY_BYTES, is_blank_body, is_purge_method};
pub use sender::{SENDER_HEADER, SenderKey};
pub use spelling::{is_blank, is_invisible, text};
pub use tag::{MAX_TAGS, Tag};
