//! The exact dates of the keys that copies carry, for as many as the quota allows.
//!
//! A bucket is seven slots, and one word with a byte of each one's key. Nearly every purge names a key that no copy
//! carries, and reads only that word. Its last byte counts the keys that have spilled past it, to a later bucket of its
//! group. The index grows by linear hashing, a group at a time, so no change takes long.
//!
//! Invariants:
//! - Readers take no lock. Purges are recorded under the tables' shared lock, and keys move under the exclusive one.
//! - A reader finds a slot only if a purge of its key would find it too, wherever a writer was killed. So a count of
//!   spills rises before the key's byte is set and falls after it is cleared, and a group is whole before it counts.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use arrayvec::ArrayVec;
use larkspur_types::{Fingerprint, Purge, Time};

use crate::arena::{Directory, prefetch};
use crate::rule::{Purged, scatter};
use crate::slot::{KeySlot, PinReason, SLOT_WORDS, SlotWords};

/// How many purges are looked up together.
pub const BATCH: usize = 160;
/// So many of them wait for memory at once.
const PURGES_AT_ONCE: usize = 64;
/// How many of a copy's keys are looked up together.
pub(crate) const KEYS_AT_ONCE: usize = 16;
/// Each segment but the first has as many groups as all the segments before it.
pub(crate) const SEGMENTS: usize = 23;
/// The header is the first part.
const FIRST_SEGMENT: usize = 1;

const WAYS: usize = 7;
const BUCKETS: usize = 16;
const GROUP_SLOTS: usize = BUCKETS * WAYS;
const GROUP_WORDS: usize = BUCKETS + GROUP_SLOTS * (SLOT_WORDS + 1);
/// The index grows when three fifths of its slots are taken. One group in a million is full by then.
const GROUP_KEYS: usize = GROUP_SLOTS * 3 / 5;
const SPILL: u64 = 1 << (8 * WAYS);
const EACH_WAY: u64 = 0x0001_0101_0101_0101;

#[repr(C, align(64))]
pub(crate) struct IndexHeader {
    /// Every lookup reads it, so it has a cache line to itself.
    groups: AtomicU64,
    pub max_bytes: AtomicU64,
    /// One more than the segment for which the arena has had no room.
    refused: AtomicU64,
    _apart: [AtomicU64; 5],
    keys: AtomicU64,
}

#[derive(Clone, Copy)]
pub(crate) struct KeyIndex<'a> {
    pub header: &'a IndexHeader,
    pub parts: &'a Directory,
}

/// Where a key belongs.
#[derive(Clone, Copy)]
struct Address(u64);

impl Address {
    #[inline]
    fn of(key: Fingerprint) -> Self {
        Self(scatter(key))
    }

    #[inline]
    fn group(self, groups: usize) -> usize {
        let mask = groups.next_power_of_two() - 1;
        let group = self.0 as usize & mask;
        std::hint::select_unpredictable(group < groups, group, group & mask >> 1)
    }

    /// The buckets that it may be in, its own first.
    #[inline]
    fn buckets(self) -> impl Iterator<Item = usize> {
        (0..BUCKETS).map(move |step| (self.bucket() + step) % BUCKETS)
    }

    #[inline]
    fn bucket(self) -> usize {
        (self.0 >> 52) as usize % BUCKETS
    }

    /// Zero stands for a free slot.
    #[inline]
    fn tag(self) -> u64 {
        (self.0 >> 56).max(1)
    }
}

/// The top bit of each of the bucket's bytes that is `tag`.
#[inline]
fn matches(tags: u64, tag: u64) -> u64 {
    let (differences, low_bits) = (tags ^ (tag * EACH_WAY), 0x7f * EACH_WAY);
    !(((differences & low_bits) + low_bits) | differences) & (0x80 * EACH_WAY)
}

#[inline]
fn ways(mut matches: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let way = (matches != 0).then(|| matches.trailing_zeros() as usize / 8)?;
        matches &= matches - 1;
        Some(way)
    })
}

/// Returns a group's segment, the number of groups in that segment, and the group's place among them.
#[inline]
fn segment_of(group: usize) -> (usize, usize, usize) {
    let segment = (group << 1 | 1).ilog2() as usize;
    let first = 1_usize << segment >> 1;
    (segment, first.max(1), group - first)
}

