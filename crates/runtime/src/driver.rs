//! A state machine joined to its clock and its socket.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_protocol::{
    EdgeKeys, Events, MAX_DATAGRAM_BYTES, NetworkId, Role, ServerId, ServerStatus, SignedRoster, is_patient,
};
use larkspur_types::Time;
use larkspur_types::work::Totals;

use crate::batch::{RECEIVE_BATCH, ReceiveBatch};
use crate::bulk::BulkThread;
use crate::outbox::{SocketOutbox, Traffic};
use crate::report::CoreReport;
use crate::rest::Rest;
use crate::seal::{Keyring, REKEYING_MARK, Unsealed};
use crate::sender::SenderThread;
use crate::socket::SendLane;
use larkspur_clock::{Clock, boot_time};

/// One role's protocol core, with whatever it needs to act as the core's host. No method may block.
pub trait Machine: Send + Sized + 'static {
    /// What other threads send it through a [`crate::Protocol`].
    type Command: Send + 'static;

    /// The most that a turn takes from each lane, so that a flood cannot hold up timers and commands.
    const DATAGRAMS_IN_A_TURN: usize = RECEIVE_BATCH;

    /// Whether another thread sends its datagrams. That takes the kernel's share off the protocol thread, for one more
    /// wake-up in each turn. So it suits only a node with cores of its own (journal/intake-turns.md).
    const HAS_SENDER_THREAD: bool = false;

    /// The least time between the starts of two turns, while the node's download is short of cores.
    const CROWDED_TURN_SPACING: Duration = Duration::ZERO;

    /// `message` is authentic. It reached the machine at about `came`, and `now` was read after that.
    fn handle_message(&mut self, now: Time, came: Time, message: &[u8], outbox: &mut SocketOutbox);

    fn handle_command(&mut self, now: Time, command: Self::Command, outbox: &mut SocketOutbox);

    /// Called after each batch of input, and at the time that it last returned.
    fn poll(&mut self, now: Time, outbox: &mut SocketOutbox) -> Time;

    /// Until when patient messages need not wake it. Without that they wait for its beat.
    fn rests_until(&self) -> Option<Time> {
        None
    }

    /// For how long after the start of a turn no input wakes it.
    fn turn_spacing(&self) -> Duration {
        Duration::ZERO
    }

    /// It decides the protocol thread's priority.
    fn role(&self) -> Role {
        Role::Leaf
    }

    /// What the protocol thread should log.
    fn events(&self) -> Option<&Events> {
        None
    }

    fn report(&self, now: Time) -> CoreReport;

    /// The same of this node alone, which is quick even at an intake.
    fn brief_report(&self, now: Time) -> CoreReport {
        self.report(now)
    }

    /// As [`larkspur_protocol::Intake::servers_after`]. An edge knows of none.
    fn servers_after(&self, _now: Time, _city: Option<&str>) -> Vec<ServerStatus> {
        Vec::new()
    }

    /// An edge has been enrolled anew.
    fn set_edge_keys(&mut self, _keys: EdgeKeys) {}

    /// As [`larkspur_protocol::Edge::give_up_leases`].
    fn give_up_leases(&mut self, _now: Time, _revoked: ServerId, _outbox: &mut SocketOutbox) -> Option<u64> {
        None
    }

    /// As [`larkspur_protocol::Intake::hear_revoked_goodbye`].
    fn hear_revoked_goodbye(&mut self, _edge: ServerId, _incarnation: u64) {}

    /// An edge whose packet key this node may lack has shown a roster. Anyone can have sent it.
    fn hear_of_roster(
        &mut self,
        _now: Time,
        _network: NetworkId,
        _signed: SignedRoster,
        _outbox: &mut SocketOutbox,
    ) {
    }

    /// Called once, by [`crate::Protocol::stop`].
    fn stop(self, _now: Time, _outbox: &mut SocketOutbox) {}
}

/// All that the protocol thread owns.
pub struct Driver<M> {
    pub machine: M,
    pub clock: Clock,
    pub(crate) outbox: SocketOutbox,
    pub(crate) unsealed: tokio::sync::mpsc::Sender<Unsealed>,
    pub(crate) bulk: Option<BulkThread>,
    pub(crate) rest: Rest,
}

