//! The memory of bodies outside the store: those still arriving, and those that readers hold after eviction.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

/// Up to this size a body costs a slow reader's connection no more than its buffers do.
const SMALL_BYTES: usize = 64 << 10;

pub struct Budget {
    pub max_object_bytes: usize,
    total_bytes: usize,
    arriving_bytes: AtomicUsize,
    lingering_bytes: AtomicUsize,
}

impl Budget {
    pub fn new(total_bytes: usize, max_object_bytes: usize) -> Arc<Self> {
        let [arriving_bytes, lingering_bytes] = [0, 0].map(AtomicUsize::new);
        Arc::new(Self { max_object_bytes, total_bytes, arriving_bytes, lingering_bytes })
    }

    /// Whether a body may grow by `more` to `size` bytes. Larger bodies are turned away sooner, so that a
    /// few slow downloads cannot take the room that every page needs.
    fn admit(&self, more: usize, size: usize) -> bool {
        let Self { max_object_bytes, total_bytes, .. } = *self;
        let (reserve, max_lingering) = if size > max_object_bytes / 16 {
            (max_object_bytes, total_bytes / 2)
        } else if size > SMALL_BYTES {
            (max_object_bytes / 2, total_bytes)
        } else {
            (0, usize::MAX)
        };
        let add = |arriving: usize| Some(arriving + more).filter(|sum| sum + reserve <= total_bytes);
        size <= max_object_bytes
            && self.lingering_bytes.load(Relaxed) <= max_lingering
            && self.arriving_bytes.fetch_update(Relaxed, Relaxed, add).is_ok()
    }
}

/// The start of a body, in memory that the budget has granted.
pub struct Partial {
    bytes: Vec<u8>,
    granted_bytes: usize,
    budget: Arc<Budget>,
}

impl Partial {
    pub fn new(budget: &Arc<Budget>) -> Self {
        Self { bytes: Vec::new(), granted_bytes: 0, budget: Arc::clone(budget) }
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// False if there is no room. A body of known `length` is allocated once, and never moved.
    pub fn push(&mut self, chunk: &[u8], length: Option<usize>) -> bool {
        let needed = self.bytes.len() + chunk.len();
        if needed > self.granted_bytes {
            let doubled = (2 * self.granted_bytes).min(self.budget.max_object_bytes);
            let size = length.unwrap_or(doubled).max(needed);
            if !self.budget.admit(size - self.granted_bytes, size) {
                return false;
            }
            self.granted_bytes = size;
            self.bytes.reserve_exact(size - self.bytes.len());
        }
        self.bytes.extend_from_slice(chunk);
        true
    }

    /// Returns the grant, since from now on the store counts the body.
    pub fn finish(&mut self) -> Content {
        let Self { bytes, budget, .. } = &mut std::mem::replace(self, Self::new(&self.budget));
        // An allocator may shrink in place, and keep the spare room where nothing counts it.
        let bytes = if bytes.len() < bytes.capacity() { bytes.clone() } else { std::mem::take(bytes) };
        if bytes.len() <= SMALL_BYTES {
            return Content { bytes: bytes.into(), _keeper: None };
        }
        let allocation = Arc::new(Allocation { bytes, budget: Arc::clone(budget) });
        let keeper = Arc::new(Keeper(Arc::clone(&allocation)));
        Content { bytes: Bytes::from_owner(Lent(allocation)), _keeper: Some(keeper) }
    }
}

impl Drop for Partial {
    fn drop(&mut self) {
        self.budget.arriving_bytes.fetch_sub(self.granted_bytes, Relaxed);
    }
}

/// A whole body. Clones of `bytes` that outlive every clone of this count as lingering.
#[derive(Clone)]
pub struct Content {
    pub bytes: Bytes,
    _keeper: Option<Arc<Keeper>>,
}

struct Allocation {
    bytes: Vec<u8>,
    budget: Arc<Budget>,
}

/// The cache's hold on an allocation.
struct Keeper(Arc<Allocation>);

/// The readers' hold on it.
struct Lent(Arc<Allocation>);

impl AsRef<[u8]> for Lent {
    fn as_ref(&self) -> &[u8] {
        &self.0.bytes
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        self.0.budget.lingering_bytes.fetch_add(self.0.bytes.len(), Relaxed);
    }
}

impl Drop for Allocation {
    fn drop(&mut self) {
        self.budget.lingering_bytes.fetch_sub(self.bytes.len(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    fn receive(budget: &Arc<Budget>, size: usize) -> Option<Content> {
        let mut partial = Partial::new(budget);
        partial.push(&vec![0; size], Some(size)).then(|| partial.finish())
    }

    #[test]
    fn evicted_bodies_that_readers_hold_keep_out_large_bodies_first_and_small_ones_never() {
        let budget = Budget::new(16 * MIB, 4 * MIB);
        let admitted = || [MIB, 100_000, 1000].map(|size| receive(&budget, size).is_some());
        let mut stored: Vec<_> = (0..5).filter_map(|_| receive(&budget, 4 * MIB)).collect();
        let readers: Vec<_> = stored.iter().map(|content| content.bytes.slice(..1)).collect();
        assert_eq!(admitted(), [true, true, true]);
        stored.truncate(2);
        assert_eq!(admitted(), [false, true, true]);
        stored.clear();
        assert_eq!(admitted(), [false, false, true]);
        drop(readers);
        assert_eq!(admitted(), [true, true, true]);
        assert_eq!([&budget.arriving_bytes, &budget.lingering_bytes].map(|it| it.load(Relaxed)), [0, 0]);
    }
}
