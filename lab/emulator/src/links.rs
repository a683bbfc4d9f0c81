//! Puts the world's link model between a node and its socket.
//!
//! The sender decides each datagram's fate. One for another city or another machine leaves at once, with its
//! delay in a header, and waits in the receiver: so it outlives its sender, and its real transit can count toward
//! that delay. It takes the patient lane if its delay outlasts a rest, so that a busy receiver is woken only when
//! it is due. Any other waits in the sender, where a single wake-up serves a relay's whole fan-out. The bulk thread's
//! never do, since it may not run again for a long time. Nor do those of a thread that has lately woken late, since
//! they would wait for a core once more than a deployed node's.

use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use larkspur_protocol::{BEAT, PATIENT_MARK, is_bulk, is_patient};
use larkspur_runtime::{SendBatch, Transport, boot_time};
use larkspur_service::files::FileWatch;
use larkspur_types::Time;
use larkspur_world::{Fault, HEADER_BYTES, LINK_MBIT_S, Links, ms_to_ns};
use rustc_hash::FxHashMap;

use crate::city_link::{CityLink, Direction, admit};
use crate::config::LabConfig;
use crate::delay_line::DelayLine;
use crate::gauges::{Count, Gauges, Lag, Readings};
use crate::header::Header;
use crate::schedule::{FOLLOW_INTERVAL, Faults, Map};

/// The model's clock starts this long before the schedule's zero, since nodes run before it does.
const LEAD_MS: f64 = 86_400_000.0;
/// How much longer the IPv6 header is than the IPv4 one that the model counts.
const IPV6_EXTRA_BYTES: usize = 20;

/// A node that wakes late enters the city's queue as of no longer ago than this. Otherwise the traffic that
/// other nodes have queued since would look like a backlog, and its datagrams would be dropped.
const LONGEST_BACKDATING_NS: u64 = 1_000_000;

/// A batch is stamped before the kernel sends it, and sending is the node's work, which transit must not hide. So
/// each stamp is later than the last by what it costs the simulator's machines to start a train, or to add to one.
const TRAIN_TIME: Duration = Duration::from_micros(9);
const SEGMENT_TIME: Duration = Duration::from_micros(1);

/// A network card spaces a run of datagrams without the processor. Waking for every few would charge a node for work
/// that it does not do when deployed, and break its trains up. So a run leaves with its last, up to this much late.
const RUN_WAIT: Duration = Duration::from_micros(500);
/// The same holds for a run that waits in its receiver. Its datagrams are this far apart at most: the time to send one
/// to each of a relay's children, and the jitter.
const RUN_GAP: Duration = Duration::from_micros(200);

/// A network card gathers a stream of datagrams for about so long before it interrupts.
const BULK_WAIT: Duration = Duration::from_micros(500);

/// A sender that releases a datagram this late holds none for [`CROWDED_FOR`].
const CROWDED_AFTER: Duration = Duration::from_millis(2);
const CROWDED_FOR: Duration = Duration::from_secs(1);

#[derive(Clone)]
enum Stage {
    BeforeCityQueue,
    /// It entered the city's queue so much after it was due to.
    Last {
        lateness: Duration,
    },
}

#[derive(Clone)]
pub(crate) struct EmulatedLinks {
    /// This node's place in the world.
    pub node: usize,
    nodes: FxHashMap<SocketAddr, u32>,
    node_count: usize,
    /// Peers with another IP address are on other machines.
    machine: IpAddr,
    absorb_transit: bool,
    gauges: Gauges,
    /// What this thread has yet to add to the gauges.
    readings: Readings,
    /// Where the headers are, in the batch, of the datagrams for other machines.
    unstamped: Vec<(usize, SocketAddr)>,
    healthy: Links,
    links: Links,
    zero: Time,
    faults_file: FileWatch,
    next_follow: Time,
    /// From the clock, no earlier than this turn began.
    last_read: Time,
    last_arrived: Time,
    random: fastrand::Rng,
    /// When it is free. Both threads send on it.
    own_link: Arc<AtomicU64>,
    is_for_bulk: bool,
    city_link: CityLink,
    outgoing: DelayLine<SocketAddr>,
    /// What is coming in, by whether it wakes a resting thread.
    prompt: DelayLine<Stage>,
    patient: DelayLine<Stage>,
    holding: bool,
    crowded_until: Time,
}

