//! Opening a log: find every intact record, and explain the rest.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use larkspur_protocol::{Fence, MAX_INTAKES, Marks, Position, Span, SpanSet, Stored};

use crate::record::{self, Checkpoint, LogRecord, RecordEncoder};
use crate::segment::{MAX_FILE_BYTES, Segment, SegmentName};
use crate::{Damage, Error, LogOptions, Storage, checkpoint, retention, summary};

/// With the checkpoint lost, so may be the segments that named the latest epochs. Servers would drop the
/// frames of a reused epoch as duplicates, so this many are passed over.
const FORGOTTEN_EPOCHS: u32 = 1000;

/// The newest segments have the marks and the latest votes, so no summary stands in for them.
const ALWAYS_READ: usize = 2;

pub struct Recovered {
    /// Never empty.
    pub segments: VecDeque<Segment>,
    pub stored: Stored,
    pub uptime: Duration,
    pub previous_segment_end: u64,
    pub marks_written_ms: Option<u64>,
    pub damage: Damage,
    /// The last commit, which must be written again before anything counts.
    pub unsettled: Option<(SegmentName, RecordEncoder)>,
    /// A number of intakes that a record has, and the options do not.
    other_size: Option<usize>,
    expects_checkpoint: bool,
    /// When the next state's marks were written. It is used only if that state is read intact.
    next_marks_written_ms: Option<u64>,
}

/// The last commit that a scan has seen so far in a segment.
#[derive(Default)]
struct LastCommit {
    start: u64,
    holes: Vec<Range<u64>>,
}

pub fn recover(
    storage: &dyn Storage,
    options: &LogOptions,
    checkpoint: Option<&Checkpoint>,
) -> Result<Recovered, Error> {
    let mut stored = Stored::empty(options.intakes);
    stored.held.resize_with(MAX_INTAKES, SpanSet::default);
    if let Some(checkpoint) = checkpoint {
        stored.marks.roster.clone_from(&checkpoint.roster);
        check_owner(checkpoint.index, options)?;
    }
    let names = segment_names(storage)?;
    let mut recovered = Recovered {
        segments: VecDeque::new(),
        stored,
        uptime: Duration::ZERO,
        previous_segment_end: 0,
        marks_written_ms: None,
        damage: Damage::default(),
        unsettled: None,
        other_size: checkpoint.map(|it| it.once_held.len()).filter(|&size| size != options.intakes),
        expects_checkpoint: false,
        next_marks_written_ms: None,
    };
    let mut bytes = Vec::new();
    for (name, is_last) in names.iter().map(|&name| (name, Some(&name) == names.last())) {
        let file = storage.open(&name.to_string())?;
        let file_bytes = file.size()?;
        if file_bytes > MAX_FILE_BYTES {
            return Err(Error::ForeignFile(name.to_string()));
        }
        let is_old = !names.iter().rev().take(ALWAYS_READ).any(|&it| it == name);
        if is_old && let Some((segment, previous_end)) = summary::read(storage, name, file_bytes) {
            recovered.take_summarised(segment, previous_end);
            continue;
        }
        bytes.resize(file_bytes as usize, 0);
        file.read_at(0, &mut bytes)?;
        let (mut segment, mut tail) = recovered.scan(name, &bytes, options)?;
        if is_last {
            recovered.intakes(options)?;
            let synced_end = checkpoint.filter(|it| it.newest_segment == name.number).map_or(0, |it| it.end);
            let synced_holes = tail.holes.extract_if(.., |hole| hole.start < synced_end);
            recovered.count_corruption(synced_holes.chain(std::iter::once(segment.end..synced_end)));
            recovered.damage.torn_bytes = torn_bytes(segment.end.max(synced_end), &tail, &bytes);
            recovered.unsettled = Some((name, cut_tail(storage, &mut segment, &tail, &bytes)?));
        } else {
            recovered.count_corruption(tail.holes.drain(..));
        }
        segment.index.shrink_to_fit();
        recovered.segments.push_back(segment);
    }
    storage.sync_names()?;

    recovered.segments.iter_mut().rev().skip(1).for_each(|sealed| sealed.index.forget_held());
    for segment in &mut recovered.segments {
        segment.began = segment.began.min(recovered.uptime);
    }
    let intakes = recovered.intakes(options)?;
    let Stored { marks, held, .. } = &mut recovered.stored;
    marks.resize(intakes);
    held.truncate(intakes);
    match checkpoint {
        Some(checkpoint) => recovered.compare_with(checkpoint, options),
        None => recovered.judge_without_checkpoint(options),
    }
    let Stored { marks, held, once_held, .. } = &mut recovered.stored;
    once_held.widen(intakes);
    for ((held, &through), once_held) in held.iter_mut().zip(marks.discarded.iter()).zip(once_held.iter()) {
        held.insert(Span { after: Position(0), through });
        recovered.damage.incomplete_streams += u64::from(held.prefix() < *once_held);
    }
    // Releases before 0.3.0 counted no writes. An intake's own frames show that it has recovered on this disk.
    if checkpoint.map_or(!recovered.expects_checkpoint, |checkpoint| checkpoint.write_counts.is_none()) {
        let own = usize::from(options.index);
        marks.write_counts.counts[own] = Position::new(held[own].highest().epoch(), 0);
    }
    once_held.raise_to(&held.iter().map(SpanSet::prefix).collect());
    Ok(recovered)
}

