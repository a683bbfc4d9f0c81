//! Searches one intake's file, newest first, with a bound on the work and on the answer.

use std::collections::BTreeMap;

use anyhow::Result;
use larkspur_protocol::{NetworkId, PurgeId};
use rusqlite::params;
use serde::{Deserialize, Serialize};

use crate::ledger::RunLedger;
use crate::marks;
use crate::record::{Api, PurgeRecord, RecordedRequest, Spot};
use crate::relation::{Match, Matcher, Relation, SearchSubject};
use crate::row::{Gap, Items, MAX_SPAN_MS, Range, RowSource, SourceCursor, owner};
use crate::scope::ReadScope;
use crate::store::{DATA, HistoryStore, checked_data};

/// About a fifth of a second's work. A search that has read this much ends its page early.
const SCAN_BYTES: usize = 48 << 20;
/// Opening a row costs as much as reading this many bytes of it.
const ROW_COST_BYTES: usize = 1 << 10;
const ANSWER_BYTES: usize = 64 << 10;
/// A purge can be done a moment before it is recorded. Any earlier mark is of a former network's positions,
/// since the networks of releases up to 0.3.0 all have one name.
const DONE_AHEAD_MS: u64 = 500;
/// Other tags are the weakest of near misses, and must not crowd out the rest.
const MAX_OTHER_TAGS: usize = 3;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Query {
    /// `None` is every publisher.
    pub publisher: Option<String>,
    /// `None` is every purge.
    pub subject: Option<SearchSubject>,
    pub since_ms: u64,
    /// Where the previous page ended.
    pub before: Option<Spot>,
    pub limit: usize,
    /// How much of each purge's keys to list.
    pub key_bytes: usize,
    /// Purges of an earlier [`crate::KeyList::ownership`] are a former publisher's, and are left out.
    pub ownership: u64,
    /// Other keys are left out, unless they cover the subject's URL.
    pub scope: Option<ReadScope>,
    pub api: Option<Api>,
    pub reason: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FoundRecord {
    pub record: PurgeRecord,
    pub matches: Vec<Match>,
    /// When its intake knew that it was done.
    pub done_ms: Option<u64>,
}

/// One intake's answer to a [`Query`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Findings {
    /// Newest first.
    pub(crate) found: Vec<FoundRecord>,
    /// What lies before this has not been searched.
    pub(crate) floor: Option<Spot>,
    /// Times of purges whose text was too long to keep, and which may match.
    pub(crate) abridged_ms: Option<Range>,
    pub(crate) gaps: Vec<Gap>,
    pub(crate) cursors: Vec<SourceCursor>,
    pub(crate) own_run: RowSource,
    pub(crate) expired_ms: u64,
    pub(crate) ledger: RunLedger,
}

impl Query {
    /// Whether the asker may see it.
    fn admits(&self, request: &RecordedRequest) -> bool {
        self.publisher.as_ref().is_none_or(|wanted| *wanted == request.publisher)
            && request.keys.ownership() >= self.ownership
            && self.api.is_none_or(|api| api == request.api)
            && self.reason.as_deref().is_none_or(|reason| request.keys.reason() == Some(reason))
    }

    pub(crate) fn times_ms(&self, floor: Option<Spot>) -> Range {
        let first = self.since_ms.max(floor.map_or(0, |floor| floor.at_ms));
        // SQLite's integers are signed.
        let latest = i64::MAX as u64 - MAX_SPAN_MS;
        Range {
            first: first.min(latest),
            last: self.before.map_or(latest, |before| before.at_ms.min(latest)),
        }
    }
}

/// The newest matches so far, within the limits of an answer.
struct ResultPage<'a> {
    query: &'a Query,
    matcher: Option<Matcher<'a>>,
    found: BTreeMap<Spot, FoundRecord>,
    bytes: usize,
    floor: Option<Spot>,
    other_tags: Vec<Spot>,
    abridged_ms: Option<Range>,
}

impl ResultPage<'_> {
    fn offer(&mut self, mut record: PurgeRecord) {
        let (query, spot) = (self.query, record.spot);
        let is_wanted = query.admits(&record.request)
            && spot.at_ms >= query.since_ms
            && query.before.is_none_or(|before| spot < before)
            && Some(spot) >= self.floor
            && self.found.get(&spot).is_none_or(|known| record.supersedes(&known.record));
        if !is_wanted {
            return;
        }
        self.bytes -= self.found.remove(&spot).as_ref().map_or(0, weight);
        self.other_tags.retain(|&other| other != spot);
        let (keys, matcher) = (&mut record.request.keys, self.matcher.as_ref());
        let covers = |key: (_, &_)| matcher.and_then(|it| it.relate(key)) == Some(Relation::Covers);
        let is_abridged = keys.is_abridged();
        let is_hidden = query
            .scope
            .as_ref()
            .is_some_and(|scope| scope.shown(keys, covers).map(|shown| *keys = shown).is_none());
        let matches = if is_hidden { Some(Vec::new()) } else { matcher.map(|matcher| matcher.matches(keys)) };
        match matches.as_deref() {
            Some([]) if is_abridged => {
                self.abridged_ms =
                    Some(self.abridged_ms.unwrap_or(Range::at(spot.at_ms)).including(spot.at_ms));
                return;
            }
            Some([]) => return,
            Some([Match { relation: Relation::OtherTag, .. }, ..]) => {
                self.other_tags.insert(self.other_tags.partition_point(|&other| other > spot), spot);
                match self.other_tags.drain(MAX_OTHER_TAGS.min(self.other_tags.len())..).next() {
                    Some(oldest) if oldest == spot => return,
                    Some(oldest) => self.bytes -= self.found.remove(&oldest).as_ref().map_or(0, weight),
                    None => {}
                }
            }
            _ => {}
        }
        record.request.keys = record.request.keys.shortened(query.key_bytes);
        let found = FoundRecord { record, matches: matches.unwrap_or_default(), done_ms: None };
        self.bytes += weight(&found);
        self.found.insert(spot, found);
        while self.found.len() > 1 && (self.found.len() > query.limit || self.bytes > ANSWER_BYTES) {
            self.bytes -= self.found.pop_first().map_or(0, |(_, oldest)| weight(&oldest));
            self.floor = self.found.keys().next().copied();
        }
    }
}

