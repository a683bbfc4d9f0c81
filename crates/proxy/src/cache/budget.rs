//! The memory of bodies outside the store: those still arriving, and those that readers hold after eviction.

use std::sync::Arc;

use bytes::Bytes;
use larkspur_service::pool::{FairPool, PoolShare};
use larkspur_types::Fingerprint;
use parking_lot::Mutex;

use super::headroom::{BodyHeadroom, Promise, soon};
use crate::shares::Shares;

/// Up to this size a body costs a slow reader's connection no more than its buffers do.
const SMALL_BYTES: usize = 64 << 10;

/// Each pool is shared out by publisher, so that one publisher's slow downloads leave room for another's.
pub struct MemoryBudget {
    max_object_bytes: usize,
    pub arriving: FairPool<Fingerprint>,
    pub lingering: FairPool<Fingerprint>,
    pub headroom: BodyHeadroom,
}

impl MemoryBudget {
    pub fn new(shares: Shares) -> Self {
        Self {
            max_object_bytes: shares.largest_body,
            arriving: FairPool::new(shares.arriving_bodies),
            lingering: FairPool::new(shares.lingering_bodies),
            headroom: BodyHeadroom::default(),
        }
    }

    /// Grants memory for a body that is about to arrive, or `None` if there is no room. A known `length` is granted in
    /// full.
    pub fn admit(&self, publisher: Fingerprint, length: Option<u64>) -> Option<PartialBody> {
        let mut partial = PartialBody {
            bytes: Vec::new(),
            max_bytes: self.max_object_bytes,
            leases: Some((self.arriving.open(publisher), self.lingering.open(publisher))),
            headroom: self.headroom.clone(),
        };
        partial.reserve(length.unwrap_or(0).try_into().ok()?).then_some(partial)
    }

    /// Takes a body that is whole already, such as one from the disk.
    pub fn adopt(&self, publisher: Fingerprint, bytes: Vec<u8>) -> WholeBody {
        WholeBody::new(bytes, || Some(self.lingering.open(publisher)))
    }

    /// Reserves room for a body that is about to be read from the disk, and may be evicted while its reader holds it.
    /// The publisher's readers get a moment to let go of other bodies. `None` if there is still no room.
    pub async fn lend(&self, publisher: Fingerprint, size: usize) -> Option<BodyLoan> {
        if size <= SMALL_BYTES {
            return Some(BodyLoan::default());
        }
        let mut share = self.lingering.open(publisher);
        soon(|| share.has_room(size) && share.grow(size)).await.then_some(())?;
        Some(BodyLoan(Some((share, self.headroom.promise(size).await?))))
    }
}

/// See [`MemoryBudget::lend`]. A small body needs no share.
#[derive(Default)]
pub struct BodyLoan(Option<(PoolShare<Fingerprint>, Promise)>);

impl BodyLoan {
    /// False once evictions have overdrawn the pool, or it has shrunk.
    pub fn is_covered(&self) -> bool {
        self.0.as_ref().is_none_or(|(share, _)| share.has_room(0))
    }
}

/// The start of a body, in memory that the budget has granted.
pub struct PartialBody {
    bytes: Vec<u8>,
    max_bytes: usize,
    /// For arriving and for lingering, until the body is whole.
    leases: Option<(PoolShare<Fingerprint>, PoolShare<Fingerprint>)>,
    headroom: BodyHeadroom,
}

impl PartialBody {
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Gives `None` if there is no room for so many more bytes. If they need a new allocation, keep its promise until
    /// that is full.
    pub fn room_for(&mut self, bytes: usize) -> impl Future<Output = Option<Option<Promise>>> + use<> {
        let (needed, granted) = (self.bytes.len() + bytes, self.granted_bytes());
        let has_share = needed <= granted || self.reserve((2 * granted).min(self.max_bytes).max(needed));
        let size = self.granted_bytes();
        let headroom = (size > self.bytes.capacity().max(SMALL_BYTES)).then(|| self.headroom.clone());
        async move {
            has_share.then_some(())?;
            let Some(headroom) = headroom else { return Some(None) };
            headroom.promise(size).await.map(Some)
        }
    }

    /// Call it once there is [room](Self::room_for).
    pub fn push(&mut self, chunk: &[u8]) {
        self.bytes.reserve_exact(self.granted_bytes() - self.bytes.len());
        self.bytes.extend_from_slice(chunk);
    }

