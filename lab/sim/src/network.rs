//! Carries datagrams between machines, through the world's links and queues.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::{AddAssign, Sub};
use std::sync::Arc;

use larkspur_protocol::{MAX_DATAGRAM_BYTES, TAG_BYTES, message_kind};
use larkspur_types::work::Work;
use larkspur_world::{HEADER_BYTES, LINK_MBIT_S, Links, Queue};
use rustc_hash::FxHashMap;

use crate::cores::Share;
use crate::cpu::Cpu;
use crate::event::{Event, EventKind, EventQueue, Input};
use crate::probe::LinkLog;
use crate::shards::{HOP_NS, LEAST_DELAY_NS, Place};

const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
/// A machine that replaces another has the next port, which to the protocol is a new address.
pub const FIRST_PORT: u16 = 7000;
const PORTS_OF_A_SERVER: u16 = 1000;
const SERVERS_ON_AN_ADDRESS: usize = 50;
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
    /// Datagrams from or to this machine that met a full queue of its own.
    pub queue_drops: u64,
}

impl Traffic {
    fn combine(self, other: Self, operation: fn(u64, u64) -> u64) -> Self {
        Self {
            datagrams_sent: operation(self.datagrams_sent, other.datagrams_sent),
            bytes_sent: operation(self.bytes_sent, other.bytes_sent),
            datagrams_received: operation(self.datagrams_received, other.datagrams_received),
            bytes_received: operation(self.bytes_received, other.bytes_received),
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

/// How a datagram came: the time that it spent in the sending side's queues, on the wire, and in the receiving side's.
#[derive(Clone, Copy, Default)]
pub struct Transit {
    pub sender: u32,
    pub outward_us: u32,
    pub wire_us: u32,
    pub inward_us: u32,
}

/// A datagram that has left its machine.
pub struct Passage {
    sender: u32,
    node: usize,
    port: u16,
    message: Arc<[u8]>,
    /// When its thread had sent it.
    ready_ns: u64,
    /// When it was through its machine's queues, and once it has left its city, through that one's too.
    sent_ns: u64,
    /// There is none if it will be lost.
    transit_ns: Option<u64>,
}

/// One shard's part of the network.
pub struct CityNetwork<'run> {
    pub city: usize,
    pub place: Place,
    places: &'run [Place],
    /// What it has put on its city's wide-area link, with UDP and IP headers.
    pub wide_area_bytes: u64,
    /// The same by kind of message, of what its own machines offered to that link.
    pub wide_area_kinds: FxHashMap<&'static str, u64>,
    /// What other cities offered to it, if the city is watched.
    pub inward_kinds: Option<FxHashMap<&'static str, u64>>,
    /// Datagrams that met that link's queues full.
    pub queue_drops: u64,
    /// Only for the probe.
    pub log: Option<LinkLog>,
    pub links: Links,
    /// The true time that is zero to `links`.
    pub faults_start_ns: u64,
    random: fastrand::Rng,
    outward: Queue,
    inward: Queue,
    shared_outward: SharedLinks,
    shared_inward: SharedLinks,
    /// Datagrams for other shards, handed over whenever this one stops.
    pub departures: Vec<Event>,
}

impl<'run> CityNetwork<'run> {
    /// For the shard that has `node`.
    pub fn new(node: usize, places: &'run [Place], links: Links, seed: u64) -> Self {
        let (outward, inward, shared_outward, shared_inward, departures) = Default::default();
        let random = fastrand::Rng::with_seed(seed);
        Self {
            city: links.city_of(node),
            place: places[node],
            places,
            wide_area_bytes: 0,
            wide_area_kinds: FxHashMap::default(),
            inward_kinds: None,
            queue_drops: 0,
            log: None,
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

    /// The log, with the second of the load.
    fn log(&mut self, now_ns: u64) -> Option<(&mut LinkLog, u64)> {
        let second = self.fault_time_ns(now_ns) / 1_000_000_000;
        Some((self.log.as_mut()?, second))
    }

    /// Takes a message before it is cut into fragments.
    pub fn log_message(&mut self, now_ns: u64, to: &[SocketAddr], message: &[u8], intakes: usize) {
        let second = self.fault_time_ns(now_ns) / 1_000_000_000;
        let Some(log) = &mut self.log else { return };
        let nodes =
            to.iter().filter_map(|&address| node_at(address)).filter(|&node| node < self.places.len());
        let cities = nodes.map(|node| self.links.city_of(node)).filter(|&city| city != self.city);
        log.note_message(second, self.city, cities, message, intakes);
    }

    fn count_drop(&mut self, now_ns: u64, is_inward: bool) {
        self.queue_drops += 1;
        let city = self.city;
        self.log(now_ns).into_iter().for_each(|(log, second)| log.note_drop(second, city, is_inward));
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
        let kind = std::cell::LazyCell::new(|| message_kind(&message).unwrap_or("Fragment"));
        Work::SealedDatagram.count(to.len().min(1));
        for &address in to {
            let ready_ns = cpu.send(now_ns, address, bytes);
            nic.traffic.datagrams_sent += 1;
            nic.traffic.bytes_sent += bytes as u64;
            let Some((node, port)) = resolve(address).filter(|&(node, _)| node < self.places.len()) else {
                continue;
            };
            let neighbour = (self.links.city_of(node) == self.city).then_some(node);
            let cities = [self.city, self.links.city_of(node)];
            if let Some((log, second)) = self.log(now_ns).filter(|_| neighbour.is_none()) {
                log.note_packet(second, cities, bytes + HEADER_BYTES);
            }
            let sent_ns = (nic.outward.admit(ready_ns, bytes, LINK_MBIT_S))
                .and_then(|ns| Some(ns.max(self.shared_outward.admit(now_ns, nic, neighbour, bytes)?)));
            let Some(sent_ns) = sent_ns else {
                nic.traffic.queue_drops += 1;
                continue;
            };
            if neighbour.is_none() {
                *self.wide_area_kinds.entry(*kind).or_default() += (bytes + HEADER_BYTES) as u64;
            }
            let transit_ns =
                self.links.transit(nic.node, node, bytes + HEADER_BYTES, fault_time_ns, &mut self.random);
            let (sender, message) = (nic.node as u32, message.clone());
            let passage = Passage { sender, node, port, message, ready_ns, sent_ns, transit_ns };
            match (neighbour, transit_ns, self.place.gateway) {
                (Some(_), Some(transit_ns), _) => self.arrive(sent_ns + transit_ns, passage, events),
                (Some(_), None, _) => {}
                (None, _, Some(gateway)) => self.hop(now_ns + HOP_NS, gateway, passage, events),
                (None, _, None) => self.leave_city(now_ns, 0, passage, events),
            }
        }
    }

    /// Costs both threads what [`Self::send`] does, and meets the same loss and delay, but takes no room on any link.
    /// Only the `intakes` get it. No MTU drops it, since a real host would cut it into fragments.
    pub fn send_past_queues(
        &mut self,
        now_ns: u64,
        (nic, cpu): (&mut Nic, &mut Cpu),
        to: &[SocketAddr],
        intakes: usize,
        message: &[u8],
        events: &mut EventQueue,
    ) {
        let (bytes, fault_time_ns) = (message.len() + TAG_BYTES, self.fault_time_ns(now_ns));
        let message: Arc<[u8]> = message.into();
        Work::SealedDatagram.count(to.len().min(1));
        for &address in to {
            let ready_ns = cpu.send(now_ns, address, bytes);
            let Some(node) = node_at(address).filter(|&node| node < intakes && node != nic.node) else {
                continue;
            };
            if let Some(transit_ns) =
                self.links.transit(nic.node, node, HEADER_BYTES, fault_time_ns, &mut self.random)
            {
                let at_ns = ready_ns + transit_ns.max(LEAST_DELAY_NS);
                let input = Input::Message(message.clone(), Transit::default(), at_ns);
                self.departures.push(events.source.event(at_ns, node, EventKind::Input(input)));
            }
        }
    }

    /// Takes a datagram from or for another part of the city through the city's queues.
    pub fn pass(&mut self, now_ns: u64, passage: Passage, events: &mut EventQueue) {
        if self.links.city_of(passage.node) != self.city {
            self.leave_city(now_ns, HOP_NS, passage, events);
        } else if let Some(entered_ns) = self.enter_city(now_ns, &passage.message) {
            self.arrive(entered_ns + HOP_NS, passage, events);
        }
    }

    /// The city's queue is entered now, because it must see the times of all its machines in order.
    #[inline]
    fn leave_city(&mut self, now_ns: u64, late_ns: u64, mut passage: Passage, events: &mut EventQueue) {
        let bytes = passage.message.len() + TAG_BYTES;
        let mbit_s = self.links.wide_area_mbit_s(self.city, self.fault_time_ns(now_ns));
        let Some(left_ns) = self.outward.admit(now_ns, bytes, mbit_s) else {
            return self.count_drop(now_ns, false);
        };
        self.wide_area_bytes += (bytes + HEADER_BYTES) as u64;
        let Some(transit_ns) = passage.transit_ns else { return };
        passage.sent_ns = passage.sent_ns.max(left_ns - late_ns);
        let at_ns = passage.sent_ns + transit_ns.max(LEAST_DELAY_NS);
        match self.places[passage.node].gateway {
            Some(gateway) => self.hop(at_ns - HOP_NS, gateway, passage, events),
            None => self.arrive(at_ns, passage, events),
        }
    }

    #[inline]
    fn enter_city(&mut self, now_ns: u64, message: &[u8]) -> Option<u64> {
        let bytes = message.len() + TAG_BYTES;
        if let Some(kinds) = &mut self.inward_kinds {
            *kinds.entry(message_kind(message).unwrap_or("Fragment")).or_default() +=
                (bytes + HEADER_BYTES) as u64;
        }
        let mbit_s = self.links.wide_area_mbit_s(self.city, self.fault_time_ns(now_ns));
        let entered_ns = self.inward.admit(now_ns, bytes, mbit_s);
        if entered_ns.is_none() {
            self.count_drop(now_ns, true);
        }
        entered_ns
    }

    fn hop(&mut self, at_ns: u64, gateway: u32, passage: Passage, events: &mut EventQueue) {
        self.departures.push(events.source.event(
            at_ns,
            gateway as usize,
            EventKind::Passage(passage.into()),
        ));
    }

    #[inline]
    fn arrive(&mut self, at_ns: u64, passage: Passage, events: &mut EventQueue) {
        let Passage { sender, node, port, message, ready_ns, sent_ns, transit_ns } = passage;
        let (wire_ns, us) = (transit_ns.unwrap_or(0), |ns: u64| (ns / 1000) as u32);
        let [outward_us, wire_us, inward_us] =
            [sent_ns - ready_ns, wire_ns, at_ns.saturating_sub(sent_ns + wire_ns)].map(us);
        let transit = Transit { sender, outward_us, wire_us, inward_us };
        let event = events.source.event(at_ns, node, EventKind::Arrival { port, transit, message });
        if self.places[node].shard == self.place.shard {
            events.add(event)
        } else {
            self.departures.push(event)
        }
    }

    /// When a message that arrives now is through the receiving queues, unless one is full.
    pub fn receive(&mut self, now_ns: u64, nic: &mut Nic, sender: usize, message: &[u8]) -> Option<u64> {
        let bytes = message.len() + TAG_BYTES;
        let neighbour = (self.links.city_of(sender) == self.city).then_some(sender);
        let is_in_city = neighbour.is_some() || self.place.gateway.is_some();
        let in_city_ns = if is_in_city { now_ns } else { self.enter_city(now_ns, message)? };
        let received_ns = (self.shared_inward.admit(now_ns, nic, neighbour, bytes)).and_then(|ns| {
            Some(ns.max(in_city_ns).max(nic.inward.admit(now_ns, bytes, nic.inward_mbit_s)?))
        });
        nic.traffic.queue_drops += u64::from(received_ns.is_none());
        received_ns.map(|ns| if ns - now_ns < NEGLIGIBLE_WAIT_NS { now_ns } else { ns })
    }
}
