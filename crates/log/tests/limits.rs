//! Exactly where each limit lies, and what the log spends on its own bookkeeping.

mod common;

use std::fs;
use std::time::Duration;

use common::*;
use larkspur_log::{Error, Folder, Log, LogOptions, MemoryDisk, Storage, StorageFile, TableStore};
use larkspur_protocol::{Batch, Fence, Frame, MAX_INTAKES, MAX_STORED_FRAME_PURGES, Marks, Position, Read};

fn small_frames(positions: impl IntoIterator<Item = u64>) -> Batch {
    let small = |position| Frame { payload: [7; 8].into(), ..frame(0, position) };
    Batch { frames: positions.into_iter().map(small).collect(), marks: None }
}

#[test]
fn options_are_taken_up_to_their_limits_and_no_further() {
    let opens = |options| Log::open(MemoryDisk::default(), options, at(0)).is_ok();
    for (intakes, is_taken) in [(MAX_INTAKES, true), (MAX_INTAKES + 1, false)] {
        assert_eq!(opens(LogOptions { intakes, ..options() }), is_taken);
    }
    for (max_disk_bytes, is_taken) in [(64 << 10, true), ((64 << 10) - 1, false)] {
        assert_eq!(opens(LogOptions { max_disk_bytes, ..options() }), is_taken);
    }
    for (millis, is_taken) in [(1000, true), (999, false)] {
        assert_eq!(opens(LogOptions { retention: Duration::from_millis(millis), ..options() }), is_taken);
    }
}

#[test]
fn the_largest_frame_is_taken_but_not_256_mib_of_them() {
    let bytes = MAX_STORED_FRAME_PURGES * 8;
    let (mut log, _) = open(&MemoryDisk::default(), options());
    let largest = Frame { payload: vec![1; bytes].into(), ..frame(0, 1) };
    let copies = |count| Batch { frames: vec![largest.clone(); count], marks: None };
    assert!(matches!(log.commit(at(0), &copies((256 << 20) / bytes)), Err(Error::BadBatch(_))));
    log.commit(at(0), &copies(1)).unwrap();
}

#[test]
fn a_file_too_long_to_be_a_segment_is_refused_unread() {
    let folder = tempfile::tempdir().unwrap();
    let file = fs::File::create(folder.path().join("v1-0000000001-0000000000000000.segment")).unwrap();
    file.set_len((512 << 20) + 1).unwrap();
    assert!(matches!(
        Log::open(Folder::lock(&folder).unwrap(), options(), at(0)),
        Err(Error::ForeignFile(_))
    ));
}

#[test]
fn a_segment_ends_at_an_eighth_of_the_retention_and_goes_once_all_of_it_is_that_old() {
    let (mut log, _) = open(&MemoryDisk::default(), small());
    log.commit(at(0), &batch(0, [1])).unwrap();
    for (second, segments, discarded) in [(9, 1, 0), (10, 2, 0), (89, 3, 0), (90, 2, 1)] {
        assert_eq!(log.commit(at(second), &batch(0, [])).unwrap()[0].0, discarded, "at {second} s");
        assert_eq!(log.reader().stats().segments, segments, "at {second} s");
    }
}

#[test]
fn a_log_at_its_cap_keeps_three_quarters_of_it() {
    let disk = MemoryDisk::default();
    let (mut log, _) = open(&disk, small());
    for position in 1..2000 {
        let discarded = log.commit(at(0), &batch(0, [position])).unwrap()[0].0;
        assert!(discarded == 0 || disk.used_bytes() > small().max_disk_bytes * 3 / 4);
    }
}

#[test]
fn the_age_is_saved_once_a_second_and_costs_nothing_in_between() {
    let disk = MemoryDisk::default();
    let (mut log, _) = open(&disk, options());
    let growth = [(5, 1), (5, 2), (5, 3), (6, 4)].map(|(second, position)| {
        let before = disk.used_bytes();
        log.commit(at(second), &small_frames([position])).unwrap();
        disk.used_bytes() - before
    });
    assert!(growth[1] == growth[2] && growth[1] < 40 && growth[0].min(growth[3]) > 80, "{growth:?}");
    assert_eq!(log.reader().stats().segments, 1);
}

