//! Whichever files are lost, shortened or put back from an old copy, the log knows what it once held.

mod common;

use common::*;
use larkspur_log::{Damage, LogOptions, MemoryDisk, Storage};
use larkspur_protocol::{
    Batch, LastAddress, MAX_INTAKES, Marks, Member, NetworkId, NetworkMarks, Position, Roster, Standing,
    Stored,
};

const CHECKPOINT: &str = "checkpoint";
/// The log's own stream.
const OWN: usize = 1;

/// A log of several segments, and an old copy of each, taken while it was being written.
struct Written {
    disk: MemoryDisk,
    names: Vec<String>,
    old_copies: Vec<Vec<u8>>,
    /// The last frame, and the last epoch.
    last: u64,
}

impl Written {
    /// One log that retention has shortened, and one that it has not.
    fn both() -> [Self; 2] {
        let logs = [Self::new(370), Self::new(2000)];
        assert_eq!(logs.each_ref().map(|log| log.names[0].contains("0000000001-")), [true, false]);
        logs
    }

    fn new(last: u64) -> Self {
        let disk = MemoryDisk::default();
        let (mut log, _) = open(&disk, small());
        let mut copies = std::collections::BTreeMap::new();
        for through in (10..=last).step_by(10) {
            let mut marks = marks(0);
            marks.fences[OWN].epoch = through as u32;
            let name = segment_names(&disk).pop().unwrap();
            let before = contents(&disk, &name);
            log.commit(at(0), &Batch { marks: Some(marks), ..batch(0, through - 9..=through) }).unwrap();
            if contents(&disk, &name) != before {
                copies.insert(name, before);
            }
        }
        let names = segment_names(&disk);
        let old_copies = names.iter().map(|name| copies.remove(name).unwrap_or_default()).collect();
        assert!(names.len() >= 4);
        Self { disk, names, old_copies, last }
    }

    /// Opens a damaged copy three times, since no restart may make the log forget its loss.
    fn open_damaged(&self, damage: impl FnOnce(&MemoryDisk)) -> (Damage, Stored) {
        let disk = self.disk.snapshot();
        damage(&disk);
        let (log, stored) = open(&disk, small());
        for _ in 0..2 {
            disk.lose_power(0);
            let (again, stored_again) = open(&disk, small());
            assert_eq!(stored_again, stored);
            assert!(again.damage().is_corruption());
        }
        assert!(u64::from(stored.marks.fences[OWN].epoch) >= self.last, "an epoch would be used again");
        (log.damage(), stored)
    }

    fn assert_knows_its_loss(&self, stored: &Stored) {
        assert!(stored.held[0].prefix().0 < self.last);
        assert_eq!(stored.once_held[0].0, self.last);
    }

    /// Every choice of segments but the empty one.
    fn choices(&self) -> impl Iterator<Item = Vec<&String>> {
        let choose = |bits: u32| (0..).zip(&self.names).filter(move |(bit, _)| bits >> bit & 1 == 1);
        (1..1 << self.names.len()).map(move |bits| choose(bits).map(|(_, name)| name).collect())
    }
}

#[test]
fn any_choice_of_missing_segments_is_counted() {
    for written in Written::both() {
        for lost in written.choices() {
            let (damage, stored) =
                written.open_damaged(|disk| lost.iter().for_each(|name| disk.remove(name).unwrap()));
            let missing_segments = lost.len() as u64;
            assert_eq!(damage, Damage { missing_segments, incomplete_streams: 1, ..Damage::default() });
            assert_eq!(damage.places(), missing_segments);
            written.assert_knows_its_loss(&stored);
        }
    }
}

#[test]
fn any_segment_that_is_shortened_or_an_old_copy_is_corrupt() {
    for written in Written::both() {
        for (name, old_copy) in written.names.iter().zip(&written.old_copies) {
            let whole = contents(&written.disk, name);
            for bytes in [old_copy, &whole[..whole.len() - 1], &whole[..whole.len() / 2], &[]] {
                let (damage, stored) = written.open_damaged(|disk| replace(disk, name, bytes));
                assert_eq!((damage.corrupt_stretches, damage.places(), damage.torn_bytes), (1, 1, 0));
                written.assert_knows_its_loss(&stored);
            }
        }
    }
}

