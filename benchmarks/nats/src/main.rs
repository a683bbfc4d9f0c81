//! Carries a scenario's purges over NATS, with the machines, load, clocks and measure of `larkspur bench`.
//!
//! Each intake becomes a publisher and each edge a subscriber, on a server of its own machine.

mod client;
mod server;

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use client::{Client, Message};
use larkspur_harness::{BenchArgs, Part, Stage, now_us};
use larkspur_scenario::{
    Attempt, Harness, Ledger, Meter, Micros, Outcome, Plan, Record, Report, SECOND, SavedId,
};
use serde_json::{Map, Value, json};
use server::{Member, Server, Topology};
use tokio::sync::mpsc;
use tokio::time::{interval, sleep, timeout};

/// Messages flow for this long before the load, so that TCP has measured every path.
const WARM_UP_US: Micros = 5 * SECOND;
const CONNECTING_TIME: Duration = Duration::from_secs(120);

/// The fields of the report that mean something without a cache.
const FIELDS: [&str; 13] = [
    "scenario",
    "seed",
    "seconds",
    "servers",
    "clock_error_ms",
    "purges_offered",
    "pairs_measured",
    "pairs_never_arrived",
    "latency_ms",
    "floor_ms",
    "worst_server_ms",
    "cities",
    "timeline",
];

#[derive(Parser)]
struct Args {
    #[command(flatten)]
    bench: BenchArgs,
    #[arg(long, value_enum, default_value = "gateways")]
    topology: Topology,
    #[arg(long, value_name = "PROGRAM", default_value = "nats-server")]
    nats_server: PathBuf,
}

#[tokio::main]
async fn main() -> Result<()> {
    let args = Args::parse();
    let plan = Plan::new(&args.bench.lab)?;
    ensure!(plan.schedule.faults.is_empty(), "faults must come from outside: use a scenario without any");
    ensure!(
        args.bench.real_links,
        "no link is emulated for NATS: give --real-links, and delay them from outside"
    );
    let version = server::version(&args.nats_server).await?;
    let (Part { clocks, addresses, nodes, .. }, mut team) = Part::join(&args.bench, &plan).await?;
    let stage = Arc::new(Stage::new(plan, clocks));
    let plan = &stage.plan;

    let own = nodes.first().map(|&node| (plan.world.nodes()[node].city, addresses[node].service));
    let member = |(city, address)| Member { city, address };
    let members: Vec<_> =
        team.share(Vec::from_iter(own), Vec::extend).await?.into_iter().map(member).collect();
    let own = own.map(member);
    let _server =
        own.map(|own| Server::start(&args.nats_server, args.topology, own, &members)).transpose()?;

    let (mut publishers, mut subscribers) = (Vec::new(), Vec::new());
    let (connected, mut connections) = mpsc::channel(1);
    for (&node, own) in nodes.iter().zip(own.iter().cycle()) {
        let (client, stage) = (Client::connect(own.clients()).await?, Arc::clone(&stage));
        if node < plan.world.intakes().len() {
            publishers.push(tokio::spawn(publish(stage, client, node)));
        } else {
            subscribers.push((node, tokio::spawn(subscribe(stage, client, connected.clone()))));
        }
    }
    for _ in &subscribers {
        timeout(CONNECTING_TIME, connections.recv())
            .await
            .context("a subscriber has not heard every city")?;
    }
    team.barrier().await?;
    stage.set_zero(team.spread(Some(now_us() + WARM_UP_US)).await?);
    stage.sleep_until(plan.end_us).await;
    team.barrier().await?;

    let to_plan = stage.hindsight();
    let mut attempts = Vec::new();
    for publisher in publishers {
        attempts.extend(publisher.await??);
    }
    for attempt in &mut attempts {
        if let Outcome::Saved { arrived_us, .. } = &mut attempt.outcome {
            *arrived_us = to_plan(*arrived_us);
            (attempt.sent_us, attempt.ended_us) = (*arrived_us, *arrived_us);
        }
    }
    let attempts = team.share(attempts, Vec::extend).await?;
    let mut ledger = Ledger::new(plan);
    attempts.iter().for_each(|attempt| ledger.enter(attempt));
    let mut meter = Meter::new(plan, nodes);
    for (node, subscriber) in subscribers {
        for (Message { stream, position }, at_us) in subscriber.await?? {
            meter.applied(node, stream, position, to_plan(at_us));
        }
    }
    let clock_error_us = 2 * stage.clock_errors_us().last().unwrap_or(&0);
    let record = Record { tally: meter.finish(&ledger), clock_error_us, ..Record::default() };
    if let Some(record) = team.gather(record, Record::merge).await? {
        let report = Report::new(plan, &Record { attempts, ..record }, Harness::default()).to_json();
        println!("{}", summary(&report, &version, args.topology)?);
    }
    Ok(())
}

