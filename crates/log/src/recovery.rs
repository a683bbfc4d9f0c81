//! Opening a log: find every intact record, explain the rest, and make sure that all of it is on disk.

use std::collections::VecDeque;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use larkspur_protocol::{Marks, Position, Span, Stored};

use crate::record::{self, Encoder, Record, State};
use crate::segment::{MAX_FILE_BYTES, Segment, SegmentName};
use crate::{Error, Options, Storage};

/// What was unreadable when the log was opened. Either way the frames are fetched again from peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Damage {
    /// Bytes lost from the last commit, as is normal after a power cut.
    pub torn_bytes: u64,
    /// Stretches of damage in data that had been synced: the disk is at fault.
    pub corrupt_stretches: u64,
    pub corrupt_bytes: u64,
    /// Files that are missing between the oldest and the newest.
    pub missing_segments: u64,
}

impl Damage {
    /// Whether synced data was lost, which an operator should hear about.
    pub fn is_corruption(&self) -> bool {
        self.corrupt_stretches > 0 || self.missing_segments > 0
    }
}

impl fmt::Display for Damage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { torn_bytes, corrupt_stretches, corrupt_bytes, missing_segments } = self;
        write!(
            formatter,
            "{torn_bytes} bytes torn from the last write, {corrupt_bytes} corrupt bytes in \
             {corrupt_stretches} places, {missing_segments} missing segments"
        )
    }
}

pub struct Recovered {
    pub segments: VecDeque<Segment>,
    pub stored: Stored,
    pub uptime: Duration,
    pub previous_segment_end: u64,
    pub damage: Damage,
}

/// The last commit that a scan has seen so far in a segment.
#[derive(Default)]
struct Tail {
    start: u64,
    holes: Vec<Range<u64>>,
}

pub fn recover(storage: &dyn Storage, options: &Options) -> Result<Recovered, Error> {
    let names = segment_names(storage)?;
    let mut recovered = Recovered {
        segments: VecDeque::new(),
        stored: Stored::empty(options.intakes),
        uptime: Duration::ZERO,
        previous_segment_end: 0,
        damage: Damage::default(),
    };
    let mut bytes = Vec::new();
    for (name, is_last) in names.iter().map(|&name| (name, Some(&name) == names.last())) {
        let file = storage.open(&name.to_string())?;
        let file_bytes = file.size()?;
        if file_bytes > MAX_FILE_BYTES {
            return Err(Error::ForeignFile(name.to_string()));
        }
        bytes.resize(file_bytes as usize, 0);
        file.read_at(0, &mut bytes)?;
        let (mut segment, mut tail) = recovered.scan(name, &bytes, options)?;
        if is_last {
            recovered.damage.torn_bytes = torn_bytes(&segment, &tail, &bytes);
            settle(storage, &mut segment, &tail, &bytes)?;
        } else {
            recovered.count_corruption(tail.holes.drain(..));
        }
        segment.index.shrink_to_fit();
        recovered.segments.push_back(segment);
    }
    storage.sync_names()?;

    for segment in &mut recovered.segments {
        segment.began = segment.began.min(recovered.uptime);
    }
    let Stored { marks, held } = &mut recovered.stored;
    if options.intakes == 1 && recovered.damage.is_corruption() {
        // No peer has what was lost, and the next epoch would pass over it as never acknowledged. Calling
        // the whole stream discarded makes every edge invalidate its cache instead.
        let epoch = marks.fences[0].epoch.max(held[0].highest().epoch());
        let epoch_end = Position::new(epoch.saturating_add(1), 0).previous();
        marks.discarded[0] = marks.discarded[0].max(epoch_end);
    }
    for (held, &through) in held.iter_mut().zip(marks.discarded.iter()) {
        held.insert(Span { after: Position(0), through });
    }
    Ok(recovered)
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
    fn scan(&mut self, name: SegmentName, bytes: &[u8], options: &Options) -> Result<(Segment, Tail), Error> {
        let mut segment = Segment::empty(name, Duration::MAX, options.intakes);
        segment.file_bytes = bytes.len() as u64;
        let previous = self.segments.back().map(|previous| (previous.name.number, previous.end));
        let (previous_number, previous_end) = previous.unwrap_or((name.number, 0));
        self.previous_segment_end = previous_end;

        let mut tail = Tail::default();
        for (place, record) in record::decode(name.salt, 0, bytes) {
            if place.start > segment.end {
                tail.holes.push(segment.end..place.start);
            }
            segment.end = place.end;
            match record {
                Record::Commit => {
                    self.count_corruption(tail.holes.drain(..));
                    tail.start = place.start;
                }
                Record::Torn => tail.holes.clear(),
                Record::Frame(frame) => {
                    // Otherwise the log is of a larger network, and its next state says so.
                    if let Some(held) = self.stored.held.get_mut(usize::from(frame.stream)) {
                        held.insert(frame.span());
                        segment.index.add(&frame, place.into());
                    }
                }
                Record::State(state) => {
                    check_owner(&state, options)?;
                    segment.began = state.segment_began;
                    self.previous_segment_end = state.previous_segment_end;
                    self.uptime = self.uptime.max(state.uptime);
                    self.stored.marks = state.marks;
                }
            }
        }

        match name.number - previous_number {
            0 => {}
            1 => self.count_corruption(std::iter::once(previous_end..self.previous_segment_end)),
            step => self.damage.missing_segments += step - 1,
        }
        Ok((segment, tail))
    }

    fn count_corruption(&mut self, holes: impl Iterator<Item = Range<u64>>) {
        for hole in holes.filter(|hole| !hole.is_empty()) {
            self.damage.corrupt_stretches += 1;
            self.damage.corrupt_bytes = self.damage.corrupt_bytes.saturating_add(hole.end - hole.start);
        }
    }
}

fn check_owner(state: &State, options: &Options) -> Result<(), Error> {
    if let Some(found) = other_network_size(&state.marks, options.intakes) {
        return Err(Error::OtherNetworkSize { found, expected: options.intakes });
    }
    if state.index != options.index {
        return Err(Error::OtherIntake { found: state.index, expected: options.index });
    }
    Ok(())
}

pub fn other_network_size(marks: &Marks, intakes: usize) -> Option<usize> {
    [marks.fences.len(), marks.clocks.len(), marks.discarded.len()].into_iter().find(|&size| size != intakes)
}

fn torn_bytes(segment: &Segment, tail: &Tail, bytes: &[u8]) -> u64 {
    let trailing =
        bytes[segment.end as usize..].iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
    trailing as u64 + tail.holes.iter().map(|hole| hole.end - hole.start).sum::<u64>()
}

/// Puts the last commit on disk, and cuts off what follows it.
///
/// A sync alone would not do. After a failed one the kernel calls the pages clean, goes on serving
/// them from its cache, and lets later syncs succeed. Writing the same bytes again makes them dirty.
fn settle(storage: &dyn Storage, segment: &mut Segment, tail: &Tail, bytes: &[u8]) -> Result<(), Error> {
    let file = storage.open_to_write(&segment.name.to_string())?;
    file.truncate(segment.end)?;
    let mut encoder = Encoder::new(segment.name.salt, tail.start);
    encoder.bytes.extend_from_slice(&bytes[tail.start as usize..segment.end as usize]);
    if !tail.holes.is_empty() {
        encoder.push(&Record::Torn);
    }
    file.write_at(tail.start, &encoder.bytes)?;
    file.sync()?;
    (segment.end, segment.file_bytes) = (encoder.end(), encoder.end());
    Ok(())
}
