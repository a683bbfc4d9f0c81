//! A ring of the latest purges with their exact dates, since a fetch learns its tags only from the reply, and the ledger
//! rounds dates up. Only the agent writes it.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;

use larkspur_gate::raw::BATCH;
use larkspur_gate::rule::Purged;
use larkspur_types::{Fingerprint, Purge, Time};

/// About ten seconds at 40,000 purges a second.
const WORDS: u64 = 1 << 19;
const LAPS: usize = 8;
/// After each batch come its two dates, a time after every purge so far, and its length.
const TRAILER_WORDS: u64 = 4;

#[repr(C, align(64))]
pub struct PurgeRing {
    /// How many words have ever been pushed.
    end: AtomicU64,
    /// A time after every purge so far, as of the start of each eighth. The ring reaches back to the least of them.
    marks: [AtomicU64; LAPS],
    words: [AtomicU64; WORDS as usize],
}

impl PurgeRing {
    fn word(&self, number: u64) -> &AtomicU64 {
        &self.words[(number % WORDS) as usize]
    }

    /// For a new one, which lacks all purges before `now`.
    pub fn begin(&self, now: Time) {
        self.marks.iter().for_each(|mark| mark.store(now.as_nanos(), Release));
    }

    /// It has every purge of this time or later.
    pub fn reach(&self) -> Time {
        Time::from_nanos(self.marks.iter().map(|mark| mark.load(Acquire)).min().unwrap_or(0))
    }

    /// One thread at a time may push one batch.
    pub fn push(&self, purges: &[Purge], drop_by: Time, heard_by: Time) {
        let start = self.end.load(Acquire);
        let latest = Time::from_nanos(self.word(start.wrapping_sub(2)).load(Acquire));
        let latest = latest.max(drop_by.max(heard_by) + Duration::from_nanos(1)).as_nanos();
        let trailer = start + purges.len() as u64;
        for (number, purge) in (start..).zip(purges) {
            self.word(number).store(u64::from_le_bytes(purge.to_bytes()), Release);
        }
        for (number, word) in
            (trailer..).zip([drop_by.as_nanos(), heard_by.as_nanos(), latest, trailer - start])
        {
            self.word(number).store(word, Release);
        }
        self.end.store(trailer + TRAILER_WORDS, Release);
        let [before, after] =
            [start, trailer + TRAILER_WORDS].map(|number| number as usize / (WORDS as usize / LAPS));
        if before != after {
            self.marks[after % LAPS].fetch_max(latest, Release);
        }
    }

    /// Dates that cover the key's purges of this time or later, or `None` if some may be gone.
    pub fn since(&self, key: Fingerprint, since: Time) -> Option<Purged> {
        let (end, mut purged) = (self.end.load(Acquire), Purged::default());
        // The writer may be a batch ahead of what it has published.
        let is_intact = |from: u64, end: u64| end - from + BATCH as u64 + 2 * TRAILER_WORDS <= WORDS;
        let mut at = (self.reach() <= since).then_some(end)?;
        while at > 0 && is_intact(at, end) {
            let trailer = at.checked_sub(TRAILER_WORDS)?;
            let [drop_by, heard_by, latest, length] =
                [0, 1, 2, 3].map(|it| self.word(trailer + it).load(Acquire));
            if latest <= since.max(purged.hard_before).as_nanos() {
                break;
            }
            at = trailer.checked_sub(length.min(BATCH as u64))?;
            for number in at..trailer {
                let purge = Purge::from_bytes(self.word(number).load(Acquire).to_le_bytes());
                if purge.fingerprint() == key {
                    let [drop_by, heard_by] = [drop_by, heard_by].map(Time::from_nanos);
                    purged = purged.and(Purged::by(purge, drop_by, heard_by));
                }
            }
        }
        is_intact(at, self.end.load(Acquire)).then_some(purged)
    }
}
