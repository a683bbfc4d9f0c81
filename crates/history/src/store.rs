//! The SQLite file: its tables, and the rows going in and out.

use std::path::Path;

use anyhow::{Result, ensure};
use rusqlite::{Connection, OpenFlags, Params, params};

use crate::row::{Gap, Range, Row, RowSource, Rows, SourceCursor, Wanted, owner};

pub(crate) const FILE_NAME: &str = "history.sqlite";
const FORMAT: u32 = 1;
/// One reply to [`Wanted`] ends with the row that passes this.
/// A keeper fetches one answer at a time, in about four round trips. So across an ocean, an answer must hold a second
/// of a burst. With the largest row on top, it must still fit in one call.
const COPY_BYTES: usize = 2 << 20;
/// What a row takes besides its data, with its indexes.
const ROW_OVERHEAD_BYTES: usize = 200;

const SCHEMA: &str = "
    CREATE TABLE rows (
        source INTEGER NOT NULL, number INTEGER NOT NULL, stream INTEGER NOT NULL, owner TEXT NOT NULL,
        first_ms INTEGER NOT NULL, last_ms INTEGER NOT NULL,
        first_position INTEGER NOT NULL, last_position INTEGER NOT NULL,
        bytes INTEGER NOT NULL, data BLOB NOT NULL,
        UNIQUE (source, number));
    CREATE INDEX by_time ON rows (last_ms);
    CREATE INDEX by_owner ON rows (owner, last_ms, bytes);
    CREATE INDEX by_position ON rows (owner, stream, last_position, first_position);
    CREATE TABLE cursors (
        source INTEGER PRIMARY KEY, number INTEGER NOT NULL, last_ms INTEGER NOT NULL, has_ended INTEGER NOT NULL);
    CREATE TABLE gaps (owner TEXT PRIMARY KEY, first_ms INTEGER NOT NULL, last_ms INTEGER NOT NULL);";

/// Releases that lack these do not mind them.
const ADDITIONS: &str = "
    CREATE TABLE IF NOT EXISTS expiry (
        only INTEGER PRIMARY KEY, passed_ms INTEGER NOT NULL, leap_ms INTEGER NOT NULL, held_ms INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS runs (
        source INTEGER PRIMARY KEY, city TEXT NOT NULL, is_removal INTEGER NOT NULL,
        first_epoch INTEGER, next_epoch INTEGER, opens_era INTEGER, outlived_ms INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS checksums (
        source INTEGER, number INTEGER, crc INTEGER NOT NULL, PRIMARY KEY (source, number)) WITHOUT ROWID;
    CREATE INDEX IF NOT EXISTS by_place ON rows (stream, last_position, first_position);
    CREATE TRIGGER IF NOT EXISTS drop_checksum AFTER DELETE ON rows
        BEGIN DELETE FROM checksums WHERE source = old.source AND number = old.number; END;";

/// The columns that [`checked_data`] reads.
pub(crate) const DATA: &str =
    "data, (SELECT crc FROM checksums WHERE source = rows.source AND number = rows.number) AS crc";

/// The data of a result that begins with [`DATA`]. Rows that earlier releases wrote have no checksum.
pub(crate) fn checked_data<'a>(row: &'a rusqlite::Row) -> Result<&'a [u8]> {
    let data = row.get_ref(0)?.as_blob()?;
    ensure!(row.get::<_, Option<u32>>(1)?.is_none_or(|crc| crc == crc32fast::hash(data)), WrongChecksum);
    Ok(data)
}

#[derive(Debug, thiserror::Error)]
#[error("a row does not match its checksum")]
pub(crate) struct WrongChecksum;

pub(crate) struct HistoryStore(pub Connection);