/// Deletes a log, and leaves the folder's other files.
pub fn erase(storage: &dyn Storage) -> Result<(), Error> {
    storage.remove(checkpoint::FILE_NAME)?;
    segment_names(storage)?.iter().try_for_each(|&name| summary::remove_with_segment(storage, name))?;
    Ok(storage.sync_names()?)
}

fn segment_names(storage: &dyn Storage) -> Result<Vec<SegmentName>, Error> {
    let mut names = Vec::new();
    for file in storage.list()? {
        names.extend(SegmentName::parse(&file)?);
    }
    names.sort_unstable();
    match names.windows(2).find(|pair| pair[0].number == pair[1].number) {
        Some(pair) => Err(Error::ForeignFile(format!("{} or {}", pair[0], pair[1]))),
        None => Ok(names),
    }
}

impl Recovered {
    /// The number of intakes. Only a roster may change it: if every config were given one more, majorities need not
    /// overlap.
    fn intakes(&self, options: &LogOptions) -> Result<usize, Error> {
        let roster = self.stored.marks.roster.as_ref().filter(|it| it.version > 0 || options.may_be_more);
        match (roster, self.other_size) {
            (Some(roster), _) => Ok(roster.members.len().max(usize::from(options.index) + 1)),
            (None, None) => Ok(options.intakes),
            (None, Some(found)) if options.may_be_more && found > options.intakes => Ok(found),
            (None, Some(found)) => Err(Error::OtherNetworkSize { found, expected: options.intakes }),
        }
    }

    fn compare_with(&mut self, checkpoint: &Checkpoint, options: &LogOptions) {
        let numbers = self.segments.front().zip(self.segments.back());
        let numbers = numbers.map(|(oldest, newest)| (oldest.name.number, newest.name.number));
        let after_newest = checkpoint.newest_segment.saturating_add(1);
        let (oldest, newest) = numbers.unwrap_or((after_newest, checkpoint.newest_segment));
        self.damage.missing_segments += oldest.saturating_sub(checkpoint.oldest_segment);
        self.damage.missing_segments += checkpoint.newest_segment.saturating_sub(newest);
        if numbers.is_none() || newest < checkpoint.newest_segment {
            // A fresh number, so that the lost files can be put back.
            self.begin_segment(after_newest, options);
        }
        self.stored.once_held = checkpoint.once_held.clone();
        self.stored.marks.discarded.raise_to(&checkpoint.discarded);
        self.stored.marks.write_counts = checkpoint.write_counts.unwrap_or_default();
        checkpoint.branches.iter().for_each(|it| it.restore(&mut self.stored.marks));
        self.raise_own_epoch(checkpoint.epoch, options);
        self.stored.marks.voted_at = checkpoint.voted_at;
        // The checkpoint's record of the network is lost if damage has spared only the one before it.
        if checkpoint.network.id.is_named() || !self.stored.marks.network.id.is_named() {
            self.stored.marks.network = checkpoint.network;
        }
    }

