//! Whatever the log has called synced survives every crash, at every step.

mod common;

use std::collections::BTreeMap;

use common::*;
use larkspur_log::{Error, Log, MemoryDisk};
use larkspur_protocol::{Batch, Positions, Stored};
use proptest::prelude::*;

/// What the log has promised, by a commit or by returning it from `open`.
struct Promised {
    /// Each with the segment that it was first written to, or one before that.
    frames: BTreeMap<(u8, u64), String>,
    epoch: u32,
    discarded: Positions,
    written: [u64; INTAKES],
    random: fastrand::Rng,
}

impl Promised {
    fn new(seed: u64) -> Self {
        let (discarded, random) = (Positions::zero(INTAKES), fastrand::Rng::with_seed(seed));
        Self { frames: BTreeMap::new(), epoch: 0, discarded, written: [0; INTAKES], random }
    }

    /// New frames, with some skipped for now and some old ones. Now and then a stream's gaps are filled.
    fn next_batch(&mut self) -> Batch {
        let mut frames = Vec::new();
        for _ in 0..self.random.usize(..40) {
            let stream = self.random.usize(..INTAKES);
            self.written[stream] += 1;
            let back =
                if self.random.u8(..8) == 0 { self.random.u64(..self.written[stream].min(30)) } else { 0 };
            frames.push(frame(stream as u8, self.written[stream] - back));
        }
        if self.random.u8(..8) == 0 {
            let stream = self.random.usize(..INTAKES);
            let kept = self.discarded[stream].0 + 1..=self.written[stream];
            let gaps = kept.filter(|&position| !self.frames.contains_key(&(stream as u8, position)));
            frames.extend(gaps.map(|position| frame(stream as u8, position)));
        }
        Batch { frames, marks: self.random.bool().then(|| marks(self.epoch + 1)) }
    }

    /// One life of a process, until its commits are done or its disk fails.
    fn run(&mut self, disk: &MemoryDisk, commits: u64) -> Result<(), Error> {
        let (mut log, stored) = Log::open(disk.clone(), small(), at(0))?;
        self.check(disk, &log, &stored);
        for step in 0..commits {
            let batch = self.next_batch();
            self.discarded = log.commit(at(step * 3), &batch)?;
            self.promise(
                &segment_names(disk).pop().unwrap(),
                batch.frames.iter().map(|frame| (frame.stream, frame.position.0)),
            );
            self.epoch += u32::from(batch.marks.is_some());
        }
        Ok(())
    }

    fn promise(&mut self, segment: &str, frames: impl Iterator<Item = (u8, u64)>) {
        frames.for_each(|frame| _ = self.frames.entry(frame).or_insert_with(|| segment.into()));
    }

    /// Frames above a gap are no vote, and may go with their segment.
    fn forget_expired_frames_above_gaps(&mut self, disk: &MemoryDisk) {
        let (mut prefixes, segments) = (self.discarded.clone(), segment_names(disk));
        self.frames.retain(|&(stream, position), segment| {
            let prefix = &mut prefixes[usize::from(stream)].0;
            *prefix += u64::from(position == *prefix + 1);
            position <= *prefix || segments.contains(segment)
        });
    }

    fn check(&mut self, disk: &MemoryDisk, log: &Log, stored: &Stored) {
        assert!(!log.damage().is_corruption(), "a crash was taken for corruption: {}", log.damage());
        assert!(stored.marks.fences[0].epoch >= self.epoch);
        assert!(stored.marks.discarded.covers(&self.discarded));
        self.forget_expired_frames_above_gaps(disk);
        for &(stream, position) in self.frames.keys() {
            assert!(stored.held[usize::from(stream)].contains(span(position - 1, position)));
        }
        (self.epoch, self.discarded) = (stored.marks.fences[0].epoch, stored.marks.discarded.clone());
        for (stream, held) in stored.held.iter().enumerate() {
            let kept = span(self.discarded[stream].0, held.highest().0);
            let claimed = (kept.after.0 + 1..=kept.through.0).filter(|&at| held.contains(span(at - 1, at)));
            let readable = read(log, stream as u8, kept);
            assert_eq!(readable, claimed.collect::<Vec<_>>());
            self.promise(
                &segment_names(disk)[0],
                readable.into_iter().map(|position| (stream as u8, position)),
            );
        }
    }
}

#[test]
fn a_power_cut_at_any_step_and_another_during_recovery_lose_nothing() {
    for steps in 0.. {
        let mut finished = false;
        for recovery_steps in 0..10 {
            let (disk, mut promised) = (MemoryDisk::default(), Promised::new(1));
            disk.set_steps_left(Some(steps));
            finished = promised.run(&disk, 70).is_ok();
            assert!(!finished || promised.discarded != Positions::zero(INTAKES), "retention never ran");
            disk.lose_power(steps * 10 + recovery_steps);

            disk.set_steps_left(Some(recovery_steps));
            let _may_fail = promised.run(&disk, 2);
            disk.lose_power(recovery_steps);

            disk.set_steps_left(None);
            promised.run(&disk, 2).unwrap();
        }
        if finished {
            break;
        }
    }
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    None,
    StopAfter(u64),
    FullAfter(u64),
    SyncsFail,
    /// The last commit's sync fails, and its bytes linger in the page cache.
    LastSyncFails,
}

