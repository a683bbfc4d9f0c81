//! Goes through one stream's runs in order, and finds the times that its rows do not account for.

use std::collections::{BTreeMap, BTreeSet};

use crate::doubt::Incompleteness;
use crate::ledger::RunLedger;
use crate::row::{CopyLane, MAX_SPAN_MS, Range, RowSource, SourceCursor};

pub(crate) struct Audit<'a> {
    /// The furthest that any intake has come in each source.
    pub cursors: &'a BTreeMap<RowSource, SourceCursor>,
    pub ledger: &'a RunLedger,
    /// The time that the page covers.
    pub covered: Range,
}

impl Audit<'_> {
    pub fn runs(&self, stream: u8) -> BTreeSet<RowSource> {
        let held = self.cursors.keys().filter(|source| source.stream() == stream).map(|source| source.run());
        held.chain(self.ledger.of(stream).map(|(run, _)| run)).collect()
    }

    /// `present` is the run that answered. Of the runs that ended badly, only the latest is named.
    pub fn doubts(
        &self,
        stream: u8,
        present: Option<RowSource>,
    ) -> impl Iterator<Item = Incompleteness> + use<> {
        let runs = Vec::from_iter(self.runs(stream));
        let (mut unended, mut missing) = (None, Vec::new());
        // The epoch that the next run should begin with, and the last time that is accounted for.
        let (mut expected, mut accounted_ms) = (Some(1), 0);
        for (place, &run) in runs.iter().enumerate() {
            let (entry, started_ms) = (self.ledger.get(run), run.started_ms());
            let lanes = [CopyLane::Quiet, CopyLane::Bulk].map(|lane| self.cursors.get(&run.in_lane(lane)));
            let last_ms = |lane: &Option<&SourceCursor>| lane.map_or(started_ms, |cursor| cursor.last_ms);
            match entry.map(|entry| entry.epochs) {
                // Releases up to 0.3.0 kept no ledger.
                None => expected = None,
                // It took nothing, or else the next run's epoch shows that.
                Some(None) if lanes == [None; 2] => continue,
                Some(None) => {}
                Some(Some(epochs)) => {
                    let is_first = accounted_ms == 0 && epochs.opens_era;
                    // Only a restored network begins at the first epoch again, and its history may be an old backup.
                    let is_gap =
                        |expected| epochs.first > expected || epochs.opens_era && epochs.first < expected;
                    if !is_first && expected.is_some_and(is_gap) {
                        missing.push(Range::at(accounted_ms).including(started_ms));
                    }
                    expected = Some(epochs.next);
                    accounted_ms = lanes.iter().map(last_ms).fold(started_ms, u64::max);
                }
            }
            if Some(run) == present || entry.is_some_and(|entry| entry.is_removal) {
                continue;
            }
            // The last run of an intake that did not answer has a doubt of its own.
            let Some(next) = runs.get(place + 1).copied().or(present) else { continue };
            let open = lanes.iter().filter(|lane| !lane.is_some_and(|cursor| cursor.has_ended));
            let Some(lost_ms) = open.map(last_ms).min() else { continue };
            // A copy that stops short can have passed over tails, and not yet have the rows that they were filed in.
            let lost_ms = lost_ms.saturating_sub(MAX_SPAN_MS).max(started_ms);
            let (lost, at) = (Range::at(lost_ms).including(next.started_ms()), next.started_ms());
            if lanes == [None; 2] {
                missing.push(lost);
            } else if lost.overlaps(self.covered) {
                unended = Some(match self.ledger.get(next).is_some_and(|next| next.is_removal) {
                    true => Incompleteness::Removed { stream, removed: at },
                    false => Incompleteness::Crashed { stream, restarted: at },
                });
            }
        }
        let missing = self.covered.span_of(missing.into_iter());
        unended.into_iter().chain(missing.map(|Range { first, last }| Incompleteness::Missing {
            stream,
            first,
            last,
        }))
    }
}
