//! Damage costs only the records that it touches, and is called by its right name.

mod common;

use common::*;
use larkspur_log::{Damage, Log, LogOptions, MemoryDisk, Storage};
use larkspur_protocol::{Batch, Frame};
use proptest::prelude::*;

/// Frames 1 to 9 of stream 0, in three commits.
fn three_commits() -> (MemoryDisk, Log, String) {
    let disk = MemoryDisk::default();
    let (mut log, _) = open(&disk, options());
    for first in [1, 4, 7] {
        log.commit(at(0), &batch(0, first..first + 3)).unwrap();
    }
    let name = segment_names(&disk).remove(0);
    (disk, log, name)
}

/// Frames 1 to 400 of stream 0, in several segments.
fn several_segments() -> (MemoryDisk, Vec<String>) {
    let disk = MemoryDisk::default();
    let (mut log, _) = open(&disk, small());
    for commit in 0..40 {
        let frames = batch(0, commit * 10 + 1..=commit * 10 + 10).frames;
        log.commit(at(0), &Batch { frames, marks: Some(marks(commit as u32)) }).unwrap();
    }
    let names = segment_names(&disk);
    assert!(names.len() > 3);
    (disk, names)
}

/// How long the record of a frame of stream 0 is.
fn record_bytes(position: u64) -> u64 {
    let growth = |batch| {
        let disk = MemoryDisk::default();
        open(&disk, options()).0.commit(at(0), &batch).unwrap();
        disk.used_bytes()
    };
    growth(batch(0, [position])) - growth(batch(0, []))
}

#[test]
fn a_hole_in_an_unfinished_commit_is_a_tear_and_is_reported_once() {
    let (disk, mut log, name) = three_commits();
    log.append(at(0), &batch(0, 10..=12)).unwrap();
    damage_frame(&disk, &name, &frame(0, 11));
    let (mut log, _) = open(&disk, options());
    assert_eq!(log.damage(), Damage { torn_bytes: record_bytes(11), ..Damage::default() });
    log.commit(at(0), &batch(0, [13])).unwrap();

    let (log, _) = open(&disk, options());
    assert_eq!(log.damage(), Damage::default());
    assert_eq!(read(&log, 0, span(0, 256)), [1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 12, 13]);
}

#[test]
fn a_hole_before_the_last_commit_is_corruption_and_a_new_copy_mends_it() {
    let (disk, _, name) = three_commits();
    damage_frame(&disk, &name, &frame(0, 5));
    let (mut log, stored) = open(&disk, options());
    assert_eq!((log.damage().corrupt_stretches, log.damage().torn_bytes), (1, 0));
    assert_eq!(stored.held[0].gaps(span(0, 9)).collect::<Vec<_>>(), [span(4, 5)]);

    log.commit(at(0), &batch(0, [5])).unwrap();
    assert_eq!(read(&log, 0, span(0, 256)), Vec::from_iter(1..=9));
    assert_eq!(open(&disk, options()).1.held[0].prefix().0, 9);
}

#[test]
fn a_hole_anywhere_in_a_finished_commit_is_corruption_even_in_the_last() {
    for position in 1..=9 {
        let (disk, _, name) = three_commits();
        damage_frame(&disk, &name, &frame(0, position));
        let (log, stored) = open(&disk, options());
        let Damage { corrupt_stretches, corrupt_bytes, torn_bytes, .. } = log.damage();
        assert_eq!((corrupt_stretches, corrupt_bytes, torn_bytes), (1, record_bytes(position), 0));
        assert_eq!((stored.held[0].prefix().0, stored.once_held[0].0), (position - 1, 9));
    }
}

#[test]
fn what_follows_the_last_record_is_torn_up_to_its_last_byte_that_is_not_zero() {
    let (disk, _, name) = three_commits();
    let intact = contents(&disk, &name);
    replace(&disk, &name, &[&intact[..], &[0, 0, 7, 0, 7, 0, 0]].concat());
    assert_eq!(open(&disk, options()).0.damage(), Damage { torn_bytes: 5, ..Damage::default() });
    assert_eq!(contents(&disk, &name), intact);
}

