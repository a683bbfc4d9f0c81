//! `cargo bench -p larkspur-log`: commits, reads and recovery on real files. It needs 2 GB in `target/`.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use hdrhistogram::Histogram;
use larkspur_log::{Error, Folder, Log, LogOptions, LogReader};
use larkspur_protocol::{Batch, CHUNK_FRAMES, Frame, Position, Read, Span};
use larkspur_types::{Purge, Time};

/// A frame of `purges` every `every_ms`.
#[derive(Clone, Copy)]
struct Stream {
    purges: usize,
    every_ms: u64,
}

/// 40,000 purges a second over seven intakes, which is the most frames.
const EVEN: [Stream; 7] = [Stream { purges: 6, every_ms: 1 }; 7];

/// A million a second through one intake, beside slower streams.
fn lopsided() -> Vec<Stream> {
    let mut streams = vec![Stream { purges: 1250, every_ms: 1 }];
    streams.extend([1, 5, 50, 1000].map(|every_ms| Stream { purges: 1, every_ms }));
    streams
}

struct Load {
    log: Log,
    streams: Vec<Stream>,
    positions: Vec<u64>,
    now_ms: u64,
}

impl Load {
    fn commit(&mut self, milliseconds: u64) -> Result<Duration, Error> {
        let mut frames = Vec::new();
        for now_ms in self.now_ms..self.now_ms + milliseconds {
            for (stream, rate) in self.streams.iter().enumerate() {
                let purges = if now_ms % rate.every_ms == 0 { rate.purges } else { 0 };
                for payload in vec![0xa5; purges * Purge::BYTES].chunks(160 * Purge::BYTES) {
                    self.positions[stream] += 1;
                    let (stream, position) = (stream as u8, Position::new(1, self.positions[stream]));
                    frames.push(Frame {
                        stream,
                        position,
                        skipped: 0,
                        stamp_us: now_ms * 1000,
                        payload: payload.into(),
                    });
                }
            }
        }
        self.now_ms += milliseconds;
        let began = Instant::now();
        self.log.commit(Time::from_nanos(self.now_ms * 1_000_000), &Batch { frames, marks: None })?;
        Ok(began.elapsed())
    }

    fn time_commits(&mut self, label: &str) -> Result<(), Error> {
        let mut micros = Histogram::<u64>::new(3).expect("three digits are allowed");
        let began = Instant::now();
        for count in 1..=3000 {
            micros += self.commit(1)?.as_micros() as u64;
            std::thread::sleep(Duration::from_millis(count).saturating_sub(began.elapsed()));
        }
        let [p50, p95, p99, most] = [0.5, 0.95, 0.99, 1.0].map(|share| micros.value_at_quantile(share));
        println!("  {label}: mean {:.0}, p50 {p50}, p95 {p95}, p99 {p99}, max {most} µs", micros.mean());
        Ok(())
    }
}

fn read_chunk(reader: &LogReader, stream: usize, chunk: u64) -> Vec<Frame> {
    let [after, through] = [chunk, chunk + 1].map(|chunk| Position::new(1, chunk * CHUNK_FRAMES));
    reader.read(Read { stream: stream as u8, span: Span { after, through } })
}

fn time_reads(reader: &LogReader, stream: usize, stored_frames: u64) {
    let (began, chunks) = (Instant::now(), stored_frames.div_ceil(CHUNK_FRAMES).min(1000));
    let frames = (0..chunks).flat_map(|chunk| read_chunk(reader, stream, chunk));
    let (count, bytes) =
        frames.fold((0, 0), |(count, bytes), frame| (count + 1, bytes + frame.payload.len()));
    assert_eq!(count, stored_frames.min(chunks * CHUNK_FRAMES));
    let seconds = began.elapsed().as_secs_f64();
    let (chunk_us, speed) = (seconds * 1e6 / chunks as f64, bytes as f64 / 1e6 / seconds);
    println!("  read stream {stream}: {chunk_us:.0} µs a chunk, {speed:.1} MB/s of purges");
}

fn run(label: &str, streams: &[Stream], fill_bytes: u64) -> Result<(), Error> {
    println!("{label}");
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let open = || Log::open(Folder::lock(&folder)?, LogOptions::new(0, streams.len(), 1), Time::ZERO);
    let mut load =
        Load { log: open()?.0, streams: streams.to_vec(), positions: vec![0; streams.len()], now_ms: 0 };
    load.time_commits("1,000 commits/s")?;
    if fill_bytes == 0 {
        return Ok(());
    }

    let reader = load.log.reader();
    while reader.stats().disk_bytes < fill_bytes {
        load.commit(500)?;
    }
    println!("  after {} s of load: {:?}", load.now_ms / 1000, reader.stats());
    load.positions
        .iter()
        .enumerate()
        .take(5)
        .for_each(|(stream, &frames)| time_reads(&reader, stream, frames));

    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let chunks = (0..1000).cycle().take_while(|_| !is_done.load(Ordering::Relaxed));
            chunks.for_each(|chunk| drop(read_chunk(&reader, 0, chunk)));
        });
        let result = load.time_commits("the same beside a busy reader");
        is_done.store(true, Ordering::Relaxed);
        result
    })?;

    drop((load, reader));
    let began = Instant::now();
    open()?;
    println!("  open, from the page cache: {:.2?}", began.elapsed());
    Ok(())
}

fn main() -> Result<(), Error> {
    let fill_bytes = if std::env::args().any(|argument| argument == "commits") { 0 } else { 1_200_000_000 };
    run("40,000 purges/s in seven equal streams", &EVEN, fill_bytes)?;
    run("10 MB/s in stream 0, beside 1,000, 200, 20 and 1 frames/s", &lopsided(), fill_bytes)
}
