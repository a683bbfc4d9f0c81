//! Commits batches of frames to the newest segment, and deletes old segments.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use larkspur_protocol::{
    Batch, Frame, MAX_INTAKES, MAX_STORED_FRAME_PURGES, Position, Positions, Read, Span, SpanSet, Stored,
};
use larkspur_types::Time;

use crate::checkpoint::{self, CheckpointFile};
use crate::index::Extent;
use crate::reader::LogShared;
use crate::record::{self, Branches, Checkpoint, LogRecord, LogState, RecordEncoder};
use crate::recovery::{self, Recovered};
use crate::retention::{self, Expiry};
use crate::segment::{MAX_FILE_BYTES, Segment, SegmentName};
use crate::{Damage, Error, LogOptions, LogReader, Storage, StorageFile, summary};

/// So that a segment and one more commit stay under the largest file.
const MAX_BATCH_BYTES: u64 = MAX_FILE_BYTES / 2;

/// How often the uptime is saved, if the marks do not change.
const STATE_INTERVAL: Duration = Duration::from_secs(1);

/// A full disk never deletes this many newest segments. One of them has the latest marks, even if the other is new.
const KEPT_SEGMENTS: usize = 2;

/// What is owed for so many of the oldest segments is copied ahead of time, since a full disk has no room for that.
const NEXT_TO_GO: usize = 2;

/// The writing side of the log.
///
/// [`Self::append`] and [`Self::sync`] alternate. A commit's records are synced first, then the checkpoint is saved,
/// and only then are expired segments deleted. Readers see only frames that have been synced.
///
/// On a full disk the log deletes its oldest segments, if they are spare. After any other failed write or sync it
/// refuses all further ones.
pub struct Log {
    /// With the cap that is now in force.
    options: LogOptions,
    given_options: LogOptions,
    shared: Arc<LogShared>,
    /// The newest segment.
    file: Box<dyn StorageFile>,
    checkpoint_file: CheckpointFile,
    state: LogState,
    held: Vec<SpanSet>,
    /// The part of `held` that has expired above a gap. It was never a vote, so the next start simply lacks it.
    dropped: [SpanSet; MAX_INTAKES],
    once_held: Positions,
    /// When the clocks in the marks were read, by the wall clock.
    marks_written_ms: Option<u64>,
    opened: (Time, Duration),
    phase: WriterPhase,
    /// Present while the marks in memory must still be committed, with the frames that must go with them.
    owed: Option<Vec<Frame>>,
    /// How far a full disk may delete each stream. Until that is set, the marks decide.
    spare: Option<Positions>,
    /// Segments that have left the log, but whose files a full disk has yet to delete. The oldest is first.
    undeleted: VecDeque<SegmentName>,
}

enum WriterPhase {
    Synced,
    Appended(PendingCommit),
    Poisoned,
}

/// A commit that has been appended, and takes effect once it is synced.
struct PendingCommit {
    frames: Vec<(Frame, Extent)>,
    records: RecordEncoder,
    /// Whether the records have reached the file since the last failure.
    is_written: bool,
    /// The segments up to this number are deleted after the sync.
    expires_through: Option<u64>,
    /// How many of those are deleted before their retention is up.
    early: u64,
}

fn wall_ms(storage: &dyn Storage) -> u64 {
    storage.wall_time().duration_since(std::time::UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64)
}

