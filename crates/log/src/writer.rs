use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use larkspur_protocol::{Batch, Frame, MAX_STORED_FRAME_PURGES, Position, Positions, Span, SpanSet, Stored};
use larkspur_types::{Purge, Time};

use crate::checkpoint::{self, CheckpointFile};
use crate::index::Extent;
use crate::reader::Shared;
use crate::record::{self, Checkpoint, Encoder, Record, State};
use crate::recovery::{self, Recovered};
use crate::retention::{self, Expiry};
use crate::segment::{MAX_FILE_BYTES, Segment, SegmentName};
use crate::{Damage, Error, File, Options, Reader, Storage};

/// So that a segment and one more commit stay under the largest file.
const MAX_BATCH_BYTES: u64 = MAX_FILE_BYTES / 2;

/// How often the uptime is saved, if the marks do not change.
const STATE_INTERVAL: Duration = Duration::from_secs(1);

/// The writing side. After any failed write or sync it refuses all further ones.
pub struct Log {
    options: Options,
    shared: Arc<Shared>,
    /// The newest segment.
    file: Box<dyn File>,
    checkpoint_file: CheckpointFile,
    state: State,
    held: Vec<SpanSet>,
    once_held: Positions,
    opened: (Time, Duration),
    phase: Phase,
}

enum Phase {
    Synced,
    Appended(Commit),
    Poisoned,
}

/// What takes effect once it is synced.
struct Commit {
    frames: Vec<(Frame, Extent)>,
    end: u64,
    expiry: Expiry,
}

impl Log {
    /// Recovers the log in `storage`, or begins one. All that it returns is synced.
    pub fn open(
        storage: impl Storage + 'static,
        options: Options,
        now: Time,
    ) -> Result<(Self, Stored), Error> {
        options.check()?;
        let found = checkpoint::Found::read(&storage)?;
        let Recovered { segments, stored, uptime, previous_segment_end, damage, .. } =
            recovery::recover(&storage, &options, found.checkpoint())?;
        let checkpoint_file = found.settle(&storage)?;
        let newest = &segments[segments.len() - 1];
        let (is_unwritten, segment_began) = (newest.end == 0, newest.began);
        let file = storage.open_to_write(&newest.name.to_string())?;
        storage.sync_names()?;

        let marks = stored.marks.clone();
        let mut log = Self {
            options,
            shared: Arc::new(Shared {
                storage: Box::new(storage),
                segments: segments.into(),
                damage,
                damaged_reads: 0.into(),
                segments_dropped_early: 0.into(),
            }),
            file,
            checkpoint_file,
            state: State { index: options.index, marks, uptime, segment_began, previous_segment_end },
            held: stored.held.clone(),
            once_held: stored.once_held.clone(),
            opened: (now, uptime),
            phase: Phase::Synced,
        };
        log.save_checkpoint(0)?;
        if is_unwritten {
            // The folder belongs to this intake from now on.
            let commit = log.write(Vec::new(), true, Expiry::default())?;
            log.finish(commit)?;
        }
        Ok((log, stored))
    }

    /// What was unreadable when the log was opened.
    pub fn damage(&self) -> Damage {
        self.shared.damage
    }

    pub fn reader(&self) -> Reader {
        Reader(self.shared.clone())
    }

    /// [`Self::append`], then [`Self::sync`].
    pub fn commit(&mut self, now: Time, batch: &Batch) -> Result<Positions, Error> {
        self.append(now, batch)?;
        self.sync()
    }

    /// Writes a batch, of which a power cut may leave any part. The last one must have been synced.
    pub fn append(&mut self, now: Time, batch: &Batch) -> Result<(), Error> {
        match self.phase {
            Phase::Synced => self.check(batch)?,
            Phase::Appended(_) => return Err(Error::BadBatch("the previous batch has not been synced")),
            Phase::Poisoned => return Err(Error::Poisoned),
        }
        self.phase = Phase::Poisoned;
        let uptime = self.opened.1.saturating_add(now - self.opened.0).max(self.state.uptime);
        let began_segment = self.roll_if_due(uptime)?;

        if let Some(marks) = &batch.marks {
            let discarded = std::mem::replace(&mut self.state.marks, marks.clone()).discarded;
            self.state.marks.discarded.raise_to(&discarded);
            self.count_discarded_as_held();
        }
        for frame in &batch.frames {
            self.held[usize::from(frame.stream)].insert(frame.span());
        }
        let mut frames = batch.frames.clone();
        let expiry = retention::due(&self.shared.segments.read(), uptime, &self.options);
        if expiry.segments > 0 {
            let discarded = &mut self.state.marks.discarded;
            frames.extend(retention::discard(&self.shared, &expiry, &self.held, discarded, &self.options));
            self.count_discarded_as_held();
        }

        let with_state = began_segment
            || batch.marks.is_some()
            || expiry.segments > 0
            || uptime - self.state.uptime >= STATE_INTERVAL;
        if with_state {
            self.state.uptime = uptime;
        }
        self.phase = Phase::Appended(self.write(frames, with_state, expiry)?);
        Ok(())
    }

