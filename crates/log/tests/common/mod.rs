#![allow(dead_code, reason = "each test file uses a part")]

use std::time::Duration;

use larkspur_log::{Log, LogOptions, MemoryDisk, Storage};
use larkspur_protocol::{Batch, Frame, Marks, Position, Read, Span, Stored};
use larkspur_types::Time;

pub const INTAKES: usize = 3;

pub fn options() -> LogOptions {
    LogOptions::new(1, INTAKES, 0x5eed)
}

/// Segments of 8 KiB or 10 s.
pub fn small() -> LogOptions {
    LogOptions { max_disk_bytes: 64 << 10, retention: Duration::from_secs(80), ..options() }
}

pub fn at(seconds: u64) -> Time {
    Time::ZERO + Duration::from_secs(seconds)
}

pub fn open(disk: &MemoryDisk, options: LogOptions) -> (Log, Stored) {
    Log::open(disk.clone(), options, at(0)).unwrap()
}

/// Its contents follow from its place, so any frame read back can be checked.
pub fn frame(stream: u8, position: u64) -> Frame {
    let mut random = fastrand::Rng::with_seed(position << 8 | u64::from(stream));
    let payload = (0..random.usize(1..20) * 8).map(|_| random.u8(1..)).collect();
    Frame { stream, position: Position(position), skipped: 0, stamp_us: position * 1000, payload }
}

pub fn batch(stream: u8, positions: impl IntoIterator<Item = u64>) -> Batch {
    Batch { frames: positions.into_iter().map(|position| frame(stream, position)).collect(), marks: None }
}

pub fn marks(epoch: u32) -> Marks {
    let mut marks = Marks::empty(INTAKES);
    marks.fences[0].epoch = epoch;
    marks
}

pub fn only_marks(epoch: u32) -> Batch {
    Batch { frames: Vec::new(), marks: Some(marks(epoch)) }
}

pub fn span(after: u64, through: u64) -> Span {
    Span { after: Position(after), through: Position(through) }
}

/// The distinct positions that a read returns, having checked each frame.
pub fn read(log: &Log, stream: u8, span: Span) -> Vec<u64> {
    let frames = log.reader().read(Read { stream, span });
    for found in frames.iter().filter(|found| found.skipped == 0) {
        assert_eq!(*found, frame(stream, found.position.0));
    }
    let mut positions: Vec<u64> = frames.iter().map(|frame| frame.position.0).collect();
    positions.sort_unstable();
    positions.dedup();
    positions
}

/// Oldest first.
pub fn segment_names(disk: &impl Storage) -> Vec<String> {
    let mut names = disk.list().unwrap();
    names.retain(|name| name.ends_with(".segment"));
    names.sort();
    names
}

pub fn contents(disk: &impl Storage, name: &str) -> Vec<u8> {
    let file = disk.open(name).unwrap();
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}

pub fn replace(disk: &MemoryDisk, name: &str, bytes: &[u8]) {
    let file = disk.open_to_write(name).unwrap();
    file.truncate(0).unwrap();
    file.write_at(0, bytes).unwrap();
    file.sync().unwrap();
}

/// Where a frame's payload first lies in a file.
pub fn find_payload(bytes: &[u8], frame: &Frame) -> usize {
    bytes.windows(frame.payload.len()).position(|window| *window == *frame.payload).unwrap()
}

pub fn damage_frame(disk: &MemoryDisk, name: &str, frame: &Frame) {
    let mut bytes = contents(disk, name);
    let offset = find_payload(&bytes, frame);
    bytes[offset] ^= 1;
    replace(disk, name, &bytes);
}
