//! When an edge applied each frame and each version of the table, for the benchmark.

use std::fs::File;
use std::io::{self, BufReader, ErrorKind, Read, Write};
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc;

use anyhow::{Context, Result};
use larkspur_protocol::{Position, Skip};
use larkspur_runtime::{Observer, boot_time};
use larkspur_types::Time;
use parking_lot::Mutex;

/// Two words: microseconds above a byte of kind, and a position or version. The lowest kinds are streams.
const RECORD_BYTES: usize = 16;
const SKIPS: [Skip; 4] = [Skip::FreshStart, Skip::PastRetention, Skip::UnknownBookmark, Skip::NewNetwork];
const FIRST_RESUMED_KIND: u8 = 64;
const INSTALLED_KIND: u8 = 127;
const FIRST_SKIP_KIND: u8 = 128;
/// If the disk falls this far behind, records are dropped, and their frames count as never applied.
const MAX_UNWRITTEN_BYTES: usize = 64 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TraceRecord {
    /// On the machine's [`boot_time`], rounded up to a microsecond.
    pub at: Time,
    pub event: TraceEvent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TraceEvent {
    Applied {
        stream: u8,
        position: Position,
    },
    /// A process started with a cache that had applied the stream up to here.
    Resumed {
        stream: u8,
        position: Position,
    },
    /// Every copy was invalidated.
    Skipped(Skip),
    /// This version of the table was put in force.
    Installed(u64),
}

/// Collects records in memory. The node writes them out from another thread.
///
/// Recording takes no lock, for which the protocol thread would wait whenever the bulk thread lost its core.
pub(crate) struct Trace {
    records: mpsc::Sender<Records>,
    unwritten: AtomicUsize,
    file: Mutex<(File, mpsc::Receiver<Records>)>,
}

/// A stamp, and the positions that have it.
type Records = (u64, std::ops::RangeInclusive<u64>);

impl Trace {
    pub fn open(path: &Path) -> Result<Self> {
        let open = || -> io::Result<File> {
            let file = File::options().append(true).create(true).open(path)?;
            // An earlier process may have been killed in the middle of a record.
            let length = file.metadata()?.len();
            file.set_len(length - length % RECORD_BYTES as u64)?;
            Ok(file)
        };
        let file = open().with_context(|| format!("cannot write {}", path.display()))?;
        let (records, queue) = mpsc::channel();
        Ok(Self { records, unwritten: AtomicUsize::new(0), file: Mutex::new((file, queue)) })
    }

    fn record(&self, kind: u8, position: Position) {
        self.record_run(kind, position, 1);
    }

    fn record_run(&self, kind: u8, Position(first): Position, count: usize) {
        let stamp = boot_time().as_nanos().div_ceil(1000) << 8 | u64::from(kind);
        if self.unwritten.load(Relaxed) < MAX_UNWRITTEN_BYTES {
            self.unwritten.fetch_add(count * RECORD_BYTES, Relaxed);
            _ = self.records.send((stamp, first..=first + (count as u64 - 1)));
        }
    }
}

impl Observer for Trace {
    fn applied_run(&self, stream: u8, first: Position, frames: usize) {
        self.record_run(stream, first, frames);
    }

    fn resumed(&self, stream: u8, position: Position) {
        self.record(FIRST_RESUMED_KIND + stream, position);
    }

    fn skipped(&self, cause: Skip) {
        let index = SKIPS.iter().position(|&skip| skip == cause).unwrap_or(SKIPS.len() - 1);
        self.record(FIRST_SKIP_KIND + index as u8, Position(0));
    }

    fn installed(&self, version: u64) {
        self.record(INSTALLED_KIND, Position(version));
    }

    fn flush(&self) {
        let (file, queue) = &mut *self.file.lock();
        let mut records = Vec::<[u8; RECORD_BYTES]>::new();
        for (stamp, positions) in queue.try_iter() {
            records.extend(positions.map(|it| (u128::from(it) << 64 | u128::from(stamp)).to_le_bytes()));
        }
        let bytes = records.into_flattened();
        self.unwritten.fetch_sub(bytes.len(), Relaxed);
        if let Err(error) = file.write_all(&bytes) {
            tracing::error!(%error, "cannot write the trace");
        }
    }
}

/// Streams a trace file, up to its last whole record.
pub fn read_trace(path: &Path) -> io::Result<impl Iterator<Item = io::Result<TraceRecord>> + use<>> {
    let mut file = BufReader::with_capacity(1 << 16, File::open(path)?);
    Ok(std::iter::from_fn(move || {
        let mut bytes = [0; RECORD_BYTES];
        match file.read_exact(&mut bytes) {
            Ok(()) => Some(decode(u128::from_le_bytes(bytes))),
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => None,
            Err(error) => Some(Err(error)),
        }
    }))
}

fn decode(record: u128) -> io::Result<TraceRecord> {
    let (kind, micros, position) = (record as u8, record as u64 >> 8, Position((record >> 64) as u64));
    let event = match kind.checked_sub(FIRST_SKIP_KIND) {
        None if kind == INSTALLED_KIND => TraceEvent::Installed(position.0),
        None if kind >= FIRST_RESUMED_KIND => {
            TraceEvent::Resumed { stream: kind - FIRST_RESUMED_KIND, position }
        }
        None => TraceEvent::Applied { stream: kind, position },
        Some(index) => TraceEvent::Skipped(*SKIPS.get(usize::from(index)).ok_or(ErrorKind::InvalidData)?),
    };
    Ok(TraceRecord { at: Time::from_nanos(micros.saturating_mul(1000)), event })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restart_appends_after_the_last_whole_record() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("trace");
        let (before, position) = (boot_time(), Position::new(3, 7));
        let trace = Trace::open(&path).unwrap();
        trace.applied(6, position);
        trace.flush();
        trace.file.lock().0.write_all(b"torn").unwrap();
        let trace = Trace::open(&path).unwrap();
        trace.skipped(Skip::PastRetention);
        trace.installed(9);
        trace.flush();

        let records: Vec<_> = read_trace(&path).unwrap().map(Result::unwrap).collect();
        let events: Vec<_> = records.iter().map(|record| record.event).collect();
        assert_eq!(
            events,
            [
                TraceEvent::Applied { stream: 6, position },
                TraceEvent::Skipped(Skip::PastRetention),
                TraceEvent::Installed(9)
            ]
        );
        assert!(before <= records[0].at && records[0].at <= records[1].at);
    }
}
