//! What is left of `memory_mib` for large bodies. Their shares alone would let a burst of them take the process past it
//! before the next measurement.

use std::sync::Arc;

use parking_lot::Mutex;

/// This much is granted between two measurements however large the process is, so that ordinary pages are still stored.
const LEAST_BYTES: usize = 1 << 20;

/// Clones share it. It has no bound until the process is first measured.
#[derive(Clone, Default)]
pub struct BodyHeadroom(Arc<Mutex<Balance>>);

#[derive(Default)]
struct Balance {
    free: Option<usize>,
    promised: usize,
}

/// Memory that may not be resident yet. Drop it once it is.
pub struct Promise {
    headroom: BodyHeadroom,
    bytes: usize,
}

impl BodyHeadroom {
    /// Returns the resident size with all that is promised. It measures under the lock, so that no body escapes both.
    pub fn measure(&self, limit: usize, resident_bytes: impl FnOnce() -> usize) -> usize {
        let mut balance = self.0.lock();
        let bytes = resident_bytes() + balance.promised;
        balance.free = Some(limit.saturating_sub(bytes).max(LEAST_BYTES));
        bytes
    }

    pub fn promise(&self, bytes: usize) -> Option<Promise> {
        let mut balance = self.0.lock();
        if let Some(free) = &mut balance.free {
            *free = free.checked_sub(bytes)?;
        }
        balance.promised += bytes;
        Some(Promise { headroom: self.clone(), bytes })
    }
}

impl Drop for Promise {
    fn drop(&mut self) {
        self.headroom.0.lock().promised -= self.bytes;
    }
}

#[cfg(test)]
mod tests {
    use larkspur_types::Fingerprint;

    use crate::cache::MemoryBudget;
    use crate::shares::Shares;

    #[tokio::test(start_paused = true)]
    async fn bodies_from_the_origin_and_the_disk_together_get_no_more_than_the_process_has_left() {
        let (budget, publisher) = (MemoryBudget::new(Shares::of(192)), Fingerprint::from_hash(2));
        let measure = |mib: usize| budget.headroom.measure(192 << 20, || mib << 20) >> 20;
        measure(175);
        let granted =
            (budget.admit(publisher, Some(7 << 20)).unwrap(), budget.lend(publisher, 7 << 20).await.unwrap());
        assert!(budget.admit(publisher, Some(7 << 20)).is_none());
        assert_eq!(measure(175), 189);
        assert!(budget.lend(publisher, 7 << 20).await.is_none());
        drop(granted);
        assert_eq!(measure(300), 300);
        assert!(budget.admit(publisher, Some(200_000)).is_some());
    }
}
