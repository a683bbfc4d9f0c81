//! The one spelling of each URL, prefix, host and tag, and how it becomes a fingerprint.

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
pub use method::is_purge_method;
pub use sender::{SENDER_HEADER, SenderKey};
pub use spelling::{is_blank, is_invisible, text};
pub use tag::{MAX_TAGS, Tag};
