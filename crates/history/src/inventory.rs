//! What an intake's history holds. Intakes compare theirs to learn who should copy what, and from whom.

use serde::{Deserialize, Serialize};

use crate::ledger::RunLedger;
use crate::row::{CopyLane, SourceCursor};
use crate::witness::Series;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HistoryInventory {
    /// In order of source.
    pub(crate) cursors: Vec<SourceCursor>,
    pub(crate) ledger: RunLedger,
    /// It keeps nothing older.
    pub(crate) expired_ms: u64,
    /// It has yet to read its file, so it may hold more than it shows.
    pub is_opening: bool,
    /// Whether its last write succeeded, and it is not stopping.
    pub is_writable: bool,
    /// The intake that it asks to copy its own stream. That is the next voter, unless it is out of reach.
    pub stand_in: Option<u8>,
    /// Its present series of batches, and the last of those that its witnesses need no longer keep.
    pub released: (Series, u64),
    /// The series of which it has records as a witness, outside its rows. `None` until it has read its spool.
    pub(crate) spooled: Option<Vec<Series>>,
}

impl HistoryInventory {
    /// Whether it may be about to make rows of records from an earlier series of `present`'s stream.
    pub fn is_adopting_before(&self, present: Series) -> bool {
        let is_earlier = |it: &Series| it.stream == present.stream && *it != present;
        self.is_writable && self.spooled.as_ref().is_none_or(|spooled| spooled.iter().any(is_earlier))
    }

    pub fn has_rows(&self, stream: u8, lane: CopyLane) -> bool {
        self.rows_beyond(&[], stream, lane) > 0
    }

    /// How many rows of this lane it has that none of `others` has, and that one of them would keep.
    pub fn rows_beyond(&self, others: &[&Self], stream: u8, lane: CopyLane) -> u64 {
        let of_lane =
            self.cursors.iter().filter(|it| (it.source.stream(), it.source.lane()) == (stream, lane));
        let beyond = |cursor: &SourceCursor| {
            let held = others.iter().filter_map(|other| {
                let place = other.cursors.binary_search_by_key(&cursor.source, |it| it.source).ok()?;
                Some(other.cursors[place].number)
            });
            cursor.number.saturating_sub(held.max().unwrap_or(0))
        };
        let is_kept = |cursor: &&SourceCursor| {
            others.is_empty() || others.iter().any(|other| cursor.last_ms >= other.expired_ms)
        };
        of_lane.filter(is_kept).map(beyond).sum()
    }
}