impl Log {
    /// Recovers the log in `storage`, or begins one. All that it returns is synced.
    pub fn open(
        storage: impl Storage + 'static,
        options: LogOptions,
        now: Time,
    ) -> Result<(Self, Stored), Error> {
        options.check()?;
        let found = checkpoint::FoundCheckpoint::read(&storage)?;
        let Recovered {
            segments,
            mut stored,
            uptime,
            previous_segment_end,
            damage,
            unsettled,
            marks_written_ms,
            ..
        } = recovery::recover(&storage, &options, found.checkpoint())?;
        let checkpoint_file = found.open(&storage)?;
        let newest = &segments[segments.len() - 1];
        let (is_unwritten, segment_began) = (newest.end == 0, newest.began);
        let file = storage.open_to_write(&newest.name.to_string())?;
        storage.sync_names()?;

        let marks = stored.marks.clone();
        let mut weighed = VecDeque::new();
        segments.into_iter().for_each(|segment| retention::add_segment(&mut weighed, segment));
        let mut log = Self {
            options,
            given_options: options,
            shared: Arc::new(LogShared {
                storage: Box::new(storage),
                segments: weighed.into(),
                discarded: marks.discarded.clone().into(),
                damage,
                damaged_reads: 0.into(),
                segments_dropped_early: 0.into(),
                retention: options.retention,
                uptime_ms: (uptime.as_millis() as u64).into(),
                cap_bytes: options.max_disk_bytes.into(),
            }),
            file,
            checkpoint_file,
            state: LogState { index: options.index, marks, uptime, segment_began, previous_segment_end },
            held: stored.held.clone(),
            dropped: Default::default(),
            once_held: stored.once_held.clone(),
            marks_written_ms,
            opened: (now, uptime),
            phase: WriterPhase::Synced,
            // The folder belongs to this intake from its first state on.
            owed: is_unwritten.then(Vec::new),
            spare: None,
            undeleted: VecDeque::new(),
        };
        log.set_cap();
        if let Some((name, records)) = unsettled {
            let file = log.shared.storage.open_to_write(&name.to_string())?;
            log.with_room(|_| Ok(records.write_to(&*file).and_then(|()| file.sync())?))?;
        }
        log.with_room(|log| found.settle(&log.checkpoint_file))?;
        log.with_room(|log| log.save_checkpoint(None))?;
        // With more segments, a full disk could make this delete one, so it is left to the first commit.
        if log.shared.segments.read().len() <= KEPT_SEGMENTS {
            log.pay_owed().or_else(unless_full)?;
        }
        stored.marks.discarded.raise_to(&log.state.marks.discarded);
        stored.held.clone_from(&log.held);
        stored.ends = log.ends();
        stored.chunks = (0..log.held.len()).map(|stream| log.chunks(stream)).collect();
        // The marks' age is measured last, since the syncs above can be slow.
        let now_ms = wall_ms(&*log.shared.storage);
        stored.marks_age =
            Duration::from_millis(marks_written_ms.map_or(0, |then| now_ms.saturating_sub(then)));
        Ok((log, stored))
    }

    /// The last frame of each span that is held.
    fn ends(&self) -> Vec<Frame> {
        let spans =
            (0..).zip(&self.held).flat_map(|(stream, held)| held.spans().map(move |span| (stream, span)));
        let last_frame = |(stream, span): (u8, Span)| {
            let frames = self.reader().read(Read { stream, span: Span::at(span.through) });
            frames.into_iter().find(|frame| frame.position == span.through)
        };
        spans.filter_map(last_frame).collect()
    }

    fn chunks(&self, stream: usize) -> SpanSet {
        let mut chunks = SpanSet::default();
        self.shared.segments.read().iter().for_each(|segment| segment.index.list_chunks(stream, &mut chunks));
        chunks
    }

    /// How far each stream would be dropped if nothing were owed for it, or will be next. The intake should copy what it
    /// needs of that, and then raise [`larkspur_protocol::Marks::unneeded`].
    pub fn expiring(&self) -> Positions {
        let segments = self.shared.segments.read();
        let due = retention::due(&segments, self.state.uptime, &self.options, |_| true).segments;
        let oldest = segments.range(..due.max(NEXT_TO_GO.min(segments.len().saturating_sub(KEPT_SEGMENTS))));
        let highest = |stream| oldest.clone().map(|it| it.index.highest(stream)).max().unwrap_or_default();
        (0..self.held.len()).map(highest).collect()
    }

