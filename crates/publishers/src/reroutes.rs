//! Notes each version that sends a host's readers to another origin. An edge that is cut off goes on asking the
//! former one, whose pages the publisher no longer changes.

use std::sync::Arc;

use url::Url;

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
        let records = ids.iter().flat_map(|id| [old.by_id(id), self.by_id(id)]).flatten();
        let present =
            records.flat_map(|record| &record.hosts).filter_map(|host| Some((host, origin_of(old, host)?)));
        // A host moves in two steps, between which it has no origin.
        let patches = old.history.steps().flat_map(|step| &step.undo).flat_map(|(_, patch)| patch);
        let past = patches.flat_map(|patch| patch.routes()).filter(|(host, _)| old.by_host(host).is_none());
        let owners = present.chain(past).filter_map(|(host, former)| {
            self.by_host(host)
                .filter(|site| *site.publisher.origin != *former)
                .map(|site| site.publisher.id.clone())
        });
        for id in owners.collect::<Vec<_>>() {
            Arc::make_mut(&mut self.rerouted).insert(id, self.version);
        }
    }
}

fn origin_of<'a>(table: &'a Publishers, host: &str) -> Option<&'a Url> {
    table.by_host(host).map(|site| &*site.publisher.origin)
}
