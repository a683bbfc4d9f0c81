//! The servers and cities that an operator has taken out of service. No lease, purge or receipt depends on it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// It is stored, so variants keep their order.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DrainKind {
    Server,
    City,
}

/// Begins or ends the draining of one server or city. It is stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Drain {
    pub kind: DrainKind,
    pub name: String,
    pub draining: bool,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Drains {
    pub servers: BTreeSet<String>,
    pub cities: BTreeSet<String>,
}

impl Drains {
    /// A server has its own name, and perhaps a former one under which it was drained.
    pub fn cover<'a>(&self, names: impl IntoIterator<Item = &'a str>, city: &str) -> bool {
        names.into_iter().any(|name| self.servers.contains(name)) || self.cities.contains(city)
    }

    pub fn set(&mut self, Drain { kind, name, draining }: &Drain) {
        let names = if *kind == DrainKind::Server { &mut self.servers } else { &mut self.cities };
        _ = if *draining { names.insert(name.clone()) } else { names.remove(name) };
    }

    pub fn iter(&self) -> impl Iterator<Item = Drain> {
        [(DrainKind::Server, &self.servers), (DrainKind::City, &self.cities)].into_iter().flat_map(
            |(kind, names)| names.iter().map(move |it| Drain { kind, name: it.clone(), draining: true }),
        )
    }
}
