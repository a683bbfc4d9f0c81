mod common;

use std::time::Duration;

use common::*;
use larkspur_log::{Log, LogOptions, MemoryDisk};
use larkspur_protocol::{Batch, Marks, Position, Positions};

#[test]
fn frames_stay_for_the_retention_and_go_soon_after_and_the_marks_outlive_them() {
    let disk = MemoryDisk::default();
    let (mut log, _) = open(&disk, small());
    log.commit(at(0), &only_marks(7)).unwrap();
    for second in 1..300 {
        let discarded = log.commit(at(second), &batch(0, [second])).unwrap()[0].0;
        assert!((second.saturating_sub(91)..=second.saturating_sub(80)).contains(&discarded));
        assert_eq!(read(&log, 0, span(0, 512)), Vec::from_iter(discarded + 1..=second));
    }
    assert_eq!(log.reader().stats().segments_dropped_early, 0);
    let (_, stored) = open(&disk, small());
    assert_eq!((stored.marks.fences[0].epoch, stored.held[0].prefix().0), (7, 299));
}

#[test]
fn age_adds_up_over_restarts_whatever_each_clock_starts_from() {
    let disk = MemoryDisk::default();
    let mut discarded = Vec::new();
    for (life, boot) in [5_000_000, 0, 90_000, 3].into_iter().enumerate() {
        let (mut log, _) = Log::open(disk.clone(), small(), at(boot)).unwrap();
        log.commit(at(boot), &batch(0, [life as u64 + 1])).unwrap();
        discarded.push(log.commit(at(boot + 30), &only_marks(1)).unwrap()[0].0);
    }
    assert_eq!(discarded, [0, 0, 0, 1]);
}

#[test]
fn the_cap_holds_to_within_one_commit() {
    let disk = MemoryDisk::default();
    let (mut log, _) = open(&disk, small());
    for commit in 0..500 {
        let highest = commit * 10 + 10;
        let discarded = log.commit(at(0), &batch(0, highest - 9..=highest)).unwrap()[0].0;
        assert!(disk.used_bytes() <= small().max_disk_bytes + 2000);
        assert!(discarded == 0 || disk.used_bytes() > small().max_disk_bytes / 2);
        assert_eq!(read(&log, 0, span(0, highest)), Vec::from_iter(discarded + 1..=highest));
    }
    assert_eq!(log.reader().stats().disk_bytes, disk.used_bytes());
    assert!(log.reader().stats().segments_dropped_early > 0);
}

#[test]
fn a_log_that_its_disk_sizes_grows_with_the_room_gives_way_to_others_and_says_how_far_it_reaches() {
    let (disk, retention) = (MemoryDisk::default(), Duration::from_secs(3000));
    let (mut log, _) =
        open(&disk, LogOptions { least_disk_bytes: 64 << 10, retention, ..options().sized_by_disk() });
    let mut seconds = 1..;
    for (capacity, is_short) in [(1 << 20, true), (4 << 20, true), (3100 << 10, true), (64 << 20, false)] {
        disk.set_capacity(Some(capacity));
        let mut kept_s = 0;
        for second in seconds.by_ref().take(4000) {
            let discarded = log.commit(at(second), &batch(0, second * 20 - 19..=second * 20)).unwrap()[0].0;
            kept_s = second - discarded / 20;
        }
        let (stats, percent) = (log.reader().stats(), disk.used_bytes() * 100 / capacity);
        assert_eq!((stats.is_short, stats.reach_s < 3000), (is_short, is_short), "{stats:?}");
        assert!(stats.reach_s.abs_diff(kept_s) <= 1, "{stats:?} with {kept_s} s");
        assert!(!is_short || (55..=76).contains(&percent), "{percent}% of {capacity} bytes");
    }
}

