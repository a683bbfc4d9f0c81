//! What recent changes replaced, and which files they came from. By it an intake tells an edited file from an
//! old one, and a retry from a new request.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Revision;
use crate::patch::{self, Patches};

/// The most steps, and the most files.
const MAX_ENTRIES: usize = 4096;
/// For the steps' patches, and as much again for the files'.
const MAX_BYTES: usize = 24 << 20;
/// What an entry takes apart from its patches, at most.
const ENTRY_BYTES: usize = 160;

#[derive(Serialize, Deserialize)]
pub(crate) struct Step {
    /// The version that the change made.
    pub version: u64,
    pub request: u64,
    pub former_digest: u64,
    /// Turns each publisher that it touched back into what it was.
    pub undo: Patches,
}

/// A file whose edits the table has had.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct TakenFile {
    /// The version that took it up.
    pub version: u64,
    /// The [`crate::Baseline::holder`] that proposed it, or zero.
    pub holder: u64,
    pub revision: Revision,
    pub digest: u64,
    /// An earlier copy of it had edits that this one lacks. Those stayed in force, and `content` has them too.
    pub is_partial: bool,
    /// Turns that version into the file, until it is forgotten.
    pub content: Option<Patches>,
}

#[derive(Clone, Default)]
pub(crate) struct History {
    steps: Recent<Step>,
    files: Recent<TakenFile>,
    /// Versions before this one are forgotten.
    pub earliest: u64,
    /// The first change's request. It tells this table's versions from another network's.
    pub table_id: u64,
    /// Whether any change has been more than the takeover of an intake's file.
    pub is_edited: bool,
    /// Whether a loss was reported before any edit, so that the lost changes were an earlier table's.
    pub follows_lost_table: bool,
    /// See [`crate::Publishers::lost_after`].
    pub lost_after: Option<u64>,
}

impl History {
    pub fn push(&mut self, step: Step) {
        if let Some(forgotten) = self.steps.push(step) {
            self.earliest = self.earliest.max(forgotten);
        }
    }

    pub fn push_file(&mut self, file: TakenFile) {
        self.files.push(file);
    }

    /// The steps that came after `version`, newest first.
    pub fn since(&self, version: u64) -> impl Iterator<Item = &Step> {
        self.steps().rev().take_while(move |step| step.version > version)
    }

    /// Oldest first.
    pub fn steps(&self) -> impl DoubleEndedIterator<Item = &Step> {
        self.steps.entries.iter().map(Arc::as_ref)
    }

    /// Oldest first.
    pub fn files(&self) -> impl DoubleEndedIterator<Item = &TakenFile> {
        self.files.entries.iter().map(Arc::as_ref)
    }

    /// The most that it takes in a snapshot.
    pub fn bytes(&self) -> usize {
        self.steps.bytes
            + self.files.bytes
            + ENTRY_BYTES * (self.steps.entries.len() + self.files.entries.len())
    }
}

trait Entry {
    fn version(&self) -> u64;
    fn patch_bytes(&self) -> usize;
    fn without_patches(&self) -> Self;
}

/// The latest entries, of which the oldest lose their patches first.
struct Recent<T> {
    entries: VecDeque<Arc<T>>,
    /// So many at the front have lost their patches.
    bare: usize,
    bytes: usize,
}

impl<T: Entry> Recent<T> {
    /// Returns the newest version whose patches this drops.
    fn push(&mut self, entry: T) -> Option<u64> {
        self.bytes += entry.patch_bytes();
        self.entries.push_back(Arc::new(entry));
        let (mut forgotten, is_full) = (None, self.entries.len() > MAX_ENTRIES);
        while self.bytes > MAX_BYTES || is_full && self.bare == 0 {
            let oldest = &mut self.entries[self.bare];
            self.bytes -= oldest.patch_bytes();
            forgotten = Some(oldest.version());
            *oldest = Arc::new(oldest.without_patches());
            self.bare += 1;
        }
        if is_full {
            self.entries.pop_front();
            self.bare -= 1;
        }
        forgotten
    }
}

impl<T> Clone for Recent<T> {
    fn clone(&self) -> Self {
        Self { entries: self.entries.clone(), ..*self }
    }
}

impl<T> Default for Recent<T> {
    fn default() -> Self {
        Self { entries: VecDeque::new(), bare: 0, bytes: 0 }
    }
}

impl Entry for Step {
    fn version(&self) -> u64 {
        self.version
    }

    fn patch_bytes(&self) -> usize {
        patch::weight(&self.undo)
    }

    fn without_patches(&self) -> Self {
        Self { undo: Vec::new(), ..*self }
    }
}

impl Entry for TakenFile {
    fn version(&self) -> u64 {
        self.version
    }

    fn patch_bytes(&self) -> usize {
        self.content.as_ref().map_or(0, patch::weight)
    }

    fn without_patches(&self) -> Self {
        Self { revision: self.revision.clone(), content: None, ..*self }
    }
}
