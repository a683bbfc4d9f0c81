//! Every purge, in five bytes each, for the keys that the index lacks.
//!
//! It is a series of volumes, which are hash tables that are filled in turn. An entry has 24 bits of its key, whether it
//! is soft, and in which of the volume's 128 periods it came. A period has the date of its latest purge. The ledger
//! grows by a volume, or else forgets its oldest and fills that again.
//!
//! The invariant is that no answer is earlier than the key's last purge, wherever a writer was killed. So a period's date
//! rises before its entries are written, and the floor rises before a volume is cleared and is read after the volumes.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::time::Duration;

use larkspur_types::{Fingerprint, Purge, Time};

use crate::arena::{Directory, PARTS, prefetch};
use crate::epochs::random;
use crate::index::{BATCH, SEGMENTS};
use crate::rule::{Purged, scatter};

const FIRST_VOLUME: usize = 1 + SEGMENTS;
pub const MAX_VOLUMES: usize = PARTS - FIRST_VOLUME;
/// The largest volume is this fraction of the quota. More volumes would mean more lookups for old copies, and fewer
/// would mean that more is forgotten at once.
const SHARES: usize = 14;
const FIRST_BYTES: usize = 2 << 20;
const LEAST_BYTES: usize = 4 << 10;

const PERIODS: usize = 128;
const BUCKET_WORDS: usize = 8;
/// A volume is full when its buckets average this many of their sixteen entries. A lookup then reads about two buckets,
/// and mistakes another key's entry once in a million.
const BUCKET_ENTRIES: usize = 13;
const KEY_MASK: u64 = (1 << 24) - 1;
const SOFT: u64 = 1 << 24;
const PERIOD_SHIFT: u32 = 25;
const EACH_HALF: u64 = 1 << 32 | 1;

#[repr(C, align(64))]
pub(crate) struct LedgerHeader {
    /// A fetch that began before this may have been overtaken by a purge that no volume has.
    floor: AtomicU64,
    volumes: AtomicU64,
    /// One more than the number of the volume that is being filled. Zero until the ledger is opened.
    current: AtomicU64,
    /// One more than the number of the empty volume that is to follow, or zero if none is ready.
    spare: AtomicU64,
    /// Nonzero if the last volume to be forgotten was still needed, but there was no room to grow.
    is_cramped: AtomicU64,
    pub max_bytes: AtomicU64,
    /// Each volume's latest date.
    dates: [AtomicU64; MAX_VOLUMES],
    entries: [AtomicU64; MAX_VOLUMES],
    editions: [AtomicU64; MAX_VOLUMES],
}

#[derive(Clone, Copy)]
pub struct Ledger<'a> {
    pub(crate) header: &'a LedgerHeader,
    pub(crate) parts: &'a Directory,
}

/// One volume, as a checkpoint saves it.
#[derive(Clone, Copy)]
pub struct Volume<'a> {
    /// A random number that changes when the volume is cleared, and when it is sealed.
    pub edition: u64,
    /// A sealed volume takes no more purges.
    pub is_sealed: bool,
    pub date: Time,
    /// Read them in order. The periods' dates are last, and so are no earlier than any entry that was read.
    pub words: &'a [AtomicU64],
}

type Bucket = [AtomicU64; BUCKET_WORDS];

#[derive(Clone, Copy)]
struct Pages<'a> {
    buckets: &'a [Bucket],
    periods: &'a [AtomicU64; PERIODS],
}

/// Never zero, which is a free entry.
#[inline]
fn key_bits(hash: u64) -> u64 {
    (hash & KEY_MASK).max(1)
}

/// Whether any entry has these bits of a key. It does not branch.
#[inline]
fn has_key(words: &[u64; BUCKET_WORDS], bits: u64) -> bool {
    let (mask, carries) = (KEY_MASK * EACH_HALF, (KEY_MASK + 1) * EACH_HALF);
    words.iter().fold(carries, |differ, word| differ & (((word ^ (bits * EACH_HALF)) & mask) + mask))
        != carries
}

#[inline]
fn read(bucket: &Bucket) -> [u64; BUCKET_WORDS] {
    let mut words = [0; BUCKET_WORDS];
    for place in 0..BUCKET_WORDS {
        words[place] = bucket[place].load(Acquire);
    }
    words
}