#[test]
fn a_cap_that_is_set_holds_however_little_room_it_leaves() {
    let (disk, max_disk_bytes) = (MemoryDisk::default(), 1 << 20);
    disk.set_capacity(Some(max_disk_bytes + (8 << 10)));
    let (mut log, _) = open(&disk, LogOptions { max_disk_bytes, ..options() });
    for commit in 1..2000 {
        let discarded = log.commit(at(0), &batch(0, commit * 10 - 9..=commit * 10)).unwrap()[0].0;
        assert!(discarded == 0 || disk.used_bytes() > max_disk_bytes / 4 * 3);
    }
    assert!(log.reader().stats().is_short);
}

#[test]
fn a_dead_intakes_last_gap_is_never_claimed_as_held() {
    let disk = MemoryDisk::default();
    let (mut log, _) = open(&disk, small());
    log.commit(at(0), &batch(0, [1, 2, 4])).unwrap();
    for second in 1..400 {
        log.commit(at(second), &only_marks(1)).unwrap();
    }
    let (log, stored) = open(&disk, small());
    assert_eq!((stored.marks.discarded[0].0, stored.held[0].prefix().0), (2, 2));
    assert_eq!(read(&log, 0, span(0, 256)), [2, 4]);
}

#[test]
fn a_gap_cannot_hold_the_log_over_its_cap() {
    let disk = MemoryDisk::default();
    let (mut log, _) = open(&disk, small());
    for position in 2..3000 {
        log.commit(at(0), &batch(0, [position])).unwrap();
        assert!(disk.used_bytes() <= small().max_disk_bytes + 2000);
    }
    // The intake's votes then pass over the frames that have gone.
    let discarded = log.commit(at(0), &batch(0, [1])).unwrap()[0].0;
    assert_eq!(read(&log, 0, span(discarded, 2999)), Vec::from_iter(discarded + 1..=2999));
    let (log, stored) = open(&disk, small());
    assert!(stored.held[0].prefix().0 == 2999 && !log.damage().is_corruption());
}

/// A log in which more frames have expired above a gap than it can write again.
fn with_a_burst_above_a_gap(disk: &MemoryDisk) -> Log {
    let (mut log, _) = open(disk, small());
    log.commit(at(0), &batch(0, (1..=2).chain(4..=100))).unwrap();
    (1..400).for_each(|second| _ = log.commit(at(second), &only_marks(1)).unwrap());
    log
}

#[test]
fn nor_is_a_gap_claimed_below_a_dead_intakes_last_burst() {
    let disk = MemoryDisk::default();
    assert_eq!(read(&with_a_burst_above_a_gap(&disk), 0, span(0, 256)), [2]);
    let (log, stored) = open(&disk, small());
    assert_eq!((stored.marks.discarded[0].0, stored.held[0].highest().0), (2, 2));
    assert!(!log.damage().is_corruption() && stored.ends.iter().any(|end| end.position == Position(2)));
}

#[test]
fn the_opening_that_covers_such_a_burst_discards_nothing() {
    let mut log = with_a_burst_above_a_gap(&MemoryDisk::default());
    let mut opening = batch(0, [1000]);
    opening.frames[0].skipped = 997;
    assert_eq!(log.commit(at(400), &opening).unwrap()[0], Position(2));
}

#[test]
fn marks_can_raise_discarded_but_never_lower_it() {
    let disk = MemoryDisk::default();
    let (mut log, _) = open(&disk, options());
    let mut raised = marks(1);
    raised.discarded[2] = Position(90);
    log.commit(at(0), &Batch { frames: Vec::new(), marks: Some(raised) }).unwrap();
    assert_eq!(log.commit(at(0), &only_marks(2)).unwrap()[2], Position(90));
    assert_eq!(open(&disk, options()).1.held[2].prefix(), Position(90));
}

#[test]
fn a_quiet_streams_last_frame_outlives_the_retention() {
    let disk = MemoryDisk::default();
    let (mut log, _) = open(&disk, small());
    log.commit(at(0), &batch(1, 1..=3)).unwrap();
    for second in 1..300 {
        log.commit(at(second), &batch(0, [second])).unwrap();
    }
    let (_, stored) = open(&disk, small());
    assert_eq!(stored.marks.discarded[1], Position(3));
    assert!(stored.ends.iter().any(|end| (end.stream, end.position) == (1, Position(3))));
}

