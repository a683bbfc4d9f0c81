//! Puts the world's link model between a node and its socket.
//!
//! The sender decides each datagram's fate. One for another city leaves at once, with its delay in a
//! header, and waits in the receiver: so it outlives its sender, and no two clocks are compared. It takes the
//! patient lane if its delay outlasts a rest, so that a busy receiver is woken only when it is due.
//! One for the same city waits in the sender, where a single wake-up serves a relay's whole fan-out.

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use larkspur_protocol::{BEAT, PATIENT_MARK, is_patient};
use larkspur_runtime::{Batch, Transport};
use larkspur_service::files::Watch;
use larkspur_types::Time;
use larkspur_world::{Fault, HEADER_BYTES, LINK_MBIT_S, Links, Queue, ms_to_ns};
use rustc_hash::FxHashMap;

use crate::city_link::{CityLink, Direction};
use crate::delay_line::DelayLine;
use crate::schedule::{FOLLOW_INTERVAL, Faults, Map};

/// The model's clock starts this long before the schedule's zero, since nodes run before it does.
const LEAD_MS: f64 = 86_400_000.0;
/// How much longer the IPv6 header is than the IPv4 one that the model counts.
const IPV6_EXTRA_BYTES: usize = 20;

/// A node that wakes late enters the city's queue as of no longer ago than this. Otherwise the traffic that
/// other nodes have queued since would look like a backlog, and its datagrams would be dropped.
const LONGEST_BACKDATING_NS: u64 = 1_000_000;

/// A byte that chooses the receiver's lane, and the microseconds still to wait.
type Header = [u8; 5];

enum Stage {
    OnTheWire,
    InCityQueue,
}

pub(crate) struct EmulatedLinks {
    /// This node's place in the world.
    pub node: usize,
    nodes: FxHashMap<SocketAddr, u32>,
    node_count: usize,
    healthy: Links,
    links: Links,
    zero: Time,
    faults_file: Watch,
    next_follow: Time,
    random: fastrand::Rng,
    own_link: Queue,
    city_link: CityLink,
    outgoing: DelayLine<SocketAddr>,
    /// What is coming in, by whether it wakes a resting thread.
    prompt: DelayLine<Stage>,
    patient: DelayLine<Stage>,
    holding: bool,
}

impl EmulatedLinks {
    pub fn open(map: &Path, faults: &Path, seed: u64, address: SocketAddr) -> Result<Self> {
        let Map { world, addresses } = Map::read(map)?;
        let node_count = world.nodes().len();
        ensure!(addresses.len() == node_count, "{} needs one address for each node", map.display());
        let faults_file = Watch::new(faults);
        let faults = Faults::read(faults)?;
        let moved = || faults.moved.iter().find(|moved| moved.0 == address).map(|moved| moved.1);
        let node = (addresses.iter().position(|&listed| listed == address).or_else(moved))
            .with_context(|| format!("{address} is not in {}", map.display()))?;
        let healthy = Links::new(&world, seed);
        let mut emulator = Self {
            node,
            nodes: addresses.into_iter().zip(0..).collect(),
            node_count,
            links: healthy.clone(),
            healthy,
            zero: Time::ZERO,
            faults_file,
            next_follow: Time::ZERO,
            random: fastrand::Rng::new(),
            own_link: Queue::default(),
            city_link: CityLink::open(map, world.nodes()[node].city, world.cities().len())?,
            outgoing: DelayLine::new(),
            prompt: DelayLine::new(),
            patient: DelayLine::new(),
            holding: true,
        };
        emulator.adopt(faults)?;
        Ok(emulator)
    }

    fn adopt(&mut self, Faults { zero, links: faults, moved, .. }: Faults) -> Result<()> {
        let mut links = self.healthy.clone();
        for fault in faults {
            links.add(&Fault { at_ms: fault.at_ms + LEAD_MS, ..fault })?;
        }
        ensure!(moved.iter().all(|&(_, node)| node < self.node_count), "a moved node is not in the world");
        self.nodes.extend(moved.into_iter().map(|(address, node)| (address, node as u32)));
        (self.links, self.zero) = (links, zero);
        Ok(())
    }

    fn model_ns(&self, real: Time) -> u64 {
        (real.as_nanos() + ms_to_ns(LEAD_MS)).saturating_sub(self.zero.as_nanos())
    }

