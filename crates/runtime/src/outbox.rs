//! Seals and sends a thread's datagrams, and opens those that it receives.

use std::borrow::Cow;
use std::net::SocketAddr;
use std::time::SystemTime;

use larkspur_path::{PathCounters, Paths};
use larkspur_protocol::Network;
use larkspur_types::Time;
use larkspur_types::work::Work;
use serde::{Deserialize, Serialize};

use crate::batch::{ReceiveBatch, SendBatch};
use crate::seal::Keyring;
use crate::seams::Transport;
use crate::sender::SenderThread;
use crate::socket::{SendLane, Socket};
use larkspur_clock::boot_time;

/// Totals since the process started. Bytes are of UDP payload.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    pub datagrams_received: u64,
    pub bytes_received: u64,
    pub datagrams_sent: u64,
    pub bytes_sent: u64,
    /// Runs of datagrams for one peer, each of which went down the network stack once.
    pub trains_sent: u64,
    /// Forged, cut short, or sealed with other keys or another list of intakes.
    pub datagrams_rejected: u64,
    /// Dropped by the kernel because the receive buffer was full.
    pub receive_drops: u64,
    /// Refused by the kernel, as when there is no route.
    pub send_failures: u64,
    /// Turns of the protocol thread's loop.
    pub protocol_wakeups: u64,
    #[serde(flatten)]
    pub paths: PathCounters,
}

impl Traffic {
    /// With the bulk thread's.
    pub(crate) fn with(self, bulk: Self) -> Self {
        Self {
            datagrams_received: self.datagrams_received + bulk.datagrams_received,
            bytes_received: self.bytes_received + bulk.bytes_received,
            datagrams_sent: self.datagrams_sent + bulk.datagrams_sent,
            bytes_sent: self.bytes_sent + bulk.bytes_sent,
            trains_sent: self.trains_sent + bulk.trains_sent,
            datagrams_rejected: self.datagrams_rejected + bulk.datagrams_rejected,
            send_failures: self.send_failures + bulk.send_failures,
            paths: PathCounters {
                messages_fragmented: self.paths.messages_fragmented + bulk.paths.messages_fragmented,
                mtu_probes_sent: self.paths.mtu_probes_sent + bulk.paths.mtu_probes_sent,
            },
            ..self
        }
    }
}

/// Fits messages to their paths and sends them, by the end of the loop's turn at the latest.
pub struct SocketOutbox {
    pub(crate) paths: Paths,
    pub(crate) wire: Wire,
}

impl Network for SocketOutbox {
    fn send(&mut self, to: &[SocketAddr], message: &[u8]) {
        let real = boot_time();
        self.paths.send(real, to, message, &mut |to, datagram| self.wire.send(real, to, datagram));
    }
}

impl SocketOutbox {
    /// For a short message that begins with [`crate::REKEYING_MARK`].
    pub fn send_unsealed(&mut self, to: SocketAddr, message: &[u8]) {
        self.wire.sealed = message.to_vec();
        self.wire.send_sealed(boot_time(), &[to]);
    }

    /// Sends what has gathered, without waiting for the end of the turn.
    pub fn flush(&mut self) {
        self.wire.flush();
    }

    pub(crate) fn traffic(&self) -> Traffic {
        Traffic { paths: self.paths.counters(), ..self.wire.traffic }
    }

    /// Takes one batch from the socket. `deliver` gets each datagram with when it reached the machine, if that is noted.
    pub(crate) fn receive(
        &mut self,
        lane: SendLane,
        inbox: &mut ReceiveBatch,
        deliver: &mut impl FnMut(&mut Self, Time, &[u8]),
    ) {
        self.wire.socket.receive(lane, inbox);
        let (real, wall) = (boot_time(), SystemTime::now());
        let (mut last_arrived, mut came) = (None, real);
        for (datagram, arrived) in inbox.datagrams() {
            // A whole train has one time.
            if std::mem::replace(&mut last_arrived, arrived) != arrived {
                came =
                    real - arrived.and_then(|arrived| wall.duration_since(arrived).ok()).unwrap_or_default();
            }
            let taken = match &mut self.wire.transport {
                Some(transport) => transport.receive(came, datagram),
                None => Some((came, datagram)),
            };
            if let Some((came, datagram)) = taken {
                if datagram.first() == Some(&crate::seal::REKEYING_MARK) {
                    self.wire.unsealed_source = inbox.source_of(datagram);
                }
                deliver(self, came, datagram);
            }
        }
    }

