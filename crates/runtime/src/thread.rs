//! The protocol thread: it owns the UDP socket and the state machine, and nothing else runs on it.

use std::time::Duration;

use larkspur_path::Paths;
use larkspur_types::Time;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio_util::sync::CancellationToken;

use crate::driver::{Driver, Machine};
use crate::event_log::EventLog;
use crate::mailbox::{Job, Protocol, Sleep};
use crate::outbox::{Outbox, Wire};
use crate::seal::Keyring;
use crate::seams::Seams;
use crate::socket::{Inbox, Socket};
use larkspur_clock::boot_time;

/// After a command, further ones wait up to this long, and so share one wake-up.
pub const NAP: Duration = Duration::from_micros(150);
/// The kernel's timers stop while the machine is suspended, so no sleep is left to run for long.
const LONGEST_SLEEP: Duration = Duration::from_millis(500);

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
    pub paths: Paths,
    pub seams: Seams,
}

/// Starts the thread, which runs until [`Protocol::stop`] and then cancels `shutdown`.
pub fn spawn<M: Machine>(
    protocol: Protocol<M>,
    machine: M,
    Wiring { socket, keyring, paths, seams }: Wiring,
    shutdown: CancellationToken,
) -> std::io::Result<()> {
    let Seams { clock, transport, observer } = seams;
    let thread = std::thread::Builder::new().name("protocol".into());
    let work = move || {
        let closer = Closer(protocol, shutdown);
        let outbox = Outbox { paths, wire: Wire::new(socket, keyring, transport) };
        run(Driver { machine, clock, outbox }, &closer.0);
        observer.inspect(|observer| observer.flush());
    };
    thread.spawn(work).map(drop)
}

fn run<M: Machine>(mut driver: Driver<M>, protocol: &Protocol<M>) {
    let (mut inbox, mut jobs, mut event_log) = (Inbox::new(), Vec::new(), EventLog::default());
    let (mut readable, mut nap_until) = (false, Time::ZERO);
    loop {
        driver.outbox.wire.traffic.protocol_wakeups += 1;
        protocol.take(&mut jobs);
        if readable {
            driver.receive(&mut inbox);
        }
        driver.deliver_delayed();
        let real = boot_time();
        let now = driver.clock.at(real);
        for job in jobs.drain(..) {
            match job {
                Job::Command(command) => {
                    nap_until = real + NAP;
                    driver.machine.handle_command(now, command, &mut driver.outbox);
                }
                Job::Call(call) => call(&mut driver),
                Job::Stop => return driver.stop(),
            }
        }
        let deadline = driver.machine.poll(driver.clock.now(), &mut driver.outbox);
        driver.outbox.wire.flush();
        if let Some(events) = driver.machine.events() {
            event_log.write_new(now, events);
        }
        readable = wait(&driver, protocol, deadline, nap_until);
    }
}

/// Sleeps until there is something to do, and tells whether datagrams are waiting.
fn wait<M: Machine>(driver: &Driver<M>, protocol: &Protocol<M>, deadline: Time, nap_until: Time) -> bool {
    let real = boot_time();
    let transport_deadline =
        driver.outbox.wire.transport.as_ref().map_or(Time::NEVER, |transport| transport.deadline());
    let (sleep, longest) =
        if real < nap_until { (Sleep::Nap, nap_until - real) } else { (Sleep::Deep, LONGEST_SLEEP) };
    let timeout = if protocol.begin_sleep(sleep) {
        longest.min(driver.clock.sleep_for(real, deadline)).min(transport_deadline - real)
    } else {
        Duration::ZERO
    };
    let mut sources =
        [PollFd::new(&driver.outbox.wire.socket, PollFlags::IN), PollFd::new(protocol.bell(), PollFlags::IN)];
    // An interruption is one more early wake-up.
    let _ = poll(&mut sources, Some(&Timespec { tv_sec: 0, tv_nsec: timeout.subsec_nanos().into() }));
    let [readable, rung] = sources.map(|source| !source.revents().is_empty());
    if rung {
        let _ = rustix::io::read(protocol.bell(), &mut [0; 8]);
    }
    readable
}
