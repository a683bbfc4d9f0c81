//! Decides what goes to the log in each sync. The host does the writing.

use std::time::Duration;

use larkspur_base::Roster;
use larkspur_base::timing::{BEAT, MARKS_INTERVAL, PATIENT_ROUND_TRIP, nearest_beat};
use larkspur_frame::Frame;
use larkspur_types::Time;
use larkspur_types::position::{PerIntake, Position, Positions};
use larkspur_types::span::{Span, SpanSet};
use larkspur_wire::{Fence, LastAddresses};

use crate::disk::{Batch, Marks, Stored};
use crate::write_count::WriteCounts;

/// Past this the intake takes no frames, from publishers or peers, until its disk has caught up.
const MAX_UNWRITTEN_BYTES: usize = 32 << 20;

fn weight(frame: &Frame) -> usize {
    frame.payload.len() + size_of::<Frame>()
}

/// Gathers frames and marks into one write and sync at a time, and knows what is synced.
///
/// Invariant: at most one commit is in progress, and a frame counts as synced only once its commit has ended.
pub(super) struct GroupCommit {
    unwritten: Vec<Frame>,
    unwritten_bytes: usize,
    /// The spans of the commit in progress.
    writing: Option<Vec<(u8, Span)>>,
    /// A commit costs the same whatever it holds, so where a majority is far there is one for each beat.
    is_spaced: bool,
    next_commit: Time,
    /// As last handed to the disk.
    marks: Marks,
    marks_written: Time,
    synced: Vec<SpanSet>,
    synced_write_counts: WriteCounts,
}

impl GroupCommit {
    pub fn new(stored: Stored, now: Time) -> Self {
        Self {
            unwritten: Vec::new(),
            unwritten_bytes: 0,
            writing: None,
            is_spaced: false,
            next_commit: now,
            synced_write_counts: stored.marks.write_counts,
            marks: stored.marks,
            marks_written: now,
            synced: stored.held,
        }
    }

    pub fn widen(&mut self, intakes: usize) {
        self.marks.resize(intakes);
        self.synced.resize_with(intakes, SpanSet::default);
    }

    /// As last handed to the disk.
    pub fn roster(&self) -> Option<&Roster> {
        self.marks.roster.as_deref()
    }

    pub fn is_full(&self) -> bool {
        self.unwritten_bytes >= MAX_UNWRITTEN_BYTES
    }

    pub fn add(&mut self, frame: Frame) {
        self.unwritten_bytes += weight(&frame);
        self.unwritten.push(frame);
    }

    pub fn pace(&mut self, majority_round_trip: Duration) {
        self.is_spaced = majority_round_trip >= PATIENT_ROUND_TRIP;
    }

    pub fn due(&self) -> Time {
        if self.writing.is_none() && !self.unwritten.is_empty() { self.next_commit } else { Time::NEVER }
    }

    /// Whether a majority is so far away that a wait of a millisecond is small beside its round trip.
    pub fn is_spaced(&self) -> bool {
        self.is_spaced
    }

    pub fn is_ready(&self, now: Time) -> bool {
        self.writing.is_none() && self.next_commit <= now
    }

    /// The marks go with it if they `are_urgent`, hold a new vote, fence, roster, ending or debt, or are due.
    pub fn next_batch(&mut self, now: Time, mut marks: Marks, are_urgent: bool) -> Option<Batch> {
        if !self.is_ready(now) {
            return None;
        }
        let owes_more = marks
            .unneeded
            .as_ref()
            .zip(self.marks.unneeded.as_ref())
            .is_some_and(|(new, old)| !new.covers(old));
        let changed = (&marks.fences, marks.network, &marks.roster)
            != (&self.marks.fences, self.marks.network, &self.marks.roster)
            || !self.marks.discarded.covers(&marks.discarded)
            || marks.endings != self.marks.endings
            || owes_more;
        let marks = (are_urgent || changed || now - self.marks_written >= MARKS_INTERVAL).then(|| {
            marks.discarded.raise_to(&self.marks.discarded);
            (self.marks, self.marks_written) = (marks, now);
            self.marks.clone()
        });
        if marks.is_none() && self.unwritten.is_empty() {
            return None;
        }
        // Chunks that were on their way when it filled up are taken too, and the log limits a batch.
        let mut bytes = 0;
        let fitting = self.unwritten.iter().take_while(|frame| {
            bytes += weight(frame);
            bytes <= 2 * MAX_UNWRITTEN_BYTES
        });
        let rest = self.unwritten.split_off(fitting.count());
        let frames = std::mem::replace(&mut self.unwritten, rest);
        self.writing = Some(frames.iter().map(|frame| (frame.stream, frame.span())).collect());
        self.unwritten_bytes = self.unwritten.iter().map(weight).sum();
        self.next_commit = if self.is_spaced { nearest_beat(now + BEAT) } else { now };
        Some(Batch { frames, marks })
    }

    /// Returns the marks and prefixes that are now on disk.
    pub fn handle_synced(&mut self, discarded: &Positions) -> ((PerIntake<Fence>, LastAddresses), Positions) {
        for (stream, span) in self.writing.take().unwrap_or_default() {
            self.synced[usize::from(stream)].insert(span);
        }
        self.synced_write_counts = self.marks.write_counts;
        self.marks.discarded.raise_to(discarded);
        for (synced, &through) in self.synced.iter_mut().zip(self.marks.discarded.iter()) {
            synced.insert(Span { after: Position(0), through });
        }
        (
            (self.marks.fences.clone(), self.marks.network.last_addresses),
            self.synced.iter().map(SpanSet::prefix).collect(),
        )
    }

    /// The counts of writes as of the last sync.
    pub fn write_counts(&self) -> &WriteCounts {
        &self.synced_write_counts
    }

    pub fn discarded(&self) -> &Positions {
        &self.marks.discarded
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In a second with a frame every millisecond, on a disk that takes no time.
    fn commits(round_trip_ms: u64) -> usize {
        let stored = Stored::empty(1);
        let marks = stored.marks.clone();
        let mut writer = GroupCommit::new(stored, Time::ZERO);
        writer.pace(Duration::from_millis(round_trip_ms));
        let commits = (0..1000).filter(|&ms| {
            let now = Time::ZERO + Duration::from_millis(ms);
            writer.add(Frame {
                stream: 0,
                position: Position(ms + 1),
                skipped: 0,
                stamp_us: ms,
                payload: [].into(),
            });
            let is_due = writer.due() <= now;
            let batch = writer.next_batch(now, marks.clone(), false);
            assert_eq!(batch.is_some(), is_due);
            batch.map(|_| writer.handle_synced(&marks.discarded)).is_some()
        });
        commits.count()
    }

    #[test]
    fn commits_are_spaced_only_where_a_majority_is_far_away() {
        assert_eq!([1, 48, 300].map(commits), [1000, 250, 250]);
    }
}
