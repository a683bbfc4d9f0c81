//! What a sender means by a key. A key that is taken too literally gets a 200 and purges nothing.
//!
//! If a key can be read in several ways, every reading is purged: a needless one costs only a fetch.
//! If a likely reading is something that a purge cannot express, the key is refused.

mod key;
pub mod pattern;
mod tags;
mod urls;

use key::MAX_TAG_BYTES;
pub use key::{Key, Kind, Unclear, without_comment};

/// Whether a key has only its literal reading. Nearly every key does, so this is quick.
pub fn is_plain(kind: Kind, text: &[u8]) -> bool {
    let is_ordinary = |byte: u8| byte.is_ascii_alphanumeric() | matches!(byte, b'-'..=b':' | b'_' | b'=');
    let all =
        |also: fn(u8) -> bool| text.iter().fold(true, |all, &byte| all & (is_ordinary(byte) | also(byte)));
    match kind {
        Kind::Tag => text.len() <= MAX_TAG_BYTES && all(|_| false),
        Kind::Url | Kind::Prefix => {
            all(|byte| matches!(byte, b'?' | b'&' | b'%' | b'~')) && !urls::is_glued(text)
        }
        Kind::Queries | Kind::Host | Kind::Everything => true,
    }
}

/// All that a key may mean. It stops once that is more than a request can hold.
pub fn readings(kind: Kind, text: &[u8]) -> Result<Vec<Key<'static>>, Unclear> {
    match kind {
        Kind::Tag => tags::readings(text),
        Kind::Url | Kind::Prefix => urls::readings(kind, text),
        Kind::Queries | Kind::Host | Kind::Everything => Ok(vec![(kind, text.to_vec().into())]),
    }
}

impl Kind {
    /// Whether a key that is sent as this kind purges everything under a path.
    pub fn reads_as_prefix(self, text: &[u8]) -> bool {
        readings(self, text).is_ok_and(|keys| keys.iter().any(|(kind, _)| *kind == Self::Prefix))
    }
}
