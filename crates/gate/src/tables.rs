//! All that a gate knows of purges: the index, and behind it the ledger. Every kind of cache uses these.
//!
//! The invariant is that the dates given for a key are no earlier than its last purges, as far as any copy is concerned.
//! A key that enters the index takes its dates from the ledger, and one that leaves is answered by the ledger. So a key
//! may enter late, or leave at any time, and a stamp names no place in either.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::time::Duration;

use arrayvec::ArrayVec;
use larkspur_types::{Fingerprint, Purge, Time};
use parking_lot::{Mutex, RwLock, RwLockWriteGuard};

use crate::arena::{Arena, Directory};
use crate::epochs::GateEpochs;
use crate::grace::{Grace, Lapses};
use crate::index::{BATCH, IndexHeader, KEYS_AT_ONCE, KeyIndex};
use crate::ledger::{Ledger, LedgerHeader, Volume, raise};
use crate::rule::{Fetched, Purged, Verdict};
use crate::slot::PinReason;

/// The ledger reaches back this far, for readers who spell a copy's URL in another way.
const REACH: Duration = Duration::from_hours(26);

/// The most memory that the tables may grow to.
#[derive(Clone, Copy, Debug)]
pub struct Quota {
    pub index_bytes: usize,
    pub ledger_bytes: usize,
}

impl Default for Quota {
    /// Seven million keys and 780 million purges. With the rest of a shared gate it is under 4 GiB.
    fn default() -> Self {
        Self { index_bytes: 288 << 20, ledger_bytes: 3700 << 20 }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Occupancy {
    pub indexed_keys: usize,
    pub bytes: usize,
    /// How often a copy was older than all that the ledger has had room for.
    pub shortfalls: u64,
}

#[repr(C, align(64))]
struct TablesHeader {
    /// The last date at which a late purge was applied as a soft one.
    late_until: AtomicU64,
    /// The date of the last [`Purge::SWEEP`].
    swept_before: AtomicU64,
    epochs: GateEpochs,
    lapses: Lapses,
    shortfalls: AtomicU64,
    index: IndexHeader,
    ledger: LedgerHeader,
}

/// Any process may read them, and one may write. Their times are the gate's own: see [`GateEpochs`].
pub struct Tables {
    parts: Directory,
    /// Shared to record purges, so that threads which do so never wait for each other. Exclusive to move keys.
    layout: RwLock<()>,
    /// Held while a volume is prepared.
    preparing: Mutex<()>,
    /// Held while a lapse is noted.
    noting: Mutex<()>,
}

/// The right to add and remove keys. Purges wait meanwhile.
pub struct KeyEditor<'a> {
    tables: &'a Tables,
    _layout: RwLockWriteGuard<'a, ()>,
}

/// Calls `take` with as many of these frames' purges at a time as [`Tables::record`] takes.
#[inline]
pub fn in_batches(
    frames: impl IntoIterator<Item: IntoIterator<Item = Purge>>,
    mut take: impl FnMut(&[Purge]),
) {
    let (mut batch, mut count) = ([Purge::SWEEP; BATCH], 0);
    // A flattened iterator would cost a call for each purge.
    for purges in frames {
        for purge in purges {
            (batch[count], count) = (purge, count + 1);
            if count == BATCH {
                take(&batch);
                count = 0;
            }
        }
    }
    if count > 0 {
        take(&batch[..count]);
    }
}

impl Tables {
    /// Opens the tables in an arena, or makes empty ones in a new arena. `None` if it has no room, or holds something
    /// else.
    pub fn new(arena: Arc<dyn Arena>) -> Option<Self> {
        let words = size_of::<TablesHeader>() / 8;
        let is_sound = arena.open(0, words)
            && arena.part(0).len() == words
            && arena.part(0).as_ptr().cast::<TablesHeader>().is_aligned();
        is_sound.then(|| Self {
            parts: Directory::new(arena),
            layout: RwLock::new(()),
            preparing: Mutex::new(()),
            noting: Mutex::new(()),
        })
    }