/// How many entries are not free. It does not branch.
#[inline]
fn taken(words: &[u64; BUCKET_WORDS]) -> usize {
    let (mask, mut carries) = (KEY_MASK * EACH_HALF, 0);
    for word in words {
        carries += ((word & mask) + mask) >> KEY_MASK.count_ones() & EACH_HALF;
    }
    (carries + (carries >> 32)) as u32 as usize
}

fn entries(words: &[u64; BUCKET_WORDS]) -> impl Iterator<Item = u64> {
    words.iter().flat_map(|&word| [u64::from(word as u32), word >> 32])
}

impl<'a> Pages<'a> {
    fn capacity(self) -> usize {
        self.buckets.len() * BUCKET_ENTRIES
    }

    #[inline]
    fn home(self, hash: u64) -> usize {
        (((hash >> 32) * self.buckets.len() as u64) >> 32) as usize
    }

    /// The buckets that a key may be in. It is in the first that had room.
    #[inline]
    fn path(self, hash: u64) -> impl Iterator<Item = &'a Bucket> {
        let (before, after) = self.buckets.split_at(self.home(hash));
        after.iter().chain(before)
    }

    /// Reads the buckets that these purges will need, all at once. A processor drops most of so many prefetches, and
    /// [`Self::record`] would then wait for each bucket in turn.
    fn warm(self, purges: &[Purge]) {
        let mut homes = [0; BATCH];
        let homes = &mut homes[..purges.len()];
        homes.iter_mut().zip(purges).for_each(|(home, it)| *home = self.home(scatter(it.fingerprint())));
        let is_full = |place: usize| self.buckets[place][BUCKET_WORDS - 1].load(Relaxed) >> 32 != 0;
        std::hint::black_box(homes.iter().filter(|&&home| is_full(home)).count());
        let next = |&home: &usize| (home + usize::from(is_full(home))).min(self.buckets.len() - 1);
        std::hint::black_box(homes.iter().map(next).filter(|&place| is_full(place)).count());
    }

    /// Returns whether it took a new entry, or `None` if the volume has no room.
    #[inline]
    fn record(self, purge: Purge, period: usize) -> Option<bool> {
        let hash = scatter(purge.fingerprint());
        let kind = key_bits(hash) | (u64::from(purge.is_soft()) * SOFT);
        let entry = kind | (period as u64) << PERIOD_SHIFT;
        for bucket in self.path(hash) {
            // Another thread may change the bucket meanwhile, so this retries.
            loop {
                let words = read(bucket);
                let same = || entries(&words).position(|old| old & (SOFT | KEY_MASK) == kind);
                let place =
                    has_key(&words, key_bits(hash)).then(same).flatten().unwrap_or_else(|| taken(&words));
                let (Some(&word), shift) = (words.get(place / 2), place % 2 * 32) else { break };
                let old = u64::from((word >> shift) as u32);
                let new = word ^ (old ^ old.max(entry)) << shift;
                let is_ours = old == 0 || old & (SOFT | KEY_MASK) == kind;
                if is_ours && bucket[place / 2].compare_exchange(word, new, AcqRel, Relaxed).is_ok() {
                    return Some(old == 0);
                }
            }
        }
        None
    }

    #[inline]
    fn look_up(self, hash: u64, purged: &mut Purged) {
        for words in self.path(hash).map(read) {
            if has_key(&words, key_bits(hash)) {
                for entry in entries(&words).filter(|entry| entry & KEY_MASK == key_bits(hash)) {
                    let before =
                        if entry & SOFT == 0 { &mut purged.hard_before } else { &mut purged.soft_before };
                    *before = time(&self.periods[(entry >> PERIOD_SHIFT) as usize]).max(*before);
                }
            }
            if words[BUCKET_WORDS - 1] >> 32 == 0 {
                return;
            }
        }
    }
}

#[inline]
fn time(word: &AtomicU64) -> Time {
    Time::from_nanos(word.load(Acquire))
}

/// Raises a shared time. It writes only if it must, since many cores read the word.
#[inline]
pub(crate) fn raise(word: &AtomicU64, to: Time) {
    if time(word) < to {
        word.fetch_max(to.as_nanos(), AcqRel);
    }
}

fn number_in(word: &AtomicU64) -> Option<usize> {
    (word.load(Acquire) as usize).checked_sub(1)
}

impl<'a> Ledger<'a> {
    #[inline]
    fn numbers(self) -> std::ops::Range<usize> {
        0..(self.header.volumes.load(Acquire) as usize).min(MAX_VOLUMES)
    }

