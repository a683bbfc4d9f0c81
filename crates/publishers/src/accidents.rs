//! Refuses an edit by hand or by a program that looks like an accident. Such a file does not show what it was made
//! from or where it ends, so these checks only ever refuse: they never choose what an edit means.

use anyhow::{Result, bail, ensure};
use rustc_hash::FxHashSet;

use crate::recall::Past;
use crate::three_way::{differences, names};
use crate::{Publishers, Update};

/// The most publishers that one edit may remove.
const MAX_REMOVALS: usize = 100;

pub(crate) struct Edit<'a> {
    pub table: &'a Publishers,
    pub before: &'a Publishers,
    pub after: &'a Publishers,
    /// Its records that the table does not have yet.
    pub updates: &'a [Update],
}

/// What shows whether a file was cut short.
pub(crate) enum End<'a> {
    Marked,
    /// The lines of the last file and of the new one.
    ShownByOrder(&'a Publishers, &'a Publishers),
    Unknown,
}

impl Edit<'_> {
    pub fn refuse_mass_removal(&self, end: End) -> Result<()> {
        let removals: Vec<_> = self.updates.iter().filter(|(_, new)| new.is_none()).cloned().collect();
        let count = removals.len();
        let may_lack_end = || match end {
            End::Marked => false,
            End::ShownByOrder(before, after) => self.lacks_end((before, after), count),
            End::Unknown => true,
        };
        ensure!(
            count == 0 || count <= MAX_REMOVALS && !may_lack_end(),
            "it would remove {count} publisher{} ({}), as if it were cut short or an old copy",
            if count == 1 { "" } else { "s" },
            names(&removals)
        );
        Ok(())
    }

    fn lacks_end(&self, (before, after): (&Publishers, &Publishers), removals: usize) -> bool {
        let last = before.iter().filter(|old| self.table.by_id(&old.id).is_some()).last();
        let is_renamed =
            removals == 1 && after.iter().last().is_some_and(|new| before.by_id(&new.id).is_none());
        last.is_some_and(|last| after.by_id(&last.id).is_none()) && !is_renamed
    }

    /// An old copy, edited or not, has every publisher that has changed since as it was then. The file was made after
    /// the changes up to `known_until`, and no copy of it has had those after `had_until`.
    pub fn refuse_old_copy(&self, known_until: u64, had_until: u64) -> Result<()> {
        let edited: FxHashSet<&str> = self.updates.iter().map(|(id, _)| &**id).collect();
        let (mut past, mut unlike, mut undoes_any) = (Past::new(self.table), FxHashSet::default(), false);
        for step in self.table.history.since(known_until.max(self.table.history.earliest)) {
            past.apply(&step.undo);
            for (id, _) in &step.undo {
                let [was, held, now] = [self.before, self.after, self.table].map(|it| it.by_id(id));
                let apart = differences(held, past.by_id(id));
                // A change that never reached this file says nothing about its age.
                let is_as_then =
                    apart.is_subset(&differences(was, now)) && apart.is_disjoint(&differences(was, held));
                _ = if is_as_then { unlike.remove(id) } else { unlike.insert(id) };
                undoes_any |= edited.contains(&**id) && step.version <= had_until;
            }
            if undoes_any && unlike.is_empty() {
                let (version, names) = (step.version, names(&step.undo));
                bail!("it would undo version {version}, which changed {names}, as if it were an old copy");
            }
        }
        Ok(())
    }
}
