//! A full disk costs the oldest frames, and never the log.

mod common;

use common::*;
use larkspur_log::{Error, Log, LogOptions, MemoryDisk};
use larkspur_protocol::Position;

const FRAMES_IN_A_BATCH: u64 = 100;

/// Commits batches of about 10 KiB, and returns how far the log has then discarded.
fn fill(log: &mut Log, batches: std::ops::Range<u64>) -> Result<u64, Error> {
    batches.into_iter().try_fold(0, |_, number| {
        let first = number * FRAMES_IN_A_BATCH + 1;
        Ok(log.commit(at(0), &batch(0, first..first + FRAMES_IN_A_BATCH))?[0].0)
    })
}

#[test]
fn a_log_that_fills_its_disk_keeps_most_of_it_and_every_frame_above_its_mark() {
    let (disk, capacity) = (MemoryDisk::default(), 2 << 20);
    disk.set_capacity(Some(capacity));
    let (mut log, _) = open(&disk, options());
    let discarded = fill(&mut log, 0..600).unwrap();
    assert!(discarded > 0 && log.reader().stats().segments_dropped_early > 0);
    assert!(disk.used_bytes() > capacity * 3 / 4);

    disk.lose_power(1);
    let (log, stored) = open(&disk, options());
    assert_eq!((stored.marks.discarded[0].0, stored.held[0].prefix().0), (discarded, 60_000));
    assert_eq!(read(&log, 0, span(discarded, 60_000)), Vec::from_iter(discarded + 1..=60_000));
    assert!(!log.damage().is_corruption());
}

#[test]
fn a_full_disk_waits_until_its_oldest_frames_are_spare() {
    let disk = MemoryDisk::default();
    let (mut log, _) = open(&disk, options());
    fill(&mut log, 0..100).unwrap();
    disk.set_capacity(Some(disk.used_bytes()));
    log.set_spare([Position(50)].into_iter().collect());
    assert!(matches!(fill(&mut log, 100..101), Err(Error::Full)));
    assert_eq!(read(&log, 0, span(0, 100)), Vec::from_iter(1..=100));

    log.set_spare([Position(5000)].into_iter().collect());
    assert!((51..=5000).contains(&log.sync().unwrap()[0].0));
}

#[test]
fn a_lower_cap_frees_a_full_disk_at_every_restart() {
    let disk = MemoryDisk::default();
    fill(&mut open(&disk, options()).0, 0..400).unwrap();
    for (number, max_disk_bytes) in (400..).zip([2 << 20, 1 << 20]) {
        disk.set_capacity(Some(disk.used_bytes()));
        let (mut log, _) = open(&disk, LogOptions { max_disk_bytes, ..options() });
        fill(&mut log, number..number + 1).unwrap();
        assert!(disk.used_bytes() <= max_disk_bytes && !log.damage().is_corruption());
    }
}

#[test]
fn a_commit_waits_through_restarts_for_room_that_the_log_cannot_make() {
    let disk = MemoryDisk::default();
    fill(&mut open(&disk, options()).0, 0..100).unwrap();
    disk.set_capacity(Some(0));
    for _ in 0..3 {
        assert!(matches!(fill(&mut open(&disk, options()).0, 100..101), Err(Error::Full)));
    }
    let (mut log, _) = open(&disk, options());
    log.append(at(0), &batch(1, 1..=100)).unwrap();
    assert!(matches!(log.sync(), Err(Error::Full)));
    assert_eq!(read(&log, 1, span(0, 100)), [0; 0]);

    disk.set_capacity(None);
    log.sync().unwrap();
    disk.lose_power(1);
    assert_eq!(open(&disk, options()).1.held[1].prefix(), Position(100));
}

#[test]
fn a_power_cut_while_room_is_made_loses_no_vote() {
    let full = MemoryDisk::default();
    fill(&mut open(&full, options()).0, 0..100).unwrap();
    for (steps, seed) in (0..20).flat_map(|steps| (0..4).map(move |seed| (steps, seed))) {
        let disk = full.snapshot();
        let (mut log, _) = open(&disk, options());
        disk.set_capacity(Some(disk.used_bytes()));
        disk.set_steps_left(Some(steps));
        let is_committed = fill(&mut log, 100..101).is_ok();
        assert!(is_committed || steps < 19, "the cuts do not reach the end of the commit");
        disk.set_steps_left(None);
        disk.lose_power(seed);
        let (log, stored) = open(&disk, options());
        let voted = Position(if is_committed { 10_100 } else { 10_000 });
        assert!(stored.held[0].prefix() >= voted && !log.damage().is_corruption());
    }
}

#[test]
fn room_is_made_for_another_file_until_two_segments_are_left() {
    let disk = MemoryDisk::default();
    let (mut log, _) = open(&disk, options());
    fill(&mut log, 0..100).unwrap();
    while log.make_room().is_ok() {}
    assert_eq!(segment_names(&disk).len(), 2);
    let (log, stored) = open(&disk, options());
    assert!(!log.damage().is_corruption() && stored.held[0].prefix() == Position(10_000));
}

#[test]
fn a_log_goes_on_after_a_disk_was_too_full_to_delete_from() {
    for max_disk_bytes in [1 << 20, 1 << 30] {
        let (disk, options) = (MemoryDisk::default(), LogOptions { max_disk_bytes, ..options() });
        let (mut log, _) = open(&disk, options);
        let before = fill(&mut log, 0..200).unwrap();
        disk.set_capacity(Some(disk.used_bytes() + (200 << 10)));
        disk.set_deleting_is_full(true);
        let stuck = (200..300).find(|&number| fill(&mut log, number..number + 1).is_err()).unwrap();
        (0..20).for_each(|_| assert!(matches!(log.sync(), Err(Error::Full))));

        disk.set_deleting_is_full(false);
        assert!(log.sync().unwrap()[0].0 < before + 6000, "each try has cost a segment");
        let discarded = fill(&mut log, stuck..300).unwrap();
        assert_eq!(segment_names(&disk).len() as u64, log.reader().stats().segments);
        disk.lose_power(1);
        let (log, _) = open(&disk, options);
        assert_eq!(read(&log, 0, span(discarded, 30_000)), Vec::from_iter(discarded + 1..=30_000));
        assert!(!log.damage().is_corruption());
    }
}
