use larkspur_publishers::{Scope, ScopeKind};
use serde::{Deserialize, Serialize};

use crate::keys::{KeyKind, KeyList, show};

/// The keys that a token with a scope may purge. They are also the only ones that it is shown.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReadScope {
    pub scope: Scope,
    /// A host and its twin are then one site, and a purge that reached only one of them would leave the page stale.
    pub www_alias: bool,
}

impl ReadScope {
    pub(crate) fn has(&self, (kind, key): (KeyKind, &[u8])) -> bool {
        let kind = match kind {
            KeyKind::Url | KeyKind::Queries => ScopeKind::Urls,
            KeyKind::Tag => ScopeKind::Tags,
            KeyKind::Prefix => ScopeKind::Prefixes,
            KeyKind::Host => ScopeKind::Hosts,
            KeyKind::Everything => ScopeKind::All,
        };
        let twin = || key.strip_prefix(b"www.").map_or_else(|| [b"www.", key].concat(), <[u8]>::to_vec);
        self.scope.allows(kind, key) || self.www_alias && self.scope.allows(kind, &twin())
    }

    /// Whether it has the key, or the key is a wider one that reaches its pages.
    pub(crate) fn is_reached_by(&self, (kind, key): (KeyKind, &[u8])) -> bool {
        let is_wide = matches!(kind, KeyKind::Prefix | KeyKind::Host | KeyKind::Everything);
        self.has((kind, key)) || is_wide && self.scope.meets(key)
    }

    /// A scope has every tag or none.
    pub fn has_tags(&self) -> bool {
        self.has((KeyKind::Tag, b""))
    }

    /// `None` if it has none of them.
    pub fn part_of(&self, keys: &KeyList) -> Option<KeyList> {
        self.shown(keys, |_| false)
    }

    /// All that the token may see of a purge. That includes a key which `covers` its page, since the page's URL tells
    /// as much, unless the key is a tag. It includes the reason only if every key is known to be within the scope.
    pub(crate) fn shown(&self, keys: &KeyList, covers: impl Fn((KeyKind, &[u8])) -> bool) -> Option<KeyList> {
        match keys.iter().all(|key| self.has(key)) {
            true if keys.is_abridged() => Some(keys.without_reason()),
            true => Some(keys.clone()),
            false => keys.only(|key| self.has(key) || key.0 != KeyKind::Tag && covers(key)),
        }
    }

    /// Names the first key that it lacks.
    pub fn first_outside(&self, keys: &KeyList) -> Option<String> {
        keys.iter().find(|&key| !self.has(key)).map(|(kind, key)| match kind {
            KeyKind::Everything => "everything".into(),
            _ => format!("the {} {:.200}", kind.name(), show(kind, key)),
        })
    }
}