    fn delay(&mut self, real: Time, to: usize, wide: bool, bytes: usize) -> Option<Duration> {
        let mut sent_ns = self.own_link.admit(real.as_nanos(), bytes, LINK_MBIT_S)?;
        if wide {
            // Both queues are entered now, because a shared queue must see time in order.
            sent_ns = sent_ns.max(self.city_link.admit(
                Direction::Out,
                real.as_nanos(),
                bytes,
                self.city_mbit_s(real),
            )?);
        }
        let transit_ns =
            self.links.transit(self.node, to, bytes + HEADER_BYTES, self.model_ns(real), &mut self.random)?;
        Some(Duration::from_nanos(sent_ns - real.as_nanos() + transit_ns))
    }

    fn incoming(&mut self, datagram: &[u8]) -> &mut DelayLine<Stage> {
        if is_patient(datagram) { &mut self.patient } else { &mut self.prompt }
    }

    fn city_mbit_s(&self, real: Time) -> f64 {
        self.links.wide_area_mbit_s(self.links.city_of(self.node), self.model_ns(real))
    }
}

impl Transport for EmulatedLinks {
    /// Takes up changes to the schedule.
    fn poll(&mut self, real: Time) {
        if real < self.next_follow {
            return;
        }
        self.next_follow = real + FOLLOW_INTERVAL;
        if self.faults_file.changed()
            && let Err(error) = Faults::read(&self.faults_file.path).and_then(|faults| self.adopt(faults))
        {
            tracing::error!(error = format!("{error:#}"), "keeping the old faults");
        }
        self.links.forget_ended(self.model_ns(real));
    }

    fn deadline(&self, is_resting: bool) -> Time {
        let patient = if is_resting { Time::NEVER } else { self.patient.deadline() };
        self.outgoing.deadline().min(self.prompt.deadline()).min(patient)
    }

    fn send(&mut self, real: Time, to: &[SocketAddr], datagram: &[u8], batch: &mut Batch) {
        for &peer in to {
            // An address that is not on the map, such as that of an edge started by hand, has a perfect link.
            let Some(&node) = self.nodes.get(&peer) else {
                enqueue(batch, peer, datagram, Duration::ZERO);
                continue;
            };
            let wide = self.links.city_of(node as usize) != self.links.city_of(self.node);
            match self.delay(
                real,
                node as usize,
                wide,
                datagram.len() + usize::from(peer.is_ipv6()) * IPV6_EXTRA_BYTES,
            ) {
                Some(delay) if wide => enqueue(batch, peer, datagram, delay),
                Some(delay) => self.outgoing.push(real + delay, peer, datagram.to_vec()),
                None => {}
            }
        }
    }

    fn release_outgoing(&mut self, real: Time, batch: &mut Batch) {
        while let Some((_, peer, datagram)) = self.outgoing.pop(if self.holding { real } else { Time::NEVER })
        {
            enqueue(batch, peer, &datagram, Duration::ZERO);
        }
    }

    fn stop_holding(&mut self) {
        self.holding = false;
    }

    /// The datagram without its header, unless it has yet to wait.
    fn receive<'a>(&mut self, arrived: Time, datagram: &'a [u8]) -> Option<&'a [u8]> {
        let Some((&[_, delay_us @ ..], datagram)): Option<(&Header, _)> = datagram.split_first_chunk() else {
            return Some(datagram);
        };
        let delay = Duration::from_micros(u32::from_le_bytes(delay_us).into());
        if delay.is_zero() {
            return Some(datagram);
        }
        self.incoming(datagram).push(arrived + delay, Stage::OnTheWire, datagram.to_vec());
        None
    }

    fn release_incoming(&mut self, real: Time) -> Option<Vec<u8>> {
        loop {
            let is_patient_first = self.patient.deadline() <= self.prompt.deadline();
            let line = if is_patient_first { &mut self.patient } else { &mut self.prompt };
            let (due, stage, datagram) = line.pop(real)?;
            let Stage::OnTheWire = stage else { return Some(datagram) };
            let entered_ns = due.as_nanos().max(real.as_nanos().saturating_sub(LONGEST_BACKDATING_NS));
            match self
                .city_link
                .admit(Direction::In, entered_ns, datagram.len(), self.city_mbit_s(due))
                .map(Time::from_nanos)
            {
                Some(through) if through <= real => return Some(datagram),
                Some(through) => self.incoming(&datagram).push(through, Stage::InCityQueue, datagram),
                None => {}
            }
        }
    }
}

fn enqueue(batch: &mut Batch, to: SocketAddr, datagram: &[u8], delay: Duration) {
    let start = batch.bytes.len();
    batch.bytes.push(if is_patient(datagram) || delay > BEAT { PATIENT_MARK } else { 0 });
    batch.bytes.extend_from_slice(&u32::try_from(delay.as_micros()).unwrap_or(u32::MAX).to_le_bytes());
    batch.bytes.extend_from_slice(datagram);
    batch.push(to, start..batch.bytes.len());
}
