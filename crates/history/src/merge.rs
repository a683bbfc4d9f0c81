//! Makes one page of every intake's findings, and works out what it may lack.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::record::Spot;
use crate::row::{Cursor, Range, Source};
use crate::search::{Findings, Found, Query};

#[derive(Debug)]
pub struct Outcome {
    /// Newest first.
    pub found: Vec<Found>,
    /// Where the next page begins, if the search has not reached the end.
    pub next: Option<Spot>,
    /// Purges before this have expired, or came before some intake's history began.
    pub kept_since_ms: u64,
    pub doubts: Vec<Doubt>,
}

/// Why a page may lack purges. Times are in milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// An intake did not answer. If nor did the one with its copy, all that it took is missing.
    Silent { stream: u8, has_copy: bool },
    /// An intake ended without warning, and its last records may not have been written or copied.
    Crashed { stream: u8, restarted: u64 },
    /// Records were evicted, or could not be written.
    Dropped { first: u64, last: u64 },
    /// Some requests were too long to keep whole.
    Abridged { first: u64, last: u64 },
}

impl Outcome {
    /// `answers` has a place for each intake, in order.
    pub fn merge(query: &Query, answers: Vec<Option<Findings>>) -> Self {
        let all = || answers.iter().flatten();
        let mut next = all().filter_map(|findings| findings.floor).max();
        let mut found: Vec<_> = all().flat_map(|findings| &findings.found).cloned().collect();
        found.retain(|found| Some(found.record.spot) >= next);
        found.sort_unstable_by_key(|found| (Reverse(found.record.spot), found.done_ms.unwrap_or(u64::MAX)));
        found.dedup_by_key(|found| found.record.spot);
        if found.len() > query.limit {
            found.truncate(query.limit);
            next = found.last().map(|last| last.record.spot);
        }

        let mut cursors = BTreeMap::<Source, Cursor>::new();
        for &cursor in all().flat_map(|findings| &findings.cursors) {
            let known = cursors.entry(cursor.source).or_insert(cursor);
            *known = if cursor.number > known.number { cursor } else { *known };
        }
        let covered = query.times_ms(next);
        let mut kept_since_ms = all().map(|findings| findings.expired_ms).max().unwrap_or(0);
        let mut doubts = Vec::new();
        for (stream, answer) in (0..).zip(&answers) {
            let sources: Vec<_> =
                cursors.values().filter(|cursor| cursor.source.stream() == stream).collect();
            kept_since_ms = kept_since_ms.max(sources.first().map_or(0, |first| first.source.started_ms()));
            match answer {
                Some(findings) => doubts.extend(last_crash(&sources, findings.own_run, covered)),
                None => doubts.push(Doubt::Silent { stream, has_copy: !sources.is_empty() }),
            }
        }
        let gaps = all().flat_map(|findings| &findings.gaps).map(|gap| gap.times_ms);
        doubts.extend(span(gaps, covered).map(|Range { first, last }| Doubt::Dropped { first, last }));
        let abridged = all().filter_map(|findings| findings.abridged_ms);
        doubts.extend(span(abridged, covered).map(|Range { first, last }| Doubt::Abridged { first, last }));
        Self { found, next, kept_since_ms, doubts }
    }
}

/// What a source that never ended lacks lies between its last row and the start of the next run.
fn last_crash(sources: &[&Cursor], present: Source, covered: Range) -> Option<Doubt> {
    let unended = sources.iter().rev().filter(|cursor| !cursor.has_ended && cursor.source.run() != present);
    unended.into_iter().find_map(|cursor| {
        let later = sources.iter().map(|other| other.source.run()).find(|&run| run > cursor.source.run());
        let restarted = later.unwrap_or(present).started_ms();
        let doubt = Doubt::Crashed { stream: present.stream(), restarted };
        Range::at(cursor.last_ms).including(restarted).overlaps(covered).then_some(doubt)
    })
}

fn span(ranges: impl Iterator<Item = Range>, covered: Range) -> Option<Range> {
    let relevant = ranges.filter(|range| range.overlaps(covered));
    relevant.reduce(|all, range| all.including(range.first).including(range.last))
}
