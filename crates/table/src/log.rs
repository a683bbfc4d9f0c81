use std::collections::VecDeque;
use std::sync::Arc;

use larkspur_base::timing::TABLE_CHANGES_KEPT_FOR;
use larkspur_base::{NetworkId, Roster};
use larkspur_credentials::IntakeKeys;
use larkspur_types::{Time, reports_loss, reports_own_loss};

use crate::entry::{Base, TableEntry};
use crate::rules::RevisionId;

/// A new snapshot is made after so many changes, or once they outweigh both the last one and `SMALL_BYTES`.
const MAX_CHANGES: usize = 1024;
/// So much of the changes below the snapshot is kept, for nodes that are only a little behind.
const SMALL_BYTES: usize = 64 << 10;

/// The chosen table as a node holds it: a snapshot, and a run of changes that reaches back at least to it.
#[derive(Clone, Debug, Default)]
pub(crate) struct TableLog {
    snapshot: Option<TableEntry>,
    changes: VecDeque<TableEntry>,
    trim_at: Option<Time>,
    /// The newest that any entry has had.
    roster: Option<Arc<Roster>>,
}

impl TableLog {
    pub fn newest(&self) -> RevisionId {
        self.changes.back().or(self.snapshot.as_ref()).map(|entry| entry.revision).unwrap_or_default()
    }

    pub fn snapshot(&self) -> Option<&TableEntry> {
        self.snapshot.as_ref()
    }

    pub fn drop_sealed(&mut self) {
        self.snapshot.iter_mut().for_each(TableEntry::drop_sealed);
    }

    pub fn roster(&self) -> Option<&Arc<Roster>> {
        self.roster.as_ref()
    }

    pub fn bytes(&self) -> usize {
        self.snapshot
            .iter()
            .chain(&self.changes)
            .map(|entry| entry.encoded_bytes(true) + entry.sealed.len())
            .sum()
    }

    /// Takes a run of entries, of which only the first can be a snapshot, as far as it leads to newer ones.
    pub fn extend(&mut self, entries: Vec<TableEntry>) {
        let is_run = entries.windows(2).all(|pair| pair[1].follows(pair[0].revision));
        if !is_run || entries.last().is_none_or(|last| last.revision <= self.newest()) {
            return;
        }
        for entry in entries {
            if entry.is_snapshot() {
                *self = Self { roster: entry.roster.clone(), snapshot: Some(entry), ..Self::default() };
            } else if entry.follows(self.newest()) {
                self.roster = entry.roster.clone().or(self.roster.take());
                self.changes.push_back(entry);
            }
        }
    }

    /// Signs the entries that are new since the last call.
    pub fn sign(&mut self, network: NetworkId, keys: &IntakeKeys) {
        let is_new = |entry: &&mut TableEntry| entry.proof.is_none();
        let changes = self.changes.iter_mut().rev().take_while(is_new);
        changes.chain(self.snapshot.iter_mut().filter(is_new)).for_each(|entry| entry.sign(network, keys));
    }

    /// The newest entry up to this version.
    pub fn newest_through(&self, version: u64) -> Option<&TableEntry> {
        self.changes.iter().rev().chain(&self.snapshot).find(|entry| entry.version() <= version)
    }

    /// Whether `version`, which is this table's, was passed over, and no skip has reported such a loss since.
    pub fn hides_loss_of(&self, version: u64) -> bool {
        let mut later = self.changes_above(version);
        later.clone().next().is_some_and(|next| base_version(next) < version)
            && later.all(|change| !reports_own_loss(base_version(change), change.version()))
    }

    /// Whether a skip since the snapshot has reported a loss, and gone past `version`. Earlier changes do not count,
    /// since a server may never have had them.
    pub fn has_reported_loss_of(&self, version: u64) -> bool {
        let since = version.max(self.snapshot.as_ref().map_or(0, TableEntry::version));
        self.changes_above(since).any(|change| reports_loss(base_version(change), change.version()))
    }

    fn changes_above(&self, version: u64) -> std::collections::vec_deque::Iter<'_, TableEntry> {
        self.changes.range(self.changes.partition_point(|change| change.version() <= version)..)
    }

    /// The snapshot and the changes since.
    pub fn whole(&self) -> impl DoubleEndedIterator<Item = &TableEntry> + Clone {
        self.snapshot.iter().chain(self.changes_above(self.snapshot.as_ref().map_or(0, TableEntry::version)))
    }

    /// What brings a holder of `held` up to `version`: the changes since, or else the snapshot and its changes.
    pub fn between(&self, held: RevisionId, version: u64) -> Vec<&TableEntry> {
        let changes = self.changes_above(held.version);
        let is_wanted = |entry: &&TableEntry| entry.version() <= version;
        let mut entries: Vec<_> = match changes.clone().next() {
            Some(next) if next.follows(held) => changes.take_while(is_wanted).collect(),
            _ if self.snapshot.is_some() && held < self.newest() => {
                self.whole().take_while(is_wanted).collect()
            }
            _ => Vec::new(),
        };
        if entries.last().is_some_and(|last| last.revision <= held) {
            entries.clear();
        }
        entries
    }

    /// As [`Self::between`], but a server begins with a snapshot, so that it can put right one that has strayed.
    pub fn for_server(&self, held: RevisionId, version: u64) -> Vec<&TableEntry> {
        match held == RevisionId::default() {
            true => self.whole().take_while(|entry| entry.version() <= version).collect(),
            false => self.between(held, version),
        }
    }

    pub fn wants_snapshot(&self) -> bool {
        self.snapshot.as_ref().is_none_or(|snapshot| {
            let since = self.changes_above(snapshot.version());
            since.len() >= MAX_CHANGES
                || since.map(TableEntry::content_bytes).sum::<usize>()
                    > snapshot.content_bytes().max(SMALL_BYTES)
        })
    }

    /// Takes a snapshot of a revision, unless the table log has been replaced since it was asked for.
    pub fn compact(&mut self, now: Time, snapshot: TableEntry) {
        if self.whole().any(|entry| entry.revision == snapshot.revision) {
            self.trim();
            (self.snapshot, self.trim_at) = (Some(snapshot), Some(now + TABLE_CHANGES_KEPT_FOR));
        }
    }

    pub fn expire(&mut self, now: Time) {
        if self.trim_at.take_if(|at| *at <= now).is_some() {
            self.trim();
        }
    }

    fn trim(&mut self) {
        let Some(snapshot) = &self.snapshot else { return };
        let below = self.changes.len() - self.changes_above(snapshot.version()).len();
        let mut bytes = 0;
        let kept = self.changes.range(..below).rev().take_while(|change| {
            bytes += change.encoded_bytes(true) + change.sealed.len();
            bytes <= SMALL_BYTES
        });
        self.changes.drain(..below - kept.count());
    }
}

fn base_version(change: &TableEntry) -> u64 {
    match change.base {
        Base::Revision(base) => base.version,
        Base::Nothing { .. } => change.version(),
    }
}