    /// What was unreadable when the log was opened.
    pub fn damage(&self) -> Damage {
        self.shared.damage
    }

    pub fn reader(&self) -> LogReader {
        LogReader(self.shared.clone())
    }

    /// [`Self::append`], then [`Self::sync`].
    pub fn commit(&mut self, now: Time, batch: &Batch) -> Result<Positions, Error> {
        self.append(now, batch)?;
        self.sync()
    }

    /// Writes a batch, of which a power cut may leave any part. The last one must have been synced.
    /// After [`Error::Full`] it has taken nothing.
    pub fn append(&mut self, now: Time, batch: &Batch) -> Result<(), Error> {
        match self.phase {
            WriterPhase::Synced => self.check(batch)?,
            WriterPhase::Appended(_) => {
                return Err(Error::BadBatch("the previous batch has not been synced"));
            }
            WriterPhase::Poisoned => return Err(Error::Poisoned),
        }
        self.pay_owed()?;
        if batch.marks.as_ref().unwrap_or(&self.state.marks).is_cut_off {
            self.opened = (now, self.state.uptime);
        }
        let uptime = self.opened.1.saturating_add(now - self.opened.0).max(self.state.uptime);
        self.shared.uptime_ms.store(uptime.as_millis() as u64, Ordering::Relaxed);
        let began_segment = self.with_room(|log| log.roll_if_due(uptime))?;

        if let Some(marks) = &batch.marks {
            self.marks_written_ms = Some(wall_ms(&*self.shared.storage));
            let discarded = std::mem::replace(&mut self.state.marks, marks.clone()).discarded;
            self.state.marks.discarded.raise_to(&discarded);
            self.held.resize_with(marks.fences.len(), SpanSet::default);
        }
        for frame in &batch.frames {
            self.held[usize::from(frame.stream)].insert(frame.span());
            self.dropped[usize::from(frame.stream)].remove(frame.span());
        }
        self.settle_discarded();
        let mut frames = batch.frames.clone();
        let droppable = self.state.marks.droppable();
        let may_go = |segment: &Segment| self.is_within(segment, droppable.as_ref());
        let expiry = retention::due(&self.shared.segments.read(), uptime, &self.options, may_go);
        if expiry.segments > 0 {
            frames.extend(self.discard(&expiry));
        }

        let with_state = began_segment
            || batch.marks.is_some()
            || expiry.segments > 0
            || uptime - self.state.uptime >= STATE_INTERVAL;
        if with_state {
            self.state.uptime = uptime;
        }
        let mut commit = self.encode(frames, with_state, &expiry);
        match self.with_room(|log| Ok(commit.records.write_to(&*log.file)?)) {
            Ok(()) => commit.is_written = true,
            Err(Error::Full) => {}
            Err(error) => return Err(error),
        }
        self.phase = WriterPhase::Appended(commit);
        Ok(())
    }

    /// Makes the appended batch durable and readable. Returns how far each stream has been discarded.
    /// After [`Error::Full`], call it again.
    pub fn sync(&mut self) -> Result<Positions, Error> {
        match std::mem::replace(&mut self.phase, WriterPhase::Synced) {
            WriterPhase::Synced => {}
            WriterPhase::Appended(mut commit) => {
                let finished = self.finish(&mut commit);
                if matches!(finished, Err(Error::Full)) {
                    self.phase = WriterPhase::Appended(commit);
                }
                finished?;
            }
            WriterPhase::Poisoned => return self.note(Err(Error::Poisoned)),
        }
        self.pay_owed()?;
        Ok(self.state.marks.discarded.clone())
    }

    /// From now on a full disk keeps the frames above these positions, and waits for room instead.
    pub fn set_spare(&mut self, spare: Positions) {
        self.spare = Some(spare);
    }

