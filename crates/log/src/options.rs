use std::time::Duration;

use larkspur_protocol::MAX_INTAKES;

use crate::Error;

const MIN_DISK_BYTES: u64 = 64 << 10;
const MAX_SEGMENT_BYTES: u64 = 16 << 20;

/// Retention drops whole segments, so one segment is at most this share of either limit.
pub const MIN_SEGMENTS: u32 = 8;

#[derive(Clone, Copy, Debug)]
pub struct LogOptions {
    /// The intake's place among the intakes.
    pub index: u8,
    /// How many intakes the network began with. A log that has a later roster goes by that.
    pub intakes: usize,
    /// The config gives only the intake's index, so `intakes` is the least that there can be.
    pub may_be_more: bool,
    /// Random, and unknown to publishers. It salts the checksums of new segments.
    pub seed: u64,
    /// Frames are kept for at least this much of the intake's running time, if the cap allows.
    pub retention: Duration,
    /// The cap. Past it the oldest frames are dropped, however young.
    pub max_disk_bytes: u64,
    /// The cap falls as far as this, to keep the log to three quarters of the room that its disk would have without it.
    pub least_disk_bytes: u64,
}

impl LogOptions {
    /// Allows a server to be away for a day, and then to read what it missed.
    pub const DEFAULT_RETENTION: Duration = Duration::from_secs(26 * 3600);
    pub const DEFAULT_MAX_DISK_BYTES: u64 = 16 << 30;

    pub fn new(index: u8, intakes: usize, seed: u64) -> Self {
        let (retention, max_disk_bytes) = (Self::DEFAULT_RETENTION, Self::DEFAULT_MAX_DISK_BYTES);
        Self {
            index,
            intakes,
            may_be_more: false,
            seed,
            retention,
            max_disk_bytes,
            least_disk_bytes: u64::MAX,
        }
    }

    /// Lets the disk set the cap. The most is 26 hours at about 150,000 purges a second. It bounds the index, which is
    /// in memory.
    pub fn sized_by_disk(self) -> Self {
        Self {
            max_disk_bytes: 128 << 30,
            least_disk_bytes: u64::from(MIN_SEGMENTS) * MAX_SEGMENT_BYTES,
            ..self
        }
    }

    /// For a log of this weight, beside so much free space. Deleting delays a commit, so the cap falls step by step.
    pub(crate) fn cap(&self, weight: u64, free_bytes: u64) -> u64 {
        let share = weight.saturating_add(free_bytes) / 4 * 3;
        let step = (weight / u64::from(MIN_SEGMENTS)).min(2 * MAX_SEGMENT_BYTES);
        share.max(weight - step).max(self.least_disk_bytes).min(self.max_disk_bytes)
    }

    pub(crate) fn check(&self) -> Result<(), Error> {
        let problem = if self.intakes > MAX_INTAKES {
            "there are too many intakes"
        } else if usize::from(self.index) >= self.intakes {
            "the intake's index is not below the number of intakes"
        } else if self.max_disk_bytes.min(self.least_disk_bytes) < MIN_DISK_BYTES {
            "the disk cap is under 64 KiB"
        } else if self.retention < Duration::from_secs(1) {
            "the retention is under a second"
        } else {
            return Ok(());
        };
        Err(Error::BadOptions(problem))
    }

    pub(crate) fn segment_bytes(&self) -> u64 {
        (self.max_disk_bytes / u64::from(MIN_SEGMENTS)).min(MAX_SEGMENT_BYTES)
    }

    pub(crate) fn segment_duration(&self) -> Duration {
        self.retention / MIN_SEGMENTS
    }
}
