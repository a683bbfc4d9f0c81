mod common;

use common::*;
use larkspur_log::{LogOptions, MemoryDisk};
use larkspur_protocol::{Batch, Frame, Position, Read};
use proptest::prelude::*;

fn any_frame() -> impl Strategy<Value = Frame> {
    (0..INTAKES as u8, 1..1500u64, prop::option::weighted(0.02, 1..900u64)).prop_map(
        |(stream, position, skipped)| Frame { skipped: skipped.unwrap_or(0), ..frame(stream, position) },
    )
}

proptest! {
    #[test]
    fn a_read_returns_exactly_the_frames_that_overlap_it(
        batches in prop::collection::vec(prop::collection::vec(any_frame(), 0..150), 1..30),
        reads in prop::collection::vec((0..INTAKES as u8, 0..1500u64, 0..=256u64), 10),
    ) {
        let (disk, options) = (MemoryDisk::default(), LogOptions { max_disk_bytes: 1 << 20, ..options() });
        let (mut log, _) = open(&disk, options);
        for frames in &batches {
            log.commit(at(0), &Batch { frames: frames.clone(), marks: None }).unwrap();
        }
        let readers = [log.reader(), open(&disk, options).0.reader()];
        for (stream, after, length) in reads {
            let read = Read { stream, span: span(after, after + length) };
            let overlaps = |frame: &&Frame| frame.stream == stream && frame.span().intersection(read.span).is_some();
            let expected: Vec<Frame> = batches.iter().flatten().filter(overlaps).cloned().collect();
            for reader in &readers {
                prop_assert_eq!(&reader.read(read), &expected);
            }
        }
    }
}

#[test]
fn an_opening_frame_answers_for_every_chunk_that_it_covers() {
    let (mut log, _) = open(&MemoryDisk::default(), options());
    let position = Position::new(2, 0);
    let opening = Frame { position, skipped: position.0 - 11, payload: [].into(), ..frame(0, 1) };
    log.commit(at(0), &Batch { frames: vec![frame(0, 10), opening], marks: None }).unwrap();
    assert_eq!(read(&log, 0, span(0, 10)), [10]);
    assert_eq!(read(&log, 0, span(0, 256)), [10, position.0]);
    assert_eq!(read(&log, 0, span(1 << 30, (1 << 30) + 256)), [position.0]);
    assert_eq!(read(&log, 200, span(0, 256)), [0; 0]);
}

#[test]
fn the_index_is_far_smaller_than_an_entry_for_each_frame() {
    let (mut log, _) = open(&MemoryDisk::default(), options());
    for commit in 0..1000 {
        let mut batch = batch(0, commit * 100 + 1..=commit * 100 + 100);
        batch.frames.push(frame(1, commit + 1));
        log.commit(at(0), &batch).unwrap();
    }
    let stats = log.reader().stats();
    assert!(stats.index_bytes * 200 < stats.disk_bytes, "{stats:?}");
}

#[test]
fn the_index_is_bounded_even_if_each_frame_is_in_a_chunk_of_its_own() {
    let options = LogOptions { max_disk_bytes: 1 << 20, ..options() };
    let (mut log, _) = open(&MemoryDisk::default(), options);
    for commit in 0..500 {
        log.commit(at(0), &batch(0, (1..=10).map(|index| (commit * 10 + index) * 256))).unwrap();
        assert!(log.reader().stats().index_bytes <= options.max_disk_bytes / 60);
    }
}

#[test]
fn the_wall_clock_ages_the_marks_unless_it_has_gone_back() {
    let (disk, secs) = (MemoryDisk::default(), std::time::Duration::from_secs);
    let (mut log, stored) = open(&disk, options());
    disk.set_wall_time(secs(100));
    log.commit(at(0), &Batch { frames: Vec::new(), marks: Some(stored.marks) }).unwrap();
    disk.set_wall_time(secs(110));
    log.commit(at(10), &Batch { frames: Vec::new(), marks: None }).unwrap();
    drop(log);
    for (now_s, age_s) in [(130, 30), (160, 60), (50, 0)] {
        disk.set_wall_time(secs(now_s));
        assert_eq!(open(&disk, options()).1.marks_age, secs(age_s));
    }
}

#[test]
fn whichever_byte_is_damaged_the_clocks_that_are_left_have_their_own_age() {
    let (intact, secs) = (MemoryDisk::default(), std::time::Duration::from_secs);
    let (mut log, _) = open(&intact, options());
    for second in [100, 110, 120] {
        let mut marks = marks(1);
        marks.clocks[0].micros = second * 1_000_000;
        intact.set_wall_time(secs(second));
        log.commit(at(second), &Batch { frames: Vec::new(), marks: Some(marks) }).unwrap();
    }
    let name = &segment_names(&intact)[0];
    for offset in 0..contents(&intact, name).len() {
        let (disk, mut bytes) = (intact.snapshot(), contents(&intact, name));
        bytes[offset] ^= 1;
        replace(&disk, name, &bytes);
        disk.set_wall_time(secs(150));
        let stored = open(&disk, options()).1;
        assert_eq!(
            stored.marks.clocks[0].micros / 1_000_000 + stored.marks_age.as_secs(),
            150,
            "byte {offset}"
        );
    }
}

#[test]
fn marks_that_outlive_a_crash_before_their_checkpoint_are_not_as_old_as_the_earlier_ones() {
    let (disk, secs) = (MemoryDisk::default(), std::time::Duration::from_secs);
    let batch = |epoch| Batch { frames: Vec::new(), marks: Some(marks(epoch)) };
    disk.set_wall_time(secs(100));
    open(&disk, options()).0.commit(at(0), &batch(1)).unwrap();
    disk.set_wall_time(secs(120));
    open(&disk, options()).0.append(at(0), &batch(2)).unwrap();
    disk.set_wall_time(secs(125));
    let stored = open(&disk, options()).1;
    assert_eq!((stored.marks, stored.marks_age), (marks(2), secs(5)));
}
