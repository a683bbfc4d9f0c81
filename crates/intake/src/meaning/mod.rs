//! What a sender means by a key. A key that is taken too literally gets a 200 and purges nothing.
//!
//! If a key can be read in several ways, every reading is purged: a needless one costs only a fetch.
//! If a likely reading is something that a purge cannot express, the key is refused.

pub mod pattern;
mod tags;
mod urls;

use std::borrow::Cow;

use larkspur_keys::KeyError;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Url,
    Tag,
    Prefix,
    Host,
    Everything,
}

impl Kind {
    pub fn name(self) -> &'static str {
        match self {
            Self::Url => "URL",
            Self::Tag => "tag",
            Self::Prefix => "prefix",
            Self::Host => "host",
            Self::Everything => "publisher",
        }
    }
}

/// A key to take literally.
pub type Key<'a> = (Kind, Cow<'a, [u8]>);

/// Why a key is refused, and what to send instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unclear {
    #[error(transparent)]
    Malformed(#[from] KeyError),
    #[error(
        "it looks like a pattern, and the only one supported is a final /*, for everything under a path; \
         if the {0} is really part of it, write %{code:02X}",
        code = u32::from(*.0)
    )]
    UrlPattern(char),
    #[error(
        "it looks like several keys in one; send each by itself, or if the {0:?} is really part of it, \
         write %{code:02X}",
        code = u32::from(*.0)
    )]
    Several(char),
    #[error(
        "it looks like a pattern; list the tags or purge everything, or if the {0} is really part of it, \
         write %{code:02X}",
        code = u32::from(*.0)
    )]
    TagPattern(char),
    #[error("no origin's header can hold a tag of over {} bytes", tags::MAX_BYTES)]
    LongTag,
    #[error(
        "a pattern must spell out whole tags, as (^|,)(a|b)(,|$) does, or be .*; or list the tags in Surrogate-Key"
    )]
    NotTags,
    #[error(
        "a pattern must spell out whole paths, as ^/news$ does, or whole segments, as ^/news/.* does, or be .*"
    )]
    NotPaths,
    #[error("a pattern must spell out whole hosts, as ^(a.example|b.example)$ does, or be .*")]
    NotHosts,
}

/// Whether a key has only its literal reading. Nearly every key does, so this is quick.
pub fn is_plain(kind: Kind, text: &[u8]) -> bool {
    let is_ordinary = |byte: u8| byte.is_ascii_alphanumeric() | matches!(byte, b'-'..=b':' | b'_' | b'=');
    let all =
        |also: fn(u8) -> bool| text.iter().fold(true, |all, &byte| all & (is_ordinary(byte) | also(byte)));
    match kind {
        Kind::Tag => text.len() <= tags::MAX_BYTES && all(|_| false),
        Kind::Url | Kind::Prefix => all(|byte| matches!(byte, b'?' | b'&' | b'%' | b'~')),
        Kind::Host | Kind::Everything => true,
    }
}

/// All that a key may mean. It stops once that is more than a request can hold.
pub fn readings(kind: Kind, text: &[u8]) -> Result<Vec<Key<'static>>, Unclear> {
    match kind {
        Kind::Tag => tags::readings(text),
        Kind::Url | Kind::Prefix => urls::readings(kind, text),
        Kind::Host | Kind::Everything => Ok(vec![(kind, text.to_vec().into())]),
    }
}

/// Without the blanks and invisible marks that copying from a document leaves at either end.
fn visible(text: &[u8]) -> &[u8] {
    let is_invisible = |letter: char| {
        letter.is_whitespace()
            || matches!(letter, '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}' | '\u{feff}')
    };
    str::from_utf8(text).map_or(text.trim_ascii(), |text| text.trim_matches(is_invisible).as_bytes())
}

/// What comes before a ` # comment`.
pub fn without_comment(text: &[u8]) -> &[u8] {
    let is_comment = |at: &usize| {
        text[..*at].last().is_some_and(u8::is_ascii_whitespace)
            && text.get(at + 1).is_none_or(u8::is_ascii_whitespace)
    };
    memchr::memchr_iter(b'#', text).find(is_comment).map_or(text, |at| text[..at].trim_ascii_end())
}
