//! A region that lacks a backlog, and the far logs that hold it. Links lose a tenth, and each host has one of 1 Gbit/s.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use larkspur_catch_up::{
    CHUNK_FRAMES, Chunk, ChunkName, NodeView, Outlet, SpoolJob, StreamView, Surroundings, Swarm,
    SwarmMessage, SwarmSettings, VIEW_INTERVAL,
};
use larkspur_transport::{Blob, Received, TransferLimits};
use larkspur_types::Time;
use larkspur_types::position::Position;
use larkspur_types::span::SpanSet;

pub const CHUNKS: u64 = 200;
pub const CHUNK_BYTES: usize = 100_000;
const LOGS: usize = 2;
const STEP: Duration = Duration::from_millis(1);

pub struct Node {
    pub address: SocketAddr,
    /// `None` for a log.
    pub city: Option<usize>,
    pub is_feeder: bool,
    /// It gets a core only once in so many milliseconds, on average.
    pub turn_ms: usize,
    /// When it had everything.
    pub done: Option<Duration>,
    /// A server offers none of what it holds from the start.
    pub held: SpanSet,
    swarm: Swarm,
    spool: BTreeMap<u64, Bytes>,
    due: Time,
}

pub struct Packet {
    pub from: usize,
    pub to: usize,
    pub message: SwarmMessage,
    pub bytes: Vec<u8>,
}

/// Changes a packet, and says how much later it arrives, if at all.
type Trouble = Box<dyn FnMut(Duration, &mut Packet) -> Option<Duration>>;

pub struct Region {
    pub nodes: Vec<Node>,
    /// The bytes of pieces that have arrived, by sender and receiver.
    pub carried: BTreeMap<(usize, usize), usize>,
    /// One way.
    pub to_logs_ms: u64,
    trouble: Trouble,
    chunks: u64,
    chunk_bytes: usize,
    most_steps: u32,
}

#[derive(Default)]
struct Sent(Vec<(SocketAddr, SwarmMessage, Vec<u8>)>);

impl Outlet for Sent {
    fn send(&mut self, to: SocketAddr, message: SwarmMessage, bytes: &[u8]) {
        self.0.push((to, message, bytes.to_vec()));
    }
}

fn chunk(name: ChunkName, blob: Blob) -> Chunk {
    Chunk { stream: name.stream, span: name.whole(), blob }
}

impl Region {
    /// The first server of each city's first two hosts is a feeder. The logs are the first nodes.
    pub fn new(cities: u8, hosts: u8, servers_on_a_host: u16) -> Self {
        let node = |address: SocketAddr, city: Option<usize>, is_feeder| {
            let (limits, is_intake) =
                (TransferLimits { piece_bytes: 1150, blob_bytes: CHUNK_BYTES }, city.is_none());
            let settings = SwarmSettings {
                address,
                is_intake,
                limits,
                fetching_mbit_s: 850,
                sending_mbit_s: 500,
                seed: 0,
            };
            let held = SpanSet::through(Position(if is_intake { CHUNKS * CHUNK_FRAMES } else { 0 }));
            let (swarm, spool) = (Swarm::new(settings), BTreeMap::new());
            Node { address, city, is_feeder, turn_ms: 1, done: None, swarm, held, spool, due: Time::ZERO }
        };
        let mut nodes =
            Vec::from_iter((0..LOGS as u8).map(|log| node(([10, 255, log, 1], 1).into(), None, false)));
        for (city, host) in (0..cities).flat_map(|city| (0..hosts).map(move |host| (city, host))) {
            let server =
                |port| node(([10, city, host, 1], port).into(), Some(city.into()), host < 2 && port == 0);
            nodes.extend((0..servers_on_a_host).map(server));
        }
        Self {
            nodes,
            carried: BTreeMap::new(),
            to_logs_ms: 40,
            trouble: Box::new(|_, _| Some(Duration::ZERO)),
            chunks: CHUNKS,
            chunk_bytes: CHUNK_BYTES,
            most_steps: 30_000,
        }
    }

    /// The backlog is so many tiny chunks instead, and may take ten minutes.
    pub fn with_long_backlog(mut self, chunks: u64) -> Self {
        for log in &mut self.nodes[..LOGS] {
            log.held = SpanSet::through(Position(chunks * CHUNK_FRAMES));
        }
        Self { chunks, chunk_bytes: 100, most_steps: 600_000, ..self }
    }

    pub fn with(self, trouble: impl FnMut(Duration, &mut Packet) -> Option<Duration> + 'static) -> Self {
        Self { trouble: Box::new(trouble), ..self }
    }

    fn one_way(&self, one: &Node, other: &Node) -> Duration {
        Duration::from_millis(match (one.city, other.city) {
            (Some(one), Some(other)) if one == other => 0,
            (Some(_), Some(_)) => 10,
            _ => self.to_logs_ms,
        })
    }

    fn view(&self, node: &Node) -> NodeView {
        let others = || self.nodes.iter().filter(|other| other.address != node.address);
        let sites = others().filter(|it| it.is_feeder || it.city.is_none());
        let around = Surroundings {
            feeders: others()
                .filter(|it| it.is_feeder && it.city == node.city)
                .map(|it| it.address)
                .collect(),
            sites: (node.is_feeder || node.city.is_none())
                .then(|| sites.map(|site| (site.address, 2 * self.one_way(node, site) + STEP)).collect()),
            intakes: others().filter(|it| it.city.is_none()).map(|it| it.address).collect(),
            ..Surroundings::default()
        };
        let (end, discarded) =
            (Position(self.chunks * CHUNK_FRAMES), node.city.is_none().then_some(Position(0)));
        let stream = StreamView {
            held: node.held.clone(),
            floor: discarded.unwrap_or(end),
            discarded,
            gone: Position(0),
        };
        NodeView {
            streams: vec![stream],
            target: Some([end].into_iter().collect()),
            around,
            ..NodeView::default()
        }
    }

