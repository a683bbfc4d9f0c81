//! Reads the records of a span of one stream, for another intake's feed.

use std::collections::BTreeMap;

use anyhow::Result;
use larkspur_protocol::{NetworkId, Position, Span};
use rusqlite::params;
use serde::{Deserialize, Serialize};

use crate::record::PurgeRecord;
use crate::row::{Items, MAX_SPAN_MS, owner};
use crate::store::{DATA, HistoryStore, checked_data};

/// With one frame's records on top, it fits a call even if it does not compress.
const PAGE_BYTES: usize = 3 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub struct RecordPage {
    /// It has all that the history has of the span up to here.
    pub through: Position,
    /// As a row's.
    #[serde(with = "serde_bytes")]
    pub data: Vec<u8>,
}

impl HistoryStore {
    pub fn records_within(&self, network: NetworkId, stream: u8, span: Span) -> Result<RecordPage> {
        // No row that ends much later than the first one beyond the span can reach back into it.
        let mut statement = self.0.prepare_cached(&format!(
            "SELECT {DATA}, owner FROM rows INDEXED BY by_place
             WHERE stream = ?1 AND last_position > ?2 AND first_position <= ?3 AND last_position <= ifnull(
                 (SELECT last_position FROM rows INDEXED BY by_time WHERE stream = ?1 AND first_position > ?3
                  AND last_ms > ?4 + (SELECT last_ms FROM rows INDEXED BY by_place
                      WHERE stream = ?1 AND last_position > ?3 AND first_position > ?3 LIMIT 1) LIMIT 1), ?5)",
        ))?;
        // SQLite's integers are signed.
        let [after, last] = [span.after, span.through].map(|it| it.0.min(i64::MAX as u64));
        let mut rows = statement.query(params![stream, after, last, 2 * MAX_SPAN_MS, i64::MAX])?;
        let (mut by_frame, mut bytes, mut through) = (BTreeMap::<_, Vec<u8>>::new(), 0, span.through);
        while let Some(row) = rows.next()? {
            if !owner::has_records(row.get_ref(2)?.as_str()?) {
                continue;
            }
            for record in Items::<PurgeRecord>::of(checked_data(row)?)? {
                let record = record?;
                let position = record.spot.id().position;
                if record.spot.network == network && span.after < position && position <= through {
                    let encoded = by_frame.entry(position).or_default();
                    bytes -= encoded.len();
                    postcard::to_io(&record, &mut *encoded)?;
                    bytes += encoded.len();
                }
                while bytes > PAGE_BYTES && by_frame.len() > 1 {
                    let (position, encoded) = by_frame.pop_last().expect("it has two");
                    (bytes, through) = (bytes - encoded.len(), position.previous());
                }
            }
        }
        let data = lz4_flex::compress_prepend_size(&Vec::from_iter(by_frame.into_values()).concat());
        Ok(RecordPage { through, data })
    }
}
