//! The bulk thread. It has a queue of its own on the node's port, and runs when the protocol thread has no use for a core.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use larkspur_clock::{Clock, boot_time};
use larkspur_protocol::BULK_BURST;
use larkspur_types::Time;
use larkspur_types::work::{Totals, Work};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio_util::sync::CancellationToken;

use crate::batch::{RECEIVE_BATCH, ReceiveBatch};
use crate::bell::Bell;
use crate::crowding::Crowding;
use crate::outbox::{SocketOutbox, Traffic, Wire};
use crate::rest::LONGEST_SLEEP;
use crate::seal::Keyring;
use crate::socket::SendLane;

/// Beside a thread that never sleeps it gets a quarter of a core, since catch-up is promised on a full machine too.
/// With more, a few such threads on one core make fresh purges late.
const NICENESS: i32 = 5;

/// A turn empties the socket, since what stayed there would be taken for lost. Only a flood has more batches.
const BATCHES_IN_A_TURN: usize = 128;

/// What runs on the thread. No method may block.
pub trait BulkMachine: Send + 'static {
    /// `message` is authentic, and reached the machine at about `came`.
    fn handle_message(&mut self, came: Time, message: &[u8], outbox: &mut SocketOutbox);

    /// Called after each batch of messages, after [`BulkThread::wake`], and at the time that it last returned.
    fn poll(&mut self, outbox: &mut SocketOutbox) -> Time;
}

/// A handle on the thread. Clones share it.
#[derive(Clone)]
pub struct BulkThread(Arc<BulkShared>);

struct BulkShared {
    bell: Bell,
    stop: CancellationToken,
    desk: Mutex<BulkMailbox>,
    crowding: Crowding,
}

/// What the two threads leave for each other.
#[derive(Default)]
struct BulkMailbox {
    new_keyring: Option<Keyring>,
    traffic: Traffic,
    work: Option<Totals>,
}

/// Makes the calling thread give way to the node's others.
fn lower_priority() {
    // Linux keeps this for each thread, and lets any process raise its own.
    _ = rustix::process::nice(NICENESS);
    // A batch thread never takes a core from another when it wakes. One of the idle class would be starved.
    // SAFETY: the kernel only reads the parameters, for which all zeroes is valid.
    _ = unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed()) };
}

/// Returns how late it woke.
fn sleep_until(until: Time) -> Duration {
    let real = boot_time();
    std::thread::sleep(until - real);
    boot_time() - until.max(real)
}

impl BulkThread {
    pub fn new() -> io::Result<Self> {
        Ok(Self(Arc::new(BulkShared {
            bell: Bell::new()?,
            stop: CancellationToken::new(),
            desk: Mutex::default(),
            crowding: Crowding::default(),
        })))
    }

    pub fn wake(&self) {
        self.0.bell.ring();
    }

    /// It runs until [`Self::stop`], and then cancels `shutdown`.
    pub(crate) fn spawn(
        &self,
        machine: impl BulkMachine,
        clock: Clock,
        outbox: impl FnOnce() -> SocketOutbox + Send + 'static,
        shutdown: CancellationToken,
    ) -> io::Result<()> {
        let thread = self.clone();
        let work = move || {
            let _closer = shutdown.drop_guard();
            lower_priority();
            thread.run(machine, &clock, outbox());
        };
        std::thread::Builder::new().name("bulk".into()).spawn(work).map(drop)
    }

    pub(crate) fn stop(&self) {
        self.0.stop.cancel();
        self.wake();
    }

    pub(crate) fn set_keyring(&self, keyring: Keyring) {
        self.0.desk.lock().new_keyring = Some(keyring);
    }

    pub(crate) fn traffic(&self) -> Traffic {
        self.0.desk.lock().traffic
    }

    pub(crate) fn work(&self) -> Option<Totals> {
        self.0.desk.lock().work
    }

    pub(crate) fn is_crowded(&self, real: Time) -> bool {
        self.0.crowding.is_crowded(real)
    }

    fn run(&self, mut machine: impl BulkMachine, clock: &Clock, mut outbox: SocketOutbox) {
        let (mut inbox, mut last_began, mut lateness) = (ReceiveBatch::new(), Time::ZERO, Duration::ZERO);
        while !self.0.stop.is_cancelled() {
            let began = boot_time();
            // Waking costs more than a train does, and the transport loses no speed at one turn for two bursts.
            let spacing = if self.is_crowded(began) { 4 * BULK_BURST } else { 2 * BULK_BURST };
            let is_busy = began - lateness - std::mem::replace(&mut last_began, began) < 2 * spacing;
            let bytes_before = outbox.wire.traffic.bytes_received;
            self.visit_desk(&mut outbox);
            if let Some(transport) = &mut outbox.wire.transport {
                transport.poll(boot_time());
            }
            let mut deliver = |outbox: &mut SocketOutbox, came: Time, datagram: &[u8]| {
                if let Some(message) = outbox.open(came, datagram) {
                    machine.handle_message(clock.at(came), &message, outbox);
                }
            };
            for _ in 0..BATCHES_IN_A_TURN {
                outbox.receive(SendLane::Bulk, &mut inbox, &mut deliver);
                if inbox.count < RECEIVE_BATCH {
                    break;
                }
            }
            outbox.receive_delayed(&mut deliver);
            let bytes = outbox.wire.traffic.bytes_received - bytes_before;
            self.0.crowding.notice_turn(began, std::mem::take(&mut lateness), bytes);
            let deadline = machine.poll(&mut outbox);
            outbox.wire.flush();
            let _timer = Work::Turn.time();
            if inbox.count < RECEIVE_BATCH {
                let mut pause = || lateness += sleep_until(began + spacing);
                // Whichever is likely to end last comes first, so that the other need not sleep.
                if is_busy {
                    pause();
                }
                self.wait(&outbox.wire, clock, deadline);
                pause();
            }
        }
    }

    fn visit_desk(&self, outbox: &mut SocketOutbox) {
        let (traffic, work, mut desk) = (outbox.traffic(), Totals::read(), self.0.desk.lock());
        (desk.traffic, desk.work) = (traffic, work);
        if let Some(keyring) = desk.new_keyring.take() {
            outbox.wire.keyring = keyring;
        }
    }

    fn wait(&self, wire: &Wire, clock: &Clock, deadline: Time) {
        let real = boot_time();
        let held = wire.transport.as_ref().map_or(Time::NEVER, |transport| transport.deadline(false));
        let timeout = LONGEST_SLEEP.min(clock.sleep_for(real, deadline)).min(held - real);
        let mut sources = [self.0.bell.as_fd(), wire.socket.lane(SendLane::Bulk)]
            .map(|source| PollFd::from_borrowed_fd(source, PollFlags::IN));
        // An interruption is one more early wake-up.
        _ = poll(&mut sources, Some(&Timespec { tv_sec: 0, tv_nsec: timeout.subsec_nanos().into() }));
        if !sources[0].revents().is_empty() {
            self.0.bell.silence();
        }
    }
}
