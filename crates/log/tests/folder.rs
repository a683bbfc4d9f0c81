//! The log on real files.

mod common;

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use common::*;
use larkspur_log::{Damage, Error, Folder, Log, LogOptions};
use larkspur_protocol::{Batch, ClockReading, Fence, Frame, Marks, Position, Read, Stored};

fn open_folder(path: impl AsRef<Path>, options: LogOptions) -> Result<(Log, Stored), Error> {
    Log::open(Folder::lock(path)?, options, at(0))
}

fn refusal(path: impl AsRef<Path>, options: LogOptions) -> String {
    open_folder(path, options).err().expect("it was opened").to_string()
}

#[test]
fn a_second_opening_is_refused_until_the_first_is_gone() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("not/yet/there");
    let (mut log, stored) = open_folder(&path, options()).unwrap();
    assert_eq!(stored, Stored::empty(INTAKES));
    log.commit(at(0), &batch(0, 1..=3)).unwrap();
    assert!(refusal(&path, options()).contains("another process"));
    drop(log);
    assert_eq!(open_folder(&path, options()).unwrap().1.held[0].prefix().0, 3);
}

#[test]
fn the_wrong_folder_is_refused_and_left_alone() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("notes.txt"), "other files are ignored").unwrap();
    open_folder(&folder, options()).unwrap().0.commit(at(0), &batch(2, 1..=3)).unwrap();

    assert!(refusal(&folder, LogOptions { index: 2, ..options() }).contains("intake 1, not to intake 2"));
    assert!(refusal(&folder, LogOptions { intakes: 2, ..options() }).contains("of 3 intakes, but 2"));
    assert!(refusal(&folder, LogOptions { index: 3, ..options() }).contains("index"));
    assert!(refusal(folder.path().join("notes.txt/log"), options()).contains("notes.txt"));
    for (name, cause) in [
        ("v2-anything.segment", "log format 2"),
        ("copy of v1.segment", "not a segment"),
        ("v1-0000000001-0000000000000000.segment", "not a segment"),
    ] {
        fs::write(folder.path().join(name), "").unwrap();
        assert!(refusal(&folder, options()).contains(cause), "{name}");
        fs::remove_file(folder.path().join(name)).unwrap();
    }
    assert_eq!(open_folder(&folder, options()).unwrap().1.held[2].prefix().0, 3);
}

#[test]
fn a_bad_batch_is_refused_whole_and_does_no_harm() {
    let folder = tempfile::tempdir().unwrap();
    let (mut log, _) = open_folder(&folder, options()).unwrap();
    for (bad_frame, marks) in [
        (frame(3, 1), None),
        (Frame { payload: [0; 4000].into(), ..frame(0, 1) }, None),
        (frame(0, 1), Some(Marks::empty(4))),
    ] {
        let batch = Batch { frames: vec![frame(0, 2), bad_frame], marks };
        assert!(matches!(log.commit(at(0), &batch), Err(Error::BadBatch(_))));
    }
    log.commit(at(0), &batch(0, [3])).unwrap();
    assert_eq!(read(&log, 0, span(0, 256)), [3]);
}

#[test]
fn a_reader_keeps_up_while_segments_are_added_and_deleted() {
    let folder = tempfile::tempdir().unwrap();
    let (mut log, _) = open_folder(&folder, small()).unwrap();
    let (reader, synced) = (log.reader(), AtomicU64::new(0));
    let mut discarded = 0;
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while synced.load(Ordering::SeqCst) < 2000 {
                let through = synced.load(Ordering::SeqCst);
                for found in reader.read(Read { stream: 0, span: span(0, through) }) {
                    assert_eq!(found, frame(0, found.position.0));
                }
            }
        });
        for through in (20..=2000).step_by(20) {
            discarded = log.commit(at(0), &batch(0, through - 19..=through)).unwrap()[0].0;
            synced.store(through, Ordering::SeqCst);
        }
    });
    assert!(discarded > 0);
    assert_eq!(read(&log, 0, span(0, 2000)), Vec::from_iter(discarded + 1..=2000));
    assert_eq!(reader.stats().damaged_reads, 0);
}

/// Release 0.1.0 wrote `format-1`, and 0.2.0 `format-1-checkpoint`. Never regenerate them: users have logs like these.
fn copy_of(name: &str) -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    for entry in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests").join(name)).unwrap() {
        let entry = entry.unwrap();
        fs::copy(entry.path(), folder.path().join(entry.file_name())).unwrap();
    }
    folder
}

#[test]
fn format_1_still_opens() {
    let folder = copy_of("format-1");
    let (mut log, stored) = open_folder(&folder, options()).unwrap();
    assert_eq!(log.damage(), Damage::default());

    let mut marks = Marks::empty(INTAKES);
    marks.fences[0] = Fence { epoch: 2, claimant: Some(77), ..Fence::default() };
    marks.clocks[0] = ClockReading { epoch: 2, micros: 123_456 };
    marks.discarded[2] = Position(40);
    assert_eq!(stored.marks, marks);

    let (first, opening) = (Position(1), Position::new(2, 0));
    let frames = [
        Frame { stream: 0, position: first, skipped: 0, stamp_us: 5, payload: (*b"one two ").into() },
        Frame { stream: 0, position: opening, skipped: opening.0 - 2, stamp_us: 900, payload: [].into() },
    ];
    assert_eq!(log.reader().read(Read { stream: 0, span: span(0, 256) }), frames);
    assert_eq!(Vec::from_iter(stored.held.iter().map(|held| held.highest().0)), [opening.0, 9, 40]);
    log.commit(at(0), &batch(1, [1])).unwrap();
}

