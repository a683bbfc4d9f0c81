//! `larkspur outage`: what an origin of limited capacity and its readers see when warm caches stop giving hits.

mod origin;
mod report;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::{ValueEnum, value_parser};
use futures_util::{StreamExt, TryStreamExt, stream};
use http::Request;
use http::header::HOST;
use rustix::process::{Resource, getrlimit};
use tokio::net::TcpSocket;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until, timeout};

use self::origin::{Manner, Origin, Trouble};
use self::report::{LEARNING_S, Tally};
use crate::blueprint::publisher_host;
use crate::client::{self, Client, PATIENCE};
use crate::{EdgeArgs, Manifest, Testbed};

/// Readers go on for this long after the origin has recovered.
const RECOVERY_S: u32 = 8;
const BYSTANDER_READS_PER_S: u32 = 50;
const WARMING_READERS: usize = 64;
/// So that the origin's manner decides what becomes of a request, and not the kernel.
const LISTEN_BACKLOG: u32 = 4096;

#[derive(Clone, Debug, clap::Args)]
pub struct OutageArgs {
    /// Why the caches need the origin
    event: Event,
    /// What the origin does with more than it can serve
    #[arg(long, value_enum, default_value = "refuse")]
    origin: Manner,
    /// The requests a second that the origin can serve
    #[arg(long, default_value_t = 500, value_parser = value_parser!(u32).range(1..))]
    capacity: u32,
    /// Reads a second, over all edges but shields
    #[arg(long, default_value_t = 3000, value_parser = value_parser!(u32).range(1..=100_000))]
    reads: u32,
    /// The warm pages, which are read by Zipf's law
    #[arg(long, default_value_t = 20_000, value_parser = value_parser!(u32).range(1..=1_000_000))]
    pages: u32,
    /// The edges, which are named lima-0, lima-1 and so on
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u32).range(1..=200))]
    servers: u32,
    /// How long the origin's limit lasts
    #[arg(long, default_value_t = 12, value_parser = value_parser!(u32).range(LEARNING_S as i64 + 1..=600))]
    seconds: u32,
    /// The publisher's serve_stale_s. Every page has `stale-if-error`
    #[arg(long, default_value_t = 0)]
    serve_stale_s: u32,
    #[command(flatten)]
    edges: EdgeArgs,
    /// Runs the cluster with another build of larkspur, to compare the two
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// Prints the report as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Event {
    /// The publisher purges everything
    PurgeAll,
    /// The same with a soft purge
    SoftPurgeAll,
    /// Two of the three intakes die
    NoMajority,
    /// The edges' city is cut off from the intakes
    CutOff,
}

