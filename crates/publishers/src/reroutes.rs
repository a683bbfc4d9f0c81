//! Notes each version that sends a host's readers to another origin. An edge that is cut off goes on asking the
//! former one, whose pages the publisher no longer changes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use larkspur_keys::Host;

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
        // A host moves in two steps, between which it has no origin. Before them it may have been under a wildcard.
        let mut uncovered = BTreeMap::<_, Vec<_>>::new();
        for host in hosts().filter(|host| old.by_host(host).is_none()) {
            for wildcard in Host::parse_pattern(host).iter().flat_map(Host::wildcards) {
                uncovered.entry(wildcard.as_str().to_owned()).or_default().push(host);
            }
        }
        let patches = old.history.steps().flat_map(|step| &step.undo);
        let routes =
            patches.flat_map(|(id, patch)| patch.iter().flat_map(|it| it.routes()).map(move |it| (id, it)));
        let past = routes.flat_map(|(id, (name, origin))| {
            let itself = Some(name).filter(|name| old.by_host(name).is_none());
            let beneath = uncovered.get(name).into_iter().flatten().copied();
            itself.into_iter().chain(beneath).map(move |host| (host, id, origin))
        });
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
