//! Makes one page of every intake's findings, and works out what it may lack.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use larkspur_protocol::MAX_INTAKES;

use crate::audit::Audit;
use crate::doubt::Incompleteness;
use crate::ledger::RunLedger;
use crate::record::Spot;
use crate::row::{Range, RowSource, SourceCursor, owner};
use crate::search::{Findings, FoundRecord, Query};

#[derive(Debug)]
pub struct MergedResults {
    /// Newest first.
    pub found: Vec<FoundRecord>,
    /// Where the next page begins, if the search has not reached the end.
    pub next: Option<Spot>,
    /// Purges before this may have expired or been dropped, or came before the history began.
    pub kept_since_ms: u64,
    pub doubts: Vec<Incompleteness>,
}

impl MergedResults {
    /// `answers` has a place for each intake, in order. A network that `is_restored` had purges before it began.
    pub fn merge(query: &Query, answers: Vec<Option<Findings>>, is_restored: bool) -> Self {
        let all = || answers.iter().flatten();
        let mut next = all().filter_map(|findings| findings.floor).max();
        let mut found: Vec<_> = all().flat_map(|findings| &findings.found).cloned().collect();
        found.retain(|found| Some(found.record.spot) >= next);
        // An intake's own record of a refusal comes before a witness's record of the same request.
        found.sort_unstable_by_key(|FoundRecord { record, done_ms, .. }| {
            (Reverse(record.spot), record.request.keys.is_acknowledged(), done_ms.unwrap_or(u64::MAX))
        });
        found.dedup_by_key(|found| found.record.spot);
        if found.len() > query.limit {
            found.truncate(query.limit);
            next = found.last().map(|last| last.record.spot);
        }

        let mut cursors = BTreeMap::<RowSource, SourceCursor>::new();
        for &cursor in all().flat_map(|findings| &findings.cursors) {
            let known = cursors.entry(cursor.source).or_insert(cursor);
            *known = if cursor.number > known.number { cursor } else { *known };
        }
        let mut ledger = RunLedger::default();
        all().for_each(|findings| ledger.learn(&findings.ledger));
        let expired_ms = all().map(|findings| findings.expired_ms).max().unwrap_or(0);
        let covered = query.times_ms(next);
        let covered = Range { first: covered.first.max(expired_ms), ..covered };
        let audit = Audit { cursors: &cursors, ledger: &ledger, covered };
        let began_ms = cursors.keys().next().map_or(0, |first| first.started_ms());
        let (mut kept_since_ms, mut doubts) = (expired_ms.max(began_ms), Vec::new());
        if is_restored {
            // The ledger keeps a run whose rows have expired.
            let firsts = (0..).zip(&answers).filter_map(|(stream, _)| audit.runs(stream).pop_first());
            let began = firsts.map(RowSource::started_ms).min().filter(|&began| covered.first < began);
            doubts.extend(began.map(|began| Incompleteness::Restored { began }));
        }
        for (stream, answer) in (0..).zip(&answers) {
            // Without a ledger, nothing shows whether the first run that is held was the stream's first.
            let unproven = audit.runs(stream).pop_first().filter(|&first| ledger.get(first).is_none());
            kept_since_ms = kept_since_ms.max(unproven.map_or(0, RowSource::started_ms));
            if answer.is_none() {
                let has_copy = cursors.keys().any(|source| source.stream() == stream);
                doubts.push(Incompleteness::Silent { stream, has_copy });
            }
            doubts.extend(audit.doubts(stream, answer.as_ref().map(|findings| findings.own_run)));
        }
        // A restored history can hold the streams of a network that had more intakes.
        doubts.extend((answers.len() as u8..MAX_INTAKES as u8).flat_map(|stream| audit.doubts(stream, None)));
        let gaps_if = |is_of_clocks: bool| {
            let gaps = all().flat_map(|findings| &findings.gaps);
            gaps.filter(move |gap| (gap.owner == owner::CLOCKS) == is_of_clocks).map(|gap| gap.times_ms)
        };
        let (gaps, disputed) = (gaps_if(false), covered.span_of(gaps_if(true)));
        doubts.extend(disputed.map(|Range { first, last }| Incompleteness::Misdated { first, last }));
        kept_since_ms = gaps.clone().map(|gap| gap.last + 1).fold(kept_since_ms, u64::max);
        doubts.extend(
            covered.span_of(gaps).map(|Range { first, last }| Incompleteness::Dropped { first, last }),
        );
        let abridged = covered.span_of(all().filter_map(|findings| findings.abridged_ms));
        doubts.extend(abridged.map(|Range { first, last }| Incompleteness::Abridged { first, last }));
        Self { found, next, kept_since_ms, doubts }
    }
}
