//! The protocol thread: it owns the UDP socket and the state machine, and nothing else runs on it.

use std::os::fd::AsFd;
use std::time::Duration;

use larkspur_path::Paths;
use larkspur_types::Time;
use larkspur_types::work::Work;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio_util::sync::CancellationToken;

use crate::batch::ReceiveBatch;
use crate::bulk::{BulkMachine, BulkThread};
use crate::driver::{Driver, Machine};
use crate::event_log::EventLog;
use crate::mailbox::{Mail, Protocol, Sleep};
use crate::outbox::{SocketOutbox, Wire};
use crate::priority::ThreadPriority;
use crate::rest::{LONGEST_SLEEP, Rest};
use crate::seal::{Keyring, Unsealed};
use crate::seams::Seams;
use crate::sender::SenderThread;
use crate::socket::{SendLane, Socket};
use larkspur_clock::{boot_time, watch_rtc};

/// Ends the daemon however the thread ends, even by a panic.
struct Closer<M: Machine>(Protocol<M>, CancellationToken);

impl<M: Machine> Drop for Closer<M> {
    fn drop(&mut self) {
        self.0.close();
        self.1.cancel();
    }
}

/// What joins a machine to the world.
pub struct Wiring {
    pub socket: Socket,
    pub keyring: Keyring,
    /// Takes the messages that are about the packet key itself.
    pub unsealed: tokio::sync::mpsc::Sender<Unsealed>,
    pub paths: Paths,
    pub seams: Seams,
    /// [`Self::spawn_bulk`] sets it.
    pub bulk: Option<BulkThread>,
}

impl Wiring {
    /// Starts the bulk thread. It ends with the protocol's, and then cancels `shutdown`.
    pub fn spawn_bulk(
        &mut self,
        thread: BulkThread,
        machine: impl BulkMachine,
        shutdown: CancellationToken,
    ) -> std::io::Result<()> {
        let transport = self.seams.transport.as_ref().map(|transport| transport.for_bulk());
        let (socket, keyring, paths) = (self.socket.for_bulk(), self.keyring.clone(), self.paths.for_bulk());
        let outbox = || SocketOutbox { paths, wire: Wire::new(socket, keyring, transport) };
        self.bulk.insert(thread).spawn(machine, self.seams.clock.clone(), outbox, shutdown)
    }
}

/// Starts the thread, which runs until [`Protocol::stop`] and then cancels `shutdown`.
pub fn spawn<M: Machine>(
    protocol: Protocol<M>,
    machine: M,
    Wiring { socket, keyring, unsealed, paths, seams, bulk }: Wiring,
    shutdown: CancellationToken,
) -> std::io::Result<()> {
    let Seams { clock, transport, observer, .. } = seams;
    watch_rtc();
    let sender = M::HAS_SENDER_THREAD.then(|| SenderThread::spawn(socket.clone())).transpose()?;
    let thread = std::thread::Builder::new().name("protocol".into());
    let work = move || {
        let closer = Closer(protocol, shutdown);
        let mut outbox = SocketOutbox { paths, wire: Wire::new(socket, keyring, transport) };
        outbox.wire.sender = sender;
        run(Driver { machine, clock, outbox, unsealed, bulk, rest: Rest::default() }, &closer.0);
        observer.inspect(|observer| observer.flush());
    };
    thread.spawn(work).map(drop)
}

fn run<M: Machine>(mut driver: Driver<M>, protocol: &Protocol<M>) {
    let (mut inbox, mut jobs, mut event_log) = (ReceiveBatch::new(), Vec::new(), EventLog::default());
    let (mut ready, mut priority) = (Ready::default(), ThreadPriority::of_this_thread());
    loop {
        driver.outbox.wire.traffic.protocol_wakeups += 1;
        protocol.take(&mut jobs);
        if let Some(transport) = &mut driver.outbox.wire.transport {
            transport.poll(boot_time());
        }
        // Patient datagrams are the older ones, and a prompt one that overtook them would show false gaps.
        let mut has_more = ready.patient && driver.receive(SendLane::Patient, &mut inbox);
        has_more |= ready.prompt && driver.receive(SendLane::Prompt, &mut inbox);
        driver.deliver_delayed();
        let real = boot_time();
        let now = driver.clock.at(real);
        for job in jobs.drain(..) {
            match job {
                Mail::Command(command) => {
                    driver.rest.took_command(real);
                    driver.machine.handle_command(now, command, &mut driver.outbox);
                }
                Mail::Call(call) => call(&mut driver),
                Mail::Stop => return driver.stop(),
            }
        }
        let deadline = driver.machine.poll(driver.clock.now(), &mut driver.outbox);
        driver.outbox.wire.flush();
        priority.follow(driver.machine.role());
        if let Some(events) = driver.machine.events() {
            event_log.write_new(now, events);
        }
        if let Some(until) = driver.machine.rests_until() {
            driver.rest.rest_until(real, now, until);
        }
        let deadline = if has_more { now } else { deadline };
        if !has_more && driver.bulk.as_ref().is_some_and(|bulk| bulk.is_crowded(real)) {
            std::thread::sleep(real + M::CROWDED_TURN_SPACING - boot_time());
        }
        pause(&driver, deadline.min(now + driver.machine.turn_spacing()));
        ready = wait(&driver, protocol, deadline);
    }
}

/// Which lanes may hold datagrams.
#[derive(Default)]
struct Ready {
    prompt: bool,
    patient: bool,
}

/// Lets input gather. Other threads ring no bell meanwhile.
fn pause<M: Machine>(driver: &Driver<M>, until: Time) {
    if !driver.machine.turn_spacing().is_zero() {
        std::thread::sleep(driver.clock.sleep_for(boot_time(), until).min(driver.machine.turn_spacing()));
    }
}

/// Sleeps until there is something to do.
fn wait<M: Machine>(driver: &Driver<M>, protocol: &Protocol<M>, deadline: Time) -> Ready {
    let _timer = Work::Turn.time();
    let (real, wire) = (boot_time(), &driver.outbox.wire);
    let [rest_ends, nap_ends] = [driver.rest.datagrams_wait_until, driver.rest.commands_wait_until]
        .map(|until| Some(until).filter(|&until| real < until));
    let is_resting = rest_ends.is_some();
    let timeout = if protocol.begin_sleep(if nap_ends.is_some() { Sleep::Nap } else { Sleep::Deep }) {
        let held = wire.transport.as_ref().map(|transport| transport.deadline(is_resting));
        let longest = LONGEST_SLEEP.min(driver.clock.sleep_for(real, deadline));
        [rest_ends, nap_ends, held].into_iter().flatten().map(|at| at - real).fold(longest, Duration::min)
    } else {
        Duration::ZERO
    };
    let mut sources =
        [protocol.bell().as_fd(), wire.socket.lane(SendLane::Prompt), wire.socket.lane(SendLane::Patient)]
            .map(|source| PollFd::from_borrowed_fd(source, PollFlags::IN));
    let watched = &mut sources[..if is_resting { 2 } else { 3 }];
    // An interruption is one more early wake-up.
    let _ = poll(watched, Some(&Timespec { tv_sec: 0, tv_nsec: timeout.subsec_nanos().into() }));
    let [bucket, prompt, patient] = sources.map(|source| !source.revents().is_empty());
    if bucket {
        protocol.bell().silence();
    }
    Ready { prompt, patient: patient || is_resting }
}
