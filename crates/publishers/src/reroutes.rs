//! Notes each version that sends a host's readers to another origin. An edge that is cut off goes on asking the
//! former one, whose pages the publisher no longer changes.

use std::collections::BTreeSet;
use std::sync::Arc;

use larkspur_keys::Host;
use rustc_hash::FxHashSet;

use crate::checksum::checksum;
use crate::former::FormerHost;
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

    /// The publishers for which it is later than this version.
    pub fn rerouted_after(&self, version: u64) -> impl Iterator<Item = &String> {
        let later = self.rerouted.iter().filter(move |&(_, &at)| at > version);
        later.map(|(id, _)| id).filter(|id| self.by_id(id).is_some())
    }

    /// `change` has made this version out of `old`.
    pub(crate) fn note_reroutes(&mut self, old: &Self, change: &Change) {
        let is_routed_anew = |id: &str| self.entry(id).is_none_or(|entry| entry.since == self.version);
        let ids = change.updates.iter().map(|(id, _)| id).filter(|id| is_routed_anew(id));
        let edits = ids.map(|id| old.host_edit(id, self.by_id(id).map(|new| &**new)));
        // Each is a host, with a publisher that had it and the checksum of that one's origin.
        let (mut routes, mut added) = (Vec::new(), Vec::new());
        for host in edits.flat_map(|edit| edit.removed.into_iter().chain(edit.added).chain(edit.kept)) {
            match old.by_host(host).map(|site| site.publisher) {
                Some(owner) => routes.push((host, &owner.id, Some(checksum(&owner.origin.as_str())))),
                None => added.push(host),
            }
        }
        // A host moves in two steps, between which it has no origin.
        let former = old.former_hosts_overlapping(&added).filter(|(host, _)| old.by_host(host).is_none());
        routes.extend(former.filter_map(|(host, former)| Some((host, former.owners.last()?, former.origin))));
        let graces =
            Vec::from_iter(routes.iter().flat_map(|route| self.graces_passed_on(old, route.0, route.1)));
        let versions = routes.into_iter().filter_map(|(host, former_owner, former_origin)| {
            let owner = self.by_host(host)?.publisher;
            let is_same_origin = former_origin == Some(checksum(&owner.origin.as_str()));
            // An edge may not even have had the former owner's last change.
            let version = if is_same_origin { old.rerouted_at(former_owner) } else { self.version };
            (version > self.rerouted_at(&owner.id)).then(|| (version, owner.id.clone()))
        });
        let restored = change.rerouted.iter().map(|id| (self.version, id.clone()));
        for (version, id) in BTreeSet::from_iter(versions.chain(restored)) {
            Arc::make_mut(&mut self.rerouted).insert(id, version);
        }
        graces.into_iter().for_each(|(id, grace)| self.note_grace(&id, grace));
    }

    /// Each former host that shares readers with one of these, and the narrower name of the two.
    fn former_hosts_overlapping<'a>(
        &'a self,
        hosts: &[&'a String],
    ) -> impl Iterator<Item = (&'a String, &'a FormerHost)> {
        let is_any = self.former_hosts.len() > 0;
        let over = hosts.iter().filter(move |_| is_any).flat_map(move |&host| {
            let wildcards = Vec::from_iter(Host::parse_pattern(host).iter().flat_map(Host::wildcards));
            let wider = wildcards.into_iter().filter_map(|name| self.former_hosts.get(name.as_str()));
            wider.chain(self.former_hosts.get(host)).map(move |former| (host, former))
        });
        // Only a new wildcard costs a pass over every former host.
        let suffixes = FxHashSet::from_iter(hosts.iter().filter_map(|host| host.strip_prefix('*')));
        let beneath = self.former_hosts.iter().take(if suffixes.is_empty() { 0 } else { usize::MAX });
        let beneath = beneath
            .filter(move |it| it.name.match_indices('.').any(|(at, _)| suffixes.contains(&it.name[at..])));
        over.chain(beneath.map(|former| (&former.name, former)))
    }
}
