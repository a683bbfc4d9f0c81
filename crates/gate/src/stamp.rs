//! What a cache keeps beside each copy, and the check that it makes before each hit.

use std::iter::once_with;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;

use larkspur_types::{Fingerprint, Time};

use crate::rule::{self, Fetched, Verdict};
use crate::slot::{PinReason, SlotWords, read_slot};
use crate::validators::{Trust, Usable};
use crate::{Gate, Grace};

/// Kept beside a copy: when its origin request began, and its keys. Dropping it unindexes them.
pub struct Stamp {
    pub(crate) gate: Gate,
    /// The gate's epoch at the fetch. Zero marks a reply that is dead for a reason that its keys do not show.
    pub(crate) epoch: u64,
    /// When the fetch began, on the caller's clock. Zero if the stamp is from an earlier epoch.
    pub(crate) began: Time,
    /// In the gate's time. Hard purges go by the body's request, so that a validator which missed a change cannot save a
    /// copy from one that arrives late.
    pub(crate) fetched: Fetched,
    /// Zero if the stamp was read from bytes.
    pub(crate) fetch_number: u64,
    /// Sorted, with no repeats.
    pub(crate) keys: Box<[Fingerprint]>,
    /// Where each key was last found in the index, or null. A hit goes straight there.
    pub(crate) slots: Box<[AtomicPtr<SlotWords>]>,
}

pub(crate) fn no_slots(count: usize) -> Box<[AtomicPtr<SlotWords>]> {
    (0..count).map(|_| AtomicPtr::default()).collect()
}

impl Gate {
    /// The inverse of [`Stamp::to_bytes`]. `None` if they are no stamp, or none that this gate can judge.
    pub fn stamp_from(&self, bytes: &[u8]) -> Option<Stamp> {
        let (epochs, (words, [])) = (self.tables().epochs(), bytes.as_chunks()) else { return None };
        let (fixed, keys) = words.split_first_chunk()?;
        let [epoch, count, began, at_origin, body_began, validated] = fixed.map(u64::from_le_bytes);
        let end = epochs.end_of(epoch).filter(|_| count == keys.len() as u64)?;
        let [began, at_origin, body_began, validated] =
            [began, at_origin, body_began, validated].map(Time::from_nanos);
        let keys = keys.iter().map(|&key| Fingerprint::from_hash(u64::from_le_bytes(key)));
        Some(Stamp {
            gate: self.clone(),
            epoch,
            began: if end == Time::NEVER { began } else { Time::ZERO },
            fetched: Fetched { at_origin, body_began, validated }.no_later_than(end),
            fetch_number: 0,
            slots: no_slots(keys.len()),
            keys: self.acquire(keys.collect(), Time::NEVER),
        })
    }
}

impl Stamp {
    /// Decides whether the copy may be served. Call it on every read, with a time taken after the request arrived.
    #[inline]
    pub fn check(&self, now: Time) -> Verdict {
        // The lease is read first, since it vouches only for the purges recorded before it.
        let confirmed = self.is_confirmed_by(self.gate.confirmed_for(now));
        self.purges().given(confirmed)
    }

    /// Which of the copy's validators may go to the origin.
    pub fn usable(&self, trust: Trust, now: Time) -> Usable {
        let is_confirmed = self.is_confirmed_by(self.gate.confirmed_for(now));
        let verdict = self.purges().given(is_confirmed);
        trust.usable(verdict, is_confirmed)
    }

    /// False once any purge, soft ones too, has overtaken the reply.
    pub fn may_store(&self) -> bool {
        self.purges() == Verdict::Serve
    }

    /// False if `held` came from a later fetch, whose reply overtook this one.
    pub fn may_replace(&self, held: &Stamp) -> bool {
        held.began <= self.began
    }

    /// Whether the copy can never be used again, so that its memory can be freed.
    pub fn is_dead(&self) -> bool {
        self.purges() == Verdict::Refetch
    }

    /// Call it after a 304 to a validator that can miss a change, such as a date. That answers no soft purge.
    pub fn mark_weakly_validated(&mut self) {
        self.fetched.validated = self.fetched.body_began;
    }

