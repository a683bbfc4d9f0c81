//! How other threads reach the protocol thread.

use std::sync::Arc;

use larkspur_types::Time;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::bell::Bell;
use crate::driver::{Driver, Machine};

/// Most of a second at 80,000 commands a second. Past it, [`Protocol::try_send`] refuses.
const MAX_QUEUED: usize = 65_536;

pub(crate) type Call<M> = Box<dyn FnOnce(&mut Driver<M>) + Send>;

pub(crate) enum Mail<M: Machine> {
    Command(M::Command),
    Call(Call<M>),
    Stop,
}

/// What it takes to wake the thread, in rising order.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum Sleep {
    /// Any job wakes it.
    Deep,
    /// It will wake in a moment anyway, so only an urgent job wakes it.
    Nap,
    Awake,
}

struct MailQueue<M: Machine> {
    jobs: Vec<Mail<M>>,
    sleep: Sleep,
    closed: bool,
}

struct Mailbox<M: Machine> {
    queue: Mutex<MailQueue<M>>,
    bell: Bell,
    stopped: CancellationToken,
}

/// A handle on the protocol thread. Commands and calls run in the order in which they were sent.
pub struct Protocol<M: Machine>(Arc<Mailbox<M>>);

impl<M: Machine> Clone for Protocol<M> {
    fn clone(&self) -> Self {
        Self(Arc::clone(&self.0))
    }
}

impl<M: Machine> Default for Protocol<M> {
    fn default() -> Self {
        Self::new()
    }
}

impl<M: Machine> Protocol<M> {
    /// A handle that queues what it is sent until [`crate::spawn`] starts the thread.
    pub fn new() -> Self {
        Self(Arc::new(Mailbox {
            queue: Mutex::new(MailQueue { jobs: Vec::new(), sleep: Sleep::Awake, closed: false }),
            bell: Bell::new().expect("a descriptor is free at the start"),
            stopped: CancellationToken::new(),
        }))
    }

    /// Gives the command back if the queue is full or the thread has stopped.
    /// Under load it may wait a fraction of a millisecond, to share a wake-up with others.
    pub fn try_send(&self, command: M::Command) -> Result<(), M::Command> {
        match self.post(Mail::Command(command), MAX_QUEUED, Sleep::Deep) {
            Some(Mail::Command(command)) => Err(command),
            _ => Ok(()),
        }
    }

    /// Wakes the thread at once, and is never refused. The caller bounds how many it sends.
    pub fn send(&self, command: M::Command) {
        self.post(Mail::Command(command), usize::MAX, Sleep::Nap);
    }

    /// Has the machine polled at once.
    pub fn wake(&self) {
        self.0.bell.ring();
    }

    /// Runs a short function on the thread. `None` means that the queue is full or the thread has stopped.
    pub async fn call<T: Send + 'static>(
        &self,
        run: impl FnOnce(&mut M, Time) -> T + Send + 'static,
    ) -> Option<T> {
        self.call_driver(|driver| run(&mut driver.machine, driver.clock.now())).await
    }

    /// Like [`Protocol::call`], but with the whole driver, which also has the socket and the keys.
    pub async fn call_driver<T: Send + 'static>(
        &self,
        run: impl FnOnce(&mut Driver<M>) -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        self.queue_call(|driver| _ = sender.send(run(driver)));
        receiver.await.ok()
    }

    /// Like [`Protocol::call_driver`], but it does not wait, so that many calls can share one turn of the thread.
    pub fn queue_call(&self, run: impl FnOnce(&mut Driver<M>) + Send + 'static) {
        self.post(Mail::Call(Box::new(run)), MAX_QUEUED, Sleep::Deep);
    }

    /// Runs what is queued, then [`Machine::stop`], and waits until its last datagrams have been sent.
    pub async fn stop(&self) {
        self.post(Mail::Stop, usize::MAX, Sleep::Nap);
        self.0.stopped.cancelled().await;
    }

    /// Fires when the thread has ended.
    pub fn stopped(&self) -> CancellationToken {
        self.0.stopped.child_token()
    }

    /// Returns the job if it is refused.
    fn post(&self, job: Mail<M>, limit: usize, wakes_from: Sleep) -> Option<Mail<M>> {
        let mut queue = self.0.queue.lock();
        if queue.closed || queue.jobs.len() >= limit {
            return Some(job);
        }
        queue.jobs.push(job);
        if queue.sleep <= wakes_from {
            queue.sleep = Sleep::Awake;
            drop(queue);
            self.0.bell.ring();
        }
        None
    }

    pub(crate) fn bell(&self) -> &Bell {
        &self.0.bell
    }

    /// Whether the thread may sleep: it may not if jobs are waiting.
    pub(crate) fn begin_sleep(&self, sleep: Sleep) -> bool {
        let mut queue = self.0.queue.lock();
        queue.sleep = if queue.jobs.is_empty() { sleep } else { Sleep::Awake };
        queue.jobs.is_empty()
    }

    /// Swaps the waiting jobs for an empty list.
    pub(crate) fn take(&self, jobs: &mut Vec<Mail<M>>) {
        let mut queue = self.0.queue.lock();
        queue.sleep = Sleep::Awake;
        std::mem::swap(&mut queue.jobs, jobs);
    }

    pub(crate) fn close(&self) {
        self.0.queue.lock().closed = true;
        self.take(&mut Vec::new());
        self.0.stopped.cancel();
    }
}
