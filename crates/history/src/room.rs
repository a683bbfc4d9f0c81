//! How much of its disk the history may take. The log comes first, but a disk that is full for a moment costs no record.
//!
//! Both keepers of a stream can be short of room at once, so neither may count on the other's copy. The history therefore
//! holds a *reserve*, an empty file. When the disk fills, it gives that to the log and stops writing. It gives up records
//! only if the shortage lasts.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::fs::{FallocateFlags, fallocate, statvfs};

use crate::store::FILE_NAME;

const RESERVE_FILE: &str = "reserve";
/// The history's part of the room that the disk would have without it. The log's is three quarters of its own. So if both
/// want more, the log has half of the disk, the history a third, and a sixth stays free.
const DISK_SHARE: f64 = 2.0 / 3.0;
/// Set aside first, for the reserve and for what comes and goes within seconds: the spool, the write-ahead log and rows that
/// await eviction.
const SET_ASIDE_BYTES: u64 = 512 << 20;
/// A disk that is too small for that gives the history one part in this many.
const SMALL_DISK_SHARE: u64 = 8;
const LEAST_CAP_BYTES: u64 = 1 << 20;
/// The log fills this in about three minutes of 40,000 purges a second. A smaller history reserves a quarter of its size.
const MOST_RESERVE_BYTES: u64 = 64 << 20;
/// How long a shortage must last before records go.
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Clone, Copy)]
struct DiskUse {
    /// With the reserve.
    free: u64,
    file: u64,
}

pub(crate) struct DiskRoom {
    max_bytes: u64,
    /// The history's shares of the disk within [`PATIENCE`], each larger than all later ones.
    shares: VecDeque<(Instant, u64)>,
    /// Since when all that is free has been for the log.
    tight_since: Option<Instant>,
    has_stayed_full: bool,
}

impl DiskRoom {
    pub fn new(max_bytes: u64) -> Self {
        Self { max_bytes, shares: VecDeque::new(), tight_since: None, has_stayed_full: false }
    }

    /// The most that the file may take.
    pub fn cap(&self) -> u64 {
        let share = self.shares.front().map_or(u64::MAX, |&(_, share)| share);
        share.min(self.max_bytes).max(LEAST_CAP_BYTES)
    }

    /// Whether to write nothing, since the disk is all but full and may soon have room again.
    pub fn must_wait(&self) -> bool {
        self.tight_since.is_some() && !self.has_stayed_full
    }

    pub fn has_stayed_full(&self) -> bool {
        self.has_stayed_full
    }

    /// Measures the disk, and takes or gives up the reserve.
    pub fn look(&mut self, folder: &Path) -> io::Result<()> {
        let (disk, path) = (statvfs(folder)?, folder.join(RESERVE_FILE));
        let [file, held] =
            [FILE_NAME, RESERVE_FILE].map(|name| fs::metadata(folder.join(name)).map_or(0, |it| it.len()));
        let wanted = self.judge(Instant::now(), DiskUse { free: disk.f_bavail * disk.f_frsize + held, file });
        if wanted < held {
            File::options().write(true).open(path)?.set_len(wanted)?;
        } else if wanted > held {
            // The history works without a reserve, and the next look tries again.
            _ = File::options()
                .append(true)
                .create(true)
                .open(path)
                .map(|file| fallocate(file, FallocateFlags::empty(), 0, wanted));
        }
        Ok(())
    }

    /// Returns the size that the reserve should have.
    fn judge(&mut self, now: Instant, DiskUse { free, file }: DiskUse) -> u64 {
        let share = share_of(free + file);
        if self.shares.is_empty() && file > share {
            // The shortage may have only just begun.
            self.shares.push_back((now, 2 * file));
        }
        self.shares.retain(|&(at, earlier)| earlier > share && now - at < PATIENCE);
        self.shares.push_back((now, share));
        // It changes in large steps, so that it is seldom written.
        let reserve = (file / 4 / LEAST_CAP_BYTES * LEAST_CAP_BYTES).min(MOST_RESERVE_BYTES);
        self.tight_since = (free < reserve / 4 * 5).then(|| self.tight_since.unwrap_or(now));
        self.has_stayed_full = self.tight_since.is_some_and(|since| now - since >= PATIENCE);
        if self.tight_since.is_some() { 0 } else { reserve }
    }
}

/// The history's part of the room that the disk would have without it.
fn share_of(room: u64) -> u64 {
    ((room.saturating_sub(SET_ASIDE_BYTES) as f64 * DISK_SHARE) as u64).max(room / SMALL_DISK_SHARE)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A witness's spool may grow as large as the cap, up to 256 MiB, and the log needs room too.
    #[test]
    fn a_full_history_and_a_full_spool_leave_a_quarter_of_any_disk() {
        for room in (8..4096).chain([50_000, 1_000_000]).map(|mib| mib << 20) {
            let cap = share_of(room);
            let beside = cap.min(256 << 20) + cap.min(MOST_RESERVE_BYTES);
            assert!(cap + beside <= room / 4 * 3, "{cap} of {room} bytes");
            assert!(cap >= room / if room < 2 << 30 { 8 } else { 2 }, "{cap} of {room} bytes");
        }
    }

    #[test]
    fn a_history_that_has_long_been_at_its_cap_waits_too() {
        let (began, mut room, free, file) = (Instant::now(), DiskRoom::new(u64::MAX), 1 << 30, 1 << 30);
        (0..1000)
            .for_each(|seconds| _ = room.judge(began + Duration::from_secs(seconds), DiskUse { free, file }));
        room.judge(began + Duration::from_secs(1000), DiskUse { free: 0, file });
        assert_eq!((room.cap(), room.has_stayed_full()), (file, false));
    }

    #[test]
    fn a_full_disk_costs_the_reserve_at_once_and_records_only_if_it_lasts() {
        let (began, file) = (Instant::now(), 1 << 30);
        // The second starts on the full disk.
        for first_free in [10 << 30, 0] {
            let mut room = DiskRoom::new(u64::MAX);
            let mut look = |seconds, free| {
                let reserve = room.judge(began + Duration::from_secs(seconds), DiskUse { free, file });
                (reserve, room.must_wait(), room.cap() / 8 * 7 < file)
            };
            look(0, first_free);
            assert_eq!(look(1, MOST_RESERVE_BYTES), (0, true, false));
            assert_eq!(look(100, 0), (0, true, false));
            assert_eq!(look(101, 10 << 30), (MOST_RESERVE_BYTES, false, false));
            assert_eq!(look(102, 200 << 20), (MOST_RESERVE_BYTES, false, false));
            assert_eq!(look(200, 0), (0, true, false));
            assert_eq!(look(222, 0), (0, true, true));
            assert_eq!(look(320, 0), (0, false, true));
        }
    }
}