    #[inline]
    fn pages(self, number: usize) -> Pages<'a> {
        let (words, periods) = self.parts.part(FIRST_VOLUME + number).split_last_chunk().expect("it is open");
        Pages { buckets: words.as_chunks().0, periods }
    }

    pub(crate) fn is_open(self) -> bool {
        number_in(&self.header.current).is_some()
    }

    pub(crate) fn is_cramped(self) -> bool {
        self.header.is_cramped.load(Relaxed) != 0
    }

    pub(crate) fn bytes(self) -> usize {
        self.numbers().map(|number| size_of_val(self.parts.part(FIRST_VOLUME + number))).sum()
    }

    /// The ledger has every purge that could have overtaken a fetch begun at this time or later.
    pub fn floor(self) -> Time {
        time(&self.header.floor)
    }

    /// Says that any key may have been purged until then.
    pub fn raise_floor(self, to: Time) {
        raise(&self.header.floor, to);
    }

    /// A time after every purge so far.
    pub(crate) fn latest(self) -> Time {
        self.numbers().map(|number| time(&self.header.dates[number])).fold(self.floor(), Time::max)
    }

    /// For [`Self::look_up`] with the same time.
    pub(crate) fn prefetch(self, keys: &[Fingerprint], since: Time) {
        let numbers = self.numbers().filter(|&number| time(&self.header.dates[number]) > since);
        let volumes = numbers.map(|number| self.pages(number));
        for pages in volumes.clone() {
            keys.iter().for_each(|&key| prefetch(&pages.buckets[pages.home(scatter(key))][0]));
        }
        // A third of the looks go on to further buckets, and would wait for each in turn.
        for pages in volumes {
            for home in keys.iter().map(|&key| pages.home(scatter(key))) {
                let step = usize::from(pages.buckets[home][BUCKET_WORDS - 1].load(Relaxed) >> 32 != 0);
                (1..5).filter_map(|far| pages.buckets.get(home + far * step)).for_each(|it| prefetch(&it[0]));
            }
        }
    }

    /// Dates that are no earlier than the key's last purges. Volumes no newer than `since` are not searched, so a date
    /// up to `since` may be much too late.
    pub(crate) fn look_up(self, key: Fingerprint, since: Time) -> Purged {
        let mut purged = Purged::default();
        for number in self.numbers() {
            match time(&self.header.dates[number]) {
                date if date <= since => purged.hard_before = purged.hard_before.max(date),
                _ => self.pages(number).look_up(scatter(key), &mut purged),
            }
        }
        Purged { hard_before: purged.hard_before.max(self.floor()), ..purged }
    }

    /// Returns whether the volume is now full. The caller holds the tables' shared lock.
    pub(crate) fn record(self, purges: &[Purge], before: Time) -> bool {
        let Some(number) = number_in(&self.header.current) else {
            self.raise_floor(before);
            return false;
        };
        let (pages, count) = (self.pages(number), &self.header.entries[number]);
        pages.warm(purges);
        let period_at = |count: u64| (count as usize * PERIODS / pages.capacity()).min(PERIODS - 1);
        let period = period_at(count.load(Acquire));
        raise(&self.header.dates[number], before);
        // An entry of an earlier period may move to this one.
        raise(&pages.periods[period], time(&self.header.dates[number]));
        let mut added = 0;
        for &purge in purges {
            match pages.record(purge, period) {
                Some(is_new) => added += u64::from(is_new),
                None => self.raise_floor(before),
            }
        }
        let count = count.fetch_add(added, AcqRel) + added;
        // Another thread may have moved one of these to a later period.
        pages.periods[period..=period_at(count)].iter().for_each(|date| raise(date, before));
        count as usize >= pages.capacity()
    }

    /// Whether so many sixteenths of the volume are taken.
    pub(crate) fn has_filled(self, sixteenths: usize) -> bool {
        number_in(&self.header.current).is_some_and(|number| {
            self.header.entries[number].load(Relaxed) as usize * 16
                >= self.pages(number).capacity() * sixteenths
        })
    }

    /// Gets an empty volume ready. It forgets no purge younger than `reach` if the ledger can grow instead. This can
    /// take long. It needs no lock on the tables, but two calls must not overlap.
    pub(crate) fn prepare(self, reach: Duration) {
        let LedgerHeader { spare, dates, is_cramped, .. } = self.header;
        if number_in(spare).is_some() {
            return;
        }
        let current = number_in(&self.header.current);
        let oldest = self.numbers().filter(|&it| Some(it) != current).min_by_key(|&it| time(&dates[it]));
        let is_needed = |date| date != Time::ZERO && self.latest() - date < reach;
        let is_needed = oldest.is_none_or(|oldest| is_needed(time(&dates[oldest])));
        let added = is_needed.then(|| self.add_volume(self.next_bytes()? / 8)).flatten();
        if let (None, Some(oldest)) = (added, oldest) {
            self.forget(oldest);
        }
        is_cramped.store(u64::from(is_needed && added.is_none()), Relaxed);
        spare.store(added.or(oldest).map_or(0, |number| number as u64 + 1), Release);
    }

    /// The size of the next volume, if the quota allows one. The ledger doubles until volumes reach their largest size.
    fn next_bytes(self) -> Option<usize> {
        let (bytes, most) = (self.bytes(), self.header.max_bytes.load(Relaxed) as usize);
        let wanted = bytes.max(FIRST_BYTES).min(most / SHARES).max(LEAST_BYTES);
        Some(wanted.min(most.saturating_sub(bytes)) / LEAST_BYTES * LEAST_BYTES).filter(|&it| it > wanted / 4)
    }

    fn add_volume(self, words: usize) -> Option<usize> {
        let number = self.numbers().end;
        (number < MAX_VOLUMES && self.parts.open(FIRST_VOLUME + number, words)).then(|| {
            self.header.editions[number].store(random(), Release);
            self.header.volumes.store(number as u64 + 1, Release);
            number
        })
    }

    fn forget(self, number: usize) {
        self.raise_floor(time(&self.header.dates[number]));
        self.header.editions[number].store(random(), Release);
        self.header.dates[number].store(0, Release);
        self.parts.part(FIRST_VOLUME + number).iter().for_each(|word| word.store(0, Release));
        self.header.entries[number].store(0, Release);
    }

    /// Seals the volume and goes on to the spare, if there is one. Under the tables' exclusive lock.
    pub(crate) fn turn(self) {
        if let spare @ 1.. = self.header.spare.swap(0, AcqRel) {
            number_in(&self.header.current).inspect(|&it| self.header.editions[it].store(random(), Release));
            self.header.current.store(spare, Release);
        } else if self.numbers().len() == 1 && self.has_filled(16) {
            // There is no room for a second. In a volume that went on filling, each purge would search every bucket.
            self.forget(0);
        }
    }

    /// The volumes that have purges. The caller holds the tables' shared lock.
    pub(crate) fn volumes(self) -> Vec<Volume<'a>> {
        let volumes = self.numbers().map(|number| Volume {
            edition: self.header.editions[number].load(Acquire),
            is_sealed: number_in(&self.header.current) != Some(number),
            date: time(&self.header.dates[number]),
            words: self.parts.part(FIRST_VOLUME + number),
        });
        volumes.filter(|volume| volume.date != Time::ZERO).collect()
    }

    /// Opens a volume's memory, for restoring a gate that nobody uses yet. Several threads may each fill one volume,
    /// and then [`Self::shelve`] is called for each in order.
    pub fn blank_volume(self, number: usize, words: usize) -> Option<&'a [AtomicU64]> {
        let is_open =
            number < MAX_VOLUMES && words >= LEAST_BYTES / 8 && self.parts.open(FIRST_VOLUME + number, words);
        is_open.then(|| self.parts.part(FIRST_VOLUME + number))
    }

    /// Puts the next restored volume into use. `edition` is given if the volume was sealed.
    pub fn shelve(self, edition: Option<u64>) {
        let number = self.add_volume(0).expect("the volume has been opened");
        let pages = self.pages(number);
        pages.periods.iter().for_each(|date| raise(&self.header.dates[number], time(date)));
        if let Some(edition) = edition {
            return self.header.editions[number].store(edition, Release);
        }
        let taken = pages.buckets.iter().map(|bucket| taken(&read(bucket)));
        // New purges go to a new period. Otherwise they would raise the last period's date past copies fetched since.
        let used = pages.periods.iter().rposition(|date| time(date) != Time::ZERO).map_or(0, |last| last + 1);
        let count = taken.sum::<usize>().max((used * pages.capacity()).div_ceil(PERIODS));
        self.header.entries[number].store(count as u64, Release);
        self.header.current.store(number as u64 + 1, Release);
    }
}