#[test]
fn the_index_counts_against_the_cap_when_frames_come_in_a_hostile_order() {
    let (mut log, _) = open(&MemoryDisk::default(), small());
    for chunk in 0..1000 {
        log.commit(at(0), &small_frames([chunk * 256 + 1])).unwrap();
        let index_bytes = log.reader().stats().index_bytes;
        // One commit may overshoot, by its entry of 16 bytes.
        assert!((16..=small().max_disk_bytes / 64 + 16).contains(&index_bytes), "{index_bytes} bytes");
    }
}

#[test]
fn a_read_touches_no_other_chunk() {
    let disk = MemoryDisk::default();
    let (mut log, _) = open(&disk, options());
    log.commit(at(0), &batch(0, 255..=258)).unwrap();
    damage_frame(&disk, &segment_names(&disk)[0], &frame(0, 257));
    assert_eq!(read(&log, 0, span(0, 256)), [255, 256]);
    assert_eq!(read(&log, 0, span(258, 512)), [0; 0]);
    assert_eq!(log.reader().stats().damaged_reads, 0);
}

#[test]
fn frames_above_a_gap_are_kept_up_to_a_sixteenth_of_a_segment() {
    for (last, kept) in [(11, 9), (12, 0)] {
        let (mut log, _) = open(&MemoryDisk::default(), small());
        log.commit(at(0), &small_frames([1].into_iter().chain(3..=last))).unwrap();
        log.commit(at(10), &batch(0, [])).unwrap();
        assert_eq!(log.commit(at(90), &batch(0, [])).unwrap()[0].0, 1);
        assert_eq!(log.reader().read(Read { stream: 0, span: span(1, 256) }).len(), kept);
    }
}

#[test]
fn frames_above_a_discard_mark_count_as_once_held() {
    let disk = MemoryDisk::default();
    let mut marks = marks(1);
    marks.discarded[0] = Position(90);
    open(&disk, options()).0.commit(at(0), &Batch { marks: Some(marks), ..batch(0, 91..=95) }).unwrap();
    disk.remove(&segment_names(&disk)[0]).unwrap();
    assert_eq!(open(&disk, options()).1.once_held[0], Position(95));
}

#[test]
fn opening_changes_neither_the_intakes_own_claim_nor_an_intact_unfinished_commit() {
    let disk = MemoryDisk::default();
    let (mut log, _) = open(&disk, options());
    let mut marks = marks(1);
    marks.fences[1] = Fence { epoch: 4, claimant: Some(77), ..Fence::default() };
    log.commit(at(0), &Batch { frames: Vec::new(), marks: Some(marks.clone()) }).unwrap();
    log.append(at(0), &batch(0, 1..=3)).unwrap();
    let name = segment_names(&disk).remove(0);
    let before = contents(&disk, &name);
    assert_eq!(open(&disk, options()).1.marks, marks);
    assert_eq!(contents(&disk, &name), before);
}

#[test]
fn real_files_are_shortened_removed_and_synced() {
    let path = tempfile::tempdir().unwrap();
    let folder = Folder::lock(&path).unwrap();
    let file = folder.open_to_write("file").unwrap();
    file.write_at(0, b"kept, cut").unwrap();
    file.truncate(4).unwrap();
    assert_eq!(contents(&folder, "file"), b"kept");
    folder.remove("file").unwrap();
    assert_eq!(folder.list().unwrap(), [""; 0]);

    // A pipe cannot be synced, so the error shows that the kernel was asked.
    let pipe = fs::File::from(std::os::fd::OwnedFd::from(std::io::pipe().unwrap().1));
    assert!(StorageFile::sync(&pipe).is_err());
}

/// Records left behind its first could otherwise pass for part of the next table.
#[test]
fn a_table_file_with_no_intact_start_is_not_written_to_again() {
    let disk = MemoryDisk::default();
    replace(&disk, "v1-0000000001.table", b"rubbish");
    TableStore::open(disk.clone()).unwrap();
    assert_eq!(disk.list().unwrap(), [""; 0]);
}

#[test]
fn a_log_does_not_age_while_its_intake_is_cut_off() {
    let disk = MemoryDisk::default();
    let (mut log, _) = open(&disk, small());
    let mut commit = |hour: u64, is_cut_off| {
        let marks = Some(Marks { is_cut_off, ..Marks::empty(INTAKES) });
        log.commit(at(3600 * hour), &Batch { marks, ..batch(0, [hour + 1]) }).unwrap()[0].0
    };
    assert_eq!((0..5).map(|hour| commit(hour, true)).max(), Some(0));
    assert!((5..10).map(|hour| commit(hour, false)).max() > Some(0));
}
