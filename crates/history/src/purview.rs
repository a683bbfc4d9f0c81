use larkspur_publishers::{Scope, ScopeKind};
use serde::{Deserialize, Serialize};

use crate::keys::{KeyKind, KeyList, show};

/// The keys that a token with a scope may purge. They are also the only ones that it is shown.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Purview {
    pub scope: Scope,
    /// A host and its twin are then one site, and a purge that reached only one of them would leave the page stale.
    pub www_alias: bool,
}

impl Purview {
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

    /// `None` if it has none of them.
    pub fn part_of(&self, keys: &KeyList) -> Option<KeyList> {
        keys.only(|key| self.has(key))
    }

    /// Names the first key that it lacks.
    pub fn first_outside(&self, keys: &KeyList) -> Option<String> {
        keys.iter().find(|&key| !self.has(key)).map(|(kind, key)| match kind {
            KeyKind::Everything => "everything".into(),
            _ => format!("the {} {:.200}", kind.name(), show(kind, key)),
        })
    }
}
