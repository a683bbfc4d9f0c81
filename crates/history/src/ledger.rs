//! Which runs each intake has had, and when it was removed. Every intake keeps all of it, so a run is known even if
//! none of its rows is. Epochs show a run that nobody heard of, since each start claims the next.

use std::collections::BTreeMap;

use anyhow::Result;
use rusqlite::params;
use serde::{Deserialize, Serialize};

use crate::row::{CopyLane, RowSource};
use crate::store::HistoryStore;

/// By each run's quiet source. A removal is entered as a run that began then and took nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RunLedger(BTreeMap<RowSource, RunEntry>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct RunEntry {
    pub city: String,
    pub is_removal: bool,
    pub epochs: Option<Epochs>,
    /// The latest removal that this run has outlived, by being added again before it heard of it.
    outlived_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Epochs {
    pub first: u32,
    /// The first that the following run can claim.
    pub next: u32,
    /// No epoch comes before `first`, or in releases up to 0.4.0 none of its era. It is stored under this name.
    pub opens_era: bool,
}

/// An intake's latest claim.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Claim {
    pub epoch: u32,
    /// How many epochs just below it the same process has passed over.
    pub skipped: u32,
}

impl Claim {
    /// `None` if it has claimed none.
    fn epochs(self) -> Option<Epochs> {
        let first = self.epoch.saturating_sub(self.skipped);
        (self.epoch > 0).then(|| Epochs { first, next: self.epoch.saturating_add(1), opens_era: first == 1 })
    }
}

impl RunEntry {
    fn widen(&mut self, epochs: Option<Epochs>) {
        self.epochs = self.epochs.into_iter().chain(epochs).reduce(|one, other| Epochs {
            next: one.next.max(other.next),
            ..if one.first <= other.first { one } else { other }
        });
    }
}

impl RunLedger {
    /// Oldest first.
    pub fn of(&self, stream: u8) -> impl DoubleEndedIterator<Item = (RowSource, &RunEntry)> {
        self.0.iter().map(|(&run, entry)| (run, entry)).filter(move |(run, _)| run.stream() == stream)
    }

    pub fn get(&self, run: RowSource) -> Option<&RunEntry> {
        self.0.get(&run)
    }

    /// The entries of the runs that these are of.
    pub fn part_for(&self, sources: impl Iterator<Item = RowSource>) -> Self {
        let entries = sources.filter_map(|source| self.0.get_key_value(&source.run()));
        Self(entries.map(|(&run, entry)| (run, entry.clone())).collect())
    }

    pub fn begin(&mut self, run: RowSource, city: &str) {
        self.0.insert(run, RunEntry { city: city.into(), is_removal: false, epochs: None, outlived_ms: 0 });
    }

    pub fn note_claim(&mut self, run: RowSource, claim: Claim) {
        self.0.entry(run).and_modify(|entry| entry.widen(claim.epochs()));
    }

    pub fn note_removal(&mut self, now_ms: u64, stream: u8, city: &str, last: Claim) {
        // The removed intake's clock may have been ahead.
        let after_ms =
            self.of(stream).next_back().map_or(0, |(run, entry)| run.started_ms().max(entry.outlived_ms) + 1);
        let epochs = last.epochs().map(|it| Epochs { first: it.next, opens_era: false, ..it });
        let entry = RunEntry { city: city.into(), is_removal: true, epochs, outlived_ms: 0 };
        self.0.insert(RowSource::new(now_ms.max(after_ms), 0, stream, CopyLane::Quiet), entry);
        self.drop_needless_removals();
    }

    pub fn outlive_removal(&mut self, run: RowSource) {
        let removal = self.of(run.stream()).rfind(|&(at, entry)| at > run && entry.is_removal);
        if let Some(at_ms) = removal.map(|(at, _)| at.started_ms()) {
            self.0.entry(run).and_modify(|entry| entry.outlived_ms = at_ms);
            self.drop_needless_removals();
        }
    }