pub async fn outage(args: OutageArgs) -> Result<()> {
    let socket = TcpSocket::new_v4()?;
    socket.bind(([127, 0, 0, 1], 0).into())?;
    let (listener, origin) = (socket.listen(LISTEN_BACKLOG)?, Origin::default());
    let testbed = start(&args, &format!("http://{}", listener.local_addr()?))?;
    tokio::spawn(axum::serve(listener, origin.router()).into_future());

    let manifest = testbed.manifest()?;
    let children = manifest.edges().filter(|edge| edge.shields.is_empty() == args.edges.shield.is_empty());
    let readers = Readers { client: Client::default(), edges: children.map(|it| it.http.clone()).collect() };
    ensure!(!readers.edges.is_empty(), "every edge is a shield: name one, such as lima-0");
    let request =
        Request::patch(format!("{}/v1/publishers/{}", manifest.nodes[0].http, manifest.publishers[0].id));
    let body = format!(r#"{{"serve_stale_s": {}}}"#, args.serve_stale_s);
    let reply =
        readers.client.send(client::authorised(request, &manifest.operator_token), body.into(), PATIENCE);
    // An earlier release, under `--program`, has no such setting.
    if args.serve_stale_s > 0 {
        let reply = reply.await?;
        ensure!(reply.status() == 200, "the setting got {}", String::from_utf8_lossy(reply.body()));
    }
    readers.warm(args.pages as usize).await?;
    let striking = timeout(PATIENCE, strike(args.event, &testbed, &manifest));
    striking.await.context("the event did not take hold")??;

    let tally = Arc::new(Tally::new((args.seconds + RECOVERY_S) as usize));
    *origin.0.lock() = Some(Trouble {
        manner: args.origin,
        capacity: args.capacity,
        until: tally.began + Duration::from_secs(args.seconds.into()),
        free_at: tally.began,
        tally: Arc::clone(&tally),
    });
    readers.run(&args, &tally).await;
    let report = tally.report(args.seconds as usize);
    println!("{}", if args.json { serde_json::to_string(&report)? } else { report.to_string() });
    Ok(())
}

fn start(args: &OutageArgs, origin: &str) -> Result<Testbed> {
    let world = tempfile::tempdir()?;
    let cities = format!(
        "city,name,continent,lat,lon,servers,intake\n\
         lima,Lima,sa,-12.0,-77.0,{},0\n\
         bogota,Bogota,sa,4.7,-74.1,0,1\n\
         quito,Quito,sa,-0.2,-78.5,0,1\n\
         santiago,Santiago,sa,-33.4,-70.7,0,1\n",
        args.servers
    );
    std::fs::write(world.path().join("cities.csv"), cities)?;
    let folder = world.path().to_string_lossy();
    let mut words = vec!["--world", &folder, "--origin", origin];
    let cache = args.edges.cache.and_then(|cache| cache.to_possible_value());
    words.extend(cache.iter().flat_map(|cache| ["--cache", cache.get_name()]));
    words.extend(args.edges.shield.iter().flat_map(|shield| ["--shield", shield]));
    Testbed::start(args.program.clone().map_or_else(std::env::current_exe, Ok)?, &words)
}

/// Returns once no edge gives hits.
async fn strike(event: Event, testbed: &Testbed, manifest: &Manifest) -> Result<()> {
    let client = Client::default();
    let fault = match event {
        Event::NoMajority => r#""fault": "kill", "where": "all", "role": "intake", "count": 2"#,
        Event::CutOff => r#""fault": "partition", "sides": [["lima"], ["rest"]]"#,
        Event::PurgeAll | Event::SoftPurgeAll => {
            let is_soft = matches!(event, Event::SoftPurgeAll);
            let wait = if is_soft { "connected" } else { "applied" };
            let body = format!(r#"{{"all": true, "soft": {is_soft}}}"#);
            let request = Request::post(format!("{}/v1/purges?wait={wait}", manifest.nodes[0].http));
            let request = client::authorised(request, &manifest.publishers[0].token);
            let reply = client.send(request, body.into(), PATIENCE).await?;
            ensure!(reply.status() == 200, "the purge got {}", reply.status());
            return Ok(());
        }
    };
    testbed.fault(&format!(r#"{{{fault}, "for_ms": 900000}}"#))?;
    for edge in manifest.edges() {
        let ask = || client.send(Request::get(format!("{}/readyz", edge.admin)), Bytes::new(), PATIENCE);
        while ask().await?.status().is_success() {
            sleep(Duration::from_millis(100)).await;
        }
    }
    Ok(())
}

#[derive(Clone)]
struct Readers {
    client: Client,
    edges: Arc<[String]>,
}

impl Readers {
    /// Whether the reader got the page.
    async fn read(&self, edge: usize, publisher: usize, page: usize) -> bool {
        let path = format!("/pages/{page}");
        let request =
            Request::get(format!("{}{path}", self.edges[edge])).header(HOST, publisher_host(publisher));
        let reply = self.client.send(request, Bytes::new(), PATIENCE).await;
        reply.is_ok_and(|reply| reply.status() == 200 && *reply.body() == path)
    }

    async fn warm(&self, pages: usize) -> Result<()> {
        let reads = (0..self.edges.len()).flat_map(|edge| (0..pages).map(move |page| (edge, page)));
        let read = |(edge, page)| async move {
            self.read(edge, 0, page).await.then_some(()).context("a read failed while the caches were filled")
        };
        stream::iter(reads).map(Ok).try_for_each_concurrent(WARMING_READERS, read).await
    }

    /// Reads come at random times, whatever has become of earlier ones.
    async fn run(&self, args: &OutageArgs, tally: &Arc<Tally>) {
        let add = |sum: &mut f64, rank| {
            *sum += 1.0 / f64::from(rank);
            Some(*sum)
        };
        let weights = Vec::from_iter((1..=args.pages).scan(0.0, add));
        let (rate, mut due, mut reads) = (args.reads + BYSTANDER_READS_PER_S, tally.began, JoinSet::new());
        // A read that waits takes two of this process's files, as reader and as origin. With none left, the bystander's
        // reads would fail here, and the edges be blamed. So the first publisher's reads beyond a share count as errors.
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u32::MAX.into());
        let room = Arc::new(Semaphore::new(files as usize * 2 / 5));
        while (due - tally.began).as_secs() < u64::from(args.seconds + RECOVERY_S) {
            if due > Instant::now() {
                sleep_until(due.into()).await;
            }
            let is_bystander = fastrand::u32(..rate) < BYSTANDER_READS_PER_S;
            let draw = fastrand::f64() * weights[weights.len() - 1];
            let page = if is_bystander { reads.len() } else { weights.partition_point(|&sum| sum < draw) };
            let (readers, tally) = (self.clone(), Arc::clone(tally));
            let place = Arc::clone(&room).try_acquire_owned();
            reads.spawn(async move {
                let edge = fastrand::usize(..readers.edges.len());
                let is_good =
                    (is_bystander || place.is_ok()) && readers.read(edge, is_bystander.into(), page).await;
                tally.at(due, |second| {
                    let reads = match (is_bystander, is_good) {
                        (false, true) => &mut second.good,
                        (false, false) => &mut second.errors,
                        (true, true) => &mut second.bystander_good,
                        (true, false) => &mut second.bystander_errors,
                    };
                    reads.0.push(due.elapsed());
                });
            });
            due += Duration::from_secs_f64(-(1.0 - fastrand::f64()).ln() / f64::from(rate));
        }
        reads.join_all().await;
    }
}