    /// Deletes the oldest segment, for another file on the same disk.
    pub fn make_room(&mut self) -> Result<(), Error> {
        if matches!(self.phase, WriterPhase::Poisoned) {
            return Err(Error::Poisoned);
        }
        let dropped = self.drop_oldest();
        self.note(dropped)?;
        if matches!(self.phase, WriterPhase::Synced) { self.pay_owed() } else { Ok(()) }
    }

    fn note<T>(&mut self, result: Result<T, Error>) -> Result<T, Error> {
        if result.as_ref().is_err_and(|error| !matches!(error, Error::Full)) {
            self.phase = WriterPhase::Poisoned;
        }
        result
    }

    /// Repeats a step that the disk has no room for, with one segment fewer each time.
    fn with_room<T>(&mut self, mut step: impl FnMut(&mut Self) -> Result<T, Error>) -> Result<T, Error> {
        let result = loop {
            match step(self) {
                Err(Error::Full) => {}
                result => break result,
            }
            if let Err(error) = self.drop_oldest() {
                break Err(error);
            }
        };
        self.note(result)
    }

    /// Deletes the oldest segment, if it is spare.
    ///
    /// The discard mark is saved first, in the checkpoint, which is overwritten in place. A full copy-on-write file
    /// system may refuse even that. A crash before the next commit then looks like damage, and is mended as such.
    fn drop_oldest(&mut self) -> Result<(), Error> {
        if !self.undeleted.is_empty() {
            return self.delete_files();
        }
        if self.shared.segments.read().len() <= KEPT_SEGMENTS || !self.is_oldest_spare() {
            return Err(Error::Full);
        }
        let carried = self.discard(&Expiry { segments: 1, early: 1, is_for_room: true });
        self.owed.get_or_insert_default().extend(carried);
        self.shared.segments_dropped_early.fetch_add(1, Ordering::Relaxed);
        let oldest = self.shared.segments.read()[0].name.number;
        self.save_checkpoint(Some(oldest)).or_else(unless_full)?;
        self.delete_through(oldest)
    }

    fn is_oldest_spare(&self) -> bool {
        let spare = self.spare.clone().or_else(|| self.state.marks.droppable());
        self.is_within(&self.shared.segments.read()[0], spare.as_ref())
    }

    /// Whether every vote in the segment is within the limit. Frames above a gap are no vote, and peers may never report
    /// them.
    fn is_within(&self, segment: &Segment, limit: Option<&Positions>) -> bool {
        let held = self.held.iter().enumerate();
        let votes = held.map(|(stream, held)| segment.index.highest(stream).min(held.prefix()));
        limit.is_none_or(|limit| limit.covers(&votes.collect()))
    }

    fn pay_owed(&mut self) -> Result<(), Error> {
        while let Some(frames) = self.owed.take() {
            let finished = self.finish(&mut self.encode(frames.clone(), true, &Expiry::default()));
            if finished.is_err() {
                self.owed.get_or_insert_default().extend(frames);
            }
            finished?;
        }
        Ok(())
    }

    /// Returns the frames that must be written again.
    fn discard(&mut self, expiry: &Expiry) -> Vec<Frame> {
        let gone = (&mut self.state.marks.discarded, &mut self.dropped[..]);
        let carried = retention::discard(&self.shared, expiry, &self.held, gone, &self.options);
        self.settle_discarded();
        carried
    }

    fn check(&self, batch: &Batch) -> Result<(), Error> {
        let roster = batch.marks.as_ref().and_then(|marks| marks.roster.as_ref());
        let intakes = roster.map_or(0, |roster| roster.members.len()).max(self.held.len());
        let problem = if batch.frames.iter().any(|frame| usize::from(frame.stream) >= intakes) {
            "a frame is of an unknown stream"
        } else if batch.frames.iter().any(|frame| frame.words().len() > MAX_STORED_FRAME_PURGES) {
            "a frame holds too many purges"
        } else if batch.frames.iter().map(record::bytes_at_most).sum::<u64>() > MAX_BATCH_BYTES {
            "it is over 256 MiB"
        } else if batch
            .marks
            .as_ref()
            .is_some_and(|marks| recovery::other_network_size(marks, intakes).is_some())
        {
            "its marks are for another number of intakes"
        } else {
            return Ok(());
        };
        Err(Error::BadBatch(problem))
    }

