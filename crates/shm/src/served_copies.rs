//! How `larkspur explain` sees a copy. No cache can be asked what it holds, so the agent watches for the page, and the
//! worker that next serves it writes down what it served.
//!
//! No guarantee rests on this. Writers may collide or be killed, so a record has a checksum, and a torn one is ignored.

use std::hash::BuildHasher;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use larkspur_gate::Verdict;
use larkspur_types::{Fingerprint, Time};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

/// A page whose place another takes is no longer watched for.
pub(crate) const LOOKOUTS: usize = 32;
const TERM: Duration = Duration::from_mins(10);
/// The least time between two records of a page.
const INTERVAL: Duration = Duration::from_millis(100);

#[repr(C)]
pub(crate) struct Lookout {
    /// A hash of the path and query. It spares other pages' hits from working out their keys.
    target: AtomicU64,
    page: AtomicU64,
    /// A record is wanted between these times.
    from: AtomicU64,
    until: AtomicU64,
    /// The record's checksum, over its length.
    seal: AtomicU64,
    words: [AtomicU64; 8187],
}

/// A copy that a reader got.
#[derive(Serialize, Deserialize)]
pub struct ServedCopy {
    pub stamp: Vec<u8>,
    pub status: u16,
    /// Names, in lower case, and values.
    pub headers: Vec<(String, Vec<u8>)>,
}

/// What the gate says of that copy now.
pub struct JudgedServedCopy {
    pub copy: ServedCopy,
    pub verdict: Verdict,
    pub since_fetch: Duration,
}

impl Lookout {
    pub fn for_target<'a>(all: &'a [Self], target: &[u8]) -> Option<&'a Self> {
        (!all.is_empty()).then(|| &all[FxBuildHasher.hash_one(target) as usize % LOOKOUTS])
    }

    pub fn is_for(&self, page: Fingerprint) -> bool {
        self.page.load(Relaxed) == page.to_bits()
    }

    pub fn wants(&self, target: &[u8], now: Time) -> bool {
        (self.from.load(Relaxed)..self.until.load(Relaxed)).contains(&now.as_nanos())
            && self.target.load(Relaxed) == FxBuildHasher.hash_one(target)
    }

    pub fn forget(&self) {
        self.seal.store(0, Relaxed);
        self.from.store(0, Relaxed);
    }

    pub fn record(&self, copy: &ServedCopy, now: Time) {
        self.from.store((now + INTERVAL).as_nanos(), Relaxed);
        let mut bytes = postcard::to_stdvec(copy).expect("it is plain data");
        bytes.resize(bytes.len().next_multiple_of(8), 0);
        for (place, &word) in self.words.iter().zip(bytes.as_chunks().0) {
            place.store(u64::from_le_bytes(word), Relaxed);
        }
        self.seal.store(u64::from(crc32fast::hash(&bytes)) << 32 | bytes.len() as u64, Relaxed);
    }

    /// Begins or prolongs the watch, and returns what it has seen.
    pub fn watch(&self, page: Fingerprint, target: &[u8], now: Time) -> Option<ServedCopy> {
        let has_lapsed = self.until.swap((now + TERM).as_nanos(), Relaxed) < now.as_nanos();
        self.target.store(FxBuildHasher.hash_one(target), Relaxed);
        if self.page.swap(page.to_bits(), Relaxed) != page.to_bits() || has_lapsed {
            self.forget();
        }
        let seal = self.seal.load(Relaxed);
        let bytes = self.words.iter().flat_map(|word| word.load(Relaxed).to_le_bytes());
        let bytes = Vec::from_iter(bytes.take(seal as u32 as usize));
        (u64::from(crc32fast::hash(&bytes)) == seal >> 32).then(|| postcard::from_bytes(&bytes).ok())?
    }
}