fn fault() -> impl Strategy<Value = Fault> {
    prop_oneof![
        Just(Fault::None),
        (0..40u64).prop_map(Fault::StopAfter),
        (0..9000u64).prop_map(Fault::FullAfter),
        Just(Fault::SyncsFail),
        Just(Fault::LastSyncFails),
    ]
}

proptest! {
    #[test]
    fn any_series_of_faults_loses_nothing(
        seed: u64,
        lives in prop::collection::vec((0..25u64, fault(), any::<Option<u64>>()), 1..16),
    ) {
        let (disk, mut promised) = (MemoryDisk::default(), Promised::new(seed));
        for (commits, fault, power_cut) in lives {
            match fault {
                Fault::None | Fault::LastSyncFails => {}
                Fault::StopAfter(steps) => disk.set_steps_left(Some(steps)),
                Fault::FullAfter(bytes) => disk.set_capacity(Some(disk.used_bytes() + bytes)),
                Fault::SyncsFail => disk.set_syncs_fail(true),
            }
            let outcome = promised.run(&disk, commits);
            prop_assert!(matches!(outcome, Ok(()) | Err(Error::Disk(_) | Error::Full)));
            if let Fault::LastSyncFails = fault {
                let (mut log, _) = open(&disk, small());
                disk.set_syncs_fail(true);
                prop_assert!(log.commit(at(0), &promised.next_batch()).is_err());
            }
            disk.set_steps_left(None);
            disk.set_capacity(None);
            disk.set_syncs_fail(false);
            if let Some(seed) = power_cut {
                disk.lose_power(seed);
            }
        }
        promised.run(&disk, 0).unwrap();
    }
}

#[test]
fn what_a_failed_sync_left_in_the_cache_is_on_disk_once_open_returns_it() {
    let disk = MemoryDisk::default();
    let (mut log, _) = open(&disk, options());
    disk.set_syncs_fail(true);
    assert!(matches!(log.commit(at(0), &batch(0, 1..=50)), Err(Error::Disk(_))));
    disk.set_syncs_fail(false);

    let (_, stored) = open(&disk, options());
    assert_eq!(stored.held[0].prefix().0, 50);
    disk.lose_power(0);
    assert_eq!(open(&disk, options()).1, stored);
}

#[test]
fn a_failed_write_or_sync_poisons_the_log_but_reads_go_on() {
    let faults: [fn(&MemoryDisk, bool); 2] =
        [MemoryDisk::set_syncs_fail, |disk, has_stopped| disk.set_steps_left(has_stopped.then_some(0))];
    for set_fault in faults {
        let disk = MemoryDisk::default();
        let (mut log, _) = open(&disk, small());
        log.commit(at(0), &batch(0, 1..=2)).unwrap();
        set_fault(&disk, true);
        assert!(matches!(log.commit(at(0), &batch(0, 3..=200)), Err(Error::Disk(_))));
        set_fault(&disk, false);
        assert!(matches!(log.sync(), Err(Error::Poisoned)));
        assert!(matches!(log.append(at(0), &batch(0, [3])), Err(Error::Poisoned)));
        assert_eq!(read(&log, 0, span(0, 256)), [1, 2]);
    }
}

#[test]
fn a_power_cut_drops_tears_or_keeps_an_unsynced_batch_as_its_seed_says() {
    let survivors = |seed| {
        let disk = MemoryDisk::default();
        let (mut log, _) = open(&disk, options());
        log.append(at(0), &batch(0, 1..=30)).unwrap();
        assert_eq!(read(&log, 0, span(0, 256)), [0; 0]);
        disk.lose_power(seed);
        read(&open(&disk, options()).0, 0, span(0, 256))
    };
    let outcomes: Vec<Vec<u64>> = (0..100).map(survivors).collect();
    assert_eq!(outcomes, (0..100).map(survivors).collect::<Vec<_>>());
    assert!(outcomes.iter().any(|frames| frames.is_empty()));
    assert!(outcomes.iter().any(|frames| frames.len() == 30));
    assert!(outcomes.iter().any(|frames| frames.len() < 30 && frames.last() == Some(&30)));
}

#[test]
fn a_snapshot_does_not_follow_its_disk() {
    let disk = MemoryDisk::default();
    let (mut log, _) = open(&disk, options());
    log.commit(at(0), &batch(0, 1..=5)).unwrap();
    let snapshot = disk.snapshot();
    log.commit(at(0), &batch(0, 6..=9)).unwrap();
    assert_eq!(open(&snapshot, options()).1.held[0].highest().0, 5);
    assert_eq!(open(&disk, options()).1.held[0].highest().0, 9);
}