    /// Counts what is discarded as held, and discards what is held without a gap but was dropped.
    fn settle_discarded(&mut self) {
        for (held, &through) in self.held.iter_mut().zip(self.state.marks.discarded.iter()) {
            held.insert(Span { after: Position(0), through });
        }
        retention::discard_reached(&self.held, &mut self.state.marks.discarded, &mut self.dropped);
        self.shared.discarded.write().clone_from(&self.state.marks.discarded);
    }

    fn with_newest<T>(&self, use_it: impl FnOnce(&mut Segment) -> T) -> T {
        use_it(self.shared.segments.write().back_mut().expect("the newest segment is never deleted"))
    }

    fn roll_if_due(&mut self, uptime: Duration) -> Result<bool, Error> {
        let (number, end, weight) =
            self.with_newest(|newest| (newest.name.number, newest.end, retention::weight(newest)));
        let age = uptime.saturating_sub(self.state.segment_began);
        let full_weight = retention::full_weight(&self.shared.segments.read(), &self.options);
        if weight < full_weight && age < self.options.segment_duration() {
            return Ok(false);
        }
        let name = SegmentName::new(number + 1, self.options.seed);
        let file = self.shared.storage.open_to_write(&name.to_string())?;
        self.shared.storage.sync_names()?;
        self.file = file;
        self.with_newest(|newest| newest.index.shrink_to_fit());
        if let Some(sealed) = self.shared.segments.read().back() {
            summary::write(&*self.shared.storage, sealed, self.state.previous_segment_end);
        }
        self.with_newest(|sealed| sealed.index.forget_held());
        retention::add_segment(&mut self.shared.segments.write(), Segment::empty(name, uptime));
        self.set_cap();
        (self.state.segment_began, self.state.previous_segment_end) = (uptime, end);
        Ok(true)
    }

    /// If the file system does not say how full it is, the cap stays as it was.
    fn set_cap(&mut self) {
        if let Ok(free_bytes) = self.shared.storage.free_bytes() {
            let weight = retention::sealed_weight(&self.shared.segments.read());
            self.options.max_disk_bytes = self.given_options.cap(weight, free_bytes);
            self.shared.cap_bytes.store(self.options.max_disk_bytes, Ordering::Relaxed);
        }
    }

    fn encode(&self, frames: Vec<Frame>, with_state: bool, expiry: &Expiry) -> PendingCommit {
        let (salt, start) = self.with_newest(|newest| (newest.name.salt, newest.end));
        let mut encoder = RecordEncoder::new(salt, start);
        encoder.push(&LogRecord::Commit);
        if with_state {
            encoder.push_roster(self.state.marks.roster.as_deref());
            if let Some(written_ms) = self.marks_written_ms {
                encoder.push(&LogRecord::MarksWritten(written_ms));
            }
            encoder.push(&LogRecord::State(Box::new(self.state.clone())));
            encoder.push(&LogRecord::HasCheckpoint);
            if self.state.marks.network.id.is_named() {
                encoder.push(&LogRecord::Network(self.state.marks.network));
            }
            if let Some(branches) = Branches::of(&self.state.marks) {
                encoder.push(&LogRecord::Branches(branches));
            }
            if !self.state.marks.repeated.is_empty() {
                encoder.push(&LogRecord::Repeated(self.state.marks.repeated.clone().into()));
                encoder.push(&LogRecord::Owed(Vec::new(), self.state.marks.has_lost_log));
                let larkspur_protocol::Marks { owes_sweep, has_successor, .. } = self.state.marks;
                encoder.push(&LogRecord::Standing { owes_sweep, has_successor });
            }
            let larkspur_protocol::Marks { unread, left_branches, .. } = &self.state.marks;
            if !unread.is_empty() || !left_branches.is_empty() {
                encoder.push(&LogRecord::Coverage(unread.clone(), left_branches.clone()));
            }
            for (stream, endings) in (0..).zip(&*self.state.marks.endings) {
                encoder.push(&LogRecord::Endings(stream, Box::new(endings.clone())));
            }
        }
        let place = |frame: Frame| {
            let extent = encoder.push(&LogRecord::Frame(frame.borrowed())).into();
            (frame, extent)
        };
        let frames = frames.into_iter().map(place).collect();
        let expires_through =
            expiry.segments.checked_sub(1).map(|last| self.shared.segments.read()[last].name.number);
        PendingCommit { frames, records: encoder, is_written: false, expires_through, early: expiry.early }
    }

