//! Keeps track of who once had an ID or a host. The history of purges is kept by ID, and must tell each owner from the next.

use std::sync::Arc;

use larkspur_keys::Host;

use crate::checksum::stored_bytes;
use crate::families::joined;
use crate::former::{FormerHost, FormerPublisher};
use crate::{Change, Publisher, Publishers, TokenHash};

impl Publishers {
    /// When the ID was last given to a new publisher, in milliseconds since 1970. Each time is later than the last,
    /// whatever the clocks say, since the history tells the publishers apart by it.
    pub fn ownership_began_ms(&self, id: &str) -> u64 {
        self.former_publishers.get(id).map_or(0, |former| former.reused_at_ms)
    }

    /// The IDs that a publisher has had and lost. Some may be in use again.
    pub fn former_ids(&self) -> impl Iterator<Item = &String> {
        self.former_publishers.iter().map(|former| &former.id)
    }

    /// Whether that publisher has or had this host, or a wildcard over it.
    pub fn may_have_had(&self, id: &str, host: &Host) -> bool {
        host.wildcards().chain([host.clone()]).any(|name| {
            let former = self.former_hosts.get(name.as_str());
            former.is_some_and(|former| former.owners.iter().any(|owner| owner == id))
                || self.listed(name.as_str()).is_some_and(|site| site.publisher.id == id)
        })
    }

    /// Has a change note the time, if it gives a former publisher's ID to a new one.
    pub fn dated(&self, mut change: Change, now_ms: u64) -> Change {
        let has_returned =
            |new: &Publisher| self.stopped_tokens(&new.id).iter().any(|it| new.token(it).is_some());
        let dated = self.reusers(&change).filter(|new| !has_returned(new)).map(|new| FormerPublisher {
            id: new.id.clone(),
            reused_at_ms: now_ms.max(self.ownership_began_ms(&new.id).saturating_add(1)),
            stopped_tokens: Vec::new(),
        });
        let dated = Vec::from_iter(dated);
        change.former_publishers.extend(dated);
        change
    }

    /// The publishers that a change adds under an ID that was used before.
    pub(crate) fn reusers<'a>(&'a self, change: &'a Change) -> impl Iterator<Item = &'a Arc<Publisher>> {
        let kept = change.updates.iter().flat_map(|(_, record)| record);
        kept.filter(|new| self.by_id(&new.id).is_none() && self.former_publishers.get(&new.id).is_some())
    }

    pub(crate) fn stopped_tokens(&self, id: &str) -> &[TokenHash] {
        self.former_publishers.get(id).map_or(&[], |former| &former.stopped_tokens)
    }

    /// `change` has made this version out of `old`.
    pub(crate) fn note_departures(&mut self, old: &Self, change: &Change) {
        for (id, new) in &change.updates {
            let was = old.by_id(id);
            for host in old.host_edit(id, new.as_deref()).removed {
                if let Some(was) = was
                    && self.listed(host).is_none_or(|site| site.publisher.id != *id)
                {
                    self.note_former_host(FormerHost::new(host, id, was.origin.as_str()));
                }
            }
            let stopped_tokens = match (was, new) {
                (Some(was), None) => {
                    let own = was.nested_tokens().into_iter().filter(|it| !self.is_revoked(it));
                    // The change may be a backup's, which lists tokens that this table never had.
                    joined(self.stopped_tokens(id), &Vec::from_iter(own))
                }
                _ if !old.stopped_tokens(id).is_empty() => Vec::new(),
                _ => continue,
            };
            self.note_former_publisher(FormerPublisher { id: id.clone(), reused_at_ms: 0, stopped_tokens });
        }
    }

    /// The time only ever rises.
    pub(crate) fn note_former_publisher(&mut self, mut former: FormerPublisher) {
        former.reused_at_ms = former.reused_at_ms.max(self.ownership_began_ms(&former.id));
        self.record_bytes += stored_bytes(&former);
        self.record_bytes -= self.former_publishers.replace(former).map_or(0, |old| stored_bytes(&old));
    }

    /// Earlier owners stay on record.
    pub(crate) fn note_former_host(&mut self, mut former: FormerHost) {
        if let Some(mut old) = self.former_hosts.remove(&former.name) {
            self.record_bytes -= stored_bytes(&old);
            old.owners.retain(|owner| !former.owners.contains(owner));
            former.owners.splice(..0, old.owners);
        }
        self.record_bytes += stored_bytes(&former);
        self.former_hosts.insert(former);
    }
}
