//! What is left of `memory_mib` for large bodies. Their shares alone would let a burst of them take the process past it
//! before the next measurement.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

/// This much is granted between two measurements however large the process is, so that ordinary pages are still stored.
const LEAST_BYTES: usize = 1 << 20;
const POLL: Duration = Duration::from_millis(5);
const POLLS: u32 = 100;

/// Clones share it. It has no bound until the process is first measured.
#[derive(Clone, Default)]
pub struct BodyHeadroom(Arc<Mutex<Balance>>);

#[derive(Default)]
struct Balance {
    free: Option<usize>,
    promised: usize,
    wanted: usize,
}

/// Memory that may not be resident yet. Drop it once it is.
pub struct Promise {
    headroom: BodyHeadroom,
    bytes: usize,
    /// Until then it counts as wanted.
    is_granted: bool,
}

/// Asks `is_done` again and again for half a second, and returns its last answer.
pub async fn soon(mut is_done: impl FnMut() -> bool) -> bool {
    for _ in 0..POLLS {
        if is_done() {
            return true;
        }
        tokio::time::sleep(POLL).await;
    }
    is_done()
}

impl BodyHeadroom {
    /// Returns the resident size with all that is promised. It measures under the lock, so that no body escapes both.
    pub fn measure(&self, limit: usize, resident_bytes: impl FnOnce() -> usize) -> usize {
        let mut balance = self.0.lock();
        let bytes = resident_bytes() + balance.promised;
        balance.free = Some(limit.saturating_sub(bytes).max(LEAST_BYTES));
        bytes
    }

    /// What copies are to give up for the bodies that wait.
    pub fn wanted(&self) -> usize {
        self.0.lock().wanted
    }

    /// Waits a moment for copies to make the room. Take the body's share first, since only that bounds what is wanted.
    pub async fn promise(&self, bytes: usize) -> Option<Promise> {
        self.0.lock().wanted += bytes;
        let mut promise = Promise { headroom: self.clone(), bytes, is_granted: false };
        soon(|| promise.grant()).await.then_some(promise)
    }
}

impl Promise {
    fn grant(&mut self) -> bool {
        let mut balance = self.headroom.0.lock();
        self.is_granted = balance.free.is_none_or(|free| free >= self.bytes);
        if self.is_granted {
            balance.free = balance.free.map(|free| free - self.bytes);
            balance.wanted -= self.bytes;
            balance.promised += self.bytes;
        }
        self.is_granted
    }
}

impl Drop for Promise {
    fn drop(&mut self) {
        let Balance { promised, wanted, .. } = &mut *self.headroom.0.lock();
        *(if self.is_granted { promised } else { wanted }) -= self.bytes;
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
        let arrive = |bytes| budget.admit(publisher, Some(bytes)).unwrap().room_for(1);
        measure(175);
        let granted = (arrive(7 << 20).await.unwrap(), budget.lend(publisher, 7 << 20).await.unwrap());
        assert!(arrive(7 << 20).await.is_none());
        assert_eq!(measure(175), 189);
        assert!(budget.lend(publisher, 7 << 20).await.is_none());
        drop(granted);
        assert_eq!((measure(300), budget.headroom.wanted()), (300, 0));
        assert!(arrive(200_000).await.is_some());
    }
}
