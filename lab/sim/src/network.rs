//! Carries datagrams between machines, through the world's links and queues.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::{AddAssign, Sub};
use std::sync::Arc;

use larkspur_protocol::{MAX_DATAGRAM_BYTES, TAG_BYTES};
use larkspur_world::{HEADER_BYTES, LINK_MBIT_S, Links, Queue};
use rustc_hash::FxHashMap;

use crate::cores::Share;
use crate::cpu::Cpu;
use crate::event::{Event, EventKind, EventQueue};

const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
/// A machine that replaces another has the next port, which to the protocol is a new address.
pub const FIRST_PORT: u16 = 7000;
const PORTS_OF_A_SERVER: u16 = 1000;
const SERVERS_ON_AN_ADDRESS: usize = 50;
/// Cities nearer than this are treated as this far apart, or they could not run apart at all.
pub const LEAST_DELAY_NS: u64 = 100_000;
/// A shorter wait at the receiver is not worth an event. The sender has charged for the sending time.
const NEGLIGIBLE_WAIT_NS: u64 = 25_000;
/// What a datagram on a shared link costs its machine's cores, as through a tunnel in user space.
const FORWARDING_NS: u64 = 15_000;

pub fn address(node: usize, port: u16) -> SocketAddr {
    (Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + node as u32), port).into()
}

/// The servers of one `machine` share its IP address, for as many as there are ports.
pub fn address_on(machine: usize, node: usize, port: u16) -> SocketAddr {
    let place = (node - machine) % SERVERS_ON_AN_ADDRESS;
    address(node - place, port + place as u16 * PORTS_OF_A_SERVER)
}

/// The node, and the port that it would have on a machine of its own.
fn resolve(address: SocketAddr) -> Option<(usize, u16)> {
    let IpAddr::V4(ip) = address.ip() else { return None };
    let place = address.port().checked_sub(FIRST_PORT)? / PORTS_OF_A_SERVER;
    let first = ip.to_bits().checked_sub(FIRST_ADDRESS.to_bits())?;
    Some((first as usize + usize::from(place), address.port() - place * PORTS_OF_A_SERVER))
}

pub fn node_at(address: SocketAddr) -> Option<usize> {
    resolve(address).map(|(node, _)| node)
}

/// Bytes are UDP payload: the message and its tag.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    pub datagrams_sent: u64,
    pub bytes_sent: u64,
    pub datagrams_received: u64,
    pub bytes_received: u64,
    /// What it put on its city's wide-area link, with UDP and IP headers.
    pub wide_area_bytes: u64,
    /// Datagrams from or to this machine that met a full queue.
    pub queue_drops: u64,
}

impl Traffic {
    fn combine(self, other: Self, operation: fn(u64, u64) -> u64) -> Self {
        Self {
            datagrams_sent: operation(self.datagrams_sent, other.datagrams_sent),
            bytes_sent: operation(self.bytes_sent, other.bytes_sent),
            datagrams_received: operation(self.datagrams_received, other.datagrams_received),
            bytes_received: operation(self.bytes_received, other.bytes_received),
            wide_area_bytes: operation(self.wide_area_bytes, other.wide_area_bytes),
            queue_drops: operation(self.queue_drops, other.queue_drops),
        }
    }

    pub fn max(self, other: Self) -> Self {
        self.combine(other, u64::max)
    }
}

impl AddAssign for Traffic {
    fn add_assign(&mut self, other: Self) {
        *self = self.combine(other, u64::saturating_add);
    }
}

impl Sub for Traffic {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        self.combine(earlier, u64::saturating_sub)
    }
}

/// A machine's network interface.
pub struct Nic {
    pub node: usize,
    pub port: u16,
    pub traffic: Traffic,
    /// Less than the link's rate if the machine cannot keep up with it.
    pub inward_mbit_s: f64,
    /// Without one the server has a machine to itself.
    pub share: Option<Share>,
    /// The work of moving its packets that has yet to be charged to the shared cores.
    pub forwarding_ns: u64,
    outward: Queue,
    inward: Queue,
}

impl Nic {
    pub fn new(node: usize) -> Self {
        let (outward, inward) = Default::default();
        Self {
            node,
            port: FIRST_PORT,
            traffic: Traffic::default(),
            inward_mbit_s: LINK_MBIT_S,
            share: None,
            forwarding_ns: 0,
            outward,
            inward,
        }
    }
}

/// One direction of the links of the machines that servers share, by machine.
#[derive(Default)]
struct SharedLinks(FxHashMap<usize, Queue>);

impl SharedLinks {
    /// As [`Queue::admit`]. A datagram between two servers of one machine passes at once.
    fn admit(&mut self, now_ns: u64, nic: &mut Nic, neighbour: Option<usize>, bytes: usize) -> Option<u64> {
        let leaves_machine = |share: &Share| neighbour.is_none_or(|node| !share.includes(node));
        let Some(Share { machine, mbit_s: Some(mbit_s), queue_ns, .. }) = nic.share.filter(leaves_machine)
        else {
            return Some(now_ns);
        };
        let through_ns = self.0.entry(machine).or_default().admit_within(now_ns, bytes, mbit_s, queue_ns)?;
        nic.forwarding_ns += FORWARDING_NS;
        Some(through_ns)
    }
}

