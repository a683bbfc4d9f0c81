//! Tells a publisher from an earlier one that had the same ID, since the history of purges is kept by ID.

use std::sync::Arc;

use crate::{Change, Publisher, Publishers};

impl Publishers {
    /// Purges under this ID from before this time, in milliseconds since 1970, are a former publisher's.
    pub fn tenure_began_ms(&self, id: &str) -> u64 {
        self.former.get(id).copied().unwrap_or(0)
    }

    /// Has a change note the time, if it gives a former publisher's ID to a new one.
    pub fn dated(&self, mut change: Change, now_ms: u64) -> Change {
        // Unless this is a restore, the former publisher could purge until now, whenever the file was edited.
        let reused = change.former.values_mut().filter(|began| **began > 0 && !change.is_takeover);
        reused.for_each(|began| *began = now_ms.max(*began));
        let new: Vec<_> =
            self.reusers(&change).filter(|new| !self.has_returned(new)).map(|new| new.id.clone()).collect();
        change.former.extend(new.into_iter().map(|id| (id, now_ms)));
        change
    }

    /// A publisher that comes back with a token that it had is the same one.
    fn has_returned(&self, publisher: &Publisher) -> bool {
        let mut undone = self.history.since(0).flat_map(|step| &step.undo);
        let removal = undone.find(|(id, _)| *id == publisher.id).and_then(|(_, it)| it.as_ref());
        removal.is_some_and(|patch| patch.tokens().any(|token| publisher.tokens.contains(&token)))
    }

    /// The publishers that a change adds under an ID that was used before.
    pub(crate) fn reusers<'a>(&'a self, change: &'a Change) -> impl Iterator<Item = &'a Arc<Publisher>> {
        let added = change.updates.iter().flat_map(|(_, record)| record);
        added.filter(|new| self.by_id(&new.id).is_none() && self.former.contains_key(&new.id))
    }

    /// The entries of `other` that say more than this table's.
    pub(crate) fn former_lacked<'a>(&self, other: &'a Self) -> impl Iterator<Item = (&'a String, &'a u64)> {
        other.former.iter().filter(|&(id, began)| self.former.get(id) < Some(began))
    }

    pub(crate) fn note_former(&mut self, id: &str, began_ms: u64) {
        let noted = Arc::make_mut(&mut self.former).entry(id.to_owned()).or_default();
        *noted = began_ms.max(*noted);
    }
}
