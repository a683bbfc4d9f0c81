//! One key of the index, with the exact dates of its last purges.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};

use larkspur_types::{Fingerprint, Purge, Time};

use crate::rule::Purged;

pub(crate) const SLOT_WORDS: usize = 4;
pub(crate) type SlotWords = [AtomicU64; SLOT_WORDS];

// The state has the last read, the count of holders, and a version that is odd from when a key leaves until the next is in.
const FIELD: u64 = (1 << 24) - 1;
const HOLDER: u64 = 1 << 24;
const VERSION: u64 = 1 << 48;

/// Why a key is to stay in the index.
#[derive(Clone, Copy)]
pub enum Tenancy {
    /// A stamp in memory carries it, and will say when it goes.
    Held,
    /// A copy whose eviction nobody reports was read at this time.
    Read(Time),
}

#[derive(Clone, Copy)]
pub(crate) struct Slot<'a> {
    /// The key, the hard date, the soft date and the state.
    pub words: &'a SlotWords,
    /// The last soft date but one. It lies apart, since no hit reads it.
    pub earlier_soft: &'a AtomicU64,
}

/// A slot's key and dates. `None` while it is free, or changes hands.
#[inline(always)]
pub(crate) fn read_slot([key, hard, soft, state]: &SlotWords) -> Option<(Fingerprint, Purged)> {
    let version = state.load(Acquire) / VERSION;
    let (key, dates) = (key.load(Acquire), [hard.load(Acquire), soft.load(Acquire)]);
    (state.load(Acquire) / VERSION == version & !1)
        .then(|| (Fingerprint::from_hash(key), Purged::from_words(dates)))
}

fn hard_word(before: Time, is_dated: bool) -> u64 {
    before.as_nanos().min(u64::MAX >> 1) << 1 | u64::from(is_dated)
}

impl Purged {
    /// As a slot and a checkpoint have it.
    pub fn to_words(self) -> [u64; 2] {
        [hard_word(self.hard_before, self.is_dated), self.soft_before.as_nanos()]
    }

    #[inline]
    pub fn from_words([hard, soft]: [u64; 2]) -> Self {
        let [hard_before, soft_before] = [hard >> 1, soft].map(Time::from_nanos);
        Self { hard_before, soft_before, is_dated: hard & 1 == 1 }
    }
}

impl Slot<'_> {
    #[inline(always)]
    pub fn read(self) -> Option<(Fingerprint, Purged)> {
        read_slot(self.words)
    }

    pub fn vacate(self) {
        self.words[3].store(self.words[3].load(Relaxed) | VERSION, Release);
    }

    /// Gives it to a key. `use_of` is that key's [`Self::use_of`].
    pub fn assign(self, key: Fingerprint, purged: Purged, earlier_soft: Time, use_of: u64) {
        let state = &self.words[3];
        let changing = (state.load(Relaxed) | VERSION) / VERSION * VERSION;
        state.store(changing, Release);
        let [hard, soft] = purged.to_words();
        self.words.iter().zip([key.to_bits(), hard, soft]).for_each(|(word, new)| word.store(new, Release));
        self.earlier_soft.store(earlier_soft.as_nanos(), Release);
        state.store(changing.wrapping_add(VERSION) | use_of, Release);
    }

    /// Purges arrive in any order, and an old one must not undo a newer.
    pub fn record(self, purge: Purge, issued_by: Time) {
        let ([_, hard, soft, _], purged) = (self.words, Purged::by(purge, issued_by));
        let before = purged.last().as_nanos();
        if !purge.is_soft() {
            hard.fetch_or(1, Release);
            hard.fetch_max(hard_word(purged.hard_before, true), Release);
            return;
        }
        _ = soft.fetch_update(AcqRel, Acquire, |last| {
            (last != before).then(|| {
                self.earlier_soft.fetch_max(last.min(before), Release);
                last.max(before)
            })
        });
    }

    pub fn earlier_soft(self) -> Time {
        Time::from_nanos(self.earlier_soft.load(Acquire))
    }

    /// Higher for a key that is more worth keeping, and zero for one that no copy carries.
    pub fn use_of(self) -> u64 {
        self.words[3].load(Relaxed) % VERSION
    }

    #[inline]
    pub fn enter(self, tenancy: Tenancy) {
        _ = self.words[3].fetch_update(Relaxed, Relaxed, |state| match tenancy {
            // A count that has reached its most stays there.
            Tenancy::Held => ((state / HOLDER) & FIELD < FIELD).then(|| state + HOLDER),
            // In steps of 69 s, so that hits almost never write.
            Tenancy::Read(now) => {
                let step = ((now.as_nanos() >> 36) + 1).min(FIELD);
                (state & FIELD < step).then_some(state & !FIELD | step)
            }
        });
    }

    /// Undoes [`Tenancy::Held`].
    pub fn leave(self) {
        let fewer = |state| (1..FIELD).contains(&((state / HOLDER) & FIELD)).then(|| state - HOLDER);
        _ = self.words[3].fetch_update(Relaxed, Relaxed, fewer);
    }
}
