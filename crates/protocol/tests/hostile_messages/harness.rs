//! A small working network into which any bytes can be injected as messages. The fuzzer shares this file.
//!
//! Only a holder of the packet key could send them, so nodes may be misled. They must not panic, hang,
//! or send a datagram that is too long.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_protocol::{
    Batch, City, Config, Edge, EdgeHost, Frame, FrameRef, Intake, IntakeHost, MAX_DATAGRAM_BYTES, Network,
    Positions, PurgeId, Read, Refusal, Seat, Skip, Stored, TAG_BYTES, Tuning,
};
use larkspur_purge::{Purge, Time};

pub const INTAKES: usize = 3;
pub const NODES: usize = 6;
const CITIES: [&str; NODES] = ["north", "south", "west", "north", "north", "east"];
const START: Time = Time::from_nanos(100_000_000_000);
const TICK: Duration = Duration::from_millis(10);
const WARM_UP_TICKS: usize = 200;
const AFTERMATH_TICKS: usize = 60;
/// The version and the sender come before the kind.
const KIND_OFFSET: usize = 7;

pub fn address(node: usize) -> SocketAddr {
    ([127, 0, 0, 1], 1 + node as u16).into()
}

enum Node {
    Intake(Box<Intake>),
    Edge(Box<Edge>),
}

#[derive(Default)]
struct Host {
    sent: Vec<(usize, Vec<u8>)>,
    log: Vec<Frame>,
    is_writing: bool,
    reads: Vec<Read>,
    acknowledged: Option<PurgeId>,
    is_confirmed: bool,
    kinds_sent: BTreeSet<u8>,
}

impl Network for Host {
    fn send(&mut self, to: &[SocketAddr], message: &[u8]) {
        assert!(message.len() + TAG_BYTES <= MAX_DATAGRAM_BYTES, "a message of {} bytes", message.len());
        self.kinds_sent.extend(message.get(KIND_OFFSET));
        let nodes = (0..NODES).filter(|&node| to.contains(&address(node)));
        self.sent.extend(nodes.map(|node| (node, message.to_vec())));
    }
}

impl EdgeHost for Host {
    fn apply(&mut self, _: FrameRef<'_>, _: Time) {}

    fn invalidate_all(&mut self, _: Skip) {}

    fn confirm(&mut self, _: Time) {
        self.is_confirmed = true;
    }
}

impl IntakeHost for Host {
    fn write(&mut self, batch: Batch) {
        assert!(!std::mem::replace(&mut self.is_writing, true), "two batches at once");
        assert!(batch.frames.iter().all(|frame| usize::from(frame.stream) < INTAKES));
        self.log.extend(batch.frames);
    }

    fn read(&mut self, read: Read) {
        self.reads.push(read);
    }

    fn settle(&mut self, _: u64, outcome: Result<PurgeId, Refusal>) {
        self.acknowledged = outcome.ok().or(self.acknowledged);
    }
}

struct Cluster {
    nodes: Vec<(Node, Host)>,
    now: Time,
    ticks: u64,
    in_flight: VecDeque<(usize, Vec<u8>)>,
    cut_off: Option<usize>,
}

impl Cluster {
    fn new() -> Self {
        let node = |(node, city): (usize, &&str)| {
            let config = Config {
                address: address(node),
                city: City { name: (*city).into(), location: None },
                intakes: (0..INTAKES).map(address).collect(),
                seeds: Vec::new(),
                incarnation: 1000 + node as u64,
                tuning: Tuning::default(),
            };
            let seat = Seat { index: node as u8, trust_disks: false };
            let node = match node < INTAKES {
                true => Node::Intake(Box::new(Intake::new(config, seat, Stored::empty(INTAKES), START))),
                false => Node::Edge(Box::new(Edge::new(config, START))),
            };
            (node, Host::default())
        };
        let nodes = CITIES.iter().enumerate().map(node).collect();
        Self { nodes, now: START, ticks: 0, in_flight: VecDeque::new(), cut_off: None }
    }