#[test]
fn a_checkpoint_with_both_slots_in_one_block_still_counts() {
    let folder = copy_of("format-1-checkpoint");
    for last in 3..6 {
        let (mut log, stored) = open_folder(&folder, options()).unwrap();
        assert_eq!((log.damage(), stored.marks), (Damage::default(), marks(3)));
        assert_eq!(read(&log, 0, span(0, 256)), Vec::from_iter(1..=last));
        log.commit(at(0), &batch(0, [last + 1])).unwrap();
    }

    // Only the second slot knows of the third frame.
    let folder = copy_of("format-1-checkpoint");
    for name in segment_names(&Folder::lock(&folder).unwrap()) {
        fs::remove_file(folder.path().join(name)).unwrap();
    }
    for _ in 0..3 {
        assert_eq!(open_folder(&folder, options()).unwrap().1.once_held[0], Position(3));
    }
}

/// Release 0.1.0 kept no checkpoint, so only the limits can tell retention from loss.
#[test]
fn a_log_of_release_0_1_0_that_lacks_its_oldest_segment_is_damaged_unless_the_cap_was_near() {
    for (padding_bytes, missing_segments) in [(0, 1), (30 << 10, 1), (33 << 10, 0)] {
        let folder = copy_of("format-1");
        fs::remove_file(folder.path().join("v1-0000000001-44d244b2afca8d59.segment")).unwrap();
        let newest = folder.path().join("v1-0000000002-6d0a8791d62e6dbc.segment");
        fs::write(&newest, [fs::read(&newest).unwrap(), vec![0; padding_bytes]].concat()).unwrap();
        // An empty newest segment, since opening would cut the padding from the last one.
        fs::write(folder.path().join("v1-0000000003-0000000000000000.segment"), "").unwrap();
        let (log, stored) = open_folder(&folder, small()).unwrap();
        assert_eq!((log.damage().missing_segments, log.damage().lost_checkpoint), (missing_segments, false));
        assert_eq!(stored.once_held[1] > stored.held[1].highest(), missing_segments > 0);
    }
}

#[test]
fn a_segment_that_somebody_has_deleted_expires_like_any_other() {
    let folder = tempfile::tempdir().unwrap();
    let (mut log, _) = open_folder(&folder, small()).unwrap();
    log.commit(at(0), &batch(0, [1])).unwrap();
    for entry in fs::read_dir(&folder).unwrap().map(|entry| entry.unwrap().path()) {
        if entry.extension().is_some_and(|extension| extension == "segment") {
            fs::remove_file(entry).unwrap();
        }
    }
    let commit = |number: u64| log.commit(at(3600 * number), &batch(0, [number + 1])).unwrap()[0];
    assert!((1..5).map(commit).max() > Some(Position(0)));
}

/// Release 0.2.0 wrote `format-1-recovered`, as the first of three intakes.
#[test]
fn a_log_from_before_writes_were_counted_is_not_taken_for_an_empty_disk() {
    let folder = copy_of("format-1-recovered");
    for _ in 0..2 {
        let (log, stored) = open_folder(&folder, LogOptions { index: 0, ..options() }).unwrap();
        assert_eq!(
            (log.damage(), stored.marks.write_counts.counts[0]),
            (Damage::default(), Position::new(1, 0))
        );
    }
}

/// Release 0.4.0 wrote `format-1-era`, as the first of three intakes, of which two had founded an era.
#[test]
fn a_log_with_an_era_opens_whole_and_its_versions_keep_their_jump() {
    let folder = copy_of("format-1-era");
    for _ in 0..2 {
        let (log, stored) = open_folder(&folder, LogOptions { index: 0, ..options() }).unwrap();
        let Stored { marks, held, .. } = stored;
        assert_eq!((log.damage(), marks.network.jumps), (Damage::default(), 1));
        assert!(marks.network.id.is_named());
        assert_eq!(
            [marks.fences[0].epoch, held[0].prefix().epoch(), marks.write_counts.counts[0].epoch()],
            [22657; 3]
        );
    }
}

#[test]
fn damage_to_the_checkpoints_record_of_the_network_leaves_the_segments() {
    let (intact, options) = (copy_of("format-1-era"), LogOptions { index: 0, ..options() });
    let network = open_folder(&intact, options).unwrap().1.marks.network;
    let path = intact.path().join("checkpoint");
    let mut bytes = fs::read(&path).unwrap();
    while let Some(at) = bytes.windows(8).position(|it| it == network.id.0.to_le_bytes()) {
        bytes[at] ^= 1;
    }
    fs::write(path, bytes).unwrap();
    assert_eq!(open_folder(&intact, options).unwrap().1.marks.network, network);
}
