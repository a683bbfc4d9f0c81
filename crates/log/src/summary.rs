//! A file beside each large segment that is no longer written, so that a start need not read a day of frames.
//!
//! It only saves time. One that is missing, damaged or made for another length is passed over, and its segment is read.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Storage;
use crate::segment::{Segment, SegmentName};

/// Smaller segments get no summary. They belong to a small or slow log, which is quick to read.
const LEAST_SEGMENT_BYTES: u64 = 4 << 20;

#[derive(Serialize, Deserialize)]
struct Summary<I> {
    began: Duration,
    end: u64,
    previous_segment_end: u64,
    index: I,
}

fn file_name(segment: SegmentName) -> String {
    format!("{segment}.summary")
}

/// Writes a segment's summary. It is not synced, and a failure is ignored.
pub fn write(storage: &dyn Storage, segment: &Segment, previous_segment_end: u64) {
    let Segment { name, began, end, ref index, .. } = *segment;
    if end >= LEAST_SEGMENT_BYTES {
        let summary = Summary { began, end, previous_segment_end, index };
        let mut bytes = postcard::to_stdvec(&summary).expect("a Vec takes any write");
        bytes.extend(xxh3_64_with_seed(&bytes, name.salt).to_le_bytes());
        _ = storage.open_to_write(&file_name(name)).and_then(|file| file.write_at(0, &bytes));
    }
}

/// The segment, and where the one before it ends.
pub fn read(storage: &dyn Storage, name: SegmentName, file_bytes: u64) -> Option<(Segment, u64)> {
    let file = (file_bytes >= LEAST_SEGMENT_BYTES).then(|| storage.open(&file_name(name)))?.ok()?;
    let mut bytes = vec![0; file.size().ok()?.min(file_bytes) as usize];
    file.read_at(0, &mut bytes).ok()?;
    let (body, &checksum) = bytes.split_last_chunk()?;
    let is_intact = xxh3_64_with_seed(body, name.salt) == u64::from_le_bytes(checksum);
    let Summary { began, end, previous_segment_end, index } =
        is_intact.then(|| postcard::from_bytes(body))?.ok()?;
    (end == file_bytes)
        .then_some((Segment { name, began, end, file_bytes, index, weight_before: 0 }, previous_segment_end))
}

/// Deletes a segment. Its summary goes first, so that none is left behind. An earlier try may have deleted either.
pub fn remove_with_segment(storage: &dyn Storage, name: SegmentName) -> std::io::Result<()> {
    if storage.open(&file_name(name)).is_ok() {
        storage.remove(&file_name(name))?;
    }
    match storage.remove(&name.to_string()) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