    /// Makes the appended batch durable and readable. Returns how far each stream has been discarded.
    pub fn sync(&mut self) -> Result<Positions, Error> {
        match std::mem::replace(&mut self.phase, Phase::Poisoned) {
            Phase::Synced => {}
            Phase::Appended(commit) => self.finish(commit)?,
            Phase::Poisoned => return Err(Error::Poisoned),
        }
        self.phase = Phase::Synced;
        Ok(self.state.marks.discarded.clone())
    }

    fn check(&self, batch: &Batch) -> Result<(), Error> {
        let Options { intakes, .. } = self.options;
        let problem = if batch.frames.iter().any(|frame| usize::from(frame.stream) >= intakes) {
            "a frame is of an unknown stream"
        } else if batch
            .frames
            .iter()
            .any(|frame| frame.payload.len() > MAX_STORED_FRAME_PURGES * Purge::BYTES)
        {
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

    fn count_discarded_as_held(&mut self) {
        for (held, &through) in self.held.iter_mut().zip(self.state.marks.discarded.iter()) {
            held.insert(Span { after: Position(0), through });
        }
    }

    fn with_newest<T>(&self, use_it: impl FnOnce(&mut Segment) -> T) -> T {
        use_it(self.shared.segments.write().back_mut().expect("the newest segment is never deleted"))
    }

    fn roll_if_due(&mut self, uptime: Duration) -> Result<bool, Error> {
        let (number, end, weight) =
            self.with_newest(|newest| (newest.name.number, newest.end, retention::weight(newest)));
        let age = uptime.saturating_sub(self.state.segment_began);
        if weight < self.options.segment_bytes() && age < self.options.segment_duration() {
            return Ok(false);
        }
        let name = SegmentName::new(number + 1, self.options.seed);
        self.file = self.shared.storage.open_to_write(&name.to_string())?;
        self.shared.storage.sync_names()?;
        self.with_newest(|newest| newest.index.shrink_to_fit());
        self.shared.segments.write().push_back(Segment::empty(name, uptime, self.options.intakes));
        (self.state.segment_began, self.state.previous_segment_end) = (uptime, end);
        Ok(true)
    }

    fn write(&mut self, frames: Vec<Frame>, with_state: bool, expiry: Expiry) -> Result<Commit, Error> {
        let (salt, start) = self.with_newest(|newest| (newest.name.salt, newest.end));
        let mut encoder = Encoder::new(salt, start);
        encoder.push(&Record::Commit);
        if with_state {
            encoder.push(&Record::State(Box::new(self.state.clone())));
            encoder.push(&Record::HasCheckpoint);
        }
        let place = |frame: Frame| {
            let extent = encoder.push(&Record::Frame(frame.borrowed())).into();
            (frame, extent)
        };
        let frames = frames.into_iter().map(place).collect();
        self.file.write_at(start, &encoder.bytes)?;
        Ok(Commit { frames, end: encoder.end(), expiry })
    }

    /// Call it when all is synced, and before the oldest `expiring` segments are deleted.
    fn save_checkpoint(&mut self, expiring: usize) -> Result<(), Error> {
        self.once_held.raise_to(&self.held.iter().map(SpanSet::prefix).collect());
        let oldest_segment = self.shared.segments.read()[expiring].name.number;
        let (newest_segment, end) = self.with_newest(|newest| (newest.name.number, newest.end));
        let (index, once_held) = (self.options.index, self.once_held.clone());
        let epoch = self.state.marks.fences[usize::from(index)].epoch;
        self.checkpoint_file.save(Checkpoint { index, epoch, oldest_segment, newest_segment, end, once_held })
    }

    fn finish(&mut self, commit: Commit) -> Result<(), Error> {
        self.file.sync()?;
        self.with_newest(|newest| {
            (newest.end, newest.file_bytes) = (commit.end, commit.end);
            commit.frames.iter().for_each(|(frame, extent)| newest.index.add(&frame.borrowed(), *extent));
        });
        self.save_checkpoint(commit.expiry.segments)?;
        let expired: Vec<Segment> = self.shared.segments.write().drain(..commit.expiry.segments).collect();
        self.shared.segments_dropped_early.fetch_add(commit.expiry.early, Ordering::Relaxed);
        for segment in expired {
            self.shared.storage.remove(&segment.name.to_string())?;
            // One at a time, or a power cut could bring back an older one alone, which looks like damage.
            self.shared.storage.sync_names()?;
        }
        Ok(())
    }
}