    /// Nothing says what damage has cost, so any of it may have cost every frame up to the next epoch.
    fn judge_without_checkpoint(&mut self, options: &LogOptions) {
        let own = usize::from(options.index);
        let mut epoch = self.stored.marks.fences[own].epoch.max(self.stored.held[own].highest().epoch());
        if self.expects_checkpoint {
            self.damage.lost_checkpoint = true;
            epoch = epoch.saturating_add(FORGOTTEN_EPOCHS);
            self.raise_own_epoch(epoch, options);
        }
        let has_lost_start = self.segments.front().is_some_and(|oldest| oldest.name.number > 1)
            && !retention::explains_start(&self.segments, self.uptime, options);
        self.damage.missing_segments += u64::from(has_lost_start);
        if self.damage.is_corruption() {
            self.stored.once_held[own] = Position::new(epoch.saturating_add(1), 0).previous();
        }
        if self.segments.is_empty() {
            self.begin_segment(1, options);
        }
    }

    fn begin_segment(&mut self, number: u64, options: &LogOptions) {
        let name = SegmentName::new(number, options.seed);
        self.segments.push_back(Segment::empty(name, self.uptime));
    }

    fn raise_own_epoch(&mut self, epoch: u32, options: &LogOptions) {
        let fence = &mut self.stored.marks.fences[usize::from(options.index)];
        if fence.epoch < epoch {
            *fence = Fence { epoch, claimant: None, ..*fence };
        }
    }

    fn scan(
        &mut self,
        name: SegmentName,
        bytes: &[u8],
        options: &LogOptions,
    ) -> Result<(Segment, LastCommit), Error> {
        let mut segment = Segment::empty(name, Duration::MAX);
        segment.file_bytes = bytes.len() as u64;
        self.previous_segment_end = self.segments.back().map_or(0, |previous| previous.end);

        let mut tail = LastCommit::default();
        for (place, record) in record::decode(name.salt, 0, bytes) {
            if place.start > segment.end {
                tail.holes.push(segment.end..place.start);
                self.next_marks_written_ms = None;
            }
            segment.end = place.end;
            match record {
                LogRecord::Commit => {
                    self.count_corruption(tail.holes.drain(..));
                    tail.start = place.start;
                }
                LogRecord::Torn => tail.holes.clear(),
                LogRecord::HasCheckpoint => self.expects_checkpoint = true,
                LogRecord::MarksWritten(written_ms) => self.next_marks_written_ms = Some(written_ms),
                LogRecord::Checkpoint(..) | LogRecord::WriteCounts(_) | LogRecord::Voted(_) => {}
                LogRecord::Frame(frame) => {
                    if let Some(held) = self.stored.held.get_mut(usize::from(frame.stream)) {
                        held.insert(frame.span());
                        segment.index.add(&frame, place.into());
                    }
                }
                LogRecord::State(state) => {
                    check_owner(state.index, options)?;
                    self.other_size = other_network_size(&state.marks, options.intakes).or(self.other_size);
                    segment.began = state.segment_began;
                    self.previous_segment_end = state.previous_segment_end;
                    self.uptime = self.uptime.max(state.uptime);
                    self.take_marks(state.marks);
                }
                LogRecord::Roster(roster) => {
                    let known = &mut self.stored.marks.roster;
                    if known.as_ref().is_none_or(|known| known.precedes(&roster)) {
                        *known = Some(roster.into());
                    }
                }
                LogRecord::Branches(branches) => {
                    self.stored.marks.owes_sweep = false;
                    branches.restore(&mut self.stored.marks);
                }
                LogRecord::Repeated(repeated) => self.stored.marks.repeated = *repeated,
                LogRecord::Coverage(unread, left) => {
                    (self.stored.marks.unread, self.stored.marks.left_branches) = (unread, left)
                }
                LogRecord::Owed(_, has_lost_log) => self.stored.marks.has_lost_log = has_lost_log,
                LogRecord::Standing { owes_sweep, has_successor } => {
                    (self.stored.marks.owes_sweep, self.stored.marks.has_successor) =
                        (owes_sweep, has_successor)
                }
                LogRecord::Endings(stream, endings) => self.stored.marks.set_endings(stream, *endings),
                LogRecord::Network(network) => self.stored.marks.network = network,
            }
        }

        self.compare_with_previous(name);
        Ok((segment, tail))
    }

