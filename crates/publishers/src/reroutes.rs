//! Notes each version that sends a host's readers to another origin. An edge that is cut off goes on asking the
//! former one, whose pages the publisher no longer changes.

use std::collections::BTreeSet;
use std::sync::Arc;

use larkspur_keys::Host;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{Change, Publishers};

impl Publishers {
    /// An edge with an earlier version may ask a former origin for one of this publisher's hosts. Zero if none can.
    pub fn rerouted_at(&self, id: &str) -> u64 {
        self.rerouted.get(id).copied().unwrap_or(0)
    }

    /// The newest of those, of any publisher.
    pub fn last_rerouted_at(&self) -> u64 {
        self.rerouted.values().copied().max().unwrap_or(0)
    }

    /// The publishers for which it is later than in `old`.
    pub fn rerouted_since<'a>(&'a self, old: &'a Self) -> impl Iterator<Item = &'a String> {
        let later = self.rerouted.iter().filter(|&(id, &version)| version > old.rerouted_at(id));
        later.map(|(id, _)| id).filter(|id| self.by_id(id).is_some())
    }

    /// Whether a remembered change took this host, or a wildcard over it, from that publisher. One that still has the
    /// wildcard had the host until another listed it.
    pub fn may_have_had(&self, id: &str, host: &Host) -> bool {
        let names = Vec::from_iter(host.wildcards().chain([host.clone()]));
        let patches = self.history.steps().flat_map(|step| &step.undo).filter(|(former, _)| former == id);
        let routes = patches.flat_map(|(_, patch)| patch).flat_map(|patch| patch.routes());
        let present = self.by_id(id).into_iter().flat_map(|record| &record.hosts);
        let mut held = routes.map(|(name, _)| name).chain(present);
        held.any(|held| names.iter().any(|name| name.as_str() == held))
    }

    /// `change` has made this version out of `old`.
    pub(crate) fn note_reroutes(&mut self, old: &Self, change: &Change) {
        let is_routed_anew = |id: &str| self.entry(id).is_none_or(|entry| entry.since == self.version);
        let ids: Vec<_> = change.updates.iter().map(|(id, _)| id).filter(|id| is_routed_anew(id)).collect();
        if ids.is_empty() {
            return;
        }
        let records = || ids.iter().flat_map(|id| [old.by_id(id), self.by_id(id)]).flatten();
        let hosts = || records().flat_map(|record| &record.hosts);
        let present = hosts().filter_map(|host| {
            let former = old.by_host(host)?.publisher;
            Some((host, &former.id, &*former.origin))
        });
        // A host moves in two steps, between which it has no origin.
        let added = Added::new(hosts().filter(|host| old.by_host(host).is_none()));
        let steps = old.history.steps().filter(|_| !added.by_name.is_empty());
        let patches = steps.flat_map(|step| &step.undo).filter_map(|(id, patch)| Some((id, patch.as_ref()?)));
        let routes =
            patches.flat_map(|(id, patch)| patch.routes().map(move |(name, origin)| (name, id, origin)));
        let past = routes
            .flat_map(|(name, id, origin)| {
                added.sharing_readers_with(name).map(move |host| (host, id, origin))
            })
            .filter(|(host, ..)| old.by_host(host).is_none());
        let versions = present.chain(past).filter_map(|(host, former_owner, former_origin)| {
            let owner = self.by_host(host)?.publisher;
            // An edge may not even have had the former owner's last change.
            let version =
                if *owner.origin == *former_origin { old.rerouted_at(former_owner) } else { self.version };
            (version > self.rerouted_at(&owner.id)).then(|| (version, owner.id.clone()))
        });
        for (version, id) in BTreeSet::from_iter(versions) {
            Arc::make_mut(&mut self.rerouted).insert(id, version);
        }
    }
}

/// The hosts and wildcards that a change gives an origin, where they had none. Every host that was ever dropped is held
/// against them, also when a start replays a thousand changes, so that must take no parsing.
struct Added<'a> {
    /// Each under its own name, and under every wildcard that covers it.
    by_name: FxHashMap<String, Vec<&'a String>>,
    /// What follows the star of each wildcard.
    suffixes: FxHashSet<&'a str>,
}

impl<'a> Added<'a> {
    fn new(hosts: impl Iterator<Item = &'a String>) -> Self {
        let mut added = Self { by_name: FxHashMap::default(), suffixes: FxHashSet::default() };
        for host in hosts {
            let parsed = Host::parse_pattern(host);
            let wildcards = parsed.iter().flat_map(Host::wildcards).map(|it| it.as_str().to_owned());
            wildcards
                .chain([host.clone()])
                .for_each(|name| added.by_name.entry(name).or_default().push(host));
            added.suffixes.extend(host.strip_prefix('*'));
        }
        added
    }

    /// The narrower of `name` and each added one that overlaps it.
    fn sharing_readers_with(&self, name: &'a String) -> impl Iterator<Item = &'a String> {
        let is_beneath = !self.suffixes.is_empty()
            && name.match_indices('.').any(|(at, _)| self.suffixes.contains(&name[at..]));
        self.by_name.get(name).into_iter().flatten().copied().chain(is_beneath.then_some(name))
    }
}