/// One city's part of the network.
pub struct CityNetwork {
    city: usize,
    nodes: usize,
    pub links: Links,
    /// The true time that is zero to `links`.
    pub faults_start_ns: u64,
    random: fastrand::Rng,
    outward: Queue,
    inward: Queue,
    shared_outward: SharedLinks,
    shared_inward: SharedLinks,
    /// Datagrams for other cities, handed over whenever this one stops.
    pub departures: Vec<Event>,
}

impl CityNetwork {
    pub fn new(city: usize, nodes: usize, links: Links, seed: u64) -> Self {
        let (outward, inward, shared_outward, shared_inward, departures) = Default::default();
        let random = fastrand::Rng::with_seed(seed);
        Self {
            city,
            nodes,
            links,
            faults_start_ns: 0,
            random,
            outward,
            inward,
            shared_outward,
            shared_inward,
            departures,
        }
    }

    /// Before the start it wraps round to a time long after every fault.
    fn fault_time_ns(&self, now_ns: u64) -> u64 {
        now_ns.wrapping_sub(self.faults_start_ns)
    }

    pub fn send(
        &mut self,
        now_ns: u64,
        (nic, cpu): (&mut Nic, &mut Cpu),
        to: &[SocketAddr],
        message: &[u8],
        events: &mut EventQueue,
    ) {
        let (bytes, fault_time_ns) = (message.len() + TAG_BYTES, self.fault_time_ns(now_ns));
        assert!(bytes <= MAX_DATAGRAM_BYTES, "the protocol sent a datagram of {bytes} bytes");
        let message: Arc<[u8]> = message.into();
        for &address in to {
            let ready_ns = cpu.send(now_ns, address, bytes);
            nic.traffic.datagrams_sent += 1;
            nic.traffic.bytes_sent += bytes as u64;
            let Some((node, port)) = resolve(address).filter(|&(node, _)| node < self.nodes) else {
                continue;
            };
            let from_another_city = self.links.city_of(node) != self.city;
            let mut sent_ns = nic.outward.admit(ready_ns, bytes, LINK_MBIT_S);
            let neighbour = (!from_another_city).then_some(node);
            sent_ns = sent_ns
                .and_then(|ns| Some(ns.max(self.shared_outward.admit(now_ns, nic, neighbour, bytes)?)));
            if from_another_city {
                // The city's queue is entered now, because it must see the times of all its machines in order.
                let mbit_s = self.links.wide_area_mbit_s(self.city, fault_time_ns);
                sent_ns = sent_ns.and_then(|ns| Some(ns.max(self.outward.admit(now_ns, bytes, mbit_s)?)));
            }
            let Some(sent_ns) = sent_ns else {
                nic.traffic.queue_drops += 1;
                continue;
            };
            nic.traffic.wide_area_bytes += if from_another_city { (bytes + HEADER_BYTES) as u64 } else { 0 };
            let Some(transit_ns) =
                self.links.transit(nic.node, node, bytes + HEADER_BYTES, fault_time_ns, &mut self.random)
            else {
                continue;
            };
            let kind = EventKind::Arrival { port, sender: nic.node as u32, message: message.clone() };
            if from_another_city {
                self.departures.push(events.source.event(
                    sent_ns + transit_ns.max(LEAST_DELAY_NS),
                    node,
                    kind,
                ));
            } else {
                events.schedule(sent_ns + transit_ns, node, kind);
            }
        }
    }

    /// When a message that arrives now is through the receiving queues, unless one is full.
    pub fn receive(&mut self, now_ns: u64, nic: &mut Nic, sender: usize, message: &[u8]) -> Option<u64> {
        let (bytes, fault_time_ns) = (message.len() + TAG_BYTES, self.fault_time_ns(now_ns));
        let from_another_city = self.links.city_of(sender) != self.city;
        let in_city_ns = if from_another_city {
            self.inward.admit(now_ns, bytes, self.links.wide_area_mbit_s(self.city, fault_time_ns))
        } else {
            Some(now_ns)
        };
        let neighbour = (!from_another_city).then_some(sender);
        let in_machine_ns =
            in_city_ns.and_then(|ns| Some(ns.max(self.shared_inward.admit(now_ns, nic, neighbour, bytes)?)));
        let received_ns =
            in_machine_ns.and_then(|ns| Some(ns.max(nic.inward.admit(now_ns, bytes, nic.inward_mbit_s)?)));
        nic.traffic.queue_drops += u64::from(received_ns.is_none());
        received_ns.map(|ns| if ns - now_ns < NEGLIGIBLE_WAIT_NS { now_ns } else { ns })
    }
}