    #[inline]
    fn header(&self) -> &TablesHeader {
        // SAFETY: `new` has checked its size and alignment, and it is made of atomics alone.
        unsafe { &*self.parts.part(0).as_ptr().cast() }
    }

    #[inline]
    pub(crate) fn index(&self) -> KeyIndex<'_> {
        KeyIndex { header: &self.header().index, parts: &self.parts }
    }

    #[inline]
    pub fn ledger(&self) -> Ledger<'_> {
        Ledger { header: &self.header().ledger, parts: &self.parts }
    }

    #[inline]
    pub fn epochs(&self) -> &GateEpochs {
        &self.header().epochs
    }

    pub fn lapses(&self) -> &Lapses {
        &self.header().lapses
    }

    /// Call it before purges of this date are recorded. Both times are the machine's.
    #[inline]
    pub fn note_any_lapse(&self, lease_end: Time, date: Time) {
        if Lapses::is_lapse(lease_end, date) {
            let _noting = self.noting.lock();
            self.lapses().note(lease_end, date);
        }
    }

    /// Limits further growth, but shrinks nothing. Shortfalls are counted afresh.
    pub fn set_quota(&self, quota: Quota) {
        self.header().shortfalls.store(0, Relaxed);
        self.header().index.max_bytes.store(quota.index_bytes as u64, Relaxed);
        self.header().ledger.max_bytes.store(quota.ledger_bytes as u64, Relaxed);
    }

    /// Starts the ledger, and returns false if there is no room. Until then the ledger keeps no purges, which is safe
    /// while the index has the keys of every copy.
    pub fn open_ledger(&self) -> bool {
        if !self.ledger().is_open() {
            self.edit().open_ledger();
        }
        self.ledger().is_open()
    }

    /// Takes one batch, [as late purges are applied](crate::Gate::apply_late).
    pub fn record(&self, purges: &[Purge], drop_by: Time, heard_by: Time) {
        let before = drop_by.max(heard_by) + Duration::from_nanos(1);
        if drop_by < heard_by {
            raise(&self.header().late_until, heard_by);
        }
        if purges.iter().fold(false, |found, &purge| found | (purge == Purge::SWEEP)) {
            raise(&self.header().swept_before, before);
        }
        // A recursive read goes ahead of a waiting editor, which may itself be waiting for a thread of low priority.
        let layout = self.layout.read_recursive();
        let is_full = self.ledger().record(purges, before);
        self.index().record(purges, drop_by, heard_by);
        drop(layout);
        if is_full {
            self.prepare_volume();
            let _editor = self.edit();
            if self.ledger().has_filled(16) {
                self.turn_volume();
            }
        }
    }

    /// Like [`Self::record`], but only in the index. It is for keys that count as purged once the index lacks them.
    pub fn record_if_indexed(&self, purges: &[Purge], drop_by: Time, heard_by: Time) {
        let _layout = self.layout.read_recursive();
        self.index().record(purges, drop_by, heard_by);
    }

    fn prepare_volume(&self) {
        let _preparing = self.preparing.lock();
        if self.ledger().has_filled(15) || !self.ledger().is_open() {
            // Copies of any age rely on the ledger once the index is crowded.
            self.ledger().prepare(if self.is_crowded() { Duration::MAX } else { REACH });
        }
    }

    /// The caller holds the exclusive lock.
    fn turn_volume(&self) {
        let _preparing = self.preparing.lock();
        self.ledger().turn();
    }

    /// Gets memory ready that will soon be needed, so that no purge waits for that.
    pub fn prepare(&self) {
        self.index().prepare();
        self.prepare_volume();
    }

    /// Whether a new key takes the place of another.
    pub fn is_crowded(&self) -> bool {
        self.index().is_crowded()
    }

    pub fn edit(&self) -> KeyEditor<'_> {
        KeyEditor { tables: self, _layout: self.layout.write() }
    }

    pub fn try_edit(&self) -> Option<KeyEditor<'_>> {
        Some(KeyEditor { tables: self, _layout: self.layout.try_write()? })
    }

    /// The key's dates, if the index has it. Any `pin_reason` is added to the reasons for keeping the key.
    #[inline]
    pub fn indexed(&self, key: Fingerprint, pin_reason: Option<PinReason>) -> Option<Purged> {
        let (slot, purged) = self.index().get(key)?;
        pin_reason.inspect(|&pin_reason| slot.enter(pin_reason));
        Some(purged)
    }

    /// The key's dates by the ledger, which rounds them up. Up to `since` they may be much too late.
    pub fn unindexed(&self, key: Fingerprint, since: Time) -> Purged {
        self.ledger().prefetch(&[key], since);
        self.ledger().look_up(key, since)
    }

    /// Whether the ledger's date for the key is past `time`, or may yet rise past it.
    pub fn may_round_past(&self, key: Fingerprint, time: Time) -> bool {
        let since = time.min(self.ledger().latest()) - Duration::from_nanos(1);
        self.unindexed(key, since).last() > since
    }

    /// Call it when the ledger has ruled out a copy of this age.
    pub fn count_any_shortfall(&self, body_began: Time) {
        if body_began < self.ledger().floor() && self.ledger().is_cramped() {
            self.header().shortfalls.fetch_add(1, Relaxed);
        }
    }

    /// What the purges say of a copy. `refine` is given each key that the index lacks, and may improve on the ledger's dates.
    #[inline]
    pub fn judge(
        &self,
        copy: Fetched,
        keys: &[Fingerprint],
        pin_reason: Option<PinReason>,
        refine: impl Fn(Fingerprint, Purged) -> Purged,
    ) -> Verdict {
        if copy.body_began < self.swept_before() {
            return Verdict::Refetch;
        }
        let mut verdict = Verdict::Serve;
        for keys in keys.chunks(KEYS_AT_ONCE) {
            let mut lacking = ArrayVec::<_, KEYS_AT_ONCE>::new();
            self.index().get_each(
                keys,
                #[inline(always)]
                |key, found| {
                    let Some((slot, purged)) = found else { return lacking.push(key) };
                    pin_reason.inspect(|&pin_reason| slot.enter(pin_reason));
                    if copy.body_began < purged.last() {
                        verdict = verdict.or_worse(self.judge_key(copy, purged));
                    }
                },
            );
            if !lacking.is_empty() && verdict != Verdict::Refetch {
                self.ledger().prefetch(&lacking, copy.body_began);
                for &key in &lacking {
                    let purged = refine(key, self.ledger().look_up(key, copy.body_began));
                    verdict = verdict.or_worse(self.judge_key(copy, purged));
                }
                if verdict == Verdict::Refetch {
                    self.count_any_shortfall(copy.body_began);
                }
            }
        }
        verdict
    }

    #[inline]
    pub fn judge_key(&self, copy: Fetched, purged: Purged) -> Verdict {
        purged.judge(copy, || Time::from_nanos(self.header().late_until.load(Acquire)))
    }

    /// Since when a copy has been in doubt, on the machine's clock, and why. `None` if it is not, or the time is
    /// unknown. The lease ends at `lease_end` under the default bound, and `shortening` sooner under the copy's.
    ///
    /// If the copy's first unanswered purge has no known date, the doubt counts from the copy's last validation. But if
    /// the key has had a hard purge, the unknown purge may be the late arrival of that, which allows no grace.
    pub fn doubt(
        &self,
        now: Time,
        (lease_end, shortening): (Time, Duration),
        validated: Time,
        keys: &[Fingerprint],
    ) -> Option<(Time, Grace)> {
        let (lapses, earliest) = (self.lapses(), self.epochs().reading(validated));
        let undated = |purged: Purged| if purged.is_dated { Time::ZERO } else { earliest };
        let soft_purged = |&key: &Fingerprint| match self.index().get(key) {
            Some((_, purged)) if purged.soft_before <= validated => None,
            Some((slot, purged)) => {
                let first = slot.first_soft(validated, purged.soft_before);
                let first = first.filter(|_| slot.read() == Some((key, purged)));
                let date = |first| lapses.date_purge(self.epochs().reading(first), shortening).max(earliest);
                Some(first.map_or(undated(purged), date))
            }
            None => Some(self.unindexed(key, validated)).filter(|it| validated < it.soft_before).map(undated),
        };
        let soft_purged = keys.iter().filter_map(soft_purged).min();
        let lease_end = lease_end - shortening;
        let silent = (lease_end <= now).then(|| lapses.date_silence(now, lease_end));
        let since = [soft_purged, silent].into_iter().flatten().min()?;
        let soft_purged_for = soft_purged.map(|since| now - since);
        let grace = Grace { soft_purged_for, is_unconfirmed: silent.is_some() };
        lapses.has_timed(since).then_some((since, grace))
    }

    /// Call it for each new stamp, so that its copy's doubt can count from the very next soft purge.
    pub fn close_runs(&self, keys: &[Fingerprint]) {
        let slots = keys.iter().filter_map(|&key| self.index().get(key));
        slots.filter(|(_, purged)| purged.soft_before > Time::ZERO).for_each(|(slot, _)| slot.close_run());
    }

    /// Every body that was fetched before this is dead.
    #[inline]
    pub fn swept_before(&self) -> Time {
        Time::from_nanos(self.header().swept_before.load(Acquire))
    }

    pub fn occupancy(&self) -> Occupancy {
        Occupancy {
            indexed_keys: self.index().keys(),
            bytes: self.index().bytes() + self.ledger().bytes(),
            shortfalls: self.header().shortfalls.load(Relaxed),
        }
    }

    /// For a checkpoint: each slot of the index, as its key and [`Purged::to_words`]. The key of a free one is zero.
    pub fn slots(&self) -> impl Iterator<Item = [u64; 3]> {
        let row = |(key, purged): (Fingerprint, Purged)| {
            [key.to_bits() | 1, purged.to_words()[0], purged.to_words()[1]]
        };
        self.index().tenants().map(move |tenant| tenant.map_or([0; 3], row))
    }

    /// For a checkpoint.
    pub fn volumes(&self) -> Vec<Volume<'_>> {
        let _layout = self.layout.read_recursive();
        self.ledger().volumes()
    }

    /// Fills an empty index from a checkpoint that ended then.
    pub fn restore(&self, slots: &[[u64; 3]], swept_before: Time, ended: Time) {
        raise(&self.header().swept_before, swept_before);
        raise(&self.header().late_until, ended);
        let (_editor, taken) = (self.edit(), slots.iter().filter(|slot| slot[0] != 0));
        self.index().reserve(taken.clone().count(), slots.len());
        for &[key, hard, soft] in taken {
            self.index().restore(Fingerprint::from_hash(key), Purged::from_words([hard, soft]), ended);
        }
    }
}

