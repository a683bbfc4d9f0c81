//! What a search is about, and how a purge's key bears on that.

use larkspur_keys::{MAX_PREFIX_DEPTH, Tag, Url};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::keys::{KeyKind, KeyList, show};

const MAX_MATCHES: usize = 8;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SearchSubject {
    /// Every key that would purge it.
    keys: KeyList,
    wants_near_misses: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Relation {
    Covers,
    OtherQuery,
    /// With or without `www.`.
    OtherHost,
    /// The path differs in letter case or a trailing slash.
    OtherSpelling,
    /// A prefix that ends inside a segment.
    PartOfSegment,
    /// A tag that the page does not carry.
    OtherTag,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Match {
    pub kind: String,
    pub key: String,
    pub relation: Relation,
}

impl Relation {
    pub fn reason(self) -> &'static str {
        match self {
            Self::Covers => "it matches",
            Self::OtherQuery => "it has another query; end a URL in ?* to purge every query",
            Self::OtherHost => "its host differs by www., and the publisher did not have www_alias on",
            Self::OtherSpelling => "its path differs in letter case or a trailing slash",
            Self::PartOfSegment => "a prefix matches whole path segments only",
            Self::OtherTag => "no copy that was seen carries that tag",
        }
    }
}

impl SearchSubject {
    /// The text of the keys that `PublisherKeys::implicit` gives as fingerprints.
    pub fn page(url: &Url) -> Self {
        let mut keys = KeyList::default();
        keys.push_url(url);
        if url.has_query() {
            keys.push_queries(url);
        }
        for depth in 0..=url.segments().count().min(MAX_PREFIX_DEPTH) {
            keys.push_path(url.host(), url.segments().take(depth));
        }
        keys.push_everything();
        if let Some(bare) = url.with_bare_question_marks() {
            keys.push_url(&bare);
            keys.push_queries(&bare);
        }
        Self { keys, wants_near_misses: false }
    }

    pub fn keys(&self) -> &KeyList {
        &self.keys
    }

    pub fn with_tag(mut self, tag: &Tag) -> Self {
        self.keys.push_tag(tag);
        self
    }

    /// Also finds the purges that someone may have meant for the page.
    pub fn with_near_misses(self) -> Self {
        Self { wants_near_misses: true, ..self }
    }
}

pub(crate) struct Matcher<'a> {
    keys: FxHashSet<(KeyKind, &'a [u8])>,
    /// If near misses are wanted.
    url: Option<&'a [u8]>,
}

impl<'a> Matcher<'a> {
    pub fn new(subject: &'a SearchSubject) -> Self {
        let url = subject.keys.iter().find(|(kind, _)| *kind == KeyKind::Url && subject.wants_near_misses);
        Self { keys: subject.keys.iter().collect(), url: url.map(|(_, text)| text) }
    }

    /// The keys that bear on the subject in the closest way that any does.
    pub fn matches(&self, keys: &KeyList) -> Vec<Match> {
        let related: Vec<_> = keys.iter().filter_map(|key| Some((self.relate(key)?, key))).collect();
        let closest = related.iter().map(|(relation, _)| *relation).min();
        let closest =
            related.into_iter().filter(|(relation, _)| Some(*relation) == closest).take(MAX_MATCHES);
        closest
            .map(|(relation, (kind, text))| Match {
                kind: kind.name().into(),
                key: show(kind, text),
                relation,
            })
            .collect()
    }

    pub fn relate(&self, key @ (kind, text): (KeyKind, &[u8])) -> Option<Relation> {
        if self.keys.contains(&key) {
            return Some(Relation::Covers);
        }
        let (url, purged) = (UrlParts::of(self.url?), UrlParts::of(text));
        let is_near = match kind {
            KeyKind::Tag => return Some(Relation::OtherTag),
            KeyKind::Url | KeyKind::Queries => url.bare_path().eq_ignore_ascii_case(purged.bare_path()),
            _ => {
                url.path.get(..purged.path.len()).is_some_and(|start| start.eq_ignore_ascii_case(purged.path))
            }
        };
        (is_near && url.site() == purged.site()).then(|| match kind {
            _ if url.host != purged.host => Relation::OtherHost,
            KeyKind::Prefix if url.path.starts_with(purged.path) => Relation::PartOfSegment,
            _ if url.path != purged.path => Relation::OtherSpelling,
            _ => Relation::OtherQuery,
        })
    }
}

struct UrlParts<'a> {
    host: &'a [u8],
    path: &'a [u8],
}

impl<'a> UrlParts<'a> {
    fn of(text: &'a [u8]) -> Self {
        let page = &text[..memchr::memchr(b'?', text).unwrap_or(text.len())];
        let (host, path) = page.split_at(memchr::memchr(b'/', page).unwrap_or(page.len()));
        Self { host, path }
    }

    fn site(&self) -> &[u8] {
        self.host.strip_prefix(b"www.").unwrap_or(self.host)
    }

    fn bare_path(&self) -> &[u8] {
        self.path.strip_suffix(b"/").unwrap_or(self.path)
    }
}
