//! The bytes of a segment: records of `[length: u16][checksum: u64][body]`, little-endian.
//!
//! The checksum is seeded with the segment's secret salt and the record's offset. So neither payload
//! bytes nor a record in the wrong place pass for a record, and it is safe to hunt byte by byte for the
//! next record after damage.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use larkspur_protocol::{
    Fence, Frame, FrameRef, Marks, NetworkMarks, Position, Positions, Roster, Span, StreamEndings,
    WriteCounts,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::StorageFile;

pub const FORMAT_VERSION: u32 = 1;

const HEADER_BYTES: usize = 10;

/// Room for any frame that fits a datagram. A low limit keeps the hunt after damage quick.
const MAX_BODY_BYTES: usize = 2048;

#[derive(Debug, Serialize, Deserialize)]
pub enum LogRecord<'a> {
    /// Begins a commit, and so proves that everything before it was synced.
    Commit,
    #[serde(borrow)]
    Frame(FrameRef<'a>),
    State(Box<LogState>),
    /// Recovery has already reported the holes in this commit as a torn write.
    Torn,
    /// Says that the folder has a checkpoint file, which a log written by release 0.1.0 lacks.
    HasCheckpoint,
    /// Only in the checkpoint file, with its serial number.
    Checkpoint(u64, Box<Checkpoint>),
    /// Follows each checkpoint, and each state unless the network has no identity.
    Network(NetworkMarks),
    /// Precedes each state, and says when its clocks were read, in milliseconds since 1970.
    MarksWritten(u64),
    /// Only in the checkpoint file, after the network.
    WriteCounts(Box<WriteCounts>),
    /// Precedes each state and follows each checkpoint, once the intake has one that is more than its config.
    Roster(Box<Roster>),
    /// Only in the checkpoint file: when the disk last voted, in milliseconds since 1970.
    Voted(u64),
    /// Follows each state and each checkpoint, once some intake has skipped epochs.
    Branches(Box<Branches>),
    /// Follows each state. Releases up to 0.4.0 wrote none.
    Repeated(Box<Positions>),
    /// Follows each state, once there is [`Marks::unread`] or [`Marks::left_branches`].
    Coverage(Vec<(u8, Span)>, Vec<(u8, u64, Position)>),
    /// Follows each state, with [`Marks::has_lost_log`]. Releases up to 0.5.0 wrote none. Release 0.5.1 also listed the
    /// frames under a sweep, which is not read.
    Owed(Vec<(u8, Span)>, bool),
    /// Follows each `Owed`. Until there is a branch, only this says whether a sweep is owed.
    Standing {
        owes_sweep: bool,
        has_successor: bool,
    },
    /// Follows each state, for each stream in [`Marks::endings`]. Releases up to 0.6.0 wrote none.
    Endings(u8, Box<StreamEndings>),
}

/// Everything but the frames. Each segment begins with one, so that it needs no older segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogState {
    pub index: u8,
    pub marks: Marks,
    /// The log's own clock: how long processes have had it open, in all.
    pub uptime: Duration,
    /// The uptime when this segment began.
    pub segment_began: Duration,
    /// Where the previous segment's records end, which reveals a lost tail.
    pub previous_segment_end: u64,
}

/// How much the segments must hold.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Checkpoint {
    pub index: u8,
    /// The newest epoch that this intake has claimed, which it must never claim again.
    pub epoch: u32,
    pub oldest_segment: u64,
    pub newest_segment: u64,
    /// Where the newest segment's records end.
    pub end: u64,
    /// The furthest that each stream has ever been held without a gap.
    pub once_held: Positions,
    /// As in the marks. On a full disk there is room for it only here.
    pub discarded: Positions,
    /// Release 0.2.0 kept a time here.
    pub retired: Option<u64>,
    /// These are stored in the next records. Earlier releases wrote none.
    #[serde(skip)]
    pub network: NetworkMarks,
    #[serde(skip)]
    pub voted_at: Option<Duration>,
    #[serde(skip)]
    pub branches: Option<Box<Branches>>,
    #[serde(skip)]
    pub write_counts: Option<WriteCounts>,
    #[serde(skip)]
    pub roster: Option<Arc<Roster>>,
}

