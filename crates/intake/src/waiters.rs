//! Requests that wait for a receipt. They cost the protocol thread nothing until their queue is raised far enough.

use std::collections::BTreeMap;
use std::sync::Arc;

use larkspur_protocol::{Position, Positions, PurgeId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

/// A stream, a position in it, and a number that tells apart the waiters there.
type WaiterKey = (u8, Position, u64);

/// What the requests in one publisher's own queue wait for.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct OwnWait {
    pub publisher: String,
    pub is_soft: bool,
    /// Whether for every server, or only for those that are in touch.
    pub for_all: bool,
}

#[derive(Default)]
pub struct Waiters {
    pub common: Arc<WaiterQueue>,
    /// For those who wait only for the servers that are in touch.
    pub connected: Arc<WaiterQueue>,
    /// For publishers whose purges are done at other times than the rest, because of a bound, a grace or a change of
    /// origin.
    own: Mutex<FxHashMap<OwnWait, Arc<WaiterQueue>>>,
}

impl Waiters {
    pub fn count(&self) -> usize {
        self.common.count()
            + self.connected.count()
            + self.own.lock().values().map(|queue| queue.count()).sum::<usize>()
    }

    pub fn own_queue(&self, wait: OwnWait) -> Arc<WaiterQueue> {
        Arc::clone(self.own.lock().entry(wait).or_default())
    }

    /// Raises each publisher's own queue to what `done` gives for it, and drops those not in use. Returns how many are left.
    pub fn raise_own(&self, done: impl Fn(&OwnWait) -> Positions) -> usize {
        let mut own = self.own.lock();
        own.retain(|_, queue| Arc::strong_count(queue) > 1);
        own.iter().for_each(|(wait, queue)| queue.raise(&done(wait)));
        own.len()
    }
}

#[derive(Default)]
pub struct WaiterQueue(Mutex<WaiterTable>);

#[derive(Default)]
struct WaiterTable {
    done: Positions,
    waiting: BTreeMap<WaiterKey, oneshot::Sender<()>>,
    issued: u64,
}

impl WaiterQueue {
    fn count(&self) -> usize {
        self.0.lock().waiting.len()
    }

    pub fn raise(&self, done: &Positions) {
        let table = &mut *self.0.lock();
        if std::mem::replace(&mut table.done, done.clone()) == *done {
            return;
        }
        for (stream, &through) in (0..).zip(done.iter()) {
            let freed = (stream, Position(0), 0)..=(stream, through, u64::MAX);
            for (_, waiter) in table.waiting.extract_if(freed, |_, _| true) {
                _ = waiter.send(());
            }
        }
    }

    /// Waits until the purge is done. Dropping the future takes it out of the queue.
    pub async fn done(&self, id: PurgeId) {
        let (sender, receiver) = oneshot::channel();
        let _entry = {
            let table = &mut *self.0.lock();
            if table.done.get(usize::from(id.stream)).is_some_and(|&done| done >= id.position) {
                return;
            }
            table.issued += 1;
            let place = (id.stream, id.position, table.issued);
            table.waiting.insert(place, sender);
            WaiterGuard { queue: self, place }
        };
        _ = receiver.await;
    }
}

struct WaiterGuard<'a> {
    queue: &'a WaiterQueue,
    place: WaiterKey,
}

impl Drop for WaiterGuard<'_> {
    fn drop(&mut self) {
        self.queue.0.lock().waiting.remove(&self.place);
    }
}

#[cfg(test)]
mod tests {
    use std::pin::Pin;
    use std::task::{Context, Waker};

    use super::*;

    fn is_ready(future: &mut (impl Future + Unpin)) -> bool {
        Pin::new(future).poll(&mut Context::from_waker(Waker::noop())).is_ready()
    }

    #[test]
    fn a_waiter_is_freed_only_when_its_own_stream_reaches_it() {
        let waiters = WaiterQueue::default();
        let wait = |stream, at| {
            Box::pin(waiters.done(PurgeId { stream, position: Position(at), frames: 1, index: 0, branch: 0 }))
        };
        let mut futures = [wait(0, 5), wait(0, 6), wait(1, 5)];
        assert_eq!(futures.each_mut().map(is_ready), [false; 3]);
        waiters.raise(&[Position(5), Position(4)].into_iter().collect());
        assert_eq!(futures.each_mut().map(is_ready), [true, false, false]);
        assert!(is_ready(&mut wait(1, 4)));
        drop(futures);
        assert_eq!(waiters.count(), 0);
    }
}
