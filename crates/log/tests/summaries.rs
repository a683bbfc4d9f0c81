//! A long log opens by its summaries, and is the same log without them.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use larkspur_log::{Damage, Folder, Log, LogOptions};
use larkspur_protocol::{Batch, Frame, Position, Read, Span, Stored};
use larkspur_types::Time;

fn open(folder: &Path) -> (Log, Stored) {
    Log::open(Folder::lock(folder).unwrap(), LogOptions::new(0, 2, 1), Time::ZERO).unwrap()
}

/// Writes 100 MB with a gap in one stream, and returns the summaries.
fn fill(folder: &Path) -> Vec<PathBuf> {
    let mut log = open(folder).0;
    for batch in 0..100 {
        let frame = |number: u64| {
            let (stream, position) = (number as u8 % 2, Position(number / 2 + 1));
            Frame { stream, position, skipped: 0, stamp_us: number, payload: [7; 1000].into() }
        };
        let frames = (batch * 1000..(batch + 1) * 1000).filter(|&it| it != 50_001).map(frame).collect();
        log.commit(Time::ZERO, &Batch { frames, marks: None }).unwrap();
    }
    let files = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let mut summaries = Vec::from_iter(files.filter(|it| it.extension().is_some_and(|it| it == "summary")));
    summaries.sort();
    summaries
}

fn readable_frames(log: &Log) -> usize {
    let chunk = |it: u64| Span { after: Position(it / 2 * 256), through: Position(it / 2 * 256 + 256) };
    (0..400).map(|it| log.reader().read(Read { stream: it as u8 % 2, span: chunk(it) }).len()).sum()
}

fn writable(path: &Path) -> std::fs::File {
    std::fs::File::options().write(true).open(path).unwrap()
}

#[test]
fn a_log_is_the_same_with_its_summaries_whole_damaged_or_gone() {
    let folder = tempfile::tempdir().unwrap();
    let summaries = fill(folder.path());
    let held = open(folder.path()).1.held;
    assert_eq!([0, 1].map(|stream| held[stream].prefix().0), [50_000, 25_000]);
    let harms: [fn(&Path); 3] = [
        |_| (),
        |it| writable(it).write_all_at(b"harm", 40).unwrap(),
        |it| std::fs::remove_file(it).unwrap(),
    ];
    for harm in harms {
        summaries.iter().for_each(|it| harm(it));
        let (log, stored) = open(folder.path());
        assert_eq!((&stored.held, log.damage(), readable_frames(&log)), (&held, Damage::default(), 99_999));
    }
}

#[test]
fn damage_behind_a_summary_is_found_by_the_read_or_if_it_changes_the_length_at_the_start() {
    let folder = tempfile::tempdir().unwrap();
    let segment = writable(&fill(folder.path())[0].with_extension(""));
    segment.write_all_at(b"!", 500_000).unwrap();
    let log = open(folder.path()).0;
    assert_eq!((log.damage(), readable_frames(&log)), (Damage::default(), 99_998));
    assert!(log.reader().stats().damaged_reads > 0);
    drop(log);
    segment.set_len(1 << 22).unwrap();
    assert!(open(folder.path()).0.damage().corrupt_stretches > 0);
}