    /// Runs until all nodes but the `excused` have everything, and returns how long that took.
    pub fn run(&mut self, excused: &[usize]) -> Duration {
        let blob = Blob::new(vec![7; self.chunk_bytes].into());
        let numbers =
            BTreeMap::from_iter(self.nodes.iter().zip(0..).map(|(node, number)| (node.address, number)));
        let (mut random, mut links) = (fastrand::Rng::with_seed(1), BTreeMap::new());
        let mut under_way = BTreeMap::<(usize, Duration), Vec<Packet>>::new();
        let mut timers = vec![[Duration::ZERO; 2]; self.nodes.len()];
        for elapsed in (1..self.most_steps).map(|step| STEP * step) {
            let now = Time::ZERO + elapsed;
            for (number, [next_turn, next_view]) in timers.iter_mut().enumerate() {
                if elapsed < *next_turn {
                    continue;
                }
                *next_turn = elapsed + STEP * random.usize(1..2 * self.nodes[number].turn_ms) as u32;
                // Nodes learn that they are behind up to 100 ms apart.
                let learns = Duration::from_millis(1 + number as u64 * 37 % 100);
                let view = (elapsed >= *next_view).then(|| self.view(&self.nodes[number]));
                if view.is_some() {
                    *next_view = if elapsed < learns { learns } else { elapsed + VIEW_INTERVAL };
                }
                let come = under_way.extract_if((number, Duration::ZERO)..=(number, elapsed), |_, _| true);
                let packets = Vec::from_iter(
                    come.flat_map(|((_, came), all)| all.into_iter().map(move |it| (came, it))),
                );
                if view.is_none() && packets.is_empty() && self.nodes[number].due > now {
                    continue;
                }
                let mut sent = Sent::default();
                for (came, Packet { from, message, bytes, .. }) in packets {
                    *self.carried.entry((from, number)).or_default() += bytes.len();
                    let received = Received {
                        came: Time::ZERO + came,
                        from: self.nodes[from].address,
                        header: message,
                        bytes: &bytes,
                    };
                    let node = &mut self.nodes[number];
                    if let Some(chunk) =
                        node.swarm.handle_message(received, |name, blob| Some(chunk(name, blob)), &mut sent)
                    {
                        node.swarm.note_delivery(&chunk);
                        node.held.insert(chunk.span);
                    }
                }
                let node = &mut self.nodes[number];
                if let Some(view) = view {
                    node.swarm.set_view(
                        now,
                        NodeView { target: view.target.filter(|_| elapsed >= learns), ..view },
                    );
                }
                node.turn(now, &blob, &mut sent);
                node.done =
                    node.done.or((node.held.prefix().0 == self.chunks * CHUNK_FRAMES).then_some(elapsed));
                for (to, message, bytes) in sent.0 {
                    let mut packet = Packet { from: number, to: numbers[&to], message, bytes };
                    let (sender, receiver) = (&self.nodes[number], &self.nodes[packet.to]);
                    let mut leaves = elapsed;
                    if sender.address.ip() != to.ip() {
                        let free_at = links.entry(sender.address.ip()).or_insert(elapsed);
                        *free_at =
                            elapsed.max(*free_at) + Duration::from_nanos(8) * packet.bytes.len() as u32;
                        leaves = *free_at;
                    }
                    if let Some(delay) = (self.trouble)(elapsed, &mut packet).filter(|_| random.u8(..10) > 0)
                    {
                        let arrives = leaves + self.one_way(sender, receiver) + delay + STEP / 4;
                        under_way.entry((packet.to, arrives)).or_default().push(packet);
                    }
                }
            }
            if self
                .nodes
                .iter()
                .zip(0..)
                .all(|(node, number)| node.done.is_some() || excused.contains(&number))
            {
                return elapsed;
            }
        }
        panic!("they are not done: {:?}", Vec::from_iter(self.nodes.iter().map(|node| node.done)));
    }

    /// How many copies of the backlog went from some nodes to others.
    pub fn copies(&self, is_counted: impl Fn(&Node, &Node) -> bool) -> f64 {
        let counted =
            self.carried.iter().filter(|((from, to), _)| is_counted(&self.nodes[*from], &self.nodes[*to]));
        counted.map(|(_, &bytes)| bytes as f64).sum::<f64>()
            / (self.chunks as usize * self.chunk_bytes) as f64
    }
}

impl Node {
    fn turn(&mut self, now: Time, blob: &Blob, sent: &mut Sent) {
        self.due = self.swarm.poll(now, sent, |_| now);
        while let Some(name) = self.swarm.take_read() {
            self.swarm.handle_read(now, name, Some(&chunk(name, blob.clone())));
            self.due = now;
        }
        while let Some(job) = self.swarm.take_spool_job() {
            match job {
                SpoolJob::Write { offset, bytes } => _ = self.spool.insert(offset, bytes),
                SpoolJob::Read { offset, .. } => {
                    self.swarm.handle_spool_read(now, offset, self.spool[&offset].clone())
                }
                SpoolJob::Clear => self.spool.clear(),
            }
            self.due = now;
        }
    }
}