/// A bucket of a group, and a way in it.
type SlotAddress = (usize, usize);

/// A group of buckets. A segment stores all its groups' `tags` together, so that purges read little memory.
#[derive(Clone, Copy)]
struct BucketGroup<'a> {
    tags: &'a [AtomicU64; BUCKETS],
    slots: &'a [SlotWords; GROUP_SLOTS],
    earlier_softs: &'a [AtomicU64; GROUP_SLOTS],
}

impl<'a> BucketGroup<'a> {
    #[inline]
    fn tags(self, bucket: usize) -> &'a AtomicU64 {
        &self.tags[bucket]
    }

    #[inline]
    fn slot(self, (bucket, way): SlotAddress) -> KeySlot<'a> {
        KeySlot {
            words: &self.slots[bucket * WAYS + way],
            earlier_soft: &self.earlier_softs[bucket * WAYS + way],
        }
    }

    #[inline]
    fn find(self, key: Fingerprint) -> Option<(SlotAddress, Purged)> {
        let address = Address::of(key);
        for bucket in address.buckets() {
            let tags = self.tags(bucket).load(Acquire);
            for way in ways(matches(tags, address.tag())) {
                if let Some((_, purged)) = self.slot((bucket, way)).read().filter(|found| found.0 == key) {
                    return Some(((bucket, way), purged));
                }
            }
            if tags < SPILL {
                break;
            }
        }
        None
    }

    fn tenant(self, place @ (bucket, way): SlotAddress) -> Option<(Fingerprint, Purged)> {
        let tag = self.tags(bucket).load(Acquire) >> (8 * way) & 0xff;
        (tag != 0).then(|| self.slot(place).read())?.filter(|&(key, _)| Address::of(key).tag() == tag)
    }

    /// How much a key is worth keeping. One with an exact purge date counts as read an hour later, since the ledger
    /// would round that date up past copies that were fetched after the purge.
    fn worth(self, place: SlotAddress) -> u64 {
        const HOUR_IN_STEPS: u64 = 52;
        let is_exact =
            self.tenant(place).is_some_and(|(_, purged)| purged.is_dated || purged.soft_before > Time::ZERO);
        self.slot(place).use_of() + u64::from(is_exact) * HOUR_IN_STEPS
    }

    fn free_place(self, bucket: usize) -> Option<SlotAddress> {
        ways(matches(self.tags(bucket).load(Relaxed), 0)).next().map(|way| (bucket, way))
    }

    fn change_tags(self, bucket: usize, change: impl FnOnce(u64) -> u64) {
        self.tags(bucket).store(change(self.tags(bucket).load(Relaxed)), Release);
    }

    /// Lets a slot that has been assigned be found.
    fn link(self, address: Address, (bucket, way): SlotAddress) {
        for passed in address.buckets().take_while(|&passed| passed != bucket) {
            self.change_tags(passed, |tags| tags.checked_add(SPILL).unwrap_or(tags));
        }
        self.change_tags(bucket, |tags| tags & !(0xff << (8 * way)) | address.tag() << (8 * way));
    }

    fn unlink(self, address: Address, (bucket, way): SlotAddress) {
        self.change_tags(bucket, |tags| tags & !(0xff << (8 * way)));
        self.slot((bucket, way)).vacate();
        for passed in address.buckets().take_while(|&passed| passed != bucket) {
            self.change_tags(passed, |tags| tags - SPILL);
        }
    }
}

fn places() -> impl Iterator<Item = SlotAddress> {
    (0..GROUP_SLOTS).map(|number| (number / WAYS, number % WAYS))
}

impl<'a> KeyIndex<'a> {
    #[inline]
    fn groups(self) -> usize {
        self.header.groups.load(Acquire) as usize
    }

