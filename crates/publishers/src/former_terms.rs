//! What a server that is cut off may go on doing by an earlier version of the table, even after its lease has ended. A
//! change is in force only once that is over.
//!
//! It is read from the table as it now is, and never from what one try has changed. So a request that is repeated, at
//! any intake, waits for the same servers.

use rustc_hash::FxHashSet;

use crate::{FormerGrace, Operation, Publishers};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct FormerTerms {
    /// An edge with an earlier version may ask a former origin.
    pub rerouted_at: u64,
    pub graces: Vec<FormerGrace>,
}

impl FormerTerms {
    /// Leaves out what only changes after `version` wait for.
    fn new(
        version: u64,
        reroutes: impl Iterator<Item = u64>,
        all: impl Iterator<Item = FormerGrace>,
    ) -> Self {
        let mut graces = Vec::new();
        all.for_each(|it| FormerGrace { version: it.version.min(version), ..it }.add_to(&mut graces));
        Self { rerouted_at: reroutes.max().unwrap_or(0).min(version), graces }
    }
}

impl Publishers {
    /// Those of the publishers whose hosts, origin or grace these operations name. Changes of origin up to `routes_done`
    /// may be left out.
    pub fn former_terms_of(&self, operations: &[Operation], routes_done: u64) -> FormerTerms {
        let (mut routed, mut graces) = (FxHashSet::default(), Vec::new());
        for operation in operations {
            let (id, is_routed) = match operation {
                Operation::Add(publisher) | Operation::Put(publisher) => (&publisher.id, true),
                Operation::Remove { id } => (id, true),
                Operation::Set { id, fields } if fields.hosts.is_some() || fields.origin.is_some() => {
                    (id, true)
                }
                Operation::Set { id, fields } if fields.serve_stale_s.is_some() => (id, false),
                _ => continue,
            };
            routed.extend(is_routed.then_some(id));
            graces.extend(self.former_graces(id));
        }
        let own = routed.iter().filter(|id| self.by_id(id).is_some()).map(|id| self.rerouted_at(id));
        let heirs = self.heirs_rerouted_at(&routed, routes_done);
        FormerTerms::new(self.version, own.chain(heirs), graces.into_iter())
    }

    /// A wildcard's owner can inherit a host from these publishers, and with it a wait.
    fn heirs_rerouted_at(&self, ids: &FxHashSet<&String>, routes_done: u64) -> Option<u64> {
        // Only a change of origin that is still open costs a pass over the former hosts.
        if ids.is_empty() || self.last_rerouted_at() <= routes_done {
            return None;
        }
        let was_theirs =
            |name| self.former_hosts.get(name).is_some_and(|it| it.owners.iter().any(|id| ids.contains(id)));
        let hosts = self.unlisted.iter().filter(|host| host.version > routes_done && was_theirs(&host.name));
        hosts
            .filter_map(|it| Some(self.rerouted_at(&self.by_host(&it.name)?.publisher.id).min(it.version)))
            .max()
    }

    /// Those of every publisher that this version may have changed.
    pub fn former_terms_ended_by(&self, version: u64) -> FormerTerms {
        let is_changed = |id: &String| self.entry(id).is_some_and(|entry| entry.since >= version);
        let reroutes = self.rerouted.iter().filter(|(id, _)| is_changed(id)).map(|(_, &at)| at);
        let graces = self.former_graces.iter().flat_map(|(id, graces)| {
            graces.iter().copied().filter(move |grace| grace.version >= version || is_changed(id))
        });
        FormerTerms::new(version, reroutes, graces)
    }

    /// What a server that gets no later version may serve stale by.
    pub fn all_graces(&self) -> Vec<FormerGrace> {
        let mut graces = self.all_former_terms().graces;
        if let Some(seconds) = self.serving_stale.iter().filter_map(|it| it.publisher.serve_stale_s).max() {
            FormerGrace { version: self.version, seconds }.add_to(&mut graces);
        }
        graces
    }

    pub fn all_former_terms(&self) -> FormerTerms {
        let reroutes = self.rerouted_after(0).map(|id| self.rerouted_at(id));
        FormerTerms::new(self.version, reroutes, self.former_graces.values().flatten().copied())
    }
}