    /// Whether this body keeps its publisher from fetching another as large.
    pub fn is_in_the_way(&self) -> bool {
        let size = self.granted_bytes();
        size > SMALL_BYTES && self.leases.as_ref().is_some_and(|(arriving, _)| !arriving.has_room(size))
    }

    /// Gives back the memory granted for arriving, since from now on the store counts the body.
    pub fn finish(&mut self) -> WholeBody {
        let mut bytes = std::mem::take(&mut self.bytes);
        // An allocator may shrink in place, and keep the spare room where nothing counts it.
        if bytes.len() < bytes.capacity() {
            bytes = bytes.clone();
        }
        let lingering = self.leases.take().map(|(_, lingering)| lingering);
        WholeBody::new(bytes, || lingering)
    }

    fn granted_bytes(&self) -> usize {
        self.leases.as_ref().map_or(0, |(arriving, _)| arriving.amount())
    }

    /// A body must leave room for one of half its size, so large ones never keep out small ones.
    fn reserve(&mut self, size: usize) -> bool {
        let Some((arriving, lingering)) = &mut self.leases else { return false };
        let more = size - arriving.amount();
        size <= self.max_bytes
            && (size <= SMALL_BYTES || lingering.has_room(size))
            && arriving.has_room(more + size / 2)
            && arriving.grow(more)
    }
}

/// A whole body. Clones of `bytes` that outlive every clone of this count as lingering.
#[derive(Clone)]
pub struct WholeBody {
    pub bytes: Bytes,
    keeper: Option<Arc<CacheHold>>,
}

impl WholeBody {
    fn new(bytes: Vec<u8>, lingering: impl FnOnce() -> Option<PoolShare<Fingerprint>>) -> Self {
        let Some(lingering) = (bytes.len() > SMALL_BYTES).then(lingering).flatten() else {
            return Self { bytes: bytes.into(), keeper: None };
        };
        let allocation = Arc::new(BodyAllocation { bytes, lingering: Mutex::new(lingering) });
        let keeper = Arc::new(CacheHold(Arc::clone(&allocation)));
        Self { bytes: Bytes::from_owner(Lent(allocation)), keeper: Some(keeper) }
    }

    /// A slice of this body, which shares its allocation.
    pub fn part(&self, bytes: &[u8]) -> Self {
        Self { bytes: self.bytes.slice_ref(bytes), keeper: self.keeper.clone() }
    }
}

struct BodyAllocation {
    bytes: Vec<u8>,
    lingering: Mutex<PoolShare<Fingerprint>>,
}

/// The cache's hold on an allocation.
struct CacheHold(Arc<BodyAllocation>);

/// The readers' hold on an allocation.
struct Lent(Arc<BodyAllocation>);

impl AsRef<[u8]> for Lent {
    fn as_ref(&self) -> &[u8] {
        &self.0.bytes
    }
}

impl Drop for CacheHold {
    fn drop(&mut self) {
        self.0.lingering.lock().overdraw(self.0.bytes.len());
    }
}

#[cfg(test)]
mod tests {
    use larkspur_keys::Fingerprinter;

    use super::*;

    const MIB: usize = 1 << 20;

    fn receive(budget: &MemoryBudget, publisher: &str, size: usize) -> Option<WholeBody> {
        let publisher = Fingerprinter::new([0; 32]).publisher(publisher).everything();
        let mut partial = budget.admit(publisher, Some(size as u64))?;
        partial.push(&vec![0; size]);
        Some(partial.finish())
    }

    #[test]
    fn evicted_bodies_that_readers_hold_keep_out_their_publishers_large_bodies_first_and_small_ones_never() {
        let budget = MemoryBudget::new(Shares::of(64));
        let admitted =
            |publisher| [4 * MIB, MIB, 1000].map(|size| receive(&budget, publisher, size).is_some());
        let mut stored: Vec<_> = (0..7).filter_map(|_| receive(&budget, "a", 3 * MIB)).collect();
        let readers: Vec<_> = stored.iter().map(|content| content.bytes.slice(..1)).collect();
        assert_eq!(admitted("a"), [true, true, true]);
        stored.truncate(2);
        assert_eq!(admitted("a"), [false, true, true]);
        stored.clear();
        assert_eq!([admitted("a"), admitted("b")], [[false, false, true], [true, true, true]]);
        drop(readers);
        assert_eq!(admitted("a"), [true, true, true]);
    }
}