/// The fences with their branches, for which a state has no place.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Branches {
    fences: Vec<Fence>,
    owes_sweep: bool,
}

impl Branches {
    pub fn of(marks: &Marks) -> Option<Box<Self>> {
        let has_any = marks.fences.iter().any(|fence| fence.branch.since > 0);
        has_any.then(|| Box::new(Self { fences: marks.fences.to_vec(), owes_sweep: marks.owes_sweep }))
    }

    /// A checkpoint can be a commit behind the segments, so it lowers nothing.
    pub fn restore(&self, marks: &mut Marks) {
        for (fence, &saved) in marks.fences.iter_mut().zip(&self.fences) {
            if (saved.epoch, saved.branch.since) > (fence.epoch, fence.branch.since) {
                *fence = saved;
            }
        }
        marks.owes_sweep |= self.owes_sweep;
    }
}

/// Records on their way to one place in a segment.
pub struct RecordEncoder {
    salt: u64,
    start: u64,
    pub bytes: Vec<u8>,
}

impl RecordEncoder {
    pub fn new(salt: u64, start: u64) -> Self {
        Self { salt, start, bytes: Vec::new() }
    }

    pub fn end(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }

    pub fn write_to(&self, file: &dyn StorageFile) -> io::Result<()> {
        file.write_at(self.start, &self.bytes)
    }

    pub fn push_roster(&mut self, roster: Option<&Roster>) {
        if let Some(roster) = roster {
            self.push(&LogRecord::Roster(Box::new(roster.clone())));
        }
    }

    /// Returns where the record will lie. The caller has checked that it is not too long.
    pub fn push(&mut self, record: &LogRecord<'_>) -> Range<u64> {
        let offset = self.end();
        let mut buffer = [0; MAX_BODY_BYTES];
        let body = postcard::to_slice(record, &mut buffer).expect("frames and marks fit a record");
        self.bytes.extend_from_slice(&(body.len() as u16).to_le_bytes());
        self.bytes.extend_from_slice(&checksum(self.salt, offset, body).to_le_bytes());
        self.bytes.extend_from_slice(body);
        offset..self.end()
    }
}

/// The most that a frame's record can take.
pub fn bytes_at_most(frame: &Frame) -> u64 {
    const FIELD_BYTES: usize = 34;
    (HEADER_BYTES + FIELD_BYTES + frame.payload.len()) as u64
}

fn checksum(salt: u64, offset: u64, body: &[u8]) -> u64 {
    xxh3_64_with_seed(body, salt.wrapping_add(offset))
}

/// Each intact record in `bytes`, which were read at `start`, with its place. Damage shows as a gap.
pub fn decode(salt: u64, start: u64, bytes: &[u8]) -> impl Iterator<Item = (Range<u64>, LogRecord<'_>)> {
    let mut cursor = 0;
    std::iter::from_fn(move || {
        while cursor < bytes.len() {
            let offset = start + cursor as u64;
            if let Some((length, record)) = decode_one(salt, offset, &bytes[cursor..]) {
                cursor += length;
                return Some((offset..offset + length as u64, record));
            }
            cursor += 1;
        }
        None
    })
}

#[inline]
fn decode_one(salt: u64, offset: u64, bytes: &[u8]) -> Option<(usize, LogRecord<'_>)> {
    let (length, rest) = bytes.split_first_chunk()?;
    let length = usize::from(u16::from_le_bytes(*length));
    if !(1..=MAX_BODY_BYTES).contains(&length) {
        return None;
    }
    let (expected, rest) = rest.split_first_chunk()?;
    let body = rest.get(..length)?;
    if checksum(salt, offset, body) != u64::from_le_bytes(*expected) {
        return None;
    }
    Some((HEADER_BYTES + length, postcard::from_bytes(body).ok()?))
}
