//! What a table keeps of its own past, in order to tell whether a server's copy extends it.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

const ANCESTORS_KEPT: usize = 1 << 16;

/// What a table had when it began or lost changes. It is stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RestorePoint {
    /// The revision ID of its last edit, or the fingerprint of its first file. `None` if it was empty.
    pub(crate) ancestor: Option<u64>,
    /// The network, [resumption](Publishers::resumed_at) and version of the copy that it has adopted since.
    pub(crate) adopted: Option<[u64; 3]>,
}

/// What a change takes over from a backup or a copy, beside its publishers. It is stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Carryover {
    pub(crate) point: RestorePoint,
    /// Both are oldest first.
    pub(crate) requests: Vec<u64>,
    pub(crate) ancestors: Vec<u64>,
}

/// The versions that a table descends from, by the random IDs of their revisions, and the files that it has taken. It is
/// stored.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableAncestry {
    /// The latest, oldest first.
    pub(crate) ids: Arc<VecDeque<u64>>,
    /// The first revision that had the present publishers.
    pub(crate) last_edit: Option<u64>,
    /// Present until the first edit after it.
    pub(crate) point: Option<RestorePoint>,
}

impl TableAncestry {
    pub(crate) fn extend(&mut self, new: impl IntoIterator<Item = u64>) {
        let ids = Arc::make_mut(&mut self.ids);
        ids.extend(new);
        ids.drain(..ids.len().saturating_sub(ANCESTORS_KEPT));
    }

    pub(crate) fn note_loss(&mut self) {
        let point = self.last_edit.map(|id| RestorePoint { ancestor: Some(id), adopted: None });
        self.point = self.point.or(point);
    }
}
