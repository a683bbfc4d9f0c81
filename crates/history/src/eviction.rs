//! Keeps the file within its retention and its cap, a little at a time, so that recording never waits for long.

use anyhow::Result;
use rusqlite::params;
use rustc_hash::FxHashMap;

use crate::row::{Gap, Range, SourceCursor, owner};
use crate::store::HistoryStore;

const ROWS_PER_STEP: usize = 4096;
/// Each is written to the write-ahead log first, so a step must need little room.
const PAGES_PER_STEP: usize = 256;
/// The times of being done may keep one part in this many.
const DONE_SHARE: u64 = 4;

/// What is still to be evicted: so many bytes of each owner's oldest rows.
#[derive(Default)]
pub(crate) struct Eviction(Vec<(String, u64)>);

#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct HistoryReach {
    pub cap_bytes: u64,
    /// How far back the file has every publisher's records.
    pub reach_s: u64,
    /// Whether some that the retention covers are gone, for lack of room.
    pub is_short: bool,
}

impl HistoryStore {
    /// Call it after [`Self::expire`].
    pub fn reach(&self, now_ms: u64, retention_ms: u64, cap_bytes: u64) -> Result<HistoryReach> {
        let (evicted_ms, oldest_ms): (Option<u64>, Option<u64>) = self.0.query_row(
            "SELECT (SELECT max(last_ms) FROM gaps WHERE owner = ? OR owner NOT LIKE '/%'), (SELECT min(last_ms) FROM rows)",
            [owner::TAIL],
            |row| row.try_into(),
        )?;
        // Rows from before a long stop outlast the retention, and the other intakes no longer had those that followed.
        let reach_ms = evicted_ms.or(oldest_ms).map_or(0, |since_ms| now_ms.saturating_sub(since_ms));
        let reach_s = reach_ms.min(retention_ms) / 1000;
        Ok(HistoryReach { cap_bytes, reach_s, is_short: evicted_ms.is_some() })
    }

    /// The bytes in use, and the size of the file.
    pub fn size(&self) -> Result<(u64, u64)> {
        let value = |name| self.0.pragma_query_value(None, name, |row| row.get::<_, u64>(0));
        let (page_bytes, pages) = (value("page_size")?, value("page_count")?);
        Ok(((pages - value("freelist_count")?) * page_bytes, pages * page_bytes))
    }

    pub fn expire(&self, before_ms: u64) -> Result<()> {
        self.0.execute(
            "DELETE FROM rows WHERE rowid IN (SELECT rowid FROM rows WHERE last_ms < ? LIMIT ?)",
            params![before_ms, ROWS_PER_STEP],
        )?;
        self.0.execute("DELETE FROM gaps WHERE last_ms < ?", [before_ms])?;
        // What a run has lost can be as late as the start of the next.
        let cursors = self.cursors()?;
        let expired = cursors.iter().map(|cursor| cursor.source).filter(|it| it.started_ms() < before_ms);
        let latest: FxHashMap<_, _> = expired.map(|source| (source.stream(), source.run())).collect();
        for SourceCursor { source, last_ms, .. } in cursors {
            if last_ms < before_ms && latest.get(&source.stream()).is_some_and(|&latest| source < latest) {
                self.0.execute("DELETE FROM cursors WHERE source = ?", [source.0])?;
            }
        }
        Ok(())
    }
}

impl Eviction {
    /// Once seven eighths of `cap` are in use, it cuts the largest owners down to one level, which leaves three quarters.
    /// Returns whether there is more to do.
    pub fn step(&mut self, store: &HistoryStore, cap: u64) -> Result<bool> {
        let (used, file) = store.size()?;
        if self.0.is_empty() && used > cap / 8 * 7 {
            let mut statement =
                store.0.prepare("SELECT owner, sum(bytes) FROM rows INDEXED BY by_owner GROUP BY owner")?;
            let mut sizes: Vec<(String, u64)> =
                statement.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?;
            // Tails are about to be filed, and are not any one publisher's to lose.
            sizes.retain(|(owner, bytes)| owner != owner::TAIL || *bytes > cap / 2);
            // In proportion, since pages hold more than the rows' bytes.
            let bytes: u64 = sizes.iter().map(|(_, bytes)| bytes).sum();
            let room = (bytes as f64 * 0.75 * cap as f64 / used as f64) as u64;
            // The times of being done are every publisher's, so they have a share of their own.
            let done: Vec<_> = sizes.extract_if(.., |(owner, _)| owner::has_marks(owner)).collect();
            let for_done = (room / DONE_SHARE).min(done.iter().map(|(_, bytes)| bytes).sum());
            self.0 = [cuts(sizes, room - for_done), cuts(done, for_done)].concat();
        }
        if !self.0.is_empty() {
            self.evict(store)?;
        }
        if file > cap.max(used) {
            let mut vacuum = store.0.prepare(&format!("PRAGMA incremental_vacuum({PAGES_PER_STEP})"))?;
            vacuum.query_map([], |_| Ok(()))?.collect::<Result<(), _>>()?;
            // Only this shortens the files.
            store.0.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?;
        }
        Ok(!self.0.is_empty() || file > cap.max(used))
    }

    fn evict(&mut self, store: &HistoryStore) -> Result<()> {
        let transaction = store.0.unchecked_transaction()?;
        let mut remove = store.0.prepare(
            "DELETE FROM rows WHERE rowid = (SELECT rowid FROM rows WHERE owner = ? ORDER BY last_ms LIMIT 1)
             RETURNING bytes, first_ms, last_ms",
        )?;
        for _ in 0..ROWS_PER_STEP {
            let Some((owner, excess)) = self.0.last_mut() else { break };
            let removed = remove.query_map([&*owner], |row| row.try_into())?.next().transpose()?;
            if let Some((_, first, last)) = removed {
                store.add_gap(&Gap { owner: owner.clone(), times_ms: Range { first, last } })?;
            }
            *excess = removed.map_or(0, |(bytes, ..)| excess.saturating_sub(bytes));
            self.0.pop_if(|(_, excess)| *excess == 0);
        }
        Ok(transaction.commit()?)
    }
}

/// What each owner must lose, so that all fit in `room` and none keeps more than one that loses any.
fn cuts(mut sizes: Vec<(String, u64)>, mut room: u64) -> Vec<(String, u64)> {
    sizes.sort_unstable_by_key(|(_, bytes)| *bytes);
    let mut spared = 0;
    while spared < sizes.len() && sizes[spared].1 <= room / (sizes.len() - spared) as u64 {
        room -= sizes[spared].1;
        spared += 1;
    }
    let level = room / (sizes.len() - spared).max(1) as u64;
    sizes.drain(spared..).map(|(owner, bytes)| (owner, bytes - level)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::packer::Packer;
    use crate::row::Rows;

    #[test]
    fn the_reach_ends_at_the_retention_and_at_records_that_could_not_be_written() {
        let folder = tempfile::tempdir().unwrap();
        let mut store = HistoryStore::open(folder.path()).unwrap();
        let rows = Rows { rows: Packer::new(1000, 0, 0).end(1000), gaps: Vec::new() };
        store.commit([&rows].into_iter()).unwrap();
        let reach = |now_ms| store.reach(now_ms, 60_000, 0).map(|it| (it.reach_s, it.is_short)).unwrap();
        assert_eq!([31_000, 500_000].map(reach), [(30, false), (60, false)]);
        store
            .add_gap(&Gap { owner: owner::TAIL.into(), times_ms: Range { first: 5000, last: 21_000 } })
            .unwrap();
        assert_eq!(reach(31_000), (10, true));
    }
}