#[test]
fn damage_after_opening_is_left_out_of_reads_and_counted() {
    let (disk, log, name) = three_commits();
    assert_eq!(read(&log, 0, span(3, 6)), [4, 5, 6]);
    assert_eq!(log.reader().stats().damaged_reads, 0);
    damage_frame(&disk, &name, &frame(0, 5));
    assert_eq!(read(&log, 0, span(3, 6)), [4, 6]);
    assert_eq!(log.reader().stats().damaged_reads, 1);
}

#[test]
fn any_one_changed_byte_costs_at_most_one_frame() {
    let (disk, _, name) = three_commits();
    let intact = contents(&disk, &name);
    let last = frame(0, 9);
    for offset in 0..find_payload(&intact, &last) + last.payload.len() {
        let mut bytes = intact.clone();
        bytes[offset] ^= 0x10;
        replace(&disk, &name, &bytes);
        let (log, _) = open(&disk, options());
        assert_ne!(log.damage(), Damage::default(), "byte {offset}");
        assert!(read(&log, 0, span(0, 256)).len() >= 8, "byte {offset}");
    }
}

#[test]
fn a_shortened_or_missing_segment_is_corruption() {
    let (disk, names) = several_segments();
    replace(&disk, &names[1], &contents(&disk, &names[1])[..4000]);
    assert_eq!(open(&disk, small()).0.damage().corrupt_stretches, 1);

    disk.remove(&names[1]).unwrap();
    let (log, stored) = open(&disk, small());
    assert_eq!(log.damage(), Damage { missing_segments: 1, incomplete_streams: 1, ..Damage::default() });
    assert_eq!((stored.held[0].above().len(), stored.held[0].highest().0), (1, 400));
}

#[test]
fn the_newest_intact_marks_win() {
    let disk = MemoryDisk::default();
    let (mut log, _) = open(&disk, options());
    for epoch in 1..=3 {
        log.commit(at(0), &only_marks(epoch)).unwrap();
    }
    let name = segment_names(&disk).remove(0);
    let mut bytes = contents(&disk, &name);
    assert_eq!(open(&disk, options()).1.marks, marks(3));
    // The last state, which only a record of 11 bytes follows.
    *bytes.iter_mut().nth_back(11).unwrap() ^= 0x40;
    replace(&disk, &name, &bytes);
    assert_eq!(open(&disk, options()).1.marks, marks(2));
}

/// The best forgery that a publisher could make: real records, at their right offsets, under another salt.
/// With the right salt but at the wrong offset they fail too.
#[test]
fn records_inside_a_damaged_payload_are_not_believed() {
    for (seed, is_aligned) in [(1, true), (options().seed, false)] {
        let donor = MemoryDisk::default();
        let (mut log, _) = open(&donor, LogOptions { seed, ..options() });
        log.commit(at(0), &batch(2, 1..=9)).unwrap();
        let records = contents(&donor, &segment_names(&donor)[0]);

        let write_carrier = |payload: &[u8]| {
            let disk = MemoryDisk::default();
            let carrier = Frame { payload: payload.into(), ..frame(0, 1) };
            open(&disk, options())
                .0
                .commit(at(0), &Batch { frames: vec![carrier.clone()], marks: None })
                .unwrap();
            let name = segment_names(&disk).remove(0);
            let offset = find_payload(&contents(&disk, &name), &carrier);
            damage_frame(&disk, &name, &carrier);
            (disk, offset)
        };
        let start = write_carrier(&[0xff; 640]).1 + usize::from(!is_aligned);
        let (disk, _) = write_carrier(&records[start..start + 640]);
        assert!(open(&disk, options()).1.held.iter().all(|held| held.highest().0 == 0));
    }
}

proptest! {
    #[test]
    fn random_corruption_leaves_the_rest_readable(runs in prop::collection::vec((any::<u64>(), 1..600usize), 1..6)) {
        let (disk, _) = several_segments();
        runs.iter().for_each(|&(seed, bytes)| disk.corrupt(seed, bytes));
        let (log, stored) = open(&disk, small());

        let readable = read(&log, 0, span(0, 512));
        let held: Vec<u64> = (1..=512).filter(|&at| stored.held[0].contains(span(at - 1, at))).collect();
        prop_assert_eq!(&readable, &held);
        // No frame's record is under 24 bytes, and a run may clip one at each end.
        prop_assert!(400 - readable.len() <= runs.iter().map(|(_, bytes)| bytes / 24 + 2).sum());
        prop_assert!(readable.len() == 400 || log.damage() != Damage::default());
    }
}