impl<M: Machine> Driver<M> {
    pub fn give_up_leases(&mut self, revoked: ServerId) -> Option<u64> {
        self.machine.give_up_leases(self.clock.now(), revoked, &mut self.outbox)
    }

    pub fn traffic(&self) -> Traffic {
        let own = Traffic { receive_drops: self.outbox.wire.socket.kernel_drops(), ..self.outbox.traffic() };
        self.bulk.as_ref().map_or(own, |bulk| own.with(bulk.traffic()))
    }

    /// What its threads have done, if the process times its work.
    pub fn work(&self) -> BTreeMap<String, u64> {
        let threads = [
            ("protocol", Totals::read()),
            ("sender", self.outbox.wire.sender.as_ref().and_then(SenderThread::work)),
            ("bulk", self.bulk.as_ref().and_then(BulkThread::work)),
        ];
        threads.into_iter().filter_map(|(thread, totals)| Some(totals?.named(thread))).flatten().collect()
    }

    pub fn small_mtu_peers(&self) -> Vec<SocketAddr> {
        self.outbox.paths.small_mtu_peers()
    }

    pub fn outbox(&mut self) -> &mut SocketOutbox {
        &mut self.outbox
    }

    pub fn hear_of_roster(&mut self, network: NetworkId, signed: SignedRoster) {
        self.machine.hear_of_roster(self.clock.now(), network, signed, &mut self.outbox);
    }

    pub fn set_keyring(&mut self, keyring: Keyring) {
        if let Some(bulk) = &self.bulk {
            bulk.set_keyring(keyring.clone());
        }
        self.outbox.wire.keyring = keyring;
    }

    /// Takes a turn's datagrams, and returns whether more may be left.
    pub(crate) fn receive(&mut self, lane: SendLane, inbox: &mut ReceiveBatch) -> bool {
        (0..M::DATAGRAMS_IN_A_TURN / RECEIVE_BATCH).all(|_| {
            self.receive_batch(lane, inbox);
            inbox.count == RECEIVE_BATCH
        })
    }

    fn receive_batch(&mut self, lane: SendLane, inbox: &mut ReceiveBatch) {
        let times = LazyCell::new(|| read(&self.clock));
        self.outbox.receive(lane, inbox, &mut |outbox, came, datagram| {
            let ((real, now), came) = (*times, self.clock.at(came));
            deliver(&mut self.machine, now, came, real, datagram, outbox, &self.unsealed);
        });
        if matches!(lane, SendLane::Patient) && inbox.count > 0 {
            self.rest.took_patient_datagram(times.0, times.1);
        }
    }

    pub(crate) fn deliver_delayed(&mut self) {
        let times = LazyCell::new(|| read(&self.clock));
        self.outbox.receive_delayed(&mut |outbox, came, datagram| {
            let ((real, now), came) = (*times, self.clock.at(came));
            if is_patient(datagram) {
                self.rest.took_patient_datagram(real, now);
            }
            deliver(&mut self.machine, now, came, real, datagram, outbox, &self.unsealed);
        });
    }

    pub(crate) fn stop(mut self) {
        if let Some(bulk) = &self.bulk {
            bulk.stop();
        }
        self.machine.stop(self.clock.now(), &mut self.outbox);
        if let Some(transport) = &mut self.outbox.wire.transport {
            transport.stop_holding();
        }
        self.outbox.wire.flush();
    }
}

/// The machine's time, and the node's.
fn read(clock: &Clock) -> (Time, Time) {
    let real = boot_time();
    (real, clock.at(real))
}

fn deliver(
    machine: &mut impl Machine,
    now: Time,
    came: Time,
    real: Time,
    datagram: &[u8],
    outbox: &mut SocketOutbox,
    unsealed: &tokio::sync::mpsc::Sender<Unsealed>,
) {
    if datagram.first() == Some(&REKEYING_MARK) && datagram.len() <= MAX_DATAGRAM_BYTES {
        let opened = outbox.wire.keyring.open(datagram);
        let message = opened.unwrap_or(datagram).to_vec();
        let source = outbox.wire.unsealed_source.take();
        _ = unsealed.try_send(Unsealed { message, has_packet_key: opened.is_some(), source });
    } else if let Some(message) = outbox.open(real, datagram) {
        machine.handle_message(now, came, &message, outbox);
    }
}
