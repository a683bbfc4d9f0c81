//! Tells a publisher from an earlier one that had the same ID, since the history of purges is kept by ID.

use std::cell::LazyCell;
use std::sync::Arc;

use rustc_hash::FxHashSet;

use crate::patch::{Patch, Patches};
use crate::{Change, Publisher, Publishers};

impl Publishers {
    /// When the ID was last given to a new publisher, in milliseconds since 1970. Each time is later than the last,
    /// whatever the clocks say, since the history tells the publishers apart by it.
    pub fn tenure_began_ms(&self, id: &str) -> u64 {
        self.former.get(id).copied().unwrap_or(0)
    }

    /// The IDs that a publisher has had and lost. Some may be in use again.
    pub fn former_ids(&self) -> impl Iterator<Item = &String> {
        self.former.keys()
    }

    /// Has a change note the time, if it gives a former publisher's ID to a new one.
    pub fn dated(&self, mut change: Change, now_ms: u64) -> Change {
        // A file's own time stays, so that its next hand-over is a later one.
        let is_dated =
            |id: &String| change.former.get(id).is_some_and(|&began| began > self.tenure_began_ms(id));
        let new = self.reusers(&change).filter(|new| !is_dated(&new.id) && !self.has_returned(new));
        let new = Vec::from_iter(new.map(|new| new.id.clone()));
        change.former.extend(
            new.into_iter().map(|id| (id.clone(), now_ms.max(self.tenure_began_ms(&id).saturating_add(1)))),
        );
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
        // Release 0.3.0 noted no former publishers, so only the history shows those that it removed.
        let known = LazyCell::new(|| {
            FxHashSet::from_iter(self.history.steps().flat_map(|step| &step.undo).map(|(id, _)| id))
        });
        let added = change.updates.iter().flat_map(|(_, record)| record);
        added.filter(move |new| {
            self.by_id(&new.id).is_none() && (self.former.contains_key(&new.id) || known.contains(&new.id))
        })
    }

    /// What turns this version back into `old`, out of which `change` made it. An ID that changed hands gets a removal
    /// and then the former record, as it would from two changes, so that the history shows both alike.
    pub(crate) fn undo_of(&self, change: &Change, old: &Self) -> Patches {
        let is_passed_on = |id: &String| {
            self.tenure_began_ms(id) > old.tenure_began_ms(id) && self.by_id(id).and(old.by_id(id)).is_some()
        };
        let edited = change.updates.iter().map(|(id, _)| id).filter(|id| !is_passed_on(id));
        let mut undo = self.patches_to(old, edited);
        for former in change.former.keys().filter(|id| is_passed_on(id)).filter_map(|id| old.by_id(id)) {
            undo.extend([None, Some(Patch::between(None, former))].map(|patch| (former.id.clone(), patch)));
        }
        undo
    }

    /// The IDs that have been given to new publishers after `version`, as far as the history shows.
    pub(crate) fn reused_since(&self, version: u64) -> impl Iterator<Item = &String> {
        let added =
            self.history.since(version).flat_map(|step| &step.undo).filter(|(_, former)| former.is_none());
        added.map(|(id, _)| id).filter(|id| self.tenure_began_ms(id) > 0)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_that_was_removed_with_no_note_of_it_is_known_as_reused() {
        let line = br#"{"id": "a", "hosts": ["a.example"], "origin": "http://origin.example"}"#;
        let record = crate::PublishersFile::parse(line).unwrap().publishers.by_id("a").cloned();
        let [add, remove] = [record, None].map(|record| Change::new(0, vec![("a".into(), record)]));
        let table = Publishers::default().after(1, &add).unwrap().after(2, &remove).unwrap();
        let table = table.after(3, &table.dated(add.clone(), 77)).unwrap();
        assert_eq!(table.tenure_began_ms("a"), 77);

        // The next to give it away has a slower clock.
        let table = table.after(4, &remove).unwrap();
        assert_eq!(table.after(5, &table.dated(add, 50)).unwrap().tenure_began_ms("a"), 78);
    }
}
