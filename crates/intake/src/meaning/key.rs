//! A key as it was sent: its kind, and why it may be refused.

use std::borrow::Cow;
use std::collections::HashSet;

use larkspur_keys::KeyError;
use larkspur_protocol::MAX_REQUEST_PURGES;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode, percent_encode_byte};

use crate::settings::MAX_BODY_BYTES;

/// A request's limits count keys as they were written. These limits allow a full request four readings of each key.
pub const MAX_READINGS: usize = 4 * MAX_REQUEST_PURGES;
pub const MAX_READINGS_BYTES: usize = 4 * MAX_BODY_BYTES;
const SIGNS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'_').remove(b'-').remove(b'.').remove(b'/');
const BYTES_PER_STEP: usize = 256;
/// An edge takes no reply with more bytes of headers.
pub const MAX_TAG_BYTES: usize = 400 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum LiteralKind {
    Url,
    /// A URL in which `#` or `?` is taken as part of a file's name. It is only ever a guess.
    File,
    /// A URL's path with any query.
    Queries,
    Tag,
    Prefix,
    /// What comes before a final wildcard that begins inside a name, as in `/img/hero*`.
    Stem,
    Host,
    Everything,
}

impl LiteralKind {
    pub fn name(self) -> &'static str {
        match self {
            Self::Url | Self::File | Self::Queries | Self::Stem => "URL",
            Self::Tag => "tag",
            Self::Prefix => "prefix",
            Self::Host => "host",
            Self::Everything => "publisher",
        }
    }

    /// Whether it may purge a whole folder.
    pub fn is_wide(self) -> bool {
        matches!(self, Self::Prefix | Self::Stem)
    }
}

/// A key to take literally.
pub type LiteralKey<'a> = (LiteralKind, Cow<'a, [u8]>);

/// A key's readings in order, each once. It stops growing once it has enough to refuse the request.
#[derive(Default)]
pub struct Distinct {
    pub keys: Vec<LiteralKey<'static>>,
    seen: HashSet<LiteralKey<'static>>,
    /// The work of finding them, repeats included. One short reading is one step.
    pub steps: usize,
}

impl Distinct {
    pub fn add(&mut self, kind: LiteralKind, text: &[u8]) {
        self.steps += 1 + text.len() / BYTES_PER_STEP;
        let key: LiteralKey = (kind, text.to_vec().into());
        if self.keys.len() <= MAX_READINGS && self.seen.insert(key.clone()) {
            self.keys.push(key);
        }
    }
}

/// Why a key is refused, and what to send instead.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unclear {
    #[error(transparent)]
    Malformed(#[from] KeyError),
    #[error(
        "it looks like a pattern that only a purge of the whole host would cover; purge the host or a folder such as \
         /images/*, or if the {0} is really part of it, write %{code:02X}",
        code = u32::from(*.0)
    )]
    UrlPattern(char),
    #[error(
        "it looks like a pattern, and tags have none; list the tags or purge everything, or if the {0} is really part \
         of it, write %{code:02X}",
        code = u32::from(*.0)
    )]
    TagPattern(char),
    #[error("no origin's header can hold a tag of over {MAX_TAG_BYTES} bytes")]
    LongTag,
    #[error(
        "it may have been cut at the # of an escape such as &#039;; send it with no HTML escapes, or if it really ends \
         in &, write %26"
    )]
    CutShort,
    #[error(
        "a pattern must spell out whole tags, as (^|,)(a|b)(,|$) does, or be .*; or list the tags in Surrogate-Key"
    )]
    NotTags,
    #[error(
        "a pattern must spell out whole paths, as ^/news$ does, or whole segments, as ^/news/ does, or end in .*"
    )]
    NotPaths,
    #[error("a pattern must spell out whole hosts, as ^(a.example|b.example)$ does, or be .*")]
    NotHosts,
    #[error(
        "with no ^ it also matches in the middle of a path, as /news/ does in /de/news/; begin each choice with ^, as \
         in ^/(news|de/news)/"
    )]
    LoosePath,
    #[error(
        "it may also match a part of another of your hosts; write whole hosts as in ^(a.example|b.example)$"
    )]
    LooseHost,
    #[error(
        "it may be one address, or several of which one is a whole folder; send each as a key of its own, or if it is \
         one, write its {0:?} as {escaped}",
        escaped = String::from_iter(.0.to_string().bytes().map(percent_encode_byte))
    )]
    OneOrSeveral(char),
    #[error(
        "{0:?} looks like a variable that a shell or a template did not fill in; if it is really part of it, write {escaped}",
        escaped = as_literal(.0)
    )]
    Variable(String),
    #[error(
        "it looks like a file's name that git, ls or another tool has quoted; list the names as they are, as git does with \
         -z, or if the signs are really part of it, write \" as %22, ' as %27 and \\ as %5C"
    )]
    QuotedName,
    #[error(
        "it looks like a path of Zope's virtual hosting that names no reader's URL; send that URL, or if it is one, write \
         VirtualHost as %56irtualHost and ++vh++ as %2B+vh++"
    )]
    VirtualHost,
}

impl Unclear {
    pub fn variable(text: &[u8]) -> Self {
        Self::Variable(larkspur_keys::text(&text[..text.len().min(100)]).into())
    }
}

/// HTTP clients escape some signs by themselves, but never a letter.
fn as_literal(variable: &str) -> String {
    let is_escaped = ["%25", "%3C", "%5B", "%7B"].iter().any(|it| variable.to_uppercase().starts_with(it));
    let bytes: Vec<u8> = if is_escaped { percent_decode_str(variable).collect() } else { variable.into() };
    let escape = |part| percent_encode(part, SIGNS);
    let Some(at) = bytes.iter().position(u8::is_ascii_alphanumeric) else {
        return escape(&bytes).to_string();
    };
    format!("{}{}{}", escape(&bytes[..at]), percent_encode_byte(bytes[at]), escape(&bytes[at + 1..]))
}

/// What comes before a ` # comment`.
pub fn without_comment(text: &[u8]) -> &[u8] {
    let is_comment = |at: &usize| {
        text[..*at].last().is_some_and(u8::is_ascii_whitespace)
            && text.get(at + 1).is_none_or(u8::is_ascii_whitespace)
    };
    memchr::memchr_iter(b'#', text).find(is_comment).map_or(text, |at| text[..at].trim_ascii_end())
}
