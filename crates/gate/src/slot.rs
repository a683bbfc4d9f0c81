//! One key of the index, with the exact dates of its last purges.

use std::cmp::Ordering;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::time::Duration;

use larkspur_types::{Fingerprint, Purge, Time};

use crate::rule::Purged;

pub(crate) const SLOT_WORDS: usize = 4;
pub(crate) type SlotWords = [AtomicU64; SLOT_WORDS];

// A slot's state word has the time of the last read, the count of stamps that hold the key, and a version. The version
// is odd while the slot is free or changes keys, as in a seqlock.
const FIELD: u64 = (1 << 24) - 1;
const HOLDER: u64 = 1 << 24;
const VERSION: u64 = 1 << 48;

/// What a slot knows of a key's earlier soft purges, so that a grace can count from the first that reached a copy.
///
/// A *run* is a series of soft purges with no copy stamped in between. The latest run began at most `span` before the
/// last purge, and every purge outside it is no later than `before`.
#[derive(Clone, Copy)]
struct SoftRun {
    before: Time,
    span: u64,
    is_closed: bool,
}

impl SoftRun {
    /// Units of 16 µs last 18 years, and a span in those of 134 ms ten hours. The longest span stands for an unknown one.
    const DATE_SHIFT: u32 = 14;
    const SPAN_SHIFT: u32 = 27;
    const MAX_SPAN: u64 = (1 << 18) - 1;

    fn from_word(word: u64) -> Self {
        let before = if word >> 19 == u64::MAX >> 19 { u64::MAX } else { word >> 19 << Self::DATE_SHIFT };
        Self { before: Time::from_nanos(before), span: word >> 1 & Self::MAX_SPAN, is_closed: word & 1 == 1 }
    }

    fn to_word(self) -> u64 {
        let before = self.before.as_nanos().div_ceil(1 << Self::DATE_SHIFT).min(u64::MAX >> 19);
        before << 19 | self.span.min(Self::MAX_SPAN) << 1 | u64::from(self.is_closed)
    }

    fn with(self, last: Time, next: Time) -> Self {
        let step = |time: Time| time.as_nanos() >> Self::SPAN_SHIFT;
        match next.cmp(&last) {
            Ordering::Equal => self,
            Ordering::Less => Self { before: self.before.max(next), ..self },
            _ if self.is_closed => Self { before: self.before.max(last), span: 0, is_closed: false },
            _ => Self { span: self.span.max(1) + step(next) - step(last), ..self },
        }
    }
}

/// Why a key is to stay in the index.
#[derive(Clone, Copy)]
pub enum PinReason {
    /// A stamp in memory carries it, and will say when it goes.
    Held,
    /// A copy whose eviction nobody reports was read at this time.
    Read(Time),
}

#[derive(Clone, Copy)]
pub(crate) struct KeySlot<'a> {
    /// The key, the hard date, the soft date and the state.
    pub words: &'a SlotWords,
    /// A [`SoftRun`]. It lies apart, since no hit reads it.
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
    /// The dates as slots and checkpoints store them.
    pub fn to_words(self) -> [u64; 2] {
        [hard_word(self.hard_before, self.is_dated), self.soft_before.as_nanos()]
    }

    #[inline]
    pub fn from_words([hard, soft]: [u64; 2]) -> Self {
        let [hard_before, soft_before] = [hard >> 1, soft].map(Time::from_nanos);
        Self { hard_before, soft_before, is_dated: hard & 1 == 1 }
    }
}