/// Core NATS saves nothing, so a message counts from the moment that it is written to the local server.
async fn publish(stage: Arc<Stage>, mut client: Client, intake: usize) -> Result<Vec<Attempt>> {
    let (plan, stream) = (&stage.plan, intake as u8);
    let own_requests = || plan.requests(|city| plan.intakes_by_distance(city)[0] == intake);
    let mean_gap_us = plan.load_us / own_requests()?.count().max(1) as Micros;
    keep_warm(&stage, &mut client, stream, mean_gap_us, 0).await?;
    let mut attempts = Vec::new();
    for (request, position) in own_requests()?.zip(1..) {
        let request = request?;
        ensure!(request.purges() == 1, "a message is one purge: use a scenario without batches");
        stage.sleep_until(request.at_us).await;
        let (id, arrived_us) = (SavedId { stream, position, frames: 1, index: 0 }, now_us());
        client.publish(Message { stream, position }).await?;
        let outcome = Outcome::Saved { id, arrived_us, synced_copies: None };
        attempts.push(Attempt::new(&request, intake, arrived_us, arrived_us, outcome));
    }
    // A last message that is lost would otherwise wait for TCP's timer, as none would under a steady load.
    keep_warm(&stage, &mut client, stream, mean_gap_us, plan.end_us).await?;
    Ok(attempts)
}

/// Sends messages that are not measured, at the load's own rate.
async fn keep_warm(
    stage: &Stage,
    client: &mut Client,
    stream: u8,
    gap_us: Micros,
    until_us: Micros,
) -> Result<()> {
    let mut ticks = interval(Duration::from_micros(gap_us.max(1) as u64));
    while stage.now_us() < until_us {
        client.publish(Message { stream, position: 0 }).await?;
        ticks.tick().await;
    }
    Ok(())
}

/// Says once that it has heard every publisher, and notes when each message arrives.
async fn subscribe(
    stage: Arc<Stage>,
    mut client: Client,
    connected: mpsc::Sender<()>,
) -> Result<Vec<(Message, i64)>> {
    client.subscribe().await?;
    let mut heard = HashSet::new();
    while heard.len() < stage.plan.world.intakes().len() {
        heard.insert(client.receive().await?.stream);
    }
    connected.send(()).await?;
    let mut received = Vec::new();
    let receiving = async {
        loop {
            let message = client.receive().await?;
            received.push((message, now_us()));
        }
    };
    let ending = async {
        while stage.now_us() < stage.plan.end_us {
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        failure = receiving => failure,
        () = ending => Ok(received),
    }
}

fn summary(report: &Value, version: &str, topology: Topology) -> Result<Value> {
    let congestion_control = std::fs::read_to_string("/proc/sys/net/ipv4/tcp_congestion_control")?;
    let mut fields: Map<_, _> =
        FIELDS.iter().map(|&field| (field.to_owned(), report[field].clone())).collect();
    fields.insert("system".into(), json!(format!("{version}, {topology:?}, {}", congestion_control.trim())));
    Ok(fields.into())
}