fn weight(found: &FoundRecord) -> usize {
    64 + found.record.request.keys.bytes() + found.matches.iter().map(|one| one.key.len()).sum::<usize>()
}

impl HistoryStore {
    pub fn search(&self, query: &Query, own_run: RowSource, expired_ms: u64) -> Result<Findings> {
        const IN_TIME: &str = "last_ms BETWEEN ?1 AND ?2 + ?3 AND first_ms <= ?2";
        let rows_of = |condition| format!("SELECT {DATA}, last_ms FROM rows WHERE {IN_TIME} AND {condition}");
        let rows = match query.publisher {
            Some(_) => format!("{} UNION ALL {}", rows_of("owner = ?4"), rows_of("owner = ?5")),
            None => rows_of("(+owner = ?5 OR owner NOT LIKE '/%')"),
        };
        let mut statement = self.0.prepare(&format!("{rows} ORDER BY last_ms DESC"))?;
        let Range { first, last } = query.times_ms(None);
        let mut rows = statement.query(params![first, last, MAX_SPAN_MS, query.publisher, owner::TAIL])?;

        let (found, bytes, floor, other_tags, abridged_ms) = Default::default();
        let matcher = query.subject.as_ref().map(Matcher::new);
        let mut page = ResultPage { query, matcher, found, bytes, floor, other_tags, abridged_ms };
        let mut scanned = 0;
        while let Some(row) = rows.next()? {
            // Every record from here on is older than this.
            let ceiling = Spot::first_at(row.get::<_, u64>(2)? + 1);
            let has_moved_on = query.before.is_none_or(|before| ceiling < before);
            if Some(ceiling) <= page.floor || scanned > SCAN_BYTES && has_moved_on {
                page.floor = page.floor.max(Some(ceiling));
                break;
            }
            let records = Items::of(checked_data(row)?)?;
            scanned += if has_moved_on { records.bytes() + ROW_COST_BYTES } else { 0 };
            for record in records {
                page.offer(record?);
            }
        }
        let found = page.found.into_values().rev().map(|found| self.with_done_time(found));
        Ok(Findings {
            found: found.collect::<Result<_>>()?,
            floor: page.floor,
            abridged_ms: page.abridged_ms,
            gaps: crate::gaps::for_answer(self.gaps(query.publisher.as_deref())?),
            cursors: self.cursors()?,
            own_run,
            expired_ms,
            ledger: RunLedger::default(),
        })
    }

    /// That of the latest network that `is_wanted`, since each uses the same positions.
    pub fn find(
        &self,
        publisher: &str,
        id: PurgeId,
        is_wanted: impl Fn(NetworkId) -> bool,
        key_bytes: usize,
    ) -> Result<Option<FoundRecord>> {
        let mut statement = self.0.prepare_cached(&format!(
            "SELECT {DATA} FROM rows INDEXED BY by_position
             WHERE owner = ?1 AND stream = ?2 AND last_position >= ?3 AND first_position <= ?3",
        ))?;
        let mut latest: Option<PurgeRecord> = None;
        for owner in [owner::TAIL, publisher] {
            let mut rows = statement.query(params![owner, id.stream, id.position.0])?;
            while let Some(row) = rows.next()? {
                for record in Items::<PurgeRecord>::of(checked_data(row)?)? {
                    let record = record?;
                    let network = record.spot.network;
                    let is_better = is_wanted(network)
                        && latest
                            .as_ref()
                            .is_none_or(|it| it.spot.network < network || record.supersedes(it));
                    if record.spot.id() == id && record.request.publisher == publisher && is_better {
                        latest = Some(record);
                    }
                }
            }
        }
        let Some(mut record) = latest else { return Ok(None) };
        record.request.keys = record.request.keys.shortened(key_bytes);
        self.with_done_time(FoundRecord { record, matches: Vec::new(), done_ms: None }).map(Some)
    }

    fn with_done_time(&self, found: FoundRecord) -> Result<FoundRecord> {
        let (id, at_ms) = (found.record.spot.id(), found.record.spot.at_ms);
        let (owner, since_ms) = (owner::done(found.record.spot.network), at_ms.saturating_sub(DONE_AHEAD_MS));
        // Once its own mark may have been evicted, the first that is left says nothing about it.
        let mut evicted = self.0.prepare_cached("SELECT 1 FROM gaps WHERE owner = ? AND last_ms >= ?")?;
        if evicted.exists(params![owner, since_ms])? {
            return Ok(found);
        }
        let mut statement = self.0.prepare_cached(&format!(
            "SELECT {DATA} FROM rows WHERE owner = ? AND stream = ? AND last_position >= ? AND +last_ms >= ?
             ORDER BY last_position LIMIT 1",
        ))?;
        let mut rows = statement.query(params![owner, id.stream, id.position.0, since_ms])?;
        let Some(row) = rows.next()? else { return Ok(found) };
        let done_ms =
            marks::done_ms(Items::of(checked_data(row)?)?, &found.record.request.publisher, id.position.0);
        Ok(FoundRecord { done_ms: done_ms.map(|done_ms| done_ms.max(at_ms)), ..found })
    }
}