impl KeyEditor<'_> {
    fn open_ledger(&self) {
        if !self.tables.ledger().is_open() {
            self.tables.prepare_volume();
            self.tables.turn_volume();
        }
    }

    /// Puts a key in the index, or keeps it there. For a new key, `refine` may improve on the ledger's dates.
    pub fn admit(&self, key: Fingerprint, pin_reason: PinReason, refine: impl FnOnce(Purged) -> Purged) {
        let (index, ledger) = (self.tables.index(), self.tables.ledger());
        if self.tables.indexed(key, Some(pin_reason)).is_some() {
            return;
        }
        // While the ledger is shut the index has lost no key, so no copy has this one.
        let purged =
            if ledger.is_open() { refine(self.tables.unindexed(key, Time::ZERO)) } else { Purged::default() };
        index.grow();
        if !index.has_room(key) {
            self.open_ledger();
        }
        // A key whose date is below the ledger's floor is evicted last, since its old copies would die with it. Once
        // the ledger is out of room too, those copies must give way.
        index.insert(key, purged, pin_reason, |dates| {
            dates.hard_before < ledger.floor() && !ledger.is_cramped()
        });
    }

    /// Undoes [`PinReason::Held`].
    pub(crate) fn release(&self, key: Fingerprint) {
        self.tables.index().release(key);
    }
}