    /// Call it before the segments up to `expires_through` are deleted.
    fn save_checkpoint(&mut self, expires_through: Option<u64>) -> Result<(), Error> {
        let oldest_segment = (self.shared.segments.read().iter())
            .map(|segment| segment.name.number)
            .find(|&number| Some(number) > expires_through)
            .expect("the newest segment never expires");
        let (newest_segment, end) = self.with_newest(|newest| (newest.name.number, newest.end));
        let (index, once_held) = (self.options.index, self.once_held.clone());
        let epoch = self.state.marks.fences[usize::from(index)].epoch;
        let discarded = self.state.marks.discarded.clone();
        self.checkpoint_file.save(Checkpoint {
            index,
            epoch,
            oldest_segment,
            newest_segment,
            end,
            once_held,
            discarded,
            retired: None,
            branches: Branches::of(&self.state.marks),
            network: self.state.marks.network,
            voted_at: self.state.marks.voted_at,
            write_counts: Some(self.state.marks.write_counts),
            roster: self.state.marks.roster.clone(),
        })
    }

    /// After [`Error::Full`] it may be called again, and does only what is left.
    fn finish(&mut self, commit: &mut PendingCommit) -> Result<(), Error> {
        self.with_room(|log| {
            // After a failed sync, only writing the same bytes again makes the next one save them.
            if !std::mem::take(&mut commit.is_written) {
                commit.records.write_to(&*log.file)?;
            }
            Ok(log.file.sync()?)
        })?;
        self.with_newest(|newest| {
            (newest.end, newest.file_bytes) = (commit.records.end(), commit.records.end());
            commit.frames.drain(..).for_each(|(frame, extent)| newest.index.add(&frame.borrowed(), extent));
        });
        self.once_held.raise_to(&self.held.iter().map(SpanSet::prefix).collect());
        self.with_room(|log| log.save_checkpoint(commit.expires_through))?;
        self.shared.segments_dropped_early.fetch_add(std::mem::take(&mut commit.early), Ordering::Relaxed);
        let deleted = commit.expires_through.map_or(Ok(()), |number| self.delete_through(number));
        self.note(deleted)
    }

    fn delete_through(&mut self, number: u64) -> Result<(), Error> {
        let take_oldest = || self.shared.segments.write().pop_front_if(|oldest| oldest.name.number <= number);
        self.undeleted.extend(std::iter::from_fn(take_oldest).map(|segment| segment.name));
        self.delete_files()
    }

    /// After [`Error::Full`] it may be called again.
    fn delete_files(&mut self) -> Result<(), Error> {
        while let Some(&name) = self.undeleted.front() {
            summary::remove_with_segment(&*self.shared.storage, name)?;
            // One at a time, or a power cut could bring back an older one alone, which looks like damage.
            self.shared.storage.sync_names()?;
            self.undeleted.pop_front();
        }
        Ok(())
    }
}

fn unless_full(error: Error) -> Result<(), Error> {
    if matches!(error, Error::Full) { Ok(()) } else { Err(error) }
}
