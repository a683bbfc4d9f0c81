//! Looks up earlier versions of the table, and the files that it has taken up, in its history.

use std::sync::Arc;

use anyhow::Result;
use rustc_hash::FxHashMap;

use crate::history::TakenFile;
use crate::patch::{Patch, Patches};
use crate::{Change, Publisher, Publishers, Revision, Update};

impl Publishers {
    /// Tells this table's versions from those of another network.
    pub fn id(&self) -> u64 {
        self.history.table_id
    }

    /// Set once changes that came after this version may have been lost with intakes' disks, until the table
    /// is next replaced. The sign is a skipped version: intakes skip past any higher one that an edge shows.
    pub fn lost_after(&self) -> Option<u64> {
        self.history.lost_after
    }

    /// The version that a recent request made, if it made one.
    pub fn version_made_by(&self, request: u64) -> Option<u64> {
        self.history.since(0).find(|step| step.request == request).map(|step| step.version)
    }

    /// The latest version whose publishers have this digest, if it is remembered.
    pub fn version_with(&self, digest: u64) -> Option<u64> {
        let former = || self.history.since(0).find(|step| step.former_digest == digest);
        (self.digest == digest).then_some(self.version).or_else(|| former().map(|step| step.version - 1))
    }

    /// The publishers of an earlier version, if it is remembered. Its generations mean nothing.
    pub fn as_of(&self, version: u64) -> Option<Self> {
        self.rewound(version, &Vec::new())
    }

    /// The publishers of the file with this revision and digest, if the table has had every edit of it.
    pub fn recall_file(&self, revision: &Revision, digest: u64) -> Option<Self> {
        if let Some(taken) = self.taken(revision, digest).filter(|taken| !taken.is_partial) {
            return self.content_of(taken);
        }
        let version =
            self.version_with(digest).filter(|&version| version >= revision.version_in(self.id()))?;
        // Such a file may have been edited back to that version on purpose.
        let is_overtaken = self.copies_since(revision, version + 1).next().is_some();
        self.as_of(version).filter(|_| !is_overtaken)
    }

    pub(crate) fn digest_at(&self, version: u64) -> Option<u64> {
        let digest = self.history.since(version).last().map_or(self.digest, |next| next.former_digest);
        (self.history.earliest..=self.version).contains(&version).then_some(digest)
    }

    /// Whether an earlier table came before this one, as an edge or its first file with any publishers has shown.
    pub fn is_restored(&self) -> bool {
        let first = self.history.files().find(|taken| taken.digest != 0);
        self.history.follows_lost_table || first.is_some_and(|it| it.revision.is_of_another_table(self.id()))
    }

    pub(crate) fn taken(&self, revision: &Revision, digest: u64) -> Option<&TakenFile> {
        self.history.files().rfind(|taken| taken.digest == digest && taken.revision == *revision)
    }

    /// The files taken up at `version` or later, newest first, out of which one with this revision may have been made.
    pub(crate) fn copies_since(&self, revision: &Revision, version: u64) -> impl Iterator<Item = &TakenFile> {
        let recent = self.history.files().rev().take_while(move |taken| taken.version >= version);
        recent.filter(|taken| revision.may_descend_from(&taken.revision))
    }

    pub(crate) fn content_of(&self, taken: &TakenFile) -> Option<Self> {
        self.rewound(taken.version, taken.content.as_ref()?)
    }

    fn rewound(&self, version: u64, then: &Patches) -> Option<Self> {
        self.digest_at(version)?;
        let mut past = Past::new(self);
        self.history.since(version).map(|step| &step.undo).chain([then]).for_each(|undo| past.apply(undo));
        let updates = past.records.into_iter().map(|(id, record)| (id.to_owned(), record));
        Some(Self { version, ..self.with(updates.collect()).ok()? })
    }

    /// These publishers with some replaced, and neither a history nor revoked tokens.
    pub(crate) fn with(&self, updates: Vec<Update>) -> Result<Self> {
        let bare = Self { revoked: Default::default(), history: Default::default(), ..self.clone() };
        bare.updated(self.version, &Change::new(0, updates))
    }
}

/// The records that differ from a table's, on a walk back through its history.
pub(crate) struct Past<'a> {
    table: &'a Publishers,
    records: FxHashMap<&'a str, Option<Arc<Publisher>>>,
}

impl<'a> Past<'a> {
    pub fn new(table: &'a Publishers) -> Self {
        Self { table, records: FxHashMap::default() }
    }

    pub fn apply(&mut self, patches: &'a Patches) {
        for (id, patch) in patches {
            let record = self.records.entry(id).or_insert_with(|| self.table.by_id(id).cloned());
            Patch::apply(patch.as_deref(), id, record);
        }
    }

    pub fn by_id(&self, id: &str) -> Option<&Arc<Publisher>> {
        self.records.get(id).map_or_else(|| self.table.by_id(id), Option::as_ref)
    }
}
