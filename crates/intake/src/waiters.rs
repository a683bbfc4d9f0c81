//! Requests that wait for a receipt. Raising `done` costs only the waiters that it frees.

use std::collections::BTreeMap;

use larkspur_protocol::{Position, Positions, PurgeId};
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// A stream, a position in it, and a number that tells apart the waiters there.
type Place = (u8, Position, u64);

#[derive(Default)]
pub struct Waiters(Mutex<Table>);

#[derive(Default)]
struct Table {
    done: Positions,
    waiting: BTreeMap<Place, oneshot::Sender<()>>,
    issued: u64,
}

impl Waiters {
    pub fn count(&self) -> usize {
        self.0.lock().waiting.len()
    }

    pub fn raise(&self, done: &Positions) {
        let table = &mut *self.0.lock();
        table.done.clone_from(done);
        for (stream, &through) in (0..).zip(done.iter()) {
            let freed = (stream, Position(0), 0)..=(stream, through, u64::MAX);
            for (_, waiter) in table.waiting.extract_if(freed, |_, _| true) {
                _ = waiter.send(());
            }
        }
    }

    /// Ends when the purge is done. Dropping it gives up its place.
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
            Entry { waiters: self, place }
        };
        _ = receiver.await;
    }
}

struct Entry<'a> {
    waiters: &'a Waiters,
    place: Place,
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        self.waiters.0.lock().waiting.remove(&self.place);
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
        let waiters = Waiters::default();
        let wait = |stream, at| {
            Box::pin(waiters.done(PurgeId { stream, position: Position(at), frames: 1, index: 0 }))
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