#[test]
fn without_its_checkpoint_a_log_may_have_held_any_frame_of_any_earlier_epoch() {
    for written in Written::both() {
        // The log's epochs go up by less than a thousand.
        let leaving_one = written.choices().filter(|lost| lost.len() < written.names.len());
        for lost in leaving_one.chain([Vec::new()]) {
            let (damage, stored) = written.open_damaged(|disk| {
                lost.iter().for_each(|name| disk.remove(name).unwrap());
                match lost.len() % 2 {
                    0 => disk.remove(CHECKPOINT).unwrap(),
                    _ => replace(disk, CHECKPOINT, b"rubbish"),
                }
            });
            assert!(damage.lost_checkpoint && damage.to_string().contains("no checkpoint"));
            assert!(!lost.is_empty() || damage.places() == 1);
            let next_epoch = stored.marks.fences[OWN].epoch + 1;
            assert_eq!(stored.once_held[OWN].next(), Position::new(next_epoch, 0));
        }
    }
}

#[test]
fn a_loss_is_reported_until_the_frames_are_back_or_given_up() {
    let written = Written::new(370);
    let mut given_up = marks(0);
    given_up.discarded[0] = Position(written.last);
    for cure in [batch(0, 1..=100), Batch { frames: Vec::new(), marks: Some(given_up) }] {
        let disk = written.disk.snapshot();
        disk.remove(&written.names[0]).unwrap();
        drop(open(&disk, options()));
        let (mut log, _) = open(&disk, options());
        assert_eq!(log.damage(), Damage { incomplete_streams: 1, ..Damage::default() });
        log.commit(at(0), &cure).unwrap();
        let (log, stored) = open(&disk, options());
        assert_eq!((log.damage(), stored.held[0].prefix()), (Damage::default(), stored.once_held[0]));
    }
}

#[test]
fn lost_newest_segments_can_be_put_back_later() {
    let written = Written::new(370);
    let (disk, lost) = (written.disk.snapshot(), &written.names[2..]);
    lost.iter().for_each(|name| disk.remove(name).unwrap());
    let restarted = LogOptions { seed: 2, ..small() };
    open(&disk, restarted).0.commit(at(0), &batch(2, 1..=100)).unwrap();
    lost.iter().for_each(|name| replace(&disk, name, &contents(&written.disk, name)));
    let (_, stored) = open(&disk, restarted);
    assert_eq!((stored.held[0].prefix().0, stored.held[2].prefix().0), (written.last, 100));
}

#[test]
fn a_checkpoint_alone_shows_whose_folder_it_is() {
    let written = Written::new(370);
    written.names.iter().for_each(|name| written.disk.remove(name).unwrap());
    for (options, cause) in [
        (LogOptions { index: 2, ..small() }, "intake 1"),
        (LogOptions { intakes: 5, ..small() }, "of 3 intakes"),
    ] {
        let refusal = larkspur_log::Log::open(written.disk.clone(), options, at(0)).err().unwrap();
        assert!(refusal.to_string().contains(cause), "{refusal}");
    }
}

#[test]
fn any_one_changed_byte_of_the_checkpoint_does_no_harm() {
    let written = Written::new(370);
    let (intact, (_, expected)) =
        (contents(&written.disk, CHECKPOINT), open(&written.disk.snapshot(), small()));
    for offset in (0..intact.len()).filter(|offset| offset % 4096 < 512) {
        let (disk, mut bytes) = (written.disk.snapshot(), intact.clone());
        bytes[offset] ^= 0x10;
        replace(&disk, CHECKPOINT, &bytes);
        let (log, stored) = open(&disk, small());
        assert_eq!((log.damage(), &stored), (Damage::default(), &expected), "byte {offset}");
    }
}

#[test]
fn nor_does_the_loss_of_either_of_its_disk_blocks() {
    let written = Written::new(370);
    let (intact, (_, expected)) =
        (contents(&written.disk, CHECKPOINT), open(&written.disk.snapshot(), small()));
    for block in 0..2 {
        let (disk, mut bytes) = (written.disk.snapshot(), intact.clone());
        bytes.chunks_mut(4096).nth(block).unwrap().fill(0xff);
        replace(&disk, CHECKPOINT, &bytes);
        let (log, stored) = open(&disk, small());
        assert_eq!((log.damage(), &stored), (Damage::default(), &expected), "block {block}");
    }
}