    #[inline(always)]
    fn group(self, number: usize) -> BucketGroup<'a> {
        let (segment, groups, place) = segment_of(number);
        let words = self.parts.part(FIRST_SEGMENT + segment)[..groups * GROUP_WORDS].as_ptr();
        // SAFETY: `place` is below `groups`, so each of the three lies in those words.
        unsafe {
            let tags = words.cast::<[AtomicU64; BUCKETS]>();
            let slots = tags.add(groups).cast::<[SlotWords; GROUP_SLOTS]>();
            let earlier_softs = slots.add(groups).cast::<[AtomicU64; GROUP_SLOTS]>();
            BucketGroup {
                tags: &*tags.add(place),
                slots: &*slots.add(place),
                earlier_softs: &*earlier_softs.add(place),
            }
        }
    }

    /// It begins with the bytes of the segment's buckets, by group.
    #[inline]
    fn tags_in(self, segment: usize) -> &'a [[AtomicU64; BUCKETS]] {
        self.parts.part(FIRST_SEGMENT + segment).as_chunks().0
    }

    #[inline]
    fn home(self, key: Fingerprint, groups: usize) -> Option<BucketGroup<'a>> {
        (groups > 0).then(|| self.group(Address::of(key).group(groups)))
    }

    pub fn keys(self) -> usize {
        self.header.keys.load(Relaxed) as usize
    }

    pub fn bytes(self) -> usize {
        self.groups() * GROUP_WORDS * 8
    }

    /// As [`Self::get`] for each of at most [`KEYS_AT_ONCE`], in passes whose waits for memory overlap.
    #[inline(always)]
    pub fn get_each(
        self,
        keys: &[Fingerprint],
        mut take: impl FnMut(Fingerprint, Option<(KeySlot<'a>, Purged)>),
    ) {
        let groups @ 1.. = self.groups() else { return keys.iter().for_each(|&key| take(key, None)) };
        let mut likely = [None; KEYS_AT_ONCE];
        for (&key, slot) in keys.iter().zip(&mut likely) {
            let address = Address::of(key);
            let group = self.group(address.group(groups));
            // The first ways are taken first, so it is most likely in these lines. Then the two waits overlap.
            [0, 2, 4].into_iter().for_each(|way| prefetch(&group.slot((address.bucket(), way)).words[0]));
            let way = ways(matches(group.tags(address.bucket()).load(Acquire), address.tag())).next();
            *slot =
                way.map(|way| group.slot((address.bucket(), way))).inspect(|slot| prefetch(&slot.words[0]));
        }
        for (&key, slot) in keys.iter().zip(&likely) {
            match slot.and_then(|slot| Some((slot, slot.read().filter(|found| found.0 == key)?.1))) {
                Some(found) => take(key, Some(found)),
                None => take(key, self.get(key)),
            }
        }
    }

    #[inline(never)]
    pub fn get(self, key: Fingerprint) -> Option<(KeySlot<'a>, Purged)> {
        loop {
            let groups = self.groups();
            let group = self.home(key, groups)?;
            let found = group.find(key).map(|(place, purged)| (group.slot(place), purged));
            // If the index has grown meanwhile, a missing key may have moved to the new group.
            if found.is_some() || self.groups() == groups {
                return found;
            }
        }
    }

    /// Dates the indexed keys among at most [`BATCH`] purges. Each applies as it is at `drop_by`, and as soft at
    /// `heard_by`.
    pub fn record(self, purges: &[Purge], drop_by: Time, heard_by: Time) {
        let groups @ 1.. = self.groups() else { return };
        // Where each segment's group 0 would have its tags, so that the loops below have no branch.
        let mut origins = [std::ptr::null::<[AtomicU64; BUCKETS]>(); usize::BITS as usize];
        for (segment, origin) in origins.iter_mut().enumerate().take(segment_of(groups - 1).0 + 1) {
            let first = 1_usize << segment >> 1;
            *origin = self.tags_in(segment)[..first.max(1)].as_ptr().wrapping_sub(first);
        }
        // Loops that do little else have the most reads under way at once. None stores to a place that depends on what
        // it reads, since each read would then wait for the one before.
        let mut suspects = ArrayVec::<Purge, BATCH>::new();
        for purges in purges.chunks(PURGES_AT_ONCE) {
            let tags_of = |address: Address| {
                let group = address.group(groups);
                // SAFETY: the group is below `groups`, so its segment has an origin, and holds its tags.
                unsafe { &*origins[segment_of(group).0].wrapping_add(group) }
            };
            let (mut own, mut tags) = ([&self.header.groups; PURGES_AT_ONCE], [0; PURGES_AT_ONCE]);
            let (count, mut words, mut unclear) =
                (purges.len().min(PURGES_AT_ONCE), [0; PURGES_AT_ONCE], 0_u64);
            for place in 0..count {
                let address = Address::of(purges[place].fingerprint());
                (own[place], tags[place]) = (&tags_of(address)[address.bucket()], address.tag());
                prefetch(own[place]);
            }
            for place in 0..count {
                words[place] = own[place].load(Relaxed);
            }
            for place in (0..count).rev() {
                let is_unclear = matches(words[place], tags[place]) | (words[place] / SPILL) != 0;
                unclear = unclear << 1 | u64::from(is_unclear);
            }
            while unclear != 0 {
                let place = unclear.trailing_zeros() as usize;
                unclear &= unclear - 1;
                // Most are unclear only for a spill, and the next bucket clears them.
                let (address, found) =
                    (Address::of(purges[place].fingerprint()), matches(words[place], tags[place]));
                let next = || tags_of(address)[(address.bucket() + 1) % BUCKETS].load(Relaxed);
                if found != 0 || matches(next(), tags[place]) | (next() / SPILL) != 0 {
                    let group = self.group(address.group(groups));
                    ways(found).for_each(|way| prefetch(&group.slot((address.bucket(), way)).words[0]));
                    suspects.push(purges[place]);
                }
            }
        }
        for purge in suspects {
            let group = self.group(Address::of(purge.fingerprint()).group(groups));
            let Some((place, _)) = group.find(purge.fingerprint()) else { continue };
            group.slot(place).record(purge, drop_by, heard_by);
        }
    }

    /// Whether the index is full enough to grow, but may not.
    pub fn is_crowded(self) -> bool {
        let groups = self.groups();
        self.keys() >= groups * GROUP_KEYS && !self.may_open(groups)
    }

    /// Whether the quota and the arena allow the segment that this group lies in.
    fn may_open(self, group: usize) -> bool {
        let (segment, _, place) = segment_of(group);
        let bytes = (GROUP_WORDS as u64 * 8) << segment;
        let is_refused = self.header.refused.load(Relaxed) == segment as u64 + 1;
        place > 0 || segment < SEGMENTS && bytes <= self.header.max_bytes.load(Relaxed) && !is_refused
    }

    fn open(self, group: usize) -> bool {
        let (segment, groups, _) = segment_of(group);
        let is_open = segment < SEGMENTS && self.parts.open(FIRST_SEGMENT + segment, groups * GROUP_WORDS);
        self.header.refused.store(if is_open { 0 } else { segment as u64 + 1 }, Relaxed);
        is_open
    }

    /// Opens the next segment ahead of need. That can take long, and needs no lock.
    pub fn prepare(self) {
        let groups = self.groups();
        let is_due = groups.is_power_of_two() && self.keys() >= groups * GROUP_KEYS / 16 * 15;
        if is_due && (self.may_open(groups) || self.header.refused.load(Relaxed) != 0) {
            self.open(groups);
        }
    }

    /// Splits one group if the index is growing. Call it before each new key, so that a doubling ends within 2% more
    /// keys.
    pub fn grow(self) {
        let groups = self.groups();
        let is_doubling = segment_of(groups).2 > 0;
        if is_doubling || self.keys() >= groups * GROUP_KEYS && self.may_open(groups) && self.open(groups) {
            self.split();
        }
    }

    /// Grows for a checkpoint with this many keys and slots. It exceeds the quota if it must, to have as many slots.
    pub fn reserve(self, keys: usize, slots: usize) {
        loop {
            let groups = self.groups();
            let is_wanted =
                keys > groups * GROUP_KEYS && (groups * GROUP_SLOTS < slots || self.may_open(groups));
            if segment_of(groups).2 == 0 && !(is_wanted && self.open(groups)) {
                return;
            }
            self.split();
        }
    }

    fn split(self) {
        let number = self.groups();
        let (new, old) = (self.group(number), self.group(segment_of(number).2));
        // A writer that was killed may have left the new group half filled.
        (0..BUCKETS).for_each(|bucket| new.change_tags(bucket, |_| 0));
        let mut moved = ArrayVec::<_, GROUP_SLOTS>::new();
        for from in places() {
            let Some((key, purged)) = old.tenant(from) else { continue };
            let address = Address::of(key);
            if address.group(number + 1) == number {
                let to = address.buckets().find_map(|bucket| new.free_place(bucket)).expect("it was empty");
                new.slot(to).assign(key, purged, old.slot(from).earlier_soft(), old.slot(from).use_of());
                new.link(address, to);
                moved.push((address, from));
            }
        }
        self.header.groups.store(number as u64 + 1, Release);
        moved.into_iter().for_each(|(address, place)| old.unlink(address, place));
    }

    /// Whether [`Self::insert`] would find a place without taking another key's.
    pub fn has_room(self, key: Fingerprint) -> bool {
        let is_free =
            |group: BucketGroup<'_>| Address::of(key).buckets().any(|it| group.free_place(it).is_some());
        !self.is_crowded() && self.home(key, self.groups()).is_some_and(is_free)
    }

    /// Adds a key that the index lacks. If the index is crowded, the least used key in the bucket is evicted, though
    /// keys whose dates are `is_precious` go last.
    pub fn insert(
        self,
        key: Fingerprint,
        purged: Purged,
        pin_reason: PinReason,
        is_precious: impl Fn(Purged) -> bool,
    ) {
        let Some(group) = self.home(key, self.groups()) else { return };
        let (address, is_crowded) = (Address::of(key), self.is_crowded());
        let victim = |bucket, spares: bool| {
            let may_go =
                |&place: &SlotAddress| !spares || !group.tenant(place).is_some_and(|it| is_precious(it.1));
            (0..WAYS).map(|way| (bucket, way)).filter(may_go).min_by_key(|&place| group.worth(place))
        };
        let place = (address.buckets())
            .find_map(|bucket| {
                group.free_place(bucket).or_else(|| is_crowded.then(|| victim(bucket, true))?)
            })
            .or_else(|| victim(address.bucket(), false))
            .expect("a bucket has slots");
        self.place(group, place, key, purged).enter(pin_reason);
    }

    /// Adds a key of a checkpoint, if there is a free slot. One that is there twice gets the later dates.
    pub fn restore(self, key: Fingerprint, purged: Purged, now: Time) {
        let Some(group) = self.home(key, self.groups()) else { return };
        let free = || Some((Address::of(key).buckets().find_map(|bucket| group.free_place(bucket))?, purged));
        if let Some((place, other)) = group.find(key).or_else(free) {
            self.place(group, place, key, purged.and(other)).enter(PinReason::Read(now));
        }
    }

    fn place(
        self,
        group: BucketGroup<'a>,
        place: SlotAddress,
        key: Fingerprint,
        purged: Purged,
    ) -> KeySlot<'a> {
        match group.tenant(place) {
            Some((old, _)) => group.unlink(Address::of(old), place),
            None => self.header.keys.store(self.keys() as u64 + 1, Relaxed),
        }
        group.slot(place).assign(key, purged, purged.soft_before, 0);
        group.link(Address::of(key), place);
        group.slot(place)
    }

    /// Undoes [`PinReason::Held`], and removes the key if no copy carries it any more.
    pub fn release(self, key: Fingerprint) {
        let Some(group) = self.home(key, self.groups()) else { return };
        let Some((place, _)) = group.find(key) else { return };
        group.slot(place).leave();
        if group.slot(place).use_of() == 0 {
            group.unlink(Address::of(key), place);
            self.header.keys.store(self.keys() as u64 - 1, Relaxed);
        }
    }

    /// What each slot holds, in order. A key that moves meanwhile moves ahead, so it is not missed.
    pub fn tenants(self) -> impl Iterator<Item = Option<(Fingerprint, Purged)>> {
        (0..).take_while(move |&number| number < self.groups()).flat_map(move |number| {
            // A writer that was killed in a split leaves keys behind, which hear no more purges.
            let is_home = move |&(key, _): &(Fingerprint, _)| Address::of(key).group(self.groups()) == number;
            let group = self.group(number);
            places().map(move |place| group.tenant(place).filter(is_home))
        })
    }
}