impl EmulatedLinks {
    pub fn open(map: &Path, lab: &LabConfig, address: SocketAddr) -> Result<Self> {
        let Map { world, addresses } = Map::read(map)?;
        let node_count = world.nodes().len();
        ensure!(addresses.len() == node_count, "{} needs one address for each node", map.display());
        let faults_file = FileWatch::new(&lab.faults);
        let faults = Faults::read(&lab.faults)?;
        let moved = || faults.moved.iter().find(|moved| moved.0 == address).map(|moved| moved.1);
        let node = (addresses.iter().position(|&listed| listed == address).or_else(moved))
            .with_context(|| format!("{address} is not in {}", map.display()))?;
        let healthy = Links::new(&world, lab.seed);
        let mut emulator = Self {
            node,
            nodes: addresses.into_iter().zip(0..).collect(),
            node_count,
            machine: address.ip(),
            absorb_transit: lab.absorb_transit,
            gauges: Gauges::open(map)?,
            readings: Readings::default(),
            unstamped: Vec::new(),
            links: healthy.clone(),
            healthy,
            zero: Time::ZERO,
            faults_file,
            next_follow: Time::ZERO,
            last_read: Time::ZERO,
            last_arrived: Time::ZERO,
            random: fastrand::Rng::new(),
            own_link: Arc::default(),
            is_for_bulk: false,
            city_link: CityLink::open(map, world.nodes()[node].city, world.cities().len())?,
            outgoing: DelayLine::new(),
            prompt: DelayLine::new(),
            patient: DelayLine::new(),
            holding: true,
            crowded_until: Time::ZERO,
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
        let mut sent_ns = admit(&self.own_link, real.as_nanos(), bytes, LINK_MBIT_S)?;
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

    fn enqueue(&mut self, batch: &mut SendBatch, to: SocketAddr, datagram: &[u8], header: Header) {
        let start = batch.bytes.len();
        let lane = match datagram {
            [mark, ..] if is_bulk(datagram) => *mark,
            _ if is_patient(datagram) || header.delay > BEAT => PATIENT_MARK,
            _ => 0,
        };
        Header { lane, ..header }.write(&mut batch.bytes);
        batch.bytes.extend_from_slice(datagram);
        batch.push(to, start..batch.bytes.len());
        if header.crosses_machines {
            self.unstamped.push((start, to));
            self.readings.add(Count::DatagramsSent, 1);
            self.readings.add(Count::BytesSent, datagram.len());
        }
    }

    /// What is left of the link's delay when a datagram from another machine arrives.
    fn delay_after_transit(&mut self, arrived: Time, header: Header) -> Duration {
        // Clocks err, so it can seem to arrive before it left. It then waits for that as well.
        let transit_us = self.gauges.stamp(arrived).wrapping_sub(header.stamp) as i32;
        let [transit, early] =
            [transit_us, transit_us.saturating_neg()].map(|us| Duration::from_micros(us.max(0) as u64));
        let (left, unabsorbed) = if self.absorb_transit {
            (header.delay.saturating_sub(transit) + early, transit.saturating_sub(header.delay))
        } else {
            (header.delay, transit)
        };
        let (whole, rest) = if header.crosses_cities {
            (Lag::TransitBetweenCities, Lag::UnabsorbedBetweenCities)
        } else {
            (Lag::TransitInCity, Lag::UnabsorbedInCity)
        };
        self.note(whole, transit);
        self.note(rest, unabsorbed);
        left
    }

    /// The gauges show what the machines add to the push.
    fn note(&mut self, lag: Lag, length: Duration) {
        if !self.is_for_bulk {
            self.readings.note(lag, length);
        }
    }

    fn note_taken(&mut self, datagram: &[u8], late: Duration) {
        self.note(if is_patient(datagram) { Lag::Resting } else { Lag::Waking }, late);
    }

    fn incoming(&mut self, datagram: &[u8]) -> &mut DelayLine<Stage> {
        if is_patient(datagram) { &mut self.patient } else { &mut self.prompt }
    }

    fn city_mbit_s(&self, real: Time) -> f64 {
        self.links.wide_area_mbit_s(self.links.city_of(self.node), self.model_ns(real))
    }
}

impl Transport for EmulatedLinks {
    fn for_bulk(&self) -> Box<dyn Transport> {
        Box::new(Self { is_for_bulk: true, random: fastrand::Rng::new(), ..self.clone() })
    }

    /// Takes up changes to the schedule.
    fn poll(&mut self, real: Time) {
        self.last_read = real;
        if real < self.next_follow {
            return;
        }
        self.next_follow = real + FOLLOW_INTERVAL;
        self.gauges.take(&mut self.readings);
        if self.faults_file.changed()
            && let Err(error) = Faults::read(&self.faults_file.path).and_then(|faults| self.adopt(faults))
        {
            tracing::error!(error = format!("{error:#}"), "keeping the old faults");
        }
        self.links.forget_ended(self.model_ns(real));
    }

    fn deadline(&self, is_resting: bool) -> Time {
        if self.is_for_bulk {
            return self.prompt.deadline() + BULK_WAIT;
        }
        let patient = if is_resting { Time::NEVER } else { self.patient.end_of_run(RUN_GAP, RUN_WAIT) };
        let run_ends = self.outgoing.last_deadline().min(self.outgoing.deadline() + RUN_WAIT);
        run_ends.min(self.prompt.end_of_run(RUN_GAP, RUN_WAIT)).min(patient)
    }

    fn send(&mut self, real: Time, to: &[SocketAddr], datagram: &[u8], batch: &mut SendBatch) {
        for &peer in to {
            // An address that is not on the map, such as that of an edge started by hand, has a perfect link.
            let Some(&node) = self.nodes.get(&peer) else {
                self.enqueue(batch, peer, datagram, Header::default());
                continue;
            };
            let wide = self.links.city_of(node as usize) != self.links.city_of(self.node);
            let crosses_machines = peer.ip() != self.machine;
            let may_hold = !self.is_for_bulk && real >= self.crowded_until;
            match self.delay(
                real,
                node as usize,
                wide,
                datagram.len() + usize::from(peer.is_ipv6()) * IPV6_EXTRA_BYTES,
            ) {
                Some(delay) if wide || !may_hold || (crosses_machines && self.absorb_transit) => {
                    let header =
                        Header { crosses_cities: wide, crosses_machines, delay, ..Header::default() };
                    self.enqueue(batch, peer, datagram, header);
                }
                Some(delay) => self.outgoing.push(real + delay, peer, datagram.to_vec()),
                None => {}
            }
        }
    }

    fn release_outgoing(&mut self, real: Time, batch: &mut SendBatch) {
        while let Some((due, peer, datagram)) =
            self.outgoing.pop(if self.holding { real } else { Time::NEVER })
        {
            self.readings.note(Lag::Sending, real - due);
            if real - due > CROWDED_AFTER {
                self.crowded_until = real + CROWDED_FOR;
            }
            let header = Header { crosses_machines: peer.ip() != self.machine, ..Header::default() };
            self.enqueue(batch, peer, &datagram, header);
        }
        let (mut leaves, mut last) = (real, None);
        for (start, to) in self.unstamped.drain(..) {
            leaves = leaves + if last.replace(to) == Some(to) { SEGMENT_TIME } else { TRAIN_TIME };
            Header::restamp(&mut batch.bytes[start..], self.gauges.stamp(leaves));
        }
    }

    fn stop_holding(&mut self) {
        self.holding = false;
    }

    /// The datagram without its header, unless it has yet to wait.
    fn receive<'a>(&mut self, arrived: Time, datagram: &'a [u8]) -> Option<(Time, &'a [u8])> {
        let Some((header, datagram)) = Header::split(datagram) else { return Some((arrived, datagram)) };
        let mut due = arrived + header.delay;
        if header.crosses_machines {
            self.readings.add(Count::BytesReceived, datagram.len());
            due = arrived + self.delay_after_transit(arrived, header);
        }
        // Only the gauges need to know how late it is, and one reading serves a train. But a reading of the clock costs
        // less than holding it does.
        let begins_train = std::mem::replace(&mut self.last_arrived, arrived) != arrived;
        if begins_train && !self.is_for_bulk || !header.crosses_cities && due > self.last_read {
            self.last_read = boot_time();
        }
        let real = self.last_read;
        if !header.crosses_cities && due <= real {
            self.note_taken(datagram, real - due);
            return Some((due, datagram));
        }
        let stage = if header.crosses_cities {
            Stage::BeforeCityQueue
        } else {
            Stage::Last { lateness: Duration::ZERO }
        };
        self.incoming(datagram).push(due, stage, datagram.to_vec());
        None
    }

    fn release_incoming(&mut self, real: Time) -> Option<(Time, Vec<u8>)> {
        loop {
            let is_patient_first = self.patient.deadline() <= self.prompt.deadline();
            let line = if is_patient_first { &mut self.patient } else { &mut self.prompt };
            let (due, stage, datagram) = line.pop(real)?;
            if let Stage::Last { lateness } = stage {
                self.note_taken(&datagram, real - due);
                return Some((due - lateness, datagram));
            }
            let entered_ns = due.as_nanos().max(real.as_nanos().saturating_sub(LONGEST_BACKDATING_NS));
            let lateness = Time::from_nanos(entered_ns) - due;
            match self
                .city_link
                .admit(Direction::In, entered_ns, datagram.len(), self.city_mbit_s(due))
                .map(Time::from_nanos)
            {
                Some(through) if through <= real => {
                    self.note_taken(&datagram, real - due);
                    return Some((through - lateness, datagram));
                }
                Some(through) => self.incoming(&datagram).push(through, Stage::Last { lateness }, datagram),
                None => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use larkspur_world::World;

    use super::*;

    /// When the receiver gets a datagram that took `transit` between machines whose clocks are an hour apart,
    /// and the least that the world allows, both from when it was sent.
    fn taken_after(to_same_city: bool, transit: Duration, absorb_transit: bool) -> [Duration; 2] {
        let (folder, world) = (tempfile::tempdir().unwrap(), World::open(None, Some(300)).unwrap());
        let city_of = |node: usize| world.nodes()[node].city;
        let peer = (1..).find(|&node| (city_of(node) == city_of(0)) == to_same_city).unwrap();
        let address = |node: usize| SocketAddr::from(([192, 0, 2, node.min(1) as u8], node as u16));
        let [mut sender, mut receiver] = [0, peer].map(|node| {
            let path = folder.path().join(node.to_string());
            Map { world: world.clone(), addresses: (0..307).map(address).collect() }.write(&path).unwrap();
            let lab =
                LabConfig { faults: folder.path().join("none"), absorb_transit, ..LabConfig::default() };
            EmulatedLinks::open(&path, &lab, address(node)).unwrap()
        });
        let (sent, hour, mut batch) = (boot_time(), Duration::from_secs(3600), SendBatch::default());
        receiver.gauges.set_offset_us(-(hour.as_micros() as i64));
        sender.send(sent, &[address(peer)], b"hello", &mut batch);
        sender.release_outgoing(sent, &mut batch);
        assert_eq!(receiver.receive(sent + hour + transit, &batch.bytes), None);
        let least = Duration::from_secs_f64(world.one_way_ms(city_of(0), city_of(peer)) / 1e3);
        [receiver.deadline(false) - (sent + hour), least]
    }

    #[test]
    fn after_a_late_release_datagrams_wait_in_their_receiver_for_the_whole_delay() {
        let (folder, world) = (tempfile::tempdir().unwrap(), World::open(None, Some(300)).unwrap());
        let peer = (1..).find(|&node| world.nodes()[node].city == world.nodes()[0].city).unwrap();
        let (address, path) =
            (|node| SocketAddr::from(([127, 0, 0, 1], node as u16)), folder.path().join("map"));
        let city = world.nodes()[0].city;
        let least = Duration::from_secs_f64(world.one_way_ms(city, city) / 1e3);
        Map { world, addresses: (0..307).map(address).collect() }.write(&path).unwrap();
        let lab = LabConfig { faults: folder.path().join("none"), ..LabConfig::default() };
        let [mut sender, mut receiver] =
            [0, peer].map(|it| EmulatedLinks::open(&path, &lab, address(it)).unwrap());
        let sent_at_once = |sender: &mut EmulatedLinks, real| {
            let mut batch = SendBatch::default();
            sender.send(real, &[address(peer)], b"hello", &mut batch);
            batch.bytes
        };
        let start = boot_time() + Duration::from_secs(3600);
        assert!(sent_at_once(&mut sender, start).is_empty());
        let late = start + 2 * CROWDED_AFTER;
        sender.release_outgoing(late, &mut SendBatch::default());
        assert_eq!(receiver.receive(late, &sent_at_once(&mut sender, late)), None);
        assert!(receiver.deadline(false) >= late + least);
        assert!(sent_at_once(&mut sender, late + CROWDED_FOR).is_empty());
    }

    #[test]
    fn real_transit_counts_toward_the_delay_and_never_shortens_it() {
        let slack = Duration::from_micros(200);
        for to_same_city in [false, true] {
            for transit in [0, 50, 3_000, 500_000].map(Duration::from_micros) {
                let [taken, least] = taken_after(to_same_city, transit, true);
                assert!((least.max(transit)..least.max(transit) + slack).contains(&taken), "{taken:?}");
            }
        }
        let transit = Duration::from_millis(3);
        let [taken, least] = taken_after(false, transit, false);
        assert!(taken >= least + transit);
    }
}
