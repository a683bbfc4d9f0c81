//! Reads frames back from the segments, beside the writer.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use larkspur_protocol::{Frame, Positions, Read};
use parking_lot::RwLock;

use crate::index::Extent;
use crate::record::{self, LogRecord};
use crate::segment::{Segment, SegmentName};
use crate::{Damage, Storage, checkpoint};

/// What the writer and the readers have in common.
pub struct LogShared {
    pub storage: Box<dyn Storage>,
    /// Oldest first, never empty, and listing only synced frames. Nobody holds the lock during IO.
    pub segments: RwLock<VecDeque<Segment>>,
    pub discarded: RwLock<Positions>,
    pub damage: Damage,
    pub damaged_reads: AtomicU64,
    pub segments_dropped_early: AtomicU64,
    pub retention: Duration,
    pub uptime_ms: AtomicU64,
    pub cap_bytes: AtomicU64,
}

/// Reads synced frames without delaying the writer. It keeps the folder locked while it lives.
#[derive(Clone)]
pub struct LogReader(pub(crate) Arc<LogShared>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Stats {
    pub segments: u64,
    pub disk_bytes: u64,
    pub index_bytes: u64,
    /// What [`crate::Log::open`] found.
    pub damage: Damage,
    /// Reads of a segment, since then, that met damage or a disk error.
    pub damaged_reads: u64,
    /// Segments that the disk cap or a full disk removed before their retention was up.
    pub segments_dropped_early: u64,
    pub cap_bytes: u64,
    /// How much of the intake's running time it holds, with no frame discarded since.
    pub reach_s: u64,
    /// Whether that is less than the retention, for lack of room.
    pub is_short: bool,
}

impl LogReader {
    /// Every stored frame that overlaps the span, in any order and with duplicates. Damaged and deleted
    /// frames are left out, so only the frames themselves say how much of the span they cover.
    pub fn read(&self, read: Read) -> Vec<Frame> {
        let places: Vec<(SegmentName, Vec<Extent>)> = (self.0.segments.read().iter())
            .map(|segment| (segment.name, segment.index.find(read)))
            .filter(|(_, extents)| !extents.is_empty())
            .collect();
        let mut frames = Vec::new();
        for (name, extents) in places {
            self.0.read_extents(name, &extents, read, &mut frames);
        }
        frames
    }

    pub fn stats(&self) -> Stats {
        let segments = self.0.segments.read();
        let uptime = Duration::from_millis(self.0.uptime_ms.load(Ordering::Relaxed));
        let age =
            |place: usize| segments.get(place).map_or(Duration::ZERO, |it| uptime.saturating_sub(it.began));
        // An absence or a full disk leaves a gap after frames that stay until their segment goes.
        let discarded = self.0.discarded.read().clone();
        let has_gap_after = |segment: &Segment| {
            (0..).zip(discarded.iter()).any(|(stream, &at)| segment.index.precedes(stream, at))
        };
        let reach = age(segments.iter().rposition(has_gap_after).map_or(0, |last| last + 1));
        Stats {
            segments: segments.len() as u64,
            disk_bytes: segments.iter().map(|segment| segment.file_bytes).sum::<u64>()
                + checkpoint::FILE_BYTES as u64,
            index_bytes: segments.iter().map(|segment| segment.index.memory_bytes()).sum(),
            damage: self.0.damage,
            damaged_reads: self.0.damaged_reads.load(Ordering::Relaxed),
            segments_dropped_early: self.0.segments_dropped_early.load(Ordering::Relaxed),
            cap_bytes: self.0.cap_bytes.load(Ordering::Relaxed),
            reach_s: reach.as_secs(),
            // Age alone removes no segment until the next one is as old as the retention.
            is_short: segments[0].name.number > 1 && age(0) + Duration::from_millis(1) < self.0.retention,
        }
    }
}

impl LogShared {
    pub fn read_extents(&self, name: SegmentName, extents: &[Extent], read: Read, frames: &mut Vec<Frame>) {
        let intact = self.try_read_extents(name, extents, read, frames).unwrap_or(false);
        // Retention may have deleted the segment meanwhile, which is no damage.
        if !intact && self.segments.read().iter().any(|segment| segment.name == name) {
            self.damaged_reads.fetch_add(1, Ordering::Relaxed);
        }
    }

    fn try_read_extents(
        &self,
        name: SegmentName,
        extents: &[Extent],
        read: Read,
        frames: &mut Vec<Frame>,
    ) -> io::Result<bool> {
        let file = self.storage.open(&name.to_string())?;
        let mut bytes = Vec::new();
        let mut intact = true;
        for extent in extents {
            let mut unexplained_bytes = u64::from(extent.end - extent.start);
            bytes.resize(unexplained_bytes as usize, 0);
            if file.read_at(extent.start.into(), &mut bytes).is_ok() {
                for (place, record) in record::decode(name.salt, extent.start.into(), &bytes) {
                    unexplained_bytes -= place.end - place.start;
                    if let LogRecord::Frame(frame) = record
                        && frame.stream == read.stream
                        && frame.span().intersection(read.span).is_some()
                    {
                        frames.push(frame.owned());
                    }
                }
            }
            intact &= unexplained_bytes == 0;
        }
        Ok(intact)
    }
}
