//! What is needed to judge the copies that releases up to 0.4.0 stamped.
//!
//! Their stamps name slots of an index, which had the top 44 bits of each key. The gate keeps a list of what each slot
//! held, indexes those short keys, and applies each purge to its short key too. The ledger cannot answer for one, so its
//! copies are dead if it leaves the index.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use larkspur_types::Fingerprint;

/// Below its key, a slot had a generation that rose with each tenant.
const GENERATION_MASK: u64 = (1 << 20) - 1;

pub fn shortened(key: Fingerprint) -> Fingerprint {
    Fingerprint::from_hash(key.to_bits() & !GENERATION_MASK)
}

#[derive(Clone, Copy)]
pub struct FormerIndex<'a> {
    /// The last in which that release ran.
    pub epoch: u64,
    pub tenants: &'a [AtomicU64],
}

impl FormerIndex<'_> {
    /// A claim is a slot's number, over the low half of its tenant. `None` if the slot had gone to another.
    pub fn key_of(self, claim: u64) -> Option<Fingerprint> {
        let tenant = self.tenants.get((claim >> 32) as usize)?.load(Relaxed);
        (tenant as u32 == claim as u32).then(|| shortened(Fingerprint::from_hash(tenant)))
    }
}
