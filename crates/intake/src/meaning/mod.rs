//! What a sender means by a key. A key that is taken too literally gets a 200 and purges nothing.
//!
//! Each thing that a key may mean is a *reading*. Every reading is purged, since a needless purge costs only a fetch.
//! The exception is a pattern that nothing less than a whole site would cover, which is refused unless its only
//! wildcard is at the end. So is a key that a script has left unfinished.

mod file_names;
mod key;
pub mod pattern;
mod placeholders;
mod query;
mod scripts;
mod several;
mod slips;
mod urls;
mod wildcards;
mod zope;

use key::{Distinct, MAX_TAG_BYTES};
pub use key::{LiteralKey, LiteralKind, MAX_READINGS, MAX_READINGS_BYTES, Unclear, without_comment};
use larkspur_keys::{KeyError, Tag, refuse_controls};
pub use slips::respellings;
pub use urls::{before_escaping_again, from_target};
pub use wildcards::{ends_in_wildcard, names_its_reach, sign_in_tag};

const SCANNED_BYTES_PER_STEP: usize = 32;

/// Whether a key has only its literal reading. Nearly every key does, so this is quick.
pub fn is_plain(kind: LiteralKind, text: &[u8]) -> bool {
    match kind {
        LiteralKind::Tag | LiteralKind::Host => text.len() <= MAX_TAG_BYTES && Tag::is_plain(text),
        LiteralKind::Url | LiteralKind::Prefix => urls::is_plain(text) && scripts::refuse(kind, text).is_ok(),
        _ => true,
    }
}

/// Whether a reading takes for part of a name what may be a comment.
pub fn may_have_comment(reading: &[u8]) -> bool {
    memchr::memmem::find(reading, b" %23 ").is_some()
}

/// The readings of a key that was spelled out from a pattern, and so has no wildcard or escape left.
pub fn of_literal(kind: LiteralKind, text: &[u8]) -> Result<Vec<Vec<u8>>, Unclear> {
    scripts::refuse(kind, text)?;
    let text = &*urls::with_final_blanks_escaped(text);
    let urls = zope::readers_url(kind, text)?.into_iter().chain([text.to_vec()]);
    Ok(urls.flat_map(|url| [urls::as_parsed(kind, &url), Some(url)].into_iter().rev().flatten()).collect())
}

/// All that a key may mean, with the likeliest reading first. There is at least one.
pub fn readings(kind: LiteralKind, text: &[u8]) -> Result<Vec<LiteralKey<'static>>, Unclear> {
    readings_and_steps(kind, text).0
}

/// Also tells how much work that was, since a key can be made to give the same readings many times over.
pub fn readings_and_steps(
    kind: LiteralKind,
    text: &[u8],
) -> (Result<Vec<LiteralKey<'static>>, Unclear>, usize) {
    let mut found = Distinct::default();
    let outcome = read(kind, text, &mut found);
    (outcome.map(|()| found.keys), found.steps + text.len() / SCANNED_BYTES_PER_STEP)
}

fn read(kind: LiteralKind, text: &[u8], found: &mut Distinct) -> Result<(), Unclear> {
    match kind {
        LiteralKind::Tag if text.len() > MAX_TAG_BYTES => return Err(Unclear::LongTag),
        LiteralKind::Tag => {
            scripts::refuse(kind, text)?;
            Tag::words(text).try_for_each(refuse_controls)?;
            Tag::readings(text, |tag| found.add(kind, tag.as_bytes()));
        }
        LiteralKind::Url | LiteralKind::Prefix => {
            scripts::refuse(kind, without_comment(text))?;
            // The reader's URL comes first, so that the request fails if that is on another's host.
            if let Some(url) = zope::readers_url(kind, text)? {
                urls::read(kind, &url, found)?;
            }
            urls::read(kind, text, found)?;
        }
        _ => {
            scripts::refuse(kind, text)?;
            found.add(kind, text);
        }
    }
    if found.keys.is_empty() { Err(KeyError::EmptyTag.into()) } else { Ok(()) }
}

impl LiteralKind {
    /// Whether what looks like a comment in this key may be the rest of a name, as in `/Track # 1.mp3` or `/Issue # 5/*`.
    pub fn reads_past_comment(self, text: &[u8]) -> bool {
        let (name, address) = (text.trim_ascii_end(), without_comment(text));
        let comment = name.get(address.len()..).and_then(|rest| rest.trim_ascii().strip_prefix(b"#"));
        matches!(self, Self::Url | Self::Prefix) && comment.is_some_and(file_names::may_follow_number_sign)
    }

    /// Whether a key that is sent as this kind purges everything under a path.
    pub fn reads_as_prefix(self, text: &[u8]) -> bool {
        readings(self, text).is_ok_and(|keys| keys.iter().any(|(kind, _)| kind.is_wide()))
    }
}
