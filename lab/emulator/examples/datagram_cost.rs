//! What the protocol thread itself costs, apart from the protocol: real nodes on loopback whose
//! machines only send on a timer and count.
//!
//! `cargo run --release -p larkspur-emulator --example datagram_cost -- fan-out`

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};
use larkspur_emulator::{LabConfig, Map};
use larkspur_protocol::Network;
use larkspur_runtime::{CoreReport, Machine, Protocol, SocketOutbox, boot_time};
use larkspur_service::{Admin, BoundNode, IntakeEntry, NodeConfig, RoleSettings, Secrets};
use larkspur_types::Time;
use larkspur_world::World;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

#[derive(Parser)]
struct Args {
    pattern: Pattern,
    /// Emulate links, to peers in the sender's own city or in others.
    #[arg(long)]
    lab: Option<Reach>,
    /// Of each message, in place of the pattern's own size.
    #[arg(long, value_parser = clap::value_parser!(u16).range(8..=1384))]
    bytes: Option<u16>,
    #[arg(long, default_value_t = 3)]
    seconds: u64,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Pattern {
    /// 900 bytes to each of 60 peers every 2 ms, as a head does.
    FanOut,
    /// 15 full datagrams to one peer every millisecond.
    CatchUp,
    /// 80,000 commands a second from another thread.
    Commands,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Reach {
    City,
    World,
}

#[derive(Serialize, Deserialize)]
struct Settings {}

impl RoleSettings for Settings {
    const SECTION: &'static str = "edge";

    fn resolve(&mut self, _: &Path) -> Result<()> {
        Ok(())
    }
}

#[derive(Default)]
struct Meter {
    peers: Vec<SocketAddr>,
    message: Vec<u8>,
    train: usize,
    period: Duration,
    next: Time,
    /// The link's own delay, which is not counted as lateness.
    expected: Duration,
    lateness: Vec<Duration>,
    sent: usize,
    turns: usize,
}

impl Machine for Meter {
    type Command = Time;

    fn handle_message(&mut self, now: Time, _: Time, message: &[u8], outbox: &mut SocketOutbox) {
        let sent = u64::from_le_bytes(*message.first_chunk().expect("a message starts with its time"));
        self.handle_command(now, Time::from_nanos(sent), outbox);
    }

    fn handle_command(&mut self, now: Time, sent: Time, _: &mut SocketOutbox) {
        self.lateness.push(now - (sent + self.expected));
    }

    fn poll(&mut self, now: Time, outbox: &mut SocketOutbox) -> Time {
        self.turns += 1;
        if self.peers.is_empty() {
            return Time::NEVER;
        }
        if now >= self.next {
            self.next = (self.next + self.period).max(now);
            self.message[..8].copy_from_slice(&now.as_nanos().to_le_bytes());
            (0..self.train).for_each(|_| outbox.send(&self.peers, &self.message));
            self.sent += self.train * self.peers.len();
        }
        self.next
    }

    fn report(&self, _: Time) -> CoreReport {
        let status = serde_json::json!({
            "role": "leaf", "catching_up": false, "parents": [], "subscribers": 0, "state_bytes": 0,
            "largest_digest_bytes": 0, "counters": larkspur_protocol::Counters::default(),
        });
        CoreReport::Edge(serde_json::from_value(status).expect("the fields of a status"))
    }
}

fn address(node: usize) -> SocketAddr {
    ([127, 77, 0, 1], 10_000 + node as u16).into()
}

fn start(folder: &Path, node: usize, lab: Option<LabConfig>, meter: Meter) -> Result<Protocol<Meter>> {
    let intakes = vec![IntakeEntry { city: "unused".into(), address: address(9_999), name: None }];
    let lab = lab.map(|lab| lab.to_section()).transpose()?;
    let config = NodeConfig {
        admin: address(node),
        lab,
        ..NodeConfig::new(address(node), "any", intakes, Settings {})
    };
    let config = NodeConfig::<Settings>::parse(&config.to_toml()?, folder)?;
    BoundNode::start(&config, larkspur_emulator::seams(&config)?)?.run(meter, Admin::default())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let Args { pattern, lab: reach, bytes, seconds } = Args::parse();
    let scratch = tempfile::tempdir()?;
    let folder = scratch.path();
    Secrets::generate().enrol("any")?.write(&folder.join("secrets.toml"))?;

    let world = World::open(None, Some(4000))?;
    Map { addresses: (0..world.nodes().len()).map(address).collect(), world: world.clone() }
        .write(&folder.join("map"))?;
    let lab =
        reach.map(|_| LabConfig { map: Some("map".into()), faults: "faults".into(), ..LabConfig::default() });

    let (peers, train, own_bytes, period_ms) = match pattern {
        Pattern::FanOut => (60, 1, 900, 2),
        Pattern::CatchUp => (1, 15, 1384, 1),
        Pattern::Commands => (0, 0, 0, 0),
    };
    let city = |node: usize| world.nodes()[node].city;
    let nodes = 0..world.nodes().len();
    let sender =
        nodes.clone().max_by_key(|&node| world.cities()[city(node)].servers).context("an empty world")?;
    let local = reach != Some(Reach::World);
    let candidates = nodes.filter(|&node| node != sender && (city(node) == city(sender)) == local);
    let peers: Vec<_> = candidates.step_by(if local { 1 } else { 50 }).take(peers).collect();

    let mut receivers = Vec::new();
    for &peer in &peers {
        let expected_ms = reach.map_or(0.0, |_| world.one_way_ms(city(sender), city(peer)));
        let meter = Meter { expected: Duration::from_secs_f64(expected_ms / 1e3), ..Meter::default() };
        receivers.push(start(folder, peer, lab.clone(), meter)?);
    }
    let (peers, period) = (peers.into_iter().map(address).collect(), Duration::from_millis(period_ms));
    let sender = start(
        folder,
        sender,
        lab,
        Meter {
            peers,
            message: vec![0; bytes.map_or(own_bytes, usize::from)],
            train,
            period,
            ..Meter::default()
        },
    )?;

    let end = boot_time() + Duration::from_secs(seconds);
    while pattern == Pattern::Commands && boot_time() < end {
        let now = boot_time();
        let _ = sender.try_send(now);
        while boot_time() < now + Duration::from_nanos(12_500) {}
    }
    tokio::time::sleep(end - boot_time()).await;
    summarise("sender", &[sender], seconds).await?;
    summarise("each receiver", &receivers, seconds).await
}

async fn summarise(who: &str, nodes: &[Protocol<Meter>], seconds: u64) -> Result<()> {
    let (mut cpu, mut items, mut turns, mut lateness) = (Duration::ZERO, 0, 0, Vec::new());
    for node in nodes {
        let taken = node.call(|meter, _| (std::mem::take(meter), clock_gettime(ClockId::ThreadCPUTime)));
        let (meter, used) = taken.await.context("a node stopped")?;
        cpu += Duration::try_from(used)?;
        items += meter.sent + meter.lateness.len();
        turns += meter.turns;
        lateness.extend(meter.lateness);
    }
    if items == 0 {
        return Ok(());
    }
    let node_seconds = (nodes.len() as u64 * seconds) as f64;
    print!(
        "{who}: {:.0}/s, {:.0} wake-ups/s, {:.2}% of a core, {:.2} µs each",
        items as f64 / node_seconds,
        turns as f64 / node_seconds,
        cpu.as_secs_f64() / node_seconds * 100.0,
        cpu.as_secs_f64() * 1e6 / items as f64
    );
    lateness.sort_unstable();
    if !lateness.is_empty() {
        print!(
            "; late by {:.0?} at p50, {:.0?} at p95",
            lateness[lateness.len() / 2],
            lateness[lateness.len() * 95 / 100]
        );
    }
    println!();
    Ok(())
}
