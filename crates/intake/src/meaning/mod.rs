//! What a sender means by a key. A key that is taken too literally gets a 200 and purges nothing.
//!
//! If a key can be read in several ways, every reading is purged: a needless one costs only a fetch. The one
//! exception is a pattern that nothing less than a whole site would cover. That is refused.

mod key;
pub mod pattern;
mod query;
mod several;
mod urls;
mod wildcards;

use key::{Distinct, MAX_TAG_BYTES};
pub use key::{Key, Kind, MAX_READINGS, MAX_READINGS_BYTES, Unclear, without_comment};
use larkspur_keys::{KeyError, Tag, refuse_controls};
pub use wildcards::{ends_in_wildcard, sign_in_tag};

const SCANNED_BYTES_PER_STEP: usize = 32;

/// Whether a key has only its literal reading. Nearly every key does, so this is quick.
pub fn is_plain(kind: Kind, text: &[u8]) -> bool {
    match kind {
        Kind::Tag => text.len() <= MAX_TAG_BYTES && Tag::is_plain(text),
        Kind::Url | Kind::Prefix => urls::is_plain(text),
        Kind::Queries | Kind::Host | Kind::Everything => true,
    }
}

/// All that a key may mean, with the likeliest reading first. There is at least one.
pub fn readings(kind: Kind, text: &[u8]) -> Result<Vec<Key<'static>>, Unclear> {
    readings_and_steps(kind, text).0
}

/// Also tells how much work that was, since a key can be made to give the same readings many times over.
pub fn readings_and_steps(kind: Kind, text: &[u8]) -> (Result<Vec<Key<'static>>, Unclear>, usize) {
    let mut found = Distinct::default();
    let outcome = read(kind, text, &mut found);
    (outcome.map(|()| found.keys), found.steps + text.len() / SCANNED_BYTES_PER_STEP)
}

fn read(kind: Kind, text: &[u8], found: &mut Distinct) -> Result<(), Unclear> {
    match kind {
        Kind::Tag if text.len() > MAX_TAG_BYTES => return Err(Unclear::LongTag),
        Kind::Tag => {
            Tag::words(text).try_for_each(refuse_controls)?;
            Tag::readings(text, |tag| found.add(kind, tag.as_bytes()));
        }
        Kind::Url | Kind::Prefix => urls::read(kind, text, found)?,
        Kind::Queries | Kind::Host | Kind::Everything => found.add(kind, text),
    }
    if found.keys.is_empty() { Err(KeyError::EmptyTag.into()) } else { Ok(()) }
}

impl Kind {
    /// Whether a key that is sent as this kind purges everything under a path.
    pub fn reads_as_prefix(self, text: &[u8]) -> bool {
        readings(self, text).is_ok_and(|keys| keys.iter().any(|(kind, _)| *kind == Self::Prefix))
    }
}
