//! The *copy* of the table that a server keeps on its disk: a snapshot and the changes since, as they were sent to it.
//!
//! Their secret parts are sealed, so only intakes can read a copy. They take changes back from one after a loss.

use bytes::Bytes;
use larkspur_base::NetworkId;
use larkspur_credentials::IntakeKeys;
use serde::{Deserialize, Serialize};

use crate::entry::{Base, TableEntry};
use crate::log::TableLog;
use crate::proof::EntryProof;
use crate::rules::RevisionId;

/// Names a copy by its last entry. Those of later networks compare higher.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CopyLabel {
    pub network: NetworkId,
    pub revision: RevisionId,
}

/// How far a copy has been written.
#[derive(Clone, Copy, Debug)]
pub struct CopyEnd {
    pub label: CopyLabel,
    /// Its snapshot's, which differs under another intake key. `None` if nothing may be appended.
    proof: Option<EntryProof>,
}

/// What brings a server's copy up to date.
pub enum CopyWrite {
    Append(Vec<Bytes>, CopyEnd),
    Replace(Vec<Bytes>, CopyEnd),
    /// The table is not known to descend from the copy, which must be kept until an intake has seen it.
    SetAside,
}

impl CopyEnd {
    /// Of a copy that was read from a disk, where its end may be torn. `None` if it has no entry.
    pub fn of(copy: Bytes) -> Option<Self> {
        let last = TableEntry::decode_proven(copy).last()?;
        Some(Self { label: label_of(&last)?, proof: None })
    }

    pub(crate) fn begins_with(self, snapshot: &TableEntry) -> bool {
        self.proof == snapshot.proof
    }

    /// For a copy to which a write has failed.
    pub fn torn(self) -> Self {
        Self { proof: None, ..self }
    }
}

fn label_of(entry: &TableEntry) -> Option<CopyLabel> {
    Some(CopyLabel { network: entry.proof?.network, revision: entry.revision })
}

impl TableLog {
    pub(crate) fn next_write(&self, end: Option<CopyEnd>) -> Option<CopyWrite> {
        let (snapshot, last) = (self.snapshot()?, self.whole().next_back()?);
        let held = end.map(|end| end.label.revision);
        let unwritten = held.map(|held| self.between(held, u64::MAX)).unwrap_or_default();
        let extends = |held| {
            held == last.revision
                || held == snapshot.revision
                || unwritten.first().is_some_and(|next| next.base == Base::Revision(held))
        };
        if !held.is_none_or(extends) {
            return Some(CopyWrite::SetAside);
        }
        let parts = |entries: Vec<&TableEntry>| entries.iter().flat_map(|it| it.encode(false)).collect();
        let new_end = CopyEnd { label: label_of(last)?, proof: snapshot.proof };
        match end.is_some_and(|end| end.begins_with(snapshot)) {
            true => (!unwritten.is_empty()).then(|| CopyWrite::Append(parts(unwritten), new_end)),
            false if snapshot.sealed.is_empty() => None,
            false => Some(CopyWrite::Replace(parts(self.whole().collect()), new_end)),
        }
    }
}

/// The entries of a copy, with their secret parts, provided that intakes made each and that they lead to `label`
/// with no gap.
pub fn open_copy(copy: Bytes, label: CopyLabel, keys: &IntakeKeys) -> Option<Vec<TableEntry>> {
    let opened = TableEntry::decode_proven(copy).map(|entry| entry.unsealed(keys));
    let entries: Vec<_> = opened.collect::<Option<_>>()?;
    let is_run = entries.windows(2).all(|pair| pair[1].follows(pair[0].revision));
    (is_run && entries.first()?.is_snapshot() && label_of(entries.last()?)? == label).then_some(entries)
}