    /// Call it for a body that a shield has had for up to `age`.
    pub fn mark_second_hand(&mut self, age: Duration) {
        self.fetched.at_origin = self.fetched.body_began - age;
    }

    /// No later than the origin was asked for the body. Zero if that is not known, as for one from before a restart.
    pub fn at_origin(&self) -> Time {
        self.gate.tables().epochs().reading(self.fetched.at_origin)
    }

    /// Zero for a copy from before a restart.
    pub fn began(&self) -> Time {
        self.began
    }

    /// In the gate's time, which goes on across restarts.
    pub fn body_began(&self) -> Time {
        self.fetched.body_began
    }

    pub fn keys(&self) -> impl ExactSizeIterator<Item = Fingerprint> {
        self.keys.iter().copied()
    }

    pub fn carries(&self, key: Fingerprint) -> bool {
        self.keys.binary_search(&key).is_ok()
    }

    /// The memory that its keys take in the gate, if no other copy shares them.
    pub fn bytes(&self) -> usize {
        // A key takes two words in the stamp, and a slot in an index that is about half empty.
        const KEY_BYTES: usize = 16 + 80;
        self.keys.len() * KEY_BYTES
    }

    /// For a copy that is kept outside this process's memory. Nothing need be called when that is evicted. The bytes
    /// outlive the process if the gate's tables do, and have no checksum.
    pub fn to_bytes(&self) -> Vec<u8> {
        let Fetched { at_origin, body_began, validated } = self.fetched;
        self.keys().for_each(|key| _ = self.gate.tables().indexed(key, Some(PinReason::Read(validated))));
        // The index may evict these keys, so the ledger must be able to answer for them.
        self.gate.tables().open_ledger();
        let times = [self.began, at_origin, body_began, validated].map(Time::as_nanos);
        let words = [self.epoch, self.keys.len() as u64].into_iter().chain(times);
        words.chain(self.keys().map(Fingerprint::to_bits)).flat_map(u64::to_le_bytes).collect()
    }

    /// Ask under [`Verdict::Revalidate`]. `None` unless the publisher has chosen to serve stale, and its cap has not run out.
    pub fn grace(&self, now: Time) -> Option<Grace> {
        let lease = (self.gate.confirmed_until(), self.gate.shortening(&self.keys));
        let (since, grace) = self.gate.tables().doubt(now, lease, self.fetched.validated, &self.keys)?;
        (self.gate.caps_cover(&self.keys, since, now) && !self.is_dead()).then_some(grace)
    }

    /// Whether a confirmation with this much left covers the copy. Call it before reading the purges,
    /// since a bound rises only once a newer confirmation's purges are in.
    #[inline]
    pub(crate) fn is_confirmed_by(&self, left: Duration) -> bool {
        rule::covers(left, once_with(|| self.gate.shortening(&self.keys)))
    }

    fn purges(&self) -> Verdict {
        self.judge(self.fetched)
    }

    /// What the purges would say of the copy if it had been fetched at these times.
    pub(crate) fn judge(&self, fetched: Fetched) -> Verdict {
        let tables = self.gate.tables();
        if tables.epochs().end_of(self.epoch).is_none() {
            return Verdict::Refetch;
        }
        // SAFETY: it points into the gate's tables, whose parts never move.
        let read = |slot: &AtomicPtr<SlotWords>| unsafe { slot.load(Acquire).as_ref() }.and_then(read_slot);
        let is_clean = |(&key, slot)| {
            read(slot).is_some_and(|(found, purged)| {
                found == key
                    && purged.hard_before <= fetched.body_began
                    && purged.soft_before <= fetched.body_began
            })
        };
        if self.keys.iter().zip(&self.slots).all(is_clean) && tables.swept_before() <= fetched.body_began {
            return Verdict::Serve;
        }
        for (&key, slot) in self.keys.iter().zip(&self.slots) {
            if read(slot).is_none_or(|found| found.0 != key)
                && let Some((found, _)) = tables.index().get(key)
            {
                slot.store(std::ptr::from_ref(found.words).cast_mut(), Release);
            }
        }
        tables.judge(fetched, &self.keys, None, |_, purged| purged)
    }
}

impl Drop for Stamp {
    fn drop(&mut self) {
        self.gate.release(&self.keys);
    }
}