    fn tick(&mut self) {
        (self.now, self.ticks) = (self.now + TICK, self.ticks + 1);
        let now = self.now;
        // Some loss, so that there is repair as well.
        for (index, (to, message)) in std::mem::take(&mut self.in_flight).into_iter().enumerate() {
            if Some(to) != self.cut_off && !(self.ticks + index as u64).is_multiple_of(11) {
                match &mut self.nodes[to] {
                    (Node::Intake(intake), host) => intake.handle_message(now, &message, host),
                    (Node::Edge(edge), host) => edge.handle_message(now, &message, host),
                }
            }
        }
        for (index, (node, host)) in self.nodes.iter_mut().enumerate() {
            match node {
                Node::Intake(intake) => {
                    if std::mem::take(&mut host.is_writing) {
                        intake.handle_synced(now, &Positions::zero(INTAKES));
                    }
                    for read in std::mem::take(&mut host.reads) {
                        let is_wanted = |frame: &&Frame| {
                            frame.stream == read.stream && frame.span().intersection(read.span).is_some()
                        };
                        intake.handle_read(now, read, host.log.iter().filter(is_wanted).cloned().collect());
                    }
                    if self.ticks % 12 == index as u64 * 4 {
                        intake.submit(now, self.ticks, &[Purge::from_bytes(self.ticks.to_le_bytes())], host);
                    }
                    intake.poll(now, host)
                }
                Node::Edge(edge) => edge.poll(now, host),
            };
            self.in_flight.extend(host.sent.drain(..));
        }
    }

    fn inject(&mut self, to: usize, message: &[u8]) {
        match &mut self.nodes[to] {
            (Node::Intake(intake), host) => intake.handle_message(self.now, message, host),
            (Node::Edge(edge), host) => edge.handle_message(self.now, message, host),
        }
    }

    fn report(&self) {
        for (node, host) in &self.nodes {
            match node {
                Node::Intake(intake) => {
                    drop((intake.status(self.now), host.acknowledged.map(|id| intake.receipt(self.now, id))))
                }
                Node::Edge(edge) => drop(edge.status(self.now)),
            }
        }
    }
}

/// Real inputs: for each node, a message of each kind and rough size that it was sent.
pub fn seeds() -> Vec<Vec<u8>> {
    let (mut cluster, mut seeds) = (Cluster::new(), BTreeMap::new());
    for tick in 0..WARM_UP_TICKS * 60 {
        if tick == WARM_UP_TICKS {
            assert!(cluster.nodes.iter().all(|(_, host)| host.is_confirmed || host.acknowledged.is_some()));
        }
        // An intake must forward, and then an edge must catch up from the logs.
        cluster.cut_off = match tick / WARM_UP_TICKS {
            2 => Some(0),
            4..55 => Some(NODES - 1),
            _ => None,
        };
        cluster.tick();
        for (to, message) in &cluster.in_flight {
            let input = || [&[*to as u8][..], &(message.len() as u16).to_le_bytes(), message].concat();
            seeds.entry((*to, message[KIND_OFFSET], message.len() / 32)).or_insert_with(input);
        }
    }
    seeds.into_values().collect()
}

/// The input is pieces of `[control][length: u16][message]`. Control picks the node, a wait before it,
/// and in the first piece whether the network is still starting. Returns the kinds of message that were sent.
pub fn check(mut input: &[u8]) -> BTreeSet<u8> {
    let mut cluster = Cluster::new();
    let mut pieces = Vec::new();
    while let [control, low, high, rest @ ..] = input {
        let length = usize::from(u16::from_le_bytes([*low, *high])).min(MAX_DATAGRAM_BYTES - TAG_BYTES);
        let message;
        (message, input) = rest.split_at(length.min(rest.len()));
        pieces.push((usize::from(*control), message));
    }
    let is_early = pieces.first().is_some_and(|(control, _)| control & 0x80 != 0);
    (0..if is_early { 2 } else { WARM_UP_TICKS }).for_each(|_| cluster.tick());
    for (control, message) in pieces {
        (0..control >> 5 & 3).for_each(|_| cluster.tick());
        cluster.inject(control % 32 % NODES, message);
    }
    (0..AFTERMATH_TICKS).for_each(|_| cluster.tick());
    cluster.report();
    cluster.nodes.into_iter().flat_map(|(_, host)| host.kinds_sent).collect()
}
