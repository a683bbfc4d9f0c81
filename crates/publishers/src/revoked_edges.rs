//! The edges that are barred from the network. The list only grows, so any two copies of it can be joined.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, ensure};
use larkspur_credentials::ServerId;

pub(crate) const MAX_NAME_BYTES: usize = 160;

/// Their names, in lower case. A clone is cheap.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RevokedEdges(Arc<BTreeMap<ServerId, String>>);

impl RevokedEdges {
    pub fn contains(&self, edge: ServerId) -> bool {
        self.0.contains_key(&edge)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn ids(&self) -> BTreeSet<ServerId> {
        self.0.keys().copied().collect()
    }

    pub fn names(&self) -> BTreeSet<&str> {
        self.0.values().map(String::as_str).collect()
    }

    pub fn extend(&mut self, names: impl IntoIterator<Item = impl AsRef<str>>) {
        for name in names {
            Arc::make_mut(&mut self.0).insert(ServerId::named(name.as_ref()), name.as_ref().to_lowercase());
        }
    }

    pub(crate) fn without(&self, other: &Self) -> Self {
        let mut rest = BTreeMap::clone(&self.0);
        rest.retain(|&edge, _| !other.contains(edge));
        Self(Arc::new(rest))
    }
}

/// For a name that may be in lower case, which can be longer, and spells `İ` with a separate dot.
pub(crate) fn check_revoked_name(name: &str) -> Result<()> {
    let is_lowered =
        name.chars().count() <= MAX_NAME_BYTES && name.split("i\u{307}").flat_map(str::chars).all(is_allowed);
    if is_lowered && !name.is_empty() { Ok(()) } else { check_edge_name(name) }
}

fn is_allowed(letter: char) -> bool {
    letter.is_alphanumeric() || "-_.%".contains(letter)
}

/// It names a file too.
pub fn check_edge_name(name: &str) -> Result<()> {
    ensure!(
        (1..=MAX_NAME_BYTES).contains(&name.len()) && name.chars().all(is_allowed),
        "an edge's name must be 1 to {MAX_NAME_BYTES} letters, digits, '-', '_', '.' or '%', and {name:?} is not"
    );
    Ok(())
}
