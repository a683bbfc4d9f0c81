//! The protocol thread: it owns the UDP socket and the state machine, and nothing else runs on it.

mod mailbox;
mod outbox;
mod socket;

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_path::Paths;
use larkspur_types::Time;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio_util::sync::CancellationToken;

pub use mailbox::Protocol;
use mailbox::{Job, Sleep};
use outbox::Wire;
pub use outbox::{Outbox, Traffic};
use socket::Inbox;
pub(crate) use socket::{Batch, Socket, WANTED_BUFFER_BYTES};

use crate::lab::Emulator;
use crate::secrets::Keyring;
use crate::{Clock, Report, Trace, boot_time};

/// After a command, further ones wait up to this long, and so share one wake-up.
const NAP: Duration = Duration::from_micros(150);
/// The kernel's timers stop while the machine is suspended, so no sleep is left to run for long.
const LONGEST_SLEEP: Duration = Duration::from_millis(500);

/// One role's protocol core, with whatever it needs to act as the core's host. No method may block.
pub trait Machine: Send + Sized + 'static {
    /// What other threads send it through a [`Protocol`].
    type Command: Send + 'static;

    /// `message` is authentic, and `now` was read after it arrived.
    fn handle_message(&mut self, now: Time, message: &[u8], outbox: &mut Outbox);

    fn handle_command(&mut self, now: Time, command: Self::Command, outbox: &mut Outbox);

    /// Called after each batch of input, and at the time that it last returned.
    fn poll(&mut self, now: Time, outbox: &mut Outbox) -> Time;

    fn report(&self, now: Time) -> Report;

    /// Called once, by [`Protocol::stop`].
    fn stop(self, _now: Time, _outbox: &mut Outbox) {}
}

pub(crate) struct Driver<M> {
    pub machine: M,
    pub clock: Clock,
    outbox: Outbox,
}

/// Ends the daemon however the thread ends, even by a panic.
struct Closer<M: Machine>(Protocol<M>, CancellationToken);

impl<M: Machine> Drop for Closer<M> {
    fn drop(&mut self) {
        self.0.close();
        self.1.cancel();
    }
}

pub(crate) struct Wiring {
    pub socket: Socket,
    pub keyring: Keyring,
    pub paths: Paths,
    pub emulator: Option<Emulator>,
}

pub(crate) fn spawn<M: Machine>(
    protocol: Protocol<M>,
    machine: M,
    clock: Clock,
    Wiring { socket, keyring, paths, emulator }: Wiring,
    shutdown: CancellationToken,
    trace: Option<Trace>,
) -> std::io::Result<()> {
    let thread = std::thread::Builder::new().name("protocol".into());
    let run = move || {
        let closer = Closer(protocol, shutdown);
        let outbox = Outbox { paths, wire: Wire::new(socket, keyring, emulator) };
        Driver { machine, clock, outbox }.run(&closer.0);
        trace.inspect(Trace::flush);
    };
    thread.spawn(run).map(drop)
}

impl<M: Machine> Driver<M> {
    pub fn traffic(&self) -> Traffic {
        let Outbox { paths, wire } = &self.outbox;
        Traffic { receive_drops: wire.socket.kernel_drops(), paths: paths.counters(), ..wire.traffic }
    }

    pub fn small_mtu_peers(&self) -> Vec<SocketAddr> {
        self.outbox.paths.small_mtu_peers()
    }

    pub fn set_keyring(&mut self, keyring: Keyring) {
        self.outbox.wire.keyring = keyring;
    }

    fn run(mut self, protocol: &Protocol<M>) {
        let (mut inbox, mut jobs) = (Inbox::new(), Vec::new());
        let (mut readable, mut nap_until) = (false, Time::ZERO);
        loop {
            self.outbox.wire.traffic.protocol_wakeups += 1;
            protocol.take(&mut jobs);
            if readable {
                self.receive(&mut inbox);
            }
            self.deliver_delayed();
            let real = boot_time();
            let now = self.clock.at(real);
            for job in jobs.drain(..) {
                match job {
                    Job::Command(command) => {
                        nap_until = real + NAP;
                        self.machine.handle_command(now, command, &mut self.outbox);
                    }
                    Job::Call(call) => call(&mut self),
                    Job::Stop => return self.stop(),
                }
            }
            let deadline = self.machine.poll(self.clock.now(), &mut self.outbox);
            self.outbox.wire.flush();
            readable = self.wait(protocol, deadline, nap_until);
        }
    }

    /// Takes one batch, so that a flood cannot hold up timers and commands.
    fn receive(&mut self, inbox: &mut Inbox) {
        self.outbox.wire.socket.receive(inbox);
        let real = boot_time();
        for datagram in inbox.datagrams() {
            let datagram = match &mut self.outbox.wire.emulator {
                Some(emulator) => emulator.receive(real, datagram),
                None => Some(datagram),
            };
            if let Some(datagram) = datagram {
                self.deliver(real, datagram);
            }
        }
    }

    fn deliver_delayed(&mut self) {
        let Some(emulator) = &mut self.outbox.wire.emulator else { return };
        let real = boot_time();
        emulator.follow_faults(real);
        while let Some(datagram) =
            self.outbox.wire.emulator.as_mut().and_then(|lab| lab.release_incoming(real))
        {
            self.deliver(real, &datagram);
        }
    }

    fn deliver(&mut self, real: Time, datagram: &[u8]) {
        let Outbox { paths, wire } = &mut self.outbox;
        let Some(opened) = wire.keyring.open(datagram) else {
            wire.traffic.datagrams_rejected += 1;
            return;
        };
        wire.traffic.datagrams_received += 1;
        wire.traffic.bytes_received += datagram.len() as u64;
        if let Some(message) = paths.receive(real, opened, &mut |to, echo| wire.send(to, echo)) {
            self.machine.handle_message(self.clock.at(real), &message, &mut self.outbox);
        }
    }

    /// Sleeps until there is something to do, and tells whether datagrams are waiting.
    fn wait(&self, protocol: &Protocol<M>, deadline: Time, nap_until: Time) -> bool {
        let real = boot_time();
        let emulator_deadline = self.outbox.wire.emulator.as_ref().map_or(Time::NEVER, Emulator::deadline);
        let (sleep, longest) =
            if real < nap_until { (Sleep::Nap, nap_until - real) } else { (Sleep::Deep, LONGEST_SLEEP) };
        let timeout = if protocol.begin_sleep(sleep) {
            longest.min(self.clock.sleep_for(real, deadline)).min(emulator_deadline - real)
        } else {
            Duration::ZERO
        };
        let mut sources = [
            PollFd::new(&self.outbox.wire.socket, PollFlags::IN),
            PollFd::new(protocol.bell(), PollFlags::IN),
        ];
        // An interruption is one more early wake-up.
        let _ = poll(&mut sources, Some(&Timespec { tv_sec: 0, tv_nsec: timeout.subsec_nanos().into() }));
        let [readable, rung] = sources.map(|source| !source.revents().is_empty());
        if rung {
            let _ = rustix::io::read(protocol.bell(), &mut [0; 8]);
        }
        readable
    }

    fn stop(mut self) {
        self.machine.stop(self.clock.now(), &mut self.outbox);
        if let Some(emulator) = &mut self.outbox.wire.emulator {
            emulator.stop_holding();
        }
        self.outbox.wire.flush();
    }
}