    pub fn is_removed(&self, stream: u8) -> bool {
        self.of(stream).next_back().is_some_and(|(_, entry)| entry.is_removal)
    }

    /// Whether the stream has had no run since its last removal, or ever. `epoch` is the latest that it has claimed.
    pub fn is_unused(&self, stream: u8, epoch: u32) -> bool {
        let last = self.of(stream).next_back().map(|(_, entry)| entry);
        let next = last.and_then(|entry| entry.epochs).map_or(1, |epochs| epochs.next);
        last.is_none_or(|entry| entry.is_removal) && epoch < next
    }

    /// Where the stream's intake was at that time. An index can pass to another city.
    pub fn city(&self, stream: u8, at_ms: u64) -> Option<&str> {
        let before = self.of(stream).rfind(|(run, _)| run.started_ms() <= at_ms);
        before.or(self.of(stream).next()).map(|(_, entry)| entry.city.as_str())
    }

    pub fn learn(&mut self, other: &Self) {
        for (&run, entry) in &other.0 {
            let known = self.0.entry(run).or_insert_with(|| entry.clone());
            known.widen(entry.epochs);
            known.outlived_ms = known.outlived_ms.max(entry.outlived_ms);
        }
        self.drop_needless_removals();
    }

    /// Each intake notes a removal for itself, and one that is slow may do so after the index is in use again.
    fn drop_needless_removals(&mut self) {
        let first = |entry: &RunEntry| entry.epochs.map(|epochs| epochs.first);
        let mut previous = BTreeMap::<u8, RunEntry>::new();
        self.0.retain(|at, entry| {
            let is_needless = entry.is_removal
                && previous.get(&at.stream()).is_some_and(|earlier| match earlier.is_removal {
                    true => first(entry) <= first(earlier),
                    false => {
                        at.started_ms() <= earlier.outlived_ms
                            || first(entry).is_some() && first(entry) == first(earlier)
                    }
                });
            if !is_needless {
                previous.insert(at.stream(), entry.clone());
            }
            !is_needless
        });
    }

    /// A run matters until the next one's start has expired.
    pub fn expire(&mut self, before_ms: u64) {
        let expired = self.0.keys().take_while(|run| run.started_ms() < before_ms);
        let latest: BTreeMap<_, _> = expired.map(|&run| (run.stream(), run)).collect();
        self.0.retain(|run, _| latest.get(&run.stream()).is_none_or(|latest| run >= latest));
    }
}

impl HistoryStore {
    pub fn ledger(&self) -> Result<RunLedger> {
        let mut statement = self.0.prepare(
            "SELECT source, city, is_removal, first_epoch, next_epoch, opens_era, outlived_ms FROM runs",
        )?;
        let entries = statement.query_map([], |row| {
            let (run, city, is_removal, first, next, opens_era, outlived_ms): (
                _,
                _,
                _,
                Option<_>,
                _,
                Option<_>,
                _,
            ) = row.try_into()?;
            let epochs = first.zip(next).zip(opens_era).map(|((first, next), opens_era)| Epochs {
                first,
                next,
                opens_era,
            });
            Ok((RowSource(run), RunEntry { city, is_removal, epochs, outlived_ms }))
        })?;
        Ok(RunLedger(entries.collect::<Result<_, _>>()?))
    }

    pub fn save_ledger(&self, ledger: &RunLedger) -> Result<()> {
        let transaction = self.0.unchecked_transaction()?;
        self.0.execute("DELETE FROM runs", [])?;
        for (run, RunEntry { city, is_removal, epochs, outlived_ms }) in &ledger.0 {
            self.0.prepare_cached("INSERT INTO runs VALUES (?, ?, ?, ?, ?, ?, ?)")?.execute(params![
                run.0,
                city,
                is_removal,
                epochs.map(|it| it.first),
                epochs.map(|it| it.next),
                epochs.map(|it| it.opens_era),
                outlived_ms,
            ])?;
        }
        Ok(transaction.commit()?)
    }
}
