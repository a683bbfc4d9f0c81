//! What a token may purge.

use std::collections::BTreeSet;

use anyhow::{Error, Result, anyhow, ensure};
use larkspur_keys::{Host, Prefix};
use serde::{Deserialize, Serialize};

const MAX_SCOPE_PREFIXES: usize = 32;
const MAX_PREFIX_BYTES: usize = 512;

/// Named as the fields of a purge are. It is stored, so variants keep their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ScopeKind {
    /// Also a path with any query.
    Urls,
    Tags,
    Prefixes,
    Hosts,
    All,
}

/// The default allows everything. No kind implies another.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Scope {
    /// If none are named, it has every kind that `prefixes` can confine.
    pub kinds: Option<BTreeSet<ScopeKind>>,
    /// They confine URLs, prefixes and hosts. A tag can be on any page, so it is allowed only if `kinds` says so.
    pub prefixes: Option<Vec<ScopePrefix>>,
}

impl Scope {
    /// `key` is in its one spelling: a host, and then any path and query. It is not read for a tag or for everything.
    pub fn allows(&self, kind: ScopeKind, key: &[u8]) -> bool {
        let is_whole_host = kind == ScopeKind::Prefixes && parts(key).count() == 1;
        self.has(if is_whole_host { ScopeKind::Hosts } else { kind })
            && (!kind.has_place() || self.reaches(key))
    }

    /// Whether `wider` allows every key that this allows.
    pub fn is_within(&self, wider: &Self) -> bool {
        let is_reached = match &self.prefixes {
            Some(prefixes) => prefixes.iter().all(|prefix| wider.reaches(&prefix.key)),
            None => wider.prefixes.is_none(),
        };
        self.effective_kinds().all(|kind| wider.has(kind) && (is_reached || !kind.has_place()))
    }

    /// Allows the keys that both allow. That may be none, which no stored scope is.
    pub(crate) fn intersection(&self, other: &Self) -> Self {
        if self.is_within(other) {
            return self.clone();
        }
        let within = |own: &Self, wider: &Self| {
            Vec::from_iter(own.prefixes.iter().flatten().filter(|prefix| wider.reaches(&prefix.key)).cloned())
        };
        let mut prefixes = [within(self, other), within(other, self)].concat();
        prefixes.sort_by(|one, other| one.key.cmp(&other.key));
        prefixes.dedup_by(|one, other| one.key == other.key);
        Self {
            kinds: Some(self.effective_kinds().filter(|&kind| other.has(kind)).collect()),
            prefixes: (self.prefixes.is_some() || other.prefixes.is_some()).then_some(prefixes),
        }
    }

    /// Whether a purge of this prefix or host can reach any of its pages.
    pub fn meets(&self, key: &[u8]) -> bool {
        let meets = |prefix: &ScopePrefix| parts(&prefix.key).zip(parts(key)).all(|(own, its)| own == its);
        self.prefixes.as_ref().is_none_or(|prefixes| prefixes.iter().any(meets))
    }

    pub fn allows_everything(&self) -> bool {
        Self::default().is_within(self)
    }

    pub fn effective_kinds(&self) -> impl Iterator<Item = ScopeKind> {
        use ScopeKind::{All, Hosts, Prefixes, Tags, Urls};
        [Urls, Tags, Prefixes, Hosts, All].into_iter().filter(|&kind| self.has(kind))
    }

    fn has(&self, kind: ScopeKind) -> bool {
        self.kinds.as_ref().map_or(kind.has_place() || self.prefixes.is_none(), |kinds| kinds.contains(&kind))
    }

    fn reaches(&self, key: &[u8]) -> bool {
        let covers = |prefix: &ScopePrefix| {
            let mut own = parts(key);
            parts(&prefix.key).all(|part| own.next() == Some(part))
        };
        self.prefixes.as_ref().is_none_or(|prefixes| prefixes.iter().any(covers))
    }

    pub(crate) fn check(&self) -> Result<()> {
        // A list that came out empty by mistake must not give every right.
        ensure!(self.effective_kinds().next().is_some(), "`kinds` is empty: name some, or leave it out");
        let Some(prefixes) = &self.prefixes else { return Ok(()) };
        ensure!(
            (1..=MAX_SCOPE_PREFIXES).contains(&prefixes.len()),
            "`prefixes` must have 1 to {MAX_SCOPE_PREFIXES} prefixes, or be left out"
        );
        ensure!(!self.has(ScopeKind::All), "`prefixes` cannot confine the kind `all`: leave one of them out");
        Ok(())
    }
}

impl ScopeKind {
    fn has_place(self) -> bool {
        !matches!(self, Self::Tags | Self::All)
    }
}

/// A key's host, and then the segments of its path.
fn parts(key: &[u8]) -> impl Iterator<Item = &[u8]> {
    let path = key.split(|&byte| byte == b'?').next().unwrap_or_default();
    path.split(|&byte| byte == b'/').filter(|part| !part.is_empty())
}

/// It covers what a purge of the same prefix would.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct ScopePrefix {
    /// The one spelling has its escapes decoded, and so could not be read again.
    written: String,
    key: Vec<u8>,
}

impl ScopePrefix {
    pub fn as_str(&self) -> &str {
        &self.written
    }

    pub(crate) fn host(&self) -> Result<Host> {
        Ok(Prefix::parse(&self.written)?.host().clone())
    }
}

impl TryFrom<String> for ScopePrefix {
    type Error = Error;

    fn try_from(written: String) -> Result<Self> {
        ensure!(
            written.len() <= MAX_PREFIX_BYTES,
            "a token's prefix may have up to {MAX_PREFIX_BYTES} bytes"
        );
        let prefix = Prefix::parse(&written)
            .map_err(|error| anyhow!("{written:?} is not a prefix such as shop.example/blog: {error}"))?;
        let key = Vec::from_iter([prefix.host().as_bytes()].into_iter().chain(prefix.segments())).join(&b'/');
        Ok(Self { written, key })
    }
}

impl From<ScopePrefix> for String {
    fn from(prefix: ScopePrefix) -> Self {
        prefix.written
    }
}