/// A log of 200 s under these marks, and under a longer retention than [`small`] has.
fn with_a_debt(marks: Marks) -> MemoryDisk {
    let disk = MemoryDisk::default();
    let (mut log, _) = open(&disk, LogOptions { retention: Duration::from_secs(400), ..small() });
    log.commit(at(0), &Batch { frames: Vec::new(), marks: Some(marks) }).unwrap();
    (1..=200).for_each(|second| _ = log.commit(at(second), &batch(0, [second])).unwrap());
    disk
}

#[test]
fn neither_a_lower_limit_nor_a_full_disk_drops_a_frame_for_which_something_is_owed() {
    let up_to = |position| Positions::from_iter([Position(position); INTAKES]);
    let debt = Marks { repeated: up_to(20), ..marks(1) };
    let (mut log, stored) = open(&with_a_debt(debt.clone()), small());
    assert_eq!(stored.marks.repeated, debt.repeated);
    assert!(log.commit(at(0), &batch(0, [201])).unwrap()[0] <= Position(20));
    while log.make_room().is_ok() {}
    assert_eq!(read(&log, 0, span(20, 201)), Vec::from_iter(21..=201));

    let expiring = log.expiring()[0];
    let paid = Batch { frames: Vec::new(), marks: Some(Marks { unneeded: Some(up_to(201)), ..debt }) };
    assert!(expiring > Position(70) && log.commit(at(0), &paid).unwrap()[0] == expiring);
}

/// A new disk takes fresh frames while it copies the old ones.
#[test]
fn fresh_frames_among_the_oldest_do_not_take_all_between_with_them() {
    let (disk, options) = (MemoryDisk::default(), LogOptions { max_disk_bytes: 4 << 20, ..options() });
    let (mut log, _) = open(&disk, options);
    for step in 0..300 {
        log.commit(at(0), &batch(0, (step * 100 + 1..=step * 100 + 100).chain([30_001 + step]))).unwrap();
    }
    let mut discarded = 0;
    for highest in (30_400..100_000).step_by(100) {
        discarded = log.commit(at(0), &batch(0, highest - 99..=highest)).unwrap()[0].0;
        assert!(highest - discarded > 25_000, "only the frames from {discarded} to {highest} are left");
        assert!(disk.used_bytes() <= options.max_disk_bytes + 50_000);
        if highest % 10_000 == 0 {
            disk.lose_power(highest);
            log = open(&disk, options).0;
            assert_eq!(read(&log, 0, span(discarded, highest)), Vec::from_iter(discarded + 1..=highest));
        }
    }
    assert!(discarded > 50_000 && !log.damage().is_corruption());
}

#[test]
fn a_log_that_lacks_room_still_says_so_after_a_restart() {
    let disk = MemoryDisk::default();
    let (mut log, _) = open(&disk, small());
    log.commit(at(0), &batch(0, [1])).unwrap();
    assert!(!log.reader().stats().is_short);
    for commit in 1..200 {
        log.commit(at(0), &batch(0, commit * 10 - 8..=commit * 10 + 1)).unwrap();
    }
    assert!(log.reader().stats().is_short && open(&disk, small()).0.reader().stats().is_short);
}

#[test]
fn the_reach_ends_at_the_frames_that_were_given_up_after_an_absence() {
    for missed in [20, 5000] {
        let disk = MemoryDisk::default();
        let (mut log, _) = open(&disk, small());
        (1..60).for_each(|second| _ = log.commit(at(second), &batch(0, [second])).unwrap());
        assert_eq!(log.reader().stats().reach_s, 59);
        let mut given_up = marks(0);
        given_up.discarded[0] = Position(59 + missed);
        log.commit(at(60), &Batch { marks: Some(given_up), frames: Vec::new() }).unwrap();
        (60..=75).for_each(|second| _ = log.commit(at(second), &batch(0, [second + missed])).unwrap());
        for log in [log, open(&disk, small()).0] {
            let stats = log.reader().stats();
            assert!(stats.reach_s == 15 && !stats.is_short, "{stats:?}");
        }
    }
}