impl KeySlot<'_> {
    #[inline(always)]
    pub fn read(self) -> Option<(Fingerprint, Purged)> {
        read_slot(self.words)
    }

    pub fn vacate(self) {
        self.words[3].store(self.words[3].load(Relaxed) | VERSION, Release);
    }

    /// Gives the slot to a key. `use_of` is that key's [`Self::use_of`].
    pub fn assign(self, key: Fingerprint, purged: Purged, earlier_soft: Time, use_of: u64) {
        let state = &self.words[3];
        let changing = (state.load(Relaxed) | VERSION) / VERSION * VERSION;
        state.store(changing, Release);
        let [hard, soft] = purged.to_words();
        self.words.iter().zip([key.to_bits(), hard, soft]).for_each(|(word, new)| word.store(new, Release));
        self.earlier_soft
            .store(SoftRun { before: earlier_soft, span: 0, is_closed: true }.to_word(), Release);
        state.store(changing.wrapping_add(VERSION) | use_of, Release);
    }

    /// Purges arrive in any order, and an old one must not undo a newer.
    pub fn record(self, purge: Purge, drop_by: Time, heard_by: Time) {
        let Purged { hard_before, soft_before, .. } = Purged::by(purge, drop_by, heard_by);
        if purge.is_soft() {
            // A soft purge's run, and so any grace, begins at the purge's own date and not at its arrival.
            self.record_soft(Purged::by(purge, drop_by, drop_by).soft_before);
        } else {
            self.words[1].fetch_or(1, Release);
            self.words[1].fetch_max(hard_word(hard_before, true), Release);
            if soft_before == Time::ZERO {
                return;
            }
            // A hard purge's arrival belongs to no run, since no grace may count from it.
            self.change_run(|run| SoftRun { before: run.before.max(soft_before), ..run });
        }
        self.record_soft(soft_before);
    }

    fn record_soft(self, before: Time) {
        let soft = &self.words[2];
        _ = soft.fetch_update(AcqRel, Acquire, |last| {
            (last != before.as_nanos()).then(|| {
                // The date is read again, since a new run must begin after every purge that another thread has added.
                self.change_run(|run| run.with(Time::from_nanos(soft.load(Acquire)), before));
                last.max(before.as_nanos())
            })
        });
    }

    fn change_run(self, change: impl Fn(SoftRun) -> SoftRun) {
        let changed = |word| Some(change(SoftRun::from_word(word)).to_word());
        _ = self.earlier_soft.fetch_update(AcqRel, Acquire, changed);
    }

    /// No earlier than the last soft date but one.
    pub fn earlier_soft(self) -> Time {
        let run = SoftRun::from_word(self.earlier_soft.load(Acquire));
        if run.span == 0 { run.before } else { Time::from_nanos(self.words[2].load(Acquire)) }
    }

    /// No later than the first soft purge since `validated`, given the date of the `last`. Read that first.
    pub fn first_soft(self, validated: Time, last: Time) -> Option<Time> {
        let run = SoftRun::from_word(self.earlier_soft.load(Acquire));
        (run.before <= validated && run.span < SoftRun::MAX_SPAN)
            .then(|| last - Duration::from_nanos(1 + (run.span << SoftRun::SPAN_SHIFT)))
    }

    pub fn close_run(self) {
        _ = self.earlier_soft.fetch_update(Relaxed, Relaxed, |word| (word & 1 == 0).then_some(word | 1));
    }

    /// Higher for a key that is more worth keeping, and zero for one that no copy carries.
    pub fn use_of(self) -> u64 {
        self.words[3].load(Relaxed) % VERSION
    }

    #[inline]
    pub fn enter(self, pin_reason: PinReason) {
        _ = self.words[3].fetch_update(Relaxed, Relaxed, |state| match pin_reason {
            // The count saturates, and then never falls.
            PinReason::Held => ((state / HOLDER) & FIELD < FIELD).then(|| state + HOLDER),
            // In steps of 69 s, so that hits almost never write.
            PinReason::Read(now) => {
                let step = ((now.as_nanos() >> 36) + 1).min(FIELD);
                (state & FIELD < step).then_some(state & !FIELD | step)
            }
        });
    }

    /// Undoes [`PinReason::Held`].
    pub fn leave(self) {
        let fewer = |state| (1..FIELD).contains(&((state / HOLDER) & FIELD)).then(|| state - HOLDER);
        _ = self.words[3].fetch_update(Relaxed, Relaxed, fewer);
    }
}