    /// The same for those that the transport has held back.
    pub(crate) fn receive_delayed(&mut self, deliver: &mut impl FnMut(&mut Self, Time, &[u8])) {
        let real = boot_time();
        while let Some((came, datagram)) =
            self.wire.transport.as_mut().and_then(|it| it.release_incoming(real))
        {
            deliver(self, came, &datagram);
        }
    }

    /// The message that a datagram is or completes, if it is authentic.
    pub(crate) fn open<'a>(&mut self, real: Time, datagram: &'a [u8]) -> Option<Cow<'a, [u8]>> {
        let Self { paths, wire } = self;
        let Some(opened) = wire.keyring.open(datagram) else {
            wire.traffic.datagrams_rejected += 1;
            return None;
        };
        Work::ReceivedDatagram.count(1);
        Work::ReceivedByte.count(datagram.len());
        wire.traffic.datagrams_received += 1;
        wire.traffic.bytes_received += datagram.len() as u64;
        paths.receive(real, opened, &mut |to, echo| wire.send(boot_time(), to, echo))
    }
}

/// Seals datagrams and sends them in batches.
pub(crate) struct Wire {
    pub(crate) socket: Socket,
    /// Without one, this thread calls the kernel itself.
    pub(crate) sender: Option<SenderThread>,
    pub(crate) keyring: Keyring,
    pub(crate) transport: Option<Box<dyn Transport>>,
    pub(crate) traffic: Traffic,
    /// Of the unsealed datagram that is being delivered. Others say who sent them.
    pub(crate) unsealed_source: Option<SocketAddr>,
    batch: SendBatch,
    sealed: Vec<u8>,
}

impl Wire {
    pub(crate) fn new(socket: Socket, keyring: Keyring, transport: Option<Box<dyn Transport>>) -> Self {
        Self {
            socket,
            sender: None,
            keyring,
            transport,
            traffic: Traffic::default(),
            unsealed_source: None,
            batch: SendBatch::default(),
            sealed: Vec::new(),
        }
    }

    pub(crate) fn flush(&mut self) {
        if let Some(transport) = &mut self.transport {
            transport.release_outgoing(boot_time(), &mut self.batch);
        }
        self.traffic.trains_sent += self.batch.trains.all.len() as u64;
        self.traffic.send_failures += match &self.sender {
            Some(sender) => sender.send(&mut self.batch),
            None => self.socket.send(&mut self.batch),
        };
    }

    pub(crate) fn send(&mut self, real: Time, to: &[SocketAddr], message: &[u8]) {
        if to.is_empty() {
            return;
        }
        self.sealed.clear();
        self.keyring.seal(message, &mut self.sealed);
        self.send_sealed(real, to);
    }

    fn send_sealed(&mut self, real: Time, to: &[SocketAddr]) {
        Work::SealedDatagram.count(1);
        Work::SentDatagram.count(to.len());
        Work::SentByte.count(to.len() * self.sealed.len());
        self.traffic.datagrams_sent += to.len() as u64;
        self.traffic.bytes_sent += (to.len() * self.sealed.len()) as u64;
        if let Some(transport) = &mut self.transport {
            transport.send(real, to, &self.sealed, &mut self.batch);
        } else {
            let start = self.batch.bytes.len();
            self.batch.bytes.extend_from_slice(&self.sealed);
            to.iter().for_each(|&peer| self.batch.push(peer, start..start + self.sealed.len()));
        }
        if self.batch.trains.is_full() {
            self.flush();
        }
    }
}