impl HistoryStore {
    pub fn open(folder: &Path) -> Result<Self> {
        let connection = Connection::open(folder.join(FILE_NAME))?;
        let format: u32 = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
        ensure!(format <= FORMAT, "it has format {format}, which is from a later release");
        // Each commit is synced, since both keepers may lose power together. No purge waits for that.
        connection.execute_batch(
            "PRAGMA auto_vacuum = INCREMENTAL; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
             PRAGMA journal_size_limit = 4194304;",
        )?;
        if format == 0 {
            connection.execute_batch(&format!("BEGIN; {SCHEMA} PRAGMA user_version = {FORMAT}; COMMIT;"))?;
        }
        connection.execute_batch(&format!("BEGIN; {ADDITIONS} COMMIT;"))?;
        Ok(Self(connection))
    }

    pub fn open_to_read(folder: &Path) -> Result<Self> {
        let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        Ok(Self(Connection::open_with_flags(folder.join(FILE_NAME), flags)?))
    }

    /// `read` sees the file as it was at its first statement.
    pub fn snapshot<T>(&self, read: impl FnOnce(&Self) -> Result<T>) -> Result<T> {
        let _transaction = self.0.unchecked_transaction()?;
        read(self)
    }

    pub fn commit<'a>(&mut self, mut batches: impl Iterator<Item = &'a Rows>) -> Result<()> {
        let transaction = self.0.unchecked_transaction()?;
        batches.try_for_each(|batch| self.add(batch))?;
        Ok(transaction.commit()?)
    }

    fn add(&self, Rows { rows, gaps }: &Rows) -> Result<()> {
        for of_source in rows.chunk_by(|one, next| one.source == next.source) {
            of_source.iter().try_for_each(|row| self.add_row(row))?;
            let last = &of_source[of_source.len() - 1];
            let last_ms = of_source.iter().map(|row| row.times_ms.last).max();
            self.0
                .prepare_cached(
                    "INSERT INTO cursors VALUES (?1, ?2, ?3, ?4) ON CONFLICT DO UPDATE
                     SET number = max(number, ?2), last_ms = max(last_ms, ?3), has_ended = max(has_ended, ?4)",
                )?
                .execute(params![last.source.0, last.number, last_ms, last.owner == owner::END])?;
        }
        gaps.iter().try_for_each(|gap| self.add_gap(gap))
    }

    fn add_row(&self, Row { source, number, stream, owner, times_ms, positions, data }: &Row) -> Result<()> {
        let added = self
            .0
            .prepare_cached("INSERT OR IGNORE INTO rows VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)")?
            .execute(params![
                source.0,
                number,
                stream,
                owner,
                times_ms.first,
                times_ms.last,
                positions.first,
                positions.last,
                data.len() + ROW_OVERHEAD_BYTES,
                data
            ])?;
        if added > 0 {
            let mut statement = self.0.prepare_cached("INSERT OR REPLACE INTO checksums VALUES (?, ?, ?)")?;
            statement.execute(params![source.0, number, crc32fast::hash(data)])?;
        }
        if owner == owner::FILED {
            self.0.execute(
                "DELETE FROM rows INDEXED BY by_owner WHERE owner = ? AND source = ? AND number < ?",
                params![owner::TAIL, source.0, number],
            )?;
        }
        Ok(())
    }

    pub fn add_gap(&self, Gap { owner, times_ms }: &Gap) -> Result<()> {
        let mut statement = self.0.prepare_cached(
            "INSERT INTO gaps VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE
             SET first_ms = min(first_ms, ?2), last_ms = max(last_ms, ?3)",
        )?;
        Ok(statement.execute(params![owner, times_ms.first, times_ms.last]).map(drop)?)
    }

    /// No purge so far was made after `latest_ms`, whatever a fast clock had said.
    pub fn end_dispute_by(&self, latest_ms: u64) -> Result<()> {
        let update =
            "UPDATE gaps SET first_ms = min(first_ms, ?2), last_ms = ?2 WHERE owner = ?1 AND last_ms > ?2";
        Ok(self.0.prepare_cached(update)?.execute(params![owner::CLOCKS, latest_ms]).map(drop)?)
    }

    pub fn cursors(&self) -> Result<Vec<SourceCursor>> {
        let mut statement = self
            .0
            .prepare_cached("SELECT source, number, last_ms, has_ended FROM cursors ORDER BY source")?;
        let cursors = statement.query_map([], |row| {
            let (source, number, last_ms, has_ended) = row.try_into()?;
            Ok(SourceCursor { source: RowSource(source), number, last_ms, has_ended })
        })?;
        Ok(cursors.collect::<Result<_, _>>()?)
    }

    /// Those that bear on one publisher, or on any.
    pub fn gaps(&self, publisher: Option<&str>) -> Result<Vec<Gap>> {
        self.gaps_where(
            "owner IN (?1, ?2, ?3) OR ?1 IS NULL AND owner NOT LIKE '/%'",
            params![publisher, owner::TAIL, owner::CLOCKS],
        )
    }

    fn gaps_where(&self, condition: &str, values: impl Params) -> Result<Vec<Gap>> {
        let mut statement =
            self.0.prepare_cached(&format!("SELECT owner, first_ms, last_ms FROM gaps WHERE {condition}"))?;
        let gaps = statement.query_map(values, |row| {
            let (owner, first, last) = row.try_into()?;
            Ok(Gap { owner, times_ms: Range { first, last } })
        })?;
        Ok(gaps.collect::<Result<_, _>>()?)
    }

    pub fn rows_for(&self, wanted: &Wanted, expired_ms: u64) -> Result<Rows> {
        let mut statement = self.0.prepare_cached(&format!(
            "SELECT {DATA}, number, owner, first_ms, last_ms, first_position, last_position, stream FROM rows
             WHERE source = ? AND number > ? ORDER BY number",
        ))?;
        let (mut rows, mut bytes, mut skips) = (Vec::new(), 0, false);
        // The newest run first, since its rows are the ones that have only one copy.
        for cursor @ SourceCursor { source, .. } in self.cursors()?.into_iter().rev() {
            let Some(mut held) = wanted.after(&cursor) else { continue };
            let mut found = statement.query([source.0, held])?;
            while bytes < COPY_BYTES && held < cursor.number {
                let row = match found.next()? {
                    Some(row) => Row {
                        source,
                        number: row.get(2)?,
                        stream: row.get(8)?,
                        owner: row.get(3)?,
                        times_ms: Range { first: row.get(4)?, last: row.get(5)? },
                        positions: Range { first: row.get(6)?, last: row.get(7)? },
                        data: checked_data(row)?.into(),
                    },
                    None if cursor.last_ms < expired_ms => break,
                    None => {
                        skips = true;
                        in_place_of_last_row(cursor)
                    }
                };
                skips |= std::mem::replace(&mut held, row.number) + 1 != row.number;
                bytes += row.data.len() + size_of::<Row>();
                rows.push(row);
            }
        }
        // Records that never reached a row leave no number out.
        Ok(Rows {
            rows,
            gaps: self.gaps_where("?1 OR owner IN (?2, ?3)", params![skips, owner::TAIL, owner::CLOCKS])?,
        })
    }
}

/// It brings a copy's cursor level.
fn in_place_of_last_row(SourceCursor { source, number, last_ms, has_ended }: SourceCursor) -> Row {
    let owner = if has_ended { owner::END } else { owner::GONE }.into();
    Row {
        source,
        number,
        stream: source.stream(),
        owner,
        times_ms: Range::at(last_ms),
        positions: Range::default(),
        data: Vec::new(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_commit_is_synced() {
        const FULL: u8 = 2;
        let folder = tempfile::tempdir().unwrap();
        let store = HistoryStore::open(folder.path()).unwrap();
        assert_eq!(store.0.pragma_query_value(None, "synchronous", |row| row.get(0)), Ok(FULL));
    }
}
