//! When any key was last purged, whether or not a copy carries it. Only the agent writes it.
//!
//! A cache may give one copy to many spellings of a URL. Giving each a slot in the index would let readers with random
//! queries empty that. This table has a fixed size instead, and forgets its oldest purges. It then answers with the
//! time of the last that it forgot, which can only cost a fetch.

use std::hint::black_box;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use larkspur_types::{Fingerprint, Time};

/// An entry is a time in units of about a millisecond, over this many bits of a key.
const KEY_BITS: u32 = 24;
const KEY_MASK: u64 = (1 << KEY_BITS) - 1;
const UNIT_NS: u64 = 1 << 20;

#[repr(C, align(64))]
pub struct Bucket {
    entries: [AtomicU64; 7],
    /// The newest entry that has been given up.
    forgotten: AtomicU64,
}

#[derive(Clone, Copy)]
pub struct Ledger<'a> {
    pub buckets: &'a [Bucket],
    /// Purges dated before this may never have been written.
    pub opened: &'a AtomicU64,
}

fn has_key(entry: u64, key: Fingerprint) -> bool {
    (entry ^ key.to_bits() >> 1) & KEY_MASK == 0
}

fn time_of(entry: u64) -> Time {
    Time::from_nanos((entry >> KEY_BITS) * UNIT_NS)
}

impl<'a> Ledger<'a> {
    fn bucket(self, key: Fingerprint) -> &'a Bucket {
        &self.buckets[((u128::from(key.to_bits()) * self.buckets.len() as u128) >> 64) as usize]
    }

    /// Reads buckets that are about to be needed, so that the cache misses overlap.
    pub fn warm(self, keys: impl Iterator<Item = Fingerprint>) {
        black_box(keys.fold(0, |sum, key| sum ^ self.bucket(key).forgotten.load(Relaxed)));
    }

    /// Soft purges count as hard ones.
    pub fn record(self, key: Fingerprint, issued_by: Time) {
        let units = (issued_by.as_nanos() / UNIT_NS + 1).min(u64::MAX >> KEY_BITS);
        let (new, bucket) = (units << KEY_BITS | key.to_bits() >> 1 & KEY_MASK, self.bucket(key));
        loop {
            let entries = bucket.entries.iter().map(|place| (place, place.load(Relaxed)));
            let (place, old) =
                entries.min_by_key(|&(_, old)| (!has_key(old, key), old)).expect("a bucket has entries");
            if !has_key(old, key) && bucket.forgotten.load(Acquire) < old.min(new) {
                // First, so that a reader who misses the entry sees this.
                bucket.forgotten.fetch_max(old.min(new), Release);
            }
            // Two of the agent's threads may be at it.
            if new <= old || place.compare_exchange(old, new, Release, Relaxed).is_ok() {
                return;
            }
        }
    }

    /// Says that purges dated before `now` may be left out.
    pub fn reopen(self, now: Time) {
        self.opened.fetch_max(now.as_nanos(), Release);
    }

    /// Just after the key's last purge, if that is not forgotten.
    pub fn last_purge(self, key: Fingerprint) -> Option<Time> {
        let entries = self.bucket(key).entries.iter().map(|place| place.load(Acquire));
        entries.filter(|&entry| entry != 0 && has_key(entry, key)).max().map(time_of)
    }

    /// A fetch that began at this time or later is clean of every purge of the key.
    pub fn clean_from(self, key: Fingerprint) -> Time {
        let last = self.last_purge(key).unwrap_or_default();
        let forgotten = time_of(self.bucket(key).forgotten.load(Acquire));
        last.max(forgotten).max(Time::from_nanos(self.opened.load(Acquire)))
    }
}
