//! The keys that copies carry. Caches do not report evictions, so a new key takes the place of one that
//! has not been read for longest. Whatever still points at that place then reads as purged.

use std::hint::black_box;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use larkspur_gate::rule::Purged;
use larkspur_types::{Fingerprint, Purge, Time};
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

pub const WAYS: usize = 8;
const GENERATION_MASK: u64 = (1 << 20) - 1;

#[repr(C)]
pub struct Slot {
    /// The top of a key's fingerprint, over a generation that rises with each tenant. Zero if never used.
    tenant: AtomicU64,
    /// Never reset, so a slot changes hands in one write. A former tenant's purges are all in the past,
    /// and can cost the next at most one fetch.
    pub purged: Purged,
    last_read: AtomicU64,
}

#[repr(C)]
pub struct Counts {
    pub keys: AtomicU64,
    pub evictions: AtomicU64,
}

/// A slot's number, over the low half of its tenant.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Claim(pub u64);

/// A copy's keys, as far as the index keeps them, in order.
pub struct Carried(SmallVec<[u64; 16]>);

impl Carried {
    pub fn lies_within(&self, keys: impl Iterator<Item = Fingerprint>) -> bool {
        let keys: FxHashSet<_> = keys.map(|key| key.to_bits() & !GENERATION_MASK).collect();
        self.0.iter().all(|key| keys.contains(key))
    }

    pub fn contains(&self, key: Fingerprint) -> bool {
        self.0.binary_search(&(key.to_bits() & !GENERATION_MASK)).is_ok()
    }
}

#[derive(Clone, Copy)]
pub struct Index<'a> {
    pub slots: &'a [Slot],
    pub counts: &'a Counts,
}

/// Where the two sets begin that a key may be in, in a table of `length`.
fn sets(key: Fingerprint, length: usize) -> [usize; 2] {
    let start = |odd: u64| {
        let mixed = u128::from((key.to_bits() >> 1).wrapping_mul(odd));
        ((mixed * (length / WAYS) as u128) >> 64) as usize * WAYS
    };
    [0x9e37_79b9_7f4a_7c15, 0xc2b2_ae3d_27d4_eb4f].map(start)
}

/// The places of those sets, taken in turn so that they fill evenly.
pub fn places(key: Fingerprint, length: usize) -> impl Iterator<Item = usize> + Clone {
    let starts = sets(key, length);
    (0..WAYS).flat_map(move |way| starts.map(|start| start + way))
}

fn holds(tenant: u64, key: Fingerprint) -> bool {
    tenant != 0 && (tenant ^ key.to_bits()) & !GENERATION_MASK == 0
}

impl Slot {
    /// All that a checkpoint keeps.
    pub fn words(&self) -> [&AtomicU64; 3] {
        let [hard, soft] = self.purged.words();
        [&self.tenant, hard, soft]
    }

    pub fn is_used(&self) -> bool {
        self.tenant.load(Relaxed) != 0
    }

    /// Counts in steps of 17 s, so that hits on a hot key almost never write.
    pub fn touch(&self, now: Time) {
        let step = (now.as_nanos() >> 34) + 1;
        if self.last_read.load(Relaxed) < step {
            self.last_read.store(step, Relaxed);
        }
    }
}

impl<'a> Index<'a> {
    /// Reads memory that is about to be needed, with no branch on what it finds, so that the cache misses overlap.
    fn warm(self, places: impl Iterator<Item = usize>) {
        let slots = places.filter_map(|place| self.slots.get(place));
        black_box(slots.fold(0, |sum, slot| sum ^ slot.tenant.load(Relaxed)));
    }

    pub fn warm_keys(self, keys: impl Iterator<Item = Fingerprint>) {
        // Two slots share a cache line.
        let lines = |start: usize| (start..start + WAYS).step_by(2);
        self.warm(keys.flat_map(|key| sets(key, self.slots.len())).flat_map(lines));
    }

    pub fn warm_claims(self, claims: &[Claim]) {
        self.warm(claims.iter().map(|claim| (claim.0 >> 32) as usize));
    }

    pub fn holding(self, key: Fingerprint) -> impl Iterator<Item = &'a Slot> {
        let slots = places(key, self.slots.len()).map(move |place| &self.slots[place]);
        slots.filter(move |slot| holds(slot.tenant.load(SeqCst), key))
    }

    /// Two workers can index one key at once, so it may be in several slots.
    pub fn record(self, purge: Purge, drop_by: Time, heard_by: Time) {
        for slot in places(purge.fingerprint(), self.slots.len()).map(|place| &self.slots[place]) {
            if holds(slot.tenant.load(SeqCst), purge.fingerprint()) {
                slot.purged.record_late(purge, drop_by, heard_by);
            }
        }
    }

    /// No copy from before `adopted` can match a slot that is taken now, even if someone has put back an old
    /// copy of the file, in which generations come round again.
    pub fn claim(self, key: Fingerprint, now: Time, adopted: Option<Time>) -> Claim {
        let claim = |place: usize, tenant: u64| {
            self.slots[place].touch(now);
            Claim((place as u64) << 32 | u64::from(tenant as u32))
        };
        loop {
            let mut tenants =
                places(key, self.slots.len()).map(|place| (place, self.slots[place].tenant.load(SeqCst)));
            let candidates = tenants.clone();
            if let Some((place, tenant)) = tenants.find(|&(_, tenant)| holds(tenant, key)) {
                return claim(place, tenant);
            }
            let (place, old) = candidates
                .min_by_key(|&(place, tenant)| (tenant != 0, self.slots[place].last_read.load(Relaxed)))
                .expect("a set has slots");
            let new = key.to_bits() & !GENERATION_MASK | ((old & GENERATION_MASK) % GENERATION_MASK + 1);
            if holds(old, key) {
                continue;
            }
            if let Some(adopted) = adopted {
                self.slots[place].purged.record(Purge::new(key, false), adopted);
            }
            if self.slots[place].tenant.compare_exchange(old, new, SeqCst, SeqCst).is_ok() {
                if old == 0 { &self.counts.keys } else { &self.counts.evictions }.fetch_add(1, Relaxed);
                return claim(place, new);
            }
        }
    }

    /// The key of each claim that still holds.
    pub fn carried(self, claims: &[Claim]) -> Carried {
        let tenants = claims.iter().filter_map(|&claim| {
            let tenant = self.slots.get((claim.0 >> 32) as usize)?.tenant.load(SeqCst);
            (tenant as u32 == claim.0 as u32).then_some(tenant & !GENERATION_MASK)
        });
        let mut tenants: SmallVec<_> = tenants.collect();
        tenants.sort_unstable();
        Carried(tenants)
    }

    /// `None` once the slot has had another tenant, since purges may then have passed it by.
    pub fn slot(self, Claim(claim): Claim) -> Option<&'a Slot> {
        self.slots.get((claim >> 32) as usize).filter(|slot| slot.tenant.load(SeqCst) as u32 == claim as u32)
    }
}