    fn take_summarised(&mut self, segment: Segment, previous_end: u64) {
        self.previous_segment_end = previous_end;
        self.compare_with_previous(segment.name);
        for (stream, held) in self.stored.held.iter_mut().enumerate() {
            segment.index.held(stream).spans().for_each(|span| held.insert(span));
        }
        self.segments.push_back(segment);
    }

    fn compare_with_previous(&mut self, name: SegmentName) {
        let Some(previous) = self.segments.back() else { return };
        match name.number - previous.name.number {
            1 => self.count_corruption(std::iter::once(previous.end..self.previous_segment_end)),
            step => self.damage.missing_segments += step - 1,
        }
    }

    /// Clocks mean nothing apart from the time at which they were read. If damage has cost that, the earlier pair stays.
    fn take_marks(&mut self, marks: Marks) {
        let marks =
            Marks { network: self.stored.marks.network, roster: self.stored.marks.roster.take(), ..marks };
        let earlier = std::mem::replace(&mut self.stored.marks, marks);
        (self.stored.marks.owes_sweep, self.stored.marks.repeated) = (earlier.owes_sweep, earlier.repeated);
        (self.stored.marks.unread, self.stored.marks.left_branches) = (earlier.unread, earlier.left_branches);
        self.stored.marks.endings = earlier.endings;
        self.stored.marks.has_lost_log = earlier.has_lost_log;
        self.stored.marks.has_successor = earlier.has_successor;
        for (fence, earlier) in self.stored.marks.fences.iter_mut().zip(&earlier.fences) {
            fence.branch = earlier.branch;
        }
        match self.next_marks_written_ms.take() {
            Some(written_ms) => self.marks_written_ms = Some(written_ms),
            None if self.marks_written_ms.is_some() => self.stored.marks.clocks = earlier.clocks,
            None => {}
        }
    }

    fn count_corruption(&mut self, holes: impl Iterator<Item = Range<u64>>) {
        for hole in holes.filter(|hole| !hole.is_empty()) {
            self.damage.corrupt_stretches += 1;
            self.damage.corrupt_bytes = self.damage.corrupt_bytes.saturating_add(hole.end - hole.start);
        }
    }
}

fn check_owner(index: u8, options: &LogOptions) -> Result<(), Error> {
    if index != options.index {
        return Err(Error::OtherIntake { found: index, expected: options.index });
    }
    Ok(())
}

pub fn other_network_size(marks: &Marks, intakes: usize) -> Option<usize> {
    [marks.fences.len(), marks.clocks.len(), marks.discarded.len()].into_iter().find(|&size| size != intakes)
}

fn torn_bytes(end: u64, tail: &LastCommit, bytes: &[u8]) -> u64 {
    let trailing =
        bytes[bytes.len().min(end as usize)..].iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
    trailing as u64 + tail.holes.iter().map(|hole| hole.end - hole.start).sum::<u64>()
}

/// Cuts off what follows the last commit, and returns that commit to be written again.
///
/// A sync alone would not do. After a failed one the kernel calls the pages clean, goes on serving
/// them from its cache, and lets later syncs succeed. Writing the same bytes again makes them dirty.
fn cut_tail(
    storage: &dyn Storage,
    segment: &mut Segment,
    tail: &LastCommit,
    bytes: &[u8],
) -> Result<RecordEncoder, Error> {
    storage.open_to_write(&segment.name.to_string())?.truncate(segment.end)?;
    let mut encoder = RecordEncoder::new(segment.name.salt, tail.start);
    encoder.bytes.extend_from_slice(&bytes[tail.start as usize..segment.end as usize]);
    if !tail.holes.is_empty() {
        encoder.push(&LogRecord::Torn);
    }
    (segment.end, segment.file_bytes) = (encoder.end(), encoder.end());
    Ok(encoder)
}