#[test]
fn a_log_grows_with_its_roster_which_outlives_either_the_checkpoint_or_every_segment() {
    // The largest that there can be.
    let member = |index| (format!("{index:048}"), ([0xffff; 8], 7400).into());
    let mut roster = Roster::founding((0..MAX_INTAKES).map(member));
    for step in 0..3 * MAX_INTAKES {
        let (index, standing) =
            (step / 3, [Standing::Removed, Standing::Joining, Standing::Voting][step % 3]);
        let member = Member { standing, ..roster.members[index].clone() };
        roster = roster.with(index as u8, member).numbered(&roster, u64::MAX - 100 + step as u64);
    }
    let mut grown = Marks { roster: Some(roster.into()), ..marks(1) };
    grown.resize(MAX_INTAKES);
    for loses_checkpoint in [true, false] {
        let disk = MemoryDisk::default();
        let (mut log, _) = open(&disk, small());
        log.commit(at(0), &batch(0, 1..5)).unwrap();
        log.commit(at(0), &Batch { marks: Some(grown.clone()), ..batch(12, 1..3) }).unwrap();
        drop(log);
        let (log, stored) = open(&disk, small());
        assert_eq!((stored.marks, read(&log, 12, span(0, 2))), (grown.clone(), vec![1, 2]));
        drop(log);
        let lost = if loses_checkpoint { vec![CHECKPOINT.to_owned()] } else { segment_names(&disk) };
        lost.iter().for_each(|name| disk.remove(name).unwrap());
        let stored = open(&disk, small()).1;
        assert_eq!((&stored.marks.roster, stored.held.len()), (&grown.roster, MAX_INTAKES));
    }
}

#[test]
fn a_log_with_no_roster_opens_for_a_config_that_gives_only_its_index() {
    let disk = MemoryDisk::default();
    open(&disk, small()).0.commit(at(0), &batch(2, 1..3)).unwrap();
    let (_, stored) = open(&disk, LogOptions { intakes: OWN + 1, may_be_more: true, ..small() });
    assert_eq!(stored.held[2].prefix(), Position(2));
}

#[test]
fn the_write_counts_last_as_long_as_the_checkpoint() {
    let mut written = marks(1);
    written.write_counts.counts = [Position(u64::MAX); _];
    let disk = MemoryDisk::default();
    open(&disk, small())
        .0
        .commit(at(0), &Batch { frames: Vec::new(), marks: Some(written.clone()) })
        .unwrap();
    assert_eq!(open(&disk, small()).1.marks.write_counts, written.write_counts);
    disk.remove(CHECKPOINT).unwrap();
    assert_eq!(open(&disk, small()).1.marks.write_counts, Default::default());
}

#[test]
fn the_marks_of_repeats_are_read_back_at_their_largest() {
    let mut written = marks(1);
    written.repeated = [Position(u64::MAX); 3].into_iter().collect();
    written.left_branches = vec![(2, u64::MAX, Position(u64::MAX)); 32];
    written.unread = vec![(2, larkspur_protocol::Span::at(Position(u64::MAX))); 64];
    let (disk, batch) = (MemoryDisk::default(), Batch { frames: Vec::new(), marks: Some(written.clone()) });
    open(&disk, small()).0.commit(at(0), &batch).unwrap();
    let read = open(&disk, small()).1.marks;
    assert_eq!((read.repeated, read.unread), (written.repeated, written.unread));
    assert_eq!(read.left_branches, written.left_branches);
}

#[test]
fn the_network_outlives_either_the_checkpoint_or_every_segment() {
    let network = NetworkMarks { id: NetworkId(77), jumps: 3, last_addresses: [LastAddress::IN_DOUBT; _] };
    for loses_checkpoint in [true, false] {
        let disk = MemoryDisk::default();
        let (mut log, _) = open(&disk, small());
        log.commit(at(0), &Batch { frames: Vec::new(), marks: Some(Marks { network, ..marks(1) }) }).unwrap();
        drop(log);
        let lost = if loses_checkpoint { vec![CHECKPOINT.to_owned()] } else { segment_names(&disk) };
        lost.iter().for_each(|name| disk.remove(name).unwrap());
        assert_eq!(open(&disk, small()).1.marks.network, network);
    }
}
